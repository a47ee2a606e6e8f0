"""A directory and a glob name the same files, and omit none without an error."""

import errno
import os
import uuid
from pathlib import Path

import pyarrow.csv
import pyarrow.dataset
import pyarrow.parquet
import pytest

from volary.fraud.input import discovery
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
    "content",
    [b"amount,is_fraud\n1,2\n", b"amount,is_fraud\n1\n", b"amount\n1\n", b"x\n", b"\xff", b"PAR1", b"Obj\x01"],
)
def test_error_locates_the_file_without_its_hive_values(tmp_path, content):
    write_files(tmp_path, name := "day=2/card=4111111111/merchant=Clinic/a.csv", content=content)
    with pytest.raises(InputError) as caught:
        read_dataset(tmp_path, SCHEMA)
    inode = (tmp_path / name).stat().st_ino
    assert str(caught.value).startswith(f"{tmp_path}/day=2/card=*/merchant=*/a.csv (inode {inode}): ")
    assert "Clinic" not in str(caught.value)


@pytest.mark.parametrize("suffix", ["~", ".~1~", ".part", ".partial", ".TMP", ".tmp~", "._COPYING_"])
def test_temporary_copy_of_a_partition_is_never_read(tmp_path, suffix):
    write_files(tmp_path / "daily", "day=2/a.csv", f"day=2{suffix}/a.csv", f"day=3{suffix}/a.csv")
    assert list_names(tmp_path / "daily") == ["day=2/a.csv"]
    write_files(tmp_path / "copied", "merchant=a/a.csv", f"merchant=a{suffix}/a.csv")
    write_files(tmp_path / "staged", "booked=2024-03-01/a.csv", f"booked=2024-03-02{suffix}/a.csv")
    for name in ("copied", "staged"):
        with pytest.raises(InputError, match="temporary copy"):
            list_files(tmp_path / name)


@pytest.mark.parametrize("pattern", ["**/*.csv", "*/*.csv", "*/a.csv"])
def test_unmatched_file_may_disappear_during_the_listing(tmp_path, monkeypatch, pattern):
    write_files(tmp_path, "day=1/a.csv", "a.json", "z.json")
    match_children = discovery._match_children

    def delete_after_listing(directory, remaining_pattern):
        children = list(match_children(directory, remaining_pattern))
        for path in tmp_path.glob("*.json"):
            path.unlink()
        return children

    monkeypatch.setattr(discovery, "_match_children", delete_after_listing)
    assert list_names(tmp_path, pattern) == ["day=1/a.csv"]


@pytest.mark.parametrize("pattern", ["**.csv", "day**/a.csv"])
def test_recursive_wildcard_within_a_name_is_refused(tmp_path, pattern):
    write_files(tmp_path, "a.csv", "day=1/a.csv", "day=1/hour=1/a.csv")
    with pytest.raises(InputError, match="whole path component"):
        list_files(tmp_path / pattern)


@pytest.mark.parametrize(
    "name",
    ["v12.gz.metadata.json", "v1.metadata.json.gz", f"00001-{uuid.UUID(int=1)}.metadata.json", "snap-7-1-a.avro"],
)
def test_only_the_metadata_of_iceberg_marks_a_table(tmp_path, name):
    write_files(tmp_path, "data/a.csv", "metadata/survey.metadata.json", "metadata/v2_model.metadata.json")
    assert list_names(tmp_path, "data/a.csv") == ["data/a.csv"]
    write_files(tmp_path, f"metadata/{name}")
    with pytest.raises(InputError, match="Iceberg"):
        list_files(tmp_path / "data/a.csv")


@pytest.mark.parametrize("pattern", PATTERNS)
def test_lost_and_found_is_skipped(tmp_path, pattern):
    write_files(tmp_path, "day=1/a.csv", "lost+found/a.csv")
    assert list_names(tmp_path, pattern) == ["day=1/a.csv"]


@pytest.mark.parametrize("suffix", [".csv", ".parquet"])
def test_name_that_is_not_utf_8_is_read_and_escaped(tmp_path, suffix):
    path, table = (
        tmp_path / os.fsdecode(b"M\xe4rz" + suffix.encode()),
        {"amount": [1], "merchant": ["a"], "is_fraud": [0]},
    )
    with path.open("wb") as file:
        (pyarrow.csv.write_csv if suffix == ".csv" else pyarrow.parquet.write_table)(pyarrow.table(table), file)
    assert len(read_dataset(tmp_path, SCHEMA)) == 1
    with pytest.raises(InputError, match=r"M\\xe4rz"):
        read_dataset(tmp_path, FeatureSchema(numeric_columns=("amount", "age")))


@pytest.mark.parametrize("value", ["2027-01-08T11", "2027-01-08 11%3A00", "2027-W01", "08Jan2027", "1.5", "b17"])
def test_staged_partition_whose_value_has_a_digit_is_never_read(tmp_path, value):
    write_files(tmp_path, "dt=1/a.csv", f"dt={value}.tmp/a.csv", "month=Jan.tmp/a.csv", "m=auto%20shop.part/a.csv")
    assert list_names(tmp_path) == ["dt=1/a.csv", "m=auto%20shop.part/a.csv"]
    write_files(tmp_path, f"batch={value}.tmp/a.csv")
    with pytest.raises(InputError, match="temporary copy"):
        list_files(tmp_path)


@pytest.mark.parametrize("pattern", ["", "**/*"])
def test_capitalized_part_is_temporary_only_after_a_data_extension_or_a_hive_value(tmp_path, pattern):
    expected = ["AUTH.PARTIAL", "Auth.Part", "PROD.PART/a.csv"]
    write_files(tmp_path, *expected, "A.CSV.PARTIAL", "a.parquet.PART", "a.partial", "AUTH.TMP", "day=2.PART/a.csv")
    assert list_names(tmp_path, pattern) == expected
