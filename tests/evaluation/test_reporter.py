import time
import tracemalloc
from types import SimpleNamespace

import numpy as np
import pytest

from volary.codec.layout import Layout
from volary.evaluation.holdout import Holdout
from volary.protocol.evaluation import EvaluationReceipt, EvaluationReport
from volary.trainer.evaluation import HoldoutReporter
from volary.trainer.parameters import ArrayParameters
from volary.trainer.scoring_budget import ScoringBudget

LAYOUT = Layout([("embedding", (250_000, 8)), ("empty", (0, 3)), ("scale", ())])
VALUES = np.ones(LAYOUT.size, np.float32)


def create_reporter(state_directory):
    tensors, labels = LAYOUT.split(np.zeros(LAYOUT.size, np.float32)), np.arange(100) < 10
    reporter = HoldoutReporter(SimpleNamespace(state_directory=state_directory), ArrayParameters(tensors))
    reporter.holdout = Holdout(labels.astype(np.float32), labels, lambda features: features * tensors["scale"])
    reporter._receipt = EvaluationReceipt(None, (), 0)
    return reporter, tensors


def score_version(reporter, version):
    reporter._budget = ScoringBudget(time.monotonic())
    reporter.copy_version(version, VALUES)
    return reporter.score_due_version(LAYOUT)


def test_evaluation_allocates_one_copy_of_the_model(tmp_path):
    reporter, _ = create_reporter(tmp_path)
    assert all(score_version(reporter, version) for version in (100, 101))
    tracemalloc.start()
    try:
        assert all(score_version(reporter, version) for version in range(105, 135, 5))
        assert tracemalloc.get_traced_memory()[1] == pytest.approx(VALUES.nbytes, rel=0.25)
    finally:
        tracemalloc.stop()


def test_truncated_reference_is_replaced_and_local_work_is_kept(tmp_path):
    reporter, tensors = create_reporter(tmp_path)
    assert score_version(reporter, 100)
    (tmp_path / "references.1" / "100").write_bytes(b"")
    assert [score_version(reporter, version) for version in (101, 102, 103)] == [False, True, True]
    assert not LAYOUT.flatten(tensors).any()


def test_version_that_cannot_be_copied_is_skipped(tmp_path):
    assert not score_version(create_reporter(tmp_path / "missing")[0], 100)


def test_trainer_warns_of_a_large_fall_on_the_same_holdout(tmp_path, caplog):
    reporter, _ = create_reporter(tmp_path)
    for version, (holdout_id, auprc) in enumerate([(0, 0.5), (0, 0.6), (0, 0.55), (0, 0.1), (1, 0.1)], 1):
        reporter.check_local_fall(EvaluationReport(version, holdout_id, 100, auprc))
    assert [record.args for record in caplog.records] == [(0.6, 2, 0.1, 4)]
