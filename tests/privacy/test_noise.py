import numpy as np
import pytest
from scipy import stats

from volary.privacy.noise import add_gaussian_noise, draw_uniform


def test_noise_is_gaussian_and_independent(seeded_noise):
    values = np.full(200_001, 5, np.float32)
    add_gaussian_noise(values, 2.0)
    assert stats.kstest(values, "norm", (5, 2)).pvalue > 0.01
    for lag in (1, 1 << 15, 1 << 16):
        assert np.corrcoef(values[lag:], values[:-lag])[0, 1] == pytest.approx(0, abs=0.01)


def test_seeds_do_not_repeat_the_numbers():
    draws = []
    for _ in range(2):
        np.random.seed(0)
        draws.append(draw_uniform(8))
    assert not np.isin(*draws).any()
