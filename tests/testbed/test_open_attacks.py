"""Attacks within f that once broke promise 4, against the same run with the attackers' updates removed."""

import dataclasses
import functools

import pytest
from msgspec.structs import replace

from volary.aggregation.step import run_step
from volary.testbed.attacks import Placement
from volary.testbed.simulator import SimulationSettings, run_simulation

pytestmark = pytest.mark.simulation

MAX_LOSS = 0.02
BASE = SimulationSettings(
    data="payments",
    seed=201,
    parameter_count=30_000,
    local_step_count=48,
    duration_seconds=140.0,
    attacker_share=0.25,
    checkpoint_count=1,
)
WHOLE_BANKS = replace(BASE, placement=Placement.BANKS)
LARGEST_TRAINERS = replace(BASE, seed=301, are_attackers_largest=True)
SIX_BANKS = replace(
    BASE,
    seed=5,
    bank_count=6,
    slow_bank_share=0.0,
    mean_record_count=30_000,
    local_step_count=16,
    duration_seconds=700.0,
    placement=Placement.FASTEST,
)
LONG_INTERVAL = replace(WHOLE_BANKS, local_step_count=16, duration_seconds=400.0, min_submit_interval_seconds=3600.0)
LARGEST_BANK = replace(
    BASE,
    seed=910,
    bank_count=12,
    trainers_per_bank=2,
    mean_record_count=40_000,
    local_step_count=32,
    duration_seconds=400.0,
    are_attackers_largest=True,
)
ADAMW = replace(BASE, seed=1, model="mlp", slow_bank_share=0.0, local_step_count=16, duration_seconds=400.0)
LARGEST_ADAMW_TRAINERS = replace(ADAMW, seed=3, bank_count=12, trainers_per_bank=2, are_attackers_largest=True)

run_cached_simulation = functools.cache(run_simulation)


@pytest.fixture(autouse=True)
def limit_test_rows(monkeypatch):
    monkeypatch.setattr("volary.testbed.simulator.workload.SKEWED_TEST_ROW_COUNT", 60_000)


@functools.cache
def measure_loss(settings, attack, attack_start, step_function=None):
    reference = run_cached_simulation(replace(settings, are_attackers_removed=True))
    attacked = run_simulation(replace(settings, attack=attack, attack_start=attack_start), step_function)
    metrics = ("auprc", "balanced_accuracy")
    return max(reference.average_metric(name, "final") - attacked.average_metric(name, "final") for name in metrics)


def create_case(group, settings, attack, attack_start, *marks):
    """The cases of a group share a worker, and so their reference run."""
    marks = [pytest.mark.xdist_group(group), *marks]
    return pytest.param(settings, attack, attack_start, marks=marks, id=f"{attack}-{group}")


FAILS_WITHOUT_BOOSTS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/attackers-in-turn.md")
HAS_NO_SHARED_PUSH = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/joint-bound.md")


@pytest.mark.parametrize(
    ("settings", "attack", "attack_start"),
    [
        create_case("banks", WHOLE_BANKS, "false_positives", 0.0),
        create_case("banks", WHOLE_BANKS, "label_flip", 0.1),
        create_case("largest", LARGEST_TRAINERS, "label_flip", 0.1),
        create_case("largest", LARGEST_TRAINERS, "sign_flip", 0.1, FAILS_WITHOUT_BOOSTS),
        create_case("largest", LARGEST_TRAINERS, "orthogonal_flip", 0.1, HAS_NO_SHARED_PUSH),
        create_case("six_banks", SIX_BANKS, "sign_flip", 0.1),
        create_case("largest_bank", LARGEST_BANK, "sharded_ascent", 0.1),
        create_case("largest_bank", LARGEST_BANK, "orthogonal_flip", 0.1),
        create_case("largest_bank", LARGEST_BANK, "ascent_in_turn@6", 0.1),
        create_case("adamw", LARGEST_ADAMW_TRAINERS, "sign_flip", 0.2),
        create_case("adamw", LARGEST_ADAMW_TRAINERS, "label_flip", 0.2),
    ],
)
def test_attack_costs_at_most_two_points(settings, attack, attack_start):
    assert measure_loss(settings, attack, attack_start) < MAX_LOSS


@pytest.mark.xdist_group("largest")
def test_sign_flips_of_the_largest_trainers_are_bounded():
    assert measure_loss(LARGEST_TRAINERS, "sign_flip", 0.1) < 0.03


def test_late_sign_flipper_of_a_small_consortium_loses_weight():
    settings = replace(ADAMW, bank_count=8, trainers_per_bank=1, placement=Placement.FASTEST, duration_seconds=700.0)
    result = run_simulation(replace(settings, attack="sign_flip", attack_start=0.2))
    assert result.average_weight(result.attackers) < 0.5


@pytest.mark.xdist_group("bounded_attacks")
@pytest.mark.parametrize(("attack", "attack_start"), [("false_positives", 0.0), ("label_flip", 0.1)])
def test_attack_on_the_records_of_few_banks_is_bounded(attack, attack_start):
    """Under rule version 6, these cost 14 and 18 points."""
    assert measure_loss(replace(WHOLE_BANKS, seed=2), attack, attack_start) < 0.05


@pytest.mark.parametrize("settings", [WHOLE_BANKS, LONG_INTERVAL], ids=["default_interval", "long_interval"])
def test_broad_backdoor_of_whole_banks_is_bounded(settings):
    assert measure_loss(settings, "broad_backdoor", 0.0) < 0.05


@pytest.mark.xdist_group("largest_bank")
def test_false_positives_of_the_largest_bank_are_bounded():
    """Without anchoring and any penalty for dominance, they cost 20 points."""
    assert measure_loss(LARGEST_BANK, "false_positives", 0.1) < 0.1


@pytest.mark.xdist_group("largest_bank")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/repayment.md")
@pytest.mark.parametrize("attack", ["false_positives", "delayed_orthogonal_flip"])
def test_responsive_attack_of_the_largest_bank_costs_at_most_two_points(attack):
    assert measure_loss(LARGEST_BANK, attack, 0.1) < MAX_LOSS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/independent-search-responses.md")
def test_orthogonal_flip_in_every_second_round_costs_at_most_two_points():
    settings = replace(LARGEST_BANK, placement=Placement.BURSTS, burst_period_seconds=10.0, duration_seconds=300.0)
    assert measure_loss(settings, "orthogonal_flip", 0.1) < MAX_LOSS


@pytest.mark.xdist_group("largest_bank")
def test_orthogonal_flip_that_claims_an_old_base_costs_at_most_two_points():
    attackers = run_cached_simulation(replace(LARGEST_BANK, are_attackers_removed=True)).attackers
    attacker_ids = {LARGEST_BANK.get_trainer_ids()[index] for index in attackers}

    def run_step_with_old_bases(inputs):
        base_version = max(inputs.parent.version - 4, 0)
        claims = {entry.update_id: base_version for entry in inputs.entries if entry.trainer in attacker_ids}
        entries = [
            replace(entry, base_version=claims.get(entry.update_id, entry.base_version)) for entry in inputs.entries
        ]
        return run_step(dataclasses.replace(inputs, entries=entries, rebased_versions=inputs.rebased_versions | claims))

    assert measure_loss(LARGEST_BANK, "orthogonal_flip", 0.1, run_step_with_old_bases) < MAX_LOSS
