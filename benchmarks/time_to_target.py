"""The main benchmark: wall time to reach and hold 80% of central AUPRC, with shaped links, poisoners and crashes.

    python benchmarks/time_to_target.py [--seed N] [--attack NAME] [--output-directory DIR]

It takes under 3 minutes, and needs etcd on PATH or in .tools/bin. The last lines are `name: value`, one per figure.
It exits non-zero if the run broke a promise or did not reach the target.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

SCENARIO_PATH = Path(__file__).absolute().with_suffix(".toml")
TOOLS_DIRECTORY = SCENARIO_PATH.parents[1] / ".tools" / "bin"
FIGURES = (
    "auprc",
    "central_auprc",
    "rare_pattern_recall",
    "max_commit_gap_seconds",
    "acknowledgement_p99_seconds",
    "commit_to_applied_p99_seconds",
    "submit_to_commit_p99_seconds",
    "merged_updates_per_second",
    "seconds_to_target",
)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--attack", help="replaces the scenario's attack")
    parser.add_argument("--output-directory", type=Path, help="keeps the run's files")
    return parser.parse_args()


def run_benchmark(arguments, output_directory):
    command = [sys.executable, "-m", "volary", "testbed", "run", SCENARIO_PATH, "--output-directory", output_directory]
    command += ["--seed", str(arguments.seed), *(["--attack", arguments.attack] if arguments.attack else [])]
    search_path = os.pathsep.join([*os.get_exec_path(), str(TOOLS_DIRECTORY)])
    if exit_code := subprocess.run(command, env=os.environ | {"PATH": search_path}).returncode:
        sys.exit(exit_code)
    return json.loads((output_directory / "report.json").read_text())


def main():
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory() as temporary_directory:
        report = run_benchmark(arguments, arguments.output_directory or Path(temporary_directory))
    print()
    for role, seconds in report["cpu_seconds"].items():
        print(f"{role}_cpu_seconds: {seconds:.1f}")
    for name in FIGURES:
        print(f"{name}: {'none' if report[name] is None else format(report[name], '.3f')}")
    sys.exit(report["seconds_to_target"] is None)


if __name__ == "__main__":
    main()
