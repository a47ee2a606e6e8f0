"""A crash at any point of a save leaves the new or the previous witness."""

import contextlib
import shutil

import pytest
from msgspec.structs import replace

from volary.protocol.messages import Witness
from volary.trainer.state import StateDirectory


@pytest.fixture
def directory(tmp_path):
    with contextlib.closing(StateDirectory(tmp_path / "state", "bank/trainer")) as directory:
        directory.save_record(replace(directory.record, run_id="first"))
        yield directory


def save_number(directory, number, size=40):
    directory.save_record(
        replace(directory.record, witness=Witness(manifest=bytes([number]) * size), last_sequence=number)
    )


def load_after_crash(directory, files=()):
    """Return the number in a copy of the directory, in which `files` replace their originals."""
    shutil.rmtree(path := directory.path.with_name("copy"), ignore_errors=True)
    shutil.copytree(directory.path, path)
    for name, data in files:
        (path / name).write_bytes(data)
    with contextlib.closing(StateDirectory(path, "bank/trainer")) as copy:
        assert set(copy.record.witness.manifest) <= {copy.record.last_sequence}
        return copy.record.last_sequence


def test_each_save_is_loaded_whatever_its_size(directory):
    record = (directory.path / "record").read_bytes()
    for number, size in enumerate([40, 40, 20_000, 20_000, 10, 10], 1):
        save_number(directory, number, size)
        assert load_after_crash(directory) == number
    assert (directory.path / "record").read_bytes() == record


def test_torn_write_leaves_the_previous_save(directory):
    for number in (1, 2):
        save_number(directory, number)
    old = (directory.path / "record.1").read_bytes()
    save_number(directory, 3)
    new = (directory.path / "record.1").read_bytes()
    for end in range(0, 300, 7):
        for torn in (new[:end] + old[end:], old[:end] + new[end:]):
            assert load_after_crash(directory, [("record.1", torn)]) == (3 if torn == new else 2)


def test_slots_continue_only_their_own_record(directory):
    old_record = (directory.path / "record").read_bytes()
    save_number(directory, 1)
    directory.save_record(replace(directory.record, run_id="second", witness=Witness(), last_sequence=2))
    assert load_after_crash(directory) == 2
    for number in (3, 4):
        save_number(directory, number)
    assert [load_after_crash(directory, [("record", data)]) for data in (old_record, b"")] == [0, 0]


def test_restart_after_a_crash_continues_the_numbers(directory):
    for number in (1, 2, 3):
        save_number(directory, number)
    shutil.copytree(directory.path, path := directory.path.with_name("restarted"))
    with contextlib.closing(StateDirectory(path, "bank/trainer")) as restarted:
        save_number(restarted, 4)
        assert load_after_crash(restarted) == 4
    assert [item.name for item in path.glob("record*")] == ["record"] and load_after_crash(restarted) == 4
