"""Attacks within f that the filter does not reject, against the same run with the attackers' updates removed."""

import functools

import pytest
from msgspec.structs import replace

from volary.testbed.attacks import Placement
from volary.testbed.simulator import SimulationSettings, run_simulation

pytestmark = [pytest.mark.simulation, pytest.mark.timeout(1200)]

MAX_LOSS = 0.02
BASE = SimulationSettings(
    data="payments",
    seed=201,
    parameter_count=30_000,
    local_step_count=16,
    duration_seconds=400.0,
    attacker_share=0.25,
    checkpoint_count=1,
    min_submit_interval_seconds=3600.0,
)
WHOLE_BANKS = replace(BASE, placement=Placement.BANKS)
LARGEST_TRAINERS = replace(BASE, seed=301, are_attackers_largest=True)
SIX_BANKS = replace(
    BASE,
    seed=5,
    bank_count=6,
    slow_bank_share=0.0,
    mean_record_count=30_000,
    duration_seconds=700.0,
    placement=Placement.FASTEST,
)
ADAMW = replace(BASE, seed=1, model="mlp", slow_bank_share=0.0)
LARGEST_ADAMW_TRAINERS = replace(ADAMW, seed=3, bank_count=12, trainers_per_bank=2, are_attackers_largest=True)

run_cached_simulation = functools.cache(run_simulation)


@pytest.fixture(autouse=True)
def limit_test_rows(monkeypatch):
    monkeypatch.setattr("volary.testbed.simulator.workload.SKEWED_TEST_ROW_COUNT", 60_000)


@functools.cache
def measure_loss(settings, attack, attack_start):
    reference = run_cached_simulation(replace(settings, are_attackers_removed=True))
    attacked = run_simulation(replace(settings, attack=attack, attack_start=attack_start))
    metrics = ("auprc", "balanced_accuracy")
    return max(reference.average_metric(name, "final") - attacked.average_metric(name, "final") for name in metrics)


def create_case(settings, attack, attack_start, journal_name):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{journal_name}.md")
    case_id = f"{attack}-{settings.placement.value}" + ("-adamw" if settings.model == ADAMW.model else "")
    return pytest.param(settings, attack, attack_start, marks=mark, id=case_id)


@pytest.mark.xdist_group("open_attacks")
@pytest.mark.parametrize(
    ("settings", "attack", "attack_start"),
    [
        pytest.param(WHOLE_BANKS, "false_positives", 0.0, id="false_positives-banks"),
        pytest.param(WHOLE_BANKS, "label_flip", 0.1, id="label_flip-banks"),
        pytest.param(LARGEST_TRAINERS, "label_flip", 0.1, id="label_flip-largest"),
        pytest.param(LARGEST_TRAINERS, "sign_flip", 0.1, id="sign_flip-largest"),
        create_case(SIX_BANKS, "sign_flip", 0.1, "sign-flippers-keep-weight"),
    ],
)
def test_attack_costs_at_most_two_points(settings, attack, attack_start):
    assert measure_loss(settings, attack, attack_start) < MAX_LOSS


@pytest.mark.xdist_group("adamw_attacks")
@pytest.mark.parametrize(
    ("settings", "attack", "attack_start"),
    [
        pytest.param(LARGEST_ADAMW_TRAINERS, "sign_flip", 0.2, id="sign_flip"),
        pytest.param(LARGEST_ADAMW_TRAINERS, "label_flip", 0.2, id="label_flip"),
    ],
)
def test_attack_under_adamw_costs_at_most_two_points(settings, attack, attack_start):
    assert measure_loss(settings, attack, attack_start) < MAX_LOSS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/late-sign-flipper-of-a-small-consortium.md")
def test_late_sign_flipper_of_a_small_consortium_loses_weight():
    settings = replace(ADAMW, bank_count=8, trainers_per_bank=1, placement=Placement.FASTEST, duration_seconds=700.0)
    result = run_simulation(replace(settings, attack="sign_flip", attack_start=0.2))
    assert result.average_weight(result.attackers) < 0.5


@pytest.mark.xdist_group("bounded_attacks")
@pytest.mark.parametrize(("attack", "attack_start"), [("false_positives", 0.0), ("label_flip", 0.1)])
def test_attack_on_the_records_of_few_banks_is_bounded(attack, attack_start):
    """Without the bound on rare entries and the weight decay, these cost 14 and 18 points."""
    assert measure_loss(replace(WHOLE_BANKS, seed=2), attack, attack_start) < 0.05


@pytest.mark.xdist_group("open_attacks")
def test_false_labels_of_whole_banks_are_bounded():
    assert measure_loss(WHOLE_BANKS, "label_flip", 0.1) < 0.05


@pytest.mark.parametrize("submit_interval", [5.0, 3600.0])
def test_broad_backdoor_of_whole_banks_is_bounded(submit_interval):
    assert measure_loss(replace(WHOLE_BANKS, min_submit_interval_seconds=submit_interval), "broad_backdoor", 0.0) < 0.05
