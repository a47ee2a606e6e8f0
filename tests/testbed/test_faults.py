import os
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from tests.support.etcd import find_etcd
from tests.support.testbed import read_lines, read_report, run_testbed
from volary.configuration import load_config
from volary.testbed.faults.schedule import draw_faults, get_last_start_seconds
from volary.testbed.scenario.faults import MAJORITY_KINDS, TARGETS_BY_KIND, Kind, Target
from volary.testbed.scenario.spec import Scenario

pytestmark = pytest.mark.integration

ROOT = Path(__file__).parents[2]
SCENARIO = {
    "duration_seconds": 58,
    "is_audited": True,
    "store": {"replica_count": 3, "aggregator_count": 1, "retention": {"update_versions": 512}},
    "banks": {"count": 4, "trainer_count": 14},
    "links": {},
    "work": {"step_count": 2, "periods": [{"min_seconds": 0.4, "max_seconds": 3}]},
    "model": {"parameter_count": 20_000},
    "data": {"mean_record_count": 1000, "test_record_count": 5000},
    "parameters": {"buffer_size": 6, "max_staleness": 8},
}
FAULTS = [
    (3, "kill", "step"),
    (5, "lost_acknowledgement", "replica"),
    (8, "corrupted_blob", "replica"),
    (10, "wiped_disk", "leader"),
    (19, "old_disk", "replica"),
    (28, "full_disk", "replica"),
    (31, "pause", "leader"),
    (36, "one_way_partition", "leader"),
    (15, "kill_mid_step", "aggregator"),
    (3, "altering_relay", "trainer"),
    (6, "flood", "trainer"),
    (9, "forgery", "trainer"),
    (12, "abandoned_uploads", "trainer"),
    (15, "clock_skew", "trainer"),
    (18, "old_disk", "trainer"),
    (22, "dropped_connections", "trainer"),
    (26, "replay", "trainer"),
]


@pytest.mark.skipif(find_etcd() is None, reason="etcd is not installed")
@pytest.mark.timeout(300)
def test_promises_hold_under_faults(tmp_path):
    faults = [{"at_seconds": at, "kind": kind, "target": target, "duration_seconds": 2} for at, kind, target in FAULTS]
    result = run_testbed(tmp_path, msgspec.toml.encode(SCENARIO | {"faults": faults}).decode())
    if "traffic shaping is unavailable" in result.stderr and os.environ.get("CI") != "true":
        pytest.skip(result.stderr)
    report = read_report(tmp_path, result)
    proven_kinds = {fault["kind"] for fault in report["faults"] if fault["evidence"]}
    assert {"kill", "wiped_disk", "flood"} <= proven_kinds
    events = {event["event"] for event in read_lines(tmp_path / "output" / "history.jsonl")}
    assert {"ack", "refusal", "model", "recomputation", "audit"} <= events
    assert report["version_count"] > SCENARIO["parameters"]["max_staleness"]


@pytest.mark.skipif(find_etcd() is None, reason="etcd is not installed")
@pytest.mark.timeout(400)
def test_promises_hold_under_faults_of_storage_nodes(tmp_path):
    faults = [(8, "wiped_disk", 2), (12, "kill_mid_step", 1), (16, "corrupted_blob", 1), (24, "pause", 2)]
    scenario = {
        "duration_seconds": 40,
        "is_audited": True,
        "store": {"storage_node_count": 5, "aggregator_count": 0, "retention": {"update_versions": 512}},
        "banks": {"count": 3, "trainer_count": 7},
        "work": {"step_count": 1, "periods": [{"min_seconds": 1, "max_seconds": 3}]},
        "model": {"parameter_count": 2_200_000},
        "data": {"mean_record_count": 500, "test_record_count": 2000},
        "faults": [
            *(
                {"at_seconds": at, "kind": kind, "target": "storage", "count": count, "duration_seconds": 2}
                for at, kind, count in faults
            ),
            {"at_seconds": 5, "kind": "forgery", "target": "trainer", "duration_seconds": 10},
        ],
    }
    report = read_report(tmp_path, run_testbed(tmp_path, msgspec.toml.encode(scenario).decode()))
    assert {fault["kind"] for fault in report["faults"] if fault["evidence"]} >= {kind for _, kind, _ in faults}
    assert "audit" in {event["event"] for event in read_lines(tmp_path / "output" / "history.jsonl")}
    assert report["merged_count"] > 0


@pytest.mark.skipif(find_etcd() is None, reason="etcd is not installed")
@pytest.mark.timeout(300)
def test_kill_of_every_replica_is_a_power_loss(tmp_path):
    fault = {"at_seconds": 3, "kind": "kill", "target": "replica", "count": 3, "duration_seconds": 1}
    scenario = {key: value for key, value in SCENARIO.items() if key != "links"} | {"duration_seconds": 15}
    report = read_report(tmp_path, run_testbed(tmp_path, msgspec.toml.encode(scenario | {"faults": [fault]}).decode()))
    assert report["faults"][0]["evidence"] == 3 * ["exit code -9, and its record in shared memory was deleted"]


def test_storage_scenario_has_every_kind_that_applies():
    scenario = load_config(ROOT / "scenarios/storage_faults.toml", Scenario)
    expected_kinds = {kind for kind, targets in TARGETS_BY_KIND.items() if Target.STORAGE in targets}
    assert {fault.kind for fault in scenario.faults if fault.target is Target.STORAGE} == expected_kinds


def test_random_faults_reach_storage_nodes_only_if_there_are_any():
    scenario = replace(load_config(ROOT / "scenarios/random_faults.toml", Scenario), duration_seconds=900)
    assert Target.STORAGE not in {fault.target for fault in draw_faults(scenario)}
    faults = list(draw_faults(replace(scenario, store=replace(scenario.store, storage_node_count=6))))
    assert {fault.kind for fault in faults} == set(Kind) - {Kind.LOST_ACKNOWLEDGEMENT, Kind.UNREACHABLE_PAYLOAD}
    assert Target.STEP not in {fault.target for fault in faults}
    assert {fault.kind for fault in faults if fault.target is Target.STORAGE and fault.count == 6} == set(
        MAJORITY_KINDS
    )


def test_fault_scenario_and_page_have_every_kind():
    scenarios = [load_config(ROOT / f"scenarios/{name}.toml", Scenario) for name in ("faults", "overload")]
    assert {fault.kind for scenario in scenarios for fault in scenario.faults} == set(Kind)
    page = (ROOT / "docs/faults.md").read_text()
    assert [kind for kind in Kind if f"`{kind}`" not in page] == []


def test_seed_determines_random_faults():
    scenario = replace(load_config(ROOT / "scenarios/random_faults.toml", Scenario), duration_seconds=600)
    faults = list(draw_faults(scenario))
    assert faults == list(draw_faults(scenario)) != list(draw_faults(replace(scenario, seed=1)))
    assert {fault.kind for fault in faults} == set(Kind)
    assert {fault.kind for fault in faults if fault.count > 1} == set(MAJORITY_KINDS)
    assert max(fault.at_seconds for fault in faults) <= get_last_start_seconds(scenario)


@pytest.mark.parametrize(
    ("fault", "expected_key"),
    [
        ({"kind": "flood", "target": "replica"}, "`target`"),
        ({"kind": "wiped_disk", "target": "replica"}, "`duration_seconds`"),
        ({"kind": "full_disk", "target": "replica"}, "`links`"),
        ({"kind": "kill", "target": "storage"}, "`store.storage_node_count`"),
    ],
)
def test_impossible_fault_is_refused(fault, expected_key):
    with pytest.raises(msgspec.ValidationError, match=expected_key):
        msgspec.convert({"duration_seconds": 10, "faults": [fault | {"at_seconds": 1}]}, Scenario)
