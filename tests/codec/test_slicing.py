import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.codec_reference import Block, generate_payload, mutate_payload, pack_payload
from tests.support.slices import SLICED_LAYOUT
from volary.codec import slicing
from volary.codec.layout import Layout
from volary.codec.sparse import count_entries, decode_sparse, encode_update
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import IntegrityError, RefusalError
from volary.protocol.update import UpdateHeader, compute_update_id, decode_envelope, encode_envelope
from volary.trainer.state import create_update

SLICE_COUNT = slicing.get_slice_count(SLICED_LAYOUT)


def create_noise_payload(layout):
    return encode_update(layout, np.random.default_rng(0).standard_normal(layout.size, np.float32))


def is_refused(function, *arguments):
    try:
        function(*arguments)
    except RefusalError:
        return True
    return False


@pytest.mark.parametrize(
    ("size", "slice_count"), [(1, 1), (2**21 - 1, 1), (2**21, 4), (2**23 + 5, 16), (2**24, 32), (2**30, 32)]
)
def test_slice_count_depends_on_the_size(size, slice_count):
    assert slicing.get_slice_count(Layout([("vector", (size,))])) == slice_count


def test_assignment_of_blocks_is_fixed():
    layout = Layout([("table", (6 * 2**12, 8)), ("weight", (2048, 1024)), ("bias", (3,))])
    assert [model_slice.blocks.tolist() for model_slice in slicing.create_slices(layout, 4)] == [
        [0, 4, *range(6, 22)],
        [1, 5, *range(22, 38)],
        [2, *range(38, 54), 70],
        [3, *range(54, 70)],
    ]


@pytest.mark.parametrize(
    "shapes", [[(7000, 7000)], [(2041, 2041)] * 12, [(1_700_000, 28), (896, 448)], [(512, 2048), (512,)] * 48]
)
def test_slices_of_large_layouts_have_similar_sizes(shapes):
    layout = Layout((f"tensor{index}", shape) for index, shape in enumerate(shapes))
    sizes = [model_slice.size for model_slice in slicing.create_slices(layout, slicing.get_slice_count(layout))]
    assert sum(sizes) == layout.size
    assert max(sizes) < 1.05 * layout.size / 32


@pytest.mark.parametrize("seed", range(10))
def test_pieces_are_payloads_that_join_to_the_original(seed):
    payload = generate_payload(SLICED_LAYOUT, np.random.default_rng(seed))
    pieces = slicing.split_payload(SLICED_LAYOUT, payload)
    assert slicing.join_pieces(SLICED_LAYOUT, pieces) == payload
    indices, values = decode_sparse(SLICED_LAYOUT, payload)
    blocks = np.searchsorted(SLICED_LAYOUT.block_offsets, indices, side="right") - 1
    for index, model_slice in enumerate(slicing.create_slices(SLICED_LAYOUT, SLICE_COUNT)):
        piece_indices, piece_values = decode_sparse(SLICED_LAYOUT, pieces[index])
        np.testing.assert_array_equal(piece_indices, indices[np.isin(blocks, model_slice.blocks)])
        np.testing.assert_array_equal(piece_values, values[np.isin(blocks, model_slice.blocks)])


def test_small_layout_has_its_payload_as_the_only_piece():
    layout = Layout([("weight", (100, 100))])
    assert slicing.split_payload(layout, payload := create_noise_payload(layout)) == [payload]


def test_payload_is_valid_exactly_if_it_splits_into_valid_pieces():
    def validate_by_pieces(payload):
        for piece in (pieces := slicing.split_payload(SLICED_LAYOUT, payload)):
            count_entries(SLICED_LAYOUT, piece)
        slicing.join_pieces(SLICED_LAYOUT, pieces)

    rng = np.random.default_rng(0)
    payload = generate_payload(SLICED_LAYOUT, rng)
    mutants = [b"", *(mutate_payload(payload, rng) for _ in range(300))]
    refusals = [is_refused(count_entries, SLICED_LAYOUT, mutant) for mutant in mutants]
    assert [is_refused(validate_by_pieces, mutant) for mutant in mutants] == refusals
    assert 30 < sum(refusals) < 290


def test_piece_with_a_block_of_another_slice_is_refused():
    block_index = int(slicing.create_slices(SLICED_LAYOUT, SLICE_COUNT)[1].blocks[0])
    piece = pack_payload(SLICED_LAYOUT, [Block(block_index, [0], [0])])
    assert slicing.join_pieces(SLICED_LAYOUT, slicing.split_payload(SLICED_LAYOUT, piece)) == piece
    with pytest.raises(RefusalError, match="not in slice 0"):
        slicing.join_pieces(SLICED_LAYOUT, [piece] * SLICE_COUNT)


def test_update_id_covers_each_piece():
    update = create_update("bank/trainer", 1, 0, 0, create_noise_payload(SLICED_LAYOUT), SLICED_LAYOUT)
    header, pieces = update.header, slicing.split_payload(SLICED_LAYOUT, update.payload)
    hashes, unsliced_header = slicing.hash_pieces(pieces), replace(header, slice_root="")
    assert decode_envelope(encode_envelope(header, update.payload))[0] == header
    assert compute_update_id(unsliced_header) != update.update_id
    slicing.verify_piece_hashes(SLICED_LAYOUT, header, hashes, dict(enumerate(pieces)))
    for *arguments, index, piece in [
        (header, hashes, 0, pieces[1]),
        (header, hashes, -1, pieces[-1]),
        (header, hashes[::-1], 0, pieces[-1]),
        (header, hashes[:1], 0, pieces[0]),
        (unsliced_header, hashes, 0, pieces[0]),
        (UpdateHeader("bank/trainer", 1, 0, compute_hash(b""), slice_root="0" * 64), hashes, 0, pieces[0]),
    ]:
        with pytest.raises(IntegrityError):
            slicing.verify_piece_hashes(SLICED_LAYOUT, *arguments, {index: piece})
