import contextlib
import os
import random
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest

from tests.support.testbed import create_environment, read_lines
from volary.configuration import load_config
from volary.protocol.errors import InputError
from volary.protocol.roster import Role, get_bank
from volary.testbed.checking.checker import GATE_WAIT_ISSUE, find_commit_gaps, find_violations
from volary.testbed.checking.history import (
    AckEvent,
    ChainEntry,
    FaultEndEvent,
    HistoryWriter,
    MergedEntry,
    NodeEvent,
    ReadEvent,
    StartEvent,
    StepEvent,
    StopEvent,
    SubmitEvent,
    read_history,
)
from volary.testbed.checking.record import RunRecord
from volary.testbed.cluster.cluster import list_replica_ids, list_storage_node_ids
from volary.testbed.machines.outages import record_outage
from volary.testbed.machines.plan import place_sites
from volary.testbed.machines.report import correct_clock_offset, merge_histories
from volary.testbed.machines.results import archive_logs, extract_logs, restore_update_ids, shorten_update_ids
from volary.testbed.machines.schedule import plan_faults
from volary.testbed.output import RunPaths
from volary.testbed.reporting.report import CurvePoint, Report, find_max_drawdown
from volary.testbed.reporting.times import describe_times
from volary.testbed.scenario.spec import Scenario
from volary.testbed.scenario.topology import create_topology

pytestmark = pytest.mark.integration

ROOT = Path(__file__).parents[2]
SCENARIO = """
duration_seconds = 10
store = { backend = "embedded", replica_count = 1, aggregator_count = 0 }
banks = { count = 3, trainer_count = 6 }
links = { min_mbps = 10, max_mbps = 1000 }
model = { parameter_count = 30_000 }
data = { mean_record_count = 1_000, test_record_count = 3_000 }
work = { periods = [{ min_seconds = 0.5, max_seconds = 1 }], step_count = 4 }
attack = { name = "sign_flip" }
faults = [{ kind = "partition", target = "trainer", at_seconds = 0, duration_seconds = 0.5 }]
"""


def test_run_on_three_machines_resumes_after_a_kill_and_leaves_no_link(tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    options = ["--machine-count=3", "--startup-seconds=10", "--drain-seconds=8", "--restart", "6", "2", "9"]
    command = [sys.executable, "-m", "tests.support.machines", tmp_path, *options]
    result = subprocess.run(command, cwd=ROOT, env=create_environment(), capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    directory = tmp_path / "report"
    report = msgspec.json.decode((directory / "report.json").read_bytes(), type=Report)
    assert report.merged_count > 0
    assert [fault.kind for fault in report.faults] == ["partition", "machine_outage"]
    assert [point.version for point in report.curve] == [
        row["version"] for row in read_lines(directory / "chain.jsonl")
    ]
    assert all(link.sent_bytes > 0 for link in report.links.values()) and len(report.links) == 4
    assert (directory / "model.safetensors").exists() and len(list((directory / "logs").iterdir())) == 7
    tables = describe_times(RunPaths(directory), until_seconds=20)
    assert all(f"\n| {phase} |" in tables for phase in ("start", "upload and acknowledgement", "step", "replica"))


def test_commit_gaps_exclude_the_startup_and_an_outage_with_a_torn_write(tmp_path):
    path = tmp_path / "history.jsonl"
    with contextlib.closing(HistoryWriter(path)) as writer:
        writer.record_event(NodeEvent("store/replica", Role.REPLICA, True, time=900))
        writer.record_event(StepEvent("store/replica", 1, 1.0, time=4610))  # The machine's clock was an hour ahead.
        with path.open("ab") as file:
            file.write(b'{"event":"no\0\0')
        os.utime(path, (1020, 1020))
        record_outage(path, writer, machine_index=0)
    trainer_events = [NodeEvent("bank/trainer", Role.TRAINER, True, time=910)]
    start = StartEvent(buffer_size=1, max_staleness=1, replica_count=1, time=1000)
    history = merge_histories([read_history(path), trainer_events], start, StopEvent(time=1200))
    assert list(find_commit_gaps(RunRecord(history, []))) == [(1000, 1020)]


def test_power_loss_of_the_replicas_machines_is_a_restart_and_not_a_pause(tmp_path):
    histories = [[NodeEvent("bank/trainer", Role.TRAINER, True, time=900)]]
    for index, return_time in enumerate((1021, 1021, 1096)):
        path, node = tmp_path / f"{index}.jsonl", f"store-{index}/replica"
        with contextlib.closing(HistoryWriter(path)) as writer:
            writer.record_event(NodeEvent(node, Role.REPLICA, True, time=900))
            os.utime(path, (1020, 1020))
            record_outage(path, writer, index)
        events = [event for event in read_history(path) if not isinstance(event, FaultEndEvent)]
        histories.append([*events, NodeEvent(node, Role.REPLICA, True, time=return_time)])
    start = StartEvent(buffer_size=1, max_staleness=1, replica_count=3, time=1000)
    [violation] = find_violations(RunRecord(merge_histories(histories, start, StopEvent(time=1100)), []))
    assert violation.known_issue == GATE_WAIT_ISSUE and "waited 75.0 s" in violation.message


@pytest.mark.parametrize("clock_offset", [-0.3, 0.0, 0.3])
@pytest.mark.parametrize(("submit_time", "expected_skip"), [(9.98, False), (10.02, True)])
def test_clock_offset_neither_causes_nor_hides_a_skipped_update(clock_offset, submit_time, expected_skip):
    reference = [SubmitEvent("a/1", "a1", 0, time=9.9), AckEvent("a/1", "a1", time=10)]
    history = [SubmitEvent("b/1", "b1", 0, time=submit_time + clock_offset)]
    for version, read_delay in ((1, 0), (2, 5), (3, 0)):
        reference.append(ReadEvent("a/1", version, "hash", time=11 * version))
        history.append(ReadEvent("b/1", version, "hash", time=11 * version + read_delay + clock_offset))
    start = StartEvent(buffer_size=1, max_staleness=1, replica_count=1, time=0)
    merged = merge_histories([reference, correct_clock_offset(history, reference)], start, StopEvent(time=40))
    chain = [ChainEntry(0, "hash", None, 0), ChainEntry(1, "hash", "hash", 11, (MergedEntry("b1", "b/1", 0, 1.0),))]
    codes = {violation.code for violation in find_violations(RunRecord(merged, chain))}
    assert ("update_skipped" in codes) == expected_skip


def test_full_size_scenario_has_balanced_machines():
    scenario = load_config(ROOT / "scenarios" / "full_size.toml", Scenario)
    topology, hosts = create_topology(scenario), [f"host-{index}" for index in range(42)]
    machine_by_site = place_sites(scenario, topology, hosts)
    indices = [machine_by_site[bank] for bank, member_ids in topology.trainers_by_bank.items() for _ in member_ids]
    assert all(36 <= indices.count(index) <= 43 for index in range(12, 42))
    for invalid_hosts in (hosts[:12], [*hosts, hosts[0]], [*hosts, ""]):
        with pytest.raises(InputError, match="--hosts"):
            place_sites(scenario, topology, invalid_hosts)


@pytest.mark.parametrize("replica_count", [3, 5])
def test_planned_disk_faults_spare_a_majority(replica_count):
    random_faults = {"kinds": ["wiped_disk", "old_disk"], "targets": ["replica", "leader"], "mean_gap_seconds": 2}
    values = {"duration_seconds": 600, "store": {"replica_count": replica_count}, "random_faults": random_faults}
    scenario = msgspec.convert(values, Scenario)
    faults = plan_faults(scenario, {Role.REPLICA: list_replica_ids(scenario)})
    counts = [sum(b.spec.at_seconds <= a.spec.at_seconds < b.end_seconds for b in faults) for a in faults]
    assert len(faults) > 20 and max(counts) == replica_count // 2


def test_storage_nodes_have_own_machines_and_lose_two_disks_at_most():
    random_faults = {"kinds": ["wiped_disk", "corrupted_blob"], "targets": ["storage"], "mean_gap_seconds": 2}
    values = {"duration_seconds": 600, "store": {"storage_node_count": 6}, "random_faults": random_faults}
    scenario = msgspec.convert(values, Scenario)
    node_ids = list_storage_node_ids(scenario)
    machine_by_site = place_sites(scenario, create_topology(scenario), [f"host-{index}" for index in range(11)])
    assert [machine_by_site[get_bank(node_id)] for node_id in node_ids] == list(range(3, 9))
    faults = plan_faults(scenario, {Role.STORAGE: node_ids})
    counts = [sum(b.spec.at_seconds <= a.spec.at_seconds < b.end_seconds for b in faults) for a in faults]
    assert len(faults) > 20 and max(counts) == 2


def test_only_submitted_update_ids_are_restored():
    chain = [
        ChainEntry(1, "hash", "parent", 0, (MergedEntry("a" * 64, "bank/trainer", 0, 1),), deferred_ids=("b" * 64,))
    ]
    assert restore_update_ids(shorten_update_ids(chain), ["a" * 64, "b" * 64]) == chain
    assert restore_update_ids(shorten_update_ids(chain), [])[0].merged[0].update_id == "a" * 16


def test_log_archive_keeps_the_end_of_each_log_within_its_size(tmp_path):
    content = random.Random(0).randbytes(100_000)
    (tmp_path / "node.log").write_bytes(content)
    assert (tmp_path / "logs.tar.gz").write_bytes(archive_logs(tmp_path, 30_000)) <= 30_000
    extract_logs(tmp_path / "logs.tar.gz", tmp_path)
    assert (tmp_path / "node.log").read_bytes() == content[-25_000:]


def test_drawdown_counts_from_the_first_version_at_the_target():
    curve = [CurvePoint(index, index, auprc, 0.5) for index, auprc in enumerate([0.5, 0.1, 0.6, 0.8, 0.55, 0.9])]
    assert find_max_drawdown(curve, 0.6) == pytest.approx(0.25)
    assert find_max_drawdown(curve, 0.95) is None
