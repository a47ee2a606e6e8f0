import errno
import os
import shutil

import pytest

from volary.trainer import copy_detection


@pytest.mark.parametrize(
    ("error_number", "function_names"),
    [(errno.EROFS, ("mkdir", "open", "unlink")), (errno.EACCES, ("mkdir", "open", "unlink", "stat", "scandir"))],
)
def test_unusable_shared_memory_only_invalidates_tokens(tmp_path, monkeypatch, error_number, function_names):
    (directory := tmp_path / "state").mkdir()
    (shared_memory := tmp_path / "shared-memory").mkdir()
    monkeypatch.setattr(copy_detection, "SHARED_MEMORY_DIRECTORY", shared_memory)
    old_token = copy_detection.create_token(directory)
    assert copy_detection.has_token(directory, old_token)

    def inject_error(function):
        def call_function(path, *arguments, **options):
            if str(path).startswith(str(shared_memory)):
                raise OSError(error_number, os.strerror(error_number))
            return function(path, *arguments, **options)

        return call_function

    with monkeypatch.context() as patch:
        for name in function_names:
            patch.setattr(os, name, inject_error(getattr(os, name)))
        patch.setattr(os, "access", lambda path, mode: error_number == errno.EROFS and not mode & os.W_OK)
        assert not copy_detection.has_token(directory, old_token)
        copy_detection.delete_other_tokens(directory, token := copy_detection.create_token(directory))
    assert [path.name for path in directory.iterdir()] == [token.split()[0]]


def test_shared_memory_of_deleted_state_directories_is_freed(tmp_path, monkeypatch):
    (shared_memory := tmp_path / "shared-memory").mkdir()
    monkeypatch.setattr(copy_detection, "SHARED_MEMORY_DIRECTORY", shared_memory)
    (kept_directory := tmp_path / "kept").mkdir()
    token = copy_detection.create_token(kept_directory)
    for index in range(5):
        for entry in shared_memory.iterdir():
            os.utime(entry, (0, 0))
        (directory := tmp_path / str(index)).mkdir()
        copy_detection.create_token(directory)
        shutil.rmtree(directory)
    assert len(list(shared_memory.iterdir())) == 2
    assert copy_detection.has_token(kept_directory, token)


def test_recent_entry_of_a_directory_that_is_not_visible_is_kept(tmp_path, monkeypatch):
    """A trainer in another container may share the memory, but not the volume."""
    (shared_memory := tmp_path / "shared-memory").mkdir()
    monkeypatch.setattr(copy_detection, "SHARED_MEMORY_DIRECTORY", shared_memory)
    for name in "ab":
        (tmp_path / name).mkdir()
    copy_detection.create_token(tmp_path / "a")
    (entry,) = shared_memory.iterdir()
    (tmp_path / "a").rename(tmp_path / "unmounted")
    copy_detection.create_token(tmp_path / "b")
    assert entry.exists()
