"""The noise that a share of the budget pays for, by the Rényi accountant of `dp-accounting` (`volary[privacy]`).

Invariant: a policy fixes one Rényi order. Costs at one order add up, so any steps whose shares sum to at most 1 meet
the policy, whatever their sampling rates.
"""

import functools
import math

import dp_accounting
from dp_accounting.rdp import RdpAccountant

from volary.protocol.privacy import PrivacyPolicy

_ORDERS = range(2, 513)


def compute_noise_multiplier(policy: PrivacyPolicy, share: float, sampling_rate: float = 1.0) -> float:
    """Return the deviation of the noise for a sum to which a record adds a norm of at most 1.

    Each record is in the sum with a probability of at most `sampling_rate`, independently and secretly.
    """
    order, multiplier = _calibrate_single_step(policy.epsilon, policy.delta)
    if sampling_rate == 1:
        return multiplier / math.sqrt(share)
    return _calibrate_sampled_steps(policy.epsilon, policy.delta, order, math.ceil(1 / share), sampling_rate)


@functools.cache
def _calibrate_single_step(epsilon: float, delta: float) -> tuple[int, float]:
    """Return the best order, and the multiplier of a step that spends the whole budget."""
    create_accountant, create_event = functools.partial(RdpAccountant, _ORDERS), dp_accounting.GaussianDpEvent
    multiplier = dp_accounting.calibrate_dp_mechanism(create_accountant, create_event, epsilon, delta)
    _, order = create_accountant().compose(create_event(multiplier)).get_epsilon_and_optimal_order(delta)
    return int(order), float(multiplier)


@functools.lru_cache(maxsize=16)
def _calibrate_sampled_steps(epsilon: float, delta: float, order: int, step_count: int, sampling_rate: float) -> float:
    def create_event(multiplier: float) -> dp_accounting.DpEvent:
        step = dp_accounting.PoissonSampledDpEvent(sampling_rate, dp_accounting.GaussianDpEvent(multiplier))
        return dp_accounting.SelfComposedDpEvent(step, step_count)

    create_accountant = functools.partial(RdpAccountant, [order])
    return float(dp_accounting.calibrate_dp_mechanism(create_accountant, create_event, epsilon, delta))
