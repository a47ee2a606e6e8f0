"""`volary status`, `outcome` and `dashboard`: read-only views of the store."""

import asyncio
import contextlib
import time
from typing import Annotated

import msgspec
import typer

from volary.cli.common import (
    DEFAULT_TIMEOUT_SECONDS,
    JsonOption,
    NodeConfigArgument,
    TimeoutOption,
    print_json,
    print_table,
    run_with_client,
)
from volary.cli.evaluation import describe_alarms, describe_quality
from volary.client.store_client import POLL_SECONDS, StoreClient
from volary.operations.node_files import load_client_config
from volary.operations.viewer import serve_viewer
from volary.protocol.encoding import Hash
from volary.protocol.errors import InputError
from volary.protocol.messages import Outcome, Status, UpdateState
from volary.protocol.verification import describe_alarm
from volary.protocol.version_ranges import format_ranges

STALL_SECONDS = 60
"""The longest gap between commits that promise 5 allows."""


def register_commands(app: typer.Typer) -> None:
    app.command("status")(show_status)
    app.command("outcome")(show_outcome)
    app.command("dashboard")(serve_dashboard)


def show_status(
    config: NodeConfigArgument,
    wait_for_version: Annotated[
        int | None,
        typer.Option(min=0, help=f"First wait for this version. Exits with 1 after {STALL_SECONDS} s with no new one."),
    ] = None,
    json: JsonOption = False,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Show the head, the buffer's fill, replica health, and what the next version waits for."""

    async def get_status(client: StoreClient) -> tuple[bool, Status]:
        is_reached = wait_for_version is None or await _wait_for_version(client, wait_for_version)
        return is_reached, await client.get_status()

    is_reached, status = run_with_client(load_client_config(config), timeout, get_status)
    if json:
        print_json(status)
    else:
        _print_status(status)
    raise typer.Exit(int(not is_reached))


def show_outcome(
    config: NodeConfigArgument,
    update_id: Annotated[str, typer.Argument(metavar="ID")],
    json: JsonOption = False,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Show what became of an update. Exits with 1 if the store never acknowledged it."""
    try:
        msgspec.convert(update_id, Hash)
    except msgspec.ValidationError:
        raise InputError(f"update ID {update_id!r} is not 64 lowercase hexadecimal digits") from None
    outcome = run_with_client(load_client_config(config), timeout, lambda client: client.get_outcome(update_id))
    if json:
        print_json(outcome)
    else:
        typer.echo(_describe_outcome(outcome))
    raise typer.Exit(int(outcome.state is UpdateState.UNKNOWN))


def serve_dashboard(
    config: NodeConfigArgument,
    port: Annotated[int, typer.Option(min=0, max=65535, help="The loopback port. 0: any free one.")] = 0,
) -> None:
    """Print a loopback URL at which a browser sees the dashboard, and serve it until Ctrl-C."""

    async def serve_forever(client: StoreClient) -> None:
        async with serve_viewer(client, port) as url:
            typer.echo(url)
            await asyncio.Event().wait()

    with contextlib.suppress(KeyboardInterrupt):
        run_with_client(load_client_config(config), 0, serve_forever)


async def _wait_for_version(client: StoreClient, expected_version: int) -> bool:
    version, deadline = -1, time.monotonic() + STALL_SECONDS
    while version < expected_version and time.monotonic() < deadline:
        head = (await client.poll_head(version, min(POLL_SECONDS, STALL_SECONDS))).head
        if head.version > version:
            version, deadline = head.version, time.monotonic() + STALL_SECONDS
    return version >= expected_version


def _print_status(status: Status) -> None:
    lines = {"Answered by": status.replica}
    if (head := status.head) is not None:
        age = "" if status.seconds_since_commit is None else f", {status.seconds_since_commit:.0f} s old"
        lines["Head"] = f"version {head.version}, hash {head.hash[:16]}, epoch {head.epoch}{age}"
    if (parameters := status.parameters) is not None:
        lines["Buffer"] = f"{status.pending_count} of K = {parameters.buffer_size} updates"
        lines["Roster"] = (
            f"{status.trainer_count} trainers, f = {parameters.max_byzantine_count}, "
            f"S = {parameters.max_staleness}, rule {parameters.rule}"
        )
    lines["Waiting for"] = f"{status.waiting_for}: {status.explanation}"
    if status.unrecoverable_versions:
        lines["UNRECOVERABLE"] = format_ranges(status.unrecoverable_versions)
    lines["Under-replicated"] = ", ".join(
        f"{format_ranges(copies.ranges)} ({copies.copy_count} of {len(status.replicas)} copies)"
        for copies in status.under_replicated_versions
    )
    lines |= describe_quality(status)
    lines["Pinned"] = ", ".join(map(str, status.pinned_versions))
    lines["Bad proposals"] = ", ".join(f"{name} ({count})" for name, count in status.refused_proposals.items())
    lines["Not verified"] = format_ranges(status.unverified_versions) if status.unverified_versions else ""
    alarms = [("ALARM", describe_alarm(*alarm)) for alarm in status.mismatched_versions.items()]
    for label, text in (*alarms, *describe_alarms(status.evaluation), *lines.items()):
        if text:
            typer.echo(f"{label:<14} {text}")
    typer.echo()
    rows: list[list[object]] = [
        [
            replica.member_id,
            replica.url,
            replica.state + (" (leader)" if replica.is_metadata_leader else ""),
            replica.head_version,
            None if replica.free_disk_bytes is None else f"{replica.free_disk_bytes / 1e9:.1f} GB",
        ]
        for replica in status.replicas
    ]
    print_table(["Replica", "URL", "State", "Head", "Free disk"], rows)
    for replica in status.replicas:
        if replica.etcd_error is not None:
            typer.echo(f"\n{replica.member_id}: {replica.etcd_error}")


def _describe_outcome(outcome: Outcome) -> str:
    if outcome.trainer is None and outcome.state is not UpdateState.UNKNOWN:
        location = "" if outcome.version is None else f" in version {outcome.version}"
        return f"{outcome.state}{location}, from another bank"
    match outcome.state:
        case UpdateState.MERGED:
            return f"merged into version {outcome.version} with weight {outcome.weight:.3g}, from {outcome.trainer}"
        case UpdateState.REJECTED:
            return f"rejected in version {outcome.version} with reason {outcome.reason}, from {outcome.trainer}"
        case UpdateState.PENDING:
            remark = "; no reachable replica holds its payload" if outcome.is_payload_missing else ""
            return f"pending, from {outcome.trainer}{remark}"
        case UpdateState.UNKNOWN:
            return "unknown: the store holds no update with this ID"
