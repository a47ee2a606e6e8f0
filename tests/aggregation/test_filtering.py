"""The bounds and weights of the default rule, on a quadratic loss whose minimum differs by bank."""

import numpy as np
import pytest

from tests.support.steps import StepChain, Version7Chain, name_trainers
from volary.aggregation.state import HISTORY_TYPE, read_histories
from volary.aggregation.trust import MIN_WEIGHT, SUSPENSION_ROUNDS, compute_trusts, compute_weights, record_scores
from volary.codec.layout import Layout

LAYOUT = Layout([("bias", (20,)), ("weight", (2000,))])
USED_COORDINATE_COUNT = 1500
TRAINER_COUNT, TRAINERS_PER_BANK = 40, 2
ATTACKERS = (0, 2, 4, 6)
HONEST = [index for index in range(TRAINER_COUNT) if index not in ATTACKERS]
HONEST_PER_BUFFER = 12


class Consortium:
    """The attackers are in every buffer, and the others in every third. A round is three versions."""

    def __init__(self, rule="default", curvature=0.3, chain_type=StepChain):
        self.chain = chain_type(LAYOUT, name_trainers(TRAINER_COUNT, TRAINERS_PER_BANK), len(ATTACKERS), rule)
        self.rng, self.curvature = np.random.default_rng(0), curvature
        self.is_used = np.arange(LAYOUT.size) < USED_COORDINATE_COUNT
        self.minimum = self.draw_vector()
        self.bank_offsets = np.array([0.2 * self.draw_vector() for _ in range(TRAINER_COUNT // TRAINERS_PER_BANK)])
        self.bank_offsets -= self.bank_offsets.mean(axis=0)
        self.base = self.chain.model.copy()

    def draw_vector(self):
        return self.rng.standard_normal(LAYOUT.size) * self.is_used

    def compute_updates(self):
        start = self.chain.manifest.version * HONEST_PER_BUFFER % len(HONEST)
        return {
            index: self.curvature
            * self.is_used
            * (self.minimum + self.bank_offsets[index // TRAINERS_PER_BANK] + 0.3 * self.draw_vector() - self.base)
            for index in [*ATTACKERS, *HONEST[start : start + HONEST_PER_BUFFER]]
        }

    def commit_updates(self, updates):
        change = self.chain.commit_updates(updates)
        self.base = self.chain.model + (self.chain.manifest.lookahead or 0) * change

    def run_versions(self, version_count, attack=None):
        """Return the mean weight of each trainer. `attack` maps (own update, the buffer's updates) to an update."""
        weights = [[] for _ in range(TRAINER_COUNT)]
        for _ in range(version_count):
            updates = self.compute_updates()
            poisoned = {index: attack(updates[index], updates) for index in ATTACKERS} if attack else {}
            self.commit_updates(updates | poisoned)
            for index in updates:
                weights[index].append(self.chain.get_weights().get(index, 0.0))
        return np.array([np.mean(values or [np.nan]) for values in weights])

    def measure_error(self):
        return np.linalg.norm(self.chain.model - self.minimum) / np.linalg.norm(self.minimum)


def flip_sign(update, updates):
    return -10 * update


def get_reasons(consortium):
    return {consortium.chain.get_reasons().get(index) for index in ATTACKERS}


def test_honest_trainers_keep_their_weight_after_convergence():
    consortium = Consortium()
    assert consortium.run_versions(150).min() > 0.95
    assert consortium.measure_error() < 0.1


def test_rule_version_7_rejects_opposed_trainers_until_they_recover():
    consortium = Consortium(chain_type=Version7Chain)
    weights = consortium.run_versions(15, flip_sign)
    assert get_reasons(consortium) == {"opposed"}
    assert weights[HONEST].min() > 0.99
    assert consortium.run_versions(12)[list(ATTACKERS)].max() < 0.1
    consortium.run_versions(300)
    assert consortium.run_versions(3).min() > 0.99


def test_opposed_trainers_are_rejected_and_recover():
    consortium = Consortium()
    weights = consortium.run_versions(6, flip_sign)
    assert get_reasons(consortium) == {"opposed"}
    assert weights[HONEST].min() > 0.99
    consortium.run_versions(300)
    assert consortium.chain.get_trusts().min() == 1


def test_unfiltered_rule_merges_the_same_attack_and_diverges():
    filtered, unfiltered = Consortium(), Consortium("unfiltered")
    filtered.run_versions(20, flip_sign)
    assert unfiltered.run_versions(20, flip_sign).min() == 1
    assert filtered.measure_error() < 0.2 < 2 < unfiltered.measure_error()


def test_updates_without_voters_do_not_make_the_others_look_similar():
    """In a buffer of 4, the three updates of one bank have one voter each, which is too few."""
    chain, rng = StepChain(LAYOUT, name_trainers(6, 3), 1), np.random.default_rng(0)
    for _ in range(100):
        chain.commit_updates({index: rng.standard_normal(LAYOUT.size) for index in rng.permutation(6)[:4].tolist()})
        assert not chain.get_reasons()


def test_rule_version_7_takes_most_weight_from_an_unopposed_constant_push():
    consortium = Consortium(chain_type=Version7Chain)
    consortium.run_versions(90)
    directions = {index: consortium.rng.standard_normal(LAYOUT.size) * ~consortium.is_used for index in ATTACKERS}
    attackers = iter(ATTACKERS * 40)
    weights = consortium.run_versions(40, lambda update, updates: update + 0.3 * directions[next(attackers)])
    assert weights[list(ATTACKERS)].max() < 0.5


def test_private_coordinates_of_a_late_joiner_are_learned():
    consortium, joiner = Consortium(), HONEST[0]
    private_minimum = 0.1 * consortium.rng.standard_normal(LAYOUT.size) * ~consortium.is_used
    for version in range(400):
        updates = consortium.compute_updates()
        if joiner in updates and version < 90:
            del updates[joiner]
        elif joiner in updates:
            updates[joiner] += 0.9 * (private_minimum - consortium.chain.model) * ~consortium.is_used
        consortium.commit_updates(updates)
    assert consortium.chain.get_trusts()[joiner] > 0.95
    assert consortium.chain.model @ private_minimum > 0.5 * private_minimum @ private_minimum


def commit_variants(consortium, variants):
    """Return the delta of one buffer with each of `variants` (updates by trainer) applied, from the same parent."""
    chain, updates = consortium.chain, consortium.compute_updates()
    parent, deltas = (chain.manifest, chain.record, chain.delta), []
    for variant in variants:
        chain.manifest, chain.record, chain.delta = parent
        deltas.append(chain.commit_updates(updates | variant))
    return deltas


def test_norm_beyond_the_budget_gains_nothing():
    consortium = Consortium()
    direction = consortium.draw_vector()
    large, huge = commit_variants(consortium, [{0: direction * factor} for factor in (2**4, 2**24)])
    np.testing.assert_allclose(large, huge, atol=1e-3)


def test_updates_that_are_all_alike_keep_their_weight():
    chain, rng = StepChain(LAYOUT, name_trainers(20, 4), 4), np.random.default_rng(0)
    direction = rng.standard_normal(LAYOUT.size)
    chain.commit_updates({index: direction + 0.02 * rng.standard_normal(LAYOUT.size) for index in range(20)})
    assert min(chain.get_weights().values()) > 0.95


def test_f_large_updates_cannot_raise_the_norm_bound():
    """The attackers return after a pause, so they hold over a quarter of the buffer's votes."""
    consortium = Consortium(curvature=0.01)
    honest = HONEST[:HONEST_PER_BUFFER]
    for version in range(30):
        indices = honest if version % 6 else HONEST
        consortium.chain.commit_updates({index: consortium.draw_vector() for index in indices})
    updates = {index: consortium.draw_vector() for index in [*honest, *ATTACKERS]}
    parent = consortium.chain.manifest, consortium.chain.record, consortium.chain.delta
    norms = []
    for factor in (2**6, 2**20):
        consortium.chain.manifest, consortium.chain.record, consortium.chain.delta = parent
        poisoned = {index: factor * updates[index] for index in ATTACKERS}
        norms.append(np.linalg.norm(consortium.chain.commit_updates(updates | poisoned)))
    assert norms[1] == pytest.approx(norms[0], rel=0.01)


def test_negligible_copies_do_not_lower_the_weight_of_their_authors():
    consortium, victims = Consortium(), HONEST[4:10:2]
    consortium.run_versions(30)
    shared_direction, weights = 0.25 * consortium.draw_vector(), []
    parent = consortium.chain.manifest, consortium.chain.record, consortium.chain.delta
    updates = consortium.compute_updates()
    updates |= {index: updates[index] + 0.3 * shared_direction for index in victims}
    for decoy in (consortium.draw_vector(), shared_direction):
        consortium.chain.manifest, consortium.chain.record, consortium.chain.delta = parent
        consortium.chain.commit_updates(updates | dict.fromkeys(ATTACKERS, 1e-4 * decoy))
        weights.append([consortium.chain.get_weights()[index] for index in victims])
    assert weights[1] == pytest.approx(weights[0], abs=0.01)


def test_negligible_updates_do_not_erase_the_evidence():
    """After two buffers the attackers have a penalty, but no suspension that would conceal its loss."""
    consortium = Consortium(curvature=0.02)
    consortium.run_versions(2, flip_sign)
    attackers = [consortium.chain.trainers[index] for index in ATTACKERS]

    def get_penalties():
        histories = read_histories(consortium.chain.get_state(), attackers)
        return np.maximum(histories["direction_penalty"], histories["response_penalty"])

    before = get_penalties()
    consortium.run_versions(3, lambda update, updates: 1e-4 * consortium.draw_vector())
    assert before.min() > 1
    assert (get_penalties() > 0.9 * before).all()


def test_negligible_values_do_not_dilute_a_coordinate():
    consortium = Consortium()
    zeros, negligible = commit_variants(
        consortium,
        [{index: factor * consortium.draw_vector() for index in ATTACKERS} for factor in (0, 1e-6)],
    )
    assert np.linalg.norm(zeros - negligible) < 0.01 * np.linalg.norm(zeros)


def test_spike_is_limited_to_the_magnitudes_of_other_updates():
    consortium, spike = Consortium(), np.zeros(LAYOUT.size)
    spike[0] = 1000
    plain, spiked = commit_variants(consortium, [{}, dict.fromkeys(ATTACKERS[:1], spike)])
    assert abs(spiked - plain)[0] < 0.25 * np.abs(plain).max()


@pytest.mark.parametrize("factor", [2.0**-20, 2.0**20])
def test_rule_is_scale_free(factor):
    reference, scaled = Consortium(), Consortium()
    for _ in range(12):
        updates = reference.compute_updates()
        updates |= {index: -updates[index] for index in ATTACKERS}
        delta = reference.chain.commit_updates(updates)
        scaled_delta = scaled.chain.commit_updates({index: update * factor for index, update in updates.items()})
        np.testing.assert_array_equal(delta * factor, scaled_delta)
        assert reference.chain.get_weights() == scaled.chain.get_weights()


def test_history_follows_the_trainer_across_roster_changes():
    consortium = Consortium(curvature=0.02)
    consortium.run_versions(15, flip_sign)
    members = consortium.chain.roster.members
    members["bank/new"] = members.pop(consortium.chain.trainers[HONEST[-1]])
    consortium.run_versions(1)
    assert len(consortium.chain.get_state().trainer_rows) == (TRAINER_COUNT - 1) * HISTORY_TYPE.itemsize
    assert np.flatnonzero(consortium.chain.get_trusts() < 0.1).tolist() == list(ATTACKERS)


def test_good_scores_shorten_no_suspension():
    histories = np.zeros(1, HISTORY_TYPE)
    record_scores(histories, np.full(1, 2), np.zeros(1), elapsed_rounds=0)
    for elapsed_rounds in range(round(SUSPENSION_ROUNDS)):
        record_scores(histories, np.full(1, -100), np.full(1, -100), elapsed_rounds)
        assert compute_trusts(histories, elapsed_rounds) == 0
    assert compute_trusts(histories, SUSPENSION_ROUNDS) == 1


@pytest.mark.parametrize("buffer_count", [1, 3])
def test_f_opposed_updates_and_an_unusual_one_do_not_mask_each_other(buffer_count):
    chain, rng = StepChain(LAYOUT, name_trainers(40), 10), np.random.default_rng(0)
    direction = rng.standard_normal(LAYOUT.size)
    factors = [-0.7] * 10 + [0.1] * 4 + [0.7] * 26
    for _ in range(buffer_count):
        chain.commit_updates(dict(enumerate(np.outer(factors, direction) + rng.standard_normal((40, LAYOUT.size)))))
        weights = [chain.get_weights().get(index, 0.0) for index in range(40)]
        assert max(weights[:10]) < 0.25 and min(weights[10:]) > 0.99
    assert chain.get_reasons() == dict.fromkeys(range(10), "opposed")


def test_at_most_f_updates_are_rejected():
    trusts = np.array([0.0] * 6 + [1.0] * 10)
    weights, reasons = compute_weights(trusts, np.ones(16), byzantine_count=4)
    assert reasons == dict.fromkeys(range(4), "opposed")
    assert weights.tolist() == [0] * 4 + [MIN_WEIGHT] * 2 + [1] * 10


@pytest.mark.parametrize("trainers_per_bank", [1, 4])
def test_equal_updates_share_one_norm_budget(trainers_per_bank):
    chain, rng = StepChain(LAYOUT, name_trainers(20, trainers_per_bank), 4), np.random.default_rng(0)
    updates = {index: rng.standard_normal(LAYOUT.size) for index in range(20)}
    chain.commit_updates(updates | dict.fromkeys(range(4), 10 * updates[0]))
    weights = chain.get_weights()
    assert sum(weights[index] for index in range(4)) == pytest.approx(1, abs=0.01)
    assert min(weights[index] for index in range(4, 20)) > 0.99


@pytest.mark.parametrize(("group_size", "min_weight", "max_weight"), [(4, 1.0, 1.0), (10, 0.0, 0.3)])
def test_rule_version_7_limits_only_a_large_group_with_a_shared_component(group_size, min_weight, max_weight):
    chain, rng = Version7Chain(LAYOUT, name_trainers(40), 10), np.random.default_rng(0)
    updates = rng.standard_normal((40, LAYOUT.size))
    updates[:group_size] += rng.standard_normal(LAYOUT.size)
    chain.commit_updates(dict(enumerate(updates)))
    weights = chain.get_weights()
    assert all(min_weight - 1e-9 <= weights[index] <= max_weight for index in range(group_size))
    assert min(weights[index] for index in range(group_size, 40)) > 0.99


@pytest.mark.parametrize(
    ("chain_type", "version_count"),
    [
        (Version7Chain, 70),
        pytest.param(
            StepChain, 70, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/reversal.md")
        ),
        (StepChain, 210),
    ],
)
def test_trainer_regains_its_weight_when_it_has_learned_its_private_coordinates(chain_type, version_count):
    consortium, learner = Consortium(chain_type=chain_type), ATTACKERS[0]
    consortium.run_versions(90)
    private_step, weights = 0.3 * consortium.rng.standard_normal(LAYOUT.size) * ~consortium.is_used, []
    for version in range(version_count):
        updates = consortium.compute_updates()
        updates[learner] += private_step * (version < 40)
        consortium.commit_updates(updates)
        weights.append(consortium.chain.get_weights().get(learner, 0.0))
    assert min(weights[:40]) < 0.5
    assert min(weights[-10:]) > 0.99
