"""Which trainers are working, what became of their last updates, and how fast versions commit."""

import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

from volary.protocol.attribution import AttributionScope
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.health import MAX_COMMIT_GAP_SECONDS
from volary.protocol.messages import Status
from volary.protocol.monitoring import (
    DiscardReason,
    LastOutcome,
    Rates,
    TrainerActivity,
    TrainerList,
    TrainerState,
    TrainerSummary,
)
from volary.protocol.roster import Role, get_bank
from volary.store.chain.index import RECENT_VERSION_COUNT
from volary.store.commit.commit_times import CommitTimes
from volary.store.ledger.membership import Membership
from volary.store.ledger.transactions import Ledger
from volary.store.monitoring.contacts import Contacts

SILENCE_SECONDS = 30.0
"""A running trainer polls every few seconds, however long its local work takes."""
RECONNECTION_SECONDS = 10.0
"""After an outage, running trainers and the replicas' exchange of contacts need this long."""
RATE_WINDOW_SECONDS = 60.0
MAX_WORK_SECONDS = 1800.0
"""Twice the longest work period. A trainer that has sent nothing for this long, and for S versions, is idle."""
FAILING_WORK_COUNT = 3
"""Discards and rejections since a trainer's last merged update. Without a known merged update, one suffices."""
_ROLLBACK_REASONS = (DiscardReason.ROLLBACK, "rolled_back")
"""They do not make a trainer fail, so they are no cause of that."""


@dataclass
class _OutcomeHistory:
    last_outcome: LastOutcome | None = None
    has_merged: bool = False
    rejection_counts: Counter[str] = field(default_factory=Counter)
    recent_rejection_count: int = 0
    """Since the last merged update, without those of a rollback."""

    def add_outcome(self, outcome: LastOutcome) -> None:
        self.last_outcome = outcome
        if outcome.reason is None:
            self.has_merged, self.recent_rejection_count = True, 0
        else:
            self.rejection_counts[outcome.reason] += 1
            self.recent_rejection_count += outcome.reason != "rolled_back"

    def is_failing(self, recent_discard_count: int) -> bool:
        return self.recent_rejection_count + recent_discard_count >= (FAILING_WORK_COUNT if self.has_merged else 1)


def compute_rates(versions: Sequence[tuple[Manifest, VersionRecord]], seconds_since_commit: float) -> Rates:
    """The window ends now, so the rates fall during a stall. It is shorter if `versions` span less than a minute."""
    seals = [(manifest.seal.time, len(record.merged)) for manifest, record in versions if manifest.seal]
    merges = [(seal_time, count) for seal_time, count in seals[1:] if count]
    if not merges:
        return Rates(0.0, 0.0)
    now = merges[-1][0] + seconds_since_commit
    duration = min(RATE_WINDOW_SECONDS, max(1.0, now - seals[0][0]))
    counts = [count for seal_time, count in merges if now - seal_time < RATE_WINDOW_SECONDS]
    return Rates(60 * len(counts) / duration, sum(counts) / duration)


class ActivityTracker:
    def __init__(self, membership: Membership, ledger: Ledger, commit_times: CommitTimes, contacts: Contacts) -> None:
        self._membership = membership
        self._ledger = ledger
        self._commit_times = commit_times
        self._contacts = contacts
        self._histories: defaultdict[str, _OutcomeHistory] = defaultdict(_OutcomeHistory)
        self._first_version, self._last_version, self._start_time = 1, 0, time.time()

    async def follow_chain(self) -> None:
        """Call periodically: a slow trainer's last outcome is older than the chain's recent versions."""
        self._read_new_versions()

    def list_trainers(self, scope: AttributionScope, status: Status) -> TrainerList:
        is_starved = status.waiting_for == "updates" and (status.seconds_since_commit or 0.0) > MAX_COMMIT_GAP_SECONDS
        self._read_new_versions()
        ages, now = self._contacts.get_trainer_ages(), time.time()
        is_known = status.is_current and self._contacts.is_complete and not self._is_reconnecting()
        absent_state = TrainerState.SILENT if is_known else TrainerState.UNKNOWN
        max_staleness = self._membership.roster.parameters.max_staleness
        pending_trainers = {entry.update.trainer for entry in self._ledger.view.pending.values()}

        def summarize_trainer(member_id: str) -> TrainerSummary:
            age, history = ages.get(member_id), self._histories[member_id]
            outcome, report = history.last_outcome, self._contacts.get_trainer_report(member_id)
            is_pending, state = member_id in pending_trainers, TrainerState.ACTIVE
            version, outcome_time = (
                (outcome.version, outcome.time) if outcome else (self._first_version, self._start_time)
            )
            is_overdue = self._last_version - version > max_staleness and now - outcome_time > MAX_WORK_SECONDS
            is_awaited = is_starved and (outcome is None or now - outcome.time > MAX_COMMIT_GAP_SECONDS)
            if age is None or age > SILENCE_SECONDS:
                state = absent_state
            elif (is_awaited or is_overdue) and not is_pending:
                state = TrainerState.IDLE
            elif history.is_failing(report.recent_discard_count):
                state = TrainerState.FAILING
            discard_counts = {reason.value: count for reason, count in report.discard_counts.items()}
            return TrainerSummary(
                member_id,
                state,
                None if age is None else int(age),
                is_pending,
                outcome,
                discard_counts,
                dict(history.rejection_counts),
                report.data_problem or report.split_problem,
            )

        member_ids = filter(scope.includes_trainer, self._membership.roster.select_members(Role.TRAINER))
        return TrainerList(now, self._first_version, list(map(summarize_trainer, sorted(member_ids))))

    def get_activity(self, scope: AttributionScope, status: Status) -> TrainerActivity | None:
        """Return None if the state of any trainer is unknown."""
        by_state: dict[TrainerState, list[str]] = {state: [] for state in TrainerState}
        failures, data_problems = dict[str, tuple[str, ...]](), dict[str, str]()
        for trainer in self.list_trainers(AttributionScope(), status).trainers:
            by_state[trainer.state].append(trainer.member_id)
            if trainer.state is TrainerState.FAILING:
                reasons = trainer.discard_counts | trainer.rejection_counts
                failures[trainer.member_id] = tuple(reason for reason in reasons if reason not in _ROLLBACK_REASONS)
            if trainer.data_problem is not None and trainer.state is not TrainerState.SILENT:
                data_problems[trainer.member_id] = trainer.data_problem
        if by_state[TrainerState.UNKNOWN]:
            return None
        inactive_banks = set(map(get_bank, by_state[TrainerState.SILENT] + by_state[TrainerState.IDLE]))
        active_ids = by_state[TrainerState.ACTIVE] + by_state[TrainerState.FAILING]
        inactive_banks -= set(map(get_bank, active_ids))
        return TrainerActivity(
            active_count=len(active_ids),
            silent_trainers=tuple(filter(scope.includes_trainer, by_state[TrainerState.SILENT])),
            idle_trainers=tuple(filter(scope.includes_trainer, by_state[TrainerState.IDLE])),
            inactive_bank_count=len(inactive_banks),
            inactive_banks=tuple(bank for bank in sorted(inactive_banks) if scope.bank in (None, bank)),
            failing_count=len(failures),
            failing_trainers={key: reasons for key, reasons in failures.items() if scope.includes_trainer(key)},
            data_problem_count=len(data_problems),
            data_problems={key: problem for key, problem in data_problems.items() if scope.includes_trainer(key)},
        )

    def _is_reconnecting(self) -> bool:
        """A store that had no version has had no outage that could hide a running trainer."""
        ledger = self._ledger
        return ledger.reconnection_version > 0 and time.monotonic() - ledger.reconnection_time < RECONNECTION_SECONDS

    def _read_new_versions(self) -> None:
        for manifest, record in self._commit_times.get_recent_versions(RECENT_VERSION_COUNT):
            if manifest.seal is None or (version := manifest.version) <= self._last_version:
                continue
            if version > self._last_version + 1:
                self._first_version = version
                self._histories.clear()
            self._last_version, seal_time = version, int(manifest.seal.time)
            for merged in record.merged:
                self._histories[merged.trainer].add_outcome(LastOutcome(version, seal_time, merged.weight, None))
            for rejected in record.rejected:
                self._histories[rejected.trainer].add_outcome(LastOutcome(version, seal_time, 0.0, rejected.reason))
