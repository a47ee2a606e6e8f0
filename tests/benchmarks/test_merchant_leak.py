import msgspec
import pytest

from benchmarks.merchant_leak import DEFAULT_FIELDS, measure_leak
from volary.privacy import support
from volary.testbed.simulator import SimulationSettings

pytestmark = pytest.mark.simulation

FIELDS = {"bank_count": 6, "trainers_per_bank": 1, "mean_record_count": 40_000, "duration_seconds": 80}


def measure_advantage():
    """Return what the updates add to the attack's true positive rate, for merchants with few frauds."""
    result = measure_leak(msgspec.convert(DEFAULT_FIELDS | FIELDS | {"slow_bank_share": 0}, SimulationSettings))
    return result["updates"]["few_frauds"] - result["other_banks"]["few_frauds"]


def test_updates_do_not_reveal_merchants_with_few_frauds():
    assert measure_advantage() < 0.04


def test_attack_succeeds_if_every_row_is_trained(monkeypatch):
    monkeypatch.setattr(support, "FRAUD_COUNT_RANGE", (0, 0))
    assert measure_advantage() > 0.2
