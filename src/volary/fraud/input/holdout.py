"""Which records a trainer never trains on.

Invariant: a record that was eligible for training is never held out later. Membership is a function of the record's
features, so it survives any change of files, row order or labels. See journal/holdout-split.md.
"""

import codecs
import contextlib
import logging
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.files import TEMPORARY_SUFFIX, create_directory, write_file_atomically
from volary.fraud.input.dataset import Dataset
from volary.fraud.input.discovery import list_files
from volary.fraud.input.legacy_options import (
    FIRST_OPTIONS_FILE_NAME,
    list_legacy_options,
    list_refused_options,
    select_legacy_options,
)
from volary.fraud.input.options import DecimalCategories, ReadOptions
from volary.fraud.input.schema import FeatureSchema, hash_categories, mix_bits
from volary.fraud.input.timestamps import UNIX_DETECTION_FORMAT, may_confuse_formats
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import InputError, IntegrityError

logger = logging.getLogger(__name__)

StreamBatches: TypeAlias = Callable[[Path, ReadOptions], Iterable[Dataset]]

DEFAULT_HOLDOUT_FRACTION = 0.1
SPLIT_FILE_NAME = "holdout_split"

_MARKER_FILE_NAME = f"{SPLIT_FILE_NAME}.saved"
"""Tells a lost split from the state directory of release 0.5.0, which had none."""
_STEPS_PER_UNIT = 1024
"""Numbers count to about 0.1%, so that storing them as float32 or with fewer digits rarely changes a fingerprint."""
_MISSING_STEP = 2**24


def compute_fingerprints(dataset: Dataset, column_indices: list[int] | None = None) -> NDArray[np.uint64]:
    """Hash the features of each record. The result must be the same in every release."""
    steps = np.nan_to_num(np.rint(dataset.numeric * _STEPS_PER_UNIT), copy=False, nan=_MISSING_STEP)
    words = np.concatenate([steps.astype(np.int32).view(np.uint32), dataset.categorical], axis=1, dtype=np.uint64)
    if column_indices is not None:
        words = words.take(column_indices, axis=1)
    factors = mix_bits(np.arange(1, words.shape[1] + 2, dtype=np.uint64)) | np.uint64(1)
    return mix_bits(words @ factors[1:] + factors[0])


@dataclass(frozen=True)
class HoldoutSplit:
    fraction: float = DEFAULT_HOLDOUT_FRACTION
    trained_fingerprints: NDArray[np.uint64] = field(default_factory=lambda: np.empty(0, np.uint64))
    """Sorted. Records within `fraction` that an earlier split gave to training."""
    decimal_categories: DecimalCategories = "text"
    """The read option that determines the category keys in the fingerprints."""
    column_indices: list[int] | None = None
    """`FeatureSchema.list_holdout_indices`, which is not stored. None selects every column."""
    read_options: ReadOptions | None = None
    """From `select_read_options`. They determine the values in the fingerprints. None: unknown."""
    held_out_fingerprints: NDArray[np.uint64] = field(default_factory=lambda: np.empty(0, np.uint64))
    """Sorted. Those of all held-out records when the split was saved. Other options that give one did not change it."""

    def is_held_out(self, dataset: Dataset) -> NDArray[np.bool_]:
        fingerprints = compute_fingerprints(dataset, self.column_indices)
        is_held_out = fingerprints < np.uint64(int(self.fraction * 2**64))
        if len(self.trained_fingerprints):
            is_held_out[is_held_out] = ~_is_member(fingerprints[is_held_out], self.trained_fingerprints)
        return is_held_out


def _is_member(values: NDArray[np.uint64], sorted_values: NDArray[np.uint64]) -> NDArray[np.bool_]:
    if not len(sorted_values):
        return np.zeros(len(values), np.bool_)
    return np.asarray(sorted_values.take(sorted_values.searchsorted(values), mode="clip") == values)


class _StoredSplit(msgspec.Struct, frozen=True):
    fraction: float
    trained_fingerprints: bytes
    decimal_categories: DecimalCategories = "text"
    """Absent up to release 0.6.0, which read such categories as text."""
    read_options: ReadOptions | None = None
    """Absent up to release 0.6.0, like the next field."""
    held_out_fingerprints: bytes = b""


def resolve_decimal_categories(schema: FeatureSchema, options: ReadOptions) -> DecimalCategories:
    """Return "text" unless the option changes keys: None refuses every category that "number" would read otherwise."""
    return "text" if schema.category_format == 3 else options.decimal_categories or "text"


def select_read_options(schema: FeatureSchema, options: ReadOptions) -> ReadOptions:
    """Return the fields of `ReadOptions`, with defaults replaced by settings that read the same values."""
    fields = {name: getattr(options, name) for name in ReadOptions.__struct_fields__}
    fields["decimal_categories"] = resolve_decimal_categories(schema, options)
    fields["timestamp_format"] = options.timestamp_format or UNIX_DETECTION_FORMAT
    return ReadOptions(**fields)


def load_split(state_directory: Path, column_indices: list[int] | None = None) -> HoldoutSplit | None:
    """Return the split with which the trainer last started, if it recorded one."""
    path = state_directory / SPLIT_FILE_NAME
    try:
        stored = decode_object(path.read_bytes(), _StoredSplit)
        return HoldoutSplit(
            stored.fraction,
            np.frombuffer(stored.trained_fingerprints, "<u8"),
            stored.decimal_categories,
            column_indices,
            stored.read_options,
            np.frombuffer(stored.held_out_fingerprints, "<u8"),
        )
    except FileNotFoundError:
        return None
    except (OSError, IntegrityError, ValueError) as error:
        raise InputError(f"{path}: cannot read the holdout split: {error}") from error


def save_first_options(state_directory: Path, options: ReadOptions) -> None:
    """Record the options of the first start on a split of release 0.6.0, in case they must then be corrected."""
    path, split = state_directory / FIRST_OPTIONS_FILE_NAME, load_split(state_directory)
    try:
        if split is not None and split.read_options is None and not path.exists():
            write_file_atomically(path, msgspec.json.encode(options))
    except OSError as error:
        raise InputError(f"state_directory {state_directory}: {error}") from error


def plan_split(
    state_directory: Path, split: HoldoutSplit, data_path: Path, stream_batches: StreamBatches
) -> HoldoutSplit:
    """Return `split` without the records that were trained on. The data is read only if `split` may hold some."""
    options = split.read_options
    assert options is not None
    if (previous := load_split(state_directory, split.column_indices)) is not None:
        split = replace(split, trained_fingerprints=previous.trained_fingerprints)
    batches = stream_batches(data_path, options)
    lock_path = state_directory / "lock"  # Created at the trainer's first start and never written.
    candidates = (
        _list_previous_options(previous, options, state_directory, data_path, stream_batches) if previous else []
    )
    if previous is not None and any(old_options != options for old_options in candidates):
        files = list_files(data_path)
        batches = (
            batch
            for old_options in candidates
            for file in files
            for batch in _omit_previous_holdout(file.path, old_options, options, previous, stream_batches)
        )
        split = _exclude_records(split, batches)
        if not set(files) <= set(list_files(data_path)):
            raise InputError("the files of `data.path` changed while they were read; run the command again")
    elif previous is not None and split.fraction > previous.fraction:
        split = _exclude_records(split, (batch.select_rows(~previous.is_held_out(batch)) for batch in batches))
    elif previous is None and lock_path.exists():
        is_unchanged = data_path.is_file() and data_path.stat().st_ctime_ns <= lock_path.stat().st_mtime_ns
        if is_unchanged and not (state_directory / _MARKER_FILE_NAME).exists():
            batches = _omit_index_holdout(batches, split.fraction)
        split = _exclude_records(split, batches)
    return split


def save_split(state_directory: Path, split: HoldoutSplit) -> None:
    try:
        create_directory(state_directory)
        for path in state_directory.glob(f"{SPLIT_FILE_NAME}.*{TEMPORARY_SUFFIX}"):  # Left by a crash.
            path.unlink()
        stored = _StoredSplit(
            split.fraction,
            split.trained_fingerprints.astype("<u8").tobytes(),
            split.decimal_categories,
            split.read_options,
            split.held_out_fingerprints.astype("<u8").tobytes(),
        )
        write_file_atomically(state_directory / SPLIT_FILE_NAME, encode_object(stored))
        (state_directory / _MARKER_FILE_NAME).touch()
        (state_directory / FIRST_OPTIONS_FILE_NAME).unlink(missing_ok=True)
    except OSError as error:
        raise InputError(f"state_directory {state_directory}: {error}") from error


def _list_previous_options(
    previous: HoldoutSplit, options: ReadOptions, state_directory: Path, data_path: Path, stream_batches: StreamBatches
) -> list[ReadOptions]:
    """Return the options that `previous` may have had."""
    if previous.read_options is not None:
        return [previous.read_options]

    def count_frauds(old_options: ReadOptions) -> int:
        batches = stream_batches(data_path, old_options)
        return sum(int(batch.labels[previous.is_held_out(batch)].sum()) for batch in batches)

    candidates = list_legacy_options(options, previous.decimal_categories)
    candidates += list_refused_options(state_directory, options, previous.decimal_categories)
    return select_legacy_options(candidates, state_directory, data_path, count_frauds)


def _omit_previous_holdout(
    path: Path, old_options: ReadOptions, options: ReadOptions, previous: HoldoutSplit, stream_batches: StreamBatches
) -> Iterable[Dataset]:
    """Yield the records of one file that `previous` gives to training under `old_options`."""
    try:
        old_batches = stream_batches(path, old_options)
        was_held_out = np.frombuffer(b"".join(previous.is_held_out(batch).tobytes() for batch in old_batches), np.bool_)
    except InputError:
        yield from _omit_holdout_of_refused_file(path, options, previous, stream_batches)
        return
    record_count = 0
    for batch in stream_batches(path, options):
        record_count += len(batch)
        if record_count <= len(was_held_out):
            batch = batch.select_rows(~was_held_out[record_count - len(batch) : record_count])
            # An encoding such as cp1252 also reads a file that was converted, with other values than before.
            yield _omit_unchanged_holdout(batch, previous) if old_options.encoding != options.encoding else batch
    if record_count != len(was_held_out):  # Other quoting has merged or split rows, so no record can be matched.
        yield from stream_batches(path, options)


def _omit_holdout_of_refused_file(
    path: Path, options: ReadOptions, previous: HoldoutSplit, stream_batches: StreamBatches
) -> Iterable[Dataset]:
    """The file was written for `options`, or the options of `previous` misread it until it got an invalid row."""
    batches, old_options = stream_batches(path, options), previous.read_options
    if old_options is not None and _may_misread_all_records(old_options, options):
        return (_omit_unchanged_holdout(batch, previous) for batch in batches)
    if old_options is not None and _may_misread_text(old_options.encoding, options.encoding):
        # Latin-1 decodes every byte, and gives ASCII text the same fingerprint as `options`. It refuses only what no
        # such encoding has read, such as UTF-16 or a byte order mark.
        with contextlib.suppress(InputError):
            parts = [
                compute_fingerprints(batch.select_rows(previous.is_held_out(batch)), previous.column_indices)
                for batch in stream_batches(path, msgspec.structs.replace(options, encoding="latin-1"))
            ]
            fingerprints = np.sort(np.concatenate([np.empty(0, np.uint64), *parts]))
            latin_split = replace(previous, held_out_fingerprints=fingerprints)
            return (_omit_unchanged_holdout(_omit_unchanged_holdout(batch, latin_split), previous) for batch in batches)
    return (batch.select_rows(~previous.is_held_out(batch)) for batch in batches)


def _omit_unchanged_holdout(batch: Dataset, split: HoldoutSplit) -> Dataset:
    fingerprints = compute_fingerprints(batch, split.column_indices)
    return batch.select_rows(~_is_member(fingerprints, split.held_out_fingerprints))


def _may_misread_all_records(old_options: ReadOptions, options: ReadOptions) -> bool:
    """Return whether `old_options` can accept an ordinary row that was written for `options`, with other values."""
    return (
        old_options.decimal_mark != options.decimal_mark
        or old_options.decimal_categories != options.decimal_categories
        or old_options.quote_character != options.quote_character
        or old_options.escape_character != options.escape_character
        or old_options.escape_scope not in (None, options.escape_scope)
        or may_confuse_formats(old_options.timestamp_format, options.timestamp_format)
    )


def _may_misread_text(old_encoding: str, encoding: str) -> bool:
    """ASCII and the Unicode encodings refuse text in another encoding."""
    old_name = codecs.lookup(old_encoding).name
    return old_name != codecs.lookup(encoding).name and not old_name.startswith(("ascii", "utf"))


def _omit_index_holdout(batches: Iterable[Dataset], fraction: float) -> Iterable[Dataset]:
    """Yield the training records of releases up to 0.5.0, which held out by a hash of the row index."""
    record_count = 0
    for batch in batches:
        yield batch.select_rows(hash_categories("holdout", record_count + np.arange(len(batch))) >= fraction * 2**32)
        record_count += len(batch)


def _exclude_records(split: HoldoutSplit, trained_batches: Iterable[Dataset]) -> HoldoutSplit:
    parts = [
        compute_fingerprints(batch.select_rows(split.is_held_out(batch)), split.column_indices)
        for batch in trained_batches
    ]
    if record_count := sum(map(len, parts)):
        logger.warning(
            "records that were already trained on stay out of the holdout;"
            " it reaches `holdout_fraction` with new records",
            extra={"excluded_record_count": record_count},
        )
    return replace(split, trained_fingerprints=np.unique(np.concatenate([split.trained_fingerprints, *parts])))
