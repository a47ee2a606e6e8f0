"""What rule version 8 grants a trainer for its schedule and its stated age (journal/bugs/attackers-in-turn.md).

Invariant from rule version 9 on: silence and claims gain a trainer nothing. No schedule has more than one norm budget
per round, no test is weakened for a rare update, and only a measured response changes its trainer's mean response.
"""

from typing import NamedTuple

import numpy as np

from volary.aggregation.arrivals import Arrivals
from volary.aggregation.bounds import compute_boosts
from volary.aggregation.interface import RuleInput
from volary.aggregation.kernels import Table

LAST_RULE_VERSION_WITH_ALLOWANCES = 8
MAX_BOOST = 1.3
"""A steady trainer's intervals vary by up to this, since buffers are discrete. Without it, a trainer that is in every
buffer would have more force per round. The response is measured at all such intervals."""


class Allowances(NamedTuple):
    boosts: Table
    discounts: Table
    """The tests divide an update's dominance, opposition, reversal and turn by a power of this."""
    stale_shares: Table
    """Each update's stated age over its trainer's interval. A high one excuses a low response."""
    credited_rounds: Table
    """The rounds for which each update's response repays a penalty."""
    is_response_presumed: bool
    """Whether a response that cannot be measured counts as the expected one."""


def compute_allowances(inputs: RuleInput, arrivals: Arrivals, record_weights: Table) -> Allowances:
    if inputs.seal.rule_version > LAST_RULE_VERSION_WITH_ALLOWANCES:
        boosts, ones = np.clip(arrivals.intervals, 1.0, MAX_BOOST), np.ones_like(arrivals.masses)
        return Allowances(boosts, ones, 0 * ones, arrivals.masses, False)
    stale_shares = inputs.staleness * arrivals.round_share / arrivals.intervals
    boosts = compute_boosts(arrivals, record_weights)
    return Allowances(boosts, boosts, stale_shares, arrivals.intervals, True)
