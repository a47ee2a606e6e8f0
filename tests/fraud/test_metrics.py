import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from volary.evaluation.ranking import compute_auprc, rank_scores
from volary.fraud.evaluation.metrics import compute_metrics
from volary.fraud.input.dataset import allocate_dataset
from volary.fraud.input.schema import FeatureSchema
from volary.protocol.errors import InputError

SCORES = st.lists(st.sampled_from([np.nan, -np.inf, -1, 0, 0.5, 2, np.inf]), min_size=1, max_size=20)


@settings(derandomize=True, deadline=None, database=None)
@given(SCORES, SCORES, st.sampled_from([0, 0.1, 0.25, 0.5]))
def test_metrics_match_a_sweep_over_thresholds(fraud_scores, legitimate_scores, false_positive_rate):
    scores = np.array(fraud_scores + legitimate_scores, np.float32)
    labels = np.arange(len(scores)) < len(fraud_scores)
    ranking = rank_scores(scores, labels)
    scores[np.isnan(scores)] = -np.inf
    expected_auprc = expected_recall = 0
    for threshold in set(scores):
        expected_auprc += np.mean(scores[labels] == threshold) * np.mean(labels[scores >= threshold])
        if np.mean(scores[~labels] >= threshold) <= false_positive_rate:
            expected_recall = max(expected_recall, np.mean(scores[labels] >= threshold))
    assert ranking.compute_auprc() == pytest.approx(expected_auprc)
    threshold = ranking.find_threshold(false_positive_rate)
    assert np.mean(scores[labels] > threshold) == pytest.approx(expected_recall)


@pytest.mark.parametrize("score", [-1, 1, np.nan])
def test_constant_model_scores_at_chance(score):
    dataset = allocate_dataset(FeatureSchema(numeric_columns=("amount",)), 200)
    dataset.labels[:4] = True
    metrics = compute_metrics(np.full(200, score, np.float32), dataset)
    assert (metrics.auprc, metrics.balanced_accuracy, metrics.recall) == (0.02, 0.5, 0)


def test_recall_is_reported_per_pattern():
    dataset = allocate_dataset(FeatureSchema(numeric_columns=("amount",)), 6)
    dataset.labels[:4], dataset.patterns[:4] = True, [3, 3, 7, 7]
    metrics = compute_metrics(np.array([2, 2, 2, -2, 0, 0], np.float32), dataset)
    assert (metrics.pattern_recalls, metrics.balanced_accuracy) == ({3: 1, 7: 0.5}, 0.875)


def test_one_class_is_refused():
    with pytest.raises(InputError, match="0 fraud rows"):
        compute_auprc(np.zeros(3, np.float32), np.zeros(3, bool))
