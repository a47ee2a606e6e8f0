import errno
import os

import pytest

from volary.trainer import version_mark

HEAD_VERSION = 9


@pytest.fixture(autouse=True)
def shared_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(version_mark, "SHARED_MEMORY_DIRECTORY", tmp_path)
    return tmp_path


def create_closed_mark(previous_run_id=None, head_version=HEAD_VERSION, certificate=b"a"):
    (mark := version_mark.VersionMark(certificate, previous_run_id, head_version)).close()
    return mark


def raise_os_error(*_):
    raise OSError(errno.ENOSPC, "injected")


def test_only_the_last_run_resumes_below_the_head():
    first = create_closed_mark(head_version=3)
    assert create_closed_mark(first.run_id).version == 3
    assert create_closed_mark(first.run_id).version == HEAD_VERSION


def test_run_without_shared_memory_invalidates_the_mark(monkeypatch):
    mark = create_closed_mark(head_version=3)
    with monkeypatch.context() as patch:
        patch.setattr(os, "open", raise_os_error)
        mark = create_closed_mark(mark.run_id, head_version=5)
    assert mark.version == 5
    assert create_closed_mark(mark.run_id).version == HEAD_VERSION


def test_failed_write_invalidates_the_mark(monkeypatch):
    mark = version_mark.VersionMark(b"a", None, 3)
    with monkeypatch.context() as patch:
        patch.setattr(os, "pwrite", raise_os_error)
        mark.raise_version(5)
    mark.close()
    assert create_closed_mark(mark.run_id).version == HEAD_VERSION


def test_new_mark_deletes_only_old_marks(shared_memory):
    create_closed_mark(certificate=b"old")
    os.utime(next(shared_memory.iterdir()), (0, 0))
    recent = create_closed_mark(head_version=3)
    create_closed_mark(certificate=b"new")
    assert len(list(shared_memory.iterdir())) == 2
    assert create_closed_mark(recent.run_id).version == 3
