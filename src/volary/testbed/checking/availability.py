"""Decides from the injected faults alone when a majority of the replicas is up in the sense of promise 5.

A replica that waits at the start gate counts as down. The store's own reports are not used, since a replica that waits
for no reason would excuse itself. These rules are those of "Waiting for a replica" in the manual, and catching up takes
no time in them, so it counts towards a commit gap.
"""

import math
from collections import defaultdict

from volary.store.supervisor.settings import SupervisorSettings
from volary.testbed.checking.history import NodeEvent

_SETTINGS = SupervisorSettings()
_MAX_REMOVAL_SECONDS = 2 * _SETTINGS.silent_member_timeout


class ReplicaAvailability:
    def __init__(self, replica_count: int) -> None:
        self.has_majority = False
        self._replica_count = replica_count
        self._time = -math.inf
        self._up_ids: set[str] = set()
        self._fence_times: dict[str, float] = {}
        """By replica: from this time on, it must pass the gate before it votes."""
        self._absent_seconds: defaultdict[str, float] = defaultdict(float)
        """By replica: for how long the others have served without it."""

    def apply_event(self, event: NodeEvent) -> None:
        """Call with the events of the replicas, in order."""
        self._advance_time(event.time)
        (self._up_ids.add if event.is_up else self._up_ids.discard)(event.node)
        if event.has_restarted:
            self._fence_times[event.node] = -math.inf
        self._fence_times.setdefault(event.node, math.inf)
        voter_count = sum(event.time < self._fence_times[node] for node in self._up_ids)
        usable_count = voter_count if self._is_any_member_absent() else len(self._up_ids)
        self.has_majority = 2 * usable_count > self._replica_count

    def _advance_time(self, time: float) -> None:
        if self.has_majority:
            for node in self._fence_times:
                if node in self._up_ids:
                    self._fence_times[node], self._absent_seconds[node] = time + _SETTINGS.fence_timeout, 0.0
                else:
                    self._absent_seconds[node] += time - self._time
                    if self._may_be_removed(node):
                        self._fence_times[node] = -math.inf
        self._time = time

    def _may_be_removed(self, node: str) -> bool:
        return self._absent_seconds[node] >= _SETTINGS.silent_member_timeout

    def _is_any_member_absent(self) -> bool:
        """The store removes one replica. If it had a choice, either may still be a member."""
        removed_ids = [node for node in self._fence_times if self._may_be_removed(node)]
        is_certain = len(removed_ids) == 1 and self._absent_seconds[removed_ids[0]] >= _MAX_REMOVAL_SECONDS
        return len(self._up_ids.union(removed_ids if is_certain else ())) < self._replica_count
