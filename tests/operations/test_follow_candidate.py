import pytest

from volary.operations.following import select_candidate
from volary.protocol.evaluation import VersionQuality

QUALITIES = [
    VersionQuality(version, 0.0, 0.5, 9, baseline_version=baseline_version, change=change)
    for version, baseline_version, change in [(12, 10, -0.001), (14, 10, -0.02), (16, None, None), (18, 3, 0.1)]
]


@pytest.mark.parametrize(
    ("tolerance", "oldest_version", "expected"), [(0, 0, 10), (0.005, 0, 12), (0.05, 0, 14), (0.005, 13, 10)]
)
def test_candidate_is_retained_and_was_measured_near_the_best_version(tolerance, oldest_version, expected):
    assert select_candidate(10, QUALITIES, oldest_version, tolerance) == expected
