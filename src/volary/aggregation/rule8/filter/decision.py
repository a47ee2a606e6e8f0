"""Turns the summaries of a buffer's updates into their bounds and weights."""

from typing import NamedTuple

from volary.aggregation import filtering
from volary.aggregation.arrivals import Arrivals
from volary.aggregation.bounds import Bounds
from volary.aggregation.interface import RuleInput
from volary.aggregation.kernels import Table
from volary.aggregation.state import decode_state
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
    state = decode_state(encoded_state, len(inputs.roster_trainers), inputs.seal.max_byzantine_count)
    arrivals, bounds, weights, reasons, state = filtering.filter_updates(inputs, state, record_weights, is_filtering)
    return FilterResult(arrivals, bounds, weights, reasons, state.elapsed_rounds, encode_object(state))
