import pytest

from volary.aggregation.arrivals import MAX_ROUND_SHARE
from volary.aggregation.state import RuleState, Trend
from volary.aggregation.step_size import INITIAL_GAIN, MIN_GAIN, Agreement, adjust_gain


def compute_gain_ratio(gain, persistence):
    state = RuleState(100, 40.0, gain, short_trend=Trend(mass=1.0))
    return adjust_gain(state, persistence, Agreement(0.0, 0.0), MAX_ROUND_SHARE).gain / gain


def test_depressed_gain_recovers_faster_but_does_not_pass_the_initial_gain_at_once():
    rise = compute_gain_ratio(INITIAL_GAIN, 0.5) - 1
    assert compute_gain_ratio(2 * INITIAL_GAIN, 0.5) - 1 == pytest.approx(rise)
    assert compute_gain_ratio(INITIAL_GAIN / 2, 0.5) - 1 == pytest.approx(4 * rise)
    assert MIN_GAIN * compute_gain_ratio(MIN_GAIN, 2.0) < INITIAL_GAIN / 2


def test_depressed_gain_falls_at_the_usual_rate():
    assert compute_gain_ratio(INITIAL_GAIN / 2, -0.2) == pytest.approx(compute_gain_ratio(INITIAL_GAIN, -0.2))
    assert compute_gain_ratio(INITIAL_GAIN, -0.2) < 1
