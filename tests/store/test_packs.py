import contextlib
import random

import pytest

from volary.protocol.durability import count_copies
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import UnavailableError
from volary.store.blobs.packs import ChainPacks


def write_random_pack(directory, rng):
    blobs = [rng.randbytes(rng.randint(8, 300)) for _ in range(rng.randint(1, 40))]
    with contextlib.closing(ChainPacks(directory)) as packs:
        packs.write_pack(blobs)
    return {compute_hash(data): data for data in blobs}


@pytest.mark.parametrize("seed", range(10))
def test_flipped_bit_loses_at_most_one_blob_and_never_changes_one(tmp_path, seed):
    rng = random.Random(seed)
    blobs = write_random_pack(tmp_path, rng)
    [path] = tmp_path.glob("*.pack")
    content = bytearray(path.read_bytes())
    content[rng.randrange(len(content))] ^= 1
    path.write_bytes(content)
    expected = {name: data for name, data in blobs.items() if data in content}
    assert len(expected) >= len(blobs) - 1
    with contextlib.closing(ChainPacks(tmp_path)) as packs:
        pack = packs.read_containing_pack(next(iter(blobs)))
        assert {name: bytes(pack[name]) for name in blobs if name in pack}.items() <= expected.items()
        assert {name: data for name in blobs if (data := packs.read_blob(name))} == expected
        assert packs.select_packed(blobs) == expected.keys()


def test_damaged_locations_are_rebuilt_and_a_deleted_pack_is_detected(tmp_path):
    blobs = write_random_pack(tmp_path, random.Random(0))
    (tmp_path / "locations.sqlite").write_bytes(b"\xff" * 8192)
    with contextlib.closing(ChainPacks(tmp_path)) as packs:
        with pytest.raises(UnavailableError):
            packs.select_packed(blobs)
        assert {name: packs.read_blob(name) for name in blobs} == blobs
        assert packs.read_containing_pack(next(iter(blobs))) == blobs
        assert not packs.detect_loss()
        next(tmp_path.glob("*.pack")).unlink()
        assert packs.detect_loss()
        assert packs.select_packed(blobs) == set()


@pytest.mark.parametrize("seed", range(20))
def test_copy_counts_equal_a_count_by_version(seed):
    rng = random.Random(seed)
    missing = [[tuple(sorted(rng.choices(range(30), k=2))) for _ in range(rng.randint(0, 3))] for _ in range(5)]
    counts = {
        version: sum(all(not first <= version <= last for first, last in ranges) for ranges in missing)
        for version in range(30)
    }
    actual = {
        version: item.copy_count for item in count_copies(missing) for version in range(item.first, item.last + 1)
    }
    assert actual == {version: count for version, count in counts.items() if count < 5}
