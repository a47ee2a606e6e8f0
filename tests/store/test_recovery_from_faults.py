"""States in which one replica, or the whole store, once stayed stuck or gave a wrong answer."""

import asyncio
import contextlib
import errno
import sqlite3

import pytest
from msgspec.structs import replace

from tests.support.cluster import OBSERVER_ID, Cluster, wait_until
from tests.support.trainers import change_roster, revoke_member
from volary.client.download import download_version
from volary.identity.roster import add_members
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.messages import Acknowledgement, UpdateState
from volary.protocol.update import UpdateHeader, compute_update_id, encode_envelope
from volary.store.blobs.directory import Blob, BlobDirectory
from volary.store.config import RetentionConfig

pytestmark = pytest.mark.integration


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr("volary.store.server.tasks.RETENTION_INTERVAL", 0.05)
    monkeypatch.setattr("volary.store.commit.publisher.MAX_PUBLICATION_LAG_SECONDS", 1.0)


async def set_max_staleness(cluster, max_staleness):
    def edit_roster(roster):
        return replace(roster, parameters=replace(roster.parameters, max_staleness=max_staleness))

    await change_roster(cluster, edit_roster)


async def test_stale_pending_update_does_not_block_exactly_k_trainers(tmp_path):
    async with Cluster(tmp_path) as cluster:
        await cluster.commit_versions(1)
        clients = [await cluster.connect(trainer) for trainer in cluster.trainer_ids[:3]]
        updates = [cluster.create_update(name, 2, min(index, 1)) for index, name in enumerate(cluster.trainer_ids[:3])]
        await clients[0].submit_update(*updates[0])
        await set_max_staleness(cluster, 0)
        for client, update in zip(clients[1:], updates[1:], strict=True):
            await client.submit_update(*update)
        assert (await clients[0].poll_head(1, timeout=20)).head.version == 2
        admin = await cluster.connect(cluster.admin_id)
        reasons = [(await admin.get_outcome(compute_update_id(header))).reason for header, _ in updates]
        assert reasons == ["stale", "buffer_discarded", "buffer_discarded"]
        assert (await cluster.commit_versions(1)).head.version == 3


async def test_payload_collected_while_its_trainer_was_revoked_is_stored_again(tmp_path, monkeypatch):
    async with Cluster(tmp_path) as cluster:
        replica, trainer = cluster.replicas[0], cluster.trainer_ids[3]
        member, add_update, resumed = (
            replica.membership.roster.members[trainer],
            replica.ledger.add_update,
            asyncio.Event(),
        )

        async def add_update_after_pause(*arguments):
            await resumed.wait()
            return await add_update(*arguments)

        monkeypatch.setattr(replica.ledger, "add_update", add_update_after_pause)
        header, payload = cluster.create_update(trainer)
        submit = asyncio.create_task((await cluster.connect(trainer, timeout=0)).submit_update(header, payload))
        await wait_until(lambda: replica.blobs.directory.list_names(BlobKind.UPDATE))
        await revoke_member(cluster, trainer)
        await asyncio.gather(submit, return_exceptions=True)
        await wait_until(lambda: not replica.blobs.directory.list_names(BlobKind.UPDATE))
        await change_roster(cluster, lambda roster: add_members(roster, {trainer: member}))
        resumed.set()
        await wait_until(lambda: compute_update_id(header) in replica.ledger.view.pending)
        assert replica.blobs.directory.list_names(BlobKind.UPDATE) == {compute_update_id(header)}


async def test_paused_collector_keeps_a_payload_that_was_admitted_again(tmp_path, monkeypatch):
    async with Cluster(tmp_path) as cluster:
        replica, trainer = cluster.replicas[0], cluster.trainer_ids[3]
        member, is_dead = replica.membership.roster.members[trainer], replica.collector._is_dead
        collect_payloads, decided, resumed = replica.collector.collect_payloads, asyncio.Event(), asyncio.Event()

        async def decide_and_pause(update_id):
            if result := await is_dead(update_id):
                decided.set()
                await resumed.wait()
            return result

        monkeypatch.setattr(replica.collector, "_is_dead", decide_and_pause)
        header, payload = cluster.create_update(trainer)
        update_id = compute_update_id(header)
        await revoke_member(cluster, trainer)
        await replica.blobs.store_locally(
            Blob(BlobKind.UPDATE, update_id, memoryview(encode_envelope(header, payload)))
        )
        await decided.wait()
        collection = asyncio.create_task(collect_payloads())
        await change_roster(cluster, lambda roster: add_members(roster, {trainer: member}))
        await (await cluster.connect(trainer)).submit_update(header, payload)
        resumed.set()
        await collection
        await collect_payloads()
        assert replica.blobs.directory.list_names(BlobKind.UPDATE) == {update_id}


async def test_retry_does_not_inherit_a_refusal_from_before_it_began(tmp_path, monkeypatch):
    async with Cluster(tmp_path) as cluster:
        await cluster.commit_versions(1)
        submissions, trainer = cluster.replicas[0].submissions, cluster.trainer_ids[3]
        save_update, wait_for_task = submissions._save_update, submissions._wait_for_task
        refused, awaited_tasks = asyncio.Event(), []

        async def refuse_and_pause(*arguments):
            monkeypatch.setattr(submissions, "_save_update", save_update)
            await set_max_staleness(cluster, 0)
            try:
                await save_update(*arguments)
            finally:
                await set_max_staleness(cluster, 1)
                refused.set()
                await wait_until(lambda: len(awaited_tasks) >= 2)

        async def record_waiter(task, *arguments):
            awaited_tasks.append(task)
            await wait_for_task(task, *arguments)

        monkeypatch.setattr(submissions, "_save_update", refuse_and_pause)
        monkeypatch.setattr(submissions, "_wait_for_task", record_waiter)
        client, update = await cluster.connect(trainer), cluster.create_update(trainer)
        first_request = asyncio.create_task(client.submit_update(*update))
        await refused.wait()
        results = await asyncio.gather(first_request, client.submit_update(*update), return_exceptions=True)
        assert results[1] == Acknowledgement(0, compute_update_id(update[0]), trainer, 1, 0)


async def test_replica_that_cannot_index_a_head_ends_its_polls(tmp_path, monkeypatch):
    async def fail_as_a_full_disk(_):
        raise sqlite3.OperationalError("database or disk is full")

    async with Cluster(tmp_path) as cluster:
        observer = await cluster.connect(OBSERVER_ID, timeout=0)
        with monkeypatch.context() as patch:
            patch.setattr(cluster.replicas[0].chain, "_run_write", fail_as_a_full_disk)
            for trainer in cluster.trainer_ids[:3]:
                await (await cluster.connect(trainer)).submit_update(*cluster.create_update(trainer))
            with pytest.raises(UnavailableError):
                await observer.poll_head(0, timeout=20)
            assert (await observer.get_status()).replicas[0].state == "lagging"
        assert (await (await cluster.connect(OBSERVER_ID)).poll_head(0, timeout=20)).head.version == 1


def overwrite_pages(path, start):
    data = path.read_bytes()
    path.write_bytes(data[:start] + b"\xff" * (len(data) - start))


def run_statement(path, statement):
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        connection.execute(statement)


INDEX_DAMAGE = {
    "header": lambda path: overwrite_pages(path, 0),
    "pages": lambda path: overwrite_pages(path, 4096),
    "manifest": lambda path: run_statement(path, "UPDATE versions SET manifest = x'00' WHERE version = 1"),
    "outcome": lambda path: run_statement(path, "DELETE FROM outcomes WHERE version = 1"),
}


@pytest.mark.parametrize("damage", INDEX_DAMAGE)
async def test_damaged_index_is_rebuilt_and_does_not_halt_the_store(tmp_path, damage):
    async with Cluster(tmp_path) as cluster:
        client = await cluster.connect(cluster.trainer_ids[3])
        acknowledgement = await client.submit_update(*cluster.create_update(cluster.trainer_ids[3]))
        for trainer in cluster.trainer_ids[:2]:
            await (await cluster.connect(trainer)).submit_update(*cluster.create_update(trainer))
        await client.poll_head(0, timeout=20)
        await cluster.commit_versions(1)
        await cluster.stop_replica(0)
        INDEX_DAMAGE[damage](cluster.configs[0].data_directory / "index.sqlite")
        await cluster.start_replicas(0)
        await client.present_witness()
        assert (await client.get_outcome(acknowledgement.update_id)).state is not UpdateState.UNKNOWN
        assert (await download_version(client, 1))[0].version == 1
        assert (await cluster.commit_versions(1)).head.version == 3


async def test_index_of_release_0_5_0_is_migrated(tmp_path):
    async with Cluster(tmp_path) as cluster:
        await cluster.commit_versions(1)
        update_id = compute_update_id(cluster.create_update(cluster.trainer_ids[0])[0])
        expected = cluster.replicas[0].chain.get_outcome(update_id)
        await cluster.stop_replica(0)
        for statement in (
            "DROP TABLE outcomes",
            "DROP TABLE staged_outcomes",
            "DROP TABLE staged_versions",
            "CREATE TABLE outcomes (update_id TEXT PRIMARY KEY, version, trainer, weight, reason) WITHOUT ROWID",
            f"INSERT INTO outcomes VALUES ('{update_id}', 1, '{expected.trainer}', 1.0, NULL)",
            "PRAGMA user_version = 1",
        ):
            run_statement(cluster.configs[0].data_directory / "index.sqlite", statement)
        await cluster.start_replicas(0)
        assert cluster.replicas[0].chain.get_outcome(update_id) == expected
        assert cluster.replicas[0].chain.get_outcome(update_id[:32] + "0" * 32) is None


async def test_replica_without_a_quorum_says_so(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await asyncio.gather(cluster.stop_replica(1), cluster.stop_replica(2))
        await wait_until(lambda: not cluster.replicas[0].publisher.is_ready)
        status = await (await cluster.connect(OBSERVER_ID, 0)).get_status()
        assert (status.replicas[0].state, status.waiting_for) == ("no_quorum", "quorum")


async def test_replica_that_cannot_call_its_peers_leaves_the_ranking(tmp_path, monkeypatch):
    async def refuse_request(*_):
        raise UnavailableError("blocked")

    async with Cluster(tmp_path, replica_count=3) as cluster:
        blocked, other = cluster.replicas[0], cluster.replicas[1]
        await wait_until(lambda: other.peers.get_health(blocked.member_id).state == "ready")
        monkeypatch.setattr(blocked.peers, "_request", refuse_request)
        await wait_until(lambda: other.peers.get_health(blocked.member_id).state == "no_quorum")
        assert blocked.publisher.is_ready


async def test_retention_frees_space_when_a_new_snapshot_does_not_fit(tmp_path, monkeypatch):
    async def refuse_snapshot(*_):
        raise RefusalError(Reason.DISK_FULL, "no space left")

    async with Cluster(tmp_path, retention=RetentionConfig(delta_versions=3, snapshot_interval=1)) as cluster:
        snapshots = cluster.replicas[0].snapshots
        await cluster.commit_versions(4)
        await wait_until(lambda: sorted(snapshots.by_version) == [0, 1, 2, 3, 4])
        monkeypatch.setattr(snapshots, "store_model", refuse_snapshot)
        await cluster.commit_versions(2)
        await wait_until(lambda: max(snapshots.by_version) == 4 and 1 not in snapshots.by_version, timeout=20)
        assert 0 in snapshots.by_version


def test_unreadable_blob_counts_as_missing(tmp_path, monkeypatch):
    def fail_as_a_bad_sector(*_):
        raise OSError(errno.EIO, "Input/output error")

    header = UpdateHeader("bank/trainer", 1, 0, compute_hash(b""))
    blobs = [
        Blob(BlobKind.CHUNK, compute_hash(b"chunk"), memoryview(b"chunk")),
        Blob(BlobKind.UPDATE, compute_update_id(header), memoryview(encode_envelope(header, b""))),
    ]
    directory = BlobDirectory(tmp_path)
    directory.write_blobs(blobs)
    with monkeypatch.context() as patch:
        patch.setattr("pathlib.Path.read_bytes", fail_as_a_bad_sector)
        patch.setattr("os.preadv", fail_as_a_bad_sector)
        assert [directory.read_blob(blob.kind, blob.name) for blob in blobs] == [None, None]
    assert [directory.list_names(blob.kind) for blob in blobs] == [set(), set()]
