"""Run each trial of a file on a scenario, seed by seed, and print a table of all results in the output directory.

    python -m benchmarks.peers SCENARIO.toml TRIALS.txt OUTPUT_DIRECTORY [--seeds 1 2 3] [--jobs 1]

A run whose result is already there is not repeated. Use one output directory per scenario and commit.
"""

import argparse
import itertools
import os
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from benchmarks.peers.trial import Result, RunRequest, format_trial, read_trials
from benchmarks.time_to_target import TOOLS_DIRECTORY
from volary.configuration import load_config, save_config
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import InputError
from volary.testbed.reporting.report import Report
from volary.testbed.scenario.spec import Scenario

_REPOSITORY = Path(__file__).absolute().parents[2]
_PEER_VARIABLES = {
    "FLWR_TELEMETRY_ENABLED": "0",
    "FLWR_DISABLE_UPDATE_CHECK": "1",
    "WANDB_MODE": "disabled",
    "PYTHONPATH": os.pathsep.join([str(_REPOSITORY), str(_REPOSITORY / "src")]),
}
_RESULT_FILE_NAME = "result.json"
_FINAL_SHARE = 0.2


def run_volary(scenario, trial, directory):
    save_config(directory / "scenario.toml", scenario)
    command = [sys.executable, "-m", "volary", "testbed", "run", "scenario.toml", "--output-directory", "."]
    run_command(command, directory, {"PATH": os.pathsep.join([*os.get_exec_path(), str(TOOLS_DIRECTORY)])})
    report = msgspec.json.decode((directory / "report.json").read_bytes(), type=Report)
    result = Result(
        trial=trial,
        seed=scenario.seed,
        duration_seconds=scenario.duration_seconds,
        trainer_count=report.trainer_count,
        target_auprc=report.target_auprc,
        curve=report.curve,
        updates_per_second=report.merged_updates_per_second,
        cpu_seconds=sum(report.cpu_seconds.values()),
    )
    (directory / _RESULT_FILE_NAME).write_bytes(msgspec.json.encode(result))


def run_peer(scenario, trial, directory, environments_directory):
    python = environments_directory / trial.system / "bin" / "python"
    if not python.exists():
        raise InputError(f"{python} does not exist: run benchmarks/peers/create-environments.sh")
    baselines_path = directory.with_name(f"baselines-{scenario.seed}.json")
    request = RunRequest(
        scenario=scenario, trial=trial, output_directory=str(directory), baselines_path=str(baselines_path)
    )
    (directory / "request.json").write_bytes(msgspec.json.encode(request))
    command = [python, "-m", "benchmarks.peers.peer_run", "request.json", _RESULT_FILE_NAME]
    run_command(command, directory, _PEER_VARIABLES | {"FLWR_HOME": str(directory)})


def run_command(command, directory, variables):
    with (directory / "output.log").open("wb") as log:
        subprocess.run(command, cwd=directory, env=os.environ | variables, stdout=log, stderr=log, check=True)


def run_trial(arguments, scenario, trial):
    """Return whether the run has a result."""
    name = f"{trial.system}-{compute_hash(format_trial(trial).encode())[:8]}-{scenario.seed}"
    directory = arguments.output_directory.absolute() / name
    if (directory / _RESULT_FILE_NAME).exists():
        return True
    print(f"seed {scenario.seed}: {format_trial(trial)}", file=sys.stderr)
    directory.mkdir(parents=True, exist_ok=True)
    try:
        if trial.system == "volary":
            run_volary(scenario, trial, directory)
        else:
            run_peer(scenario, trial, directory, arguments.environments.absolute())
    except subprocess.CalledProcessError as error:
        print(f"exit code {error.returncode}: see {directory / 'output.log'}", file=sys.stderr)
        return False
    return True


def format_result(result):
    def format_seconds(seconds):
        return (
            ""
            if result.target_auprc is None
            else f">{result.duration_seconds:.0f}"
            if seconds is None
            else f"{seconds:.1f}"
        )

    final_points = [point for point in result.curve if point.seconds >= (1 - _FINAL_SHARE) * result.duration_seconds]
    final_auprcs = [point.auprc for point in final_points or result.curve[-1:]]
    cells = [
        f"`{format_trial(result.trial)}`",
        result.seed,
        result.trainer_count,
        format_seconds(result.seconds_to_target),
        format_seconds(result.seconds_to_first_crossing),
        f"{statistics.fmean(final_auprcs):.3f}" if final_auprcs else "",
        f"{result.target_auprc:.3f}" if result.target_auprc else "",
        f"{result.updates_per_second:.2f}",
        f"{result.cpu_seconds / result.duration_seconds:.1f}",
    ]
    return f"| {' | '.join(map(str, cells))} |"


def print_results(output_directory):
    paths = output_directory.glob(f"*/{_RESULT_FILE_NAME}")
    results = [msgspec.json.decode(path.read_bytes(), type=Result) for path in paths]
    print(
        "| Trial | Seed | Trainers | Holds target, s | First reaches it, s | Final AUPRC | Target | Updates/s | Cores |"
    )
    print("|---" * 9 + "|")
    for result in sorted(results, key=lambda result: (format_trial(result.trial), result.seed)):
        print(format_result(result))


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario_path", type=Path)
    parser.add_argument("trials_path", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--jobs", type=int, default=1, help="concurrent runs; above 1 only for sweeps")
    parser.add_argument("--environments", type=Path, default=TOOLS_DIRECTORY.with_name("peers"))
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    scenario, trials = load_config(arguments.scenario_path, Scenario), read_trials(arguments.trials_path)
    if scenario.faults:
        raise InputError(f"{arguments.scenario_path} has `faults`, which the peers' runs do not inject")
    with ThreadPoolExecutor(arguments.jobs) as executor:
        futures = [
            executor.submit(run_trial, arguments, trial.adapt_scenario(scenario, seed), trial)
            for seed, trial in itertools.product(arguments.seeds, trials)
        ]
    print_results(arguments.output_directory)
    return not all(future.result() for future in futures)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except InputError as error:
        sys.exit(str(error))
