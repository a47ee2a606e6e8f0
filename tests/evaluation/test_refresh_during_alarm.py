"""Holdouts that change while the model is ruined, at banks whose AUPRC differs widely."""

import shutil

import numpy as np
import pytest

from tests.evaluation.test_continuity import BETTER, Consortium, list_alarms
from volary.evaluation.holdout import Holdout
from volary.protocol.evaluation import AlarmKind

USELESS = (0.0, 0.0)
SEPARATIONS = [4.0, 4.0, 3.0, 1.2, 1.2]


def refresh_holdout(bank, separation):
    labels = np.arange(3000) % 10 == 0
    numeric = bank.rng.normal(size=(3000, 2)) + np.outer(labels, (separation, 0))
    bank.holdout = Holdout((numeric, np.zeros((3000, 1), int)), labels, bank.compute_scores)


def start_long_alarm(tmp_path, evaluation_count):
    consortium = Consortium(tmp_path)
    for bank, separation in zip(consortium.banks, SEPARATIONS, strict=True):
        refresh_holdout(bank, separation)
    best = consortium.evaluate_versions(BETTER, 4).best
    consortium.evaluate_versions(USELESS, 4)
    consortium.version *= 3
    assert list_alarms(consortium.evaluate_versions(USELESS, evaluation_count)) == [AlarmKind.REGRESSION]
    return consortium, best


@pytest.mark.parametrize(
    ("lost_state_indices", "is_rolled_back"), [((), False), ((), True), ((3, 4), False), (range(5), True)]
)
def test_alarm_ends_with_the_harm_and_returns_with_it(tmp_path, lost_state_indices, is_rolled_back):
    consortium, best = start_long_alarm(tmp_path, 2 if lost_state_indices else 130)
    for index, (bank, separation) in enumerate(zip(consortium.banks, SEPARATIONS, strict=True)):
        refresh_holdout(bank, separation)
        if index in lost_state_indices:
            for name in ("references.1", "best.1"):
                shutil.rmtree(bank.directory / name)
            bank.restart()
    assert list_alarms(consortium.evaluate_versions(USELESS, 4)) == [AlarmKind.REGRESSION]
    if is_rolled_back:
        consortium.roll_back(best.version)
    status = consortium.evaluate_versions(BETTER, 6)
    assert not list_alarms(status) and (status.best.version, status.versions[-1].change) == (best.version, 0)
    assert list_alarms(consortium.evaluate_versions(USELESS, 4)) == [AlarmKind.REGRESSION]
