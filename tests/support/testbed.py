"""Runs the test bed's command line as a user does."""

import json
import os
import subprocess
import sys

from tests.support.etcd import find_etcd


def create_environment():
    etcd = find_etcd()
    directories = [str(etcd.parent)] if etcd else []
    return os.environ | {"PATH": os.pathsep.join([*directories, *os.get_exec_path()])}


def create_command(directory, scenario_text, *options):
    """Write the scenario into `directory`, and return the command that runs it into `directory`/output."""
    directory.mkdir(exist_ok=True)
    (directory / "scenario.toml").write_text(scenario_text)
    arguments = [directory / "scenario.toml", "--output-directory", directory / "output", *options]
    return [sys.executable, "-m", "volary", "testbed", "run", *map(str, arguments)]


def run_testbed(directory, scenario_text, *options):
    command = create_command(directory, scenario_text, *options)
    return subprocess.run(command, env=create_environment(), cwd=directory, capture_output=True, text=True)


def read_report(directory, result):
    assert result.returncode == 0, result.stdout + result.stderr
    return json.loads((directory / "output" / "report.json").read_text())


def read_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]
