"""The default rule: filter, merge, flatten the spectra and average (docs/aggregation.md)."""

from dataclasses import dataclass

import numpy as np

from volary.aggregation.averaging import average_step
from volary.aggregation.interface import RuleInput, RuleOutput
from volary.aggregation.model_state import merge_model_state
from volary.aggregation.record_weights import compute_record_weights
from volary.aggregation.rule7.filtering import filter_updates
from volary.aggregation.rule7.lookahead import compute_lookahead
from volary.aggregation.rule7.merging import merge_updates
from volary.aggregation.rule7.rare_entries import bound_rare_entries
from volary.aggregation.spectrum import flatten_spectra
from volary.aggregation.state import decode_state
from volary.aggregation.step_size import compute_learning_rate, compute_staleness_discounts
from volary.codec.sparse import encode_delta
from volary.protocol.encoding import encode_object


@dataclass(frozen=True)
class DefaultRule:
    is_filtering: bool = True
    """False drops all bounds and the weights. That measures their cost, and gives no protection against attackers."""

    def aggregate_updates(self, inputs: RuleInput) -> RuleOutput:
        batch, record_weights = inputs.batch, compute_record_weights(inputs)
        state = decode_state(inputs.state, len(inputs.roster_trainers), inputs.seal.max_byzantine_count)
        filtered = filter_updates(inputs, state, record_weights, self.is_filtering)
        arrivals, bounds = filtered.arrivals, filtered.bounds

        round_share, elapsed_rounds = arrivals.round_share, filtered.state.elapsed_rounds
        ages = inputs.staleness * round_share
        weights = filtered.weights * compute_staleness_discounts(ages)
        votes = weights * record_weights * arrivals.masses
        change = merge_updates(batch, bounds, votes, arrivals.masses, inputs.missing_count)
        if self.is_filtering:
            bound_rare_entries(inputs, bounds, votes, arrivals.masses, change)
        flatten_spectra(batch.shard, change, inputs.seal.seed)
        learning_rate = compute_learning_rate(elapsed_rounds, ages)
        lookahead = compute_lookahead(change, inputs.seal.delta_byte_budget, round_share, elapsed_rounds)
        # An average delays trainers without a lookahead until they oscillate, so a lower rate limits the noise instead.
        lookahead *= inputs.lookahead_share
        learning_rate *= (1 + inputs.lookahead_share) / 2
        average_step(inputs, change, learning_rate * round_share, lookahead)
        state_scales, trained_scales = merge_model_state(inputs, votes, change)(), bounds.scales.max(axis=1)
        scales = record_weights * np.where(trained_scales > 0, trained_scales, state_scales)
        if (weights * scales).any():
            delta = encode_delta(batch.layout, change, inputs.seal.delta_byte_budget)
        else:
            delta, lookahead = b"", 0.0

        encoded_state = encode_object(filtered.state)
        return RuleOutput(delta, weights, encoded_state, filtered.rejection_reasons, lookahead, scales)
