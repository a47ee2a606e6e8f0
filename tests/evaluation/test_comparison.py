import numpy as np
import pytest

from volary.evaluation.blending import fit_blend
from volary.evaluation.comparison import ComparedRecords, compare_models
from volary.evaluation.ranking import compute_auprc


def draw_scores(seed, record_count=4000, separation=2.0):
    rng = np.random.default_rng(seed)
    labels = rng.random(record_count) < 0.05
    return (rng.normal(size=record_count) + separation * labels).astype(np.float32), labels


def test_metrics_of_a_worked_example():
    scores, labels = np.float32([9, 8, 7, 7, 3, 2, 1, np.nan]), np.bool_([1, 0, 1, 0, 0, 1, 0, 0])
    records = ComparedRecords(labels, np.float64([10, 0, -40, 0, 0, 50, 0, 0]), np.int32([0, 0, 1, 1, 2, 2, 2, 2]))
    metrics = compare_models({"model": scores}, records, alert_rate=3 / 8, daily_alert_count=1)["model"]
    assert metrics.auprc.value == pytest.approx((1 + 2 / 4 + 3 / 6) / 3, abs=1e-6)
    assert metrics.recall.value == pytest.approx(1.5 / 3)
    assert metrics.value_recall.value == pytest.approx((10 + 20) / 100)
    assert metrics.daily_precision.value == pytest.approx((1 + 0.5 + 0) / 3)


@pytest.mark.parametrize("alert_rate", [0, 0.25, 1])
def test_constant_scores_catch_the_alerted_share(alert_rate):
    _, labels = draw_scores(0)
    scores = {"model": np.zeros(len(labels), np.float32)}
    metrics = compare_models(scores, ComparedRecords(labels, None, None), alert_rate, 1)["model"]
    assert (metrics.recall.value, metrics.auprc.value) == pytest.approx((alert_rate, labels.mean()))


def test_interval_covers_the_true_auprc():
    expected, covered_count = compute_auprc(*draw_scores(0, 1_000_000)), 0
    for seed in range(1, 41):
        scores, labels = draw_scores(seed)
        auprc = compare_models({"model": scores}, ComparedRecords(labels, None, None), 0.01, 1)["model"].auprc
        assert auprc.value == pytest.approx(compute_auprc(scores, labels), abs=1e-6) and auprc.high - auprc.low < 0.2
        covered_count += auprc.low <= expected <= auprc.high
    assert covered_count >= 34


def test_blend_of_independent_models_beats_both():
    (first, labels), rng = draw_scores(0), np.random.default_rng(1)
    second = (100 * (rng.normal(size=len(labels)) + 2 * labels) + 5000).astype(np.float32)
    scores = fit_blend([first, second], labels, 1.0).compute_scores([first, second])
    assert compute_auprc(scores, labels) > max(compute_auprc(first, labels), compute_auprc(second, labels)) + 0.1
    assert np.mean(scores[labels] > 0) > 0.85 and np.mean(scores[~labels] > 0) < 0.2


def test_own_model_cannot_cancel_a_high_score_of_the_shared_version():
    (shared, labels), rng = draw_scores(0), np.random.default_rng(1)
    own = (rng.normal(size=len(labels)) + 2 * labels).astype(np.float32)
    blend = fit_blend([shared, own], labels, 1.0)
    threshold = np.quantile(blend.compute_scores([shared, own])[~labels], 0.99)
    assert blend.compute_scores([np.float32([5]), np.float32([-50])]) > threshold


@pytest.mark.parametrize("shared_factor", [0, -1])
def test_useless_shared_version_leaves_the_own_model(shared_factor):
    own, labels = draw_scores(0)
    components = [shared_factor * (own + draw_scores(1, separation=0)[0]), own]
    scores = fit_blend(components, labels, 1.0).compute_scores(components)
    assert compute_auprc(scores, labels) > compute_auprc(own, labels) - 0.01


@pytest.mark.parametrize(
    ("first_minute", "day_count", "stray_count"), [(0, 7, 5), (0, 7, 200), (900, 1, 0), (120, 1, 0), (1300, 3.2, 0)]
)
def test_partial_days_and_stray_records_do_not_lower_the_daily_precision(first_minute, day_count, stray_count):
    """Each whole day has 2,880 records, and 60 frauds with the highest score."""
    indices = np.arange(round(2880 * day_count))
    labels, minutes = indices % 48 == 24, first_minute + indices // 2
    minutes[:stray_count] -= 1440 * (1 + np.arange(stray_count) % 5)
    records = ComparedRecords(labels, None, *np.divmod(minutes, 1440))
    precision = compare_models({"model": np.float32(labels)}, records, 0.01, 100)["model"].daily_precision
    assert precision.value == pytest.approx(0.6, abs=0.015)
