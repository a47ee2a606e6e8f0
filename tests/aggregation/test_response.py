"""The filter in a converged consortium of six banks whose minima differ widely."""

import numpy as np
import pytest

from tests.support.steps import StepChain, name_trainers
from volary.aggregation.evidence import score_responses
from volary.aggregation.response import REFERENCE_COUNT
from volary.codec.layout import Layout

LAYOUT = Layout([("weight", (4000,))])
BANK_COUNT, TRAINERS_PER_BANK = 6, 4
TRAINER_COUNT = BANK_COUNT * TRAINERS_PER_BANK


class SmallConsortium:
    """All trainers submit at the same rate. A tenth of the coordinates has most of the curvature."""

    def __init__(self, buffer_size=8):
        self.chain = StepChain(LAYOUT, name_trainers(TRAINER_COUNT, TRAINERS_PER_BANK), buffer_size // 4)
        self.rng, self.buffer_size = np.random.default_rng(0), buffer_size
        self.curvatures = np.where(np.arange(LAYOUT.size) % 10, 0.1, 0.8)
        self.offsets = self.rng.standard_normal((BANK_COUNT, LAYOUT.size)).repeat(TRAINERS_PER_BANK, axis=0)
        self.offsets -= self.offsets.mean(axis=0)
        self.iterate = self.chain.model.copy()

    def commit_buffer(self, indices, factors, shifts=0.0):
        updates = self.offsets + 0.3 * self.rng.standard_normal(self.offsets.shape) - self.curvatures * self.iterate
        updates += shifts
        change = self.chain.commit_updates({index: factors.get(index, 1) * updates[index] for index in indices})
        self.iterate = self.chain.model + (self.chain.manifest.lookahead or 0) * change

    def run_rounds(self, round_count, factors=None):
        """Return each trainer's trust after each round. `factors` multiply the updates, by trainer."""
        trusts = []
        for _ in range(round_count):
            for indices in self.rng.permutation(TRAINER_COUNT).reshape(-1, self.buffer_size).tolist():
                self.commit_buffer(indices, factors or {})
            trusts.append(self.chain.get_trusts())
        return np.array(trusts)


def test_honest_trainers_keep_their_trust():
    assert SmallConsortium().run_rounds(60).mean(axis=0).min() > 0.98


@pytest.mark.parametrize("attackers", [[0, 1], [0, 4]], ids=["one_bank", "two_banks"])
def test_only_sign_flippers_lose_their_trust_in_a_chain_without_progress(attackers):
    consortium = SmallConsortium()
    consortium.run_rounds(5)
    trusts = consortium.run_rounds(45, dict.fromkeys(attackers, -1))
    assert trusts[-10:, attackers].mean() < 0.1
    assert np.delete(trusts, attackers, axis=1).mean(axis=0).min() > 0.98


@pytest.mark.parametrize("attackers", [[0, 1], [0, 4]], ids=["one_bank", "two_banks"])
def test_late_sign_flippers_lose_their_trust_until_they_respond_honestly(attackers):
    consortium = SmallConsortium()
    consortium.offsets += consortium.curvatures * 30 * consortium.rng.standard_normal(LAYOUT.size)
    consortium.run_rounds(60)
    trusts = consortium.run_rounds(45, dict.fromkeys(attackers, -1))
    assert trusts[-10:, attackers].mean() < 0.1
    assert np.delete(trusts, attackers, axis=1).mean(axis=0).min() > 0.98
    negligible_trusts = consortium.run_rounds(10, dict.fromkeys(attackers, 1e-3))
    assert negligible_trusts[-1, attackers] == pytest.approx(trusts[-1, attackers], abs=0.01)
    assert consortium.run_rounds(100)[-1].min() == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/repayment.md")
def test_former_sign_flippers_regain_their_trust_within_25_rounds():
    consortium = SmallConsortium()
    consortium.run_rounds(5)
    consortium.run_rounds(45, {0: -1, 1: -1})
    assert consortium.run_rounds(25)[-1].min() == 1


@pytest.mark.parametrize(("curvature_factor", "min_trust", "max_trust"), [(1, 0.9, 1.0), (0, 0.0, 0.3)])
def test_only_responses_repay_a_penalty(curvature_factor, min_trust, max_trust):
    """After its sign flips, trainer 0 descends its loss again, or repeats a push that ignores the model."""
    consortium = SmallConsortium()
    consortium.run_rounds(20)
    assert consortium.run_rounds(10, {0: -1})[-1, 0] < 0.05
    consortium.curvatures = np.tile(consortium.curvatures, (TRAINER_COUNT, 1))
    consortium.curvatures[0] *= curvature_factor
    trusts = consortium.run_rounds(100)[:, 0]
    assert min_trust <= trusts[-20:].mean() <= max_trust


def test_one_buffer_cannot_lower_the_trust_of_a_trainer():
    consortium = SmallConsortium()
    consortium.run_rounds(10)
    shifts = np.tile(10 * consortium.rng.standard_normal(LAYOUT.size), (TRAINER_COUNT, 1))
    shifts[0] *= -1
    consortium.commit_buffer(range(0, TRAINER_COUNT, 3), {}, shifts)
    assert consortium.chain.get_trusts().min() == 1


@pytest.mark.parametrize(("typical_responses", "expected_gain"), [([1, 1], 0.2), ([-1, 1], 0.0)])
def test_alignment_adds_to_a_negative_response_only_if_others_respond(typical_responses, expected_gain):
    responses, ones = np.array([-1.0, 1.0, *typical_responses * 5]), np.ones(12)
    plain, aligned = (score_responses(responses, ones > 0, 0 * ones, ones, score * ones) for score in (0.0, 0.2))
    assert (aligned - plain)[:2] == pytest.approx([expected_gain, 0])


def test_references_of_small_buffers_span_a_round():
    consortium = SmallConsortium(buffer_size=4)
    consortium.run_rounds(5)
    references = consortium.chain.get_state().references
    assert len(references) == REFERENCE_COUNT
    assert references[-1].clock - references[0].clock >= 0.75 * TRAINER_COUNT


def test_trainer_whose_records_no_movement_concerns_keeps_its_trust():
    consortium = SmallConsortium()
    consortium.curvatures = np.tile(consortium.curvatures, (TRAINER_COUNT, 1))
    consortium.curvatures[0], consortium.offsets[0] = 0, 0
    assert consortium.run_rounds(100)[:, 0].mean() > 0.9


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/framing-by-negated-updates.md")
def test_attackers_that_negate_an_update_do_not_lower_its_authors_trust():
    """Trainers 1 and 2 are in other groups than trainer 0, so they are part of its reference."""
    chain, rng = StepChain(LAYOUT, name_trainers(12), 2), np.random.default_rng(0)
    trusts = []
    for _ in range(30):
        updates = rng.standard_normal((12, LAYOUT.size))
        updates[1:3] -= updates[0]
        chain.commit_updates(dict(enumerate(updates)))
        trusts.append(chain.get_trusts()[0])
    assert min(trusts) == 1
