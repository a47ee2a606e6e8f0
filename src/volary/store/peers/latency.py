"""Finds the replicas that are slow relative to the others, and moves etcd's leadership away from them.

Every write waits for the leader, and etcd keeps a leader for as long as its heartbeats arrive at all.
Heartbeats also wait for a replica's event loop, so its etcd counts as slow only if the fastest replica's reads are.
"""

import logging
import statistics
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence

from volary.protocol.messages import ReplicaHealth

_SLOW_FACTOR = 3
_SLOW_MARGIN_SECONDS = 0.1
_MAX_FAST_SECONDS = 0.15
"""If no replica is this fast, the whole store is overloaded, and moving work would only add to it."""
MIN_TENURE_SECONDS = 15.0
"""etcd refuses writes during a transfer, so leadership must not circulate."""
_MAX_TRANSFER_ATTEMPTS = 3
_READ_SAMPLE_COUNT = 5
_MAX_READ_INTERVAL = 1.0
"""Any further time without a result counts as the duration of a read."""

logger = logging.getLogger(__name__)


def compute_majority_latencies(replicas: Sequence[ReplicaHealth]) -> dict[str, float]:
    """Return the time in which each replica exchanges heartbeats with a majority, if enough have been measured."""
    latencies, peer_count = {}, len(replicas) // 2
    for replica in replicas:
        pairs = (
            (replica.heartbeat_seconds.get(peer.member_id), peer.heartbeat_seconds.get(replica.member_id))
            for peer in replicas
        )
        durations = sorted(max(a or 0.0, b or 0.0) for a, b in pairs if (a, b) != (None, None))
        if 0 < peer_count <= len(durations):
            latencies[replica.member_id] = durations[peer_count - 1]
    return latencies


def _compute_slow_threshold(fastest_seconds: float) -> float:
    return _SLOW_FACTOR * fastest_seconds + _SLOW_MARGIN_SECONDS


def select_slow_replicas(replicas: Sequence[ReplicaHealth]) -> set[str]:
    latencies = compute_majority_latencies(replicas)
    if (fastest_seconds := min(latencies.values(), default=0.0)) > _MAX_FAST_SECONDS:
        return set()
    threshold = _compute_slow_threshold(fastest_seconds)
    return {member_id for member_id, seconds in latencies.items() if seconds > threshold}


class ReadTimer:
    def __init__(self) -> None:
        self._durations = deque([0.0], _READ_SAMPLE_COUNT)
        self._end_time = time.monotonic()

    def record_read(self, start_time: float) -> None:
        self._end_time = time.monotonic()
        self._durations.append(self._end_time - start_time)

    def get_seconds(self) -> float:
        overdue_seconds = time.monotonic() - self._end_time - _MAX_READ_INTERVAL
        return round(max(statistics.median(self._durations), overdue_seconds), 3)


class LeaderPlacement:
    def __init__(
        self, list_health: Callable[[], Sequence[ReplicaHealth]], transfer_leadership: Callable[[str], Awaitable[None]]
    ) -> None:
        """`list_health` returns this replica first."""
        self._list_health = list_health
        self._transfer_leadership = transfer_leadership
        self._tenure_start_time = time.monotonic()
        self._attempt_count = 0

    async def resign_if_slow(self) -> None:
        replicas = self._list_health()
        if not replicas[0].is_metadata_leader or self._attempt_count == _MAX_TRANSFER_ATTEMPTS:
            self._tenure_start_time, self._attempt_count = time.monotonic(), 0
        elif time.monotonic() - self._tenure_start_time > MIN_TENURE_SECONDS and replicas[
            0
        ].member_id in select_slow_replicas(replicas):
            latencies = compute_majority_latencies(replicas)
            successor = min(latencies, key=latencies.__getitem__)
            read_seconds = next(item.ledger_read_seconds for item in replicas if item.member_id == successor)
            if read_seconds is not None and read_seconds <= _compute_slow_threshold(latencies[successor]):
                return
            self._attempt_count += 1
            logger.warning("slow etcd leader resigns", extra={"successor": successor, "seconds": latencies})
            await self._transfer_leadership(successor)
