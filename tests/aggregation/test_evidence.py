import numpy as np

from volary.aggregation.arrivals import Arrivals
from volary.aggregation.evidence import collect_evidence
from volary.aggregation.similarity import Comparison


def score_reversal(update_count, pair_cosine, own_trend_cosine, other_trend_cosine):
    """Return the score of update 0. Pairs of updates have a cosine of plus or minus `pair_cosine`."""
    ones, indices = np.ones(update_count), np.arange(update_count)
    cosines = pair_cosine * np.outer((-1) ** indices, (-1) ** indices)
    np.fill_diagonal(cosines, 1)
    trend_cosines = np.where(indices, other_trend_cosine, own_trend_cosine)
    trainers, arrivals = [f"bank{index}/trainer" for index in indices], Arrivals(1000, 100.0, ones, 0 * ones)
    return collect_evidence(Comparison(cosines, indices), trend_cosines, trainers, arrivals, ones, ones)[0].reversal[0]


def test_weak_trend_is_no_descent_where_all_cosines_are_large():
    assert score_reversal(40, 0.05, -0.08, 0.05) > 1
    assert score_reversal(40, 0.2, -0.08, 0.05) == 0
    assert score_reversal(40, 0.2, -0.08, 0.3) > 1


def test_reversal_is_stricter_only_in_small_buffers():
    small, medium, large = (score_reversal(update_count, 0.05, 0.12, 0.2) for update_count in (12, 40, 80))
    assert small > 1 > medium
    assert np.isclose(medium, large)
