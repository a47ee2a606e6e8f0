"""Show that the history checker notices a broken system.

    python -m benchmarks.faults.mutations DIRECTORY [NAME ...] [--job-count N]

Each case runs twice under the same faults: the unchanged system must pass, and the system without one safeguard
(mutant/sitecustomize.py) must produce one of the case's violations.
"""

import argparse
import os
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from benchmarks.faults.runs import list_failures, read_report, start_run

TRAINER_COUNT = 18
BASE_SCENARIO = {
    "duration_seconds": 30,
    "is_audited": True,
    "store": {"replica_count": 3, "aggregator_count": 0, "retention": {"update_versions": 512}},
    "banks": {"count": 4, "trainer_count": TRAINER_COUNT},
    "links": {"min_mbps": 100},
    "work": {"step_count": 2, "periods": [{"min_seconds": 0.3, "max_seconds": 2}]},
    "model": {"parameter_count": 30_000},
    "data": {"mean_record_count": 1000, "test_record_count": 5000},
    "parameters": {"buffer_size": 10, "max_byzantine_count": 1, "max_staleness": 8},
}


def create_fault(kind, target, at_seconds, duration_seconds, **options):
    return {"kind": kind, "target": target, "at_seconds": at_seconds, "duration_seconds": duration_seconds, **options}


def create_replica_fault(kind, number, at_seconds, duration_seconds):
    return create_fault(kind, "replica", at_seconds, duration_seconds, members=[f"volary-store-{number}/replica"])


WIPED_COPIES = [
    fault
    for number in (1, 2, 3)
    for fault in (
        create_replica_fault("wiped_disk", number, 20 * number - 12, 1),
        create_fault("wiped_disk", "trainer", 20 * number - 12, 1, count=TRAINER_COUNT),
    )
]
"""A trainer that keeps its outbox would upload the lost payload again."""
OLD_MAJORITY = [
    create_replica_fault("partition", 3, 5, 10),
    create_replica_fault("old_disk", 2, 6, 8),
    create_replica_fault("kill", 1, 14, 15),
]
"""Replicas 1 and 2 confirm writes. Then 2 forgets them, and only 2 and 3 are running."""
REPLAY = [create_fault("replay", "trainer", 8, 15, count=3)]
KILLS = [create_replica_fault("kill", number, 8 * number - 3, 1) for number in (1, 2, 3)]
SLOW_WORK = {"periods": [{"min_seconds": 900, "max_seconds": 900}]}

CASES = {
    "acknowledge_before_replication": ({"payload_lost"}, {"faults": WIPED_COPIES, "duration_seconds": 90}),
    "acknowledge_before_inbox_write": ({"update_lost", "update_unknown"}, {"faults": KILLS}),
    "submit_without_compare": ({"sequence_reused"}, {"faults": [create_fault("flood", "trainer", 5, 15, count=2)]}),
    "commit_without_compare": ({"version_decreased", "fork"}, {"faults": [create_fault("pause", "step", 8, 10)]}),
    "skip_start_gate": ({"update_lost", "fork", "store_halted"}, {"faults": OLD_MAJORITY, "duration_seconds": 50}),
    "commit_other_bytes": ({"wrong_version"}, {}),
    "accept_stale_updates": ({"stale_update_saved"}, {"faults": REPLAY}),
    "merge_stale_updates": ({"stale_merge"}, {"faults": REPLAY}),
    "accept_future_base": ({"invalid_update_saved"}, {"faults": [create_fault("forgery", "trainer", 5, 15)]}),
    "trust_relays": ({"model_mismatch"}, {"faults": [create_fault("altering_relay", "trainer", 5, 15, count=4)]}),
    "omit_partial_work": ({"commit_gap"}, {"work": SLOW_WORK, "duration_seconds": 70}),
}


def run_case(directory, name):
    """Print one line, and return whether both runs had the expected result."""
    expected_codes, changes = CASES[name]
    directory.mkdir(parents=True, exist_ok=True)
    scenario_path = directory / "scenario.toml"
    scenario_path.write_bytes(msgspec.toml.encode(BASE_SCENARIO | changes))
    import_paths = filter(None, [str(Path(__file__).with_name("mutant")), os.environ.get("PYTHONPATH")])
    environment = os.environ | {"VOLARY_MUTATION": name, "PYTHONPATH": os.pathsep.join(import_paths)}
    control = start_run(scenario_path, directory / "control")
    mutant = start_run(scenario_path, directory / "mutant", environment=environment)
    control.wait()
    mutant.wait()
    control_failures = list_failures(read_report(directory / "control"))
    codes = Counter(item["code"] for item in (read_report(directory / "mutant") or {"violations": []})["violations"])
    is_detected = bool(expected_codes & codes.keys()) and mutant.returncode == 1
    print(
        f"{name}: {'detected' if is_detected else 'MISSED'} {dict(codes)}; control: {control_failures[:3] or 'passed'}"
    )
    return is_detected and not control_failures


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("names", nargs="*", help=f"default: {' '.join(CASES)}")
    parser.add_argument("--job-count", type=int, default=1, help="cases at one time; each needs 3 cores")
    options = parser.parse_args()
    with ThreadPoolExecutor(options.job_count) as executor:
        results = list(executor.map(lambda name: run_case(options.directory / name, name), options.names or CASES))
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
