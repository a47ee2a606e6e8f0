"""Steps that each lack one mechanism of the filter. Select one with `step_function=robustness_ablations:NAME`."""

from unittest import mock

import numpy as np

from volary.aggregation.bounds import skip_bounds
from volary.aggregation.registry import RULE_VERSION
from volary.aggregation.rule7 import filtering
from volary.aggregation.rule8.filter import FilterResult
from volary.aggregation.state import decode_state
from volary.aggregation.step import run_step
from volary.protocol.encoding import encode_object


def create_step(replacements):
    step = run_step
    for path, replacement in replacements.items():
        step = mock.patch(f"volary.aggregation.{path}", replacement)(step)
    return step


def filter_like_rule_version_7(inputs, encoded_state, record_weights, is_filtering):
    state = decode_state(encoded_state, len(inputs.roster_trainers), inputs.seal.max_byzantine_count)
    *fields, state = filtering.filter_updates(inputs, state, record_weights, is_filtering)
    return FilterResult(*fields, state.elapsed_rounds, lambda: encode_object(state))


DECISION = "rule8.filter.decision"
NO_RARE_ENTRY_LIMIT = {"rule8.optimizer.bound_rare_entries": lambda *_: None}

run_without_bounds = create_step(
    {f"{DECISION}.compute_bounds": lambda batch, _, boosts, *__: skip_bounds(batch, boosts)}
)
run_with_allowances = create_step({"rule8.filter.allowances.LAST_RULE_VERSION_WITH_ALLOWANCES": RULE_VERSION})
run_without_copy_rule = create_step({f"{DECISION}.count_copies": lambda _, shares, __: np.zeros_like(shares)})
run_without_cohesion_limit = create_step({f"{DECISION}.limit_excess": np.ones_like})
run_without_joint_bound = create_step({"rule8.filter.joint_bound.MAX_PART_COUNT": 0})
run_without_reversal = create_step({f"{DECISION}.record_reversals": lambda _, values, *__: np.zeros_like(values)})
run_without_turn = create_step({"rule8.filter.turn.MAX_TRAINER_COUNT": 0})
run_without_repayment = create_step({f"{DECISION}.record_responses": lambda _, values, *__: np.ones_like(values)})
run_without_dominance = create_step({f"{DECISION}.compute_dominance_ratios": lambda values, *_: np.zeros_like(values)})
run_without_immediate_limits = create_step({f"{DECISION}.compute_limits": lambda values, _: np.ones_like(values)})
run_without_response = create_step({f"{DECISION}.score_responses": lambda responses, *_: np.zeros_like(responses)})
run_without_rare_entry_limit = create_step(NO_RARE_ENTRY_LIMIT)
run_with_previous_filter = create_step({"rule8.rule.filter_updates": filter_like_rule_version_7, **NO_RARE_ENTRY_LIMIT})
