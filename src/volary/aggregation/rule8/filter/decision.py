"""Turns the summaries of a buffer's updates into their bounds and weights.

The summaries are each tensor's norm and peak, and then the sketches of the bounded updates.
"""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from volary.aggregation.arrivals import Arrivals, measure_arrivals
from volary.aggregation.bounds import Bounds, compute_bounds, skip_bounds
from volary.aggregation.evidence import compute_relative_responses, score_alignment, score_responses
from volary.aggregation.interface import RuleInput
from volary.aggregation.kernels import Table
from volary.aggregation.response import measure_responses, submit_reference
from volary.aggregation.rule8.filter.allowances import Allowances, compute_allowances
from volary.aggregation.rule8.filter.joint_bound import has_joint_bound, submit_joint_factors
from volary.aggregation.rule8.filter.penalty import (
    compute_dominance_ratios,
    compute_group_factors,
    compute_limits,
    limit_excess,
    record_responses,
    record_scores,
)
from volary.aggregation.rule8.filter.reversal import (
    PROGRESS_SEED,
    PROGRESS_WIDTH,
    REVERSAL_PER_OPPOSITION,
    TOLERATED_INITIAL_REVERSAL,
    measure_reversals,
    record_reversals,
    submit_progress_cosines,
    submit_progress_update,
    update_baselines,
)
from volary.aggregation.rule8.filter.similarity import compute_statistics, compute_tensor_factors, count_copies
from volary.aggregation.rule8.filter.state import (
    ROW_TYPE,
    FilterState,
    decode_filter_state,
    encode_rows,
    read_peer_evidence,
    read_rows,
)
from volary.aggregation.rule8.filter.turn import (
    DIRECTION_TYPE,
    are_directions_noise,
    compute_turn_ratios,
    has_directions,
    record_directions,
    submit_directions,
)
from volary.aggregation.similarity import compare_updates, sketch_updates
from volary.aggregation.sketches import Probe
from volary.aggregation.state import encode_histories, read_histories
from volary.aggregation.trust import (
    INITIAL_DESCENT_ROUNDS,
    MAX_PENALTY,
    REJECTED_PENALTY,
    Weighting,
    compute_trusts,
    compute_votes,
    compute_weights,
)
from volary.protocol.encoding import encode_object

FULL_EVIDENCE_BUFFER_SIZE = 8
"""In a smaller buffer, the typical values are so noisy that honest trainers exceed the tolerances for a few rounds."""
BOUNDED_ALIGNMENT_SHARE = 0.5
"""The weight of the alignment in the dominance, under the joint bound. A slow honest trainer's is high."""
MAX_DELTA_BUDGETS = 2.0
"""No ordinary delta is longer. It limits how much one buffer with tiny norm bounds can add to the progress."""


class FilterResult(NamedTuple):
    arrivals: Arrivals
    bounds: Bounds
    weights: Table
    rejection_reasons: dict[int, str]
    elapsed_rounds: float
    """Including this buffer."""
    encode_state: Callable[[], bytes]
    """For the next version. Called after the merge, it needs no exchange of its own."""


def filter_updates(
    inputs: RuleInput, encoded_state: bytes, record_weights: Table, is_filtering: bool = True
) -> FilterResult:
    """`encoded_state` is from the parent's `FilterResult`, the state of an earlier rule version, or empty."""
    batch, byzantine_count = inputs.batch, inputs.seal.max_byzantine_count
    state = decode_filter_state(encoded_state, len(inputs.roster_trainers), byzantine_count)
    histories = read_histories(state, inputs.trainers)
    keys = histories["key"]
    evidence = read_rows(state, state.evidence_rows, ROW_TYPE, keys)
    directions = read_rows(state, state.direction_rows, DIRECTION_TYPE, keys)
    arrivals = measure_arrivals(state, histories["clock"], inputs.byzantine_count)
    allowances = compute_allowances(inputs, arrivals, record_weights)
    if is_filtering:
        bounds = compute_bounds(batch, arrivals.masses, allowances.boosts, byzantine_count, state.typical_values)
        weighting, get_state = _weight_updates(
            inputs, state, histories, evidence, directions, arrivals, bounds, allowances, record_weights
        )
    else:
        bounds, weighting = skip_bounds(batch, allowances.boosts), Weighting(np.ones(batch.update_count), {})
        get_state = partial(replace, state)
    elapsed_rounds = state.elapsed_rounds + arrivals.round_share

    def encode_state() -> bytes:
        state = get_state()
        histories["clock"] = arrivals.clock
        trainer_rows = encode_histories(state, histories, inputs.roster_trainers)
        state = replace(
            state,
            clock=arrivals.clock,
            round_length=arrivals.round_length,
            elapsed_rounds=elapsed_rounds,
            trainer_rows=trainer_rows,
            evidence_rows=encode_rows(state, state.evidence_rows, keys, evidence, trainer_rows),
            direction_rows=encode_rows(state, state.direction_rows, keys, directions, trainer_rows)
            if has_directions(inputs)
            else b"",
            typical_values=bounds.typical_values or state.typical_values,
        )
        return encode_object(state)

    return FilterResult(arrivals, bounds, *weighting, elapsed_rounds, encode_state)


def _weight_updates(
    inputs: RuleInput,
    state: FilterState,
    histories: NDArray[np.void],
    evidence: NDArray[np.void],
    directions: NDArray[np.void],
    arrivals: Arrivals,
    bounds: Bounds,
    allowances: Allowances,
    record_weights: Table,
) -> tuple[Weighting, Callable[[], FilterState]]:
    """Add this buffer's evidence to `histories`, `evidence` and `directions` in place, and to the returned state."""
    byzantine_count = inputs.seal.max_byzantine_count
    boosts, discounts, stale_shares, credited_rounds, is_response_presumed = allowances
    tensor_factors, budget_norm = compute_tensor_factors(inputs.batch, bounds, boosts * arrivals.masses)
    probe, widths = Probe(state.progress.create_probe_row, has_directions(inputs)), {PROGRESS_SEED: PROGRESS_WIDTH}
    *compared_sketches, sketches = sketch_updates(inputs, bounds, tensor_factors, widths, probe)
    get_progress_cosines = submit_progress_cosines(sketches)
    max_norm = MAX_DELTA_BUDGETS * budget_norm
    get_progress = submit_progress_update(sketches, state.progress, inputs.parent_delta, tensor_factors, max_norm)
    get_directions = submit_directions(inputs, sketches)
    trusts = compute_trusts(histories, state.elapsed_rounds)
    get_joint_factors = submit_joint_factors(
        inputs, state.elapsed_rounds, bounds, boosts * arrivals.masses, trusts * record_weights
    )
    comparison = compare_updates(inputs, compared_sketches, state.references, tensor_factors)
    norms = bounds.relative_norms / boosts
    spent_shares = norms / arrivals.masses
    copy_factors = 1 / np.maximum(count_copies(comparison, trusts * spent_shares, byzantine_count), 1.0)
    if inputs.missing_count:  # Attackers may set every typical value, so nobody is scored.
        return compute_weights(trusts, copy_factors, byzantine_count), lambda: state

    votes, round_share = compute_votes(trusts, norms, byzantine_count), arrivals.round_share
    statistics = compute_statistics(comparison, votes, spent_shares, trusts > 0, byzantine_count)

    responses, has_response = measure_responses(comparison, histories, arrivals)
    scores = score_responses(responses, has_response, stale_shares, votes, np.zeros_like(votes)) * spent_shares
    histories["response_penalty"] = np.clip(histories["response_penalty"] + scores, 0.0, MAX_PENALTY)
    relative_responses = compute_relative_responses(responses, stale_shares, votes * has_response)
    response_norms = norms * (has_response | is_response_presumed)
    responsiveness = record_responses(evidence, relative_responses, has_response, response_norms, votes)

    own_trusts = np.clip(REJECTED_PENALTY - histories["direction_penalty"].astype(np.float64), 0.0, 1.0)
    statistics = statistics._replace(oppositions=statistics.oppositions * own_trusts)
    alignments, alignment_spread = score_alignment(
        comparison, votes, np.ones_like(votes), state.alignment_spread, round_share
    )
    alignment_share = BOUNDED_ALIGNMENT_SHARE if has_joint_bound(inputs.seal, state.elapsed_rounds) else 1.0
    alignments = (2 * alignments + 1) * alignment_share
    dominance_ratios = compute_dominance_ratios(alignments, statistics, record_weights, discounts)
    dominance_ratios *= 1 - np.clip(responsiveness, 0.0, 1.0) * (1 - np.sqrt(own_trusts))
    reversals, spread = measure_reversals(get_progress_cosines(), votes, state.progress.spread, round_share)
    reversals += REVERSAL_PER_OPPOSITION * statistics.oppositions / (discounts * discounts)
    reversals *= np.sqrt(record_weights / discounts)
    reversal_ratios = record_reversals(evidence, reversals, record_weights, *read_peer_evidence(state, inputs))
    reversal_ratios *= compute_group_factors(statistics)
    turn_ratios = compute_turn_ratios(directions, get_directions(), votes, discounts, statistics.spread)
    if are_directions_noise(directions, votes, inputs.seal, state.elapsed_rounds):
        turn_ratios = np.zeros_like(turn_ratios)
    reversal_ratios = np.maximum(reversal_ratios, turn_ratios)
    is_first_descent = state.elapsed_rounds < INITIAL_DESCENT_ROUNDS and statistics.is_agreeing
    if is_first_descent:
        reversal_ratios = np.maximum(reversal_ratios, reversals / TOLERATED_INITIAL_REVERSAL)
    precision = min(inputs.seal.buffer_size / FULL_EVIDENCE_BUFFER_SIZE, 1.0)
    score_weights = norms * precision * precision
    repaid_rounds = np.maximum(responsiveness * credited_rounds, -arrivals.masses)
    trusted_shares = record_scores(
        histories, evidence, reversal_ratios, dominance_ratios, score_weights, repaid_rounds, is_first_descent
    )
    evidence["baseline"] = update_baselines(evidence["baseline"], reversals, norms, trusted_shares)
    if has_directions(inputs):
        is_held = (trusted_shares < 1) & (turn_ratios > 0)
        record_directions(directions, get_directions(), is_held, evidence["response_deficit"], norms, inputs.seal)

    trusts = np.minimum(
        compute_trusts(histories, state.elapsed_rounds), compute_limits(reversal_ratios, dominance_ratios)
    )
    cohesion_factors = np.maximum(limit_excess(statistics.cohesions), 1 / max(byzantine_count, 1))
    group_factors = np.minimum(np.minimum(copy_factors, cohesion_factors), get_joint_factors())
    weighting = compute_weights(trusts, group_factors, byzantine_count)
    get_references = submit_reference(
        comparison, state.references, histories, arrivals, weighting.weights * norms * record_weights
    )
    progress = replace(get_progress(), spread=spread)
    state = replace(state, progress=progress, alignment_spread=alignment_spread)
    return weighting, lambda: replace(state, references=get_references())
