"""Training on files that may change and may exceed memory: blocks of records, replaced in the background."""

import logging
import time
from collections.abc import Callable
from concurrent.futures import CancelledError, ThreadPoolExecutor
from typing import Literal, Self, TypeAlias

from volary.fraud.input.dataset import Dataset
from volary.fraud.input.discovery import FileRevision, list_files
from volary.fraud.records.cache import DamagedEntryError
from volary.fraud.records.loader import LocalData, LocalRecords
from volary.fraud.records.source import RecordSource
from volary.fraud.training.optimizer import LocalOptimizer
from volary.protocol.errors import InputError
from volary.protocol.monitoring import SplitProblem

logger = logging.getLogger(__name__)

DataProblem: TypeAlias = Literal["refresh_failed", "no_records"] | SplitProblem

_POLL_INTERVAL_SECONDS = 1.0
_RETRY_INTERVAL_SECONDS = 60.0
_MAX_LISTING_TIME_SHARE = 0.05
"""Listing thousands of files holds the interpreter lock, which training needs."""
_MAX_UNSTABLE_POLL_COUNT = 5
"""Files are read once they are equal in two consecutive polls, or after this many polls if they keep changing."""


def log_warnings(records: LocalRecords) -> None:
    state = records.state
    if not (records.source.fraud_count and records.source.legitimate_count):
        missing_class = "legitimate" if records.source.fraud_count else "fraud"
        logger.warning(f"the training data has no {missing_class} record; check the label column of `data.path`")
    if state.fraction and not state.is_later_than_training:
        cause = "its window was partly trained on" if state.window else "no `data.time_column` orders the records"
        logger.warning(f"the holdout is a random split, which can overstate the quality on future records: {cause}")
    for warning in records.warnings:
        logger.warning("%s", warning.message, extra={"problem": warning.problem})
    if (state.configured_maturity_days, state.maturity_days) == (None, 0):
        logger.warning(
            "all labels count as final, since the history began short and its last days do not lack frauds;"
            " set `data.label_maturity_days` if frauds are reported late"
        )


def get_data_problem(records: LocalRecords) -> DataProblem | None:
    return "refresh_failed" if records.errors else next((warning.problem for warning in records.warnings), None)


class StreamingOptimizer:
    """Gives `optimizer` the next block once it has drawn as many rows as its block holds, or when the files change.

    Invariant: after a refresh, only records of the present, valid files train. Without any, `run_steps` runs no step.
    `on_refresh` receives the new records, or None, in the thread of `run_steps`. `on_problem` runs in another thread.
    """

    def __init__(
        self,
        optimizer: LocalOptimizer,
        data: LocalData,
        source: RecordSource,
        on_refresh: Callable[[LocalRecords | None], None],
        on_problem: Callable[[DataProblem | None], None],
    ) -> None:
        self._optimizer = optimizer
        self._data = data
        self._source: RecordSource | None = source
        self._on_refresh = on_refresh
        self._on_problem = on_problem
        self._files = data.loaded_files
        self._listing_time = 0.0
        self._retry_time: float | None = None
        self._executor = ThreadPoolExecutor(1, "records")
        self._request_records()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._data.stop.set()
        self._executor.shutdown()

    def is_paused(self) -> bool:
        return self._source is None

    def _request_records(self) -> None:
        self._drawn_row_count = 0
        self._next_records = self._executor.submit(self._wait_for_records)

    def _wait_for_next_poll(self) -> None:
        if self._data.stop.wait(_POLL_INTERVAL_SECONDS):
            raise CancelledError

    def _list_files(self) -> list[FileRevision]:
        """If the path cannot be listed, return the files that are still as they were, then a marker."""
        try:
            return list_files(self._data.config.path)
        except InputError:
            return [*self._data.list_unchanged_files(), FileRevision(self._data.config.path, 0, 0, 0)]

    def _detect_change(self) -> bool:
        """Return whether the files differ from those of the last refresh. If so, first wait for their writer."""
        if (start_time := time.monotonic()) < self._listing_time:
            return False
        files = self._list_files()
        self._listing_time = start_time + (time.monotonic() - start_time) / _MAX_LISTING_TIME_SHARE
        if files == self._files:
            return False
        for _ in range(_MAX_UNSTABLE_POLL_COUNT):
            self._wait_for_next_poll()
            previous_files, files = files, self._list_files()
            if files == previous_files:
                break
        self._files = files
        return True

    def _wait_for_records(self) -> Dataset | LocalRecords | None:
        """Return the next block, or the result of a refresh."""
        block, source, row_count = None, self._source, len(self._optimizer.dataset)
        while True:
            self._wait_for_next_poll()
            if self._detect_change() or (self._retry_time is not None and time.monotonic() >= self._retry_time):
                return self._refresh_records()
            if source and (source.has_substitutions or row_count < source.legitimate_count + source.fraud_count):
                try:
                    block = block or self._data.read_block(source)
                except DamagedEntryError as error:
                    logger.warning("%s; their file is read again", error)
                    return self._refresh_records()
                if self._drawn_row_count >= row_count:
                    return block

    def _refresh_records(self) -> LocalRecords | None:
        try:
            records = self._data.load(skips_invalid_files=True)
        except InputError as error:
            logger.error("there is no usable record, so training pauses", extra={"error": str(error)})
            self._retry_time = time.monotonic() + _RETRY_INTERVAL_SECONDS
            self._on_problem("no_records")
            return None
        for message in records.errors:
            logger.error("some data is unusable and left out", extra={"error": message})
        self._retry_time = time.monotonic() + _RETRY_INTERVAL_SECONDS if records.errors else None
        self._on_problem(get_data_problem(records))
        logger.info("the data was refreshed", extra=records.describe_records())
        log_warnings(records)
        return records

    def run_steps(self, step_count: int) -> None:
        if self._next_records.done():
            if isinstance(result := self._next_records.result(), Dataset):
                self._optimizer.set_dataset(result)
            else:
                self._source = None if result is None else result.source
                if result is not None:
                    self._optimizer.set_dataset(result.training)
                self._on_refresh(result)
            self._request_records()
        if self._source is None:
            self._data.stop.wait(_POLL_INTERVAL_SECONDS / 10)  # The caller's loop must not spin.
        else:
            self._optimizer.run_steps(step_count)
            self._drawn_row_count += step_count * self._optimizer.config.batch_size
