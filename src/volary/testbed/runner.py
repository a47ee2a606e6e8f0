"""Runs a scenario from start to report."""

import asyncio
import contextlib
import importlib.util
import os
import time
from collections.abc import AsyncIterator, Coroutine
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
from rich.console import Console
from threadpoolctl import threadpool_limits

from volary.client.store_client import StoreClient
from volary.limits import raise_descriptor_limit
from volary.protocol.errors import InputError, UnavailableError
from volary.protocol.evaluation import EvaluationStatus
from volary.protocol.roster import Role
from volary.testbed.attacks import load_attack
from volary.testbed.checking.history import (
    AckEvent,
    FaultEvent,
    HistoryWriter,
    OutcomeEvent,
    ReadEvent,
    StartEvent,
    StopEvent,
    read_history,
    write_chain,
)
from volary.testbed.checking.record import RunRecord
from volary.testbed.cluster.auditor import AUDITOR_ID, Auditor, open_auditor
from volary.testbed.cluster.cluster import TRAINER_MODULE, Cluster, describe_exit, get_link_rates
from volary.testbed.cluster.monitor import MONITOR_ID, ChainMonitor
from volary.testbed.cluster.nodes import Node
from volary.testbed.cluster.usage import record_usage
from volary.testbed.data.workload import Workload, create_workload, save_workload
from volary.testbed.faults.exports import export_versions, pin_versions
from volary.testbed.faults.injection import inject_faults, prepare_faults
from volary.testbed.launch.process_server import ExitEvent, ProcessSpec
from volary.testbed.launch.processes import LaunchError, open_process_pool
from volary.testbed.models import REFERENCE_MODEL
from volary.testbed.models.baselines import Baselines
from volary.testbed.models.registry import get_module_name
from volary.testbed.network import Network, ShapedNetwork
from volary.testbed.output import RunPaths, claim_output_directory
from volary.testbed.reporting.display import show_progress, write_plot
from volary.testbed.reporting.report import Measurements, Report, create_report
from volary.testbed.scenario.spec import Scenario
from volary.testbed.scenario.topology import Topology
from volary.trainer.version_mark import delete_marks

_STORE_TIMEOUT_SECONDS = 120.0
"""For the store to serve version 0 at the start, and to answer every outcome lookup at the end."""
_LOWEST_PRIORITY = 19
_TRAINER_BASE_BYTES, _TRAINER_BYTES_PER_PARAMETER = 20_000_000, 12
"""A lower bound on the private memory of one trainer process."""


@dataclass(frozen=True, kw_only=True)
class RunOptions:
    output_directory: Path
    data_directory: Path | None = None
    keep_state: bool = False
    """Keep the nodes' keys, configuration and data after the run."""


def run_scenario(scenario: Scenario, options: RunOptions, console: Console) -> Report:
    """Write the output files and return the report. A scenario with links needs `enter_private_network()` first."""
    workload = create_checked_workload(scenario, options.data_directory)
    check_memory(workload, len(workload.topology.trainer_ids))
    description = _describe_run(scenario, workload)
    raise_descriptor_limit()
    paths = RunPaths(options.output_directory)
    link_rates = get_link_rates(scenario, workload.topology)
    with (
        claim_output_directory(paths, options.keep_state),
        Network(link_rates) if scenario.links is None else ShapedNetwork(link_rates) as network,
        contextlib.closing(HistoryWriter(paths.history)) as history,
        threadpool_limits(1),
    ):
        console.print(description, soft_wrap=True)
        save_workload(workload, paths)
        try:
            measurements = asyncio.run(_Run(scenario, workload, paths, console).measure(network, history))
        except ExceptionGroup as group:
            raise get_first_error(group) from None
    return write_report(scenario, workload, measurements, paths)


def create_checked_workload(scenario: Scenario, data_directory: Path | None) -> Workload:
    """Raise InputError if the scenario's attack does not apply to its data or model."""
    attack = load_attack(scenario.attack.name)
    workload = create_workload(scenario, data_directory)
    if attack.needs_target_rows and workload.target_pattern is None:
        raise InputError(f"attack {attack.name} needs synthetic data: files do not say which pattern a fraud has")
    if attack.needs_reference_model and scenario.model.name != REFERENCE_MODEL:
        raise InputError(f"attack {attack.name} needs the reference model, and the model is {scenario.model.name!r}")
    return workload


def create_start_event(scenario: Scenario, topology: Topology) -> StartEvent:
    return StartEvent(
        buffer_size=topology.parameters.buffer_size,
        max_staleness=topology.parameters.max_staleness,
        replica_count=scenario.store.replica_count,
        attackers=() if scenario.attack.name == "none" else tuple(topology.attackers),
        is_audited=scenario.is_audited,
    )


def write_report(scenario: Scenario, workload: Workload, measurements: Measurements, paths: RunPaths) -> Report:
    report = create_report(scenario, workload, measurements)
    write_chain(paths.chain, measurements.record.chain)
    paths.report.write_bytes(msgspec.json.format(msgspec.json.encode(report)) + b"\n")
    if importlib.util.find_spec("matplotlib"):
        write_plot(paths.plot, report, measurements.record)
    return report


def check_memory(workload: Workload, trainer_count: int) -> None:
    parameter_count = workload.model_settings.parameter_count
    required_bytes = trainer_count * (_TRAINER_BASE_BYTES + _TRAINER_BYTES_PER_PARAMETER * parameter_count)
    if required_bytes > (total_bytes := os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")):
        raise InputError(
            f"{trainer_count} trainers of {parameter_count} parameters need over {required_bytes / 1e9:.0f} GB,"
            f" this machine has {total_bytes / 1e9:.0f} GB of memory:"
            " lower `banks.trainer_count` or `model.parameter_count`"
        )


def get_first_error(error: Exception) -> Exception:
    return get_first_error(error.exceptions[0]) if isinstance(error, ExceptionGroup) else error


def _describe_run(scenario: Scenario, workload: Workload) -> str:
    topology, parameters = workload.topology, workload.topology.parameters
    attack = scenario.attack.name
    attackers = "no attacker" if attack == "none" else f"{len(topology.attackers)} of them attack with {attack}"
    storage_nodes = f" Storage nodes: {count}." if (count := scenario.store.storage_node_count) else ""
    return (
        f"Replicas: {scenario.store.replica_count}.{storage_nodes} Aggregators: {scenario.store.aggregator_count}.\n"
        f"Trainers: {len(topology.trainer_ids)} in {len(topology.trainers_by_bank)} banks, {attackers}.\n"
        f"Model: {scenario.model.name}, {workload.parameter_count:,} parameters. K = {parameters.buffer_size}, "
        f"f = {parameters.max_byzantine_count}, S = {parameters.max_staleness}."
    )


@contextlib.asynccontextmanager
async def run_in_background(*coroutines: Coroutine[Any, Any, None]) -> AsyncIterator[None]:
    """Cancel the coroutines at the end of the block. An error in one of them ends the block."""
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(coroutine) for coroutine in coroutines]
        yield
        for task in tasks:
            task.cancel()


def open_optional_auditor(cluster: Cluster) -> contextlib.AbstractAsyncContextManager[Auditor | None]:
    if not cluster.scenario.is_audited:
        return contextlib.nullcontext()
    config = cluster.create_client_config(AUDITOR_ID)
    return open_auditor(config, cluster.replica_urls, cluster.history, cluster.paths.history)


class _Run:
    def __init__(self, scenario: Scenario, workload: Workload, paths: RunPaths, console: Console) -> None:
        self._scenario = scenario
        self._workload = workload
        self._paths = paths
        self._console = console
        self._start: StartEvent | None = None
        self._evaluation_status = EvaluationStatus()
        self._unexpected_exits: list[str] = []
        self._has_fatal_exit = asyncio.Event()

    async def measure(self, network: Network, history: HistoryWriter) -> Measurements:
        module_names = [TRAINER_MODULE, get_module_name(self._scenario.model.name)]
        async with (
            contextlib.AsyncExitStack() as stack,
            open_process_pool(module_names) as pool,
            run_in_background(self._raise_fatal_exit()),
        ):
            stack.callback(delete_marks, self._paths.state / "consortium")
            cluster = Cluster(
                scenario=self._scenario,
                workload=self._workload,
                paths=self._paths,
                network=network,
                pool=pool,
                history=history,
                on_unexpected_exit=self._handle_unexpected_exit,
                on_fault=self._print_fault,
            )
            async with asyncio.TaskGroup() as group:
                baselines = group.create_task(self._train_baselines(cluster))
                with prepare_faults(cluster):
                    monitor = await self._run_cluster(cluster)
                if not baselines.done():
                    self._console.print("Waiting for the baselines to finish training.")
        monitor.evaluate_banks()
        monitor.save_model(self._paths.model)
        return Measurements(
            record=RunRecord(read_history(self._paths.history), monitor.chain),
            evaluations=monitor.evaluations,
            evaluation_status=self._evaluation_status,
            baselines=baselines.result(),
            nodes=list(cluster.nodes.values()),
            link_rates={name: site.link_mbps for name, site in network.sites.items()},
            traffic=network.read_traffic(),
            unexpected_exits=self._unexpected_exits,
        )

    async def _train_baselines(self, cluster: Cluster) -> Baselines:
        spec = ProcessSpec(
            name="baselines",
            entry_point="volary.testbed.cluster.baseline_process:write_baselines",
            arguments=(str(self._paths.directory), msgspec.json.encode(self._scenario).decode()),
            log_path=str(self._paths.get_log_path("baselines")),
            niceness=_LOWEST_PRIORITY,
        )
        await cluster.run_process(spec)
        return msgspec.json.decode(self._paths.baselines.read_bytes(), type=Baselines)

    async def _run_cluster(self, cluster: Cluster) -> ChainMonitor:
        await cluster.initialize_replicas()
        cluster.start_nodes(Role.REPLICA)
        cluster.start_nodes(Role.STORAGE)
        cluster.start_nodes(Role.AGGREGATOR)
        async with StoreClient(cluster.create_client_config(MONITOR_ID)) as client:
            monitor = ChainMonitor(client, cluster.history, self._workload)
            async with run_in_background(monitor.follow_chain()), open_optional_auditor(cluster) as auditor:
                await self._wait_for_store(monitor)
                await self._train_model(cluster, monitor, auditor)
                await cluster.kill_nodes(Role.TRAINER)
                await self._resolve_updates(monitor)
                with contextlib.suppress(UnavailableError):
                    self._evaluation_status = (await client.get_status()).evaluation
                if auditor is not None:
                    replica_ids = [node.member_id for node in cluster.select_nodes(Role.REPLICA) if node.is_up]
                    await export_versions(cluster, replica_ids, monitor.version, _STORE_TIMEOUT_SECONDS)
                    directories = [node.data_directory for node in cluster.select_nodes(Role.TRAINER)]
                    await auditor.finish_audit(monitor.version, directories, _STORE_TIMEOUT_SECONDS)
            await monitor.complete_chain(_STORE_TIMEOUT_SECONDS)
        await cluster.kill_nodes(Role.AGGREGATOR, Role.STORAGE, Role.REPLICA)
        await monitor.evaluate_newest_version()
        return monitor

    async def _wait_for_store(self, monitor: ChainMonitor) -> None:
        try:
            await asyncio.wait_for(monitor.wait_for_version(0), _STORE_TIMEOUT_SECONDS)
        except TimeoutError:
            raise LaunchError(f"no version 0 after {_STORE_TIMEOUT_SECONDS:.0f} s; see {self._paths.logs}") from None

    async def _train_model(self, cluster: Cluster, monitor: ChainMonitor, auditor: Auditor | None) -> None:
        scenario, topology = self._scenario, self._workload.topology
        self._paths.start_marker.touch()
        self._start = create_start_event(scenario, topology)
        cluster.history.record_event(self._start)
        cluster.start_nodes(Role.TRAINER)
        is_finished = asyncio.Event()
        async with run_in_background(
            inject_faults(cluster, is_finished),
            monitor.evaluate_versions(),
            record_usage(cluster),
            *([auditor.probe_replicas(), pin_versions(cluster)] if auditor else []),
            show_progress(self._console, monitor, scenario.duration_seconds),
        ):
            await is_finished.wait()
            cluster.history.record_event(StopEvent())

    async def _resolve_updates(self, monitor: ChainMonitor) -> None:
        history = read_history(self._paths.history)
        acknowledged_ids = [event.update_id for event in history if isinstance(event, AckEvent)]
        seen_version = max(event.version or 0 for event in history if isinstance(event, ReadEvent | OutcomeEvent))
        await monitor.resolve_updates(acknowledged_ids, seen_version, _STORE_TIMEOUT_SECONDS)

    def _handle_unexpected_exit(self, node: Node, event: ExitEvent) -> None:
        """The run continues, and fails at its end, unless the store has not started or the attack is broken."""
        self._unexpected_exits.append(describe_exit(node.spec, event))
        if self._start is None or node.member_id in self._start.attackers:
            self._has_fatal_exit.set()
        else:
            self._console.print(f"{node.member_id} exited unexpectedly with code {event.exit_code}.", style="red")

    async def _raise_fatal_exit(self) -> None:
        await self._has_fatal_exit.wait()
        raise LaunchError(self._unexpected_exits[-1])

    def _print_fault(self, event: FaultEvent) -> None:
        seconds = event.time - (self._start.time if self._start else time.time())
        self._console.print(f"Fault at {seconds:.0f} s: {event.kind} {event.target}", style="yellow")
