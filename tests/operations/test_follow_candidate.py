from pathlib import Path

import pytest

from volary.operations.following import find_confirmed_best, select_candidate, select_expired_models
from volary.protocol.evaluation import Alarm, AlarmKind, EvaluationStatus, VersionQuality

CHANGES = [(12, 10, -0.005), (14, 10, -0.02), (16, None, None), (18, 3, 0.1), (20, 10, 0), (22, 10, 0), (24, 10, 0)]
QUALITIES = [
    VersionQuality(version, 0.0, 0.5, 9, baseline_version=best, change=value) for version, best, value in CHANGES
]


@pytest.mark.parametrize(
    ("figure_count", "oldest_version", "expected"), [(2, 0, 10), (6, 0, 12), (6, 13, 10), (7, 0, 20)]
)
def test_candidate_is_retained_near_the_best_version_and_two_evaluations_old(figure_count, oldest_version, expected):
    assert select_candidate(10, EvaluationStatus(tuple(QUALITIES[:figure_count])), oldest_version) == expected


@pytest.mark.parametrize(("end_version", "expected"), [(20, 20), (22, 10)])
def test_candidate_does_not_precede_the_end_of_an_alarm(end_version, expected):
    evaluation = EvaluationStatus(tuple(QUALITIES), alarms=(Alarm(AlarmKind.BACKDOOR, 14, 0.0, end_version),))
    assert select_candidate(10, evaluation, 0) == expected


def test_history_keeps_the_recent_models_and_the_last_of_each_day():
    paths = [Path(f"202701{day:02}T{hour:02}0000Z-version-1.safetensors") for day in (1, 2, 3) for hour in range(20)]
    assert select_expired_models(paths, None) == paths[:19] + paths[20:36]
    assert select_expired_models(paths, 2) == paths[:-2]


@pytest.mark.parametrize(
    ("baseline_versions", "best_version", "oldest_version", "expected"),
    [
        ([None], 1, 0, None),
        ([None, 1], 1, 0, None),
        ([None, 1, 1], 1, 3, 1),
        ([None, 1, 2, 3], 4, 0, 2),
        ([None, 1, 1, 3], 3, 0, 1),
        ([None, 1, 1, 3], 3, 2, None),
    ],
)
def test_best_version_needs_two_later_evaluations(baseline_versions, best_version, oldest_version, expected):
    versions = (
        VersionQuality(index + 1, 0.0, 0.5, 9, baseline_version=best) for index, best in enumerate(baseline_versions)
    )
    assert find_confirmed_best(best_version, EvaluationStatus(tuple(versions)), oldest_version) == expected
