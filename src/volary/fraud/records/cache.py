"""The encoded records of each data file, on disk.

Invariant: an entry is a pure function of its key, which covers the file's revision, the schema, the options and the
release. An entry that is missing or damaged is therefore computed again, and one whose file is gone is deleted.

An entry holds parts, then a MessagePack index, then the index's length. A part holds its records' fingerprints, times
and rows. Within it, records are grouped by label and shuffled, so any run of one label is a uniform sample.
"""

import contextlib
import errno
import importlib.metadata
import os
import secrets
import shutil
import zlib
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from volary.files import TEMPORARY_SUFFIX, create_directory
from volary.fraud.input.dataset import Label
from volary.fraud.input.discovery import FileRevision, describe_path, is_current
from volary.fraud.input.holdout import Fingerprints, RecordKeys, Times, compute_fingerprints
from volary.fraud.input.options import ReadOptions
from volary.fraud.input.range_check import ColumnSums, summarize_columns
from volary.fraud.input.record_times import TimeColumn
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.tabular import SourcedBatch, stream_file
from volary.fraud.input.ten_digit_dates import DigitCounts
from volary.protocol.errors import InputError

_FORMAT_VERSION = 2
_PART_BYTE_COUNT = 32 << 20
_RESERVED_BYTE_COUNT = 64 << 20
"""Or a twentieth of a smaller disk. It stays free, since the trainer exits if it cannot save an update."""
_KEY_BYTE_COUNT = 12
_LENGTH_BYTE_COUNT = 8


class DamagedEntryError(Exception):
    """The entry was deleted, so the next load encodes its file again."""


class Rows(NamedTuple):
    words: NDArray[np.uint32]
    """One row per record: the bits of `Dataset.numeric`, then `Dataset.categorical`."""
    fingerprints: Fingerprints
    times: Times

    def select_rows(self, indices: NDArray[np.intp]) -> "Rows":
        return Rows(self.words.take(indices, axis=0), self.fingerprints.take(indices), self.times.take(indices))


class _StoredPart(msgspec.Struct, frozen=True, array_like=True):
    offset: int
    label_counts: tuple[int, int, int]
    key_checksum: int


class _Index(msgspec.Struct, frozen=True):
    parts: list[_StoredPart]
    column_sums: list[list[float]]
    digit_counts: dict[str, DigitCounts]


@dataclass(frozen=True)
class Part:
    path: Path
    stored: _StoredPart
    column_count: int

    def __len__(self) -> int:
        return sum(self.stored.label_counts)

    def get_range(self, label: Label) -> range:
        return range(sum(self.stored.label_counts[:label]), sum(self.stored.label_counts[: label + 1]))

    def discard_entry(self) -> DamagedEntryError:
        with contextlib.suppress(OSError):
            self.path.unlink()
        return DamagedEntryError(f"the cached records in {self.path} are damaged")

    def _read_arrays(self, requests: Iterable[tuple[NDArray[Any], int]]) -> None:
        """Fill each array from its offset. Unlike a memory map, this adds nothing to the resident memory."""
        try:
            with self.path.open("rb", buffering=0) as file:
                for array, offset in requests:
                    if os.preadv(file.fileno(), [array.data], self.stored.offset + offset) != array.nbytes:
                        raise self.discard_entry()
        except OSError as error:
            raise self.discard_entry() from error

    def read_keys(self) -> RecordKeys:
        fingerprints, times = np.empty(len(self), np.uint64), np.empty(len(self), np.int32)
        self._read_arrays([(fingerprints, 0), (times, fingerprints.nbytes)])
        if _compute_checksum(fingerprints, times, self.stored.label_counts) != self.stored.key_checksum:
            raise self.discard_entry()
        return RecordKeys(fingerprints, times, np.arange(len(Label), dtype=np.uint8).repeat(self.stored.label_counts))

    def read_rows(self, runs: Collection[range]) -> Rows:
        """The caller verifies the words against the fingerprints."""
        count, start, requests = sum(map(len, runs)), 0, []
        rows = Rows(
            np.empty((count, self.column_count), np.uint32), np.empty(count, np.uint64), np.empty(count, np.int32)
        )
        sections: list[tuple[NDArray[Any], int]] = [
            (rows.fingerprints, 0),
            (rows.times, 8 * len(self)),
            (rows.words, _KEY_BYTE_COUNT * len(self)),
        ]
        for run in filter(None, runs):
            for array, section_offset in sections:
                requests.append((array[start : start + len(run)], section_offset + run.start * array.strides[0]))
            start += len(run)
        self._read_arrays(requests)
        return rows


def _compute_checksum(fingerprints: Fingerprints, times: Times, label_counts: tuple[int, ...]) -> int:
    return zlib.crc32(times.data, zlib.crc32(fingerprints.data, zlib.crc32(repr(label_counts).encode())))


class Entry(NamedTuple):
    parts: list[Part]
    column_sums: ColumnSums
    """Of the records that are not known frauds."""
    digit_counts: dict[str, DigitCounts]


class RecordCache:
    """One process writes `directory`. Others may read it."""

    def __init__(
        self, directory: Path, schema: FeatureSchema, options: ReadOptions, time_column: TimeColumn | None
    ) -> None:
        self._directory = directory
        self._schema = schema
        self._options = options
        self._time_column = time_column
        settings = [_FORMAT_VERSION, importlib.metadata.version("volary"), schema, options, time_column]
        self._settings = msgspec.json.encode(settings, order="deterministic")

    def _get_path(self, file: FileRevision) -> Path:
        identity = os.fsencode(os.path.abspath(file.path)) + repr(tuple(file[1:])).encode()
        return self._directory / blake3(self._settings + identity).hexdigest(16)

    def open_entry(self, file: FileRevision) -> Entry | None:
        return self._read_entry(self._get_path(file))

    def _read_entry(self, path: Path) -> Entry | None:
        try:
            with path.open("rb") as stream:
                stream.seek(-_LENGTH_BYTE_COUNT, os.SEEK_END)
                length = int.from_bytes(stream.read(), "little")
                stream.seek(-_LENGTH_BYTE_COUNT - length, os.SEEK_END)
                index = msgspec.msgpack.decode(stream.read(length), type=_Index)
        except (OSError, ValueError, OverflowError):
            return None
        parts = [Part(path, stored, len(self._schema.feature_columns)) for stored in index.parts]
        return Entry(parts, np.array(index.column_sums, np.float64), index.digit_counts)

    def create_entry(self, file: FileRevision, on_batch: Callable[[], None] = lambda: None) -> Entry:
        """Raise InputError if `file` is invalid, or no longer this revision. `on_batch` may raise to cancel."""
        path = self._get_path(file)
        temporary_path = path.with_name(f"{path.name}.{secrets.token_hex(4)}{TEMPORARY_SUFFIX}")
        try:
            create_directory(self._directory)
            with temporary_path.open("xb") as stream:
                self._write_entry(stream, file.path, on_batch)
            if not is_current(file):
                raise InputError(f"{describe_path(file.path)} changed while it was read")
            temporary_path.replace(path)  # Without fsync: every read is verified, so a crash costs only time.
        except OSError as error:
            raise InputError(f"cannot write the encoded records to {self._directory}: {error.strerror}") from error
        finally:
            with contextlib.suppress(OSError):
                temporary_path.unlink()
        if (entry := self.open_entry(file)) is None:
            raise InputError(f"cannot read the encoded records in {self._directory}")
        return entry

    def _write_entry(self, stream: BinaryIO, data_path: Path, on_batch: Callable[[], None]) -> None:
        parts, column_indices = list[_StoredPart](), self._schema.list_holdout_indices()
        sums = summarize_columns(self._schema, np.empty((0, len(self._schema.numeric_columns)), np.float32))
        digit_counts: dict[str, DigitCounts] = {}
        file_batches = stream_file(data_path, self._schema, self._options, True, self._time_column, digit_counts)
        for batches in self._group_batches(file_batches, on_batch):
            for batch in batches:
                sums += summarize_columns(self._schema, batch.dataset.numeric[~batch.dataset.labels])
            labels = np.concatenate([batch.labels for batch in batches])
            order = np.random.default_rng(len(parts)).permutation(len(labels))
            order = order[labels[order].argsort(kind="stable")]
            datasets = [batch.dataset for batch in batches]
            fingerprints = np.concatenate([compute_fingerprints(data, column_indices) for data in datasets])[order]
            times = np.concatenate([batch.times for batch in batches])[order]
            words = np.block([[data.numeric.view(np.uint32), data.categorical] for data in datasets])
            legitimate_count, fraud_count, unknown_count = np.bincount(labels, minlength=len(Label)).tolist()
            label_counts = legitimate_count, fraud_count, unknown_count
            usage = shutil.disk_usage(self._directory)
            if usage.free - words.nbytes - _KEY_BYTE_COUNT * len(labels) < min(_RESERVED_BYTE_COUNT, usage.total // 20):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            parts.append(_StoredPart(stream.tell(), label_counts, _compute_checksum(fingerprints, times, label_counts)))
            stream.writelines(array.data for array in (fingerprints, times, words.take(order, axis=0)))
        index = msgspec.msgpack.encode(_Index(parts, sums.tolist(), digit_counts))
        stream.write(index + len(index).to_bytes(_LENGTH_BYTE_COUNT, "little"))

    def _group_batches(
        self, file_batches: Iterable[SourcedBatch], on_batch: Callable[[], None]
    ) -> Iterator[list[SourcedBatch]]:
        max_row_count = _PART_BYTE_COUNT // (4 * len(self._schema.feature_columns) + _KEY_BYTE_COUNT)
        batches: list[SourcedBatch] = []
        for batch in file_batches:
            on_batch()
            batches.append(batch._replace(numbers=[]))  # They would triple the memory of a group.
            if sum(len(batch.labels) for batch in batches) >= max_row_count:
                yield batches
                batches = []
        if batches:
            yield batches

    def _report_keys(self, path: Path, on_keys: Callable[[RecordKeys], None]) -> None:
        entry = None if path.suffix == TEMPORARY_SUFFIX else self._read_entry(path)
        with contextlib.suppress(DamagedEntryError):
            for part in entry.parts if entry else ():
                on_keys(part.read_keys())

    def retain_entries(self, files: Iterable[FileRevision], on_removal: Callable[[RecordKeys], None]) -> None:
        """Delete every other entry, after passing its keys to `on_removal`, and the temporary files of a crash."""
        paths = set(map(self._get_path, files))
        try:
            for path in set(self._directory.iterdir()) - paths:
                self._report_keys(path, on_removal)
                path.unlink(missing_ok=True)
        except FileNotFoundError:
            pass
        except OSError as error:
            raise InputError(f"cannot delete encoded records in {self._directory}: {error.strerror}") from error
