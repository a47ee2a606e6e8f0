"""Damage to one file outside `etcd/` of one replica is detected, and repaired without an operator."""

import asyncio
import contextlib
import errno
import os
import pathlib
import random

import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.cluster import Cluster, wait_until
from volary.client.download import download_version
from volary.identity.signatures import Signer, Verifier
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import UpdateState
from volary.protocol.update import compute_update_id
from volary.store.blobs.directory import Blob, BlobDirectory
from volary.store.blobs.packs import ChainPacks
from volary.store.blobs.payload_log import PayloadLog
from volary.store.config import RetentionConfig
from volary.store.ledger.membership import Membership
from volary.store.peers.replication import ReplicatedBlobs
from volary.store.retention.scrubbing import Scrubber

pytestmark = pytest.mark.integration

RETENTION = RetentionConfig(snapshot_interval=4)
DAMAGE = {
    "flipped": lambda data: data[: len(data) // 2] + bytes([data[len(data) // 2] ^ 1]) + data[len(data) // 2 + 1 :],
    "zeroed": lambda data: bytes(len(data)),
    "truncated": lambda data: data[: len(data) // 2],
}
FILE_PATTERNS = [
    *(f"blobs/{kind}/*" for kind in BlobKind),
    *("blobs/packs/*.pack", "blobs/packs/locations.sqlite", "snapshots/4.*", "index.sqlite", "expiry", "roster"),
]


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    for name in ("RETENTION_INTERVAL", "INVENTORY_INTERVAL", "SCRUB_INTERVAL"):
        monkeypatch.setattr(f"volary.store.server.tasks.{name}", 0.1)


def damage_file(path, kind):
    path.write_bytes(DAMAGE[kind](path.read_bytes()))


def raise_read_error(*_):
    raise OSError(errno.EIO, "Input/output error")


def make_unreadable(monkeypatch, path, link_directory):
    """Reads fail until the file is replaced."""
    read_bytes, link = pathlib.Path.read_bytes, link_directory / f"link-{path.name}"
    os.link(path, link)

    def read_unless_damaged(other):
        return raise_read_error() if other == path and other.samefile(link) else read_bytes(other)

    monkeypatch.setattr("pathlib.Path.read_bytes", read_unless_damaged)


def sign_next_roster(cluster, count=1):
    consortium = cluster.consortium
    roster = replace(
        consortium.roster, number=consortium.roster.number + count, parent=cluster.replicas[0].membership.hash
    )
    return Signer(consortium.credentials[cluster.admin_id]).sign(roster)


async def wait_for_state(replica, state):
    await wait_until(lambda: replica.get_health().state == state)


def list_blobs(replica):
    """Return the kind and name of every blob that the versions need."""
    blobs = [(BlobKind.CHUNK, name) for item in replica.snapshots.by_version.values() for name in item.chunk_hashes]
    for manifest, record in replica.chain.get_recent_versions(64)[1:]:
        blobs += [(BlobKind.CHAIN, manifest.parent), (BlobKind.CHAIN, manifest.record_hash)]
        blobs += [(BlobKind.DELTA, manifest.delta_hash), *((BlobKind.UPDATE, item.update_id) for item in record.merged)]
    return blobs


async def wait_for_repair(replica, blobs):
    """The files are read through another path than the replica's, which would delete the corrupt ones."""

    def is_repaired():
        content = b"".join(path.read_bytes() for path in replica.blobs.directory.root.glob("*/*") if path.is_file())
        return all(data in content for data in blobs)

    async def is_repaired_and_ready():
        with contextlib.suppress(FileNotFoundError):
            return is_repaired() and replica.get_health().state == "ready"

    await wait_until(is_repaired_and_ready)


@pytest.mark.parametrize("is_peer_down", [False, True])
async def test_damage_to_each_kind_of_file_is_repaired(tmp_path, monkeypatch, is_peer_down):
    monkeypatch.setattr("volary.store.retention.scrubbing.MIN_PAUSE_SECONDS", 0.1)
    async with Cluster(tmp_path, replica_count=3, retention=RETENTION) as cluster:
        await cluster.replicas[0].roster_changes.change_roster(sign_next_roster(cluster))
        await cluster.commit_versions(6)
        directory, admin = cluster.configs[0].data_directory, await cluster.connect(cluster.admin_id, 0)
        await wait_until(lambda: 4 in cluster.replicas[0].snapshots.by_version)
        await wait_until(lambda: cluster.replicas[0].chain.get_hash(6))
        with monkeypatch.context() as patch:
            patch.setattr("volary.store.blobs.directory.UNPACKED_CHAIN_BLOB_COUNT", 4)
            cluster.replicas[0].blobs.directory.pack_chain_blobs()
        *_, model = await download_version(admin, 6)
        blobs = [await cluster.replicas[1].blobs.read_blob(*blob) for blob in list_blobs(cluster.replicas[0])]
        update_ids = [compute_update_id(cluster.create_update(name)[0]) for name in cluster.trainer_ids[:3]]
        await wait_for_repair(cluster.replicas[0], blobs)
        if is_peer_down:
            await cluster.stop_and_remove_replica(2)
        for kind in DAMAGE:
            await cluster.stop_replica(0)
            for pattern in FILE_PATTERNS:
                damage_file(max(directory.glob(pattern), key=lambda path: path.stat().st_size), kind)
            await cluster.start_replicas(0)
            assert [(await admin.get_outcome(name)).state for name in update_ids] == [UpdateState.MERGED] * 3
            assert np.array_equal((await download_version(admin, 6))[-1], model)
            await wait_for_repair(cluster.replicas[0], blobs)
            await wait_until(lambda: 4 in cluster.replicas[0].snapshots.by_version)


@pytest.mark.parametrize("kind", [*DAMAGE, "unreadable", "old"])
async def test_saved_roster_survives_damage_to_either_copy(tmp_path, monkeypatch, kind):
    async with Cluster(tmp_path) as cluster:
        old_roster, new_roster = (encode_object(sign_next_roster(cluster, count)) for count in (1, 2))
        verifier = Verifier(cluster.configs[0].credentials.authority_certificate)
        arguments = (tmp_path / "roster", sign_next_roster(cluster, 0), verifier)
    Membership(*arguments).adopt_roster(new_roster)
    for path in (tmp_path / "roster", tmp_path / "roster.copy"):
        if kind == "old":
            path.write_bytes(old_roster)
        elif kind == "unreadable":
            make_unreadable(monkeypatch, path, tmp_path)
        else:
            damage_file(path, kind)
        assert Membership(*arguments).data == path.read_bytes() == new_roster


async def test_unreadable_or_changed_snapshot_description_is_written_again(tmp_path, monkeypatch):
    async with Cluster(tmp_path, retention=RETENTION) as cluster:
        await cluster.commit_versions(4)
        await wait_until(lambda: 4 in cluster.replicas[0].snapshots.by_version)
        [path] = cluster.configs[0].data_directory.glob("snapshots/4.*[0-9a-f]")
        content = path.read_bytes()
        damage_file(path, "flipped")
        await wait_until(lambda: path.read_bytes() == content, 20)
        await cluster.stop_replica(0)
        make_unreadable(monkeypatch, path, tmp_path)
        await cluster.start_replicas(0)
        await wait_until(lambda: 4 in cluster.replicas[0].snapshots.by_version)
        assert path.read_bytes() == content


def test_unreadable_segment_counts_as_missing(tmp_path, monkeypatch):
    PayloadLog(tmp_path).append_envelopes([("0" * 64, b"envelope")])
    monkeypatch.setattr("os.pread", raise_read_error)
    assert PayloadLog(tmp_path).list_update_ids() == set()


def test_flipped_bit_in_the_locations_never_leaves_them_unusable(tmp_path):
    rng = random.Random(0)
    blobs = {compute_hash(data): data for data in (rng.randbytes(50) for _ in range(5))}
    with contextlib.closing(ChainPacks(tmp_path)) as packs:
        packs.write_pack(blobs.values())
    path = tmp_path / "locations.sqlite"
    content = path.read_bytes()
    for offset in rng.sample([offset for offset, value in enumerate(content) if value], 300):
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 1 << rng.randrange(8)]) + content[offset + 1 :])
        with contextlib.closing(ChainPacks(tmp_path)) as packs:
            for _ in range(2):
                with contextlib.suppress(UnavailableError):
                    packs.detect_loss()
                    packs.select_packed(blobs)
                    assert all(packs.read_blob(name) in (None, data) for name, data in blobs.items())
            packs.detect_loss()
            assert not packs.detect_loss()
            assert all(packs.read_blob(name) == blobs[name] for name in packs.select_packed(blobs))


def test_one_corrupt_read_reports_every_corrupt_blob_of_the_pack(tmp_path):
    blobs = {compute_hash(data): data for data in (bytes([value]) * 50 for value in range(4))}
    with contextlib.closing(ChainPacks(tmp_path)) as packs:
        packs.write_pack(blobs.values())
        damage_file(next(tmp_path.glob("*.pack")), "truncated")
        assert packs.read_blob(list(blobs)[-1]) is None
        assert (packs.detect_loss(), packs.detect_loss()) == (True, False)
        assert packs.select_packed(blobs) == set(list(blobs)[:1])


async def test_readiness_does_not_wait_for_the_routine_rate_of_the_scrub(tmp_path, monkeypatch):
    monkeypatch.setattr("volary.store.retention.scrubbing.MIN_PAUSE_SECONDS", 600)
    monkeypatch.setattr("volary.store.retention.scrubbing._MIN_SECONDS_PER_BLOB", 600)
    monkeypatch.setattr("volary.store.retention.scrubbing.SCRUB_BYTES_PER_SECOND", 1e-3)
    monkeypatch.setattr("volary.store.retention.scrubbing._BATCH_SIZE", 2)
    directory = BlobDirectory(tmp_path)
    blobs = [Blob(BlobKind.DELTA, compute_hash(data), memoryview(data)) for data in map(str.encode, "abcdefg")]
    directory.write_blobs(blobs)
    for blob in blobs:
        damage_file(tmp_path / blob.kind / blob.name, "flipped")
    assert directory.read_blob(BlobKind.DELTA, blobs[0].name) is None
    scrubber = Scrubber(None, ReplicatedBlobs("replica", directory, None, None, None, None), None)
    await asyncio.wait_for(scrubber.scrub_retained_blobs(), 60)
    assert (directory.count_corrupt_blobs(), scrubber.is_clean) == (len(blobs), False)


async def test_one_corrupt_blob_ends_readiness_until_all_are_checked(tmp_path, monkeypatch):
    monkeypatch.setattr("volary.store.retention.scrubbing.MIN_PAUSE_SECONDS", 600)
    async with Cluster(tmp_path, replica_count=3, retention=RETENTION) as cluster:
        await cluster.commit_versions(6)
        replica = cluster.replicas[0]
        await wait_until(lambda: replica.ledger.view.head.version == 6)
        await replica.archive.repair_deltas()
        await wait_for_state(replica, "ready")
        paths = [replica.blobs.directory.root / BlobKind.DELTA / name for name in replica.chain.list_delta_hashes(1, 6)]
        for path in paths:
            damage_file(path, "flipped")
        assert replica.blobs.directory.read_blob(BlobKind.DELTA, paths[0].name) is None
        assert replica.get_health().state == "repairing"
        await wait_for_state(replica, "ready")
        # Version 4 has a snapshot, so readiness needs the check of its delta, but not the repair.
        required_paths = [path for path in paths if path != paths[3] or path.exists()]
        assert [compute_hash(path.read_bytes()) for path in required_paths] == [path.name for path in required_paths]
        await wait_until(paths[3].exists)
        assert compute_hash(paths[3].read_bytes()) == paths[3].name
