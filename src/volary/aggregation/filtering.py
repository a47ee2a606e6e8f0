"""The robust half of the default rule: bounds and weights for the updates of one buffer (docs/robustness.md)."""

from typing import NamedTuple

import numpy as np

from volary.aggregation.arrivals import Arrivals, measure_arrivals
from volary.aggregation.bounds import Bounds, compute_boosts, compute_bounds, skip_bounds
from volary.aggregation.evidence import score_updates
from volary.aggregation.interface import RuleInput
from volary.aggregation.kernels import Table
from volary.aggregation.similarity import compare_updates, compute_copy_factors
from volary.aggregation.state import RuleState, encode_histories, read_histories
from volary.aggregation.trust import Weighting, compute_trusts, compute_weights, record_scores


class FilterResult(NamedTuple):
    arrivals: Arrivals
    bounds: Bounds
    weights: Table
    rejection_reasons: dict[int, str]
    state: RuleState
    """For the next version."""


def filter_updates(inputs: RuleInput, state: RuleState, record_weights: Table, is_filtering: bool) -> FilterResult:
    batch, byzantine_count = inputs.batch, inputs.byzantine_count
    histories = read_histories(state, inputs.trainers)
    arrivals = measure_arrivals(state, histories["clock"], byzantine_count)
    histories["clock"] = arrivals.clock
    boosts = compute_boosts(arrivals, record_weights)
    if is_filtering:
        bounds = compute_bounds(batch, arrivals.masses, boosts, byzantine_count)
        comparison = compare_updates(inputs, bounds)
        # A vote costs norm, or negligible updates could set the typical values and imitate others for free.
        votes = compute_trusts(histories, state.elapsed_rounds) * bounds.relative_norms / boosts
        scores = score_updates(comparison, votes, record_weights, boosts)
        record_scores(histories, scores, bounds.relative_norms, state.elapsed_rounds)
        copy_factors = compute_copy_factors(comparison, votes / arrivals.masses)
        weighting = compute_weights(compute_trusts(histories, state.elapsed_rounds), copy_factors, byzantine_count)
    else:
        bounds, weighting = skip_bounds(batch, boosts), Weighting(np.ones(batch.update_count), {})
    history_rows = encode_histories(state, histories, inputs.roster_trainers)
    state = RuleState(arrivals.clock, arrivals.round_length, state.elapsed_rounds + arrivals.round_share, history_rows)
    return FilterResult(arrivals, bounds, *weighting, state)
