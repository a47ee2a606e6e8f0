"""Moves a trainer's polls away from a replica that announces versions late (journal/trainer-latency.md).

With storage nodes, a trainer only polls its replica, and a held poll has no expected duration. But the bank's other
trainers poll other replicas, and one that asks this trainer's relay for a delta has seen its version.
"""

import logging
import math

from volary.client.failover import Endpoint
from volary.client.relay_server import BlobCache
from volary.protocol.chain import Manifest

MAX_DELAY_SECONDS = 0.5
"""Besides the duration of a download, behind which a head may wait on the bank's link."""
MIN_MOVE_INTERVAL_SECONDS = 30.0
"""A move costs a handshake, and helps nothing if every replica is slow."""

logger = logging.getLogger(__name__)


class LateHeadCheck:
    def __init__(self, cache: BlobCache) -> None:
        self._cache = cache
        self._move_time = -math.inf

    def check_poll(self, endpoint: Endpoint, manifest: Manifest, start_time: float, end_time: float) -> None:
        """A poll that began at `endpoint` has returned the new head with `manifest`."""
        request_time = self._cache.request_times.get(manifest.delta_hash or "", math.inf)
        delay_seconds = end_time - max(start_time, request_time)
        is_late = delay_seconds > MAX_DELAY_SECONDS + self._cache.download_seconds
        if is_late and end_time - self._move_time >= MIN_MOVE_INTERVAL_SECONDS:
            self._move_time = end_time
            endpoint.record_slowness()
            logger.info("the replica announced a version late", extra={"url": endpoint.url, "seconds": delay_seconds})
