"""The default rule on a quadratic loss whose minimum differs by bank."""

import numpy as np
import pytest

from tests.support.steps import StepChain, name_trainers
from volary.aggregation.arrivals import Arrivals, measure_arrivals
from volary.aggregation.bounds import CREDIT_PER_ROUND, POOL_PER_UPDATE, POOLED_NORM, SHAPE_TOLERANCE, compute_bounds
from volary.aggregation.evidence import Evidence, collect_evidence
from volary.aggregation.kernels import UpdateBatch
from volary.aggregation.similarity import Comparison
from volary.aggregation.state import HISTORY_TYPE, RuleState, read_histories
from volary.aggregation.step_size import INITIAL_GAIN
from volary.aggregation.trust import record_evidence
from volary.codec.layout import Layout
from volary.codec.sparse import encode_update

LAYOUT = Layout([("bias", (20,)), ("weight", (2000,))])
USED_COORDINATE_COUNT = 1500
TRAINER_COUNT, TRAINERS_PER_BANK = 40, 2
ATTACKERS = (0, 2, 4, 6)
HONEST = [index for index in range(TRAINER_COUNT) if index not in ATTACKERS]
HONEST_PER_BUFFER = 12


class Consortium:
    """The attackers are in every buffer, and the others in every third. A round is three versions."""

    def __init__(self, rule="default", curvature=0.3, delay=0):
        self.chain = StepChain(LAYOUT, name_trainers(TRAINER_COUNT, TRAINERS_PER_BANK), len(ATTACKERS), rule)
        self.rng, self.curvature, self.delay = np.random.default_rng(0), curvature, delay
        self.is_used = np.arange(LAYOUT.size) < USED_COORDINATE_COUNT
        self.minimum = self.draw_vector()
        self.bank_offsets = np.array([0.2 * self.draw_vector() for _ in range(TRAINER_COUNT // TRAINERS_PER_BANK)])
        self.bank_offsets -= self.bank_offsets.mean(axis=0)
        self.models = [self.chain.model.copy()]

    def draw_vector(self):
        return self.rng.standard_normal(LAYOUT.size) * self.is_used

    def compute_updates(self):
        base = self.models[max(0, len(self.models) - 1 - self.delay)]
        start = self.chain.manifest.version * HONEST_PER_BUFFER % len(HONEST)
        return {
            index: self.curvature
            * self.is_used
            * (self.minimum + self.bank_offsets[index // TRAINERS_PER_BANK] + 0.3 * self.draw_vector() - base)
            for index in [*ATTACKERS, *HONEST[start : start + HONEST_PER_BUFFER]]
        }

    def run_versions(self, version_count, attack=None):
        """Return the mean weight of each trainer. `attack` maps (own update, the buffer's updates) to an update."""
        weights = [[] for _ in range(TRAINER_COUNT)]
        for _ in range(version_count):
            updates = self.compute_updates()
            poisoned = {index: attack(updates[index], updates) for index in ATTACKERS} if attack else {}
            self.chain.commit_updates(updates | poisoned)
            self.models.append(self.chain.model.copy())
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


def test_opposed_trainers_are_rejected_and_recover():
    consortium = Consortium()
    weights = consortium.run_versions(15, flip_sign)
    assert get_reasons(consortium) == {"opposed"}
    assert weights[HONEST].min() > 0.99
    assert consortium.run_versions(12)[list(ATTACKERS)].max() < 0.1
    consortium.run_versions(300)
    assert consortium.run_versions(3).min() > 0.99


def test_unfiltered_rule_merges_the_same_attack_and_diverges():
    filtered, unfiltered = Consortium(), Consortium("unfiltered")
    filtered.run_versions(20, flip_sign)
    assert unfiltered.run_versions(20, flip_sign).min() == 1
    assert filtered.measure_error() < 0.2 < 2 < unfiltered.measure_error()


def test_colluders_are_rejected_from_their_first_buffer():
    consortium = Consortium()
    consortium.run_versions(30)
    shared_direction = consortium.draw_vector()
    consortium.run_versions(1, lambda update, updates: shared_direction)
    assert get_reasons(consortium) == {"colluding"}
    assert consortium.run_versions(15)[HONEST].min() > 0.99
    assert consortium.run_versions(3).min() > 0.99


def test_updates_without_voters_do_not_make_the_others_look_similar():
    """In a buffer of 4, the three updates of one bank have one voter each, which is too few."""
    chain, rng = StepChain(LAYOUT, name_trainers(6, 3), 1), np.random.default_rng(0)
    for _ in range(100):
        chain.commit_updates({index: rng.standard_normal(LAYOUT.size) for index in rng.permutation(6)[:4].tolist()})
        assert not chain.get_reasons()


def test_copies_of_an_update_do_not_reject_its_author():
    consortium, victim = Consortium(), HONEST[10]
    consortium.run_versions(31)
    newest = {victim: consortium.draw_vector()}

    def copy_victim(update, updates):
        newest[victim] = updates.get(victim, newest[victim])
        return newest[victim]

    assert consortium.run_versions(30, copy_victim)[victim] > 0.95


def test_unopposed_constant_push_is_rejected_as_drift():
    consortium = Consortium()
    consortium.run_versions(90)
    directions = {index: consortium.rng.standard_normal(LAYOUT.size) * ~consortium.is_used for index in ATTACKERS}
    attackers = iter(ATTACKERS * 40)
    consortium.run_versions(40, lambda update, updates: update + 0.3 * directions[next(attackers)])
    assert get_reasons(consortium) == {"drifting"}


def test_late_joiner_with_private_coordinates_keeps_its_weight():
    consortium, joiner = Consortium(), HONEST[0]
    private_minimum = 0.1 * consortium.rng.standard_normal(LAYOUT.size) * ~consortium.is_used
    for version in range(210):
        updates = consortium.compute_updates()
        if joiner in updates and version < 90:
            del updates[joiner]
        elif joiner in updates:
            updates[joiner] += 0.9 * (private_minimum - consortium.chain.model) * ~consortium.is_used
        consortium.chain.commit_updates(updates)
        consortium.models.append(consortium.chain.model.copy())
        assert consortium.chain.get_trusts()[joiner] > 0.95
    assert consortium.chain.model @ private_minimum > 0.5 * private_minimum @ private_minimum


def test_at_most_f_updates_are_rejected():
    consortium = Consortium()
    consortium.run_versions(30)
    updates, shared_direction = consortium.compute_updates(), consortium.draw_vector()
    consortium.chain.commit_updates(updates | dict.fromkeys(list(updates)[:6], shared_direction))
    assert len(consortium.chain.get_reasons()) <= len(ATTACKERS)
    assert sum(weight <= 0.05 for weight in consortium.chain.get_weights().values()) >= 2


def commit_variants(consortium, variants, staleness=None):
    """Return the delta of one buffer with each of `variants` (updates by trainer) applied, from the same parent."""
    chain, updates = consortium.chain, consortium.compute_updates()
    manifest, record, deltas = chain.manifest, chain.record, []
    for index, variant in enumerate(variants):
        chain.manifest, chain.record = manifest, record
        deltas.append(chain.commit_updates(updates | variant, staleness if index else None))
    return deltas


def test_norm_beyond_the_credit_gains_nothing():
    consortium = Consortium()
    direction = consortium.draw_vector()
    large, huge = commit_variants(consortium, [{0: direction * factor} for factor in (2**4, 2**24)])
    np.testing.assert_allclose(large, huge, atol=1e-3)


def test_frequent_submitter_spends_the_same_norm_per_round():
    consortium = Consortium(curvature=0.01)
    consortium.run_versions(30)
    consortium.run_versions(6, lambda update, updates: 100 * update)
    probes = {index: np.zeros(LAYOUT.size) for index in (ATTACKERS[0], HONEST[0])}
    zero, frequent, typical = commit_variants(
        consortium, [probes, *({**probes, index: 100 * consortium.draw_vector()} for index in probes)]
    )
    assert np.linalg.norm(frequent - zero) < 0.4 * np.linalg.norm(typical - zero)


def compute_spent_norms(idle_version_count, large_trainers):
    """Return the bounded norms of huge updates by trainers whose first update follows `idle_version_count` versions."""
    consortium = Consortium(curvature=0.01)
    for _ in range(idle_version_count):
        consortium.chain.commit_updates({i: item for i, item in consortium.compute_updates().items() if i in HONEST})
    updates = consortium.compute_updates() | {index: 100 * consortium.draw_vector() for index in large_trainers}
    state, trainers = consortium.chain.get_state(), [consortium.chain.trainers[index] for index in updates]
    histories = read_histories(state, trainers)
    batch = UpdateBatch(LAYOUT, [encode_update(LAYOUT, update) for update in updates.values()])
    arrivals = measure_arrivals(state, histories["clock"], len(ATTACKERS))
    return compute_bounds(batch, arrivals, histories["norm_credit"], len(ATTACKERS)).relative_norms[: len(ATTACKERS)]


def test_first_update_of_a_slow_trainer_may_spend_the_credit_since_version_0():
    assert compute_spent_norms(1, ATTACKERS[:1])[0] == pytest.approx(CREDIT_PER_ROUND)
    assert compute_spent_norms(12, ATTACKERS[:1])[0] > 3 * CREDIT_PER_ROUND


def test_trainers_that_return_together_share_a_pool_of_norm():
    pool = POOL_PER_UPDATE * (len(ATTACKERS) + HONEST_PER_BUFFER)
    assert compute_spent_norms(45, ATTACKERS) == pytest.approx([POOLED_NORM + pool / len(ATTACKERS)] * len(ATTACKERS))


def measure_typical_norm(norms, byzantine_count):
    """Return the norm to which updates of `norms` are bounded, over the credit of one round."""
    direction, state = np.random.default_rng(0).standard_normal(LAYOUT.size), RuleState(0, len(norms), INITIAL_GAIN)
    batch = UpdateBatch(LAYOUT, [encode_update(LAYOUT, norm * direction) for norm in norms])
    arrivals = measure_arrivals(state, np.zeros(len(norms), np.int64), byzantine_count)
    bounds = compute_bounds(batch, arrivals, np.zeros(len(norms)), byzantine_count)
    return bounds.scales[-1, -1] * norms[-1] / CREDIT_PER_ROUND


def measure_bias_norms(bias_shares, intervals):
    """Return the bounded norms of the bias tensors, in units of the bound on the whole update."""
    updates = [np.repeat([share / 20**0.5, (1 - share**2) ** 0.5 / 2000**0.5], [20, 2000]) for share in bias_shares]
    batch = UpdateBatch(LAYOUT, [encode_update(LAYOUT, update) for update in updates])
    arrivals = Arrivals(16, 16.0, np.array(intervals), np.zeros(16))
    bounds = compute_bounds(batch, arrivals, np.zeros(16), byzantine_count=4)
    norms = np.sqrt(batch.compute_statistics(bounds.limits).squared_norms) * bounds.scales
    return norms[:, 0] / bounds.relative_norms


def test_tensor_share_is_bounded_near_the_median_despite_unusual_honest_updates():
    norms = measure_bias_norms([0.99] * 4 + [0.8] * 3 + [0.2] * 9, [1.0] * 16)
    assert norms == pytest.approx([SHAPE_TOLERANCE * 0.2] * 7 + [0.2] * 9, rel=0.05)


@pytest.mark.parametrize("attacker_share", [0.0, 0.99])
def test_attackers_with_most_of_the_mass_cannot_set_the_tensor_bound(attacker_share):
    norms = measure_bias_norms([attacker_share] * 4 + [0.2] * 12, [1.0] * 4 + [0.1] * 12)
    assert norms == pytest.approx([min(attacker_share, SHAPE_TOLERANCE * 0.2)] * 4 + [0.2] * 12, rel=0.05)


def test_typical_norm_is_low_among_varied_norms_but_resists_negligible_updates():
    assert measure_typical_norm([*range(1, 17)], 4) == pytest.approx(5, rel=0.05)
    assert measure_typical_norm([1e-4] * 4 + [*range(9, 21)], 4) == pytest.approx(9, rel=0.05)
    assert measure_typical_norm([1e-4] * 9 + [10] * 7, 4) == pytest.approx(3, rel=0.05)


def score_group_similarity(cosine, large_count=0, interval=1.0):
    """Return the score of one of 10 similar updates among 40, of which the first `large_count` spend 2.5 rounds."""
    cosines = np.random.default_rng(0).normal(0, 0.05, (40, 40))
    cosines[:10, :10] = cosine
    arrivals = Arrivals(0, 100.0, np.where(np.arange(40) < 10, interval, 1.0), np.zeros(40))
    norms = CREDIT_PER_ROUND * arrivals.intervals * np.where(np.arange(40) < large_count, 2.5, 1)
    comparison, trainers = Comparison(cosines, np.arange(40)), name_trainers(40, 1)
    return collect_evidence(comparison, np.zeros(40), trainers, arrivals, np.ones(40), norms)[0].similarity[0]


def test_similarity_counts_more_between_updates_that_spend_several_rounds():
    assert score_group_similarity(0.1, 1) <= score_group_similarity(0.1) < 1 < score_group_similarity(0.1, 10)


def test_trainers_that_submit_once_per_round_may_be_more_similar():
    assert score_group_similarity(0.13) < 1 < score_group_similarity(0.13, interval=0.4)


def test_equal_updates_of_one_bank_move_the_model_less_than_unrelated_ones():
    chain, rng = StepChain(LAYOUT, name_trainers(20, 4), 4), np.random.default_rng(0)
    updates = {index: rng.standard_normal(LAYOUT.size) for index in range(20)}
    chain.commit_updates(updates | dict.fromkeys(range(4), updates[0]))
    weights = chain.get_weights()
    assert 0 < sum(weights[index] for index in range(4)) < np.sqrt(4)
    assert min(weights[index] for index in range(4, 20)) > 0.99


def test_updates_that_are_all_alike_keep_their_weight():
    chain, rng = StepChain(LAYOUT, name_trainers(20, 4), 4), np.random.default_rng(0)
    direction = rng.standard_normal(LAYOUT.size)
    chain.commit_updates({index: direction + 0.02 * rng.standard_normal(LAYOUT.size) for index in range(20)})
    assert min(chain.get_weights().values()) > 0.95


def test_opposition_lowers_trust_sooner_in_a_common_descent():
    arrivals, trusts = Arrivals(0, 100.0, np.ones(1), np.zeros(1)), []
    for coherence in (0.0, 0.3):
        histories = read_histories(RuleState(0, 100.0, INITIAL_GAIN), ["bank/trainer"])
        for _ in range(2):
            record_evidence(histories, Evidence(np.full(1, 2.0), *np.zeros((3, 1))), arrivals, np.ones(1), coherence)
        trusts.append(histories["trust"][0])
    assert trusts == pytest.approx([1, 2 / 3])


def test_f_large_updates_cannot_raise_the_norm_bound():
    """The attackers return after a pause, so they hold over a quarter of the buffer's votes."""
    consortium = Consortium(curvature=0.01)
    honest = HONEST[:HONEST_PER_BUFFER]
    for version in range(30):
        indices = honest if version % 6 else HONEST
        consortium.chain.commit_updates({index: consortium.draw_vector() for index in indices})
    updates = {index: consortium.draw_vector() for index in [*honest, *ATTACKERS]}
    parent = consortium.chain.manifest, consortium.chain.record
    norms = []
    for factor in (2**6, 2**20):
        consortium.chain.manifest, consortium.chain.record = parent
        poisoned = {index: factor * updates[index] for index in ATTACKERS}
        norms.append(np.linalg.norm(consortium.chain.commit_updates(updates | poisoned)))
    assert norms[1] == pytest.approx(norms[0], rel=0.01)


def test_negligible_copies_do_not_lower_the_weight_of_their_authors():
    consortium, victims = Consortium(), HONEST[4:10:2]
    consortium.run_versions(30)
    shared_direction, weights = 0.25 * consortium.draw_vector(), []
    parent = consortium.chain.manifest, consortium.chain.record
    updates = consortium.compute_updates()
    updates |= {index: updates[index] + 0.3 * shared_direction for index in victims}
    for decoy in (consortium.draw_vector(), shared_direction):
        consortium.chain.manifest, consortium.chain.record = parent
        consortium.chain.commit_updates(updates | dict.fromkeys(ATTACKERS, 1e-4 * decoy))
        weights.append([consortium.chain.get_weights()[index] for index in victims])
    assert weights[1] == pytest.approx(weights[0], abs=0.01)


def test_negligible_updates_do_not_erase_the_evidence():
    consortium = Consortium(curvature=0.02)
    consortium.run_versions(9, flip_sign)
    attackers = [consortium.chain.trainers[index] for index in ATTACKERS]
    before = read_histories(consortium.chain.get_state(), attackers)["opposition"]
    consortium.run_versions(3, lambda update, updates: 1e-4 * consortium.draw_vector())
    assert before.min() > 1
    assert (read_histories(consortium.chain.get_state(), attackers)["opposition"] > 0.9 * before).all()


def test_spike_is_limited_to_the_magnitudes_of_other_updates():
    consortium, spike = Consortium(), np.zeros(LAYOUT.size)
    spike[0] = 1000
    plain, spiked = commit_variants(consortium, [{}, dict.fromkeys(ATTACKERS[:1], spike)])
    assert abs(spiked - plain)[0] < 0.25 * np.abs(plain).max()


def test_negligible_values_do_not_dilute_a_coordinate():
    consortium = Consortium()
    zeros, negligible = commit_variants(
        consortium,
        [{index: factor * consortium.draw_vector() for index in ATTACKERS} for factor in (0, 1e-6)],
    )
    assert np.linalg.norm(zeros - negligible) < 0.01 * np.linalg.norm(zeros)


def test_claimed_base_version_has_no_effect():
    consortium = Consortium()
    consortium.run_versions(8)
    fresh, stale = commit_variants(consortium, [{}, {}], staleness=dict.fromkeys(ATTACKERS, 8))
    np.testing.assert_array_equal(fresh, stale)


def test_gain_falls_when_delay_causes_oscillation():
    consortium = Consortium(curvature=1.0, delay=3)
    consortium.run_versions(90)
    assert consortium.chain.get_state().gain < INITIAL_GAIN / 2
    assert consortium.measure_error() < 0.2


def test_gain_rises_when_local_steps_are_small():
    consortium = Consortium(curvature=0.002)
    consortium.run_versions(45)
    assert consortium.chain.get_state().gain > 2 * INITIAL_GAIN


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
    assert len(consortium.chain.get_state().histories) == (TRAINER_COUNT - 1) * HISTORY_TYPE.itemsize
    assert np.flatnonzero(consortium.chain.get_trusts() < 0.1).tolist() == list(ATTACKERS)
