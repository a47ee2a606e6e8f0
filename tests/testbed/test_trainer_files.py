import pytest

from volary.identity.certificates import parse_member_id
from volary.identity.provisioning import DEFAULT_ADMIN_ID
from volary.testbed.cluster.auditor import AUDITOR_ID
from volary.testbed.cluster.cluster import list_aggregator_ids, list_replica_ids
from volary.testbed.cluster.monitor import MONITOR_ID
from volary.testbed.data.trainer_files import find_trainer_files
from volary.testbed.scenario.spec import Scenario

pytestmark = pytest.mark.integration


def test_every_file_gets_a_distinct_valid_member_id_in_its_own_bank(tmp_path):
    scenario = Scenario(duration_seconds=1)
    node_ids = [DEFAULT_ADMIN_ID, MONITOR_ID, AUDITOR_ID, *list_replica_ids(scenario), *list_aggregator_ids(scenario)]
    odd_names = ["A B/1", "A B/1 (copy)", "A&B/1", "A-B/1", "三菱/東京", "三井/東京", "_x/_y", f"{'b' * 70}/{'t' * 70}"]
    names = ["bank_01/part-0.snappy", *odd_names, *node_ids]
    for name in [*names, ".hidden/1", "bank_01/._part-0"]:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / f"{name}.parquet").touch()

    paths = find_trainer_files(tmp_path)

    assert sorted(paths.values()) == sorted(tmp_path / f"{name}.parquet" for name in names)
    assert "bank_01/part-0.snappy" in paths
    directories_by_bank = {(parse_member_id(member_id)[0], path.parent) for member_id, path in paths.items()}
    banks = {bank for bank, _ in directories_by_bank}
    assert len(banks) == len(directories_by_bank) == len({path.parent for path in paths.values()})
    assert not banks & {parse_member_id(member_id)[0] for member_id in node_ids}
