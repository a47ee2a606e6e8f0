import os
import subprocess
import sys

import pytest

from volary.protocol.errors import InputError
from volary.protocol.roster import Role
from volary.testbed.checking import history
from volary.testbed.checking.record import RunRecord
from volary.testbed.cluster.activities import Activity, ActivityTimer
from volary.testbed.cluster.usage import parse_steps, sample_process_trees
from volary.testbed.output import RunPaths
from volary.testbed.reporting.phases import list_intervals
from volary.testbed.reporting.times import TimeTables, describe_times

LINK_RATES = {"fast": 100, "slow": 8, "store": None}
CHAIN = [
    history.ChainEntry(0, "h0", None, 100),
    history.ChainEntry(
        1,
        "h1",
        "h0",
        113,
        tuple(history.MergedEntry(bank, f"{bank}/1", 0, 1) for bank in ("fast", "slow")),
        seal_time=110,
    ),
    history.ChainEntry(2, "h2", "h1", 120, seal_time=118),
]


def list_update_events(bank, submit_time, acknowledgement_time):
    trainer, seconds = f"{bank}/1", {"pacing": 3.0, "encoding": 1.0}
    return [
        history.NodeEvent(trainer, Role.TRAINER, True, time=100),
        history.WorkEvent(trainer, bank, seconds, {"encoding": 0.5}, time=submit_time),
        history.SubmitEvent(trainer, bank, 0, time=submit_time),
        history.AckEvent(trainer, bank, time=acknowledgement_time),
    ]


RECORD = RunRecord(
    [
        history.StartEvent(buffer_size=2, max_staleness=1, replica_count=3, time=100),
        *(history.NodeEvent(f"store/{index}", Role.REPLICA, True, time=100) for index in range(3)),
        *list_update_events("fast", 104, 105),
        *list_update_events("slow", 106, 111),
        history.UsageEvent("slow/1", 10, 5, 2, 0.5, 0.1, 1_000_000, 2_000_000, 0.7, 0.3, time=110),
        *(history.StepEvent(f"store/{index}", 1, 1, time=time) for index, time in enumerate([111, 112, 116])),
        history.ReadEvent("slow/1", 1, "h1", time=114),
        history.ReadEvent("slow/1", 2, "h2", time=121),
        history.AppliedEvent("slow/1", 2, time=124),
        history.LoadEvent("slow/1", 2, time=126),
        history.UsageEvent("slow/1", 10, 0, 0, 0, 0, 0, 0, 0, 0, time=130),
        history.StopEvent(time=130),
    ],
    CHAIN,
)


def test_phases_of_an_update_follow_each_other():
    intervals = [item for item in list_intervals(RECORD) if item.version <= 1 and item.node in ("slow/1", "store/1")]
    assert [(item.phase, item.end_time, item.seconds) for item in intervals] == [
        ("start", 111, 11),
        ("local work", 105, 3),
        ("encode", 106, 1),
        ("upload and acknowledgement", 111, 5),
        ("wait for the seal", 110, 0),
        ("step", 112, 2),
        ("certify and commit", 113, 1),
        ("delivery of the head", 114, 1),
        ("delivery of the delta", 124, 10),
        ("apply", 126, 2),
    ]


def test_tables_cover_only_the_requested_time():
    tables = TimeTables(RECORD, LINK_RATES, until_seconds=15)
    assert "| upload and acknowledgement | -2.00 | 0.40 | 1.00 | 3.00 | 4.96 | 5.00 |" in tables.format_phases()
    assert "| delivery of the delta | 14.00 | 14.00 | 14.00 | 10.00 | 10.00 | 10.00 |" in tables.format_phases()
    assert "| upload and acknowledgement | 8 (54) | 0% (0%) | 30% (15%) | 0% (0%) |" in tables.format_tails()
    assert tables.format_nodes().endswith("| trainer | 0.50 | 20% | 50% | 10% | 10% | 20% | 70% | 30% |")
    assert tables.format_activities().endswith("| 25.0% (12.5%) | 0.0% (0.0%) | 75.0% (0.0%) | 0.0% (0.0%) |")


def test_directory_without_a_run_is_refused(tmp_path):
    with pytest.raises(InputError, match="finished run"):
        describe_times(RunPaths(tmp_path))


def test_nested_activity_counts_once():
    times, cpu_times = iter([0, 1, 3, 6, 10, 15, 21]), iter([0, 1, 1, 2, 2, 3, 3])
    timer = ActivityTimer(times.__next__, cpu_times.__next__)
    with timer.measure_activity(Activity.OUTCOME), timer.measure_activity(Activity.ENCODING):
        pass
    assert timer.take_totals() == (
        {"training": 6, "outcome": 6, "encoding": 3},
        {"training": 2, "outcome": 0, "encoding": 1},
    )
    assert timer.take_totals() == ({"training": 6}, {"training": 0})


def test_sample_includes_child_processes_and_omits_exited_ones():
    code = "import time\nwhile time.process_time() < 0.3: pass\nprint(flush=True); input()"
    with subprocess.Popen([sys.executable, "-c", code], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
        child.stdout.readline()
        process_ids = {"parent": os.getpid(), "child": child.pid}
        samples = sample_process_trees(process_ids)
        child.communicate(b"\n")
    assert samples["child"].main_thread_seconds > 0.25 and "R" in samples["parent"].thread_states
    assert samples["parent"].cpu_seconds > samples["parent"].main_thread_seconds + 0.2
    assert list(sample_process_trees(process_ids)) == ["parent"]


def test_steps_are_parsed_from_complete_log_lines():
    line = b'{"time":5.0,"message":"step ended","version":3,"seconds":1.5}'
    steps = parse_steps("store/1", [line[:-5], b"Traceback", line.replace(b"step", b"rounds"), line])
    assert list(steps) == [history.StepEvent("store/1", 3, 1.5, time=5)]
