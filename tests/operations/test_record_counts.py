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
