import numpy as np
import pytest

from volary.codec.layout import BLOCK_SIZE, Layout
from volary.codec.snapshot import describe_snapshot, split_chunks
from volary.protocol.chain import CHUNK_VALUE_COUNT
from volary.protocol.errors import InputError

TENSORS = {"weight": np.arange(6.0).reshape(3, 2).T, "empty": np.zeros((0, 4)), "scalar": np.float16(9)}


def test_flatten_follows_the_layout_order_and_split_returns_views():
    layout = Layout.from_tensors(TENSORS)
    flat = layout.flatten(dict(reversed(TENSORS.items())))
    assert flat.tolist() == [0, 2, 4, 1, 3, 5, 9]
    layout.split(flat)["scalar"][...] = -1
    assert flat[-1] == -1


@pytest.mark.parametrize(
    ("tensors", "name"),
    [
        ({**TENSORS, "weight": np.zeros((3, 2))}, "weight"),
        ({**TENSORS, "surplus": np.zeros(1)}, "surplus"),
        ({"weight": TENSORS["weight"], "empty": TENSORS["empty"]}, "scalar"),
    ],
)
def test_mismatch_names_the_tensor(tensors, name):
    with pytest.raises(InputError, match=name):
        Layout.from_tensors(TENSORS).check_tensors(tensors)


@pytest.mark.parametrize(
    "tensor_shapes", [[], [("a", (0,))], [("a", (1,)), ("a", (1,))], [("a", (-2, -2))], [("a", (2**40, 2**40))]]
)
def test_invalid_layout_is_refused(tensor_shapes):
    with pytest.raises(InputError):
        Layout(tensor_shapes)


def test_blocks_do_not_cross_tensors():
    layout = Layout([("a", (BLOCK_SIZE + 1,)), ("b", (0,)), ("c", (5,))])
    assert layout.block_offsets.tolist() == [0, BLOCK_SIZE, BLOCK_SIZE + 1, BLOCK_SIZE + 6]
    assert layout.block_tensors.tolist() == [0, 0, 2]


def test_snapshot_changes_only_the_hash_of_a_changed_chunk():
    flat = np.arange(2 * CHUNK_VALUE_COUNT + 3, dtype=np.float32)
    assert b"".join(split_chunks(flat)) == flat.tobytes()
    before = describe_snapshot(0, flat).chunk_hashes
    flat[CHUNK_VALUE_COUNT] = 0
    assert np.equal(before, describe_snapshot(1, flat).chunk_hashes).tolist() == [True, False, True]


def test_state_is_recognized_by_name():
    names = ["norm.running_mean", "running_log_var", "scaler.count:state", "norm.weight", "running_mean.weight"]
    assert Layout((name, (1,)) for name in names).is_state.tolist() == [True, True, True, False, False]
