"""Lookups in etcd's WAL: their results, and that their work does not grow with the log."""

import asyncio
import random
import threading
from unittest.mock import AsyncMock, Mock

import pytest

from tests.store.test_supervisor_directory import LogWriter
from tests.support.cluster import wait_until
from tests.support.etcd import EtcdCluster
from volary.store.supervisor import log_check, wal
from volary.store.supervisor.directory import MemberDirectory
from volary.store.supervisor.log_check import LogCheck
from volary.store.supervisor.messages import CompareLog, EntryDigest
from volary.store.supervisor.wal_search import WalSearch

pytestmark = pytest.mark.integration

BARRIER = b"\x32\x07\x1a\x05\x1a\x03\n\x01\x00"
WRITE = b"\x32\x07\x12\x05\x12\x03\n\x01k"


def append_committed_entries(writer, indexes, data):
    for index in indexes:
        writer.append_record(wal._ENTRY, {2: 1, 3: index}, data)
        writer.append_commit(1, index)


def create_log_check(directory):
    directory.refresh_summary()
    gateway = AsyncMock()
    gateway.call.return_value = Mock(raft_applied_index=0)
    check = LogCheck(gateway, directory, Mock())
    check.loss_reporter = AsyncMock()
    return check


@pytest.mark.parametrize("seed", range(20))
def test_search_returns_the_entries_that_no_leader_replaced(tmp_path, seed):
    generator, writer = random.Random(seed), LogWriter(tmp_path)
    terms, term, commit_index = [], 1, 0
    for _ in range(300):
        if (choice := generator.random()) < 0.1:
            term += 1
            del terms[generator.randint(commit_index, len(terms)) :]
        elif choice < 0.2:
            commit_index = generator.randint(commit_index, len(terms))
            writer.append_commit(term, commit_index)
        elif choice < 0.22:
            writer.start_segment(len(terms) + 1)
        terms.append(term)
        writer.append_entry(term, len(terms), generator.randint(1, 200))
    with writer.path.open("ab") as file:
        file.write(wal._encode_frame(wal._ENTRY, 1, b"torn" * 20)[:40])
    search = WalSearch(tmp_path)
    assert [search.read_entry(index + 1).term for index in range(len(terms))] == terms
    assert search.read_entry(len(terms) + 1) is None
    for index in range(1, len(terms), 7):
        entry = search.find_last_entry(lambda entry, index=index: entry.log_index == index)
        assert entry.term == terms[index - 1]


async def test_comparison_parses_few_records_of_long_logs(tmp_path, monkeypatch):
    own, peer = MemberDirectory(tmp_path / "own"), MemberDirectory(tmp_path / "peer")
    for directory, last_index in ((own, 5000), (peer, 10000)):
        writer = LogWriter(directory.wal_path)
        append_committed_entries(writer, range(1, 2000), WRITE)
        append_committed_entries(writer, range(2000, 4000), BARRIER)
        writer.start_segment(4000)
        append_committed_entries(writer, range(4000, last_index), BARRIER)
    own_check, peer_check = create_log_check(own), create_log_check(peer)
    update_entries = Mock(wraps=wal._update_entries)
    monkeypatch.setattr(wal, "_update_entries", update_entries)
    own_check.read_own_entries()
    last_entry, last_write = own_check._own_entries
    assert (last_entry.log_index, last_write.log_index) == (4999, 1999)
    assert not await peer_check.compare_peer_log(CompareLog(last_entry, last_write, 7))
    assert update_entries.call_count < 20
    assert await peer_check.compare_peer_log(CompareLog(EntryDigest(10000, last_entry.hash), last_write, 7))
    peer_check.loss_reporter.report_lost_write.assert_not_awaited()
    assert await peer_check.compare_peer_log(CompareLog(last_entry, EntryDigest(2000, last_write.hash), 7))
    peer_check.loss_reporter.report_lost_write.assert_awaited_once_with(7, ())


async def test_zeroed_record_in_a_running_log_proves_no_lost_write(tmp_path):
    directory = MemberDirectory(tmp_path)
    append_committed_entries(writer := LogWriter(directory.wal_path), range(1, 100), WRITE)
    check = create_log_check(directory)
    check.read_own_entries()
    with writer.path.open("r+b") as file:
        file.seek(1024)
        file.write(bytes(512))
    assert not await check.compare_peer_log(CompareLog(*check._own_entries, 0))


async def test_retry_waits_for_the_running_search(tmp_path, monkeypatch):
    release = threading.Event()
    find_lost_entry = Mock(side_effect=lambda *_: release.wait(60) and None)
    monkeypatch.setattr(log_check, "_find_lost_entry", find_lost_entry)
    check, request = create_log_check(MemberDirectory(tmp_path)), CompareLog(EntryDigest(1, ""), None, 0)
    abandoned = asyncio.create_task(check.compare_peer_log(request))
    await wait_until(lambda: find_lost_entry.called, 20)
    abandoned.cancel()
    asyncio.get_running_loop().call_soon(release.set)
    assert not await check.compare_peer_log(request)
    find_lost_entry.assert_called_once()


async def test_comparison_waits_for_a_running_read_of_the_own_entries(tmp_path, monkeypatch):
    release, entries = threading.Event(), log_check.CommittedEntries(EntryDigest(1, ""), None)
    read_entries = Mock(side_effect=lambda _: release.wait(60) and entries)
    monkeypatch.setattr(log_check, "_read_committed_entries", read_entries)
    peers = Mock(get_peer_urls=lambda: {"peer": ""}, compare_log=AsyncMock(return_value=False))
    check = LogCheck(AsyncMock(), MemberDirectory(tmp_path), peers)
    read = asyncio.create_task(asyncio.to_thread(check.read_own_entries))
    await wait_until(lambda: read_entries.called, 20)
    asyncio.get_running_loop().call_soon(release.set)
    await check.compare_own_log({"peer": Mock(is_serving=True)}, may_wait=False)
    await read
    peers.compare_log.assert_awaited_once()


async def test_barriers_of_etcd_are_skipped_and_its_writes_are_not(tmp_path):
    async with EtcdCluster(tmp_path, 1) as cluster:
        (replica,) = await cluster.start()
        await replica.put("saved")
        await replica.supervisor._gateway.commit_barrier()
        await replica.kill()
        search = WalSearch(replica.directory / "member/wal")
        write = search.find_last_entry(log_check._is_write, log_check._BARRIER_DATA)
        assert b"saved" in write.data
        assert search.find_last_entry(lambda entry: log_check._BARRIER_DATA in entry.data).log_index > write.log_index
