"""`volary export`, `pin`, `unpin`, `rollback` and `reset-evaluation`."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from volary.cli.common import (
    DEFAULT_TIMEOUT_SECONDS,
    AdminConfigArgument,
    BackupOption,
    NodeConfigArgument,
    TimeoutOption,
    create_verifier,
    load_admin_config,
    report_system_errors,
    run_as_member,
    run_with_client,
)
from volary.cli.evaluation import fetch_best_version
from volary.client.progress import show_progress
from volary.client.store_client import StoreClient
from volary.files import check_not_credential
from volary.operations.admin_log import AdminLog, open_admin_log, save_head
from volary.operations.backup_audit import export_backup
from volary.operations.certified_exports import export_certified_version
from volary.operations.node_files import load_client_config
from volary.operations.pins import pin_and_save
from volary.operations.rollback import roll_back
from volary.protocol.errors import InputError, Reason, RefusalError

BestOption = Annotated[bool, typer.Option("--best", help="The best version on the banks' holdouts.")]
VersionArgument = Annotated[int, typer.Argument(min=0, help="The version's number.")]


def register_commands(app: typer.Typer) -> None:
    app.command("export")(export_version)
    app.command("pin")(pin_version)
    app.command("unpin")(unpin_version)
    app.command("rollback")(restore_version)
    app.command("reset-evaluation")(reset_evaluation)


def export_version(
    config: NodeConfigArgument,
    output: Annotated[Path, typer.Argument(help="The safetensors file to write.")],
    version: Annotated[int | None, typer.Option(min=0, help="Default: the head.")] = None,
    best: BestOption = False,
    backup: BackupOption = None,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Download a retained version, verify it, and write it as safetensors."""
    if output.is_dir() or not output.parent.is_dir():
        raise InputError(f"{output} must name a file in an existing directory")
    if output.exists():
        with report_system_errors():
            input_paths = [config, *msgspec.structs.astuple(load_client_config(config).credentials)]
            if any(path.exists() and output.samefile(path) for path in input_paths):
                raise InputError(f"the output {output} would overwrite {config} or one of its credentials")
            check_not_credential(output)
    if best and version is not None:
        raise InputError("give either --best or --version, not both")
    if backup is not None:
        with report_system_errors():
            typer.echo(f"Wrote {export_backup(backup, create_verifier(config), output, version, best)} to {output}.")
        return
    if best:
        version = run_as_member(config, timeout, fetch_best_version)
    with show_progress("Downloading") as report_progress:
        version = run_as_member(
            config,
            timeout,
            lambda client: export_certified_version(client, version, output, report_progress),
        )
    typer.echo(f"Wrote version {version} to {output}.")


def pin_version(
    config: AdminConfigArgument, version: VersionArgument, timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS
) -> None:
    """Keep a version exportable regardless of retention."""
    _run_with_admin_log(config, timeout, lambda client, log: pin_and_save(client, log, version))
    typer.echo(f"Pinned version {version}.")


def unpin_version(
    config: AdminConfigArgument, version: VersionArgument, timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS
) -> None:
    """Let retention delete a pinned version."""

    async def delete_pin(client: StoreClient, log: AdminLog) -> None:
        await client.unpin_version(version)
        log.delete_pin(version)

    _run_with_admin_log(config, timeout, delete_pin)
    typer.echo(f"Unpinned version {version}.")


def restore_version(
    config: AdminConfigArgument,
    version: Annotated[int | None, typer.Argument(min=0, help="The version to restore. Omit it with --best.")] = None,
    best: BestOption = False,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Give the next version the parameters of a retained one. Pending updates and trainers' unsent work are dropped."""
    if best == (version is not None):
        raise InputError("give either VERSION or --best")

    async def restore(client: StoreClient, log: AdminLog) -> None:
        restored_version = await fetch_best_version(client) if version is None else version
        new_version = await roll_back(
            client,
            restored_version,
            lambda number: log.save_rollback(number, restored_version),
        )
        typer.echo(f"Version {new_version} has the parameters of version {restored_version}.")

    _run_with_admin_log(config, timeout, restore)


def reset_evaluation(config: AdminConfigArgument, timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS) -> None:
    """Accept the current model: pin the best version, end the holdout alarms, and choose among later versions only."""

    async def pin_and_reset(client: StoreClient, log: AdminLog) -> None:
        if (best_version := (await client.get_state()).best_version) is not None:
            try:
                await pin_and_save(client, log, best_version)
            except RefusalError as error:
                if error.reason is not Reason.NOT_RETAINED:
                    raise
                typer.echo(f"The best version so far cannot be pinned: {error.message}.")
            else:
                typer.echo(f"Pinned version {best_version}, the best so far.")
        await client.reset_evaluation()

    _run_with_admin_log(config, timeout, pin_and_reset)
    typer.echo("Evaluation starts again at the next version.")


def _run_with_admin_log(
    config_path: Path, timeout: float, operation: Callable[[StoreClient, AdminLog], Awaitable[None]]
) -> None:
    config = load_admin_config(config_path)

    async def run_operation(client: StoreClient) -> None:
        await operation(client, log := await open_admin_log(client, config.credentials))
        await save_head(client, log)

    run_with_client(config, timeout, run_operation)
