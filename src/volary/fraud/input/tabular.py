"""Parquet and CSV files as encoded records. An error names the file, column and row, never a value."""

import contextlib
import logging
import re
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any, Literal, NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from volary.fraud.input.categories import convert_categories, convert_labels
from volary.fraud.input.columns import CellError, RawBatch, is_text, match_pattern
from volary.fraud.input.csv_files import EmptyRows
from volary.fraud.input.dataset import (
    Dataset,
    Label,
    Labels,
    RowSelection,
    allocate_dataset,
    concatenate_datasets,
    encode_columns,
)
from volary.fraud.input.discovery import describe_path, list_files
from volary.fraud.input.holdout import MISSING_TIME, Times
from volary.fraud.input.numbers import convert_numbers, find_decimal_mark
from volary.fraud.input.options import ReadOptions
from volary.fraud.input.record_times import TimeColumn, TimeConverter, UnorderedTimesError
from volary.fraud.input.schema import DEFAULT_LABEL_COLUMN, FeatureSchema, normalize_column_name
from volary.fraud.input.schema_review import is_identifier, prepare_new_schema
from volary.fraud.input.table_files import TableFile
from volary.fraud.input.ten_digit_dates import DigitCounter, DigitCounts, create_ambiguity_error, find_ambiguous_files
from volary.fraud.input.timestamps import UnitCheck, convert_timestamps
from volary.fraud.input.total_rows import RowKind, SummaryDetector, has_total_word
from volary.protocol.errors import InputError

logger = logging.getLogger(__name__)

ColumnKind: TypeAlias = Literal["unsupported", "empty", "integer", "number", "timestamp", "text"]

_KIND_PRECEDENCE: tuple[ColumnKind, ...] = ("empty", "integer", "number", "timestamp", "text", "unsupported")
_MAX_TITLE_VALUE_COUNT = 2
"""A name and its value."""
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


def infer_schema(paths: Sequence[Path]) -> FeatureSchema:
    """Derive a schema from column names and types: text, integers and booleans are categorical.

    Floats, decimals and timestamps are numeric. Card and account identifiers, columns of other types, and columns
    that some files lack are left out.
    """
    kinds: dict[str, ColumnKind] = {}
    file_counts: Counter[str] = Counter()
    for path in paths:
        for name, kind in classify_columns(path, DEFAULT_LABEL_COLUMN, ReadOptions()).items():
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
        )
        return prepare_new_schema(schema)
    except ValueError as error:
        raise InputError(f"the files have no usable feature column: {error}") from error


class SourcedBatch(NamedTuple):
    path: Path
    row_numbers: NDArray[np.int64]
    """As in RawBatch."""
    dataset: Dataset
    labels: Labels
    times: Times
    numbers: list[NDArray[np.float64]]
    """The numeric columns before `compress_numbers`, which rounds them to about six digits."""

    def select_rows(self, rows: RowSelection) -> "SourcedBatch":
        dataset, numbers = self.dataset.select_rows(rows), [column[rows] for column in self.numbers]
        return SourcedBatch(self.path, self.row_numbers[rows], dataset, self.labels[rows], self.times[rows], numbers)


def stream_dataset(
    path: Path, schema: FeatureSchema, options: ReadOptions | None = None, *, has_labels: bool = True
) -> Iterator[Dataset]:
    """Yield the labelled records of a file, directory or glob in order, or without `has_labels` every record."""
    for batch in stream_sourced_batches(path, schema, options or ReadOptions(), has_labels):
        is_known = batch.labels != Label.UNKNOWN
        yield batch.dataset if not has_labels or is_known.all() else batch.dataset.select_rows(is_known)


def stream_sourced_batches(
    path: Path, schema: FeatureSchema, options: ReadOptions, has_labels: bool, time_column: TimeColumn | None = None
) -> Iterator[SourcedBatch]:
    """Yield every record. Without `has_labels` the label column is not read, and every label is unknown."""
    file_counts: dict[Path, dict[str, DigitCounts]] = {file.path: {} for file in list_files(path)}
    for file_path, digit_counts in file_counts.items():
        yield from stream_file(file_path, schema, options, has_labels, time_column, digit_counts)
    for error in find_ambiguous_files(file_counts).values():
        raise error


def _has_valid_value(values: dict[str, str], names: Sequence[str], schema: FeatureSchema, options: ReadOptions) -> bool:
    for name in names:
        if (text := values.get(normalize_column_name(name))) is not None:
            with contextlib.suppress(CellError):
                if name == schema.label_column:
                    convert_labels(pa.array([text]))
                elif name in schema.timestamp_columns:
                    convert_timestamps(pa.array([text]), options.timestamp_format)
                elif name in schema.numeric_columns:
                    convert_numbers(pa.array([text]), find_decimal_mark([pa.array([text])]) or ".")
                return True
    return False


def stream_file(
    path: Path,
    schema: FeatureSchema,
    options: ReadOptions,
    has_labels: bool,
    time_column: TimeColumn | None,
    digit_counts: dict[str, DigitCounts],
) -> Iterator[SourcedBatch]:
    """Fill `digit_counts` by column, for `find_ambiguous_files`."""
    names = [*schema.feature_columns, schema.label_column] if has_labels else [*schema.feature_columns]
    file = TableFile(path, names, options)

    def is_usable(values: dict[str, str]) -> bool:
        """A row above the header is skipped only if it holds nothing to train on, or to score."""
        is_title_sized = len(values) <= _MAX_TITLE_VALUE_COUNT
        if not (has_labels and file.has_column(schema.label_column)):
            return not is_title_sized or _has_valid_value(values, schema.feature_columns, schema, options)
        if not is_title_sized:  # A row that lacks a field would end with its label.
            values.setdefault(normalize_column_name(schema.label_column), list(values.values())[-1])
        return _has_valid_value(values, [schema.label_column], schema, options)

    title_rows = file.check_titles(is_usable)
    if title_rows and not has_labels:
        logger.warning("%s: rows %s are above the header, and are skipped as titles", describe_path(path), title_rows)
    decimal_mark: str | None = options.decimal_mark
    stored_columns = set(filter(file.has_column, names))
    known_keys: dict[str, dict[str, int]] = {name: {} for name in schema.categorical_columns}
    time_names = [time_column.name] if time_column else []
    counters = {name: DigitCounter() for name in (*schema.timestamp_columns, *time_names)}
    unit_checks = {name: UnitCheck(options.timestamp_format) for name in schema.timestamp_columns}
    time_converter = TimeConverter(
        time_column and time_column.date_order,
        options.timestamp_format,
        lambda: (batch.columns[time_names[0]] for batch in file.read_batches(time_names)),
    )

    def convert_values(name: str, values: pa.Array) -> NDArray[Any]:
        if name == schema.label_column:
            return convert_labels(values)
        if name in schema.categorical_columns:
            is_csv = name in stored_columns and file.delimiter is not None
            is_typed = name in stored_columns and not is_csv
            decimal_categories = "text" if is_typed else options.decimal_categories
            return convert_categories(values, schema, is_csv, decimal_categories, known_keys[name])
        if name in schema.timestamp_columns:
            return convert_timestamps(values, options.timestamp_format)
        return convert_numbers(values, decimal_mark, is_inferred=not options.decimal_mark)

    number_columns = [name for name in schema.numeric_columns if name not in schema.timestamp_columns]
    # An empty row has no label to train on. Skipping only the trailing rows of a labelled file shifts no score.
    empty_rows: EmptyRows = (
        "skip" if has_labels else "skip_trailing" if file.has_column(schema.label_column) else "keep"
    )
    summary_detector = SummaryDetector(len(number_columns))
    deferred: tuple[SourcedBatch, RowKind] | None = None
    last_row_errors: list[InputError] = []
    for batch in file.read_batches(list(dict.fromkeys(names + time_names)), empty_rows):
        decimal_mark = decimal_mark or find_decimal_mark(batch.columns[name] for name in number_columns)
        if decimal_mark is None and file.delimiter in (",", None):
            decimal_mark = "."
        if last_row_errors:  # It was not the file's last row.
            raise last_row_errors[0]
        columns = {
            name: _convert_above_total(path, batch, name, partial(convert_values, name), last_row_errors)
            for name in names
        }
        labels = columns.pop(schema.label_column, np.full(len(batch.row_numbers), Label.UNKNOWN, np.uint8))
        dataset = encode_columns(schema, columns | {schema.label_column: labels == Label.FRAUD})
        times = np.full(len(labels), MISSING_TIME, np.int32)
        if time_column is not None:
            try:
                times = _convert_above_total(
                    path, batch, time_column.name, time_converter.convert_times, last_row_errors
                )
            except InputError as error:
                raise UnorderedTimesError(str(error)) from None
        for name, counter in counters.items():
            if options.timestamp_format is None:
                counter.add_values(batch.columns[name])
        for name, unit_check in unit_checks.items():
            unit_check.add_values(batch.columns[name][:-1])  # The last row may be a total.
        numbers = [columns[name] for name in schema.numeric_columns]
        records = SourcedBatch(path, batch.row_numbers, dataset, labels, times, numbers)
        if deferred is not None:  # It was not the file's last row.
            yield deferred[0]
            deferred = None
        if file.delimiter:
            kind = summary_detector.add_batch([columns[name] for name in number_columns], batch)
            if last_row_errors and kind != "total":
                raise last_row_errors[0]
            if kind != "record":
                deferred, records = (records.select_rows(slice(-1, None)), kind), records.select_rows(slice(-1))
        if len(records.labels):
            yield records
    for name, counter in counters.items():
        digit_counts[name] = counter.counts
        if counter.counts.proves_dates:
            raise create_ambiguity_error(path, name)
    for name, unit_check in unit_checks.items():
        if problem := unit_check.find_problem():
            raise InputError(f"{describe_path(path)}: column {name!r}: {problem}")
    if deferred is not None:
        (last_record, kind), location = deferred, f"{describe_path(path)}: row {deferred[0].row_numbers[0]}"
        if kind == "total":
            logger.warning("%s is skipped as the total of the records", location)
        elif not has_labels or last_record.labels[0] != Label.UNKNOWN:
            raise InputError(f"{location} may be a total or a trailer; delete it, or if it is a record, move it up")


def _convert_above_total(
    path: Path, batch: RawBatch, name: str, convert: Callable[[pa.Array], NDArray[Any]], errors: list[InputError]
) -> NDArray[Any]:
    """If the last row may be a total, its invalid value counts as missing, and the error is appended to `errors`."""
    try:
        return convert_column(path, batch, name, convert)
    except InputError as error:
        if not has_total_word(batch.last_fields):
            raise
        errors.append(error)
    values = pa.concat_arrays([batch.columns[name][:-1], pa.array([""])])
    return convert_column(path, RawBatch({name: values}, batch.row_numbers), name, convert)


def convert_column(path: Path, batch: RawBatch, name: str, convert: Callable[[pa.Array], NDArray[Any]]) -> NDArray[Any]:
    """Raise InputError that names the file, the column and the row of an invalid value."""
    values = batch.columns[name]
    try:
        return convert(values)
    except CellError as error:
        problem = f", row {batch.row_numbers[error.index]}: {error.problem}"
    except pa.ArrowException:  # Its message may quote a value.
        problem = f": the type {values.type} is not supported"
    raise InputError(f"{describe_path(path)}: column {name!r}{problem}")


def read_dataset(path: Path, schema: FeatureSchema, options: ReadOptions | None = None) -> Dataset:
    """Return every labelled record of `path`."""
    return concatenate_datasets([allocate_dataset(schema, 0), *stream_dataset(path, schema, options)])
