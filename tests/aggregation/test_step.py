import dataclasses
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.codec_reference import LAYOUT, generate_payload, generate_values, mutate_payload
from tests.support.network_training import NetworkTraining
from tests.support.steps import StepChain, name_trainers
from volary.aggregation.interface import MAX_VOTER_COUNT
from volary.aggregation.registry import RULE_NAMES, RULE_VERSION, RULES
from volary.aggregation.state import HISTORY_TYPE
from volary.aggregation.step import run_step
from volary.codec.layout import Layout
from volary.codec.sparse import encode_update
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import InputError

pytestmark = pytest.mark.simulation

SEEDED = settings(max_examples=12, deadline=None, derandomize=True, database=None)
SMALL_LAYOUT = Layout([("weight", (30,)), ("bias", (1,))])
GOLDEN_HASHES = {
    7: {
        "default": "9a7c5f25cadd1e00",
        "unfiltered": "07266c700f409915",
        "mean": "1814cf6ae7fdeec8",
        "multi_krum": "5cf2ff66e66f2abb",
        "trimmed_mean": "4db2c9628200c01c",
        "centered_clipping": "e0af9fafea022016",
    },
    8: {
        "default": "e3d74aed81026939",
        "unfiltered": "4a4489d837604bcb",
        "mean": "a0b7d2cb18b1769f",
        "multi_krum": "06115a0d3cf7a9fa",
        "trimmed_mean": "7815f76e8d3548ea",
        "centered_clipping": "9ae44a74ee75869f",
    },
    9: {
        "default": "47de262fb8218a33",
        "unfiltered": "d04c26c889a8e445",
        "mean": "e0d2986b1c5d8036",
        "multi_krum": "f4311a48be0a2193",
        "trimmed_mean": "5439534825f38845",
        "centered_clipping": "d4b6e33707d3d314",
    },
}


def create_payloads(indices, version=0, layout=LAYOUT):
    """Return updates that share a direction. Trainer 0 opposes it, and trainer 1 has 64 times the norm."""
    common, factors = generate_values(layout.size, 1000, 24), {0: -1, 1: 64}
    return {
        index: encode_update(
            layout, (common + generate_values(layout.size, 100 * version + index, 24)) * factors.get(index, 1)
        )
        for index in indices
    }


def run_chain(rule, version_count, rule_version=RULE_VERSION):
    """Trainers 0 and 1 are in every buffer, and the other ten take turns."""
    chain = StepChain(LAYOUT, name_trainers(12, 2), 2, rule, delta_byte_budget=20_000, rule_version=rule_version)
    for version in range(version_count):
        indices = [0, 1, *(2 + (6 * version + offset) % 10 for offset in range(6))]
        chain.commit_input(chain.create_input(create_payloads(indices, version), {indices[-1]: min(version, 3)}))
    return chain


def replace_seal(inputs, **changes):
    return dataclasses.replace(inputs, seal=msgspec.structs.replace(inputs.seal, **changes))


def check_outcomes(chain, indices):
    weights, reasons = chain.get_weights(), chain.get_reasons()
    assert sorted([*weights, *reasons]) == sorted(indices)
    assert all(0 < weight <= 1 for weight in weights.values())
    assert np.isfinite(chain.model).all()


@pytest.mark.parametrize("rule", RULE_NAMES)
@pytest.mark.parametrize("rule_version", RULES)
def test_chain_hash_matches_the_rule_version(rule, rule_version):
    """Replicas on different releases must agree: the hashes of a released rule version never change."""
    manifest = run_chain(rule, 12, rule_version).manifest
    assert compute_hash(encode_object(manifest))[:16] == GOLDEN_HASHES[rule_version][rule]


@pytest.mark.parametrize("name", ["rule_state_1.bin", "rule_state_5.bin", "rule_state_6.bin"])
def test_chain_continues_from_the_state_of_an_earlier_rule_version(name):
    """The file is the last `rule_state` of run_chain("default", 12) in release 0.1.0, 0.5.0 or 0.6.0."""
    chain = StepChain(LAYOUT, name_trainers(12, 2), 2)
    chain.record = VersionRecord(rule_state=(Path(__file__).parent / "data" / name).read_bytes())
    assert chain.get_trusts() == pytest.approx([0] + [1] * 11)
    elapsed_rounds = chain.get_state().elapsed_rounds
    assert elapsed_rounds == 6 if name == "rule_state_6.bin" else elapsed_rounds > 6
    chain.commit_input(chain.create_input(create_payloads(range(8))))
    assert chain.get_state().clock == 96 + 8
    assert chain.get_reasons() == {0: "opposed"}


def test_trainers_that_rule_version_6_suspended_without_an_attacker_recover():
    """The file is the last `rule_state` of NetworkTraining(30).run_rounds(150) in release 0.6.0."""
    training = NetworkTraining(30)
    training.run_rounds(20)
    state = (Path(__file__).parent / "data" / "rule_state_6_suspended.bin").read_bytes()
    training.chain.record = VersionRecord(rule_state=state)
    assert training.chain.get_state().elapsed_rounds > 100
    assert min(map(np.mean, training.run_rounds(10))) > 0.9


def test_histories_hold_no_negative_zero():
    chain = StepChain(SMALL_LAYOUT, name_trainers(8), 2)
    chain.commit_updates(dict(enumerate(np.eye(8, SMALL_LAYOUT.size))))
    values = np.array(np.frombuffer(chain.get_state().trainer_rows, HISTORY_TYPE).tolist(), np.float64)
    assert not np.signbit(values[values == 0]).any()


@pytest.mark.parametrize("rule", RULE_NAMES)
def test_bytes_do_not_depend_on_thread_count_or_order(rule):
    inputs = run_chain(rule, 3).create_input(create_payloads(range(12)))
    roster = msgspec.structs.replace(inputs.roster, members=dict(reversed(inputs.roster.members.items())))
    reordered = dataclasses.replace(inputs, entries=inputs.entries[::-1], roster=roster)
    assert run_step(inputs) == run_step(reordered, thread_count=3) == run_step(inputs, thread_count=8)


def test_manifest_names_its_parent_record_and_delta():
    inputs = run_chain("default", 1).create_input(create_payloads(range(8)))
    result = run_step(inputs)
    assert decode_object(result.manifest, Manifest) == Manifest(
        version=2,
        parent=inputs.parent_hash,
        genesis_hash=inputs.parent.genesis_hash,
        record_hash=compute_hash(result.record),
        seal=inputs.seal,
        delta_hash=compute_hash(result.delta),
        delta_size=len(result.delta),
        lookahead=mock.ANY,
    )
    assert 0 < len(result.delta) <= inputs.seal.delta_byte_budget


@pytest.mark.parametrize("rule", RULE_NAMES)
def test_inadmissible_updates_get_a_reason_and_change_nothing(rule):
    chain = run_chain(rule, 2)
    del chain.roster.members[chain.trainers[8]]
    admissible = create_payloads(range(7))
    expected = run_step(chain.create_input(admissible, {6: 8}))
    inputs = chain.create_input({**admissible, **dict.fromkeys(range(7, 12), b"\x01")}, {6: 8, 7: 9, 11: -1})
    payloads = {update_id: inputs.payloads[update_id] for update_id in [*map(str, admissible), "10"]}
    result = run_step(dataclasses.replace(replace_seal(inputs, unavailable_ids=("9",)), payloads=payloads))
    record, expected_record = (decode_object(item.record, VersionRecord) for item in (result, expected))
    assert result.delta == expected.delta
    assert (record.merged, record.rule_state) == (expected_record.merged, expected_record.rule_state)
    assert [(item.update_id, item.reason) for item in record.rejected if item not in expected_record.rejected] == [
        ("7", "stale"),
        ("8", "revoked"),
        ("9", "payload_unavailable"),
        ("10", "payload_malformed"),
        ("11", "stale"),
    ]


def test_staleness_counts_from_the_rebased_version_between_base_and_parent():
    inputs = run_chain("mean", 5).create_input(create_payloads(range(4)), dict.fromkeys(range(4), 3))
    rule = mock.Mock(wraps=RULES[RULE_VERSION]["mean"])
    run_step(dataclasses.replace(inputs, rebased_versions={"1": 1, "2": 4, "3": 2**53}), rule=rule)
    (rule_input,) = rule.aggregate_updates.call_args.args
    assert rule_input.staleness.tolist() == [3, 3, 1, 0]


@pytest.mark.parametrize("payloads", [{}, {3: b"malformed"}])
def test_buffer_without_usable_updates_keeps_the_model_and_the_state(payloads):
    chain = run_chain("default", 2)
    state = chain.record.rule_state
    assert not chain.commit_input(chain.create_input(payloads)).any()
    assert (chain.manifest.version, chain.record.rule_state) == (3, state)
    check_outcomes(chain, payloads)


@pytest.mark.parametrize("changes", [{"rule": "median"}, {"rule_version": RULE_VERSION + 1}])
def test_unknown_rule_is_an_error(changes):
    inputs = StepChain(LAYOUT, name_trainers(3), 1).create_input(create_payloads(range(3)))
    with pytest.raises(InputError, match="rule_version"):
        run_step(replace_seal(inputs, **changes))


def draw_hostile_payload(layout, rng):
    kind = rng.integers(5)
    if kind < 2:
        payload = generate_payload(layout, rng)
        return mutate_payload(payload, rng) if kind else payload
    support = rng.random(layout.size) < rng.choice([0, 2 / layout.size, 1])
    return encode_update(layout, support * rng.choice([-1, 1]) * rng.choice([2.0**-64, 1.0, 2.0**32]))


@pytest.mark.parametrize("rule", RULE_NAMES)
@SEEDED
@given(seed=st.integers(0, 2**32), layout=st.sampled_from([LAYOUT, SMALL_LAYOUT]))
def test_step_is_total_on_hostile_payloads(rule, seed, layout):
    """Every update may be hostile. A numpy warning about overflow or NaN fails the test too."""
    rng = np.random.default_rng(seed)
    trainers = name_trainers(10, int(rng.choice([1, 3, 10])))
    chain = StepChain(layout, trainers, int(rng.integers(5)), rule, int(rng.choice([0, 40, 5000, 10**6])))
    for _ in range(6):
        indices = rng.permutation(10)[: rng.integers(1, 11)].tolist()
        chain.commit_input(chain.create_input({index: draw_hostile_payload(layout, rng) for index in indices}))
        check_outcomes(chain, indices)
        assert chain.manifest.delta_size <= chain.delta_byte_budget


@pytest.mark.parametrize("rule", RULE_NAMES)
def test_identical_updates_merge(rule):
    chain = StepChain(SMALL_LAYOUT, name_trainers(9), 2, rule)
    for _ in range(3):
        change = chain.commit_updates(dict.fromkeys(range(9), np.ones(SMALL_LAYOUT.size)))
        assert (change > 0).all()
        assert len(chain.get_weights()) >= 7


@pytest.mark.parametrize("rule", RULE_NAMES)
def test_empty_updates_are_rejected_and_change_nothing(rule):
    chain, reference = (StepChain(SMALL_LAYOUT, name_trainers(8), 2, rule) for _ in range(2))
    real = dict.fromkeys(range(3), np.ones(SMALL_LAYOUT.size))
    change = chain.commit_updates(real | dict.fromkeys(range(3, 8), np.zeros(SMALL_LAYOUT.size)))
    assert (change > 0).all() and np.array_equal(change, reference.commit_updates(real))
    assert chain.get_reasons() == reference.get_reasons() | dict.fromkeys(range(3, 8), "empty")


def test_record_holds_the_scale_of_a_clipped_update():
    chain = StepChain(SMALL_LAYOUT, name_trainers(8), 2)
    rng = np.random.default_rng(0)
    chain.commit_updates({index: rng.normal(5, 1, SMALL_LAYOUT.size) * (1 if index else 100) for index in range(8)})
    assert len(chain.record.scales) == len(chain.record.merged) == 8
    assert 0 < chain.record.scales[0] < 0.1 * min(chain.record.scales[1:])


@pytest.mark.parametrize("rule", ["default", "multi_krum"])
def test_sampled_voters_judge_a_large_buffer(rule):
    layout, indices = Layout([("weight", (500,))]), range(MAX_VOTER_COUNT + 50)
    chain = StepChain(layout, name_trainers(len(indices), 4), 2, rule)
    for version in range(8):
        chain.commit_input(chain.create_input(create_payloads(indices, version, layout)))
    check_outcomes(chain, indices)
    assert 0 in chain.get_reasons()
    assert all(chain.get_weights()[index] > 0.5 for index in indices[2:])
