"""Finds the replicas that answer one kind of request much later than the others. No I/O."""

import statistics
import time
from collections import defaultdict, deque

from volary.client.failover import ReplicaSet

_SAMPLE_COUNT = 7
_AVOIDANCE_FACTOR = 30
"""Times the excess of its responses, so that one short stall excludes no replica for long."""
_MAX_AVOIDANCE_SECONDS = 30.0
_SLOW_FACTOR = 2
_MIN_EXCESS_SECONDS = 0.1


class ResponseTimes:
    """A slow replica is asked last for a while, and then measured again. At most a minority is."""

    def __init__(self, replicas: ReplicaSet) -> None:
        self._replicas = replicas
        self._samples: defaultdict[str, deque[float]] = defaultdict(lambda: deque(maxlen=_SAMPLE_COUNT))

    def record_response(self, url: str, seconds: float) -> None:
        """`url` is compared with the median of the other replicas, so a delay of the whole store blames none."""
        self._samples[url].append(seconds)
        now, endpoints = time.monotonic(), {item.url: item for item in self._replicas.rank_endpoints()}
        used_urls = {key for key, item in endpoints.items() if max(item.slowness_end, item.penalty_end) <= now}
        medians = {key: statistics.median(self._samples[key]) for key in used_urls if self._samples[key]}
        own_seconds = medians.pop(url, 0.0)
        if len(self._samples[url]) < _SAMPLE_COUNT or not medians or 2 * (len(used_urls) - 1) <= len(endpoints):
            return
        usual_seconds = statistics.median(medians.values())
        if own_seconds > max(_SLOW_FACTOR * usual_seconds, usual_seconds + _MIN_EXCESS_SECONDS):
            avoidance_seconds = min(_MAX_AVOIDANCE_SECONDS, _AVOIDANCE_FACTOR * (own_seconds - usual_seconds))
            endpoints[url].slowness_end = now + avoidance_seconds
            self._samples[url].clear()
