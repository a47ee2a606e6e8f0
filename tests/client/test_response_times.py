from types import SimpleNamespace

import pytest

from volary.client import failover, response_times
from volary.client.failover import ReplicaSet
from volary.client.response_times import ResponseTimes


@pytest.mark.parametrize(
    ("seconds", "expected_seconds"),
    [
        ([0.1, 0.1, 0.1, 0.1, 0.6], [0, 0, 0, 0, 15]),
        ([0.1, 0.1, 0.1, 0.1, 9.0], [0, 0, 0, 0, 30]),
        ([0.01, 0.01, 0.01, 0.01, 0.1], [0, 0, 0, 0, 0]),
        ([2.0, 2.0, 2.0, 2.0, 3.0], [0, 0, 0, 0, 0]),
        ([0.0, 1.0, 1.0, 1.0, 1.0], [0, 0, 0, 0, 0]),
        ([0.1, 0.1, 9.0, 9.0, 9.0], [0, 0, 0, 0, 0]),
        ([0.1, 1.0, 9.0], [0, 0, 30]),
        ([0.1, 9.0], [0, 0]),
    ],
)
def test_only_a_clearly_slower_minority_is_avoided(monkeypatch, seconds, expected_seconds):
    for module in (failover, response_times):
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: 0.0))
    replicas = ReplicaSet(map(str, range(len(seconds))))
    times = ResponseTimes(replicas)
    for _ in range(50):
        for index, value in enumerate(seconds):
            times.record_response(str(index), value)
    endpoints = sorted(replicas.rank_endpoints(), key=lambda endpoint: endpoint.url)
    assert [endpoint.slowness_end for endpoint in endpoints] == pytest.approx(expected_seconds)
