"""The start gate's decisions, without I/O or clocks. journal/start-gate.md has the argument and the model.

Invariant: a member catches up before it votes. Any minority of the disks may have been reverted unnoticed, so a
member is *fenced* at each start and after `fence_timeout` without a quorum. It is admitted to its peers only if

- the others have committed a barrier without it, so that a quorum holds every committed entry; or
- every replica that may hold a committed entry has answered. It then reaches only the newest logs; or
- only its process has restarted, within `fence_timeout` and with a log that is proven complete. That equals a pause.

No timeout overrides this, and a replica that cannot read its log has not answered. To keep a long-absent replica from
blocking the second case, it is removed from etcd. A member leaves etcd only on the evidence of a majority.
"""

import math
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

from volary.store.supervisor.decisions import count_required_peers, get_majority, keeps_quorum
from volary.store.supervisor.messages import ClockOffset, DirectoryState, EtcdMember, Report
from volary.store.supervisor.wal import LogPosition


@dataclass(frozen=True)
class Admit:
    peer_urls: frozenset[str] | None = None
    """The only replicas that etcd may reach until it has committed a barrier. None: all."""


@dataclass(frozen=True)
class Wait:
    peer_urls: frozenset[str]
    """The replicas whose answer is missing."""


@dataclass(frozen=True)
class Rejoin:
    """The cluster has removed this member."""


GateDecision = Admit | Wait | Rejoin

_MAX_CLOCK_DRIFT_SECONDS = 0.1
"""Within `fence_timeout`, two clocks that are slewed by 500 ppm drift apart by 0.03 s."""


@dataclass(frozen=True)
class LastBarrier:
    start_time: float
    """Of `read_clock`."""
    clock_offsets: dict[str, ClockOffset]
    """By member ID, as last measured before it."""
    start_times: dict[str, float]
    """As in the own `Report`. They are also saved between barriers."""


def select_continuous_peers(
    member_id: str, barrier: LastBarrier, clock_offsets: Mapping[str, ClockOffset], reports: Mapping[str, Report]
) -> set[str]:
    """Return the peers that since `barrier` have kept pace with the own clock, and seen no other run of `member_id`.

    The clock of a VM that was reverted with its memory lags by the snapshot's age. Such a peer passes no gate itself.
    A run of 0.8.0, or with another /dev/shm, leaves the record valid for a revert to just before that run.
    """
    return {
        key
        for key, new in clock_offsets.items()
        if (old := barrier.clock_offsets.get(key))
        and max(old.min_seconds, new.min_seconds) - min(old.max_seconds, new.max_seconds) <= _MAX_CLOCK_DRIFT_SECONDS
        and key in reports
        and reports[key].start_times.get(member_id, math.inf) - new.min_seconds <= barrier.start_time
    }


def decide_gate(
    own_url: str, etcd_id: int, reports: Mapping[str, Report], barriers: Mapping[str, Sequence[EtcdMember]]
) -> GateDecision:
    """Decide for a fenced member. `etcd_id` is 0 before it has a log.

    `reports` includes its own. `barriers` has the members that each serving peer read after a barrier. Both are by
    peer URL, and were requested after the member was fenced.
    """
    roster_urls = reports[own_url].peer_urls
    majority = get_majority(len(roster_urls))
    listing_urls = {
        url for url, members in barriers.items() if not etcd_id or any(item.etcd_id == etcd_id for item in members)
    }
    # If this member's disk is one of the faulty minority, then one of these barriers is true.
    if len(listing_urls) >= max(1, len(roster_urls) - majority):
        return Admit()
    voter_counts = {url: sum(not item.is_learner for item in barriers[url]) for url in barriers.keys() - listing_urls}
    if sum(count >= majority for count in voter_counts.values()) >= count_required_peers(len(roster_urls)):
        return Rejoin()
    # No removal leaves one voter, so that is another cluster: a founder's disk was reverted to before the store grew.
    removing_urls = {url for url, count in voter_counts.items() if count > 1}
    required_urls = collect_required_urls(own_url, reports)
    # The position in a serving replica's report is not current, so only its barrier counts as an answer.
    # An unconfirmed removal is none: if it is true, that replica has entries that this member must not outvote.
    answers = {url for url, report in reports.items() if url == own_url or not report.is_serving}
    answers -= {url for url, report in reports.items() if report.has_io_error}
    if silent_urls := required_urls - answers - (barriers.keys() - removing_urls):
        return Wait(silent_urls)
    positions = {url: _get_voter_position(reports[url]) for url in required_urls - barriers.keys()}
    newest_urls = frozenset(url for url, position in positions.items() if position == max(positions.values()))
    return Admit() if own_url in newest_urls else Admit(newest_urls | listing_urls)


def select_resumed_members(own_url: str, reports: Mapping[str, Report]) -> tuple[EtcdMember, ...] | None:
    """Return etcd's members if this voter has lost its log and must return under its old ID, or else None.

    After a removal, the other voters can be too few to replace that ID. Every quorum then includes one of them, so an
    empty log is as safe as a reverted one: `decide_gate` must admit it, and it reaches only the newest logs.
    """
    roster_urls = reports[own_url].peer_urls
    intact = {url: report for url, report in reports.items() if _has_intact_log(report)}
    intact = {url: report for url, report in intact.items() if not _has_replaced_id(url, intact, len(roster_urls))}
    lost_count = len(roster_urls - intact.keys())
    if own_url in intact or 2 * lost_count >= len(roster_urls) or any(item.is_serving for item in reports.values()):
        return None
    newest = max(intact.values(), key=_get_voter_position)
    members = newest.members or ()
    voter_urls = {member.peer_url for member in members if not member.is_learner}
    quorum = get_majority(len(voter_urls))
    is_needed = own_url in voter_urls and len(voter_urls & intact.keys()) < quorum
    return members if is_needed and lost_count < quorum and newest.is_running else None


def _has_replaced_id(url: str, reports: Mapping[str, Report], replica_count: int) -> bool:
    """Return whether a majority of the others, each with a newer log, has saved a later ID for the log at `url`."""
    own_report = reports[url]
    counts = Counter(
        etcd_id
        for report in reports.values()
        if own_report.etcd_id and report.position > own_report.position
        for etcd_id in {member.etcd_id for member in report.members or () if member.peer_url == url}
        if etcd_id != own_report.etcd_id
    )
    return not own_report.is_learner and max(counts.values(), default=0) >= count_required_peers(replica_count)


def collect_required_urls(own_url: str, reports: Mapping[str, Report]) -> frozenset[str]:
    """Return the closure of `own_url` under the saved member lists, since any one list may have been reverted."""
    required_urls, pending_urls = {own_url}, [own_url]
    while pending_urls:
        if (report := reports.get(pending_urls.pop())) is not None:
            pending_urls += _list_saved_urls(report) - required_urls
            required_urls.update(pending_urls)
    return frozenset(required_urls)


def _list_saved_urls(report: Report) -> frozenset[str]:
    """A revoked replica cannot answer. Without a saved list, any replica may be a member.

    The learner of a sole voter commits nothing without that voter, and may have to be revoked if it never runs.
    A quorum of few voters may have promoted a learner, and be reverted as a whole, so their list proves nothing.
    """
    if report.members is None:
        return report.peer_urls
    voters = [member for member in report.members if not member.is_learner]
    if len(voters) > 2 and 2 * get_majority(len(voters)) < len(report.peer_urls):
        return report.peer_urls
    return report.peer_urls.intersection(member.peer_url for member in (voters if len(voters) == 1 else report.members))


def _get_voter_position(report: Report) -> LogPosition:
    """A damaged log is one of the faulty minority, and a learner's is part of no quorum. Neither could be elected."""
    return report.position if _has_intact_log(report) and not report.is_learner else LogPosition()


def _has_intact_log(report: Report) -> bool:
    return report.directory_state is DirectoryState.TRUSTED and not report.is_failing


def select_known_urls(etcd_id: int, members: Sequence[EtcdMember]) -> frozenset[str] | None:
    """Return the only peers of a member that is the sole voter of `members`, or None if it is not.

    Its cluster cannot have grown without it. A message from another peer is of a later cluster, and would corrupt it.
    """
    is_sole_voter = [member.etcd_id for member in members if not member.is_learner] == [etcd_id]
    return frozenset(member.peer_url for member in members) if is_sole_voter else None


def may_promote_learner(
    learner: EtcdMember, members: Sequence[EtcdMember], reports: Mapping[str, Report], replica_count: int
) -> bool:
    """Return whether a majority of the voters has saved `learner`, so that every later cold start waits for it."""
    voter_urls = [member.peer_url for member in members if not member.is_learner]

    def has_saved_learner(report: Report) -> bool:
        has_id = report.members is None or any(member.etcd_id == learner.etcd_id for member in report.members)
        return report.is_serving and has_id and learner.peer_url in report.peer_urls

    saved_count = sum(url in reports and has_saved_learner(reports[url]) for url in voter_urls)
    return saved_count >= get_majority(min(replica_count, len(voter_urls)))


def select_silent_member(
    silent_urls: Collection[str], members: Sequence[EtcdMember], reports: Mapping[str, Report], replica_count: int
) -> EtcdMember | None:
    """Return a member to remove: a learner, or a voter without which etcd's quorum is still a majority of the roster.

    That permits one voter of 3 or of 5.
    """
    voter_count = sum(not member.is_learner for member in members)
    has_spare_voter = get_majority(voter_count - 1) >= get_majority(replica_count)
    for member in members:
        is_removable = member.is_learner or (has_spare_voter and keeps_quorum(member, members, reports))
        if member.peer_url in silent_urls and is_removable:
            return member
    return None
