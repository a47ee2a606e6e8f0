"""Timestamps as the hour of the day with its minutes, in UTC if the value has a time zone or is a Unix time."""

import contextlib
import datetime
import math
import re
import unicodedata
from collections.abc import Callable
from decimal import Decimal
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from volary.fraud.input.columns import CellError, is_text, match_pattern, normalize_text, reject_cells, to_numpy
from volary.fraud.input.numbers import convert_numbers, find_decimal_mark

SPREADSHEET_FORMAT = "spreadsheet"
"""A number of days, whose fraction is the time of day."""
UNIX_DETECTION_FORMAT = "unix"
"""As without a format, but without the check of ten_digit_dates.py."""
UNIX_FORMATS = {"unix_s": 1, "unix_ms": 10**3, "unix_us": 10**6, "unix_ns": 10**9}
"""Units per second."""

_EXAMPLE = datetime.datetime(2024, 3, 1, 22, 30, tzinfo=datetime.UTC)
MINUTES_PER_DAY = 24 * 60
_UNAMBIGUOUS_UNIX_SECONDS = (1_262_304_000, 2_000_000_000)
"""2010 to 2033. MMDDhhmmss is below this range, and YYYYMMDDhh and YYMMDDhhmm since 2020 are above it."""
_MAX_UNIX_SECONDS = 253_402_387_200
"""A day after the end of 9999, which databases write for "never" in any time zone."""
_MIN_UNIT_CHECK_COUNT = 100
_MAX_SPREADSHEET_DAYS = 2_958_466
"""The end of 9999."""
_ROUNDED_NUMBER_PATTERN = r"^\s*\d(?:[.,]\d{1,5})?[eE]\+\d\d\s*$"
"""A spreadsheet, awk and printf save six digits of a long number. An exact value that short looks the same."""
_ROUNDED_NUMBER = "the timestamp is in scientific notation, which loses digits; save it with all digits"
_MONTH = r"(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\.?"
DATE_PATTERN = (
    r"(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?(?:\d{1,4}[-/.] ?(?:\d\d?|[a-z]{3})[-/.] ?\d{1,4}"
    rf"|\d\d? ?{_MONTH},? ?\d{{2,4}}|{_MONTH} +\d\d?,? \d{{4}}|\d{{8}})"
)
TIME_PATTERN = (
    r"(?:t|,? +| at )(?P<hour>[01]?\d|2[0-3]):(?P<minute>[0-5]\d)(?::[\d.,:]+)?"
    r"(?: ?(?P<half_day>[ap])m)? ?(?:z|utc|gmt)?"
    r"(?:(?P<sign>[+-])(?P<offset_hour>[01]\d):?(?P<offset_minute>[0-5]\d)?)?"
)
_TIMESTAMP_PATTERN = f"^{DATE_PATTERN}{TIME_PATTERN}$"
_REWRITES = (
    (r"[- ](\d\d?)\.(\d\d)\.(\d\d(?:[.,]\d+)?(?: ?[ap]m)?(?: ?[+-]\d\d:\d\d| utc)?)$", r" \1:\2:\3"),  # Db2, Oracle
    (r"^(\d\d[a-z]{3}\d{2,4}):", r"\1 "),  # SAS
    (r"^(20\d\d[01]\d[0-3]\d)[t ]?(\d\d)(\d\d)(\d\d)(\D|$)", r"\1 \2:\3:\4\5"),  # ISO 8601 basic format
)
_INVALID_TIMESTAMP = "expected a timestamp with date and time, such as 2024-03-01 22:30; or set `timestamp_format`"
_WRONG_UNIT = (
    "the time is after the year 9999 in the unit of `timestamp_format`; set it to unix, which detects the unit"
)
_COARSER_UNIT = (
    "the time is in January 1970 in the unit of `timestamp_format`; set it to unix, which detects the unit,"
    " or give offsets from a start in seconds"
)


def check_timestamp_format(timestamp_format: str) -> None:
    """Raise ValueError unless the format determines the hour and the minute."""
    names = [UNIX_DETECTION_FORMAT, *UNIX_FORMATS, SPREADSHEET_FORMAT]
    with contextlib.suppress(ValueError, re.error):
        if timestamp_format in names or (
            "%Z" not in timestamp_format  # strptime accepts the names of the local time zone and ignores its offset.
            and _convert_time(parse_datetime(_EXAMPLE.strftime(timestamp_format), timestamp_format)) == 22.5
        ):
            return
    raise ValueError(
        f"`timestamp_format` is {timestamp_format!r}; expected one of {names},"
        " or a strptime format with hour and minute and without %Z"
    )


def _convert_time(value: datetime.datetime | datetime.time) -> float:
    offset = (value.utcoffset() or datetime.timedelta()) // datetime.timedelta(minutes=1)
    return (60 * value.hour + value.minute - offset) % MINUTES_PER_DAY / 60


def parse_datetime(text: str, timestamp_format: str) -> datetime.datetime:
    text, timestamp_format = unicodedata.normalize("NFKD", text), unicodedata.normalize("NFKD", timestamp_format)
    if text.isdecimal():  # Stored as a number, 013000 has lost its leading zero, and would be read as 13:00:0.
        text = text.zfill(len(_EXAMPLE.strftime(timestamp_format.removesuffix("%f"))))
    if not re.search("%[yYGcx]", timestamp_format):  # The default year has no 29 February.
        text, timestamp_format = f"2000 {text}", f"%Y {timestamp_format}"
    return datetime.datetime.strptime(text.upper(), timestamp_format)


def _combine_fields(read_number: Callable[[str], Any], match_field: Callable[[str, str], Any]) -> Any:
    """Return the minutes after the date's midnight in UTC, or NaN, from TIME_PATTERN's groups: scalars or arrays."""
    hours = read_number("hour")
    half_day_hours = np.where(hours > 12, np.nan, hours % 12 + 12 * match_field("half_day", "p"))
    hours = np.where(match_field("half_day", ""), hours, half_day_hours)
    offsets = (60 * read_number("offset_hour") + read_number("offset_minute")) * (1 - 2 * match_field("sign", "-"))
    return 60 * hours + read_number("minute") - offsets


def _convert_minutes(minutes: Any) -> Any:
    """Return the hour of the day."""
    return minutes % MINUTES_PER_DAY / 60


def _convert_unix_times(numbers: Any, units_per_second: int) -> Any:
    return _convert_minutes(numbers // (60 * units_per_second))


def convert_unix_numbers(values: pa.Array, units_per_second: int) -> NDArray[np.float64]:
    """Raise CellError if they have another unit. Small numbers may be times of day, or offsets from a start."""
    seconds = (numbers := convert_numbers(values, ".")) / units_per_second
    reject_cells(seconds > _MAX_UNIX_SECONDS, _WRONG_UNIT)
    is_early = (seconds >= 60 * MINUTES_PER_DAY) & (seconds < _UNAMBIGUOUS_UNIX_SECONDS[0])
    if is_early.any() and not np.isnan(detect_unix_minutes(numbers[is_early])).any():
        reject_cells(is_early, _COARSER_UNIT)
    return numbers


class UnitCheck:
    """Refuses a column of a file that holds only Unix times of a much coarser unit, such as seconds under `unix_us`.

    Each is also a time of day, so `convert_unix_numbers` accepts it. But all would be within the same 13 minutes.
    """

    def __init__(self, timestamp_format: str | None) -> None:
        self._units_per_second = UNIX_FORMATS.get(timestamp_format or "")
        """None once a value fits the stated unit."""
        self._value_count = 0

    def add_values(self, values: pa.Array) -> None:
        """`values` are valid timestamps."""
        if self._units_per_second is not None and not pa.types.is_temporal(values.type):
            numbers = (numbers := convert_numbers(values, "."))[numbers > 0]
            is_first_day = numbers < 60 * MINUTES_PER_DAY * self._units_per_second
            self._value_count += len(numbers)
            if not is_first_day.all() or np.isnan(detect_unix_minutes(numbers)).any():
                self._units_per_second = None

    def find_problem(self) -> str | None:
        return _COARSER_UNIT if self._units_per_second and self._value_count >= _MIN_UNIT_CHECK_COUNT else None


def detect_unix_minutes(numbers: Any) -> Any:
    """Return the minutes since 1970, or NaN for a number that is outside _UNAMBIGUOUS_UNIX_SECONDS in every unit."""
    minutes: Any = np.nan
    first, last = _UNAMBIGUOUS_UNIX_SECONDS
    for unit in UNIX_FORMATS.values():
        minutes = np.where((numbers >= first * unit) & (numbers < last * unit), numbers // (60 * unit), minutes)
    return minutes


def compute_group_minutes(groups: pa.Array) -> NDArray[np.float64]:
    """`groups` are the results of `extract_regex` with TIME_PATTERN."""
    minutes: NDArray[np.float64] = _combine_fields(
        lambda name: to_numpy(pc.utf8_lpad(pc.struct_field(groups, name), 1, "0").cast(pa.float64())),
        lambda name, text: to_numpy(pc.equal(pc.struct_field(groups, name), text).fill_null(False)),
    )
    return minutes


def select_unix_numbers(texts: pa.Array) -> NDArray[np.float64]:
    return to_numpy(pc.if_else(match_pattern(texts, r"^\d+(\.\d+)?$"), texts, None).cast(pa.float64()))


def rewrite_texts(texts: pa.Array) -> pa.Array:
    for pattern, replacement in _REWRITES:
        texts = pc.replace_substring_regex(texts, pattern, replacement)
    return texts


def _parse_standard_texts(texts: pa.Array) -> NDArray[np.float64]:
    return np.asarray(_convert_minutes(compute_group_minutes(pc.extract_regex(texts, _TIMESTAMP_PATTERN))))


def _parse_unix_texts(texts: pa.Array) -> NDArray[np.float64]:
    return np.asarray(_convert_minutes(detect_unix_minutes(select_unix_numbers(texts))))


def _parse_rewritten_texts(texts: pa.Array) -> NDArray[np.float64]:
    return _parse_standard_texts(rewrite_texts(texts))


def _parse_texts(values: pa.Array, timestamp_format: str | None) -> NDArray[np.float64]:
    texts = normalize_text(values)
    hours, is_pending = np.full(len(texts), np.nan), to_numpy(texts.is_valid())
    if timestamp_format is not None and timestamp_format != UNIX_DETECTION_FORMAT:
        for index, text in zip(np.flatnonzero(is_pending).tolist(), texts.drop_null().to_pylist(), strict=True):
            try:
                hours[index] = _convert_time(parse_datetime(text, timestamp_format))
            except ValueError:
                raise CellError(index, f"expected a timestamp in `timestamp_format` {timestamp_format!r}") from None
        return hours
    for parse_texts in (_parse_standard_texts, _parse_unix_texts, _parse_rewritten_texts):
        if is_pending.any():
            hours[is_pending] = parse_texts(texts.filter(is_pending))
            is_pending = is_pending & np.isnan(hours)
    reject_cells(is_pending, _INVALID_TIMESTAMP)
    return hours


def _cast_iso_texts(texts: pa.Array) -> pa.Array:
    """Return `texts` as timestamps if all are ISO 8601 with a time, else unchanged. It is faster than the pattern."""
    if (pc.min(pc.binary_length(texts)).as_py() or 0) >= len("2024-03-01 22:30"):
        for time_zone in (None, "UTC"):
            with contextlib.suppress(pa.ArrowInvalid):
                texts[:64].cast(pa.timestamp("us", time_zone))  # A failing cast formats an error for each value.
                return texts.cast(pa.timestamp("us", time_zone))
    return texts


def convert_timestamps(values: pa.Array, timestamp_format: str | None = None) -> NDArray[np.float64]:
    """Return NaN for a missing value. `timestamp_format` applies to columns of text and of numbers."""
    if timestamp_format in (None, UNIX_DETECTION_FORMAT) and is_text(values.type):
        values = _cast_iso_texts(values.cast(pa.string()))
    if pa.types.is_timestamp(values.type) or pa.types.is_time(values.type):
        values = values.cast(pa.timestamp(values.type.unit)) if pa.types.is_timestamp(values.type) else values
        return np.asarray((60 * to_numpy(pc.hour(values)) + to_numpy(pc.minute(values))) / 60, np.float64)
    if values.type in (pa.float16(), pa.float32()) or pa.types.is_duration(values.type):
        raise CellError(0, f"the column's type {values.type} cannot hold a timestamp")
    with np.errstate(invalid="ignore"):
        if timestamp_format in UNIX_FORMATS:
            if is_text(values.type):
                reject_cells(match_pattern(values.cast(pa.string()), _ROUNDED_NUMBER_PATTERN), _ROUNDED_NUMBER)
            units_per_second = UNIX_FORMATS[timestamp_format]
            return np.asarray(_convert_unix_times(convert_unix_numbers(values, units_per_second), units_per_second))
        if timestamp_format == SPREADSHEET_FORMAT:
            days = convert_numbers(values, find_decimal_mark([values]), is_inferred=True)
            reject_cells(days > _MAX_SPREADSHEET_DAYS, _WRONG_UNIT)
            return np.asarray(_convert_unix_times(np.rint(days % 1 * 60 * MINUTES_PER_DAY), 1))
        if values.type == pa.float64():
            values = pa.array(convert_numbers(values, "."), from_pandas=True).cast(pa.int64(), safe=False)
        return _parse_texts(values, timestamp_format)


def convert_timestamp(value: object, timestamp_format: str | None = None) -> float:
    """Equal to `convert_timestamps` for one value, without the cost of its kernels for the usual types."""
    if value is None or value != value:
        return math.nan
    if isinstance(value, np.datetime64) and np.datetime_data(value.dtype)[0] in ("h", "m"):  # Not units of Arrow.
        value = value.astype("datetime64[s]")
    if isinstance(value, datetime.datetime | datetime.time):
        return _convert_time(value)
    if timestamp_format not in (None, UNIX_DETECTION_FORMAT):
        return float(convert_timestamps(pa.array([value]), timestamp_format)[0])
    hour = math.nan
    if isinstance(value, int | float | Decimal | np.integer) or (
        isinstance(value, str) and value.isdecimal() and value.isascii()
    ):
        hour = float(_convert_minutes(detect_unix_minutes(float(value))))
    elif isinstance(value, str):
        text = value.strip().lower()
        for pattern, replacement in _REWRITES:
            text = re.sub(pattern, replacement, text)
        if match := re.match(_TIMESTAMP_PATTERN, text, re.ASCII):
            parts = match.groupdict("")
            minutes = _combine_fields(lambda name: int(parts[name] or 0), lambda name, part: parts[name] == part)
            hour = float(_convert_minutes(minutes))
    return float(convert_timestamps(pa.array([value]), timestamp_format)[0]) if math.isnan(hour) else hour
