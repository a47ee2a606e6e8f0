import json
from pathlib import Path

import pytest

from volary.operations.record_counts import read_record_counts
from volary.protocol.encoding import encode_object
from volary.protocol.errors import InputError
from volary.protocol.roster import Member, Role

pytestmark = pytest.mark.integration


def test_member_without_a_record_count_keeps_its_encoding():
    assert encode_object(Member(Role.TRAINER, ("a",))) == b"\x01\x82\xa4role\xa7trainer\xacfingerprints\x91\xa1a"


def test_empty_rows_of_a_spreadsheet_are_skipped_but_counted(tmp_path):
    path = tmp_path / "counts.csv"
    path.write_bytes(content := b",\r\ntrainer,record_count\r\n\r\nnew/a,7\r\n,\r\n , \r\n")
    assert read_record_counts(path) == {"new/a": 7}
    path.write_bytes(content + b"new/b,x\r\n")
    with pytest.raises(InputError, match="row 7"):
        read_record_counts(path)


@pytest.mark.parametrize(
    "content",
    [
        "trainer;record_count\na;1250000",
        "Trainer\tRecord_Count\na\t1250000.0",
        "record_count,trainer,note\n1250000,a,rounded",
        'Counts for 2024,\nAs of:,1 March\n\ntrainer,record_count\n a ,"1,250,000"',
        "\ufefftrainer;record_count\r\na;1.250.000\r\n",
    ],
)
def test_table_is_read_like_training_data(tmp_path, content):
    (path := tmp_path / "counts.csv").write_text(content)
    assert read_record_counts(path) == {"a": 1_250_000}


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ("trainer,record_count\na,250.000", "decimal mark is ambiguous"),
        ("trainer,record_count\na,2.5", "whole number"),
        ("trainer,record_count\n,7", "'trainer' is empty"),
        ("b,7\ntrainer,record_count\na,7", "row 1 seems to be a record"),
        ("trainer,record_count\n", "at least one row"),
    ],
)
def test_ambiguous_or_invalid_table_is_refused(tmp_path, content, expected):
    (path := tmp_path / "counts.csv").write_text(content)
    with pytest.raises(InputError, match=expected):
        read_record_counts(path)


def test_record_counts_are_added_changed_and_validated(cluster, run_volary):
    def set_counts(rows, header="trainer,record_count\n"):
        Path("counts.csv").write_text(header + rows)
        run_volary("consortium set-record-counts admin.toml counts.csv")

    def get_counts():
        members = json.loads(run_volary("consortium show admin.toml --json"))["members"]
        return {key: member["record_count"] for key, member in members.items() if "record_count" in member}

    run_volary("consortium request new/a new/b")
    run_volary("consortium add admin.toml --bank new new/a.csr new/b.csr --record-count 500")
    assert get_counts() == {"new/a": 500, "new/b": 500}
    set_counts("new/a, 7000\r\nnew/b,\r\n")
    for rows, expected_text in [
        ("new/b,1\nother/a,1", "not a member"),
        (f"{cluster.admin_id},1", "only a trainer"),
        ("new/b,0", "expected 1 to"),
        ("new/b,1,000", "row 2"),
        ("new/b,1\nnew/b,2", "twice"),
    ]:
        with pytest.raises(InputError, match=expected_text):
            set_counts(rows)
    with pytest.raises(InputError, match="header"):
        set_counts("new/a,1\nnew/b,2", header="")
    assert get_counts() == {"new/a": 7000}
