import asyncio
import os
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.slices import SLICED_LAYOUT
from volary.codec.slicing import compute_payload_root, hash_pieces
from volary.codec.sparse import encode_update
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.roster import Signature
from volary.protocol.storage import Bundle
from volary.protocol.update import UpdateHeader, compute_slice_root, compute_update_id
from volary.storage.copies import SliceCopies
from volary.storage.slice_log import SliceLog, read_records
from volary.store.shards.bundles import (
    create_bundle,
    decode_bundle_envelope,
    encode_bundle_envelope,
    select_pieces,
    verify_pieces,
)

PAYLOAD = encode_update(SLICED_LAYOUT, np.random.default_rng(0).normal(size=SLICED_LAYOUT.size).astype(np.float32))
HEADER = UpdateHeader("a/b", 1, 0, compute_hash(PAYLOAD), slice_root=compute_payload_root(SLICED_LAYOUT, PAYLOAD))
UPDATE_ID = compute_update_id(HEADER)
BUNDLE = create_bundle(SLICED_LAYOUT, HEADER, Signature(b"certificate", b"signature"), PAYLOAD)
REPLICAS = ("r1", "r2", "r3")


async def create_log(directory, *masks):
    log = SliceLog(directory, SLICED_LAYOUT)
    for mask in masks:
        await log.store_bundles([(UPDATE_ID, select_pieces(BUNDLE, mask))])
    return log


async def test_records_of_one_update_join_after_a_restart(tmp_path):
    first = await create_log(tmp_path, 0b0011, 0b1110)
    log = await create_log(tmp_path)
    assert log.log_id != first.log_id
    assert log.list_changes(0) == {UPDATE_ID: 0b1111}
    whole, part, unknown = await log.read_bundles([(UPDATE_ID, 0b1111), (UPDATE_ID, 0b0100), ("0" * 64, 1)])
    assert decode_bundle_envelope(encode_bundle_envelope(whole)) == whole == BUNDLE
    assert (list(dict(part.pieces)), unknown) == ([2], None)


async def test_a_damaged_record_leaves_the_inventory(tmp_path):
    log = await create_log(tmp_path, 0b0011, 0b1100)
    (path,) = tmp_path.glob("*.log")
    data, cursor = bytearray(path.read_bytes()), log.cursor
    data[-100] ^= 1
    path.write_bytes(data)
    (bundle,) = await log.read_bundles([(UPDATE_ID, 0b1111)])
    assert sorted(dict(bundle.pieces)) == [0, 1]
    assert log.list_changes(cursor) == {UPDATE_ID: 0b0011}


async def test_scrubbing_finds_damage_that_no_read_has_reached(tmp_path):
    log = await create_log(tmp_path, 0b0011, 0b1100)
    (path,) = tmp_path.glob("*.log")
    data, cursor = bytearray(path.read_bytes()), log.cursor
    await log.scrub_records()
    assert log.cursor == cursor
    data[-100] ^= 1
    path.write_bytes(data)
    await log.read_bundles([(UPDATE_ID, 0b0100)])
    assert log.get_mask(UPDATE_ID) == 0b1111
    await log.scrub_records()
    assert log.list_changes(cursor) == {UPDATE_ID: 0b0011}


async def test_every_flipped_bit_of_a_record_is_detected(tmp_path):
    pieces = [memoryview(b"a piece" * index) for index in range(1, 5)]
    header = replace(HEADER, slice_root=compute_slice_root(hash_pieces(pieces)))
    bundle = Bundle(header, BUNDLE.signature, hash_pieces(pieces), [(1, pieces[1]), (2, pieces[2])])
    log, update_id = SliceLog(tmp_path, SLICED_LAYOUT), compute_update_id(header)
    await log.store_bundles([(update_id, bundle)])
    (path,), records = tmp_path.glob("*.log"), log.locate_records(update_id, 0b0110)
    assert read_records(tmp_path, SLICED_LAYOUT, records, 0b1111) == bundle
    data = path.read_bytes()
    with path.open("r+b", buffering=0) as file:
        for index in range(records[0][1].offset, len(data)):
            for bit in range(8):
                os.pwrite(file.fileno(), bytes([data[index] ^ 1 << bit]), index)
                assert read_records(tmp_path, SLICED_LAYOUT, records, 0b1111) in (None, bundle), (index, bit)
            os.pwrite(file.fileno(), data[index : index + 1], index)


async def test_concurrent_orders_fetch_a_slice_once_unless_its_source_fails(tmp_path):
    requests, log = [], await create_log(tmp_path)

    async def read_bundles(source_id, masks):
        requests.append((source_id, masks[0][1]))
        if source_id == "failing":
            raise UnavailableError("injected")
        return [select_pieces(BUNDLE, masks[0][1])]

    copies = SliceCopies(log, SimpleNamespace(read_bundles=read_bundles))

    async def send_orders(*orders):
        return await asyncio.gather(*(copies.copy_slices(source_id, {UPDATE_ID: mask}) for source_id, mask in orders))

    assert await send_orders(("a", 0b0001), ("b", 0b0001), ("c", 0b0011)) == [True] * 3
    assert await send_orders(("failing", 0b0100), ("a", 0b0100)) == [False, True]
    assert requests == [("a", 0b0001), ("c", 0b0010), ("failing", 0b0100), ("a", 0b0100)]


async def test_deletion_needs_a_majority_of_releases_after_the_last_write(tmp_path):
    log = await create_log(tmp_path, 0b0011)
    old_cursor = log.cursor
    for replica_id in ("r1", "r1", "revoked"):
        await log.release_updates([(UPDATE_ID, old_cursor)], replica_id, REPLICAS)
    await log.store_bundles([(UPDATE_ID, select_pieces(BUNDLE, 0b0011))])
    await log.release_updates([(UPDATE_ID, log.cursor)], "r2", REPLICAS)
    await log.release_updates([(UPDATE_ID, old_cursor)], "r3", REPLICAS)
    assert log.get_mask(UPDATE_ID) == 0b0011
    await log.release_updates([(UPDATE_ID, log.cursor)], "r3", REPLICAS)
    assert await log.read_bundles([(UPDATE_ID, 0b1111)]) == [None]


async def test_a_successful_probe_does_not_hide_a_failed_write(tmp_path, monkeypatch):
    monkeypatch.setattr("volary.storage.disk.FAILURE_SECONDS", 3600.0)
    log = await create_log(tmp_path)
    (tmp_path / "1.log").mkdir()
    with pytest.raises(RefusalError):
        await log.store_bundles([(UPDATE_ID, BUNDLE)])
    await log.disk.probe_disk()
    assert log.disk.is_failing


async def test_a_full_disk_refuses_slices(tmp_path):
    log = SliceLog(tmp_path, SLICED_LAYOUT, min_free_bytes=2**60)
    with pytest.raises(RefusalError) as error:
        await log.store_bundles([(UPDATE_ID, BUNDLE)])
    assert (error.value.reason, len(log)) == (Reason.DISK_FULL, 0)


@pytest.mark.parametrize(
    "changes",
    [
        {"pieces": []},
        {"pieces": BUNDLE.pieces[:1] * 2},
        {"pieces": [(0, BUNDLE.pieces[1][1])]},
        {"pieces": [(4, BUNDLE.pieces[0][1])]},
        {"pieces": [(-1, BUNDLE.pieces[3][1])]},
        {"piece_hashes": BUNDLE.piece_hashes[::-1]},
        {"header": replace(HEADER, slice_root="")},
    ],
)
def test_an_altered_bundle_does_not_verify(changes):
    assert verify_pieces(SLICED_LAYOUT, BUNDLE) == UPDATE_ID
    with pytest.raises(IntegrityError):
        verify_pieces(SLICED_LAYOUT, replace(BUNDLE, **changes))


async def test_a_release_during_a_repeated_write_does_not_delete_the_new_record(tmp_path):
    log = await create_log(tmp_path, 0b1111)
    run_write, cursor = log.disk.run_write, log.cursor

    async def write_and_release(write):
        await run_write(write)
        for replica_id in REPLICAS:
            await log.release_updates([(UPDATE_ID, cursor)], replica_id, REPLICAS)

    log.disk.run_write = write_and_release
    await log.store_bundles([(UPDATE_ID, BUNDLE)])
    assert await log.read_bundles([(UPDATE_ID, 0b1111)]) == [BUNDLE]
