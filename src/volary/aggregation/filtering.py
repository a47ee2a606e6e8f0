"""The robust half of the default rule: bounds and weights for the updates of one buffer (docs/aggregation.md)."""

from typing import NamedTuple

import msgspec
import numpy as np

from volary.aggregation.arrivals import Arrivals, measure_arrivals
from volary.aggregation.bounds import Bounds, compute_bounds, skip_bounds
from volary.aggregation.evidence import LONG_TREND_ROUNDS, collect_evidence, compute_cosines
from volary.aggregation.interface import RuleInput
from volary.aggregation.kernels import DEFAULT_SKETCH_WIDTH, Table, UpdateBatch
from volary.aggregation.similarity import Comparison
from volary.aggregation.state import RuleState, read_histories, write_histories
from volary.aggregation.trend import TREND_SEED, TREND_WIDTH, advance_trend, read_trend
from volary.aggregation.trust import Weighting, compute_prior_weights, compute_weights, record_evidence


class FilterResult(NamedTuple):
    arrivals: Arrivals
    bounds: Bounds
    weights: Table
    rejection_reasons: dict[int, str]
    delta_cosines: Table
    """The cosine of each bounded update with the parent's delta."""
    state: RuleState
    """For the next version. Only `learning_rate` is left to the caller."""


def filter_updates(inputs: RuleInput, state: RuleState, record_weights: Table, is_filtering: bool) -> FilterResult:
    batch, byzantine_count = inputs.batch, inputs.byzantine_count
    histories = read_histories(state, inputs.trainers)
    arrivals = measure_arrivals(state, histories["clock"], byzantine_count)
    norm_credits = histories["norm_credit"].astype(np.float64)
    if is_filtering:
        bounds = compute_bounds(batch, arrivals, norm_credits, byzantine_count)
    else:
        bounds = skip_bounds(batch, arrivals, norm_credits)
    histories["clock"], histories["norm_credit"] = arrivals.clock, bounds.norm_credits

    seeds, widths = [inputs.seal.seed, TREND_SEED], [DEFAULT_SKETCH_WIDTH, TREND_WIDTH]
    is_trained = ~batch.layout.is_state
    sketches, trend_sketches = batch.compute_sketches(seeds, bounds.scales * is_trained, bounds.limits, widths)
    delta, trend_delta = UpdateBatch(batch.layout, [inputs.parent_delta]).compute_sketches(
        seeds, is_trained, width=widths
    )
    long_trend = advance_trend(state.long_trend, trend_delta, arrivals.round_share, LONG_TREND_ROUNDS)
    weighting = Weighting(np.ones(batch.update_count), {})
    if is_filtering:
        voters = inputs.select_voters()
        comparison = Comparison(compute_cosines(sketches, sketches.select_rows(voters)), voters)
        trend_cosines = compute_cosines(trend_sketches, read_trend(long_trend, trend_sketches))[:, 0]
        prior_weights, norms = compute_prior_weights(histories), bounds.relative_norms
        scores, copy_factors = collect_evidence(
            comparison, trend_cosines, inputs.trainers, arrivals, prior_weights, norms
        )
        evidence = record_evidence(histories, scores, arrivals, norms, state.coherence)
        weighting = compute_weights(histories, evidence.similarity, copy_factors, byzantine_count)

    state = msgspec.structs.replace(
        write_histories(state, histories, inputs.roster_trainers),
        clock=arrivals.clock,
        round_length=arrivals.round_length,
        elapsed_rounds=state.elapsed_rounds + arrivals.round_share,
        long_trend=long_trend,
    )
    return FilterResult(arrivals, bounds, *weighting, compute_cosines(sketches, delta)[:, 0], state)
