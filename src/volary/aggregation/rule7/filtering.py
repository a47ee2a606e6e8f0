"""The robust half of the default rule: bounds and weights for the updates of one buffer (docs/robustness.md)."""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from volary.aggregation.arrivals import Arrivals, measure_arrivals
from volary.aggregation.bounds import Bounds, compute_boosts, compute_bounds, skip_bounds
from volary.aggregation.evidence import (
    MAX_INITIAL_SCORE,
    MAX_SCORE,
    UNMEASURED_SCORE,
    score_alignment,
    score_opposition,
    score_responses,
)
from volary.aggregation.interface import RuleInput
from volary.aggregation.kernels import Table
from volary.aggregation.response import measure_responses, submit_reference
from volary.aggregation.similarity import Comparison, compare_updates, compute_copy_factors, sketch_updates
from volary.aggregation.state import RuleState, encode_histories, read_histories
from volary.aggregation.trust import (
    INITIAL_DESCENT_ROUNDS,
    Weighting,
    compute_trusts,
    compute_votes,
    compute_weights,
    record_scores,
)


class FilterResult(NamedTuple):
    arrivals: Arrivals
    bounds: Bounds
    weights: Table
    rejection_reasons: dict[int, str]
    state: RuleState
    """For the next version."""


def filter_updates(inputs: RuleInput, state: RuleState, record_weights: Table, is_filtering: bool) -> FilterResult:
    batch = inputs.batch
    histories = read_histories(state, inputs.trainers)
    arrivals = measure_arrivals(state, histories["clock"], inputs.byzantine_count)
    boosts = compute_boosts(arrivals, record_weights)
    if is_filtering:
        bounds = compute_bounds(batch, arrivals.masses, boosts, inputs.seal.max_byzantine_count, state.typical_values)
        weighting, state = _weight_updates(inputs, state, histories, arrivals, bounds, boosts, record_weights)
    else:
        bounds, weighting = skip_bounds(batch, boosts), Weighting(np.ones(batch.update_count), {})
    histories["clock"] = arrivals.clock
    state = replace(
        state,
        clock=arrivals.clock,
        round_length=arrivals.round_length,
        elapsed_rounds=state.elapsed_rounds + arrivals.round_share,
        trainer_rows=encode_histories(state, histories, inputs.roster_trainers),
        typical_values=bounds.typical_values or state.typical_values,
    )
    return FilterResult(arrivals, bounds, *weighting, state)


def _weight_updates(
    inputs: RuleInput,
    state: RuleState,
    histories: NDArray[np.void],
    arrivals: Arrivals,
    bounds: Bounds,
    boosts: Table,
    record_weights: Table,
) -> tuple[Weighting, RuleState]:
    """Add this buffer's evidence to `histories` in place, and to the returned state."""
    comparison = compare_updates(inputs, sketch_updates(inputs, bounds), state.references)
    byzantine_count = inputs.seal.max_byzantine_count
    # Votes and scores count by norm, or negligible updates could imitate others and erase a penalty for free.
    norms = bounds.relative_norms / boosts
    spent_shares = norms / arrivals.masses
    trusted_shares = compute_trusts(histories, state.elapsed_rounds) * spent_shares
    if inputs.missing_count:
        record_scores(histories, UNMEASURED_SCORE * spent_shares, UNMEASURED_SCORE * spent_shares, state.elapsed_rounds)
        trusts = compute_trusts(histories, state.elapsed_rounds)
    else:
        influences = np.maximum(record_weights, 1.0) * boosts
        trusts, state = _score_updates(
            inputs, state, histories, arrivals, comparison, norms, record_weights, influences
        )
    copy_factors = compute_copy_factors(comparison, trusted_shares, byzantine_count)
    weighting = compute_weights(trusts, copy_factors, byzantine_count)
    if not inputs.missing_count:
        merged_votes = weighting.weights * norms * record_weights
        state = replace(
            state, references=submit_reference(comparison, state.references, histories, arrivals, merged_votes)()
        )
    return weighting, state


def _score_updates(
    inputs: RuleInput,
    state: RuleState,
    histories: NDArray[np.void],
    arrivals: Arrivals,
    comparison: Comparison,
    norms: Table,
    record_weights: Table,
    influences: Table,
) -> tuple[Table, RuleState]:
    """Return each update's trust after its scores, and `state` with new moving averages. Needs an honest majority."""
    trusts, byzantine_count = compute_trusts(histories, state.elapsed_rounds), inputs.byzantine_count
    votes, spent_shares = compute_votes(trusts, norms, byzantine_count), norms / arrivals.masses
    if state.elapsed_rounds < INITIAL_DESCENT_ROUNDS:
        opposition_scores, margin = score_opposition(
            comparison, votes, record_weights, state.agreement_margin, arrivals.round_share
        )
    else:
        opposition_scores, margin = np.full(len(votes), -MAX_SCORE), state.agreement_margin
    alignment_scores, spread = score_alignment(
        comparison, votes, influences, state.alignment_spread, arrivals.round_share
    )
    alignment_scores = np.minimum(alignment_scores * norms, MAX_SCORE)
    responses, has_response = measure_responses(comparison, histories, arrivals)
    stale_shares = inputs.staleness * arrivals.round_share / arrivals.intervals
    response_scores = score_responses(responses, has_response, stale_shares, votes, alignment_scores) * spent_shares
    direction_scores = np.maximum(alignment_scores, opposition_scores * spent_shares)
    record_scores(histories, direction_scores, response_scores, state.elapsed_rounds)

    # The first steps are the largest, so a clearly opposed update is discounted before its trainer has a penalty.
    discounts = 1 - np.maximum(2 * opposition_scores * spent_shares - MAX_INITIAL_SCORE, 0.0)
    trusts = np.minimum(compute_trusts(histories, state.elapsed_rounds), discounts)
    return trusts, replace(state, agreement_margin=margin, alignment_spread=spread)
