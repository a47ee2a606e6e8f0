"""What a trainer tells the store about itself. Every head poll carries it, so it needs no update or holdout."""

import threading
from collections import Counter

import msgspec

from volary.protocol.errors import InputError, Reason
from volary.protocol.messages import UpdateState
from volary.protocol.monitoring import DataProblem, DiscardReason, SplitProblem, TrainerReport
from volary.trainer.events import Event, OutcomeEvent, RefusalEvent

_RETRIED_REFUSALS = (Reason.SEQUENCE_MISMATCH, Reason.UPDATE_PENDING)


class TrainerHealth:
    """Any thread may call it."""

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._discard_counts: Counter[DiscardReason] = Counter()
        self._recent_discard_count = 0
        self._data_problem: DataProblem | None = None
        self._split_problem: SplitProblem | None = None

    def record_discard(self, reason: DiscardReason) -> None:
        """Call it once for each piece of local work that is dropped."""
        with self._lock:
            self._discard_counts[reason] += 1
            self._recent_discard_count += reason is not DiscardReason.ROLLBACK

    def set_data_problem(self, problem: str | None) -> None:
        if problem not in (None, *DataProblem, *SplitProblem):
            codes = ", ".join([*DataProblem, *SplitProblem])
            raise InputError(f"problem is {problem!r}, expected None or one of {codes}")
        with self._lock:
            self._data_problem = next((code for code in DataProblem if code == problem), None)
            self._split_problem = next((code for code in SplitProblem if code == problem), None)
            if self._data_problem is DataProblem.NO_RECORDS:  # No merge can end the count, perhaps for months.
                self._recent_discard_count = 0

    def observe_event(self, event: Event) -> None:
        if isinstance(event, RefusalEvent) and event.reason not in _RETRIED_REFUSALS:
            self.record_discard(DiscardReason.REFUSED)
        elif isinstance(event, OutcomeEvent) and event.state is UpdateState.MERGED:
            with self._lock:
                self._recent_discard_count = 0

    def encode_report(self) -> str:
        """Return the value of `HeadQuery.report`."""
        with self._lock:
            report = TrainerReport(
                dict(self._discard_counts), self._recent_discard_count, self._data_problem, self._split_problem
            )
        return "" if report == TrainerReport() else msgspec.json.encode(report).decode()
