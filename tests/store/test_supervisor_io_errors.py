"""An I/O error that ends leaves the etcd directory trusted."""

import asyncio
import errno
import os
from pathlib import Path

import pytest

from tests.support.cluster import wait_until
from tests.support.etcd import EtcdCluster, revert_directory
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import UnavailableError
from volary.store.supervisor import supervisor
from volary.store.supervisor.directory import MemberDirectory
from volary.store.supervisor.messages import DirectoryState, GetReport, Reply, Request
from volary.store.supervisor.process import build_command

pytestmark = pytest.mark.integration


async def test_majority_starts_when_fdatasync_works_again(tmp_path, monkeypatch):
    def fail_sync(_):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    async with EtcdCluster(tmp_path) as cluster:
        first, second, third = await cluster.start()
        await cluster.kill_and_remove(third)
        await first.put("saved")
        await asyncio.gather(*(replica.kill() for replica in cluster))
        with monkeypatch.context() as patch:
            patch.setattr(os, "fdatasync", fail_sync)
            first.start()
            second.start()
            await wait_until(lambda: all("suspect" in (item.supervisor.wait_reason or "") for item in (first, second)))
        assert await first.read_keys() == {"saved"}
        assert first.supervisor.rejoin_count == second.supervisor.rejoin_count == 0


class ReadErrors:
    """Makes each open of a matching file below one of `directories` fail."""

    def __init__(self, monkeypatch, pattern, error_number=errno.EIO):
        self.directories = []
        open_path = Path.open

        def open_or_fail(path, *arguments, **options):
            if path.match(pattern) and any(map(path.is_relative_to, self.directories)):
                raise OSError(error_number, os.strerror(error_number))
            return open_path(path, *arguments, **options)

        monkeypatch.setattr(Path, "open", open_or_fail)


async def write_and_revert_one_holder(cluster):
    """Return the only replica that still has the key "saved", and the two others. All are stopped."""
    holder, reverted, outdated = await cluster.start()
    backup = reverted.copy_directory()
    await outdated.kill()
    await holder.put("saved")
    await asyncio.gather(holder.kill(), reverted.kill())
    revert_directory(reverted.directory, backup)
    return holder, reverted, outdated


@pytest.mark.parametrize(
    ("pattern", "error_number"), [("volary-marker", errno.EIO), ("*.wal", errno.EBADMSG), ("db", errno.EIO)]
)
async def test_gate_waits_for_a_holder_that_cannot_read_its_log(tmp_path, monkeypatch, pattern, error_number):
    async with EtcdCluster(tmp_path) as cluster:
        holder, _, outdated = await write_and_revert_one_holder(cluster)
        errors = ReadErrors(monkeypatch, pattern, error_number)
        errors.directories = [holder.directory]
        for replica in cluster:
            replica.start()
        await outdated.wait_for_reason(f"{holder.member_id} cannot read its log")
        errors.directories = []
        assert await outdated.read_keys() == {"saved"}
        assert holder.supervisor.rejoin_count == 0


async def test_log_counts_while_etcd_exits_for_an_unknown_cause(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path) as cluster:
        holder, _, outdated = await write_and_revert_one_holder(cluster)

        def build_failing_command(binary, options):
            return ["/bin/false"] if options["data-dir"] == holder.directory else build_command(binary, options)

        with monkeypatch.context() as patch:
            patch.setattr(supervisor, "build_command", build_failing_command)
            for replica in cluster:
                replica.start()
            await wait_until(lambda: holder.supervisor._failure_count > supervisor.MAX_FAILURE_COUNT)
            with pytest.raises(UnavailableError):
                await outdated.read_keys(timeout=2)
        assert await outdated.read_keys() == {"saved"}


@pytest.mark.parametrize("pattern", ["volary-marker", "*.wal"])
async def test_read_errors_at_a_running_majority_leave_its_directories_trusted(tmp_path, monkeypatch, pattern):
    async with EtcdCluster(tmp_path, checkpoint_seconds=0.2) as cluster:
        first, second, _ = await cluster.start()
        await first.put("saved")
        errors = ReadErrors(monkeypatch, pattern)
        errors.directories = [first.directory, second.directory]
        await wait_until(lambda: all(item.supervisor._member._read_error_count > 4 for item in (first, second)))
        errors.directories = []
        await asyncio.gather(*(replica.kill() for replica in cluster))
        assert {MemberDirectory(replica.directory).inspect() for replica in cluster} == {DirectoryState.TRUSTED}


async def test_member_whose_marker_stays_unreadable_rejoins(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path, checkpoint_seconds=0.2) as cluster:
        first, *_ = await cluster.start()
        await first.put("saved")
        errors = ReadErrors(monkeypatch, "volary-marker")
        errors.directories = [first.directory]
        await wait_until(lambda: first.supervisor.rejoin_count)
        errors.directories = []
        assert await first.read_keys() == {"saved"}


async def test_unmounted_volume_is_no_empty_log_and_needs_no_restart(tmp_path):
    async with EtcdCluster(tmp_path, checkpoint_seconds=0.2) as cluster:
        first, *_ = await cluster.start()
        await first.put("saved")
        directory, detached_path = first.supervisor._directory, tmp_path / "detached"
        with directory._lock:
            first.directory.rename(detached_path)
            directory._device_id += 1
        await wait_until(lambda: "not mounted" in (first.supervisor.wait_reason or "") and not first.supervisor.pid)
        request = encode_object(Request(first.member_id, GetReport()))
        assert decode_object(await first.supervisor.handle_peer_request(first.member_id, request), Reply).report is None
        assert not first.directory.exists()
        detached_path.rename(first.directory)
        assert await first.read_keys() == {"saved"}
