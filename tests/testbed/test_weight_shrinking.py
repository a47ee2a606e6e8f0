"""An attack within f that the filter does not reject, against the same run with the attackers' updates removed."""

import pytest
from msgspec.structs import replace

from volary.testbed.simulator import SimulationSettings, run_simulation

pytestmark = pytest.mark.simulation

BASE = SimulationSettings(
    data="issuers",
    seed=9200,
    bank_count=12,
    trainers_per_bank=2,
    parameter_count=30_000,
    duration_seconds=400.0,
    attacker_share=0.25,
    checkpoint_count=1,
)


@pytest.fixture(autouse=True)
def limit_test_rows(monkeypatch):
    monkeypatch.setattr("volary.testbed.simulator.workload.SKEWED_TEST_ROW_COUNT", 60_000)


OPEN_FAULT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/independent-search-rule-8.md")


@pytest.mark.parametrize("batch_seed", [0, pytest.param(1, marks=OPEN_FAULT)])
def test_weight_shrinking_costs_the_honest_banks_at_most_two_points(batch_seed):
    reference = run_simulation(replace(BASE, batch_seed=batch_seed, are_attackers_removed=True))
    attacked = run_simulation(replace(BASE, batch_seed=batch_seed, attack="weight_shrinking"))
    assert reference.curve[-1].honest_bank_auprc - attacked.curve[-1].honest_bank_auprc < 0.02
