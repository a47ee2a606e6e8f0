"""`volary testbed run` and `volary demo`."""

import os
import shutil
import signal
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace
from rich.console import Console

from volary.cli.common import report_system_errors
from volary.configuration import load_config
from volary.protocol.errors import InputError
from volary.protocol.roster import Role
from volary.store.config import EtcdConfig
from volary.store.supervisor.binary import find_binary
from volary.testbed.machines.machine import Machine, MachineOptions
from volary.testbed.machines.overlay import DEFAULT_PORT, enter_machine_network
from volary.testbed.machines.plan import PlanOptions, load_plan, prepare_plan
from volary.testbed.machines.report import load_baselines, report_run
from volary.testbed.network import enter_private_network
from volary.testbed.output import RunPaths
from volary.testbed.reporting.display import create_console, print_summary
from volary.testbed.reporting.report import Report
from volary.testbed.reporting.times import describe_times
from volary.testbed.runner import RunOptions, run_scenario
from volary.testbed.scenario.spec import DEMO_SCENARIO_PATH, Scenario

OutputDirectory = Annotated[
    Path | None, typer.Option(help="Replaces an earlier run's files there.", show_default="runs/<name>-<time>")
]
Seed = Annotated[int | None, typer.Option(min=0, max=2**53, help="Replaces the scenario's seed.")]
ScenarioPath = Annotated[Path, typer.Argument(metavar="SCENARIO.toml", help="A scenario file, as in scenarios/.")]
PreparedDirectory = Annotated[Path, typer.Argument(metavar="PREPARED", help="The directory that `prepare` creates.")]
DataDirectory = Annotated[
    Path | None, typer.Option(help="<bank>/<trainer>.parquet files, which define the roster, and test.parquet.")
]
AttackName = Annotated[
    str | None, typer.Option(metavar="none|NAME|module:function", help="Replaces the scenario's attack.")
]
ModelName = Annotated[
    str | None, typer.Option(metavar="reference|mlp|residual|module:factory", help="Replaces the scenario's model.")
]
KeepState = Annotated[bool, typer.Option("--keep-state", help="Keep the nodes' keys and data in state/.")]

_TOOLS_DIRECTORY = Path(sys.prefix).parent / ".tools" / "bin"
"""Where `make install` puts etcd, beside the virtual environment."""


def register_commands(app: typer.Typer) -> None:
    testbed = typer.Typer(no_args_is_help=True, help="Run a whole consortium on one machine or several.")
    testbed.command("run")(run_testbed)
    testbed.command("times")(print_times)
    machines = typer.Typer(no_args_is_help=True, help="Run a scenario on separate machines.")
    machines.command("prepare")(prepare_machines)
    machines.command("run")(run_machine)
    machines.command("baselines")(train_baselines)
    machines.command("report")(report_machines)
    testbed.add_typer(machines, name="machines")
    app.add_typer(testbed, name="testbed")
    app.command("demo")(run_demo)


def run_testbed(
    scenario_path: ScenarioPath,
    output_directory: OutputDirectory = None,
    seed: Seed = None,
    data_directory: DataDirectory = None,
    attack: AttackName = None,
    model: ModelName = None,
    keep_state: KeepState = False,
) -> None:
    """Run a scenario with every node as its own process. Exits with code 1 if a promise was broken."""
    scenario = _load_scenario(scenario_path, seed, attack, model)
    _find_etcd(scenario, scenario_path)
    if scenario.links is not None:
        enter_private_network()
    _expose_user_modules(scenario)
    output_directory = output_directory or _name_output_directory(scenario_path)
    _run(scenario, RunOptions(output_directory=output_directory, data_directory=data_directory, keep_state=keep_state))


def run_demo(output_directory: OutputDirectory = None, seed: Seed = None) -> None:
    """Train a fraud model on a local cluster for about 2 minutes, with poisoners and a replica crash."""
    scenario = _load_scenario(DEMO_SCENARIO_PATH, seed)
    try:
        find_binary(EtcdConfig())
    except InputError as error:
        typer.echo(f"{error}.\nThe demo runs on the embedded one-replica store, and kills no replica.")
        scenario = replace(scenario, store=replace(scenario.store, backend="embedded", replica_count=1), faults=())
    _run(scenario, RunOptions(output_directory=output_directory or _name_output_directory(DEMO_SCENARIO_PATH)))


def print_times(
    output_directory: Annotated[Path, typer.Argument(metavar="DIR", help="The output directory of a run.")],
    until_seconds: Annotated[
        float | None, typer.Option(min=0, help="Ignores what follows.", show_default="the time to target, or the end")
    ] = None,
) -> None:
    """Show where the time of a run went, as Markdown tables."""
    typer.echo(describe_times(RunPaths(output_directory), until_seconds))


def prepare_machines(
    scenario_path: ScenarioPath,
    prepared_directory: PreparedDirectory,
    hosts: Annotated[str, typer.Option(metavar="HOST,...", help="The replicas' machines, the observer's, the banks'.")],
    seed: Seed = None,
    data_directory: DataDirectory = None,
    attack: AttackName = None,
    model: ModelName = None,
    port: Annotated[int, typer.Option(min=1, max=65_534, help="The UDP port of every machine.")] = DEFAULT_PORT,
    drain_seconds: Annotated[int, typer.Option(min=1, help="How long the store outlasts the trainers.")] = 60,
) -> None:
    """Write the keys and the schedule to a new directory, which every machine needs."""
    scenario = _load_scenario(scenario_path, seed, attack, model)
    _expose_user_modules(scenario)
    host_names = [host.strip() for host in hosts.split(",")]
    options = PlanOptions(hosts=host_names, port=port, drain_seconds=drain_seconds, data_directory=data_directory)
    with report_system_errors():
        plan = prepare_plan(scenario, prepared_directory, options)
    trainer_counts = Counter(map(plan.get_machine_index, plan.consortium.roster.select_members(Role.TRAINER)))
    typer.echo(f"Copy {prepared_directory} to every machine. Each runs up to {max(trainer_counts.values())} trainers.")


def run_machine(
    prepared_directory: PreparedDirectory,
    machine_index: Annotated[int, typer.Option(help="This machine's index in --hosts, from 0.")],
    start_time: Annotated[int, typer.Option(max=2**33, help="The Unix time at which all trainers start.")],
    output_directory: Annotated[Path, typer.Option(help="Receives the compressed results.")],
    work_directory: Annotated[Path, typer.Option(help="For records, the history and logs. A restart needs it.")],
    state_directory: Annotated[
        Path | None, typer.Option(help="For the nodes' own data.", show_default="the work directory")
    ] = None,
    keep_state: KeepState = False,
) -> None:
    """Run this machine's nodes and faults. After an outage, the same command resumes the run."""
    scenario = load_plan(prepared_directory).scenario
    if machine_index < scenario.store.replica_count:
        _find_etcd(scenario, prepared_directory)
    enter_machine_network()
    _expose_user_modules(scenario)
    _interrupt_on_signals()
    options = MachineOptions(
        prepared_directory=prepared_directory,
        machine_index=machine_index,
        start_time=start_time,
        output_directory=output_directory,
        work_directory=work_directory,
        state_directory=state_directory,
        keep_state=keep_state,
    )
    with report_system_errors():
        unexpected_exits = Machine(options, create_console()).run_plan()
    if unexpected_exits:
        raise typer.Exit(1)


def train_baselines(prepared_directory: PreparedDirectory) -> None:
    """Train the baselines ahead of `report`, and write their metrics to PREPARED/baselines.json."""
    _expose_user_modules(load_plan(prepared_directory).scenario)
    typer.echo(f"Central AUPRC: {load_baselines(prepared_directory).central.auprc:.3f}")


def report_machines(
    prepared_directory: PreparedDirectory,
    results_directory: Annotated[Path, typer.Argument(metavar="RESULTS", help="Holds every machine's output.")],
    output_directory: OutputDirectory = None,
) -> None:
    """Merge and check the machines' results. Exits with code 1 if a promise was broken."""
    _expose_user_modules(load_plan(prepared_directory).scenario)
    output_directory = output_directory or _name_output_directory(prepared_directory)
    with report_system_errors():
        report = report_run(prepared_directory, results_directory, output_directory)
    _print_report(create_console(), report, output_directory)


def _load_scenario(path: Path, seed: int | None, attack: str | None = None, model: str | None = None) -> Scenario:
    scenario = load_config(path, Scenario)
    if attack is not None:
        scenario = replace(scenario, attack=replace(scenario.attack, name=attack))
    if model is not None:
        scenario = replace(scenario, model=replace(scenario.model, name=model))
    return scenario if seed is None else replace(scenario, seed=seed)


def _find_etcd(scenario: Scenario, scenario_path: Path) -> None:
    _append_search_directory("PATH", _TOOLS_DIRECTORY)
    if scenario.store.backend == "etcd" and shutil.which("etcd") is None:
        raise InputError(
            f"{scenario_path} needs etcd on PATH: install it, or run `make install` and add .tools/bin to PATH,"
            ' or set `store.backend = "embedded"` and `store.replica_count = 1`'
        )


def _expose_user_modules(scenario: Scenario) -> None:
    if ":" in scenario.attack.name + scenario.model.name:
        sys.path.append(os.getcwd())
        _append_search_directory("PYTHONPATH", Path.cwd())


def _append_search_directory(variable: str, directory: Path) -> None:
    """Extend a search path in the environment, which every node inherits."""
    os.environ[variable] = os.pathsep.join(filter(None, [os.environ.get(variable), str(directory)]))


def _name_output_directory(scenario_path: Path) -> Path:
    return Path("runs") / f"{scenario_path.stem}-{time.strftime('%Y%m%d-%H%M%S')}"


def _interrupt_on_signals() -> None:
    signal.signal(signal.SIGINT, signal.default_int_handler)
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(signal_number) is signal.SIG_DFL:
            signal.signal(signal_number, lambda *_: signal.raise_signal(signal.SIGINT))


def _run(scenario: Scenario, options: RunOptions) -> None:
    _interrupt_on_signals()
    console = create_console()
    _print_report(console, run_scenario(scenario, options, console), options.output_directory)


def _print_report(console: Console, report: Report, output_directory: Path) -> None:
    print_summary(console, report)
    console.print(f"Output directory: {output_directory}", soft_wrap=True)
    if not RunPaths(output_directory).plot.exists():
        console.print("A plot needs the extra `full`: pip install '.[full]'", markup=False)
    if report.has_failed:
        raise typer.Exit(1)
