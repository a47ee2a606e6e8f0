"""Turns the summaries of a buffer's updates into their bounds and weights.

The summaries are each tensor's norm and peak, and then the sketches of the bounded updates.
"""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from volary.aggregation.arrivals import Arrivals, measure_arrivals
from volary.aggregation.bounds import Bounds, compute_boosts, compute_bounds, skip_bounds
from volary.aggregation.evidence import score_alignment, score_responses
from volary.aggregation.interface import RuleInput
from volary.aggregation.kernels import Table
from volary.aggregation.response import add_reference, measure_responses
from volary.aggregation.rule8.filter.conflict import record_conflicts
from volary.aggregation.rule8.filter.limits import compute_alignment_factors, compute_cohesion_factors
from volary.aggregation.rule8.filter.persistence import compute_persistence_factors, record_persistence
from volary.aggregation.rule8.filter.similarity import compare_balanced_updates, compute_statistics, count_copies
from volary.aggregation.rule8.filter.state import FilterState, decode_filter_state, encode_persistence, read_persistence
from volary.aggregation.state import encode_histories, read_histories
from volary.aggregation.trust import MAX_PENALTY, Weighting, compute_trusts, compute_votes, compute_weights
from volary.protocol.encoding import encode_object


class FilterResult(NamedTuple):
    arrivals: Arrivals
    bounds: Bounds
    weights: Table
    rejection_reasons: dict[int, str]
    elapsed_rounds: float
    """Including this buffer."""
    state: bytes
    """For the next version."""


def filter_updates(
    inputs: RuleInput, encoded_state: bytes, record_weights: Table, is_filtering: bool = True
) -> FilterResult:
    """`encoded_state` is the parent's `FilterResult.state`, the state of an earlier rule version, or empty."""
    batch, byzantine_count = inputs.batch, inputs.seal.max_byzantine_count
    state = decode_filter_state(encoded_state, len(inputs.roster_trainers), byzantine_count)
    histories = read_histories(state, inputs.trainers)
    persistence = read_persistence(state, histories["key"])
    arrivals = measure_arrivals(state, histories["clock"], inputs.byzantine_count)
    boosts = compute_boosts(arrivals, record_weights)
    if is_filtering:
        bounds = compute_bounds(batch, arrivals.masses, boosts, byzantine_count, state.typical_values)
        weighting, state = _weight_updates(
            inputs, state, histories, persistence, arrivals, bounds, boosts, record_weights
        )
    else:
        bounds, weighting = skip_bounds(batch, boosts), Weighting(np.ones(batch.update_count), {})
    histories["clock"] = arrivals.clock
    trainer_rows = encode_histories(state, histories, inputs.roster_trainers)
    state = replace(
        state,
        clock=arrivals.clock,
        round_length=arrivals.round_length,
        elapsed_rounds=state.elapsed_rounds + arrivals.round_share,
        trainer_rows=trainer_rows,
        persistence_rows=encode_persistence(state, histories["key"], persistence, trainer_rows),
        typical_values=bounds.typical_values or state.typical_values,
    )
    return FilterResult(arrivals, bounds, *weighting, state.elapsed_rounds, encode_object(state))


def _weight_updates(
    inputs: RuleInput,
    state: FilterState,
    histories: NDArray[np.void],
    persistence: NDArray[np.uint16],
    arrivals: Arrivals,
    bounds: Bounds,
    boosts: Table,
    record_weights: Table,
) -> tuple[Weighting, FilterState]:
    """Add this buffer's evidence to `histories` and `persistence` in place, and to the returned state."""
    byzantine_count = inputs.seal.max_byzantine_count
    comparison = compare_balanced_updates(inputs, bounds, boosts * arrivals.masses, state.references)
    norms = bounds.relative_norms / boosts
    spent_shares = norms / arrivals.masses
    trusts = compute_trusts(histories, state.elapsed_rounds)
    copy_factors = 1 / np.maximum(count_copies(comparison, trusts * spent_shares, byzantine_count), 1.0)
    if inputs.missing_count:  # Attackers may set every typical value, so nobody is scored.
        limits = [copy_factors, compute_persistence_factors(persistence)]
        return compute_weights(trusts, np.min(limits, axis=0), byzantine_count), state

    votes = compute_votes(trusts, norms, byzantine_count)
    statistics = compute_statistics(comparison, votes, spent_shares, trusts > 0, byzantine_count)
    record_conflicts(histories, statistics, norms, state.elapsed_rounds)

    responses, has_response = measure_responses(comparison, histories, arrivals)
    stale_shares = inputs.staleness * arrivals.round_share / arrivals.intervals
    scores = score_responses(responses, has_response, stale_shares, votes, np.zeros_like(votes)) * spent_shares
    histories["response_penalty"] = np.clip(histories["response_penalty"] + scores, 0.0, MAX_PENALTY)

    influences = np.maximum(record_weights, 1.0) * boosts
    alignments, spread = score_alignment(comparison, votes, influences, state.alignment_spread, arrivals.round_share)
    alignment_ratios = 2 * alignments + 1
    oppositions = statistics.oppositions / np.sqrt(boosts)
    record_persistence(persistence, oppositions, alignment_ratios, norms, arrivals.intervals)
    limits = [
        copy_factors,
        compute_cohesion_factors(statistics, byzantine_count),
        compute_alignment_factors(alignment_ratios),
        compute_persistence_factors(persistence),
    ]
    weighting = compute_weights(
        compute_trusts(histories, state.elapsed_rounds), np.min(limits, axis=0), byzantine_count
    )
    merged_votes = weighting.weights * norms * record_weights
    references = add_reference(comparison, state.references, histories, arrivals, merged_votes)
    return weighting, replace(state, references=references, alignment_spread=spread)
