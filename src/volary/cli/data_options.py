"""A trainer's `data` section as options of a command."""

import functools
import inspect
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from volary.cli import read_options
from volary.fraud.input.holdout import DEFAULT_HOLDOUT_FRACTION
from volary.fraud.input.record_times import DateOrder
from volary.fraud.records.loader import DataConfig
from volary.protocol.errors import InputError


def _declare_options(
    time_column: Annotated[str | None, typer.Option(help="Default: the model's timestamp column.")] = None,
    date_order: Annotated[DateOrder | None, typer.Option(help="For dates such as 03/04/2024.")] = None,
    label_maturity_days: Annotated[float | None, typer.Option(help="The age at which labels are final.")] = None,
    holdout_fraction: Annotated[float, typer.Option(help="Use the trainer's value.")] = DEFAULT_HOLDOUT_FRACTION,
    differing_columns: read_options.DifferingColumnsOption = None,
    encoding: read_options.EncodingOption = "utf-8",
    decimal_mark: read_options.DecimalMarkOption = None,
    decimal_categories: read_options.DecimalCategoriesOption = None,
    quote_character: read_options.QuoteOption = '"',
    escape_character: read_options.EscapeOption = "",
    escape_scope: read_options.EscapeScopeOption = None,
    allow_multiline_fields: read_options.MultilineOption = False,
    timestamp_format: read_options.TimestampFormatOption = None,
) -> None:
    """Only the signature is used."""


_PARAMETERS = inspect.signature(_declare_options).parameters


def add_data_options(command: Callable[..., None]) -> Callable[..., None]:
    """Replace the first parameter of `command` by the options. It receives those that differ from their defaults."""

    @functools.wraps(command)
    def run_command(**arguments: Any) -> None:
        options = {name: arguments.pop(name) for name in _PARAMETERS}
        command({name: value for name, value in options.items() if value != _PARAMETERS[name].default}, **arguments)

    _, *parameters = *inspect.signature(command).parameters.values(), *_PARAMETERS.values()
    run_command.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    run_command.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    return run_command


def check_outside_data(output_path: Path, data_path: Path) -> None:
    if output_path.resolve().is_relative_to(data_path.resolve()) and data_path.is_dir():
        raise InputError(f"the output {output_path} is inside {data_path}, where it would be read as records")


def create_data_config(path: Path, options: dict[str, Any]) -> DataConfig:
    try:
        return msgspec.convert(options | {"path": path}, DataConfig)
    except msgspec.ValidationError as error:
        raise InputError(f"{error}; see --help") from None
