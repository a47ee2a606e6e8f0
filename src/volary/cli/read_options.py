"""The options of every command that reads records."""

from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from volary.protocol.errors import InputError

if TYPE_CHECKING:
    from volary.fraud.input.options import ReadOptions

EncodingOption = Annotated[str, typer.Option(help="Text encoding of a CSV file.")]
DecimalMarkOption = Annotated[str | None, typer.Option(help="'.' or ','. Needed only where numbers are ambiguous.")]
DecimalCategoriesOption = Annotated[
    str | None, typer.Option(help="'text' or 'number': how category formats 1 and 2 read a category such as 2.10.")
]
QuoteOption = Annotated[str, typer.Option(help="Encloses CSV fields. Empty if no field is quoted.")]
EscapeOption = Annotated[str, typer.Option(help="A backslash if it escapes quotes and delimiters, as in Spark.")]
EscapeScopeOption = Annotated[
    str | None, typer.Option(help="The fields in which a backslash escapes: 'quoted' (Spark) or 'all' (MySQL).")
]
MultilineOption = Annotated[
    bool, typer.Option("--allow-multiline-fields", help="Accept a quoted field whose lines look like rows.")
]
TimestampFormatOption = Annotated[
    str | None,
    typer.Option(help="For ambiguous timestamps: a strptime format, unix, unix_{s,ms,us,ns} or spreadsheet."),
]
DifferingColumnsOption = Annotated[
    list[str] | None,
    typer.Option("--differing-column", help="A numeric column that is rightly far from the model's statistics."),
]


def parse_read_options(context: typer.Context) -> "ReadOptions":
    """Collect the command's parameters that are named like the fields of ReadOptions."""
    from volary.fraud.input.options import ReadOptions  # It loads pyarrow, which most commands do not need.

    try:
        names = context.params.keys() & ReadOptions.__struct_fields__
        return msgspec.convert({name: context.params[name] for name in names}, ReadOptions)
    except msgspec.ValidationError as error:
        raise InputError(f"{error}; see --help") from None
