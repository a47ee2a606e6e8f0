import statistics

import pytest

from tests.support.testbed import read_report, run_testbed

pytestmark = pytest.mark.integration

SCENARIO = """
duration_seconds = 20
store = { backend = "embedded", replica_count = 1, aggregator_count = 0 }
banks = { count = 10, trainer_count = 20 }
model = { parameter_count = 30_000 }
data = { mean_record_count = 10_000, test_record_count = 40_000 }
work = { periods = [{ min_seconds = 0.4, max_seconds = 0.8 }] }
attack = { name = "sign_flip", share = 0.1, placement = "every_buffer" }
"""


def compute_late_auprc(report):
    """Under attack, the AUPRC of the mean rule changes tenfold within a few versions."""
    return statistics.median(point["auprc"] for point in report["curve"][len(report["curve"]) // 2 :])


def test_default_rule_learns_under_an_attack_that_defeats_the_mean(tmp_path):
    default, mean = (
        read_report(tmp_path / rule, run_testbed(tmp_path / rule, f'{SCENARIO}parameters = {{ rule = "{rule}" }}'))
        for rule in ("default", "mean")
    )
    assert default["max_byzantine_count"] / default["buffer_size"] == 0.25
    assert default["attacker_mean_weight"] < default["honest_mean_weight"]
    assert compute_late_auprc(mean) < default["best_single_bank_auprc"] < compute_late_auprc(default)
    assert default["best_single_bank_auprc"] < default["auprc"]
