"""The time of each record, in minutes since 1970. It orders records, and is no input of the model."""

import contextlib
import datetime
import functools
import re
from collections.abc import Callable, Iterable
from typing import Literal, NamedTuple, TypeAlias, get_args

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from volary.fraud.input.columns import CellError, is_text, normalize_text, reject_cells, to_numpy
from volary.fraud.input.holdout import MISSING_TIME, UNLIMITED_TIME, Times
from volary.fraud.input.numbers import convert_numbers, find_decimal_mark
from volary.fraud.input.schema import FeatureSchema, normalize_column_name
from volary.fraud.input.timestamps import (
    DATE_PATTERN,
    MINUTES_PER_DAY,
    SPREADSHEET_FORMAT,
    TIME_PATTERN,
    UNIX_DETECTION_FORMAT,
    UNIX_FORMATS,
    compute_group_minutes,
    convert_unix_numbers,
    detect_unix_minutes,
    parse_datetime,
    rewrite_texts,
    select_unix_numbers,
)
from volary.protocol.errors import InputError

DateOrder: TypeAlias = Literal["ymd", "dmy", "mdy"]
Minutes: TypeAlias = NDArray[np.float64]

_EPOCH = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
_SPREADSHEET_EPOCH_DAY = 25_569
_MONTHS = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
_UNITS_PER_MINUTE = {"s": 60, "ms": 60e3, "us": 60e6, "ns": 60e9}
_PATTERN = rf"^(?P<date>{DATE_PATTERN})(?:{TIME_PATTERN})?$"
_INVALID_DATE = "expected a date, in the same order of day, month and year in every row and as in `date_order`"
_AMBIGUOUS_DATE = "the order of day, month and year is ambiguous; set `date_order` to dmy, mdy or ymd"


class UnorderedTimesError(InputError):
    """The time column is ambiguous or invalid as a date. The records may still be valid."""


class TimeColumn(NamedTuple):
    name: str
    date_order: DateOrder | None = None


def select_time_column(schema: FeatureSchema, name: str | None, date_order: DateOrder | None) -> TimeColumn | None:
    """`name` None selects the schema's timestamp column, and the empty string selects none."""
    if name is None and len(schema.timestamp_columns) > 1:
        raise UnorderedTimesError(
            f"the schema has the timestamp columns {list(schema.timestamp_columns)};"
            " set `time_column` to the one that holds the time of the transaction"
        )
    name = next(iter(schema.timestamp_columns), "") if name is None else name
    if normalize_column_name(name) == normalize_column_name(schema.label_column):
        raise InputError(f"`time_column` is {name!r}, which is the label column")
    return TimeColumn(name, date_order) if name else None


@functools.lru_cache(maxsize=4096)
def _list_readings(text: str) -> dict[str, int]:
    """Return the days since 1970 that `text` can mean, by the order of its fields."""
    readings = {}
    for order in get_args(DateOrder):
        fields = [field for field in re.findall(r"\d+|[a-z]+", text) if field.isdecimal() or field[:3] in _MONTHS]
        if is_packed := len(fields) == 1:
            fields = [text[:4], text[4:6], text[6:]] if order == "ymd" else [text[:2], text[2:4], text[4:]]
        with contextlib.suppress(ValueError):
            year, month, day = map(dict(zip(order, fields, strict=True)).__getitem__, "ymd")
            year_number = int(year) if len(year) == 4 else 1970 + (int(year) + 30) % 100
            date = datetime.date(
                year_number, int(month) if month.isdecimal() else _MONTHS.index(month[:3]) + 1, int(day)
            )
            is_year_valid = 1970 <= year_number < 2100 if is_packed else len(year) in (2, 4)
            # No convention writes 24-MAR-01 with the year first, or 03.01.2024 with the month first.
            is_unconventional = (order == "ymd" and len(year) == 2 and not month.isdecimal()) or (
                order == "mdy" and re.search(r"\d\.", text) is not None
            )
            if is_year_valid and len(day) <= 2 and not is_unconventional:
                readings[order] = (date - _EPOCH.date()).days
    if len(readings) == 1 and re.search(
        r"^\d{4}|[a-z]{3}|\.", text
    ):  # Such a form does not reveal the order of others.
        return dict.fromkeys(get_args(DateOrder), *readings.values())
    return readings


class TimeConverter:
    """Converts one file's column. `read_column` yields all of its values, which may settle the order of a date."""

    def __init__(
        self, date_order: DateOrder | None, timestamp_format: str | None, read_column: Callable[[], Iterable[pa.Array]]
    ) -> None:
        self._orders: set[str] = {date_order} if date_order else set(get_args(DateOrder))
        self._format = None if timestamp_format == UNIX_DETECTION_FORMAT else timestamp_format
        self._read_column: Callable[[], Iterable[pa.Array]] | None = read_column

    def convert_times(self, values: pa.Array) -> Times:
        """Return MISSING_TIME for a missing value and for a time of day without a date, or raise CellError."""
        with np.errstate(invalid="ignore"):
            minutes = np.floor(self._convert_minutes(values)).clip(MISSING_TIME + 1, UNLIMITED_TIME - 1)
        return np.asarray(np.nan_to_num(minutes, nan=MISSING_TIME), np.int32)

    def _convert_minutes(self, values: pa.Array) -> Minutes:
        if pa.types.is_date(values.type):
            values = values.cast(pa.timestamp("ms"))
        if pa.types.is_timestamp(values.type):
            return np.asarray(to_numpy(values.cast(pa.int64())) / _UNITS_PER_MINUTE[values.type.unit])
        if pa.types.is_time(values.type) or pa.types.is_null(values.type):
            return np.full(len(values), np.nan)
        if values.type == pa.float64() and self._format not in (*UNIX_FORMATS, SPREADSHEET_FORMAT):
            values = pa.array(convert_numbers(values, "."), from_pandas=True).cast(pa.int64(), safe=False)
        if self._format is not None:
            with contextlib.suppress(CellError, ValueError):  # A column that is no feature may have a standard format.
                return self._apply_format(values, self._format)
        if is_text(values.type):
            for data_type in (pa.timestamp("us"), pa.timestamp("us", "UTC")):
                with contextlib.suppress(pa.ArrowInvalid):
                    values[:64].cast(data_type)  # A failing cast formats an error for each value.
                    return self._convert_minutes(values.cast(data_type))
        return self._parse_texts(normalize_text(values))

    def _apply_format(self, values: pa.Array, timestamp_format: str) -> Minutes:
        if timestamp_format in UNIX_FORMATS:
            return convert_unix_numbers(values, UNIX_FORMATS[timestamp_format]) / (60 * UNIX_FORMATS[timestamp_format])
        if timestamp_format == SPREADSHEET_FORMAT:
            days = convert_numbers(values, find_decimal_mark([values]), is_inferred=True)
            return np.asarray(np.rint((days - _SPREADSHEET_EPOCH_DAY) * MINUTES_PER_DAY * 60) / 60)
        encoded = normalize_text(values).dictionary_encode()
        times = [parse_datetime(text, timestamp_format) for text in encoded.dictionary.to_pylist()]
        if not re.search("%[yYGcx]", timestamp_format):
            return np.full(len(values), np.nan)
        minutes = [(time.replace(tzinfo=time.tzinfo or datetime.UTC) - _EPOCH).total_seconds() / 60 for time in times]
        return np.array([*minutes, np.nan]).take(to_numpy(encoded.indices.fill_null(len(minutes))))

    def _parse_texts(self, texts: pa.Array) -> Minutes:
        minutes: Minutes = detect_unix_minutes(select_unix_numbers(texts))
        if (is_pending := to_numpy(texts.is_valid()) & np.isnan(minutes)).any():
            groups = _extract_groups(texts)
            dates = pc.struct_field(groups, "date").dictionary_encode()
            days = [self._convert_date(text, dates) for text in dates.dictionary.to_pylist()]
            day_minutes = MINUTES_PER_DAY * np.array([*days, np.nan]).take(to_numpy(dates.indices.fill_null(len(days))))
            minutes = np.where(is_pending, day_minutes + compute_group_minutes(groups), minutes)
            reject_cells(is_pending & np.isnan(minutes), _INVALID_DATE)
        return minutes

    def _convert_date(self, text: str, dates: pa.Array) -> float:
        """Return NaN if `text` is invalid. No value of the file contradicts the orders that are used."""
        readings = _list_readings(text)
        if len(set(readings.values())) > 1 and len(self._orders) > 1 and self._read_column is not None:
            for values in self._read_column():
                texts = pc.unique(pc.struct_field(_extract_groups(normalize_text(values)), "date").drop_null())
                self._orders = self._orders.intersection(*filter(None, map(_list_readings, texts.to_pylist())))
            self._read_column = None
        if len(days := {day for order, day in readings.items() if order in self._orders}) > 1:
            raise CellError(pc.index(dates.dictionary_decode(), text).as_py(), _AMBIGUOUS_DATE)
        return days.pop() if days else np.nan


def _extract_groups(texts: pa.Array) -> pa.Array:
    groups = pc.extract_regex(texts, _PATTERN)
    if groups.null_count > texts.null_count:
        groups = pc.extract_regex(pc.if_else(groups.is_valid(), texts, rewrite_texts(texts)), _PATTERN)
    return groups
