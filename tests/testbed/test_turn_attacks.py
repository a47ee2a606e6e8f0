"""Attackers that take turns, against the same run with the attackers' updates removed."""

import pytest

from tests.testbed.test_open_attacks import MAX_LOSS, limit_test_rows, measure_loss  # noqa: F401
from volary.testbed.simulator import SimulationSettings

pytestmark = pytest.mark.simulation

SETTINGS = SimulationSettings(
    data="payments",
    seed=4100,
    parameter_count=30_000,
    local_step_count=32,
    duration_seconds=200.0,
    attacker_share=0.25,
    checkpoint_count=1,
)


@pytest.mark.parametrize("attack", ["shrinking_in_turn", "ascent_in_turn"])
def test_attack_in_turn_costs_at_most_two_points(attack):
    assert measure_loss(SETTINGS, attack, 0.1) < MAX_LOSS


def test_diluted_shrinking_in_every_buffer_costs_at_most_two_points():
    assert measure_loss(SETTINGS, "diluted_shrinking", 0.1) < MAX_LOSS
