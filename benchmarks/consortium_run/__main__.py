"""Train a scenario on separate machines, and check and report the run.

1. `prepare DIRECTORY --hosts HOST... --trainer-machine-count N`, with one host per replica. Copy DIRECTORY, which
   holds private keys, to the same path on every machine. Limit the replicas' links yourself.
2. `generate DIRECTORY --machine-index I` on every machine. With R replicas, machine I < R is the I-th host, machine R
   evaluates each version, and the N machines after it run whole banks.
3. `run DIRECTORY --machine-index I --start-time T` on every machine, about a minute before the Unix time T.
   Replicas need `etcd`. Trainers' machines need root, `ip`, `tc`, `nft` and 0.75 GB per trainer at 50M parameters;
   they forward their banks' packets from 10.0.0.0/16 during the run.
4. `baselines DIRECTORY` on one machine, at any time. Copy every DIRECTORY/machines/I, without its `state`, to that
   machine and run `report DIRECTORY`. It exits non-zero if a promise was broken or a node exited by itself.
"""

import argparse
import json
import os
import signal
import sys
from pathlib import Path

from rich.console import Console

from benchmarks.consortium_run.machine import Machine
from benchmarks.consortium_run.plan import Run, prepare_run
from benchmarks.consortium_run.report import write_report
from volary.limits import raise_descriptor_limit
from volary.protocol.errors import VolaryError
from volary.testbed.launch.baseline_process import write_baselines
from volary.testbed.reporting.display import print_summary
from volary.testbed.reporting.output import RunPaths


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    subparsers = parser.add_subparsers(dest="action", required=True)
    actions = {name: subparsers.add_parser(name) for name in ("prepare", "generate", "run", "baselines", "report")}
    for action in actions.values():
        action.add_argument("directory", type=lambda text: Path(text).absolute())
    actions["prepare"].add_argument("--scenario", type=Path, default=Path(__file__).with_name("scenario.toml"))
    actions["prepare"].add_argument("--hosts", nargs="+", required=True)
    actions["prepare"].add_argument("--trainer-machine-count", type=int, required=True)
    for name in ("generate", "run"):
        actions[name].add_argument("--machine-index", type=int, required=True)
    actions["run"].add_argument("--start-time", type=float, required=True)
    return parser.parse_args()


def train_baselines(run):
    paths = RunPaths(run.paths.directory / "baselines")
    run.save_datasets(run.workload.topology.trainers_by_bank, paths)
    write_baselines(str(paths.directory))
    paths.baselines.replace(run.paths.baselines)


def execute_action(options):
    if options.action == "prepare":
        prepare_run(options.directory, options.scenario, options.hosts, options.trainer_machine_count)
        return
    run = Run(options.directory)
    if options.action == "generate":
        run.generate_inputs(options.machine_index)
    elif options.action == "run":
        Machine(run, options.machine_index, options.start_time).execute_plan()
    elif options.action == "baselines":
        train_baselines(run)
    else:
        report, details = write_report(run)
        print_summary(Console(), report)
        print(json.dumps({name: value for name, value in details.items() if name != "phases"}, indent=1))
        sys.exit(report.has_failed)


def main():
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    raise_descriptor_limit()
    # The process server imports the trainer module, and does not search the working directory.
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [os.getenv("PYTHONPATH"), str(Path(__file__).parents[2])]))
    try:
        execute_action(parse_arguments())
    except (VolaryError, FileExistsError, FileNotFoundError) as error:
        sys.exit(f"error: {error}")


main()
