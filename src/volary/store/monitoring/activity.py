"""Which trainers are working, what became of their last updates, and how fast versions commit."""

import time
from collections.abc import Sequence

from volary.protocol.attribution import AttributionScope
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.health import MAX_COMMIT_GAP_SECONDS
from volary.protocol.messages import Status
from volary.protocol.monitoring import LastOutcome, Rates, TrainerActivity, TrainerList, TrainerState, TrainerSummary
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
        self._last_outcomes: dict[str, LastOutcome] = {}
        self._first_version, self._last_version = 1, 0

    async def follow_chain(self) -> None:
        """Call periodically: a slow trainer's last outcome is older than the chain's recent versions."""
        self._read_new_versions()

    def list_trainers(self, scope: AttributionScope, status: Status) -> TrainerList:
        is_starved = status.waiting_for == "updates" and (status.seconds_since_commit or 0.0) > MAX_COMMIT_GAP_SECONDS
        self._read_new_versions()
        ages, now = self._contacts.get_trainer_ages(), time.time()
        is_known = status.is_current and self._contacts.is_complete and not self._is_reconnecting()
        absent_state = TrainerState.SILENT if is_known else TrainerState.UNKNOWN
        pending_trainers = {entry.update.trainer for entry in self._ledger.view.pending.values()}

        def summarize_trainer(member_id: str) -> TrainerSummary:
            age, outcome = ages.get(member_id), self._last_outcomes.get(member_id)
            is_pending, state = member_id in pending_trainers, TrainerState.ACTIVE
            if age is None or age > SILENCE_SECONDS:
                state = absent_state
            elif is_starved and not is_pending and (outcome is None or now - outcome.time > MAX_COMMIT_GAP_SECONDS):
                state = TrainerState.IDLE
            return TrainerSummary(member_id, state, None if age is None else int(age), is_pending, outcome)

        member_ids = filter(scope.includes_trainer, self._membership.roster.select_members(Role.TRAINER))
        return TrainerList(now, self._first_version, list(map(summarize_trainer, sorted(member_ids))))

    def get_activity(self, scope: AttributionScope, status: Status) -> TrainerActivity | None:
        """Return None if the state of any trainer is unknown."""
        by_state: dict[TrainerState, list[str]] = {state: [] for state in TrainerState}
        for trainer in self.list_trainers(AttributionScope(), status).trainers:
            by_state[trainer.state].append(trainer.member_id)
        if by_state[TrainerState.UNKNOWN]:
            return None
        inactive_banks = set(map(get_bank, by_state[TrainerState.SILENT] + by_state[TrainerState.IDLE]))
        inactive_banks -= set(map(get_bank, by_state[TrainerState.ACTIVE]))
        return TrainerActivity(
            active_count=len(by_state[TrainerState.ACTIVE]),
            silent_trainers=tuple(filter(scope.includes_trainer, by_state[TrainerState.SILENT])),
            idle_trainers=tuple(filter(scope.includes_trainer, by_state[TrainerState.IDLE])),
            inactive_bank_count=len(inactive_banks),
            inactive_banks=tuple(bank for bank in sorted(inactive_banks) if scope.bank in (None, bank)),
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
                self._first_version, self._last_outcomes = version, {}
            self._last_version, seal_time = version, int(manifest.seal.time)
            for merged in record.merged:
                self._last_outcomes[merged.trainer] = LastOutcome(version, seal_time, merged.weight, None)
            for rejected in record.rejected:
                self._last_outcomes[rejected.trainer] = LastOutcome(version, seal_time, 0.0, rejected.reason)
