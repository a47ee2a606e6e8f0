"""`volary aggregate`."""

from pathlib import Path
from typing import Annotated

import typer

from volary.aggregator.remote import propose_next_version, run_aggregator
from volary.cli.service import run_until_signal
from volary.client.store_client import StoreClient
from volary.configuration import ClientConfig
from volary.identity.node_config import load_node_config
from volary.protocol.roster import Role


def register_commands(app: typer.Typer) -> None:
    app.command("aggregate")(run_aggregate)


def run_aggregate(
    config_path: Annotated[Path, typer.Argument(metavar="CONFIG", help="The aggregator's TOML file.")],
    once: Annotated[
        bool, typer.Option("--once", help="Run one step and exit; fail if the buffer is not full.")
    ] = False,
    thread_count: Annotated[int, typer.Option(min=1, help="Threads of the step.")] = 1,
) -> None:
    """Compute versions on this node and propose them. Replicas commit only what they recompute."""
    config = load_node_config(config_path, ClientConfig, Role.AGGREGATOR)

    async def run_steps() -> None:
        async with StoreClient(config) as client:
            if once:
                typer.echo(f"Version {await propose_next_version(client, thread_count)} is committed.")
            else:
                await run_aggregator(client, thread_count)

    run_until_signal(run_steps)
