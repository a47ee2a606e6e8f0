"""Steps that each lack one mechanism of the filter. Select one with `step_function=robustness_ablations:NAME`."""

from unittest import mock

import numpy as np

from volary.aggregation.bounds import skip_bounds
from volary.aggregation.step import run_step


def create_step(path, replacement):
    return mock.patch(f"volary.aggregation.{path}", replacement)(run_step)


def skip_direction_score(comparison, votes, *_):
    return np.full_like(votes, -1.0), 0.0


run_without_bounds = create_step("filtering.compute_bounds", lambda batch, _, boosts, *__: skip_bounds(batch, boosts))
run_without_boosts = create_step("bounds.BOOST_NOISE_SHARE", 0.0)
run_without_copy_rule = create_step("filtering.compute_copy_factors", lambda _, shares, __: np.ones_like(shares))
run_without_rare_entry_bound = create_step("default_rule.bound_rare_entries", lambda *_: None)
run_without_opposition = create_step("filtering.score_opposition", skip_direction_score)
run_without_alignment = create_step("filtering.score_alignment", skip_direction_score)
run_without_response = create_step("filtering.score_responses", lambda responses, *_: np.zeros_like(responses))
