"""`volary store`."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from volary.cli.common import report_system_errors
from volary.cli.restore import create_restore_commands
from volary.cli.service import run_until_signal
from volary.event_loop import tune_collector
from volary.identity.node_config import load_node_config
from volary.protocol.errors import VolaryError
from volary.protocol.roster import Role
from volary.store.config import StoreConfig
from volary.store.recovery.backup import write_backup
from volary.store.server.bootstrap import get_founding_record_path
from volary.store.server.probe import read_local_state
from volary.store.server.process import initialize_store, run_store

ConfigArgument = Annotated[Path, typer.Argument(metavar="CONFIG", help="The node's TOML file.")]


def register_commands(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="Run a store replica.")
    group.command("init")(initialize_replica)
    group.command("run")(run_replica)
    group.command("probe")(probe_replica)
    group.command("backup")(back_up_replica)
    group.add_typer(create_restore_commands(), name="restore")
    app.add_typer(group, name="store")


def initialize_replica(config_path: ConfigArgument) -> None:
    """Prepare a founding replica, once, before its first start. Never needed after a lost disk."""
    config = load_node_config(config_path, StoreConfig, Role.REPLICA)
    if initialize_store(config):
        typer.echo(f"Initialized {config.data_directory}")
    else:
        typer.echo(
            "Nothing was changed: this replica was initialized before. `volary store run` rejoins its store, also with "
            'an empty data_directory. If a majority is empty, see "Restore" in the manual.\n'
            "Only if no replica has the store's data, not even one that was added later, create a new store: delete "
            f"{get_founding_record_path(config)} and repeat this command."
        )


def run_replica(config_path: ConfigArgument) -> None:
    """Run a replica until SIGTERM or Ctrl-C."""
    config = load_node_config(config_path, StoreConfig, Role.REPLICA)
    run_until_signal(lambda: run_store(config, tune_collector))


def probe_replica(
    config_path: ConfigArgument,
    requires_ready: Annotated[bool, typer.Option("--ready", help="Also exit with 1 unless it is `ready`.")] = False,
    timeout: Annotated[float, typer.Option(min=0.1, max=3600, help="Seconds to wait for the answer.")] = 15,
) -> None:
    """Print the state of the replica on this machine. Exits with 1 if it does not answer; it needs no quorum."""
    config = load_node_config(config_path, StoreConfig, Role.REPLICA)
    state, explanation = asyncio.run(read_local_state(config, timeout))
    typer.echo(f"{state}: {explanation}" if explanation else state)
    raise typer.Exit(int(requires_ready and state != "ready"))


def back_up_replica(
    config_path: ConfigArgument,
    output: Annotated[Path, typer.Argument(help="The directory to create.")],
    previous: Annotated[
        Path | None,
        typer.Option(help="An earlier backup on the same file system, whose archived segments become hard links."),
    ] = None,
) -> None:
    """Copy the chain, the retained versions and the pins of a running or stopped replica. The copy holds no key."""
    config = load_node_config(config_path, StoreConfig, Role.REPLICA)
    with report_system_errors():
        summary = write_backup(config.data_directory, output, previous, config.archive_directory)
    typer.echo(f"Wrote the chain up to version {summary.version}, with {len(summary.pins)} pins, to {output}.")
    if summary.age_seconds is not None:
        typer.echo(f"This replica last had a quorum {summary.age_seconds:.0f} s ago. Another may have later versions.")
    if summary.unreadable_paths:
        raise VolaryError(
            f"the backup lacks {len(summary.unreadable_paths)} unreadable files, such as {summary.unreadable_paths[0]}"
        )
    if summary.missing_head is not None:
        raise VolaryError(
            f"the backup lacks version {summary.missing_head} and its certificate; back up a `ready` replica"
        )
    if (version := summary.missing_best_version) is not None:
        raise VolaryError(f"the backup lacks the best version, {version}; back up a `ready` replica")
    if summary.missing_pins:
        raise VolaryError(f"the backup lacks the pinned versions {summary.missing_pins}; back up a `ready` replica")
