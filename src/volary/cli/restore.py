"""`volary store restore`."""

from pathlib import Path
from typing import Annotated

import typer

from volary.cli.common import (
    DEFAULT_TIMEOUT_SECONDS,
    AdminConfigArgument,
    TimeoutOption,
    load_admin_config,
    report_system_errors,
    run_with_client,
)
from volary.client.store_client import StoreClient
from volary.identity.node_config import load_node_config
from volary.identity.signatures import Signer
from volary.operations.admin_log import AdminLog, open_admin_log
from volary.operations.administration import merge_lost_changes
from volary.operations.restore import RestoreReport, RestoreRequest, sign_restore
from volary.protocol.roster import Role
from volary.store.config import StoreConfig
from volary.store.recovery.installation import cancel_restore, install_epoch, prepare_restore
from volary.store.server.bootstrap import save_founding_record
from volary.store.server.process import lock_stopped_replica

ReplicaConfigArgument = Annotated[Path, typer.Argument(metavar="CONFIG", help="The TOML file of a stopped replica.")]
OutputArgument = Annotated[Path, typer.Argument(help="The directory to create.")]


def create_restore_commands() -> typer.Typer:
    group = typer.Typer(no_args_is_help=True, help="Restart a lost or halted store: prepare, sign, install.")
    group.command("prepare")(prepare_replica)
    group.command("sign")(sign_epoch)
    group.command("install")(install_replica)
    group.command("merge")(merge_rosters)
    group.command("cancel")(cancel_preparation)
    return group


def prepare_replica(config_path: ReplicaConfigArgument, output: OutputArgument) -> None:
    """Step 1, at each replica: keep it from serving, and write what is left on its disk for the admin."""
    config = load_node_config(config_path, StoreConfig, Role.REPLICA)
    with report_system_errors(), lock_stopped_replica(config):
        prepare_restore(config, output)
    typer.echo(f"Send {output} to the admin. This replica does not start until `volary store restore install`.")


def sign_epoch(
    config_path: AdminConfigArgument,
    output: OutputArgument,
    sources: Annotated[
        list[Path],
        typer.Argument(help="Each replica's output of `prepare`, backups, and other admins' `.changes` directories."),
    ],
    version: Annotated[
        int | None, typer.Option(min=0, help="Continue from exactly this version, also without a certificate.")
    ] = None,
    first_version: Annotated[
        int | None,
        typer.Option(min=1, max=2**52, help="Start no lower than this. Default: the Unix time in milliseconds."),
    ] = None,
) -> None:
    """Step 2, with authority.key: sign an epoch that continues the newest version in SOURCES."""
    config = load_admin_config(config_path)
    with report_system_errors():
        report = sign_restore(
            config.credentials, config.chain_id, RestoreRequest(sources, output, version, first_version)
        )
    _print_report(report)
    typer.echo(f"Run `volary store restore install` with {output} at each of these replicas, and start them.")


def _print_report(report: RestoreReport) -> None:
    typer.echo(
        f"Epoch     starts with version {report.epoch}, which has the parameters of version {report.restored_version}"
    )
    typer.echo(
        f"Outcomes  kept up to version {report.last_version}; {report.rejected_count} pending updates are rejected"
    )
    typer.echo(f"Pins      {', '.join(map(str, report.pins)) or 'none'}")
    for change in report.roster_changes:
        typer.echo(f"Roster    {change}")
    for loss in report.losses:
        typer.echo(f"Lost      {loss}")
    for number in report.unused_epochs:
        typer.echo(f"Ignored   epoch {number}, which was installed but has not started in any source")
    typer.echo(f"Replicas  {', '.join(report.replica_ids)}")
    if report.other_admin_ids:
        admin_ids = ", ".join(report.other_admin_ids)
        typer.echo(
            f"Admins    {admin_ids} may have revoked members: add their `.changes` directories, or `merge` them later"
        )


def install_replica(
    config_path: ReplicaConfigArgument, epoch: Annotated[Path, typer.Argument(help="The output of `sign`.")]
) -> None:
    """Step 3, at each prepared replica: replace its data with the epoch's. The old files are kept."""
    config = load_node_config(config_path, StoreConfig, Role.REPLICA)
    with report_system_errors(), lock_stopped_replica(config):
        roster = install_epoch(config, epoch)
        if config.etcd is not None:
            save_founding_record(config)
    replica_ids = ", ".join(roster.select_members(Role.REPLICA))
    typer.echo(f"Installed epoch {roster.number}. It starts once `volary store run` runs at {replica_ids}.")


def cancel_preparation(config_path: ReplicaConfigArgument) -> None:
    """Undo `prepare`. The replica can run in its current epoch again."""
    config = load_node_config(config_path, StoreConfig, Role.REPLICA)
    with report_system_errors(), lock_stopped_replica(config):
        cancel_restore(config)
    typer.echo("Cancelled the restore at this replica.")


def merge_rosters(
    config_path: AdminConfigArgument,
    directories: Annotated[list[Path] | None, typer.Argument(help="Other admins' `.changes` directories.")] = None,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """After a restore without this admin's `.changes` directory: repeat its lost roster changes and pins."""
    config = load_admin_config(config_path)

    async def merge_logs(client: StoreClient) -> list[str]:
        log, chain_id = await open_admin_log(client, config.credentials), client.verifier.chain_id or ""
        other_logs = [AdminLog.open_copy(path, config.credentials, chain_id) for path in directories or ()]
        return await merge_lost_changes(client, Signer(config.credentials), log, other_logs)

    typer.echo("\n".join(run_with_client(config, timeout, merge_logs)) or "The store lacks none of the saved changes.")
