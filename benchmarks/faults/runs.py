"""Starts test bed runs and reads their results."""

import json
import subprocess
import sys
from pathlib import Path

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"


def start_run(scenario_path, output_directory, seed=0, environment=None):
    output_directory.mkdir(parents=True, exist_ok=True)
    arguments = [scenario_path, "--output-directory", output_directory, "--seed", seed]
    with (output_directory / "console.log").open("wb") as log:
        command = [sys.executable, "-m", "volary", "testbed", "run", *map(str, arguments)]
        return subprocess.Popen(command, stdout=log, stderr=log, env=environment)


def read_report(output_directory):
    """Return None if the run ended without a report."""
    path = output_directory / "report.json"
    return json.loads(path.read_text()) if path.exists() else None


def list_failures(report):
    if report is None:
        return ["the run wrote no report"]
    violations = (f"{violation['code']}: {violation['message']}" for violation in report["violations"])
    return [*violations, *report["unexpected_exits"], *report["fault_errors"]]
