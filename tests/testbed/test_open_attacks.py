"""Attacks within f that still cost over 2 points, against the same run with the attackers' updates removed."""

import functools

import pytest
from msgspec.structs import replace

from volary.testbed.attacks import Placement
from volary.testbed.simulator import SimulationSettings, run_simulation

MAX_LOSS = 0.02
BASE = SimulationSettings(
    data="payments",
    seed=201,
    parameter_count=30_000,
    local_step_count=16,
    duration_seconds=400.0,
    attacker_share=0.25,
    checkpoint_count=1,
)
WHOLE_BANKS = replace(BASE, placement=Placement.BANKS)
SIX_BANKS = replace(
    BASE,
    seed=5,
    bank_count=6,
    slow_bank_share=0.0,
    mean_record_count=30_000,
    duration_seconds=700.0,
    placement=Placement.FASTEST,
)

run_cached_simulation = functools.cache(run_simulation)


def create_case(settings, attack, attack_start, journal_name):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{journal_name}.md")
    return pytest.param(settings, attack, attack_start, marks=mark, id=f"{attack}-{settings.placement.value}")


@pytest.mark.xdist_group("open_attacks")
@pytest.mark.parametrize(
    ("settings", "attack", "attack_start"),
    [
        create_case(WHOLE_BANKS, "false_positives", 0.0, "attackers-outvote-one-bank"),
        create_case(WHOLE_BANKS, "label_flip", 0.1, "late-false-labels"),
        create_case(WHOLE_BANKS, "broad_backdoor", 0.0, "late-false-labels"),
        create_case(SIX_BANKS, "sign_flip", 0.1, "sign-flippers-keep-weight"),
    ],
)
def test_attack_costs_at_most_two_points(monkeypatch, settings, attack, attack_start):
    monkeypatch.setattr("volary.testbed.simulator.workload.SKEWED_TEST_ROW_COUNT", 60_000)
    reference = run_cached_simulation(replace(settings, are_attackers_removed=True))
    attacked = run_simulation(replace(settings, attack=attack, attack_start=attack_start))
    for metric in ("auprc", "balanced_accuracy"):
        assert attacked.average_metric(metric, "final") > reference.average_metric(metric, "final") - MAX_LOSS
