"""An acknowledged update survives the loss of every payload byte and file name that was not fsynced by then."""

import functools
import os
import stat
import threading

import pytest

from tests.support.storage import ShardedCluster
from volary.protocol.placement import COPY_COUNT

pytestmark = pytest.mark.integration


@pytest.fixture
def synced_states(monkeypatch):
    """By inode: a file's size or a directory's names, at the start of its last completed fsync."""
    states, locks = {}, {}

    def sync_and_record(sync, descriptor):
        status = os.fstat(descriptor)
        with locks.setdefault(status.st_ino, threading.Lock()):
            is_directory = stat.S_ISDIR(status.st_mode)
            state = os.listdir(f"/proc/self/fd/{descriptor}") if is_directory else status.st_size
            sync(descriptor)
            states[status.st_ino] = state

    for name in ("fsync", "fdatasync"):
        monkeypatch.setattr(os, name, functools.partial(sync_and_record, getattr(os, name)))
    return states


def drop_unsynced_writes(directory, states):
    paths = [path for path in directory.rglob("*") if path.is_file()]
    assert paths
    for path in paths:
        if path.name in states.get(path.parent.stat().st_ino, ()):
            os.truncate(path, states.get(path.stat().st_ino, 0))
        else:
            path.unlink()


async def test_replica_keeps_an_acknowledged_payload(tmp_path, synced_states):
    async with ShardedCluster(tmp_path, storage_node_count=0) as cluster:
        update_id = await cluster.submit_update(cluster.trainer_ids[0], is_sliced=False)
        states, directory = dict(synced_states), cluster.replicas[0].blobs.directory.payloads.directory
        await cluster.stop_replica(0)
        drop_unsynced_writes(directory, states)
        await cluster.start_replicas(0)
        assert cluster.is_on_replica(update_id)
        await cluster.check_merged([update_id, *await cluster.submit_updates(cluster.trainer_ids[1:3])])


async def test_storage_nodes_keep_every_copy_of_an_acknowledged_update(tmp_path, synced_states):
    async with ShardedCluster(tmp_path, storage_node_count=COPY_COUNT) as cluster:
        update_id = await cluster.submit_update(cluster.trainer_ids[0])
        states = dict(synced_states)
        await cluster.stop_nodes(*range(COPY_COUNT))
        for index in range(COPY_COUNT):
            drop_unsynced_writes(cluster.get_slice_directory(index), states)
        await cluster.start_nodes(*range(COPY_COUNT))
        assert cluster.count_copies(update_id) == COPY_COUNT
        await cluster.check_merged([update_id, *await cluster.submit_updates(cluster.trainer_ids[1:3])])
