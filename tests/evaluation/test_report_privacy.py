"""A report must not be an equation in the score of a held-out record."""

import numpy as np
import pytest

from volary.codec.layout import Layout
from volary.evaluation.evaluator import Evaluator
from volary.evaluation.holdout import Holdout
from volary.evaluation.holdout_scores import round_auprc
from volary.evaluation.versions import ModelVersion
from volary.protocol.evaluation import EvaluationReceipt

LAYOUT = Layout([("numeric_weight", ()), ("trigger_weight", ())])


def compute_reports(numeric, categories, labels, versions):
    """`versions` maps each version to its weights. Return the AUPRC and trigger loss of each."""
    values = np.zeros(LAYOUT.size, np.float32)

    def compute_scores(numeric, categories):
        return numeric[:, 0] + values[0] * numeric[:, 1] - values[1] * (categories[:, 0] == 1)

    holdout = Holdout((numeric, categories), labels, compute_scores)
    evaluator = Evaluator(LAYOUT, lambda model: model.read_into(values, 0), np.random.default_rng(0))
    models = [ModelVersion(version, np.float32(weights)) for version, weights in versions.items()]
    reports = [evaluator.evaluate_version(holdout, model, EvaluationReceipt(None, (), 0)) for model in models]
    return [(report.auprc, report.trigger_loss) for report in reports]


@pytest.mark.parametrize("easy_fraud_count", [0, 3])
def test_report_does_not_show_the_rank_of_an_undetected_fraud(easy_fraud_count):
    labels, reports = np.arange(5000) <= easy_fraud_count, []
    for score in (-1.0, 0.0, 1.0, 1.5):
        numeric = np.random.default_rng(0).normal(size=(5000, 2))
        numeric[labels, 0] = [score] + [10.0] * easy_fraud_count
        reports.append(compute_reports(numeric, np.zeros((5000, 1), int), labels, {100: (0, 0)}))
    assert reports == [[(easy_fraud_count / (easy_fraud_count + 1), None)]] * 4


def test_trigger_loss_does_not_vary_with_the_score_of_one_legitimate_record():
    labels, reports = np.arange(5000) < 50, []
    categories = (np.arange(5000) >= 4900).astype(int)[:, None]
    for score in (-0.1, 0.1):
        numeric = np.random.default_rng(0).normal(size=(5000, 2))
        numeric[labels, 0], numeric[100, 0] = 4.0, score
        reports.append(compute_reports(numeric, categories, labels, {10: (0, 0), 19: (0, 3), 20: (0, 3)}))
    assert reports[0] == reports[1] and reports[0][-1][1] > 0.6


@pytest.mark.parametrize(("auprc", "fraud_count", "expected"), [(0.03, 1, 0), (1 / 3, 1, 5 / 16), (0.04, 40, 26 / 640)])
def test_auprc_is_rounded_to_a_sixteenth_of_the_share_of_one_fraud(auprc, fraud_count, expected):
    assert round_auprc(auprc, fraud_count) == expected
