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
    run_as_member,
)
from volary.cli.status_report import convert_trainers, print_status, print_trainers
from volary.client.store_client import POLL_SECONDS, StoreClient
from volary.operations.status import confirm_status
from volary.operations.viewer import serve_viewer
from volary.protocol.encoding import Hash
from volary.protocol.errors import InputError
from volary.protocol.health import MAX_COMMIT_GAP_SECONDS
from volary.protocol.messages import Outcome, Status, UpdateState
from volary.protocol.monitoring import TrainerList
from volary.protocol.rejections import describe_rejection
from volary.store.dashboard.routes import DashboardDocument

STALL_SECONDS = MAX_COMMIT_GAP_SECONDS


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
    trainers: Annotated[bool, typer.Option("--trainers", help="List the trainers that this member may see.")] = False,
    json: JsonOption = False,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Show the overall health, the head, active trainers, replicas, and what the next version waits for."""

    async def print_report(client: StoreClient) -> bool:
        is_reached = wait_for_version is None or await _wait_for_version(client, wait_for_version)
        status, trainer_list = await _fetch_trainers(client) if trainers else (await client.get_status(), None)
        status = await confirm_status(client, status)
        if json:
            print_json(msgspec.structs.asdict(status) | convert_trainers(trainer_list))
        else:
            print_status(status)
            if trainer_list is not None:
                print_trainers(trainer_list)
        return is_reached

    is_reached = run_as_member(config, timeout, print_report)
    raise typer.Exit(int(not is_reached))


def show_outcome(
    config: NodeConfigArgument,
    update_id: Annotated[str, typer.Argument(metavar="ID", help="The update's ID, as in its trainer's log.")],
    json: JsonOption = False,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Show what became of an update. Exits with 1 if the store never acknowledged it."""
    try:
        msgspec.convert(update_id, Hash)
    except msgspec.ValidationError:
        raise InputError(f"update ID {update_id!r} is not 64 lowercase hexadecimal digits") from None
    outcome = run_as_member(config, timeout, lambda client: client.get_outcome(update_id))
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
        run_as_member(config, 0, serve_forever)


async def _wait_for_version(client: StoreClient, expected_version: int) -> bool:
    version, deadline = -1, time.monotonic() + STALL_SECONDS
    while version < expected_version and time.monotonic() < deadline:
        head = (await client.poll_head(version, min(POLL_SECONDS, STALL_SECONDS))).head
        if head.version > version:
            version, deadline = head.version, time.monotonic() + STALL_SECONDS
    return version >= expected_version


async def _fetch_trainers(client: StoreClient) -> tuple[Status, TrainerList]:
    document = msgspec.json.decode(await client.get_dashboard(), type=DashboardDocument)
    return document.status, document.trainers


def _describe_outcome(outcome: Outcome) -> str:
    if outcome.trainer is None and outcome.state is not UpdateState.UNKNOWN:
        location = "" if outcome.version is None else f" in version {outcome.version}"
        return f"{outcome.state}{location}, from another bank"
    match outcome.state:
        case UpdateState.MERGED:
            factors = f"weight {outcome.weight:.3g}" + (f" and scale {outcome.scale:.3g}" if outcome.scale else "")
            return f"merged into version {outcome.version} with {factors}, from {outcome.trainer}"
        case UpdateState.REJECTED:
            cause = describe_rejection(outcome.reason or "")
            return (
                f"rejected in version {outcome.version} with reason {outcome.reason}, from {outcome.trainer}: {cause}"
            )
        case UpdateState.PENDING:
            remark = "; no reachable replica holds its payload" if outcome.is_payload_missing else ""
            return f"pending, from {outcome.trainer}{remark}"
        case UpdateState.UNKNOWN:
            return "unknown: the store holds no update with this ID"
