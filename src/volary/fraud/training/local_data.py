"""Training on files that may change and may exceed memory: a uniform sample, replaced in the background."""

import logging
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError, ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Annotated, Self

import msgspec
import numpy as np

from volary.fraud.input.dataset import Dataset
from volary.fraud.input.discovery import FileRevision, describe_path, list_files
from volary.fraud.input.holdout import (
    DEFAULT_HOLDOUT_FRACTION,
    HoldoutSplit,
    plan_split,
    resolve_decimal_categories,
    save_first_options,
    save_split,
    select_read_options,
)
from volary.fraud.input.options import ReadOptions
from volary.fraud.input.sampling import DEFAULT_SAMPLE_BYTE_COUNT, Sample, Sampler
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.tabular import stream_dataset
from volary.fraud.input.ten_digit_dates import FileDigitCounts, check_digit_counts
from volary.fraud.training.optimizer import LocalOptimizer
from volary.protocol.errors import InputError

logger = logging.getLogger(__name__)

_POLL_INTERVAL_SECONDS = 1.0
_RETRY_INTERVAL_SECONDS = 60.0
_MAX_UNSTABLE_POLL_COUNT = 5
"""Files are read once they are equal in two consecutive polls, or after this many polls if they keep changing."""


class DataConfig(ReadOptions, frozen=True, kw_only=True):
    path: Path
    holdout_fraction: Annotated[float, msgspec.Meta(ge=0, le=0.5)] = DEFAULT_HOLDOUT_FRACTION
    sample_byte_count: Annotated[int, msgspec.Meta(ge=1024, le=1 << 36)] = DEFAULT_SAMPLE_BYTE_COUNT


class LocalData:
    """Setting `stop` ends a pass over the files, or a wait, with CancelledError."""

    def __init__(
        self, config: DataConfig, schema: FeatureSchema, rng: np.random.Generator, state_directory: Path | None = None
    ) -> None:
        """`state_directory` records the holdout split, so that a later change of it holds out no training record.

        It is written when a sample of other files has been drawn, so invalid data does not change it.
        """
        self.stop = threading.Event()
        self._config = config
        self._schema = schema
        self._rng = rng
        self._sampled_files: list[FileRevision] = []
        self._digit_counts: FileDigitCounts = {}
        self._state_directory = state_directory
        self._saved_files: list[FileRevision] = []
        self._split = HoldoutSplit(
            config.holdout_fraction,
            decimal_categories=resolve_decimal_categories(schema, config),
            column_indices=schema.list_holdout_indices(),
            read_options=select_read_options(schema, config),
        )

        def stream_batches(path: Path, options: ReadOptions) -> Iterator[Dataset]:
            return stream_dataset(path, schema, options)

        if state_directory is not None:
            save_first_options(state_directory, select_read_options(schema, config))
            self._split = plan_split(state_directory, self._split, config.path, stream_batches)
        self._sampler = self._create_sampler()

    def _create_sampler(self) -> Sampler:
        return Sampler(self._schema, self._rng, self._split, self._config.sample_byte_count)

    def _stream_batches(self, path: Path, on_batch: Callable[[], None] = lambda: None) -> Iterator[Dataset]:
        for batch in stream_dataset(path, self._schema, self._config, digit_counts=self._digit_counts):
            if self.stop.is_set():
                raise CancelledError
            on_batch()
            yield batch

    def _list_files(self) -> list[FileRevision]:
        """A path that cannot be listed has no files. Reading it reports the cause."""
        try:
            return list_files(self._config.path)
        except InputError:
            return []

    def wait_for_next_poll(self) -> None:
        if self.stop.wait(_POLL_INTERVAL_SECONDS):
            raise CancelledError

    def detect_change(self) -> bool:
        """Return whether the files differ from those of the last pass. If so, first wait for their writer to finish."""
        if (files := self._list_files()) == self._sampled_files:
            return False
        for _ in range(_MAX_UNSTABLE_POLL_COUNT):
            self.wait_for_next_poll()
            previous_files, files = files, self._list_files()
            if files == previous_files:
                break
        return True

    def draw_sample(self) -> Sample:
        """Return a sample of the current files. Only new and changed files are read, unless most records are gone."""
        self._sampled_files = []  # Equals `_list_files` if the next line raises.
        self._sampled_files = list_files(self._config.path)
        self._sampler.retain_sources(self._sampled_files)
        if self._sampler.is_depleted:
            self._sampler = self._create_sampler()
        for file in self._sampled_files:
            if file not in self._sampler:
                self._sampler.add_source(file, self._stream_batches(file.path))
        paths = {file.path for file in self._sampled_files}
        self._digit_counts = {path: counts for path, counts in self._digit_counts.items() if path in paths}
        check_digit_counts(self._digit_counts, self._schema.timestamp_columns)
        sample = self._sampler.copy_sample()
        if not len(sample.training):
            problem = "every record is held out" if sample.holdout else "no records"
            raise InputError(f"{describe_path(self._config.path)}: {problem}")
        if self._state_directory is not None and self._saved_files != self._sampled_files:
            fingerprints = self._sampler.list_held_out_fingerprints()
            save_split(self._state_directory, replace(self._split, held_out_fingerprints=fingerprints))
            self._saved_files = self._sampled_files
        return sample

    def resample_files(self) -> None:
        """Read every file again, so that the next sample holds other records. A change of the files takes priority."""
        sampler, poll_time = self._create_sampler(), time.monotonic()

        def poll_files() -> None:
            nonlocal poll_time
            if time.monotonic() >= poll_time + _POLL_INTERVAL_SECONDS:
                if self._list_files() != self._sampled_files:
                    raise InputError(f"{describe_path(self._config.path)} changed while it was read")
                poll_time = time.monotonic()

        try:
            for file in self._sampled_files:
                sampler.add_source(file, self._stream_batches(file.path, poll_files))
            self._sampler = sampler
        except InputError:
            if self._list_files() == self._sampled_files:
                raise


def describe_sample(sample: Sample) -> dict[str, int]:
    """Return the fields of a log record."""
    return {
        "record_count": sample.training_record_count,
        "sampled_record_count": len(sample.training),
        "holdout_record_count": sample.holdout_legitimate_count + sample.holdout_fraud_count,
    }


def warn_of_missing_class(dataset: Dataset) -> None:
    if dataset.labels.all() or not dataset.labels.any():
        missing_class = "legitimate" if dataset.labels.any() else "fraud"
        logger.warning(f"the training data has no {missing_class} record; check the label column of `data.path`")


class ResamplingOptimizer:
    """Gives `optimizer` a new sample when the files change, or when it has drawn as many rows as a partial one holds.

    `on_refresh` receives the first sample of changed files, in the thread that calls `run_steps`. While the files are
    unreadable, training continues on the previous sample.
    """

    def __init__(
        self,
        optimizer: LocalOptimizer,
        data: LocalData,
        training_record_count: int,
        on_refresh: Callable[[Sample], None] = lambda _: None,
    ) -> None:
        self._optimizer = optimizer
        self._data = data
        self._on_refresh = on_refresh
        self._executor = ThreadPoolExecutor(1, "sampler")
        warn_of_missing_class(optimizer.dataset)
        self._request_sample(training_record_count)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._data.stop.set()
        self._executor.shutdown()

    def _request_sample(self, training_record_count: int) -> None:
        self._drawn_row_count = 0
        self._next_sample = self._executor.submit(self._wait_for_sample, training_record_count)

    def _wait_for_sample(self, training_record_count: int) -> tuple[Sample, bool]:
        """Return the next sample, and whether the files changed."""
        has_changed, retry_time = False, None
        while True:
            row_count = len(self._optimizer.dataset)
            is_exhausted = row_count < training_record_count and self._drawn_row_count >= row_count
            try:
                if is_exhausted and retry_time is None:
                    self._data.resample_files()
                is_due = is_exhausted if retry_time is None else time.monotonic() >= retry_time
                if self._data.detect_change():
                    has_changed = is_due = True
                if is_due:
                    return self._data.draw_sample(), has_changed
            except InputError as error:
                retry_time = time.monotonic() + _RETRY_INTERVAL_SECONDS
                logger.error("the data is unreadable; training on the previous sample", extra={"error": str(error)})
            self._data.wait_for_next_poll()

    def run_steps(self, step_count: int) -> None:
        if self._next_sample.done():
            sample, has_changed = self._next_sample.result()
            self._optimizer.set_dataset(sample.training)
            self._request_sample(sample.training_record_count)
            if has_changed:
                logger.info("the data was refreshed", extra=describe_sample(sample))
                warn_of_missing_class(sample.training)
                self._on_refresh(sample)
        self._optimizer.run_steps(step_count)
        self._drawn_row_count += step_count * self._optimizer.config.batch_size
