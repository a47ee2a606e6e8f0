"""Run scenarios/soak.toml, and sample the memory, descriptors and disk use of the replicas and the aggregator.

    python -m benchmarks.faults.soak DIRECTORY

Prints the largest value over the nodes in each sixth of the run. Exits with code 1 if the run failed, or a resource
is higher in the last third than in the middle third by over MAX_GROWTH. The chain is kept forever, so it may grow.
"""

import argparse
import contextlib
import json
import sys
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
import psutil

from benchmarks.faults.runs import SCENARIO_DIRECTORY, list_failures, read_report, start_run

SAMPLE_SECONDS = 10
MAX_GROWTH = 0.1
PROCESS_MARKERS = {"replica": " store run ", "etcd": "--data-dir", "step": "step_process", "aggregator": " aggregate "}
DISK_PATTERNS = {
    "etcd database MB": ["etcd/member/snap/db"],
    "etcd directory MB": ["etcd/**/*"],
    "payloads MB": ["blobs/update/*"],
    "deltas and snapshots MB": ["blobs/delta/*", "blobs/chunk/*", "snapshots/*"],
    "chain and index MB": ["blobs/chain/*", "blobs/packs/*", "index.sqlite*"],
}
PERMANENT_RESOURCE = "chain and index MB"


def measure_files(directory, patterns):
    size = 0
    for path in (path for pattern in patterns for path in directory.glob(pattern)):
        with contextlib.suppress(FileNotFoundError):
            size += path.stat().st_size
    return size / 1e6


def sample_resources(launcher, directory):
    values = defaultdict(list)
    for process in launcher.children(recursive=True):
        with contextlib.suppress(psutil.Error):
            command = " ".join(process.cmdline())
            for name in (name for name, marker in PROCESS_MARKERS.items() if marker in command):
                values[f"{name} memory MB"].append(process.memory_info().rss / 1e6)
                values[f"{name} descriptors"].append(process.num_fds())
    for data_directory in directory.glob("state/nodes/*/replica/data"):
        for name, patterns in DISK_PATTERNS.items():
            values[name].append(measure_files(data_directory, patterns))
    return {name: max(node_values) for name, node_values in values.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--scenario", type=Path, default=SCENARIO_DIRECTORY / "soak.toml")
    options = parser.parse_args()
    run, series = start_run(options.scenario, options.directory), defaultdict(list)
    while run.poll() is None:
        for name, value in sample_resources(psutil.Process(run.pid), options.directory).items():
            series[name].append(value)
        (options.directory / "resources.json").write_text(json.dumps(series))
        time.sleep(SAMPLE_SECONDS)
    failures = list_failures(read_report(options.directory))
    for name, values in sorted(series.items()):
        maxima = [max(part, default=0) for part in np.array_split(values, 6)]
        print(f"{name:26}", *(f"{maximum:8.1f}" for maximum in maxima))
        if name != PERMANENT_RESOURCE and max(maxima[4:]) > (1 + MAX_GROWTH) * max(maxima[2:4]):
            failures.append(f"{name} grew from {max(maxima[2:4]):.1f} to {max(maxima[4:]):.1f}")
    print(*failures or ["passed"], sep="\n")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
