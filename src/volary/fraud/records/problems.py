"""What keeps a bank's records out of its holdout or out of training, for the log and for the store's status."""

from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import numpy as np

from volary.fraud.input.dataset import Label
from volary.fraud.input.discovery import describe_path
from volary.fraud.input.holdout import RecordKeys
from volary.fraud.records.split_state import SplitState
from volary.fraud.records.timeline import DEFAULT_MATURITY_DAYS, Timeline, format_day
from volary.protocol.monitoring import SplitProblem

_MAX_MISDATED_SHARE = 0.001
"""Of one file. A few placeholders, such as 9999-12-31, are usual."""
_MAX_UNLABELLED_SHARE = 0.5
_MAX_LABEL_DELAY_DAYS = 7
"""Beyond the maturity period."""
_MIN_EXPECTED_FRAUD_COUNT = 5
"""In the holdout. A smaller bank's holdout can lack frauds by chance."""


class SplitWarning(NamedTuple):
    problem: SplitProblem
    message: str


def _explain_pending_labels(state: SplitState, timeline: Timeline) -> str | None:
    """Return None if the maturity period explains `state.mature_end`."""
    if state.mature_end == timeline.labelled_end:
        is_late = state.mature_end < timeline.find_period_start((state.maturity_days or 0) + _MAX_LABEL_DELAY_DAYS)
        return "many of their labels are unknown (remove the records that never get one)" if is_late else None
    is_frozen = state.maturity_days and state.mature_end > timeline.find_period_start(DEFAULT_MATURITY_DAYS)
    return "the fraud rate fell under half the usual one" if state.is_default_waived and is_frozen else None


class SplitReview:
    """Counts the records of one load."""

    def __init__(self, state: SplitState, timeline: Timeline | None) -> None:
        self._state = state
        self._timeline = timeline
        self._misdated_counts: dict[Path, int] = {}
        self._final_counts = np.zeros(len(Label), np.int64)

    @property
    def fraud_rate(self) -> float:
        """Among the records whose labels are final."""
        return float(self._final_counts[Label.FRAUD] / max(1, self._final_counts[: Label.UNKNOWN].sum()))

    def add_records(self, path: Path, keys: RecordKeys) -> None:
        is_mature = keys.times < self._state.mature_end
        self._final_counts += [np.count_nonzero(is_mature & (keys.labels == np.uint8(label))) for label in Label]
        if self._timeline and (count := int(np.count_nonzero(keys.times > self._timeline.max_valid_time))):
            self._misdated_counts[path] = self._misdated_counts.get(path, 0) + count

    def list_warnings(self, file_record_counts: Mapping[Path, int], holdout_counts: list[int]) -> list[SplitWarning]:
        """Return causes before their effects. `holdout_counts` is by label."""
        warnings = [*self._check_times(file_record_counts), *self._check_labels()]
        legitimate_count, fraud_count = holdout_counts
        expected_count = self._state.fraction * int(self._final_counts[Label.FRAUD])
        lacks_frauds = not fraud_count and expected_count >= _MIN_EXPECTED_FRAUD_COUNT
        if self._state.fraction and (not legitimate_count or lacks_frauds):
            message = f"the holdout has {legitimate_count} legitimate records and {fraud_count} frauds"
            if window := self._state.window:
                message += f"; it needs final labels of untrained records from {format_day(window.start)} on"
            warnings.append(SplitWarning(SplitProblem.EMPTY_HOLDOUT, message))
        return warnings

    def _check_times(self, file_record_counts: Mapping[Path, int]) -> Iterator[SplitWarning]:
        counts = self._misdated_counts
        paths = [path for path, count in counts.items() if count > _MAX_MISDATED_SHARE * file_record_counts[path]]
        if paths and self._timeline:
            yield SplitWarning(
                SplitProblem.MISDATED_RECORDS,
                f"{sum(counts.values())} records in {len(counts)} files, such as {describe_path(paths[0])}, are dated"
                f" after {format_day(self._timeline.max_valid_time)}, which is in the future or long after all other"
                " records; they do not move the holdout and make no label final. Correct their dates",
            )

    def _check_labels(self) -> Iterator[SplitWarning]:
        state, timeline = self._state, self._timeline
        if timeline and (cause := _explain_pending_labels(state, timeline)):
            message = f"the records from {format_day(state.mature_end)} on wait, since {cause}"
            advice = "set `label_maturity_days` to the age at which your labels are final"
            yield SplitWarning(SplitProblem.PENDING_LABELS, f"{message}; {advice}")
        unknown_count, record_count = self._final_counts[Label.UNKNOWN], self._final_counts.sum()
        if unknown_count > _MAX_UNLABELLED_SHARE * record_count:
            yield SplitWarning(
                SplitProblem.UNLABELLED_RECORDS,
                f"{unknown_count} of the {record_count} records before the maturity period have no label, so they do"
                " not train; add their labels or remove them",
            )
