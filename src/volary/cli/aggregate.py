"""`volary aggregate`."""

from pathlib import Path
from typing import Annotated

import typer

from volary.aggregator.remote import RemoteAggregator
from volary.cli.service import run_until_signal
from volary.client.store_client import StoreClient
from volary.configuration import ClientConfig
from volary.identity.node_config import load_node_config
from volary.identity.signatures import Signer
from volary.operations.node_files import fill_chain_id
from volary.protocol.roster import Role


def register_commands(app: typer.Typer) -> None:
    app.command("aggregate")(run_aggregate)


def run_aggregate(
    config_path: Annotated[Path, typer.Argument(metavar="CONFIG", help="The aggregator's TOML file.")],
    once: Annotated[bool, typer.Option("--once", help="Recompute the versions so far, and exit.")] = False,
    thread_count: Annotated[int, typer.Option(min=1, help="Threads of the step.")] = 1,
) -> None:
    """Recompute every committed version, and raise an alarm in the store if one differs."""
    config = fill_chain_id(config_path, load_node_config(config_path, ClientConfig, Role.AGGREGATOR))

    async def run_steps() -> None:
        async with StoreClient(config) as client:
            aggregator = RemoteAggregator(client, Signer(config.credentials), thread_count)
            await (aggregator.verify_committed_versions() if once else aggregator.run_forever())

    run_until_signal(run_steps)
