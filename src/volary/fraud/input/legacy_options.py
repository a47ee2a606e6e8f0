"""The read options of a holdout split of release 0.6.0, which recorded none."""

import contextlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, ClassVar

import msgspec

from volary.fraud.input.discovery import list_files
from volary.fraud.input.options import DecimalCategories, ReadOptions
from volary.fraud.input.timestamps import SPREADSHEET_FORMAT, UNIX_DETECTION_FORMAT
from volary.protocol.errors import InputError

_STATUS_FILE_NAME = "holdout.json"
FIRST_OPTIONS_FILE_NAME = "holdout_split.first_options"
"""Those of the first start after the upgrade. If it was refused, they are probably those of release 0.6.0."""
_MAX_FRAUD_COUNT = 2_000
"""Release 0.6.0 sampled no more held-out frauds."""
_MISREADING_ENCODINGS = ("cp1252", "latin-1")
"""The usual ones under which UTF-8 text is misread without an error."""
_MISREADING_FORMATS = ("unix_s", "unix_ms", "unix_us", SPREADSHEET_FORMAT)
"""Release 0.6.0 accepted times of a smaller unit under them."""


class _LegacyReadOptions(ReadOptions, frozen=True, kw_only=True):
    is_legacy: ClassVar[bool] = True


class _LegacyStatus(msgspec.Struct, frozen=True):
    case_count: int


def _create_legacy_options(options: ReadOptions, **changes: Any) -> ReadOptions:
    return _LegacyReadOptions(**msgspec.structs.asdict(options) | changes)


def list_legacy_options(options: ReadOptions, decimal_categories: DecimalCategories) -> list[ReadOptions]:
    """That release lacked two of the options that the upgrade can require. It may have had the other two."""
    candidates = [
        msgspec.structs.replace(
            options,
            decimal_categories=decimal_categories,
            escape_scope=options.escape_scope and "all",
            timestamp_format=timestamp_format,
        )
        for timestamp_format in dict.fromkeys([options.timestamp_format, UNIX_DETECTION_FORMAT])
    ]
    if options.decimal_mark is not None:
        candidates += [_create_legacy_options(candidate, decimal_mark=None) for candidate in candidates]
    return candidates


def list_refused_options(
    state_directory: Path, options: ReadOptions, decimal_categories: DecimalCategories
) -> list[ReadOptions]:
    """Return the options of an earlier, refused start, as release 0.6.0 applied them."""
    path = state_directory / FIRST_OPTIONS_FILE_NAME
    try:
        first_options = msgspec.json.decode(path.read_bytes(), type=ReadOptions)
    except FileNotFoundError:
        return []
    except (OSError, ValueError) as error:
        raise InputError(f"{path}: cannot read the options of the first start: {error}") from error
    if first_options == options:
        return []
    return [_create_legacy_options(list_legacy_options(first_options, decimal_categories)[0])]


def select_legacy_options(
    candidates: list[ReadOptions], state_directory: Path, data_path: Path, count_frauds: Callable[[ReadOptions], int]
) -> list[ReadOptions]:
    """Return the `candidates` that give the recorded count of held-out frauds, if needed in another encoding or unit.

    Return all of them if that count is unknown or nothing gives it.
    """
    if (fraud_count := _read_fraud_count(state_directory / _STATUS_FILE_NAME, data_path)) is None:
        return candidates

    def has_fraud_count(options: ReadOptions) -> bool:
        try:
            return count_frauds(options) == fraud_count
        except InputError:
            return False

    alternatives = [
        _create_legacy_options(options, encoding=name) for options in candidates for name in _MISREADING_ENCODINGS
    ]
    alternatives += [_create_legacy_options(candidates[0], timestamp_format=name) for name in _MISREADING_FORMATS]
    return list(filter(has_fraud_count, candidates)) or list(filter(has_fraud_count, alternatives)) or candidates


def _read_fraud_count(status_path: Path, data_path: Path) -> int | None:
    """Return None unless the count is complete and newer than every change of the data files."""
    with contextlib.suppress(OSError, ValueError):
        fraud_count = msgspec.json.decode(status_path.read_bytes(), type=_LegacyStatus).case_count
        if fraud_count < _MAX_FRAUD_COUNT and _read_change_time_ns(data_path) < status_path.stat().st_mtime_ns:
            return fraud_count
    return None


def _read_change_time_ns(data_path: Path) -> int:
    """Return the time of the last change. That of a removed file shows only in its directory, which may be empty."""
    paths = [file.path for file in list_files(data_path)]
    root = next(path for path in (data_path, *data_path.parents) if path.exists())
    depth = max(len(path.relative_to(root).parts) for path in paths)
    directories = [path for level in range(1, depth) for path in root.glob("*/" * level) if path.is_dir()]
    return max(path.stat().st_ctime_ns for path in (root, *directories, *paths))
