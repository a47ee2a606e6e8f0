"""`volary storage`."""

import sys

import typer

from volary.cli.service import run_until_signal
from volary.cli.store import ConfigArgument
from volary.event_loop import tune_collector
from volary.identity.node_config import load_node_config
from volary.protocol.roster import Role
from volary.storage.config import StorageConfig
from volary.storage.node import run_storage_node


def register_commands(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="Run a storage node.")
    group.command("run")(run_node)
    app.add_typer(group, name="storage")


def run_node(config_path: ConfigArgument) -> None:
    """Run a storage node until SIGTERM or Ctrl-C. It needs no initialization, and may start with an empty disk."""
    config = load_node_config(config_path, StorageConfig, Role.STORAGE)
    # The event loop gives up the interpreter lock for every TLS record, and would then wait 5 ms for a thread.
    sys.setswitchinterval(0.0005)
    run_until_signal(lambda: run_storage_node(config, tune_collector))
