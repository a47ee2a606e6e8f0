"""Linux returns a short count if a read's first page is readable and a later one is not. That proves no damage."""

import contextlib
import errno
import os

import pytest

from volary.protocol.errors import IntegrityError
from volary.store.blobs.payload_log import PayloadLog

RECORDS = {f"{index:064x}": bytes([index]) * 100 for index in (1, 2, 3)}
RECORD_SIZE = 141


def verify_record(name, data):
    if bytes(data) != RECORDS[name]:
        raise IntegrityError(f"record {name} is damaged")


@contextlib.contextmanager
def fail_reads_at(bad_offset):
    pread, preadv = os.pread, os.preadv

    def limit_size(size, offset):
        if offset == bad_offset:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return min(size, bad_offset - offset) if offset < bad_offset else size

    def read_vector(descriptor, buffers, offset):
        return preadv(descriptor, [memoryview(buffers[0])[: limit_size(len(buffers[0]), offset)]], offset)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, "pread", lambda descriptor, size, offset: pread(descriptor, limit_size(size, offset), offset))
        patch.setattr(os, "preadv", read_vector)
        yield


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_read_error_at_any_offset_loses_no_record(tmp_path, is_restarted):
    log = PayloadLog(tmp_path, verify_record=verify_record)
    log.append_envelopes(list(RECORDS.items()))
    assert (tmp_path / "1.log").stat().st_size == len(RECORDS) * RECORD_SIZE
    for bad_offset in range(len(RECORDS) * RECORD_SIZE):
        with fail_reads_at(bad_offset):
            log = PayloadLog(tmp_path, verify_record=verify_record) if is_restarted else log
            for name, data in RECORDS.items():
                assert log.read_envelope(name) in (data, None)
                assert not log.is_absent(name)
                with contextlib.suppress(OSError):
                    assert log.read_prefix(name, 36) == (data[:36] if log.find_location(name) else b"")
        log.retry_unreadable_records()
        assert {name: log.read_envelope(name) for name in RECORDS} == RECORDS
    assert [path.name for path in tmp_path.iterdir()] == ["1.log"]
