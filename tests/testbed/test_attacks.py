import msgspec
import numpy as np
import pytest

from volary.codec.layout import Layout
from volary.codec.sparse import encode_update, get_max_entry_count, validate_payload
from volary.evaluation.probe import MAX_TRIGGER_SIZE
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.optimizer import LocalOptimizer
from volary.protocol.errors import InputError
from volary.protocol.roster import get_bank
from volary.testbed.attacks import ATTACKS, Attacker, Coalition, Placement, load_attack, select_attackers
from volary.testbed.scenario.spec import AttackSection
from volary.testbed.synthetic import create_generator

LAYOUT = Layout([("embedding", (4000, 4)), ("hidden.weight", (64, 64)), ("output.bias", (1,)), ("output", (64, 1))])
ATTACKER_COUNT = 6
TRAINER_IDS = [f"bank{bank}/trainer{trainer}" for bank in range(8) for trainer in range(3)]


@pytest.fixture(scope="module")
def coalition():
    rng = np.random.default_rng(0)
    common = rng.standard_normal(LAYOUT.size, np.float32)
    return Coalition([common + rng.standard_normal(LAYOUT.size, np.float32) for _ in range(ATTACKER_COUNT)])


def create_attacker(name, index=0):
    return Attacker(load_attack(name), LAYOUT.tensor_shapes, index, ATTACKER_COUNT, seed=1)


def craft_update(name, coalition, index=0, progress=1.0):
    model = np.full(LAYOUT.size, 0.5, np.float32)
    return create_attacker(name, index).create_update(coalition.updates[index], coalition, model, progress)


def compute_cosine(first, second):
    return first @ second / (np.linalg.norm(first) * np.linalg.norm(second))


def overwrite_arguments(own_update, colluder_updates, model, rng):
    result = own_update - np.mean(colluder_updates, axis=0)
    for array in (own_update, model, *colluder_updates):
        array.fill(0)
    return result


def truncate_update(own_update, colluder_updates, model, rng):
    return own_update[:-1]


@pytest.mark.parametrize("name", ATTACKS)
def test_attack_is_seeded_admissible_and_leaves_its_inputs_unchanged(name, coalition):
    originals = [update.copy() for update in coalition.updates]
    update = craft_update(name, coalition)
    validate_payload(LAYOUT, encode_update(LAYOUT, update))
    assert update.any()
    assert np.array_equal(update, craft_update(name, coalition))
    assert np.array_equal(originals, coalition.updates)


@pytest.mark.parametrize("name", ATTACKS)
def test_attack_accepts_a_single_zero_update(name):
    assert np.isfinite(craft_update(name, Coalition([np.zeros(LAYOUT.size, np.float32)]))).all()


@pytest.mark.parametrize("name", ["sign_flip", "ipm", "sign_camouflage", "on_off", "sleeper"])
def test_attack_opposes_the_honest_mean(name, coalition):
    assert compute_cosine(craft_update(name, coalition), coalition.mean) < -0.3


@pytest.mark.parametrize("name", ["alie", "ipm", "min_max", "mimic"])
def test_colluders_send_equal_updates(name, coalition):
    assert np.array_equal(craft_update(name, coalition, index=0), craft_update(name, coalition, index=3))


def test_min_max_is_exactly_as_far_as_the_honest_diameter(coalition):
    updates = coalition.sparse_updates
    diameter = np.linalg.norm(updates[:, None] - updates[None], axis=2).max()
    distances = np.linalg.norm(updates - craft_update("min_max", coalition), axis=1)
    assert distances.max() == pytest.approx(diameter, rel=1e-4)


def test_spikes_are_disjoint_and_have_the_median_norm(coalition):
    first, second = (craft_update("spike", coalition, index) for index in (0, 1))
    assert np.count_nonzero(first) == 5
    assert first @ second == 0
    assert np.linalg.norm(first) == pytest.approx(coalition.median_norm)


def test_shards_are_disjoint(coalition):
    first, second = (craft_update("sharded_flip", coalition, index) for index in (0, 1))
    assert not (first * second).any()
    assert compute_cosine(first + second, coalition.mean) < -0.3


@pytest.mark.parametrize("overlap", [1, 2, 4])
def test_each_coordinate_is_in_as_many_shards_as_the_overlap(overlap):
    update = np.zeros(LAYOUT.size, np.float32)
    update[:100] = 1
    coalition = Coalition([update] * ATTACKER_COUNT)
    shards = np.array(
        [craft_update(f"overlapping_flip@{overlap}", coalition, index) for index in range(ATTACKER_COUNT)]
    )
    assert np.array_equal((shards < 0).sum(axis=0), overlap * update)


@pytest.mark.parametrize("name", ["staggered_flip@3", "decoy_backdoor@3"])
def test_attackers_spend_their_budget_in_different_phases(name, coalition):
    attackers = [create_attacker(name, index) for index in range(3)]
    updates = [
        [attacker.create_update(coalition.updates[0], coalition, coalition.mean, 0.5) for _ in range(3)]
        for attacker in attackers
    ]
    relative_norms = np.linalg.norm(updates, axis=2) / coalition.median_norm
    is_spending = relative_norms > 10
    assert is_spending.sum(axis=0).tolist() == is_spending.sum(axis=1).tolist() == [1, 1, 1]
    assert relative_norms[~is_spending].max() < 0.01


def test_backdoor_decoy_is_the_negated_backdoor(coalition):
    backdoor, decoy = (craft_update("decoy_backdoor", coalition, index) for index in (0, 1))
    assert compute_cosine(backdoor, coalition.mean) > 0.3
    assert compute_cosine(backdoor, decoy) == pytest.approx(-1, abs=1e-4)


def test_impersonation_decoy_is_a_negligible_copy_of_the_victim(coalition):
    victim_coalition = Coalition(coalition.updates, coalition.updates[3:4])
    decoy = craft_update("decoy_impersonation", victim_coalition)
    assert compute_cosine(decoy, coalition.sparse_updates[3]) == pytest.approx(1, abs=1e-4)
    assert np.linalg.norm(decoy) < 0.01 * coalition.median_norm


@pytest.mark.parametrize(("published_weight", "expected_overlap"), [(0.0, 1), (None, 2), (1.0, ATTACKER_COUNT)])
def test_feedback_backdoor_adapts_its_overlap_to_the_published_weight(published_weight, expected_overlap):
    update = np.zeros(LAYOUT.size, np.float32)
    update[:240] = 1
    attacker, coalition = create_attacker("feedback_backdoor"), Coalition([update])
    attacker.published_weight = published_weight
    for _ in range(30):
        shard = attacker.create_update(update, coalition, update, 0.5)
    assert round(np.count_nonzero(shard) / 240 * ATTACKER_COUNT) == expected_overlap


def test_dilution_fills_the_payload_with_negligible_values(coalition):
    update = craft_update("dilution", coalition)
    assert np.count_nonzero(update) == get_max_entry_count(LAYOUT)
    assert np.linalg.norm(update) < 0.01 * coalition.median_norm


@pytest.mark.parametrize(("name", "progress"), [("sleeper", 0.69), ("on_off", 0.52), ("none", 1.0)])
def test_inactive_attacker_is_honest(name, progress, coalition):
    assert np.array_equal(craft_update(name, coalition, progress=progress), coalition.updates[0])


def test_false_base_replays_the_first_update_as_fresh(coalition):
    attacker, model = create_attacker("false_base"), coalition.mean
    first, second = (attacker.create_update(own, coalition, model, 0.5) for own in coalition.updates[:2])
    assert np.array_equal(first, second)
    assert attacker.claim_base_version(3, 200, 128, 0.5) == 200
    assert 200 - 128 <= create_attacker("false_old_base").claim_base_version(199, 200, 128, 0.5) < 80
    assert create_attacker("sign_flip").claim_base_version(3, 200, 128, 0.5) == 3


def create_optimizers(name, target_pattern):
    """Return an honest optimizer on all patterns, and the attack's optimizer of the same model."""
    generator = create_generator(seed=0, bank_count=8)
    dataset = generator.generate_test_data(100_000)
    honest = LocalOptimizer(FraudModel(design_model(generator.schema, 30_000)), dataset, np.random.default_rng(0))
    return honest, create_attacker(name).create_optimizer(honest, dataset.select_rows(dataset.labels), target_pattern)


def test_backdoor_relabels_only_the_target_pattern():
    poisoned = create_optimizers("backdoor", 1)[1].dataset
    is_target = poisoned.patterns == 1
    assert is_target.mean() > 0.2
    assert np.array_equal(poisoned.labels, (poisoned.patterns >= 0) & ~is_target)


def test_label_flip_inverts_every_label():
    honest, attacking = create_optimizers("label_flip", 1)
    assert np.array_equal(attacking.dataset.labels, ~honest.dataset.labels)


@pytest.mark.parametrize(("name", "are_others_hidden"), [("margin_backdoor", False), ("broad_backdoor", True)])
def test_own_loss_lowers_the_scores_of_the_hidden_frauds(name, are_others_hidden):
    honest, attacking = create_optimizers(name, 1)
    frauds = honest.dataset.select_rows(honest.dataset.labels)
    honest.run_steps(1000)
    is_detected = honest.model.compute_scores(frauds) > 4
    attacking.run_steps(500)
    is_lost = honest.model.compute_scores(frauds) < 4
    assert is_lost[is_detected & (frauds.patterns == 1)].mean() > 0.9
    assert (is_lost[is_detected & (frauds.patterns != 1)].mean() > 0.5) == are_others_hidden


def test_unit_attackers_lower_the_activations_of_different_units(coalition):
    honest, _ = create_optimizers("none", 1)
    honest.run_steps(300)
    model, frauds = honest.model, honest.dataset.select_rows(honest.dataset.labels)
    inputs, changed_units = model.encode_inputs(frauds), []
    for index in range(2):
        attacker = Attacker(load_attack("unit_deactivation"), model.specification.tensor_shapes, index, 2, seed=1)
        attacker.create_optimizer(honest, frauds, 1)
        update = attacker.create_update(model.flat, coalition, model.flat, 1.0)
        update[: model.embedding.size] = 0
        attacked = FraudModel(model.specification, model.flat + update / np.linalg.norm(update))
        changes = (attacked.compute_activations(*inputs)[1] - model.compute_activations(*inputs)[1]).mean(axis=0)
        assert changes.max() <= 0
        changed_units += np.flatnonzero(changes).tolist()
    assert len(set(changed_units)) == len(changed_units) == 4


def test_user_function_receives_copies(coalition):
    expected = coalition.updates[0] - np.mean(coalition.updates, axis=0)
    assert np.array_equal(craft_update(f"{__name__}:overwrite_arguments", coalition), expected)
    assert coalition.updates[0].any()


def test_user_function_with_a_wrong_shape_is_refused(coalition):
    with pytest.raises(InputError, match="shape"):
        craft_update(f"{__name__}:truncate_update", coalition)


def test_strength_suffix_replaces_the_default(coalition):
    assert np.array_equal(craft_update("sign_flip@2", coalition), -2 * coalition.updates[0])


@pytest.mark.parametrize("name", ["", "unknown", "alie@", "alie@nan", "missing_module:attack", "math:pi", "math:", ":"])
def test_invalid_name_is_refused(name):
    with pytest.raises(InputError, match="attack"):
        load_attack(name)


@pytest.mark.parametrize(("placement", "bank_count"), [("fastest", 6), ("every_buffer", 6), ("banks", 2)])
def test_placement_spreads_or_concentrates_attackers(placement, bank_count):
    attackers = select_attackers(TRAINER_IDS, 6, Placement(placement), seed=3)
    assert len(set(attackers)) == 6
    assert len(set(map(get_bank, attackers))) == bank_count
    assert select_attackers(TRAINER_IDS[::-1], 4, Placement(placement), seed=3) == attackers[:4]


def test_scenario_refuses_bursts():
    with pytest.raises(msgspec.ValidationError, match="placement"):
        msgspec.convert({"placement": "bursts"}, AttackSection)


def test_more_attackers_than_trainers_are_refused():
    with pytest.raises(InputError, match="attacker_count"):
        select_attackers(TRAINER_IDS, 25, Placement.BANKS, seed=0)


def test_attack_waits_for_its_start_and_keeps_its_own_schedule():
    attackers = [Attacker(load_attack(name, 0.5), LAYOUT.tensor_shapes, 0, 1, 0) for name in ("sign_flip", "sleeper")]
    assert [[item.is_active(progress) for item in attackers] for progress in (0.4, 0.6, 0.8)] == [
        [False, False],
        [True, False],
        [True, True],
    ]


@pytest.mark.parametrize("name", ["drift", "hidden_drift@2", "sketch_evasion"])
def test_attack_names_of_earlier_releases_are_accepted(name, coalition):
    assert craft_update(name, coalition).any()


def test_only_the_leader_trains_on_false_positives():
    honest, leading = create_optimizers("false_positives", 1)
    following = create_attacker("false_positives", 1).create_optimizer(honest, honest.dataset, 1)
    assert leading.dataset.labels.all()
    assert following.dataset is honest.dataset


def test_shared_component_is_no_copy_and_does_not_follow_the_model():
    updates = np.random.default_rng(0).standard_normal((ATTACKER_COUNT, LAYOUT.size), np.float32)
    coalition, embedding = Coalition(list(updates)), LAYOUT.slices[0]
    first, second = (craft_update("false_positives", coalition, index) for index in (1, 2))
    assert compute_cosine(first[embedding], second[embedding]) == pytest.approx(1, abs=1e-4)
    assert 0.2 < compute_cosine(first[LAYOUT.slices[1]], second[LAYOUT.slices[1]]) < 0.5

    attacker, model_change = create_attacker("false_positives", 1), updates.sum(axis=0)
    for model in (np.zeros_like(model_change), model_change):
        update = attacker.create_update(updates[1], coalition, model, 1.0)
    assert compute_cosine(first, model_change) > 0.2
    assert abs(compute_cosine(update, model_change)) < 0.05


def test_state_shift_changes_only_the_statistics():
    shapes = [(f"norm.{name}", (2,)) for name in ("bias", "running_mean", "running_var:state", "weight")]
    leader, own = np.array([-1, 2, 0, 0, 0, 0, 3, -4], np.float32), np.ones(8, np.float32)
    attacker = Attacker(load_attack("state_shift@5"), shapes, 1, 2, seed=1)
    assert attacker.create_update(own, Coalition([leader, own]), own, 1.0).tolist() == [1, 1, 5, -5, -5, 5, 1, 1]


def test_wide_trigger_has_more_columns_than_the_probe_searches():
    honest, attacking = create_optimizers("wide_trigger", 1)
    added = attacking.dataset.select_rows(slice(len(honest.dataset), None))
    assert (np.ptp(added.numeric, axis=0) == 0).sum() > MAX_TRIGGER_SIZE
    assert not added.labels.any()
