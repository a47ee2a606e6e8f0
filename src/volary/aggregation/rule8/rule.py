"""The default rule: filter, take a normalized step, and average (docs/aggregation.md). Only the filter has a state."""

from dataclasses import dataclass

import numpy as np

from volary.aggregation.averaging import average_step, compute_coverage
from volary.aggregation.delta_encoding import encode_shard_delta
from volary.aggregation.interface import RuleInput, RuleOutput, SlicedRule
from volary.aggregation.model_state import merge_model_state
from volary.aggregation.record_weights import compute_record_weights
from volary.aggregation.rule8.filter import filter_updates
from volary.aggregation.rule8.optimizer import compute_learning_rate, compute_schedule, compute_step
from volary.aggregation.step_size import compute_staleness_discounts

MAX_UNDISCOUNTED_AGE = 4.0
"""In rounds, which may last only 5 s. A synchronizing trainer on the slowest link then reaches about 2.5."""
AVERAGED_SHARE = 0.15
"""Of the rounds so far. A longer average would lag behind the first, steep descent."""
MAX_AVERAGED_ROUNDS = 12.0


@dataclass(frozen=True)
class NormalizedRule(SlicedRule):
    is_filtering: bool = True
    """False drops all bounds and the weights. That measures their cost, and gives no protection against attackers."""

    def aggregate_updates(self, inputs: RuleInput) -> RuleOutput:
        record_weights, byte_budget = compute_record_weights(inputs), inputs.seal.delta_byte_budget
        filtered = filter_updates(inputs, inputs.state, record_weights, self.is_filtering)
        masses, round_share = filtered.arrivals.masses, filtered.arrivals.round_share
        ages = inputs.staleness * round_share
        weights = filtered.weights * compute_staleness_discounts(ages, MAX_UNDISCOUNTED_AGE)
        votes = weights * record_weights * masses

        rate = compute_learning_rate(filtered.elapsed_rounds, ages, compute_schedule(inputs))
        table_rate = compute_learning_rate(filtered.elapsed_rounds, ages)
        change, entry_count = compute_step(
            inputs, filtered.bounds, votes, masses, table_rate / rate, filtered.elapsed_rounds
        )
        averaged_rounds = min(AVERAGED_SHARE * filtered.elapsed_rounds, MAX_AVERAGED_ROUNDS)
        lookahead = compute_coverage(entry_count, byte_budget) * averaged_rounds / round_share
        average_step(inputs, change, rate * round_share, lookahead)

        get_state_scales, trained_scales = merge_model_state(inputs, votes, change), filtered.bounds.scales.max(axis=1)
        delta = encode_shard_delta(inputs.batch.shard, change, byte_budget)
        scales = record_weights * np.where(trained_scales > 0, trained_scales, get_state_scales())
        if not (weights * scales).any():
            delta, lookahead = b"", 0.0
        return RuleOutput(delta, weights, filtered.encode_state(), filtered.rejection_reasons, lookahead, scales)
