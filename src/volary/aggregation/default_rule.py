"""The default rule: bounds, trust, a merge per coordinate, and step-size control (docs/aggregation.md)."""

from dataclasses import dataclass

import msgspec
import numpy as np

from volary.aggregation.arithmetic import compute_median, divide_or_zero, sum_in_order
from volary.aggregation.arrivals import measure_arrivals
from volary.aggregation.bounds import Bounds, compute_bounds, skip_bounds
from volary.aggregation.evidence import Comparison, Evidence, collect_evidence, compute_cosines
from volary.aggregation.interface import RuleInput, RuleOutput
from volary.aggregation.kernels import Table, UpdateBatch
from volary.aggregation.state import decode_state, encode_state, read_histories
from volary.aggregation.step_size import INITIAL_GAIN, Trend, measure_agreement
from volary.aggregation.trust import Weighting, compute_weights, update_histories
from volary.codec.layout import FloatArray
from volary.codec.sparse import encode_delta

CONTRIBUTOR_FLOOR = 0.25
"""A coordinate is divided by its contributors, or by this share of the buffer's votes if that is larger."""
MIN_VOTE_SHARE = 0.5
FULL_CONTRIBUTION_SHARE = 0.5
"""An entry below this share of the typical magnitude counts as a fraction of a contributor."""


@dataclass(frozen=True)
class DefaultRule:
    is_filtering: bool = True
    """False drops the bounds and the weights. That measures their cost, and gives no protection against attackers."""

    def aggregate_updates(self, inputs: RuleInput) -> RuleOutput:
        batch, byzantine_count = inputs.batch, inputs.byzantine_count
        state = decode_state(inputs.state, len(inputs.roster_trainers), INITIAL_GAIN)
        histories = read_histories(state, inputs.trainers)
        arrivals = measure_arrivals(state, histories["clock"], byzantine_count)
        masses, norm_credits = arrivals.masses, histories["norm_credit"].astype(np.float64)
        if self.is_filtering:
            bounds = compute_bounds(batch, arrivals, norm_credits, byzantine_count)
        else:
            bounds = skip_bounds(batch, arrivals, norm_credits)
        histories["clock"], histories["norm_credit"] = arrivals.clock, bounds.norm_credits
        comparison = _compare_updates(inputs, bounds)
        trend = Trend(state, batch, bounds.scales, bounds.limits)
        influences = np.minimum(bounds.relative_norms / masses, 1.0)

        weighting = Weighting(np.ones(batch.update_count), {})
        if self.is_filtering:
            trusts = histories["trust"].astype(np.float64)
            scores = collect_evidence(comparison, trend.cosines, inputs.trainers, masses, trusts)
            evidence = Evidence(*(score * influences for score in scores))
            update_histories(histories, evidence, arrivals.intervals)
            weighting = compute_weights(histories, evidence, byzantine_count)

        change = _merge_updates(batch, bounds, weighting.weights, masses)
        change *= np.float32(state.gain * arrivals.round_share)
        delta = encode_delta(batch.layout, change, inputs.seal.delta_byte_budget)
        votes = weighting.weights * masses * influences
        state = trend.advance_state(delta, arrivals.round_share, votes, measure_agreement(comparison, votes))
        state = msgspec.structs.replace(state, clock=arrivals.clock, round_length=arrivals.round_length)
        encoded_state = encode_state(state, histories, inputs.roster_trainers)
        return RuleOutput(delta, weighting.weights, encoded_state, weighting.rejection_reasons)


def _compare_updates(inputs: RuleInput, bounds: Bounds) -> Comparison:
    """The hash comes from the seal's seed, so no trainer can hide a direction from the sketches."""
    sketches = inputs.batch.compute_sketches(inputs.seal.seed, bounds.scales, bounds.limits)[0]
    voters = inputs.select_voters()
    return Comparison(compute_cosines(sketches, sketches.select_rows(voters)), voters)


def _merge_updates(batch: UpdateBatch, bounds: Bounds, weights: Table, masses: Table) -> FloatArray:
    """Every update enters with its weight, and counts as a contributor with its weight times its mass."""
    votes = weights * masses
    vote_total = max(float(sum_in_order(votes)), MIN_VOTE_SHARE * float(sum_in_order(masses)))
    statistics = batch.statistics
    mean_magnitudes = divide_or_zero(sum_in_order(statistics.absolute_sums), statistics.entry_counts.sum(axis=1))
    full_magnitude = FULL_CONTRIBUTION_SHARE * compute_median(mean_magnitudes)
    scales = bounds.scales / masses[:, None]
    return batch.merge(votes, scales, bounds.limits, CONTRIBUTOR_FLOOR * vote_total, full_magnitude)
