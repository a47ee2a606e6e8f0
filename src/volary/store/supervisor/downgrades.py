"""Delays the peers that have returned to release 0.6.0, since their disks may have been reverted with their programs.

That release sends no `instance_id`, and starts etcd without waiting for a silent replica that may hold a newer log.
"""

import math
import time


class DowngradeDelays:
    def __init__(self, delay_seconds: float) -> None:
        self._delay_seconds = delay_seconds
        self._instance_ids: dict[str, str] = {}
        self._deadlines: dict[str, float] = {}
        """By the peer's last `instance_id`, so that further requests of release 0.6.0 cannot repeat a delay."""

    def record_request(self, peer_id: str, instance_id: str) -> None:
        if instance_id:
            self._instance_ids[peer_id] = instance_id
        elif peer_id in self._instance_ids:
            self._deadlines.setdefault(self._instance_ids[peer_id], time.monotonic() + self._delay_seconds)

    def record_report(self, peer_id: str, instance_id: str) -> None:
        """If the upgraded process still answers, the request of release 0.6.0 came from a copy of that replica."""
        if instance_id:
            self._instance_ids[peer_id] = instance_id
        if instance_id in self._deadlines:
            self._deadlines[instance_id] = -math.inf

    def record_quorum(self) -> None:
        """A barrier has committed without the delayed peers, so their votes can no longer elect an outdated log."""
        self._deadlines = dict.fromkeys(self._deadlines, -math.inf)

    def list_delayed_peers(self) -> set[str]:
        now = time.monotonic()
        return {key for key, instance_id in self._instance_ids.items() if now < self._deadlines.get(instance_id, now)}
