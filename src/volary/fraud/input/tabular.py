"""Parquet and CSV files as encoded records. An error names the file, column and row, never a value."""

import logging
import re
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, Literal, NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from volary.fraud.input.categories import convert_categories, convert_labels
from volary.fraud.input.columns import CellError, RawBatch, is_text, match_pattern
from volary.fraud.input.csv_files import EmptyRows
from volary.fraud.input.dataset import Dataset, allocate_dataset, concatenate_datasets, encode_columns
from volary.fraud.input.discovery import describe_path, list_files
from volary.fraud.input.numbers import convert_numbers, find_decimal_mark
from volary.fraud.input.options import ReadOptions
from volary.fraud.input.schema import DEFAULT_LABEL_COLUMN, FeatureSchema, normalize_column_name
from volary.fraud.input.schema_review import is_identifier, prepare_new_schema
from volary.fraud.input.table_files import TableFile
from volary.fraud.input.ten_digit_dates import AMBIGUOUS_DIGITS, DigitCounter, FileDigitCounts, check_digit_counts
from volary.fraud.input.timestamps import convert_timestamps
from volary.fraud.input.total_rows import TotalDetector
from volary.protocol.errors import InputError

logger = logging.getLogger(__name__)

ColumnKind: TypeAlias = Literal["unsupported", "empty", "integer", "number", "timestamp", "text"]

_KIND_PRECEDENCE: tuple[ColumnKind, ...] = ("empty", "integer", "number", "timestamp", "text", "unsupported")
_DATA_FRAME_INDEX_PATTERN = re.compile(r"|__index_level_\d+__|unnamed: \d+")


def classify_type(data_type: pa.DataType) -> ColumnKind:
    if pa.types.is_null(data_type):
        return "empty"
    if pa.types.is_integer(data_type) or pa.types.is_boolean(data_type):
        return "integer"
    if pa.types.is_floating(data_type) or pa.types.is_decimal(data_type):
        return "number"
    if pa.types.is_timestamp(data_type):
        return "timestamp"
    return "text" if is_text(data_type) else "unsupported"


def classify_text(values: pa.Array) -> ColumnKind:
    """Return the kind that a typed file would give a CSV column."""
    try:
        numbers = convert_numbers(values, find_decimal_mark([values]) or ".")
    except CellError:
        try:
            convert_timestamps(values)
        except CellError:
            return "text"
        return "timestamp"
    if np.isnan(numbers).all():
        return "empty"
    return "number" if match_pattern(values, "[.,]").any() else "integer"


def classify_columns(path: Path, label_column: str, options: ReadOptions) -> dict[str, ColumnKind]:
    file = TableFile(path, [label_column], options)
    names = [name for name in file.column_names if not _DATA_FRAME_INDEX_PATTERN.fullmatch(normalize_column_name(name))]
    names = [name.strip() for name in names if normalize_column_name(name) != normalize_column_name(label_column)]
    batch = next(file.read_batches([*names, label_column]), None)
    if batch is None:
        raise InputError(f"{describe_path(path)}: the file has no records")
    if file.delimiter:
        return {name: classify_text(batch.columns[name]) for name in names}
    return {name: classify_type(batch.columns[name].type) for name in names}


def infer_schema(
    paths: Sequence[Path], label_column: str = DEFAULT_LABEL_COLUMN, options: ReadOptions | None = None
) -> FeatureSchema:
    """Derive a schema from column names and types: text, integers and booleans are categorical.

    Floats, decimals and timestamps are numeric. Card and account identifiers, columns of other types, and columns
    that some files lack are left out.
    """
    kinds: dict[str, ColumnKind] = {}
    file_counts: Counter[str] = Counter()
    for path in paths:
        for name, kind in classify_columns(path, label_column, options or ReadOptions()).items():
            key = normalize_column_name(name)
            file_counts[key] += 1
            kinds[key] = (
                "unsupported" if is_identifier(name) else max(kind, kinds.get(key, kind), key=_KIND_PRECEDENCE.index)
            )

    if partial_names := sorted(name for name in kinds if file_counts[name] < len(paths)):
        logger.warning("columns %s are not features: some files lack them", partial_names)
        kinds = {name: kind for name, kind in kinds.items() if name not in partial_names}

    def select_columns(*selected_kinds: ColumnKind) -> tuple[str, ...]:
        return tuple(sorted(name for name, kind in kinds.items() if kind in selected_kinds))

    if ignored := select_columns("unsupported", "empty"):
        logger.warning("columns %s are not features: identifiers, empty or of an unsupported type", list(ignored))
    try:
        schema = FeatureSchema(
            numeric_columns=select_columns("number", "timestamp"),
            categorical_columns=select_columns("integer", "text"),
            timestamp_columns=select_columns("timestamp"),
            label_column=label_column,
        )
        return prepare_new_schema(schema)
    except ValueError as error:
        raise InputError(f"the files have no usable feature column: {error}") from error


class SourcedBatch(NamedTuple):
    path: Path
    row_numbers: NDArray[np.int64]
    """As in RawBatch."""
    dataset: Dataset


def stream_dataset(
    path: Path,
    schema: FeatureSchema,
    options: ReadOptions | None = None,
    *,
    has_labels: bool = True,
    digit_counts: FileDigitCounts | None = None,
) -> Iterator[Dataset]:
    """Yield every record of a file, directory or glob in order. Without `has_labels` the label column is not read.

    A caller that reads its files one by one passes `digit_counts`, and then calls `check_digit_counts` for all of them.
    """
    batches = stream_sourced_batches(path, schema, options or ReadOptions(), has_labels, digit_counts)
    return (batch.dataset for batch in batches)


def stream_sourced_batches(
    path: Path,
    schema: FeatureSchema,
    options: ReadOptions,
    has_labels: bool,
    digit_counts: FileDigitCounts | None = None,
) -> Iterator[SourcedBatch]:
    file_counts = {} if digit_counts is None else digit_counts
    for file in list_files(path):
        yield from _stream_file(file.path, schema, options, has_labels, file_counts)
    if digit_counts is None:
        check_digit_counts(file_counts, schema.timestamp_columns)


def _is_valid_record(
    fields: dict[str, str], has_record_form: bool, schema: FeatureSchema, options: ReadOptions, has_labels: bool
) -> bool:
    """Return whether a CSV row has a value in a column that is read, and no invalid number, timestamp or label.

    Without `has_labels`, a row with only its first field is no record: spreadsheets save a title in that form.
    With `has_record_form`, only an invalid value shows that the row is no record.
    """
    if not has_record_form and not has_labels and not any(text.strip() for text in list(fields.values())[1:]):
        return False
    has_value = has_record_form
    for name in [*schema.feature_columns, schema.label_column] if has_labels else schema.feature_columns:
        if (text := fields.get(normalize_column_name(name))) is None:
            continue
        has_value, values = has_value or bool(text.strip()), pa.array([text])
        try:
            if name == schema.label_column:
                convert_labels(values)
            elif name in schema.timestamp_columns:
                convert_timestamps(values, options.timestamp_format)
            elif name in schema.numeric_columns:
                convert_numbers(values, find_decimal_mark([values]) or ".")
        except CellError:
            return False
    return has_value


def _stream_file(
    path: Path, schema: FeatureSchema, options: ReadOptions, has_labels: bool, digit_counts: FileDigitCounts
) -> Iterator[SourcedBatch]:
    names = [*schema.feature_columns, schema.label_column] if has_labels else schema.feature_columns
    file = TableFile(path, names, options)

    def is_record(fields: dict[str, str], has_record_form: bool) -> bool:
        if has_labels and file.has_column(schema.label_column):  # A row that lacks a field would end with its label.
            fields.setdefault(normalize_column_name(schema.label_column), list(fields.values())[-1])
        return _is_valid_record(fields, has_record_form, schema, options, has_labels)

    title_rows = file.check_titles(is_record)
    if title_rows and not has_labels:  # Without a label, a sparse record can have the form of a title.
        logger.warning("%s: rows %s are above the header, and are skipped as titles", describe_path(path), title_rows)
    decimal_mark: str | None = options.decimal_mark
    stored_columns = set(filter(file.has_column, names))
    counters = {name: DigitCounter() for name in schema.timestamp_columns}

    def convert_column(name: str, batch: RawBatch) -> NDArray[Any]:
        values = batch.columns[name]
        try:
            if name == schema.label_column:
                return convert_labels(values)
            if name in schema.categorical_columns:
                is_csv = name in stored_columns and file.delimiter is not None
                is_typed = name in stored_columns and not is_csv
                return convert_categories(values, schema, is_csv, "text" if is_typed else options.decimal_categories)
            if name in schema.timestamp_columns:
                hours = convert_timestamps(values, options.timestamp_format, checks_unit=not options.is_legacy)
                if options.timestamp_format is None:
                    counters[name].add_values(values)
                if counters[name].has_found_dates:
                    raise InputError(f"{describe_path(path)}: column {name!r}: {AMBIGUOUS_DIGITS}")
                return hours
            return convert_numbers(values, decimal_mark, is_inferred=not (options.decimal_mark or options.is_legacy))
        except CellError as error:
            raise InputError(
                f"{describe_path(path)}: column {name!r}, row {batch.row_numbers[error.index]}: {error.problem}"
            ) from None
        except pa.ArrowException:  # Its message may quote a value.
            raise InputError(
                f"{describe_path(path)}: column {name!r}: the type {values.type} is not supported"
            ) from None

    number_columns = [name for name in schema.numeric_columns if name not in schema.timestamp_columns]
    # A labelled record is never empty. Skipping only the trailing rows of such a file shifts none of its scores.
    empty_rows: EmptyRows = (
        "skip" if has_labels else "skip_trailing" if file.has_column(schema.label_column) else "keep"
    )
    # With labels, a total is an error for its missing label.
    total_detector = TotalDetector(len(number_columns)) if file.delimiter and not has_labels else None
    deferred_total: SourcedBatch | None = None
    for batch in file.read_batches(names, empty_rows):
        decimal_mark = decimal_mark or find_decimal_mark(batch.columns[name] for name in number_columns)
        if decimal_mark is None and file.delimiter in (",", None):
            decimal_mark = "."
        columns = {name: convert_column(name, batch) for name in names}
        dataset, row_numbers = encode_columns(schema, columns), batch.row_numbers
        if deferred_total is not None:  # It was not the file's last row.
            yield deferred_total
            deferred_total = None
        if total_detector and total_detector.add_batch([columns[name] for name in number_columns], batch):
            deferred_total = SourcedBatch(path, row_numbers[-1:], dataset.select_rows(slice(-1, None)))
            dataset, row_numbers = dataset.select_rows(slice(-1)), row_numbers[:-1]
        if len(dataset):
            yield SourcedBatch(path, row_numbers, dataset)
    if deferred_total is not None:
        row_number = deferred_total.row_numbers[0]
        logger.warning("%s: row %d is skipped as the total of the records", describe_path(path), row_number)
    digit_counts[path] = {name: counter.counts for name, counter in counters.items()}


def read_dataset(path: Path, schema: FeatureSchema, options: ReadOptions | None = None) -> Dataset:
    """Return every record of `path`. `draw_sample` bounds the memory instead."""
    return concatenate_datasets([allocate_dataset(schema, 0), *stream_dataset(path, schema, options)])
