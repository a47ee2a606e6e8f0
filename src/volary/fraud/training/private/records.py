"""The records that private steps read.

Invariant: whether and when a record trains depends on that record, the policy and its own random draw, and on no other
record. So there is no holdout, no estimate of the labels' maturity, and no limit on the sample's size.
"""

import logging
import threading
import time
from concurrent.futures import CancelledError
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import Dataset, Label, allocate_dataset, concatenate_datasets
from volary.fraud.input.discovery import FileRevision, describe_path, is_current, list_files
from volary.fraud.input.holdout import MISSING_TIME
from volary.fraud.input.range_check import RangeCheck
from volary.fraud.input.record_times import select_time_column
from volary.fraud.input.schema import FeatureSchema, normalize_column_name
from volary.fraud.input.tabular import stream_file
from volary.fraud.input.ten_digit_dates import DigitCounts, find_ambiguous_files
from volary.fraud.records.loader import DataConfig
from volary.privacy.budget import Claim, compute_start_times
from volary.privacy.noise import draw_uniform
from volary.protocol.errors import InputError
from volary.protocol.privacy import PrivacyPolicy

logger = logging.getLogger(__name__)

_RETRY_INTERVAL_SECONDS = 60.0


class _FileSample(NamedTuple):
    dataset: Dataset
    start_times: NDArray[np.float64]
    digit_counts: dict[str, DigitCounts]


class PrivateRecords:
    """Every fraud, and legitimate records at `legitimate_rate`. One thread may refresh while another selects."""

    def __init__(
        self, config: DataConfig, schema: FeatureSchema, policy: PrivacyPolicy, legitimate_rate: float
    ) -> None:
        self.stop = threading.Event()
        """Setting it ends a refresh with CancelledError."""
        self._config, self._schema, self._policy = config, schema, policy
        self._rates = np.zeros(len(Label))
        self._rates[[Label.LEGITIMATE, Label.FRAUD]] = legitimate_rate, 1
        self._time_column = select_time_column(schema, config.time_column, config.date_order)
        self._range_check = RangeCheck(schema, config.differing_columns)
        self._files: dict[FileRevision, _FileSample | InputError] = {}
        self._samples: list[_FileSample] = []
        self._retry_time = 0.0
        self.has_errors = False
        """Whether the last refresh has left out a file."""

    @property
    def time_settings(self) -> dict[str, str]:
        """An unset order or format refuses every ambiguous date, so it may be set later."""
        config, column = self._config, self._time_column
        formats = {"data.date_order": config.date_order, "data.timestamp_format": config.timestamp_format}
        settings = {name: value for name, value in formats.items() if value and column}
        return {"data.time_column": normalize_column_name(column.name) if column else "", **settings}

    def select_records(self, claim: Claim) -> Dataset:
        parts = [sample.dataset.select_rows(claim.select_records(sample.start_times)) for sample in self._samples]
        return concatenate_datasets([allocate_dataset(self._schema, 0), *parts])

    def refresh_files(self) -> list[InputError]:
        """Read new and changed files. Return the errors of those that are left out, and retried every minute."""
        errors = []
        if (now := time.monotonic()) >= self._retry_time:
            self._files = {file: sample for file, sample in self._files.items() if isinstance(sample, _FileSample)}
            self._retry_time = now + _RETRY_INTERVAL_SECONDS
        try:
            files = list_files(self._config.path)
        except InputError as error:
            files, errors = list(filter(is_current, self._files)), [error]
        self._files = {file: self._files.get(file) or self._read_file(file) for file in files}
        samples = {file.path: sample for file, sample in self._files.items() if isinstance(sample, _FileSample)}
        ambiguous_files = find_ambiguous_files({path: sample.digit_counts for path, sample in samples.items()})
        self._samples = [sample for path, sample in samples.items() if path not in ambiguous_files]
        file_errors = [error for error in self._files.values() if isinstance(error, InputError)]
        self.has_errors = bool(errors := [*errors, *file_errors, *ambiguous_files.values()])
        return errors

    def _read_file(self, file: FileRevision) -> _FileSample | InputError:
        parts, start_times, digit_counts = [allocate_dataset(self._schema, 0)], [np.empty(0)], dict[str, DigitCounts]()
        expiry_time = time.time() - self._policy.lifetime_seconds
        batches = stream_file(file.path, self._schema, self._config, True, self._time_column, digit_counts)
        try:
            for batch in self._range_check.check_batches(file.path, batches):
                if self.stop.is_set():
                    raise CancelledError
                times = compute_start_times(
                    self._policy, np.where(batch.times == MISSING_TIME, np.nan, 60.0 * batch.times)
                )
                is_kept = (draw_uniform(len(times)) <= self._rates[batch.labels]) & (times > expiry_time)
                parts.append(batch.dataset.select_rows(is_kept))
                start_times.append(times[is_kept])
        except InputError as error:
            return error
        if not is_current(file):
            return InputError(f"{describe_path(file.path)} changed while it was read")
        return _FileSample(concatenate_datasets(parts), np.concatenate(start_times), digit_counts)
