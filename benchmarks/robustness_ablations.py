"""Steps that each lack one mechanism of the filter. Select one with `step_function=robustness_ablations:NAME`."""

from unittest import mock

import numpy as np

from volary.aggregation.bounds import skip_bounds
from volary.aggregation.step import run_step


def create_step(path, replacement):
    return mock.patch(f"volary.aggregation.{path}", replacement)(run_step)


run_without_bounds = create_step("filtering.compute_bounds", lambda batch, _, boosts, __: skip_bounds(batch, boosts))
run_without_boosts = create_step("bounds.BOOST_NOISE_SHARE", 0.0)
run_without_copy_rule = create_step("filtering.compute_copy_factors", lambda _, shares: np.ones_like(shares))
run_without_opposition = create_step("evidence.score_opposition", lambda _, votes, __: np.zeros_like(votes))
run_without_alignment = create_step("evidence.score_alignment", lambda _, votes: np.zeros_like(votes))
