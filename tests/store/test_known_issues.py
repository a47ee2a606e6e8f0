"""Open bugs of the store that no other file shows. Each fails only at its last check."""

import asyncio
import errno
import os
from types import SimpleNamespace

import pytest

from tests.storage.test_slice_log import create_log
from tests.store.test_omitted_replicas import install_restore
from tests.store.test_supervisor_damage import DAMAGED_VALUE, VALUE, get_database_path, wait_until_flushed
from tests.support.cluster import Cluster, wait_until
from tests.support.etcd import EtcdCluster
from tests.support.gate_model import Disk, GateModel
from tests.support.restore import wait_for_copies
from volary.protocol.encoding import encode_object
from volary.protocol.errors import InputError, UnavailableError
from volary.store.blobs.payload_log import PayloadLog
from volary.store.peers.calls import Peers
from volary.store.server import bootstrap, mount_points
from volary.store.supervisor.decisions import merge_claims
from volary.store.supervisor.directory import MemberDirectory
from volary.store.supervisor.messages import DirectoryState, Reply
from volary.store.supervisor.peers import SupervisorPeers, _describe_clone
from volary.store.supervisor.settings import SupervisorSettings
from volary.store.supervisor.wal_search import WalSearch

pytestmark = pytest.mark.integration


def mark_open_bug(name):
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=f"journal/bugs/{name}.md")


@mark_open_bug("unmounted-volume-counted-as-empty")
async def test_replica_with_read_only_credentials_refuses_a_bare_mount_point(tmp_path, monkeypatch):
    def refuse_write(*_):
        raise OSError(errno.EROFS, os.strerror(errno.EROFS))

    monkeypatch.setattr(mount_points, "write_file_atomically", refuse_write)
    cluster = Cluster(tmp_path, replica_count=3)
    try:
        (directory := cluster.configs[0].data_directory.resolve()).mkdir(parents=True, exist_ok=True)
        with monkeypatch.context() as patch:
            patch.setattr(os.path, "ismount", lambda path: path == directory)
            bootstrap.check_mount_point(cluster.configs[0])
        with pytest.raises(InputError):
            bootstrap.check_mount_point(cluster.configs[0])
    finally:
        await cluster.aclose()


@mark_open_bug("omitted-replicas-of-a-restore")
async def test_restored_store_has_what_an_omitted_majority_acknowledges(tmp_path, monkeypatch):
    async def send_unless_partitioned(peers, url, *arguments):
        if (url == cluster.urls[0]) != (peers._member_id == cluster.replica_ids[0]):
            raise UnavailableError("the network is partitioned")
        return await send_request(peers, url, *arguments)

    send_request = Peers._request
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await cluster.commit_versions()
        await wait_for_copies(cluster, 1)
        await cluster.stop_replica(0)
        await asyncio.to_thread(install_restore, cluster, 0)
        trainer = await cluster.connect(trainer_id := cluster.trainer_ids[0], timeout=120)
        update_id = (await trainer.submit_update(*cluster.create_update(trainer_id, 2, 1))).update_id
        monkeypatch.setattr(Peers, "_request", send_unless_partitioned)
        await cluster.start_replicas(0)
        if update_id not in cluster.replicas[0].ledger.view.pending:
            pytest.fail("the restored store lacks an acknowledged update")


@mark_open_bug("damaged-leader-outvoted-intact-replica")
async def test_damage_to_a_new_value_is_found_although_a_snapshot_has_replaced_its_entry(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path, 1, checkpoint_seconds=600) as cluster:
        (replica,) = await cluster.start()
        await wait_until(lambda: replica.supervisor._directory.marker.ledger_digest)
        await replica.put("unconfirmed", VALUE)
        await replica.read_keys()
        await asyncio.to_thread(replica.supervisor._directory.write_checkpoint)
        await wait_until_flushed(replica)
        await replica.kill()
        path = get_database_path(replica)
        path.write_bytes(path.read_bytes().replace(VALUE, DAMAGED_VALUE))
        assert MemberDirectory(replica.directory).inspect() is DirectoryState.SUSPECT
        monkeypatch.setattr(WalSearch, "read_entries", lambda *_: [])
        if MemberDirectory(replica.directory).inspect() is DirectoryState.TRUSTED:
            pytest.fail("the damaged database is trusted")


@mark_open_bug("removal-weakened-the-store")
def test_store_recovers_from_a_lost_disk_when_the_other_voter_has_not_saved_a_removal():
    model = GateModel(replica_count=3, faulty_count=0, seed=0)
    assert model.recover_store()
    model.remove_silent_member(model.nodes[:2])
    assert len(model.history[-1]) == 2 and len(model.nodes[0].disk.members) == 3
    for node in model.nodes:
        node.fence()
    model.nodes[1].disk = Disk()
    if not model.recover_store():
        pytest.fail("the store needs a restore")


@mark_open_bug("read-error-at-storage-nodes")
async def test_one_unreadable_record_does_not_keep_a_node_from_proving_the_absence_of_other_updates(
    tmp_path, monkeypatch
):
    def fail_read(*_):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    await create_log(tmp_path, 0b1111)
    monkeypatch.setattr(PayloadLog, "read_prefix", fail_read)
    log = await create_log(tmp_path)
    await log.retry_unreadable_records()
    if log.has_unreadable_records:
        pytest.fail("the node may hold any update")


@mark_open_bug("cloned-replica-stops-the-store")
async def test_clone_with_memory_stops_while_only_one_peer_answers():
    async def call_peer(member_id, _):
        if member_id == "silent":
            raise UnavailableError("it is down")
        return encode_object(Reply(error=_describe_clone("clone")))

    replicas = {name: SimpleNamespace(peer_url=name) for name in ("clone", "answering", "silent")}
    if not await SupervisorPeers("clone", lambda: replicas, call_peer, SupervisorSettings()).is_clone():
        pytest.fail("two processes vote under one ID")


@mark_open_bug("interrupted-revocation-blocked-another")
def test_failed_replica_of_five_can_be_revoked_after_an_interrupted_revocation_of_two_others():
    if merge_claims({"a", "b"}, {"c"}, {"a", "b", "d", "e"}, 5) is None:
        pytest.fail("the revocation is refused")
