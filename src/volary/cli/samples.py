"""The `--sample` option of the commands that create a reference model."""

from pathlib import Path
from typing import Annotated

import typer

from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.standardization import DEFAULT_STATISTICS

SampleOption = Annotated[
    list[Path] | None,
    typer.Option(help="Typical records, for standardizing numeric columns. Repeat it for several files."),
]


def report_unstandardized_columns(schema: FeatureSchema) -> None:
    statistics = schema.statistics or {}
    if names := [name for name in schema.numeric_columns if statistics.get(name) in (None, DEFAULT_STATISTICS)]:
        typer.echo(f"Columns {names} are not standardized, which slows training: no --sample has varying values.")
