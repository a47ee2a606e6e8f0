"""Run scenarios/{faults,random_faults,long_faults}.toml over many seeds, and summarize the faults.

    python -m benchmarks.faults.seeds DIRECTORY --scheduled-seeds 0 1 --random-seeds $(seq 20) --job-count 4

The summary covers every run under DIRECTORY, so runs from other machines can be copied there. Exits with code 1 if a
run failed, or a single replica or aggregator fault added MAX_ADDED_GAP_SECONDS to the commit gap.
"""

import argparse
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.faults.runs import SCENARIO_DIRECTORY, list_failures, read_report, start_run

MAX_ADDED_GAP_SECONDS = 5.0


def format_maximum(values):
    return f"{max(present):.1f}" if (present := [value for value in values if value is not None]) else "-"


def print_fault_table(faults):
    by_kind = defaultdict(list)
    for fault in faults:
        by_kind[fault["kind"]].append(fault)
    print("kind                  count  single  added gap s  acknowledgement p99 s  recovery s  any gap s")
    for kind, group in sorted(by_kind.items()):
        singles = [fault for fault in group if fault["is_single"]]
        added, delay, recovery = (
            format_maximum(fault[key] for fault in singles)
            for key in ("added_commit_gap_seconds", "acknowledgement_p99_seconds", "recovery_seconds")
        )
        gap = format_maximum(fault["max_commit_gap_seconds"] for fault in group)
        print(f"{kind:21} {len(group):5} {len(singles):7} {added:>12} {delay:>22} {recovery:>11} {gap:>10}")


def summarize_runs(directory):
    """Print the summary and return the failures. A fault counts once, and only with evidence of its effect."""
    reports = {path.parent: read_report(path.parent) for path in sorted(directory.rglob("console.log"))}
    failures = [f"{path}: {failure}" for path, report in reports.items() for failure in list_failures(report)[:5]]
    reports = {path: report for path, report in reports.items() if report is not None}
    if not reports:
        return [*failures, f"{directory} holds no report"]
    faults = [fault | {"run": path} for path, report in reports.items() for fault in report["faults"]]
    faults = [fault for fault in faults if fault["evidence"]]
    print_fault_table(faults)
    rates = [report["merged_updates_per_second"] for report in reports.values()]
    print(f"runs: {len(reports)}, seeds: {len({report['seed'] for report in reports.values()})}, faults: {len(faults)}")
    print(f"acknowledged updates: {sum(report['acknowledged_count'] for report in reports.values())}")
    print(f"recomputed versions: {sum(report['version_count'] for report in reports.values())}")
    print(f"merged updates/s, outages included: minimum {min(rates):.1f}, median {np.median(rates):.1f}")
    print(f"longest commit gap: {format_maximum(r['max_available_commit_gap_seconds'] for r in reports.values())} s")
    return failures + [
        f"{fault['run']}: {fault['kind']} at {fault['start_seconds']:.0f} s added {added:.1f} s to the commit gap"
        for fault in faults
        if fault["is_single"] and (added := fault["added_commit_gap_seconds"] or 0) >= MAX_ADDED_GAP_SECONDS
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--scheduled-seeds", type=int, nargs="*", default=[])
    parser.add_argument("--random-seeds", type=int, nargs="*", default=[])
    parser.add_argument("--long-seeds", type=int, nargs="*", default=[])
    parser.add_argument(
        "--job-count", type=int, default=1, help="runs at one time; each needs 8 cores for 40 updates/s"
    )
    options = parser.parse_args()
    runs = [("faults", seed) for seed in options.scheduled_seeds]
    runs += [("long_faults", seed) for seed in options.long_seeds]
    runs += [("random_faults", seed) for seed in options.random_seeds]

    def complete_run(name, seed):
        start_run(SCENARIO_DIRECTORY / f"{name}.toml", options.directory / f"{name}-{seed}", seed).wait()

    with ThreadPoolExecutor(options.job_count) as executor:
        list(executor.map(lambda run: complete_run(*run), runs))
    failures = summarize_runs(options.directory)
    print(*failures or ["passed"], sep="\n")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
