"""A trainer's period, phase and stated age gain it neither force nor trust."""

import numpy as np
import pytest

from tests.aggregation.test_response import TRAINER_COUNT, SmallConsortium
from tests.support.steps import StepChain, name_trainers
from volary.aggregation.rule8.filter.state import ROW_TYPE, decode_filter_state, read_rows
from volary.aggregation.state import read_histories
from volary.codec.layout import Layout

LAYOUT = Layout([("weight", (2000,))])


def measure_push(period):
    """Return how far 8 of 80 trainers move the model if each submits one diluted push in `period` rounds."""
    chain, rng = StepChain(LAYOUT, name_trainers(80), 8), np.random.default_rng(0)
    direction = rng.choice([-1.0, 1.0], LAYOUT.size)
    for round_index in range(32):
        updates = dict(enumerate(rng.standard_normal((80, LAYOUT.size))))
        for index in range(8):
            updates[index] += 0.15 * direction
            if (round_index + index) % period:
                del updates[index]
        chain.commit_updates(updates)
    return chain.model @ direction


def test_attackers_that_take_turns_lose_force_in_proportion():
    assert measure_push(period=4) < 0.5 * measure_push(period=1)


def run_sign_flippers(stated_age):
    """Return the trusts of two sign flippers that claim `stated_age`, in each of 30 rounds."""
    consortium = SmallConsortium()
    create_input = consortium.chain.create_input
    consortium.run_rounds(5)
    consortium.chain.create_input = lambda payloads, _: create_input(payloads, {0: stated_age, 4: stated_age})
    trusts = consortium.run_rounds(30, {0: -1, 4: -1})
    return trusts[:, [0, 4]]


def test_stated_age_does_not_change_a_trainers_trust():
    assert run_sign_flippers(stated_age=4) == pytest.approx(run_sign_flippers(stated_age=0), abs=0.02)


def get_response_deficit(chain, index):
    state = decode_filter_state(chain.record.rule_state, TRAINER_COUNT, 2)
    keys = read_histories(state, chain.trainers)["key"]
    return read_rows(state, state.evidence_rows, ROW_TYPE, keys)["response_deficit"][index]


def test_updates_that_are_too_rare_to_be_tested_do_not_erase_a_negative_response():
    consortium = SmallConsortium()
    consortium.run_rounds(5)
    consortium.run_rounds(30, {0: -1})
    deficit = get_response_deficit(consortium.chain, 0)
    for round_index in range(1, 41):
        submitters = consortium.rng.permutation(np.arange(round_index % 4 > 0, TRAINER_COUNT)).tolist()
        for start in range(0, len(submitters), 8):
            consortium.commit_buffer(submitters[start : start + 8], {0: -1})
    assert get_response_deficit(consortium.chain, 0) == deficit > 1
