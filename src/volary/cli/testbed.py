"""`volary testbed run` and `volary demo`."""

import os
import shutil
import signal
import sys
import time
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from volary.configuration import load_config
from volary.protocol.errors import InputError
from volary.store.config import EtcdConfig
from volary.store.supervisor.binary import find_binary
from volary.testbed.launch.runner import RunOptions, run_scenario
from volary.testbed.network import enter_private_network
from volary.testbed.reporting.display import create_console, print_summary
from volary.testbed.scenario.spec import DEMO_SCENARIO_PATH, Scenario

OutputDirectory = Annotated[
    Path | None, typer.Option(help="Replaces an earlier run's files there.", show_default="runs/<name>-<time>")
]
Seed = Annotated[int | None, typer.Option(min=0, max=2**53, help="Replaces the scenario's seed.")]

_TOOLS_DIRECTORY = Path(sys.prefix).parent / ".tools" / "bin"
"""Where `make install` puts etcd, beside the virtual environment."""


def register_commands(app: typer.Typer) -> None:
    testbed = typer.Typer(no_args_is_help=True, help="Run a whole consortium on this machine.")
    testbed.command("run")(run_testbed)
    app.add_typer(testbed, name="testbed")
    app.command("demo")(run_demo)


def run_testbed(
    scenario_path: Annotated[Path, typer.Argument(metavar="SCENARIO.toml")],
    output_directory: OutputDirectory = None,
    seed: Seed = None,
    data_directory: Annotated[
        Path | None, typer.Option(help="<bank>/<trainer>.parquet files, which define the roster, and test.parquet.")
    ] = None,
    attack: Annotated[
        str | None, typer.Option(metavar="none|NAME|module:function", help="Replaces the scenario's attack.")
    ] = None,
    model: Annotated[
        str | None, typer.Option(metavar="reference|mlp|residual|module:factory", help="Replaces the scenario's model.")
    ] = None,
    keep_state: Annotated[bool, typer.Option("--keep-state", help="Keep the nodes' keys and data in state/.")] = False,
) -> None:
    """Run a scenario with every node as its own process. Exits with code 1 if a promise was broken."""
    scenario = _load_scenario(scenario_path, seed)
    if attack is not None:
        scenario = replace(scenario, attack=replace(scenario.attack, name=attack))
    if model is not None:
        scenario = replace(scenario, model=replace(scenario.model, name=model))
    _append_search_directory("PATH", _TOOLS_DIRECTORY)
    if scenario.store.backend == "etcd" and shutil.which("etcd") is None:
        raise InputError(
            f"{scenario_path} needs etcd on PATH: install it, or run `make install` and add .tools/bin to PATH,"
            ' or set `store.backend = "embedded"` and `store.replica_count = 1`'
        )
    if scenario.links is not None:
        enter_private_network()
    if ":" in scenario.attack.name + scenario.model.name:
        sys.path.append(os.getcwd())
        _append_search_directory("PYTHONPATH", Path.cwd())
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


def _load_scenario(path: Path, seed: int | None) -> Scenario:
    scenario = load_config(path, Scenario)
    return scenario if seed is None else replace(scenario, seed=seed)


def _append_search_directory(variable: str, directory: Path) -> None:
    """Extend a search path in the environment, which every node inherits."""
    os.environ[variable] = os.pathsep.join(filter(None, [os.environ.get(variable), str(directory)]))


def _name_output_directory(scenario_path: Path) -> Path:
    return Path("runs") / f"{scenario_path.stem}-{time.strftime('%Y%m%d-%H%M%S')}"


def _run(scenario: Scenario, options: RunOptions) -> None:
    signal.signal(signal.SIGINT, signal.default_int_handler)
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(signal_number) is signal.SIG_DFL:
            signal.signal(signal_number, lambda *_: signal.raise_signal(signal.SIGINT))
    console = create_console()
    report = run_scenario(scenario, options, console)
    print_summary(console, report)
    console.print(f"Report, history, model and plot: {options.output_directory}", soft_wrap=True)
    if report.has_failed:
        raise typer.Exit(1)
