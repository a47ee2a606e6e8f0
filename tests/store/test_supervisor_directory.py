"""The WAL reader and the classification of directories."""

import errno
import os
import shutil
import subprocess
import tempfile
from unittest.mock import Mock

import google_crc32c
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.etcd import EtcdCluster
from volary.protocol.errors import IntegrityError
from volary.store.supervisor import cluster_api, wal
from volary.store.supervisor.directory import Marker, MemberDirectory
from volary.store.supervisor.messages import DirectoryState
from volary.store.supervisor.process import create_socket_directory
from volary.store.supervisor.wal import LogPosition, WalSummary, WriteAheadLog

pytestmark = pytest.mark.integration

ETCD_ID = 2**64 - 5


def encode_message(integers):
    return b"".join(bytes([number << 3]) + wal._encode_varint(value) for number, value in integers.items())


def encode_frame(record_type, crc, data):
    record = encode_message({1: record_type, 2: crc}) + wal._encode_bytes(3, data)
    padding_size = -len(record) % 8
    length_field = len(record) | ((0x80 | padding_size) << 56 if padding_size else 0)
    return length_field.to_bytes(8, "little") + record + bytes(padding_size)


class LogWriter:
    def __init__(self, directory):
        directory.mkdir(parents=True, exist_ok=True)
        self._directory = directory
        self._crc = self._segment_count = 0
        self.start_segment()

    def start_segment(self, first_index=0):
        self.path = self._directory / f"{self._segment_count:016x}-{first_index:016x}.wal"
        self._segment_count += 1
        self.append_record(wal._CRC, {})
        self.append_record(wal._METADATA, {1: ETCD_ID})

    def append_record(self, record_type, integers, payload=b""):
        data = encode_message(integers) + (b"\x22" + wal._encode_varint(len(payload)) + payload if payload else b"")
        self._crc = google_crc32c.extend(self._crc, data)
        with self.path.open("ab") as file:
            file.write(encode_frame(record_type, self._crc, data))

    def append_entry(self, term, index, size=10):
        self.append_record(wal._ENTRY, {2: term, 3: index}, b"\xab" * size)

    def append_commit(self, term, index):
        self.append_record(wal._HARD_STATE, {1: term, 3: index})


def read_position(directory):
    return WriteAheadLog(directory).read_summary().position


async def test_summary_equals_what_etcd_reports(tmp_path):
    async with EtcdCluster(tmp_path, 1) as cluster:
        (replica,) = await cluster.start()
        await replica.put("key")
        gateway = replica.supervisor._gateway
        status = await gateway.call("maintenance/status", {}, dict)
        summary = WriteAheadLog(replica.directory / "member/wal").read_summary()
        assert summary.etcd_id == (await cluster_api.get_status(gateway)).header.member_id
        assert summary.position == (int(status["raftTerm"]), int(status["raftIndex"]))


def test_reader_follows_overwrites_segments_snapshots_and_purges(tmp_path):
    writer, log = LogWriter(tmp_path), WriteAheadLog(tmp_path)

    def assert_summary(term, index, commit_index):
        expected = WalSummary(ETCD_ID, LogPosition(term, index), commit_index)
        assert log.read_summary() == WriteAheadLog(tmp_path).read_summary() == expected

    writer.append_entry(1, 9)
    assert_summary(1, 9, 0)
    writer.append_entry(2, 7)
    writer.append_record(wal._SNAPSHOT, {1: 5, 2: 1})
    writer.start_segment()
    writer.append_commit(2, 6)
    assert_summary(2, 7, 6)
    writer.append_record(wal._SNAPSHOT, {1: 300, 2: 3})
    assert_summary(3, 300, 6)
    writer.start_segment()
    writer.append_entry(3, 301)
    for path in wal.list_segments(tmp_path)[:-1]:
        path.unlink()
    writer.append_commit(3, 301)
    assert_summary(3, 301, 301)


@settings(derandomize=True, deadline=None, max_examples=150)
@given(st.data())
def test_torn_record_is_ignored_and_a_flipped_bit_never_gives_a_wrong_position(tmp_path_factory, data):
    directory = tmp_path_factory.mktemp("wal")
    writer = LogWriter(directory)
    writer.append_entry(1, 1)
    record_start = writer.path.stat().st_size
    writer.append_entry(1, 2, size=2000)
    content = writer.path.read_bytes()

    writer.path.write_bytes(content[: data.draw(st.integers(record_start, len(content) - 1))])
    assert read_position(directory) == (1, 1)
    sector_start = 512 * data.draw(st.integers(1, 3))
    writer.path.write_bytes(content[:sector_start] + bytes(512) + content[sector_start + 512 :] + bytes(4096))
    assert read_position(directory) == (1, 1)

    damaged = bytearray(content + bytes(4096))
    damaged[data.draw(st.integers(record_start + 20, len(content) - 8))] ^= 1 << data.draw(st.integers(0, 7))
    writer.path.write_bytes(damaged)
    with pytest.raises(IntegrityError):
        read_position(directory)


def test_index_check_accepts_a_partly_written_record_after_that_index(tmp_path):
    writer, log = LogWriter(tmp_path), WriteAheadLog(tmp_path)
    writer.append_entry(1, 1)
    writer.append_entry(1, 2)
    data = writer.path.read_bytes()
    writer.path.write_bytes(data[:-16] + bytes(1024))
    with pytest.raises(IntegrityError):
        log.read_summary()
    log.check_last_index(1)
    with pytest.raises(IntegrityError):
        log.check_last_index(2)
    writer.path.write_bytes(data)
    log.check_last_index(2)


def test_index_check_detects_a_truncation_of_records_that_were_already_read(tmp_path):
    writer, log = LogWriter(tmp_path), WriteAheadLog(tmp_path)
    writer.append_entry(1, 1)
    log.check_last_index(1)
    writer.path.write_bytes(bytes(writer.path.stat().st_size))
    writer.append_entry(1, 2)
    with pytest.raises(IntegrityError, match="has changed"):
        log.check_last_index(2)


@pytest.mark.parametrize("error_number", [errno.EMFILE, errno.ENOMEM, errno.EACCES])
def test_failed_directory_listing_is_no_damage_of_the_wal(tmp_path, monkeypatch, error_number):
    """`Path.glob` ignores EACCES, and from Python 3.12 on every error."""
    LogWriter(tmp_path).append_entry(1, 1)
    log = WriteAheadLog(tmp_path)
    with monkeypatch.context() as patch:
        for name in ("listdir", "scandir"):
            patch.setattr(os, name, Mock(side_effect=OSError(error_number, "listing failed")))
        with pytest.raises(OSError, match="listing failed"):
            log.check_last_index(1)
    log.check_last_index(1)


def test_torn_record_before_the_last_segment_is_corruption(tmp_path):
    writer = LogWriter(tmp_path)
    writer.append_entry(1, 1)
    os.truncate(writer.path, writer.path.stat().st_size - 1)
    writer.start_segment()
    with pytest.raises(IntegrityError, match="incomplete"):
        read_position(tmp_path)


@pytest.fixture
def directory(tmp_path):
    """A trusted directory at index 2, beside `backup`, which is a copy at index 1."""
    directory = MemberDirectory(tmp_path / "etcd")
    assert directory.inspect() is DirectoryState.EMPTY
    directory.reset(Marker(nonce="nonce"))
    assert directory.inspect() is DirectoryState.INITIALIZED
    writer = LogWriter(directory.wal_path)
    for index in (1, 2):
        shutil.copytree(directory.path, tmp_path / "backup", dirs_exist_ok=True)
        writer.append_entry(1, index)
        writer.append_commit(1, index)
        directory.write_checkpoint()
    assert directory.inspect() is DirectoryState.TRUSTED
    return directory


@pytest.mark.parametrize(
    ("command", "expected_state"),
    [
        ("mv etcd other && cp -a other etcd", "suspect"),
        ("rm -r etcd && mv backup etcd", "suspect"),
        ("cp -a backup/. etcd", "suspect"),
        ("tar -cf archive etcd && tar -xf archive", "suspect"),
        ("cp backup/member/wal/* etcd/member/wal", "suspect"),
        ("truncate -s -1 etcd/member/wal/*", "suspect"),
        ("rm etcd/member/volary-token-*", "suspect"),
        ("echo > etcd/member/volary-marker", "suspect"),
        ("rm -r etcd/member/wal", "empty"),
        ("sleep 0.05 && chmod -R g+rw etcd && chown -R $(id -u) etcd && cp -al etcd links", "trusted"),
        ("mv etcd other && mv other etcd && cp -a etcd copy", "trusted"),
    ],
)
def test_classification(directory, command, expected_state):
    subprocess.run(command, shell=True, check=True, cwd=directory.path.parent)
    assert MemberDirectory(directory.path).inspect() == expected_state


def test_checkpoint_does_not_trust_a_directory_restored_meanwhile(directory):
    shutil.copytree(directory.path.with_name("backup"), directory.path, dirs_exist_ok=True)
    with pytest.raises(IntegrityError, match="replaced"):
        directory.write_checkpoint()
    assert directory.inspect() is DirectoryState.SUSPECT


@pytest.mark.parametrize("failing_call_index", range(4))
def test_directory_stays_trusted_when_any_fsync_of_a_checkpoint_fails(directory, monkeypatch, failing_call_index):
    call_indices = iter(range(100))

    def fail_once(_):
        if next(call_indices) == failing_call_index:
            raise OSError(errno.ENOSPC, "full")

    monkeypatch.setattr(os, "fsync", fail_once)
    with pytest.raises(OSError, match="full"):
        directory.write_checkpoint()
    assert MemberDirectory(directory.path).inspect() is DirectoryState.TRUSTED
    directory.write_checkpoint()
    assert len(list(directory.path.glob("member/volary-*"))) == 2


def test_start_deletes_the_temporary_files_of_its_killed_predecessor_only(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    leftovers = []
    for name in ("own", "other"):
        with create_socket_directory(tmp_path / name) as path:
            leftovers.append(path)
        path.mkdir()
    with create_socket_directory(tmp_path / "own"):
        assert [path.exists() for path in leftovers] == [False, True]
