"""The step gives the same bytes for every grouping of the slices, and nearly the result of one slice."""

import tracemalloc

import numpy as np
import pytest
from blake3 import blake3

from tests.support.codec_reference import generate_payload, generate_values, mutate_payload
from tests.support.slices import SLICED_LAYOUT, SPARSE_LAYOUTS, ReplayExchange, retain_pieces, run_participants
from tests.support.steps import StepChain, name_trainers
from volary.aggregation import similarity, step
from volary.aggregation.kernels import UpdateBatch
from volary.aggregation.shard import Shard
from volary.aggregation.spectrum import MAX_AMPLIFICATION, flatten_spectra
from volary.aggregation.step import is_sliced, run_step
from volary.codec.layout import Layout
from volary.codec.slicing import get_slice_count
from volary.codec.sparse import decode_sparse, encode_update
from volary.protocol.errors import InputError

SMALL_LAYOUT = Layout([("table", (999, 4)), ("weight", (30, 20)), ("norm.running_mean", (20,))])
TRAINER_COUNT, BYZANTINE_COUNT = 12, 2


def generate_honest_payloads(layout, rng, count):
    """The updates share a direction, and have more of their entries outside the table than in it."""
    scales = np.repeat([1e-3 if name == "table" else 1.3e-3 for name in layout.names], np.diff(layout.offsets))
    common = rng.standard_normal(layout.size, np.float32)
    return [
        encode_update(layout, scales * (common + rng.standard_normal(layout.size, np.float32))) for _ in range(count)
    ]


def generate_hostile_payloads(layout, rng, count):
    one_entry = np.zeros(layout.size, np.float32)
    one_entry[rng.integers(layout.size)] = 2.0 ** rng.integers(-64, 33)
    arbitrary = [generate_payload(layout, rng) for _ in range(4)]
    payloads = [
        *arbitrary,
        *(mutate_payload(payload, rng) for payload in arbitrary),
        *(encode_update(layout, np.full(layout.size, value)) for value in (0, 2.0**-64, 2.0**32)),
        encode_update(layout, one_entry),
        b"",
    ]
    return [payloads[index] for index in rng.integers(len(payloads), size=count)]


def draw_participants(inputs, rng):
    """The first holds no slice. Each slice has two holders, if there are two."""
    worker_count, slice_count = int(rng.integers(1, 5)), get_slice_count(inputs.layout)
    holders = [rng.permutation(worker_count)[:2] for _ in range(slice_count)]
    groups = [[index for index in range(slice_count) if worker in holders[index]] for worker in range(-1, worker_count)]
    return [
        (
            retain_pieces(inputs, group, [name for name in inputs.payloads if rng.random() < 0.2]),
            group,
            int(rng.integers(1, 4)),
        )
        for group in groups
    ]


@pytest.mark.parametrize("layout", [SLICED_LAYOUT, SMALL_LAYOUT], ids=["sliced", "small"])
@pytest.mark.parametrize("seed", range(6))
def test_every_grouping_gives_the_same_bytes(layout, seed):
    rng, rule = np.random.default_rng(seed), "unfiltered" if seed == 5 else "default"
    budget = (1_500_000, 20_000, 300, 10, 90_000, 50_000)[seed]
    chain = StepChain(layout, name_trainers(TRAINER_COUNT), BYZANTINE_COUNT, rule, budget)
    honest = generate_honest_payloads(layout, rng, TRAINER_COUNT)
    for honest_count, hostile_count in [(12, 0), (9, 3), (0, 8), (2, 1), (0, 0), (12, 0)]:
        payloads = honest[:honest_count] + generate_hostile_payloads(layout, rng, hostile_count)
        inputs = chain.create_input(dict(enumerate(payloads)))
        results, _ = run_participants(draw_participants(inputs, rng))
        assert set(results) == {run_step(inputs)}
        assert len(results[0].delta) <= budget
        chain.commit_input(inputs)
    assert chain.model.any() == (budget > 10)


@pytest.fixture(scope="module")
def second_input():
    chain = StepChain(SLICED_LAYOUT, name_trainers(TRAINER_COUNT), BYZANTINE_COUNT, delta_byte_budget=50_000)
    payloads = dict(enumerate(generate_honest_payloads(SLICED_LAYOUT, np.random.default_rng(0), TRAINER_COUNT)))
    chain.commit_input(chain.create_input(payloads))
    return chain.create_input(payloads)


def test_lost_slice_is_recomputed_from_the_combined_values(second_input):
    (result,), log = run_participants([(second_input, range(4), 1)])
    exchange = ReplayExchange(log, [2])
    assert run_step(retain_pieces(second_input, [2]), exchange=exchange) == result
    assert exchange.call_count == len(log.combined) <= 10


@pytest.mark.parametrize("layout", [SLICED_LAYOUT, SPARSE_LAYOUTS[1]], ids=["large_matrices", "small_matrix"])
def test_condensed_exchanges_give_the_same_result_from_the_same_cosines(layout, monkeypatch):
    monkeypatch.setattr(
        similarity, "submit_voter_cosines", lambda each, voters, _: each.submit_cosines(each.select_rows(voters))
    )
    rng, chain = np.random.default_rng(0), StepChain(layout, name_trainers(TRAINER_COUNT), BYZANTINE_COUNT)
    for hostile_count in (0, 2, 8):
        payloads = generate_honest_payloads(layout, rng, TRAINER_COUNT - hostile_count)
        inputs = chain.create_input(dict(enumerate(payloads + generate_hostile_payloads(layout, rng, hostile_count))))
        participants = draw_participants(inputs, rng)
        results, log = run_participants(participants)
        with monkeypatch.context() as patch:
            patch.setattr(step, "FIRST_CONDENSED_RULE_VERSION", chain.rule_version + 1)
            expected, _ = run_participants(participants)
        assert results == expected
        assert len(log.combined) == (9 if layout is SLICED_LAYOUT else 5)
        chain.commit_input(inputs)


@pytest.mark.parametrize(
    ("layout", "expected"), list(zip(SPARSE_LAYOUTS, ["67ca139887fee9ce", "502387779df85948"], strict=True))
)
def test_exchanges_of_rule_version_8_are_those_of_its_release(layout, expected):
    """Nodes of both releases compute one step during an upgrade, and compare the hashes of their results."""
    digest = blake3()
    chain = StepChain(layout, name_trainers(TRAINER_COUNT), BYZANTINE_COUNT, delta_byte_budget=50_000, rule_version=8)
    for version in range(3):
        values = (generate_values(layout.size, 100 * version + index, 24) for index in range(TRAINER_COUNT))
        inputs = chain.create_input(chain.encode_updates(dict(enumerate(values))))
        (result,), log = run_participants([(inputs, range(get_slice_count(layout)), 2)])
        for partials, combined in zip(log.partials.values(), log.combined, strict=True):
            digest.update(b"".join([*partials.values(), combined, result.manifest]))
        chain.commit_input(inputs)
    assert digest.hexdigest(8) == expected


def test_participant_allocates_less_than_the_model():
    layout = Layout([("table", (2**20, 8)), ("weight", (2900, 2900))])
    chain = StepChain(layout, name_trainers(5), 2, delta_byte_budget=50_000)
    inputs = chain.create_input(dict(enumerate(generate_honest_payloads(layout, np.random.default_rng(0), 1) * 5)))
    _, log = run_participants([(inputs, range(32), 1)])
    held_inputs = retain_pieces(inputs, [7])
    tracemalloc.start()
    try:
        run_step(held_inputs, exchange=ReplayExchange(log, [7]))
        assert tracemalloc.get_traced_memory()[1] < 4 * layout.size / 3
    finally:
        tracemalloc.stop()


def test_piece_with_blocks_of_another_slice_makes_the_update_malformed(second_input):
    inputs = retain_pieces(second_input, range(4))
    forged = inputs.payloads["3"] | {1: inputs.payloads["3"][2]}
    for rule_version in (7, 8):
        chain = StepChain(SLICED_LAYOUT, name_trainers(TRAINER_COUNT), BYZANTINE_COUNT, rule_version=rule_version)
        chain.commit_input(
            chain.create_input({int(name): pieces for name, pieces in inputs.payloads.items()} | {3: forged})
        )
        assert chain.get_reasons() == {3: "payload_malformed"}


@pytest.mark.parametrize(
    ("rule", "rule_version"), [("default", 7), ("mean", 8), ("multi_krum", 8), ("trimmed_mean", 8)]
)
def test_unsliced_rule_joins_the_pieces_and_takes_no_exchange(second_input, rule, rule_version):
    chain = StepChain(SLICED_LAYOUT, name_trainers(TRAINER_COUNT), BYZANTINE_COUNT, rule, rule_version=rule_version)
    inputs = chain.create_input({int(name): payload for name, payload in second_input.payloads.items()})
    assert is_sliced(second_input.seal)
    assert not is_sliced(inputs.seal)
    assert run_step(retain_pieces(inputs, range(4))) == run_step(inputs)
    with pytest.raises(InputError, match="takes no exchange"):
        run_participants([(inputs, range(4), 1)])


def test_sliced_rule_continues_the_state_of_version_7(second_input):
    chain = StepChain(SLICED_LAYOUT, name_trainers(TRAINER_COUNT), BYZANTINE_COUNT, rule_version=7)
    for chain.rule_version in (7, 7, 8, 8, 9, 9):
        chain.commit_input(chain.create_input({int(name): payload for name, payload in second_input.payloads.items()}))
        assert len(chain.get_weights()) == TRAINER_COUNT


@pytest.mark.parametrize("byte_budget", [20_000, 1_500_000])
def test_slices_change_the_step_by_little(monkeypatch, second_input, byte_budget):
    def run_chain():
        chain = StepChain(SLICED_LAYOUT, name_trainers(TRAINER_COUNT), BYZANTINE_COUNT, delta_byte_budget=byte_budget)
        payloads = {int(name): payload for name, payload in second_input.payloads.items()}
        for _ in range(2):
            chain.commit_input(chain.create_input(payloads))
        return SLICED_LAYOUT.split(chain.model), len(chain.delta)

    tensors, delta_size = run_chain()
    monkeypatch.setattr(step, "get_slice_count", lambda layout: 1)
    expected_tensors, expected_size = run_chain()
    assert delta_size == pytest.approx(expected_size, rel=0.02)
    for name in ("table", "large.weight", "narrow.weight"):
        assert np.linalg.norm(tensors[name] - expected_tensors[name]) < 0.1 * np.linalg.norm(expected_tensors[name])


def test_sliced_cosines_are_as_accurate_as_whole_ones(second_input):
    payloads = list(second_input.payloads.values())
    dense = np.zeros((len(payloads), SLICED_LAYOUT.size), np.float32)
    for row, payload in zip(dense, payloads, strict=True):
        indices, values = decode_sparse(SLICED_LAYOUT, payload)
        row[indices] = values / np.linalg.norm(values)
    batch = UpdateBatch(SLICED_LAYOUT, payloads, shard=Shard(SLICED_LAYOUT, 4))
    (sketches,) = batch.compute_sliced_sketches([b"seed"], 1.0, np.inf, 2048)
    errors = sketches.submit_cosines(sketches)() - dense @ dense.T
    assert errors.std() < 1.3 * 8192**-0.5
    assert np.abs(errors.diagonal()).max() < 1e-4


@pytest.mark.parametrize("shape", [(401, 500), (2000, 35), (40, 2500)])
@pytest.mark.parametrize(("exponent", "tolerance"), [(0, 0.01), (0.5, 0.07), (1, 0.01), (2, 0.01)])
@pytest.mark.parametrize("magnitude", [2.0**-70, 1, 2.0**40])
def test_flattening_of_a_split_matrix_matches_its_definition(shape, exponent, tolerance, magnitude):
    left, values, right = np.linalg.svd(np.random.default_rng(0).standard_normal(shape), full_matrices=False)
    values, damping = np.arange(1.0, len(values) + 1) ** -exponent, MAX_AMPLIFICATION**-2
    expected = left * (values * np.sqrt((1 + damping) / (values**2 + damping))) @ right
    change = (magnitude * left * values @ right).astype(np.float32).ravel()
    flatten_spectra(Shard(Layout([("weight", shape)]), slice_count=3), change)
    assert np.linalg.norm(change.reshape(shape) / magnitude - expected) < tolerance * np.linalg.norm(expected)
