"""Entry point. A command's module is imported only when that command runs or is listed."""

import importlib
import importlib.metadata
import sys
from typing import Annotated

import typer

from volary.protocol.errors import VolaryError

COMMAND_MODULES = {
    **dict.fromkeys(("demo", "testbed"), "testbed"),
    "consortium": "consortium",
    "store": "store",
    "storage": "storage",
    "train": "train",
    "aggregate": "aggregate",
    **dict.fromkeys(("status", "outcome", "dashboard"), "inspection"),
    "audit": "audit",
    **dict.fromkeys(("export", "pin", "unpin", "rollback", "reset-evaluation"), "versions"),
    **dict.fromkeys(("evaluate", "score", "calibrate", "export-onnx"), "scoring"),
    **dict.fromkeys(("adapt", "compare"), "adaptation"),
    "follow": "follow",
    "verify": "verify",
}
"""Command name to the module in `volary.cli` whose `register_commands(app)` adds it."""


def print_version(is_requested: bool) -> None:
    if is_requested:
        typer.echo(f"volary {importlib.metadata.version('volary')}")
        raise typer.Exit


def declare_options(
    _version: Annotated[bool, typer.Option("--version", callback=print_version, help="Print the release.")] = False,
) -> None:
    """Declare the options that precede a command."""


def create_app(command_name: str | None = None) -> typer.Typer:
    """Build the application with the module of `command_name`, or with every module if it names no command."""
    app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
    app.callback(help="Serverless asynchronous federated training.")(declare_options)
    if command_name == "--version":
        return app
    is_known = command_name is not None and command_name in COMMAND_MODULES
    module_names = [COMMAND_MODULES[str(command_name)]] if is_known else dict.fromkeys(COMMAND_MODULES.values())
    for module_name in module_names:
        importlib.import_module(f"volary.cli.{module_name}").register_commands(app)
    return app


def main() -> None:
    try:
        create_app(sys.argv[1] if len(sys.argv) > 1 else None)(prog_name="volary")
    except VolaryError as error:
        sys.exit(f"error: {error}")
