"""The supervisor's decisions besides those of the start gate, without I/O or clocks.

A member whose log is known to be damaged or copied has its ID removed by a quorum of the others, and returns under a
new ID as a learner.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from enum import StrEnum

from volary.protocol.roster import Member
from volary.store.supervisor.database import LedgerDigest
from volary.store.supervisor.messages import (
    AddLearner,
    DirectoryState,
    EtcdMember,
    LedgerState,
    Membership,
    RemoveMember,
    Report,
)
from volary.store.supervisor.settings import SupervisorSettings

MAX_FAILURE_COUNT = 3
"""After this many consecutive failures with no external cause, the directory is replaced if a majority serves."""


class Action(StrEnum):
    WAIT = "wait"
    BOOTSTRAP = "bootstrap"
    START = "start"
    REJOIN = "rejoin"


class ExitCause(StrEnum):
    EXTERNAL = "external"
    """A signal, a full disk, an occupied port, a wrong option or binary: the directory is intact."""
    STALLED = "stalled"
    """The member commits nothing, although a majority serves without it. The directory is intact."""
    CLONED = "cloned"
    """Another process runs at this replica's URL. The directory is intact."""
    LOG_LOST = "log_lost"
    """The leader has an acknowledgement from this member for an entry that its log lacks."""
    LEDGER_DIFFERS = "ledger_differs"
    """The member's keys differ from their recorded hash, or from those of a majority."""
    REPLACE = "replace"
    """The member was removed from the cluster, or is a learner that does not catch up."""
    DAMAGED = "damaged"
    """etcd found damage in its files."""
    UNREADABLE = "unreadable"
    """Reads of the directory keep failing, while a majority serves. It may be intact."""
    UNKNOWN = "unknown"
    """The directory may be intact."""


def count_failures(failure_count: int, cause: ExitCause) -> int:
    """Return the number of consecutive failures after an exit with `cause`."""
    if cause in (ExitCause.EXTERNAL, ExitCause.STALLED, ExitCause.CLONED):
        return 0
    return failure_count + 1 if cause in (ExitCause.UNKNOWN, ExitCause.DAMAGED) else MAX_FAILURE_COUNT


def get_majority(member_count: int) -> int:
    return member_count // 2 + 1


def count_required_peers(replica_count: int) -> int:
    """Return the number of other replicas on whose evidence a replica gives up a log that may be intact."""
    return get_majority(max(0, replica_count - 1))


def decide_start(
    member_id: str,
    replica_ids: Collection[str],
    reports: Mapping[str, Report],
    waited_seconds: float,
    failure_count: int,
    settings: SupervisorSettings,
) -> Action:
    """Decide for a stopped member. `reports` holds its own report and those of the replicas that answered.

    START and BOOTSTRAP are subject to `gate.decide_gate`.
    """
    own_report = reports[member_id]
    serving_count = sum(report.is_serving for report in reports.values())
    if serving_count >= count_required_peers(len(replica_ids)) and failure_count >= MAX_FAILURE_COUNT:
        return Action.REJOIN
    if own_report.directory_state is DirectoryState.TRUSTED:
        return Action.START
    if own_report.directory_state is DirectoryState.INITIALIZED and _may_bootstrap(member_id, replica_ids, reports):
        is_early = is_first_start(reports) and waited_seconds < settings.first_start_seconds
        return Action.WAIT if is_early else Action.BOOTSTRAP
    return Action.REJOIN if serving_count else Action.WAIT


def collect_founder_nonces(reports: Mapping[str, Report]) -> frozenset[str]:
    """Return the founders that any member has recorded; before that, the nonce of every initialized member."""
    recorded_nonces = frozenset(nonce for report in reports.values() for nonce in report.founder_nonces)
    return recorded_nonces or frozenset(report.nonce for report in reports.values() if report.nonce is not None)


def is_first_start(reports: Mapping[str, Report]) -> bool:
    """Return whether no replica that answered has a log."""
    states = (DirectoryState.INITIALIZED, DirectoryState.EMPTY)
    return all(report.directory_state in states and not report.has_io_error for report in reports.values())


def _may_bootstrap(member_id: str, replica_ids: Collection[str], reports: Mapping[str, Report]) -> bool:
    """A cluster is created only if every replica answers that it is initialized. A later `init` has a new nonce."""
    if any(report.founder_nonces for report in reports.values()):
        return reports[member_id].nonce in collect_founder_nonces(reports)
    return (
        set(reports) == set(replica_ids)
        and all(report.directory_state is DirectoryState.INITIALIZED for report in reports.values())
        and len({report.peer_urls for report in reports.values()}) == 1
    )


def find_required_version(own_version: tuple[int, ...], reports: Mapping[str, Report]) -> tuple[int, ...] | None:
    """Return the minor version of the serving members if `own_version` is too old to join them."""
    oldest_version = min((report.etcd_version[:2] for report in reports.values() if report.is_serving), default=())
    return oldest_version if own_version[:2] < oldest_version else None


def compute_rejoin_delay(unfinished_count: int) -> float:
    """Return the seconds to wait after `unfinished_count` consecutive rejoins that did not lead to a promotion."""
    return 0.0 if unfinished_count < 2 else 2.0 ** min(unfinished_count, 6)


def decide_join_step(membership: Membership, peer_url: str) -> RemoveMember | AddLearner | EtcdMember:
    """Return the next change that makes `peer_url` a new learner, or the other learner that prevents it."""
    for member in membership.members:
        if member.peer_url == peer_url:
            return RemoveMember(member.etcd_id)
    return next((member for member in membership.members if member.is_learner), AddLearner(peer_url))


def should_evict_learner(is_learner_running: bool, blocked_seconds: float, settings: SupervisorSettings) -> bool:
    """etcd admits one learner at a time, so one whose rejoin was interrupted would block every other rejoin."""
    return blocked_seconds >= (settings.learner_timeout if is_learner_running else settings.stopped_learner_timeout)


def may_remove_member(member: EtcdMember, members: Sequence[EtcdMember], reports: Mapping[str, Report]) -> bool:
    """Decide for a member that the own roster does not list. `reports` is by peer URL and includes the own.

    No serving replica's roster may list it, and those replicas must be a majority of the remaining voters. The first
    condition protects against an old roster; the second keeps a quorum.
    """
    serving = [report for peer_url, report in reports.items() if peer_url != member.peer_url and report.is_serving]
    return keeps_quorum(member, members, reports) and not any(member.peer_url in item.peer_urls for item in serving)


def keeps_quorum(member: EtcdMember, members: Sequence[EtcdMember], reports: Mapping[str, Report]) -> bool:
    """Return whether a majority of the voters other than `member` serves. `reports` is by peer URL."""
    voter_urls = {other.peer_url for other in members if other != member and not other.is_learner}
    return sum(url in reports and reports[url].is_serving for url in voter_urls) >= get_majority(len(voter_urls))


def select_remaining_replicas(
    current: Mapping[str, Member], changed: Mapping[str, Member], reports: Mapping[str, Report]
) -> set[str]:
    """Return the serving replicas whose address and certificate are still valid in the roster with `changed`."""
    return {
        key
        for key in current.keys() & changed.keys() & reports.keys()
        if reports[key].is_serving
        and reports[key].fingerprint in changed[key].fingerprints
        and (current[key].url, current[key].peer_url) == (changed[key].url, changed[key].peer_url)
    }


def merge_claims(
    claimed_ids: Collection[str], revoked_ids: Collection[str], remaining_ids: Collection[str], replica_count: int
) -> set[str] | None:
    """Return the claim after a revocation of `revoked_ids`, or None if that and an earlier one could end the quorum.

    The request that claimed `claimed_ids` may only be paused. It can still remove those voters, or replace the roster.
    """
    claimed, revoked = set(claimed_ids), set(revoked_ids)
    # One revocation from an odd count does not lower the majority, so it takes effect only by replacing the roster.
    if not claimed or claimed == revoked or (replica_count % 2 == 1 and len(claimed) == len(revoked) == 1):
        return revoked
    return claimed | revoked if len(set(remaining_ids) - claimed) >= get_majority(replica_count - 1) else None


def select_differing_states(
    digest: LedgerDigest, own_state: LedgerState, states: Mapping[str, LedgerState]
) -> dict[str, LedgerState]:
    """Return the peers' states that contradict `digest`. `own_state` was read after them."""
    return {
        key: state
        for key, state in states.items()
        if state.hash not in (None, digest.hash)
        or state.revision > own_state.revision
        or state.etcd_id not in own_state.etcd_ids
        or own_state.etcd_id not in state.etcd_ids
    }


def is_outvoted(differing_states: Iterable[LedgerState], majority: int) -> bool:
    """Return whether `majority` of the states are equal to each other."""
    counts = Counter((state.hash, state.etcd_ids) for state in differing_states if state.was_confirmed)
    return max(counts.values(), default=0) >= majority


def should_defragment(size: int, used_size: int, has_space_alarm: bool, settings: SupervisorSettings) -> bool:
    """etcd reuses free pages, so only a file that is mostly free is worth the pause.

    Under an alarm `used_size` is outdated: it counts compacted pages until the next write.
    """
    if has_space_alarm and size >= settings.quota_bytes // 2:
        return True
    return size - used_size >= max(used_size, settings.min_defragment_bytes)
