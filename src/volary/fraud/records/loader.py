"""A trainer's files as a source of training records and a holdout. Only new and changed files are parsed."""

import logging
import math
import shutil
import tempfile
import threading
import time
import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import CancelledError, ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import Dataset, Label, allocate_dataset, concatenate_datasets
from volary.fraud.input.discovery import FileRevision, describe_path, is_current, list_files
from volary.fraud.input.holdout import (
    DEFAULT_HOLDOUT_FRACTION,
    UNLIMITED_TIME,
    WINDOW_RESERVED_SHARE,
    HoldoutSplit,
    RecordKeys,
    compute_fingerprints,
)
from volary.fraud.input.options import ReadOptions
from volary.fraud.input.range_check import RangeCheck
from volary.fraud.input.record_times import DateOrder, select_time_column
from volary.fraud.input.sampling import HoldoutSampler, Sample
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.tabular import stream_file
from volary.fraud.input.ten_digit_dates import find_ambiguous_files
from volary.fraud.records.cache import DamagedEntryError, Entry, Part, RecordCache
from volary.fraud.records.problems import SplitReview, SplitWarning
from volary.fraud.records.redated import RemovedKeyStore, find_redated_records
from volary.fraud.records.source import RecordSource, TrainingPart, decode_rows
from volary.fraud.records.split_state import (
    SPLIT_FILE_NAME,
    SplitState,
    create_settings,
    encode_fingerprints,
    load_state,
    plan_state,
    plan_training_window,
    save_state,
)
from volary.fraud.records.timeline import (
    MAX_MATURITY_DAYS,
    MAX_SAMPLE_COUNT,
    MISSING_TIMES_PROBLEM,
    Timeline,
    create_timeline,
    format_day,
)
from volary.protocol.errors import InputError

logger = logging.getLogger(__name__)

CACHE_DIRECTORY_NAME = "records"
REMOVED_KEYS_DIRECTORY_NAME = "removed_keys"


class DataConfig(ReadOptions, frozen=True, kw_only=True):
    path: Path
    holdout_fraction: Annotated[float, msgspec.Meta(ge=0, le=0.5)] = DEFAULT_HOLDOUT_FRACTION
    sample_byte_count: Annotated[int, msgspec.Meta(ge=1024, le=1 << 36)] = 64 << 20
    """Of one block of training records."""
    time_column: str | None = None
    """None selects the schema's timestamp column. The empty string selects a random split."""
    date_order: DateOrder | None = None
    """None takes the order that a file's dates show, and refuses a file in which 03/04/2024 has two readings."""
    label_maturity_days: Annotated[float, msgspec.Meta(ge=0, le=MAX_MATURITY_DAYS)] | None = None
    """Legitimate labels count from this age. None: 120 days, unless the first history is short."""
    differing_columns: tuple[str, ...] = ()
    """Numeric columns that are known to be far from the model's statistics."""


@dataclass(frozen=True)
class LocalRecords(Sample):
    """`training` is the first block of `source`."""

    source: RecordSource
    state: SplitState
    waiting_record_count: int
    """Records that neither train nor are held out: their labels are unknown or not final, or they are reserved."""
    errors: tuple[str, ...]
    """One for each file that is left out."""
    stream_holdout: Callable[[], Iterator[Dataset]]
    """Yields every held-out record, of which `holdout` may be a sample. Raises InputError if a file is replaced."""
    warnings: list[SplitWarning]

    def describe_records(self) -> dict[str, object]:
        """Return the fields of a log record."""
        fields = {
            "record_count": self.training_record_count,
            "holdout_record_count": self.holdout_legitimate_count + self.holdout_fraud_count,
            "waiting_record_count": self.waiting_record_count,
            "split": "time" if self.state.is_later_than_training else "random",
            "label_maturity_days": self.state.maturity_days,
        }
        return fields | ({"holdout_start": format_day(self.state.window.start)} if self.state.window else {})


class LocalData:
    """Setting `stop` ends a load with CancelledError."""

    def __init__(
        self,
        config: DataConfig,
        schema: FeatureSchema,
        rng: np.random.Generator,
        state_directory: Path | None = None,
        *,
        is_trainer_split: bool = True,
    ) -> None:
        """`state_directory` holds the encoded records and the split. The default is a temporary directory,
        which is deleted with this object. Without `is_trainer_split`, it is not the directory of the bank's trainer.
        """
        self.is_trainer_split = is_trainer_split
        self.stop = threading.Event()
        self.config = config
        self.loaded_files: list[FileRevision] = []
        self._schema = schema
        self._rng = rng
        if state_directory is None:
            state_directory = Path(tempfile.mkdtemp(prefix="volary-records-"))
            weakref.finalize(self, shutil.rmtree, state_directory, ignore_errors=True)
        self._state_directory = state_directory
        self._range_check = RangeCheck(schema, config.differing_columns)
        time_column = select_time_column(schema, config.time_column, config.date_order)
        self._settings = create_settings(
            schema, config, config.holdout_fraction, time_column, config.label_maturity_days
        )
        self._options = ReadOptions(**{name: getattr(config, name) for name in ReadOptions.__struct_fields__})
        self._cache = RecordCache(state_directory / CACHE_DIRECTORY_NAME, schema, self._options, time_column)
        self.state = load_state(state_directory)
        self._removed_keys = RemovedKeyStore(state_directory / REMOVED_KEYS_DIRECTORY_NAME)
        """Of the files that are gone since the last split: the records that a later time would have reserved."""

    def adopt_trainer_split(self, trainer_directory: Path) -> None:
        """Continue the split of that state directory, which is only read, so that only records that it reserves are
        held out. Call it after the export of the version to be measured, since the trainer's window moves on.
        """
        self.state, self.is_trainer_split = _load_trainer_state(trainer_directory), True

    def load(self, skips_invalid_files: bool = False) -> LocalRecords:
        """Return the records of the current files, or raise InputError. The split is saved before any of them trains.

        If the files cannot be listed, `skips_invalid_files` keeps those of the last load that are unchanged.
        """
        damage_count = 0
        while True:
            errors: list[str] | None = [] if skips_invalid_files else None
            entries = self._open_entries(errors)
            try:
                return self._split_records(entries, tuple(errors or ()))
            except DamagedEntryError as error:
                if (damage_count := damage_count + 1) > len(self.loaded_files):
                    raise InputError(f"{error} again; check the disk of `state_directory`") from error
                logger.warning("%s; their file is read again", error)

    def encode_files(self, thread_count: int) -> None:
        """Parse the files in parallel, so that `load` finds them encoded. An exception sets `stop`."""
        self._cache.retain_entries(files := list_files(self.config.path), self._record_removal)
        with ThreadPoolExecutor(thread_count) as executor:
            try:
                list(executor.map(self._open_entry, files))
            except BaseException:
                self.stop.set()
                raise

    def _record_removal(self, keys: RecordKeys) -> None:
        if self.state is not None and self.state.window is not None:
            rows = (keys.times < self.state.window.start) & (keys.fingerprints < WINDOW_RESERVED_SHARE * 2**64)
            self._removed_keys.save_keys(RecordKeys(keys.fingerprints[rows], keys.times[rows], keys.labels[rows]))

    def _plan_state(self, parts: Sequence[Part], timeline: Timeline | None) -> SplitState:
        def read_keys() -> Iterator[RecordKeys]:
            return map(Part.read_keys, parts)

        state = plan_state(self._settings, self.state, self._schema, timeline, read_keys, self.is_trainer_split)
        split = state.create_split(self._schema)
        reserved = np.frombuffer(self.state.held_out_fingerprints if self.state else b"", "<u8")
        redated = find_redated_records(self._removed_keys.load_keys(), split, reserved, read_keys)
        trained = encode_fingerprints([split.trained_fingerprints, redated])
        return msgspec.structs.replace(state, trained_fingerprints=trained)

    def _open_entry(self, file: FileRevision) -> Entry:
        entry = self._cache.open_entry(file) or self._cache.create_entry(file, self._check_stop)
        self._range_check.check_file(file.path, entry.column_sums)
        return entry

    def _open_entries(self, errors: list[str] | None) -> dict[Path, Entry]:
        """Append to `errors` what makes a file unusable, or raise it if that is None."""
        try:
            self.loaded_files = list_files(self.config.path)
        except InputError as error:
            if errors is None:
                raise
            errors.append(str(error))
            self.loaded_files = self.list_unchanged_files()
        self._cache.retain_entries(self.loaded_files, self._record_removal)
        entries: dict[Path, Entry] = {}
        for file in self.loaded_files:
            try:
                entries[file.path] = self._open_entry(file)
            except InputError as error:
                if errors is None:
                    raise
                errors.append(str(error))
        file_counts = {path: entry.digit_counts for path, entry in entries.items()}
        for path, ambiguity_error in find_ambiguous_files(file_counts).items():
            if errors is None:
                raise ambiguity_error
            errors.append(str(ambiguity_error))
            del entries[path]
        if errors and not entries:
            raise InputError(errors[0])
        self._range_check.check_total(self.config.path, [entry.column_sums for entry in entries.values()])
        return entries

    def list_unchanged_files(self) -> list[FileRevision]:
        return list(filter(is_current, self.loaded_files))

    def _check_stop(self) -> None:
        if self.stop.is_set():
            raise CancelledError

    def _split_records(self, entries: Mapping[Path, Entry], errors: tuple[str, ...]) -> LocalRecords:
        file_parts = [(path, part) for path, entry in entries.items() for part in entry.parts]
        parts = [part for _, part in file_parts]
        timeline = _sample_timeline(parts) if self._settings.time_column and parts else None
        if timeline is None and parts and self.config.label_maturity_days:
            raise InputError(MISSING_TIMES_PROBLEM)
        state = self._plan_state(parts, timeline)
        split, sampler = state.create_split(self._schema), HoldoutSampler()
        split = replace(split, pending_shares=timeline.plan_pending_shares(split.mature_end) if timeline else None)
        training_split = split
        if not self.is_trainer_split:
            training_split = replace(split, window=plan_training_window(state, timeline))
        training_parts, reserved_parts, held_out_parts = [], [], []
        latest_time, record_count, review = state.latest_time, 0, SplitReview(state, timeline)
        for path, part in file_parts:
            self._check_stop()
            keys = part.read_keys()
            roles = split.assign_roles(keys)
            is_training = (roles if training_split is split else training_split.assign_roles(keys)).is_training
            ranges = [slice(run.start, run.stop) for run in map(part.get_range, Label)]
            training_parts.append(TrainingPart(part, [int(np.count_nonzero(is_training[rows])) for rows in ranges]))
            reserved_parts.append(keys.fingerprints[roles.is_reserved])
            held_out_parts += [part] if roles.is_held_out.any() else []
            is_fraud = keys.labels == np.uint8(Label.FRAUD)
            sampler.add_records(keys.fingerprints, is_fraud, np.flatnonzero(roles.is_held_out), record_count)
            review.add_records(path, keys)
            record_count += len(part)
            latest_time = max(latest_time, int(keys.times.max()))
        source = RecordSource(self._schema, training_split, training_parts, review.fraud_rate, self._rng)
        self._check_source(source, parts, state, sum(sampler.counts))
        holdout, training = self._read_records(parts, sampler.list_indices()), self.read_block(source)
        state = msgspec.structs.replace(
            state, held_out_fingerprints=encode_fingerprints(reserved_parts), latest_time=latest_time
        )
        if state != self.state:
            save_state(self._state_directory, state)
            self.state = state
        self._removed_keys.delete_keys()
        training_count = source.legitimate_count + source.fraud_count
        waiting_count = record_count - training_count - sum(sampler.counts)
        legitimate_count, fraud_count = sampler.counts

        def stream_holdout() -> Iterator[Dataset]:
            return (self._read_held_out(part, split) for part in held_out_parts)

        counts = training_count, legitimate_count, fraud_count
        file_record_counts = {path: sum(map(len, entry.parts)) for path, entry in entries.items()}
        warnings = review.list_warnings(file_record_counts, sampler.counts)
        return LocalRecords(training, holdout, *counts, source, state, waiting_count, errors, stream_holdout, warnings)

    def _check_source(self, source: RecordSource, parts: Sequence[Part], state: SplitState, holdout_count: int) -> None:
        legitimate_count, unknown_count = (
            sum(len(part.get_range(label)) for part in parts) for label in (Label.LEGITIMATE, Label.UNKNOWN)
        )
        if source.legitimate_count:
            return
        if legitimate_count and state.maturity_days and state.mature_end != UNLIMITED_TIME:
            problem = (
                f"no legitimate record to train on is {state.maturity_days:g} days older than the newest record;"
                " add older records, or set `label_maturity_days` to the age at which your labels are final"
            )
            if state.configured_maturity_days is None:
                problem += ". The default applies to a long history, or if the last days lack frauds"
        elif unknown_count and not legitimate_count:
            problem = "no record is labelled legitimate; an empty label means that it is not yet known"
        elif source.fraud_count:
            return
        else:
            problem = "every record is held out" if holdout_count else "no records"
        raise InputError(f"{describe_path(self.config.path)}: {problem}")

    def _read_records(self, parts: Sequence[Part], indices: NDArray[np.int64]) -> Dataset:
        """`indices` are sorted, and count through all parts."""
        datasets, starts = [allocate_dataset(self._schema, 0)], np.cumsum([0, *map(len, parts)])
        for part, start, rows in zip(parts, starts, np.split(indices, indices.searchsorted(starts[1:])), strict=False):
            if len(rows):
                stored_rows = part.read_rows([range(row, row + 1) for row in (rows - start).tolist()])
                is_fraud = rows - start >= part.get_range(Label.FRAUD).start
                datasets.append(decode_rows(self._schema, part, stored_rows, is_fraud))
        return concatenate_datasets(datasets)

    def read_block(self, source: RecordSource) -> Dataset:
        """Return the next records of both classes, in about `sample_byte_count`. Frauds get up to a quarter."""
        row_byte_count = sum(array.nbytes for array in allocate_dataset(self._schema, 1).get_arrays())
        row_count = max(4, self.config.sample_byte_count // row_byte_count)
        legitimate = source.read_block(False, row_count - row_count // 4, repeats_newest=True)
        frauds = source.read_block(True, row_count // 4, repeats_newest=True)
        block = concatenate_datasets([legitimate, frauds])
        if not (len(legitimate) and len(frauds)):
            return block
        odds = source.fraud_rate / (1 - source.fraud_rate) if 0 < source.fraud_rate < 1 else None
        odds = odds or source.fraud_count / source.legitimate_count
        return replace(block, legitimate_weight=len(frauds) / len(legitimate) / odds)

    def stream_holdout(self) -> Iterator[Dataset]:
        """Yield every held-out record of the trainer's last split. Nothing is written, so the trainer may run."""
        state, settings = _load_trainer_state(self._state_directory), self._settings
        if not state.has_same_fingerprints(settings) or (state.time_column, state.configured_maturity_days) != (
            settings.time_column,
            settings.configured_maturity_days,
        ):
            raise InputError(
                "the model's columns or the options in `data` differ from those of the holdout split;"
                " restart `volary train` first"
            )
        split = state.create_split(self._schema)
        for file in list_files(self.config.path):
            if (entry := self._cache.open_entry(file)) is not None:
                self._range_check.check_file(file.path, entry.column_sums)
                yield from (self._read_held_out(part, split) for part in entry.parts)
                continue
            batches = stream_file(file.path, self._schema, self._options, True, settings.time_column, {})
            for batch in self._range_check.check_batches(file.path, batches):
                keys = RecordKeys(compute_fingerprints(batch.dataset, split.column_indices), batch.times, batch.labels)
                yield batch.dataset.select_rows(split.assign_roles(keys).is_held_out)

    def _read_held_out(self, part: Part, split: HoldoutSplit) -> Dataset:
        try:
            keys = part.read_keys()
            if not len(indices := np.flatnonzero(split.assign_roles(keys).is_held_out)):
                return allocate_dataset(self._schema, 0)
            rows = part.read_rows([range(len(part))]).select_rows(indices)
            return decode_rows(self._schema, part, rows, keys.labels[indices].view(np.bool_))
        except DamagedEntryError as error:
            raise InputError(f"{error} or were replaced; run the command again") from error


def _load_trainer_state(directory: Path) -> SplitState:
    if (state := load_state(directory)) is None or not (directory / SPLIT_FILE_NAME).exists():
        raise InputError(f"state_directory {directory} has no holdout split; start `volary train` first")
    return state


def _sample_timeline(parts: Sequence[Part]) -> Timeline | None:
    stride, record_count, times, labels = math.ceil(sum(map(len, parts)) / MAX_SAMPLE_COUNT), 0, [], []
    for keys in map(Part.read_keys, parts):
        rows = slice(-record_count % stride, None, stride)
        times.append(keys.times[rows].copy())
        labels.append(keys.labels[rows].copy())
        record_count += len(keys.times)
    return create_timeline(np.concatenate(times), np.concatenate(labels), stride, time.time())
