"""Decides from the injected faults alone when a majority of the replicas is up, and when the start gate makes it wait.

The store's own reports are not used, since a replica that waits for no reason would excuse itself. The rules are those
of "Waiting for a replica" in the manual, and catching up takes no time in them.
"""

import math
from collections import defaultdict
from collections.abc import Iterator

from volary.protocol.roster import Role
from volary.store.supervisor.settings import SupervisorSettings
from volary.testbed.checking.history import NodeEvent
from volary.testbed.checking.record import RunRecord

_SETTINGS = SupervisorSettings()
_MAX_REMOVAL_DELAY = 10.0
"""From the end of a member's timeout to its removal."""


class ReplicaAvailability:
    def __init__(self, replica_count: int) -> None:
        self.has_majority = False
        """A majority is running and connected, as promise 5 requires."""
        self.has_quorum = False
        """The start gate also lets a majority vote."""
        self._replica_count = replica_count
        self._time = -math.inf
        self._up_ids: set[str] = set()
        self._fence_times: dict[str, float] = {}
        """By replica: from this time on, it must pass the gate before it votes."""
        self._absent_seconds: defaultdict[str, float] = defaultdict(float)
        """By replica: for how long the others have served without it."""
        self._removal_timeouts: dict[str, float] = {}

    def apply_event(self, event: NodeEvent) -> None:
        """Call with the events of the replicas, in order."""
        self._advance_time(event.time)
        (self._up_ids.add if event.is_up else self._up_ids.discard)(event.node)
        if not event.is_up:
            timeout = _SETTINGS.silent_member_timeout if event.is_port_closed else _SETTINGS.fence_timeout
            self._removal_timeouts[event.node] = timeout
        if event.has_restarted:
            self._fence_times[event.node] = -math.inf
        self._fence_times.setdefault(event.node, math.inf)
        voter_count = sum(event.time < self._fence_times[node] for node in self._up_ids)
        self.has_majority = 2 * len(self._up_ids) > self._replica_count
        self.has_quorum = 2 * voter_count > self._replica_count if self._is_any_member_absent() else self.has_majority

    def _advance_time(self, time: float) -> None:
        if self.has_quorum:
            for node in self._fence_times:
                if node in self._up_ids:
                    self._fence_times[node], self._absent_seconds[node] = time + _SETTINGS.fence_timeout, 0.0
                else:
                    self._absent_seconds[node] += time - self._time
        self._time = time

    def _is_any_member_absent(self) -> bool:
        """The store removes one replica. If it had a choice, either may still be a member."""
        overdue_seconds = {
            node: self._absent_seconds[node] - timeout
            for node, timeout in self._removal_timeouts.items()
            if self._absent_seconds[node] >= timeout
        }
        is_certain = len(overdue_seconds) == 1 and max(overdue_seconds.values()) >= _MAX_REMOVAL_DELAY
        return len(self._up_ids.union(overdue_seconds if is_certain else ())) < self._replica_count


def find_available_intervals(
    record: RunRecord, *, trainer_count: int, needs_quorum: bool
) -> Iterator[tuple[float, float]]:
    """Yield the intervals in which a majority of the replicas and `trainer_count` honest trainers were up.

    `needs_quorum` omits the times at which the start gate made that majority wait.
    """
    replicas = ReplicaAvailability(record.start.replica_count)
    trainer_ids: set[str] = set()
    attackers = set(record.start.attackers)
    available_since = math.inf
    for event in record.select_events(NodeEvent):
        if event.time >= record.stop_time or event.node in attackers:
            continue
        if event.role is Role.REPLICA:
            replicas.apply_event(event)
        elif event.role is Role.TRAINER:
            (trainer_ids.add if event.is_up else trainer_ids.discard)(event.node)
        if (replicas.has_quorum if needs_quorum else replicas.has_majority) and len(trainer_ids) >= trainer_count:
            available_since = min(available_since, event.time)
        elif available_since < math.inf:
            yield available_since, event.time
            available_since = math.inf
    if available_since < math.inf:
        yield available_since, record.stop_time


def count_quorum_seconds(record: RunRecord, start_time: float, end_time: float) -> float:
    """Return for how long between the two times the injected faults allowed a quorum."""
    intervals = find_available_intervals(record, trainer_count=0, needs_quorum=True)
    return sum(max(0.0, min(end, end_time) - max(start, start_time)) for start, end in intervals)
