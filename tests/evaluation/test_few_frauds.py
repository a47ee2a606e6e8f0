"""Holdouts with very few frauds."""

import numpy as np
import pytest

from volary.evaluation.holdout_scores import round_auprc
from volary.evaluation.state import EvaluationState
from volary.evaluation.tracking import apply_reports
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.evaluation import EvaluationReport

ATTACKER_COUNT = 2
SMALL_HOLDOUTS = [(2, 1.0)] * 11 + [(2, 0.3)] * 4
"""The fraud count and AUPRC of each. The mean AUPRC is 0.81, and the median 1."""


def evaluate_holdouts(state, holdouts, holdout_id=0, earlier_auprcs=()):
    reports = {
        f"bank{index}/trainer": EvaluationReport(
            state.version + 1, holdout_id, fraud_count, auprc, None, earlier_auprcs
        )
        for index, (fraud_count, auprc) in enumerate(holdouts)
    }
    return decode_object(encode_object(apply_reports(state, reports, ATTACKER_COUNT, 0.0)), EvaluationState)


@pytest.mark.parametrize(
    ("holdouts", "expected"),
    [
        (SMALL_HOLDOUTS, True),
        ([(10**9, 1.0)] * ATTACKER_COUNT + SMALL_HOLDOUTS, True),
        ([(1, 0.5)] * ATTACKER_COUNT + [(20, 0.5)] * 5, False),
    ],
)
def test_few_frauds_are_detected_whatever_counts_attackers_claim(holdouts, expected):
    assert evaluate_holdouts(EvaluationState(), holdouts).get_status().has_few_frauds == expected


def test_larger_holdouts_give_a_new_figure_and_the_earlier_one_stays_marked():
    state = evaluate_holdouts(EvaluationState(), SMALL_HOLDOUTS)
    state = evaluate_holdouts(state, [(50, 0.6)] * len(SMALL_HOLDOUTS), 1, ((1, 0.6),))
    assert [item.has_few_frauds for item in state.versions] == [True, False]
    status = state.get_status()
    assert (status.best.version, status.best.auprc, status.has_few_frauds) == (1, 0.6, False)


@pytest.mark.parametrize("fraud_count", [1, 2, 3])
def test_rounding_keeps_the_order_and_the_bounds_of_the_auprc(fraud_count):
    exact = np.linspace(0, 1, 1001)
    rounded = np.array([round_auprc(value, fraud_count) for value in exact.tolist()])
    assert (rounded[0], rounded[-1]) == (0, 1) and np.diff(rounded).min() == 0
    assert np.abs(rounded - exact).max() <= 1 / (32 * fraud_count) + 1e-12
