"""Old versions move into segments, stay answerable, and are needed neither to vote nor to serve recent versions."""

import asyncio
import contextlib
import errno
import shutil
import threading
from unittest.mock import create_autospec

import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.archiving import is_hot, read_history, shorten_segments, wait_until_archived
from tests.support.cluster import wait_until
from tests.support.faulty_replica import FaultyReplica
from tests.support.lost_blobs import list_blob_paths, lose_files
from tests.support.restore import restore_store
from tests.support.retention import ModelCluster, create_retention
from tests.support.trainers import change_roster
from volary.client.download import download_version
from volary.identity import provisioning
from volary.identity.signatures import Signer
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import InputError, Reason, RefusalError, UnavailableError
from volary.protocol.messages import Acknowledgement, UpdateState, Witness
from volary.protocol.roster import Roster, Signature
from volary.protocol.update import compute_update_id
from volary.store.blobs.directory import Blob
from volary.store.ledger.view import CUT_AT_OWN_REVISION, INBOX_PREFIX, SEAL_KEY, InboxValue, encode_versioned
from volary.store.metadata.interface import Transaction
from volary.store.peers.replication import BlobDestroyedError
from volary.store.quorum.verdicts import Verdict
from volary.store.retention.snapshots import Snapshots
from volary.store.segments import directory as archive_directory
from volary.store.segments.catalog import Catalog, save_catalog
from volary.store.segments.directory import READ_TIMEOUT_SECONDS

pytestmark = pytest.mark.integration

RETENTION = create_retention(2, 2)
UNKNOWN_ID = "ab" * 32


@pytest.fixture(autouse=True)
def use_short_segments(monkeypatch):
    shorten_segments(monkeypatch)


@contextlib.asynccontextmanager
async def start_aged_cluster(directory, replica_count, head_version=15):
    """Yield a cluster with the versions up to `head_version` - 4 archived, and its history as it was committed."""
    async with ModelCluster(directory, RETENTION, replica_count) as cluster:
        history = await read_history(cluster.admin, 0)
        for version in range(1, head_version + 1):
            await cluster.advance_head(1)
            history |= await read_history(cluster.admin, version, version)
        await wait_until_archived(cluster, history[head_version - 4][0])
        yield cluster, history


def get_archive(cluster, index):
    return cluster.configs[index].data_directory / "archive"


async def wipe_replica(cluster, index):
    await cluster.stop_replica(index)
    shutil.rmtree(cluster.configs[index].data_directory)
    await cluster.start_replicas(index)


async def wait_for_state(cluster, index, state):
    await wait_until(lambda: cluster.replicas[index].get_health().state == state)


async def wait_for_hot_versions(replica, history, expected):
    await wait_until(lambda: [version for version, item in history.items() if is_hot(replica, item[0])] == expected)


def flip_byte(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


async def test_archived_versions_give_the_same_answers(tmp_path):
    async with start_aged_cluster(tmp_path, 1, head_version=39) as (cluster, history):
        for index, replica in cluster.replicas.items():
            await wait_for_hot_versions(replica, history, [0, 36, 37, 38, 39])
            client = await cluster.connect(cluster.admin_id, index)
            assert await read_history(client, 39) == history
            assert (await client.get_outcome(UNKNOWN_ID)).state is UpdateState.UNKNOWN
            with pytest.raises(RefusalError) as refusal:
                await client.get_blob(BlobKind.CHAIN, UNKNOWN_ID)
            assert refusal.value.reason is Reason.NOT_FOUND
        await wait_until(lambda: len(list(get_archive(cluster, 0).glob("*.index"))) == 2)
        database = cluster.replicas[0].chain._database
        assert database.list_candidate_versions(history[35][2][0].update_id) == []
        await wait_until(lambda: database.list_versions(0, 100) == [0, 1, 2, 3, 36, 37, 38, 39])


async def test_retry_of_an_archived_update_is_acknowledged_and_its_witness_is_accepted(tmp_path):
    async with ModelCluster(tmp_path, RETENTION, 3) as cluster:
        trainer = await cluster.connect(trainer_id := cluster.trainer_ids[0])
        acknowledgement = await trainer.submit_update(*(update := cluster.create_update(trainer_id)))
        manifest = (await trainer.poll_head(0, 30)).response.manifest
        await cluster.commit_versions(6)
        await wait_until_archived(cluster, manifest)
        await trainer.present_witness()
        assert await trainer.submit_update(*update) == acknowledgement
        other_bank = await cluster.connect(cluster.trainer_ids[1])
        outcome = await other_bank.get_outcome(compute_update_id(update[0]))
        assert (outcome.state, outcome.version, outcome.trainer) == (UpdateState.MERGED, 1, None)


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_archived_pin_survives_restarts_and_can_be_restored(tmp_path, replica_count):
    async with ModelCluster(tmp_path, RETENTION, replica_count) as cluster:
        await cluster.advance_head(7)
        await cluster.wait_for_retention()
        await cluster.admin.pin_version(7)
        await cluster.advance_head(12)
        await wait_until_archived(cluster, *await cluster.admin.get_manifests(15, 15))
        await cluster.restart_replica(0, RETENTION, "index.sqlite" if replica_count == 1 else "")
        await cluster.check_versions([7])
        await cluster.restore_version(cluster.admin, 7)
        await cluster.advance_head(1)
        await cluster.check_versions([7, 20, 21])


async def test_wiped_replica_votes_and_answers_before_it_has_the_archive(tmp_path, monkeypatch):
    async with start_aged_cluster(tmp_path, 3) as (cluster, history):
        with monkeypatch.context() as patch:
            patch.setattr("volary.store.segments.repair.SegmentRepair._rewrite_segment", refuse_repair)
            await wipe_replica(cluster, 0)
            replica = cluster.replicas[0]
            assert not any(is_hot(replica, history[version][0]) for version in range(1, 12))
            await wait_until(lambda: (item := replica.get_health().inventory) and item.missing_versions == ((0, 11),))
            assert replica.get_health().state == "repairing"
            await cluster.stop_and_remove_replica(2)
            await cluster.advance_head(1)
            client = await cluster.connect(cluster.admin_id, 0)
            assert await read_history(client, 15) == history
            assert np.array_equal((await download_version(client, 16))[-1], cluster.models[16])
            assert (await client.get_outcome(UNKNOWN_ID, min_version=12)).state is UpdateState.UNKNOWN
            with pytest.raises(UnavailableError, match="cannot search every archived version"):
                await replica.outcomes.find_outcome(UNKNOWN_ID)
        await wait_for_state(cluster, 0, "ready")
        assert (await client.get_outcome(UNKNOWN_ID)).state is UpdateState.UNKNOWN
        assert len(list(get_archive(cluster, 0).glob("*.segment"))) == 3


async def refuse_repair(*_):
    raise UnavailableError("the test delays the repair")


async def test_replica_returns_after_its_head_was_archived(tmp_path):
    async with ModelCluster(tmp_path, RETENTION, 3) as cluster:
        await cluster.advance_head(6)
        await cluster.wait_for_retention()
        history = await read_history(cluster.admin, 6)
        await cluster.stop_and_remove_replica(0)
        await cluster.advance_head(17)
        history |= await read_history(cluster.admin, 23, 7)
        await wait_until_archived(cluster, history[19][0])
        await cluster.start_replicas(0)
        await wait_until_archived(cluster, history[6][0])
        await cluster.stop_and_remove_replica(2)
        await cluster.advance_head(1)
        assert await read_history(await cluster.connect(cluster.admin_id, 0), 23) == history


async def test_nothing_leaves_the_hot_set_before_a_majority_has_the_segment(tmp_path):
    async with ModelCluster(tmp_path, RETENTION, 3) as cluster:
        for index in (1, 2):
            cluster.replicas[index].segments.directory._min_free_bytes = 2**62
        await cluster.advance_head(7)
        first, second, third = (cluster.replicas[index] for index in range(3))
        catalog = await wait_until(lambda: first.archiver.find_catalog(3))
        with pytest.raises(UnavailableError, match="pending"):
            await first.certifier.certify(catalog.create_statement(0), timeout=0.5)
        [manifest] = await cluster.admin.get_manifests(3, 3)
        assert is_hot(first, manifest) and not first.segments.catalog.segments
        second.segments.directory._min_free_bytes = 0
        await wait_until(lambda: not is_hot(first, manifest) and not is_hot(second, manifest))
        await third.chain_repair.repair_chain()
        assert is_hot(third, manifest)
        false_statement = replace(catalog.create_statement(0), catalog_hash=UNKNOWN_ID)
        assert await second.confirmations._check_statement(false_statement) is Verdict.REFUTED


async def test_checkpoint_of_one_replica_is_not_adopted(tmp_path):
    async with start_aged_cluster(tmp_path, 3, head_version=7) as (cluster, _):
        replica, segments = cluster.replicas[1], cluster.replicas[1].segments.catalog.segments
        forged = Catalog((*segments, replace(segments[-1], first=4, last=5, hash=UNKNOWN_ID)))
        single_signature = Signer(cluster.configs[1].credentials, "").sign(forged.create_statement(0))
        for certificate in (single_signature, replica.segments.catalog.certificate):
            replica.segments.catalog, original = Catalog(forged.segments, certificate), replica.segments.catalog
            with pytest.MonkeyPatch.context() as patch:
                patch.setattr(replica.archiver, "_certify_segments", refuse_repair)
                await cluster.replicas[0].segments.fetch_catalog(0, 7)
            replica.segments.catalog = original
            assert cluster.replicas[0].segments.catalog.segments == segments


async def test_copies_that_are_damaged_in_different_parts_repair_each_other(tmp_path, monkeypatch):
    async with start_aged_cluster(tmp_path, 3, head_version=11) as (cluster, history):
        paths = [next(get_archive(cluster, index).glob("4-7.*")) for index in range(3)]
        content = paths[0].read_bytes()
        flip_byte(paths[0], -1)
        flip_byte(paths[1], 100)
        paths[2].unlink()
        next(get_archive(cluster, 0).glob("0+1.*")).write_bytes(bytes(200))
        monkeypatch.setattr("volary.store.segments.repair.MIN_SCRUB_SECONDS", 0.2)
        await wait_until(lambda: all(path.exists() and path.read_bytes() == content for path in paths))
        assert await read_history(await cluster.connect(cluster.admin_id, 0), 11) == history
        await wait_until_archived(cluster, history[7][0])


async def test_only_copy_keeps_its_intact_parts_and_is_reported(tmp_path):
    async with start_aged_cluster(tmp_path, 1) as (cluster, history):
        content = (path := next(get_archive(cluster, 0).glob("4-7.*"))).read_bytes()
        flip_byte(path, -1)
        with pytest.raises(UnavailableError, match="versions 4 to 7"):
            await (await cluster.connect(cluster.admin_id, timeout=0)).get_outcome(history[7][2][0].update_id)
        assert await cluster.admin.get_outcome(history[5][2][0].update_id) == history[5][2][0]

        async def is_reported():
            return (await cluster.admin.get_status()).unrecoverable_versions == ((4, 7),)

        await wait_until(is_reported)
        await cluster.advance_head(4)
        await wait_until(lambda: cluster.replicas[0].segments.catalog.last_version == 15)
        path.write_bytes(content)
        await wait_for_state(cluster, 0, "ready")
        assert await read_history(cluster.admin, 15) == history


@pytest.mark.parametrize("damage", ["deleted", "flipped", "old"])
async def test_embedded_store_derives_a_lost_checkpoint_from_its_segments(tmp_path, damage):
    async with start_aged_cluster(tmp_path, 1) as (cluster, history):
        segments, path = cluster.replicas[0].segments.catalog.segments, tmp_path / cluster.replica_ids[0] / "checkpoint"
        await cluster.stop_replica(0)
        {
            "deleted": path.unlink,
            "flipped": lambda: flip_byte(path, 50),
            "old": lambda: save_catalog(path, Catalog(segments[:1])),
        }[damage]()
        await cluster.start_replicas(0)
        assert await read_history(cluster.admin, 15) == history
        await wait_until(lambda: cluster.replicas[0].segments.is_certified(cluster.replicas[0].segments.catalog, 0))


async def test_commits_continue_while_the_archive_does_not_respond(tmp_path, monkeypatch):
    monkeypatch.setattr(archive_directory, "READ_TIMEOUT_SECONDS", READ_TIMEOUT_SECONDS)
    async with start_aged_cluster(tmp_path, 3, head_version=11) as (cluster, history):
        release = threading.Event()
        try:
            for name in ("read_part", "find_locations", "write_segment_file"):
                function = getattr(archive_directory, name)
                monkeypatch.setattr(archive_directory, name, lambda *items, f=function: release.wait() and f(*items))
            for replica in cluster.replicas.values():
                with pytest.raises(UnavailableError, match="does not respond"):
                    await replica.outcomes.find_outcome(history[5][2][0].update_id)
            await cluster.advance_head(8)
            assert np.array_equal((await download_version(cluster.admin, 19))[-1], cluster.models[19])
        finally:
            release.set()
        await wait_until_archived(cluster, *await cluster.admin.get_manifests(15, 15))
        assert await read_history(cluster.admin, 11) == history


async def test_archive_moves_to_another_directory(tmp_path):
    async with start_aged_cluster(tmp_path, 1) as (cluster, history):
        await cluster.stop_replica(0)
        cluster.configs[0] = replace(cluster.configs[0], archive_directory=(target := tmp_path / "cold"))
        with pytest.raises(InputError, match="move its files"):
            await cluster.start_replicas(0)
        get_archive(cluster, 0).rename(target)
        await cluster.start_replicas(0)
        await cluster.advance_head(4)
        await wait_until_archived(cluster, history[15][0])
        assert len(list(target.glob("*.segment"))) == 4
        assert await read_history(cluster.admin, 15) == history


async def test_packed_chain_is_archived_once_the_roster_requires_certificates(tmp_path, monkeypatch):
    monkeypatch.setattr("volary.store.blobs.directory.UNPACKED_CHAIN_BLOB_COUNT", 2)
    monkeypatch.setattr(provisioning, "Roster", lambda *fields, requires_certificates: Roster(*fields))
    async with ModelCluster(tmp_path, RETENTION, 1) as cluster:
        await cluster.advance_head(15)
        history, replica = await read_history(cluster.admin, 15), cluster.replicas[0]
        await asyncio.to_thread(replica.blobs.directory.pack_chain_blobs)
        await replica.archiver.archive_versions()
        assert not get_archive(cluster, 0).exists()

        async def has_backlog():
            return "archive_backlog" in [problem.code for problem in (await cluster.admin.get_status()).health.problems]

        await wait_until(has_backlog)
        with monkeypatch.context() as patch:
            patch.setattr("volary.store.segments.catalog.SEGMENT_VERSION_COUNT", 1024)
            await change_roster(cluster, lambda roster: replace(roster, requires_certificates=True))
            await cluster.restart_replica(0, RETENTION, "verified_head")
        replica = cluster.replicas[0]
        await wait_until_archived(cluster, history[11][0])
        await wait_for_hot_versions(replica, history, [0, 12, 13, 14, 15])
        await wait_until(lambda: not replica.get_health().inventory.unarchived_count)
        assert not await has_backlog()
        await cluster.restart_replica(0, RETENTION, "blobs/packs/locations.sqlite")
        assert await read_history(cluster.admin, 15) == history


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a segment holds only manifests and records")
async def test_roster_of_archived_versions_leaves_the_hot_set(tmp_path):
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        replica = cluster.replicas[0]
        await change_roster(cluster, lambda roster: roster)
        roster_hash = (await replica.ledger.refresh()).roster_hash
        await change_roster(cluster, lambda roster: roster)
        await cluster.advance_head(7)
        await wait_until_archived(cluster, *await cluster.admin.get_manifests(3, 3))
        assert replica.blobs.directory.select_missing(BlobKind.CHAIN, [roster_hash])


async def test_fork_that_one_replica_writes_to_the_ledger_is_not_archived(tmp_path, monkeypatch):
    async with ModelCluster(tmp_path, RETENTION, 3) as cluster:
        with monkeypatch.context() as patch:
            patch.setattr("volary.store.segments.catalog.SEGMENT_VERSION_COUNT", 1024)
            await cluster.advance_head(7)
            await cluster.wait_for_retention()
            adversary, manifests = FaultyReplica(cluster.replicas[0], patch), await cluster.admin.get_manifests(0, 7)
            parent = compute_hash(manifests[0])
            for data in manifests[1:]:
                data = encode_object(replace(decode_object(data, Manifest), parent=parent, delta_size=1))
                parent = compute_hash(data)
                await adversary.replica.blobs.store_on_majority(Blob(BlobKind.CHAIN, parent, memoryview(data)))
            for replica in cluster.replicas.values():
                await replica.chain_verifier.verify_head()
            await adversary.write_ledger(head=replace(adversary.replica.ledger.view.head, hash=parent))
            await wait_until(lambda: all(item.chain.get_hash(7) == parent for item in cluster.replicas.values()))
        for replica in cluster.replicas.values():
            with pytest.raises(UnavailableError, match="does not descend"):
                await replica.archiver.archive_versions()
            assert replica.archiver.find_catalog(3) is None


async def test_false_base_version_of_an_archived_update_is_not_signed_and_halts_nothing(tmp_path):
    async with start_aged_cluster(tmp_path, 3, head_version=7) as (cluster, _):
        update_id = compute_update_id(cluster.create_update(trainer := cluster.trainer_ids[0])[0])
        replica, *others = cluster.replicas.values()
        for base_version in (0, 1, 5, 2**53 - 2):
            signed = replica.signer.sign(Acknowledgement(0, update_id, trainer, 1, base_version))
            [answer] = (await replica.confirmations.answer_statements([signed.body])).answers
            assert isinstance(answer, bytes) == (base_version == 0)
            # As signers of release 0.8.0 would.
            cosignature = Signature(others[0].signer.certificate, others[0].signer.sign_body(signed.body))
            await replica.witnesses.check_witness(Witness(acknowledgement=replace(signed, cosignatures=(cosignature,))))


async def verify_discarded_buffer(cluster, adversary, update_id, value):
    """Let replica 1 verify a seal of `adversary` that rejects the inbox entry `value` without reading its payload."""
    trainer_key, head = INBOX_PREFIX + cluster.trainer_ids[0], (await adversary.replica.ledger.refresh()).head
    parent_seal = decode_object(adversary.replica.chain.get_manifests(head.version, head.version)[0], Manifest).seal
    seal = replace(parent_seal, version=head.version + 1, cut=CUT_AT_OWN_REVISION, is_discarded=True)
    puts = [(trainer_key, encode_object(InboxValue(update_id, 1, *value))), (SEAL_KEY, encode_versioned(seal))]
    await adversary.replica.supervisor.metadata.transact([Transaction([], puts)])
    replica = cluster.replicas[1]
    await replica.chain_verifier.verify_buffer((await replica.ledger.refresh()).get_sealed_buffer())


async def test_replay_of_an_archived_update_is_not_signed(tmp_path, monkeypatch):
    async with start_aged_cluster(tmp_path, 3, head_version=7) as (cluster, _):
        for replica in cluster.replicas.values():
            monkeypatch.setattr(replica.committer, "_compute_version", refuse_repair)
        adversary, header = (
            FaultyReplica(cluster.replicas[0], monkeypatch),
            cluster.create_update(cluster.trainer_ids[0])[0],
        )
        update_id, recent_header = compute_update_id(header), replace(header, base_version=7)
        replays = [(0, header), (7, header), (7, recent_header), (7, None)]
        with monkeypatch.context() as patch:
            patch.setattr(archive_directory.ArchiveDirectory, "find_locations", refuse_repair)
            await verify_discarded_buffer(cluster, adversary, compute_update_id(recent_header), (7, recent_header))
            for value in replays:
                with pytest.raises(UnavailableError, match="cannot search every archived version"):
                    await verify_discarded_buffer(cluster, adversary, update_id, value)
        for value in replays:
            with pytest.raises(UnavailableError, match="already has an outcome in version 1"):
                await verify_discarded_buffer(cluster, adversary, update_id, value)
        future_header = replace(header, base_version=8)
        with pytest.raises(UnavailableError, match="later base_version 8"):
            await verify_discarded_buffer(cluster, adversary, compute_update_id(future_header), (8, future_header))


async def test_read_errors_in_the_archive_end_without_a_restart(tmp_path, monkeypatch):
    def raise_read_error(*_):
        raise OSError(errno.EIO, "Input/output error")

    async with start_aged_cluster(tmp_path, 1) as (cluster, history):
        run_paths = set(get_archive(cluster, 0).glob("*.index"))
        with monkeypatch.context() as patch:
            for module in ("files", "runs"):
                patch.setattr(f"volary.store.segments.{module}.read_file_range", raise_read_error)
            with pytest.raises(UnavailableError):
                await cluster.replicas[0].outcomes.find_outcome(history[5][2][0].update_id)
            await wait_for_state(cluster, 0, "repairing")
            await cluster.advance_head(1)
        await wait_for_state(cluster, 0, "ready")
        assert await read_history(cluster.admin, 15) == history
        assert run_paths <= set(get_archive(cluster, 0).iterdir())


async def test_archive_directory_is_reused_after_the_loss_of_the_data_directory(tmp_path):
    async with start_aged_cluster(tmp_path, 3, head_version=11) as (cluster, history):
        await cluster.stop_replica(0)
        get_archive(cluster, 0).rename(target := tmp_path / "cold")
        inodes = {path: path.stat().st_ino for path in target.glob("*.segment")}
        shutil.rmtree(cluster.configs[0].data_directory)
        cluster.configs[0] = replace(cluster.configs[0], archive_directory=target)
        await cluster.start_replicas(0)
        await wait_until_archived(cluster, history[7][0])
        assert {path: path.stat().st_ino for path in target.glob("*.segment")} == inodes
        assert await read_history(await cluster.connect(cluster.admin_id, 0), 11) == history


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/lost-archive-data.md")
async def test_replica_without_its_index_serves_although_the_segment_of_a_pin_is_lost_everywhere(tmp_path, monkeypatch):
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        await cluster.advance_head(5)
        await cluster.admin.pin_version(5)
        await cluster.advance_head(10)
        for manifest in await cluster.admin.get_manifests(4, 11):
            await wait_until_archived(cluster, manifest)
        await cluster.stop_replica(0)
        for pattern in ("archive/4-7.*", "index.sqlite*"):
            for path in cluster.configs[0].data_directory.glob(pattern):
                path.unlink()
        load_snapshots = create_autospec(Snapshots.load_snapshots, side_effect=Snapshots.load_snapshots)
        monkeypatch.setattr(Snapshots, "load_snapshots", load_snapshots)
        await cluster.start_replicas(0, wait=False)
        await wait_until(lambda: load_snapshots.call_count)
        await wait_until(lambda: cluster.replicas[0].publisher.is_ready or load_snapshots.call_count >= 5)
        if not cluster.replicas[0].publisher.is_ready:
            pytest.fail("the replica does not serve")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/lost-archive-data.md")
async def test_versions_after_a_record_that_a_restore_gave_up_are_archived(tmp_path):
    async with ModelCluster(tmp_path, create_retention(8, 8)) as cluster:
        await cluster.advance_head(5)
        await lose_files(cluster, [list_blob_paths(cluster, 2)["record"]])
        await restore_store(cluster, max_version=5)
        await cluster.commit_versions(10)
        try:
            await cluster.replicas[0].archiver.archive_versions()
        except BlobDestroyedError:
            pytest.fail("archiving stops at the lost record")
        await wait_until(lambda: cluster.replicas[0].segments.catalog.last_version >= 5)
