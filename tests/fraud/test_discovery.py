"""A directory and a glob name the same files, and omit none without an error."""

import errno
import os
from pathlib import Path

import pyarrow.dataset
import pytest

from volary.fraud.input.discovery import list_files
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.tabular import read_dataset
from volary.protocol.errors import InputError

PATTERNS = ["", "*", "**", "**/*.csv", "*/*.csv", "*/a.csv", "day=?/**/*.csv"]
SCHEMA = FeatureSchema(numeric_columns=("amount",), categorical_columns=("merchant",))


def write_files(root, *names, content=b"amount\n1\n"):
    for name in names:
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(content)


def list_names(root, pattern=""):
    return [str(file.path.relative_to(root)) for file in list_files(root / pattern)]


@pytest.mark.parametrize("pattern", PATTERNS)
def test_linked_partition_is_read_once(tmp_path, pattern):
    write_files(tmp_path, "archive/a.csv", "daily/day=2/a.csv")
    (tmp_path / "daily/day=1").symlink_to(tmp_path / "archive")
    (tmp_path / "daily/day=0").symlink_to("day=2")
    (tmp_path / "daily/day=2/cycle").symlink_to(".")
    assert list_names(tmp_path / "daily", pattern) == ["day=1/a.csv", "day=2/a.csv"]


@pytest.mark.parametrize("pattern", PATTERNS)
def test_broken_link_is_an_error(tmp_path, pattern):
    write_files(tmp_path, "day=2/a.csv")
    (tmp_path / "day=1").symlink_to("unmounted")
    with pytest.raises(InputError, match="day=1: No such file"):
        list_files(tmp_path / pattern)


@pytest.mark.parametrize("pattern", PATTERNS)
def test_unreadable_partition_is_an_error(tmp_path, pattern):
    """Permissions do not apply to root, so the system calls fail in their place."""
    write_files(tmp_path, "day=1/a.csv", "day=2/a.csv")
    denied = tmp_path / "day=1"

    def deny_access(name, is_denied):
        function = getattr(os, name)

        def call(path, **options):
            if is_denied(Path(path)):
                raise PermissionError(errno.EACCES, "Permission denied", str(path))
            return function(path, **options)

        patch.setattr(os, name, call)

    with pytest.MonkeyPatch.context() as patch:  # Undone before the fixtures remove their directories.
        for name in ("listdir", "scandir"):
            deny_access(name, lambda path: path == denied)
        for name in ("stat", "lstat"):
            deny_access(name, lambda path: denied in path.parents)
        with pytest.raises(InputError, match=r"day=1.*: Permission denied"):
            list_files(tmp_path / pattern)


@pytest.mark.parametrize("pattern", ["", "**/*"])
def test_only_names_that_are_not_partitions_are_temporary(tmp_path, pattern):
    expected = [f"merchant={value}/a.csv" for value in ("a.crc", "a.part", "a.tmp", "a~")]
    write_files(tmp_path, *expected, "B.CSV.TMP", "staging.tmp/a.csv", ".merchant=b/a.csv", "merchant=b.csv.tmp")
    assert list_names(tmp_path, pattern) == expected
    write_files(tmp_path, "merchant=a/a.csv")
    with pytest.raises(InputError, match="temporary copy"):
        list_files(tmp_path / pattern)


@pytest.mark.parametrize("pattern", ["", "**/*.csv"])
def test_files_have_the_order_of_pyarrow(tmp_path, pattern):
    write_files(tmp_path, "m=A/a.csv", "m=A%20B/a.csv", "m=A-B/a.csv", "m=A.csv", "m=a/a.csv", "m=É/a.csv")
    expected = pyarrow.dataset.dataset(tmp_path, format="csv").files
    assert [str(file.path) for file in list_files(tmp_path / pattern)] == expected


@pytest.mark.parametrize("log", ["_delta_log/0.json", ".hoodie/hoodie.properties", "metadata/v1.metadata.json"])
@pytest.mark.parametrize("path", ["table", "table/data", "table/data/day=1/a.csv", "table/data/*/*.csv", "links"])
def test_no_part_of_a_table_format_is_read(tmp_path, log, path):
    write_files(tmp_path / "table", log, "data/day=1/a.csv")
    (tmp_path / "links").mkdir()
    (tmp_path / "links/a.csv").symlink_to(tmp_path / "table/data/day=1/a.csv")
    with pytest.raises(InputError, match="deleted and superseded"):
        list_files(tmp_path / path)


@pytest.mark.parametrize(
    "content", [b"amount,is_fraud\n1,\n", b"amount,is_fraud\n1\n", b"amount\n1\n", b"x\n", b"\xff", b"PAR1", b"Obj\x01"]
)
def test_error_locates_the_file_without_its_hive_values(tmp_path, content):
    write_files(tmp_path, name := "day=2/card=4111111111/merchant=Clinic/a.csv", content=content)
    with pytest.raises(InputError) as caught:
        read_dataset(tmp_path, SCHEMA)
    inode = (tmp_path / name).stat().st_ino
    assert str(caught.value).startswith(f"{tmp_path}/day=2/card=*/merchant=*/a.csv (inode {inode}): ")
    assert "Clinic" not in str(caught.value)
