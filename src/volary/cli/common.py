"""Arguments and helpers that the operator commands share."""

import asyncio
import contextlib
import signal
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
import typer
from rich.console import Console
from rich.table import Table
from rich.text import Text

from volary.client.replica_list import ReplicaList
from volary.client.store_client import StoreClient
from volary.configuration import ClientConfig
from volary.identity.node_config import load_node_config
from volary.identity.signatures import Verifier
from volary.operations.node_files import fill_chain_id, load_client_config, read_state_directory
from volary.protocol.errors import InputError
from volary.protocol.roster import Role
from volary.trainer.state import read_replica_list

T = TypeVar("T")

DEFAULT_TIMEOUT_SECONDS = 15.0

NodeConfigArgument = Annotated[Path, typer.Argument(metavar="CONFIG", help="The TOML file of a member of any role.")]
AdminConfigArgument = Annotated[Path, typer.Argument(metavar="CONFIG", help="The TOML file of an admin.")]
BackupOption = Annotated[
    Path | None, typer.Option(metavar="DIRECTORY", help="Read this output of `store backup`, and contact no replica.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
TimeoutOption = Annotated[float, typer.Option(min=0, help="Seconds to keep retrying while the store does not answer.")]


@contextlib.contextmanager
def report_system_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InputError(str(error)) from error


def load_admin_config(path: Path) -> ClientConfig:
    return fill_chain_id(path, load_node_config(path, ClientConfig, Role.ADMIN))


def create_verifier(path: Path) -> Verifier:
    """For the file of a member of any role. It needs only the authority's certificate."""
    config = load_client_config(path)
    return Verifier(config.credentials.authority_certificate, config.chain_id)


def run_with_client(config: ClientConfig, timeout: float, operation: Callable[[StoreClient], Awaitable[T]]) -> T:
    async def run_operation() -> T:
        async with StoreClient(config, timeout) as client:
            try:
                return await operation(client)
            finally:
                client.save_roster()

    with report_system_errors():
        return asyncio.run(run_operation())


def run_as_member(path: Path, timeout: float, operation: Callable[[StoreClient], Awaitable[T]]) -> T:
    """Connect with the file of a member of any role. With a trainer's, also try the replicas that it last knew."""
    config, state_directory = load_client_config(path), read_state_directory(path)

    def run_operation(client: StoreClient) -> Awaitable[T]:
        if state_directory is not None:
            saved = read_replica_list(state_directory)
            client.replace_replica_list(ReplicaList(urls=saved.urls, trusted_roster=saved.trusted_roster))
        return operation(client)

    return run_with_client(config, timeout, run_operation)


@contextlib.contextmanager
def interrupt_on_sigterm() -> Iterator[None]:
    """SIGTERM raises KeyboardInterrupt, so that temporary copies of a bank's records are deleted."""
    previous_handler = signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        yield
    finally:
        signal.signal(signal.SIGTERM, previous_handler)


def print_json(value: object) -> None:
    typer.echo(msgspec.json.format(msgspec.json.encode(value)))


def print_table(headers: list[str], rows: list[list[object]]) -> None:
    """Cells are plain text, never markup, and are not wrapped. None prints as a dash."""
    table = Table(*headers, box=None, pad_edge=False)
    for row in rows:
        table.add_row(*(Text("-" if cell is None else str(cell)) for cell in row))
    Console(width=1000).print(table)
