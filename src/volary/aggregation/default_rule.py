"""The default rule: bounds, trust, a merge per coordinate, and step-size control (docs/aggregation.md)."""

from dataclasses import dataclass

import msgspec
import numpy as np

from volary.aggregation.arrivals import Arrivals, measure_arrivals
from volary.aggregation.bounds import Bounds, compute_bounds, skip_bounds
from volary.aggregation.evidence import LONG_TREND_ROUNDS, collect_evidence, compute_cosines
from volary.aggregation.interface import RuleInput, RuleOutput
from volary.aggregation.kernels import DEFAULT_SKETCH_WIDTH, Sketches
from volary.aggregation.merging import merge_updates
from volary.aggregation.model_state import merge_model_state
from volary.aggregation.momentum import apply_momentum
from volary.aggregation.record_weights import compute_record_weights
from volary.aggregation.similarity import Comparison
from volary.aggregation.spectrum import flatten_spectra
from volary.aggregation.state import RuleState, decode_state, encode_state, read_histories
from volary.aggregation.step_size import MAX_LEARNING_RATE
from volary.aggregation.trend import TREND_SEED, TREND_WIDTH, advance_trend, read_trend, sketch_delta
from volary.aggregation.trust import Weighting, compute_prior_weights, compute_weights, record_evidence
from volary.codec.sparse import encode_delta


@dataclass(frozen=True)
class DefaultRule:
    is_filtering: bool = True
    """False drops the bounds and the weights. That measures their cost, and gives no protection against attackers."""

    def aggregate_updates(self, inputs: RuleInput) -> RuleOutput:
        batch, byzantine_count = inputs.batch, inputs.byzantine_count
        state = decode_state(inputs.state, len(inputs.roster_trainers), MAX_LEARNING_RATE)
        histories = read_histories(state, inputs.trainers)
        arrivals = measure_arrivals(state, histories["clock"], byzantine_count)
        norm_credits = histories["norm_credit"].astype(np.float64)
        if self.is_filtering:
            bounds = compute_bounds(batch, arrivals, norm_credits, byzantine_count)
        else:
            bounds = skip_bounds(batch, arrivals, norm_credits)
        histories["clock"], histories["norm_credit"] = arrivals.clock, bounds.norm_credits
        comparison, sketches = _sketch_updates(inputs, bounds)

        weighting = Weighting(np.ones(batch.update_count), {})
        if self.is_filtering:
            trend_cosines = compute_cosines(sketches, read_trend(state.long_trend, sketches))[:, 0]
            prior_weights, norms = compute_prior_weights(histories), bounds.relative_norms
            scores, copy_factors = collect_evidence(
                comparison, trend_cosines, inputs.trainers, arrivals, prior_weights, norms
            )
            evidence = record_evidence(histories, scores, arrivals, norms, state.coherence)
            weighting = compute_weights(histories, evidence.similarity, copy_factors, byzantine_count)

        record_weights = compute_record_weights(inputs)
        votes = weighting.weights * record_weights * arrivals.masses
        change = merge_updates(batch, bounds, votes, arrivals.masses)
        flatten_spectra(batch.layout, change)
        lookahead = apply_momentum(batch.layout, change, inputs.parent_delta, MAX_LEARNING_RATE, arrivals.round_share)
        merge_model_state(inputs, votes, change)
        delta = encode_delta(batch.layout, change, inputs.seal.delta_byte_budget)

        direction = sketch_delta(batch.layout, delta, arrivals.round_share)
        encoded_state = encode_state(_advance_state(state, arrivals, direction), histories, inputs.roster_trainers)
        scales = record_weights * bounds.scales.max(axis=1)
        return RuleOutput(delta, weighting.weights, encoded_state, weighting.rejection_reasons, lookahead, scales)


def _sketch_updates(inputs: RuleInput, bounds: Bounds) -> tuple[Comparison, Sketches]:
    """Return the comparison, and sketches under the trends' hash.

    The comparison's hash comes from the seal's seed, so no trainer can hide a direction from it.
    """
    seeds, widths = [inputs.seal.seed, TREND_SEED], [DEFAULT_SKETCH_WIDTH, TREND_WIDTH]
    sketches, trend_sketches = inputs.batch.compute_sketches(seeds, bounds.scales, bounds.limits, widths)
    voters = inputs.select_voters()
    return Comparison(compute_cosines(sketches, sketches.select_rows(voters)), voters), trend_sketches


def _advance_state(state: RuleState, arrivals: Arrivals, direction: Sketches) -> RuleState:
    return msgspec.structs.replace(
        state,
        clock=arrivals.clock,
        round_length=arrivals.round_length,
        long_trend=advance_trend(state.long_trend, direction, arrivals.round_share, LONG_TREND_ROUNDS),
    )
