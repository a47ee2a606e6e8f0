"""`volary etcd`."""

from typing import Annotated

import typer

from volary.cli.store import ConfigArgument
from volary.identity.node_config import load_node_config
from volary.protocol.roster import Role
from volary.store.config import StoreConfig
from volary.store.supervisor.administration import distrust_member, inspect_member, trust_member


def register_commands(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="Recover the etcd member of a stopped replica.")
    group.command("inspect")(inspect_directory)
    group.command("trust")(trust_directory)
    group.command("distrust")(distrust_directory)
    app.add_typer(group, name="etcd")


def inspect_directory(config_path: ConfigArgument) -> None:
    """Show the state of the etcd directory and its last log entry. The highest (term, index) is the newest log."""
    state, summary = inspect_member(load_node_config(config_path, StoreConfig, Role.REPLICA))
    typer.echo(f"state={state} term={summary.position.term} index={summary.position.last_index}")


def trust_directory(
    config_path: ConfigArgument,
    force_new_cluster: Annotated[
        bool, typer.Option("--force-new-cluster", help="Make this the only member, after a test on a copy.")
    ] = False,
    yes: Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")] = False,
) -> None:
    """Override the start gate, when a majority of the directories is suspect or lost."""
    config = load_node_config(config_path, StoreConfig, Role.REPLICA)
    if not yes:
        typer.confirm("If this log is not the newest, acknowledged updates are lost. Continue?", abort=True)
    trust_member(config, force_new_cluster=force_new_cluster)
    typer.echo(f"The etcd directory in {config.data_directory} is trusted.")


def distrust_directory(config_path: ConfigArgument) -> None:
    """Keep this log from voting. The replica rejoins the others once they have a quorum, and keeps the old files."""
    config = load_node_config(config_path, StoreConfig, Role.REPLICA)
    distrust_member(config)
    typer.echo(f"The etcd directory in {config.data_directory} is not trusted.")
