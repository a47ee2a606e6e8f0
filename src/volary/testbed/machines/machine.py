"""Runs one machine's share of a plan. It takes no commands: the plan and the start time determine all that it does."""

import asyncio
import contextlib
import os
import shutil
import signal
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import msgspec
from rich.console import Console
from threadpoolctl import threadpool_limits

from volary.client.store_client import StoreClient
from volary.concurrency import map_concurrently
from volary.configuration import load_config
from volary.files import write_file_atomically
from volary.limits import raise_descriptor_limit
from volary.protocol.errors import InputError
from volary.protocol.messages import UpdateState
from volary.protocol.roster import Role
from volary.store.config import StoreConfig
from volary.store.server.bootstrap import get_founding_record_path
from volary.testbed.checking.history import AckEvent, FaultEvent, HistoryWriter, OutcomeEvent, read_history
from volary.testbed.cluster.cluster import TRAINER_MODULE, Cluster, describe_exit, get_link_rates
from volary.testbed.cluster.monitor import record_outcome
from volary.testbed.cluster.nodes import Node, NodeUsage
from volary.testbed.cluster.usage import record_usage
from volary.testbed.data.workload import Workload
from volary.testbed.launch.process_server import ExitEvent
from volary.testbed.launch.processes import open_process_pool
from volary.testbed.machines.injection import inject_planned_faults, mount_planned_volumes, sleep_until
from volary.testbed.machines.observer import observe_run
from volary.testbed.machines.outages import record_heartbeats, record_outage
from volary.testbed.machines.overlay import OverlayNetwork
from volary.testbed.machines.plan import derive_inputs, get_local_consortium, load_plan
from volary.testbed.machines.results import MachineResult, write_results
from volary.testbed.models.registry import get_module_name
from volary.testbed.network import Network
from volary.testbed.output import RunPaths, lock_directory
from volary.testbed.runner import check_memory, get_first_error, run_in_background

_SHUTDOWN_SECONDS = 0.5
_LOOKUP_CONCURRENCY = 4


@dataclass(frozen=True, kw_only=True)
class MachineOptions:
    prepared_directory: Path
    machine_index: int
    start_time: float
    output_directory: Path
    work_directory: Path
    state_directory: Path | None = None
    """For the nodes' own data. None: in `work_directory`."""
    keep_state: bool = False


def delete_founding_records(nodes: Iterable[Node]) -> None:
    """An earlier run of the plan left them beside the keys, and `volary store init` would not create a second store."""
    for node in nodes:
        if node.role is Role.REPLICA:
            get_founding_record_path(load_config(node.config_path, StoreConfig)).unlink(missing_ok=True)


class Machine:
    def __init__(self, options: MachineOptions, console: Console) -> None:
        self._options, self._console = options, console
        self._plan = plan = load_plan(options.prepared_directory)
        index, start_time = options.machine_index, options.start_time
        if not 0 <= index < len(plan.placement.hosts):
            raise InputError(f"--machine-index is {index}, expected 0 to {len(plan.placement.hosts) - 1}")
        name = f"{plan.plan_id}-{start_time:.0f}-machine-{index}"
        state_directory = options.state_directory and options.state_directory / f"{name}-nodes"
        self._paths = RunPaths(options.work_directory / name, state_directory)
        self._stop_time = start_time + plan.scenario.duration_seconds
        self._result_path = self._paths.directory / "result.json"
        self._result = MachineResult(plan_id=plan.plan_id, machine_index=index, start_time=start_time)
        self._is_restart = self._result_path.exists()
        if self._is_restart:
            self._result = msgspec.json.decode(self._result_path.read_bytes(), type=MachineResult)
        elif start_time < time.time():
            raise InputError(
                f"--start-time is {start_time:.0f}, expected a Unix time after {time.time():.0f},"
                f" because {self._paths.directory} holds no run to resume"
            )

    def run_plan(self) -> list[str]:
        """Start or resume the run, and write the results, also when interrupted. Return the unexpected exits."""
        options, paths = self._options, self._paths
        options.output_directory.mkdir(parents=True, exist_ok=True)
        with lock_directory(paths), contextlib.closing(HistoryWriter(paths.history)) as history:
            paths.logs.mkdir(exist_ok=True)
            try:
                if not self._result.is_complete:
                    self._run_network(history)
            except ExceptionGroup as group:
                raise get_first_error(group) from None
            finally:
                result = msgspec.structs.replace(self._result, history=read_history(paths.history))
                write_results(result, paths, options.output_directory, len(self._plan.placement.hosts))
            for directory in () if options.keep_state else (paths.state, paths.node_data):
                shutil.rmtree(directory, ignore_errors=True)
        self._console.print(f"Results: {options.output_directory}. Full logs: {paths.directory}", soft_wrap=True)
        return self._result.unexpected_exits

    def _run_network(self, history: HistoryWriter) -> None:
        plan, paths, index = self._plan, self._paths, self._options.machine_index
        workload = plan.load_workload()
        check_memory(workload, list(map(plan.get_machine_index, workload.topology.trainer_ids)).count(index))
        raise_descriptor_limit()
        if not self._is_restart:
            for directory in (paths.state, paths.node_data):
                shutil.rmtree(directory, ignore_errors=True)
                directory.mkdir(mode=0o700, parents=True)
            derive_inputs(plan, self._options.prepared_directory, index, workload, paths)
            paths.start_marker.touch()
            os.utime(paths.start_marker, (self._result.start_time, self._result.start_time))
        link_rates = get_link_rates(plan.scenario, workload.topology)
        with OverlayNetwork(link_rates, plan.placement, index) as network, threadpool_limits(1):
            asyncio.run(self._run_cluster(workload, network, history))
            self._result.traffic = network.read_traffic()
        self._result.is_complete = True
        self._save_result()

    async def _run_cluster(self, workload: Workload, network: Network, history: HistoryWriter) -> None:
        plan = self._plan
        async with open_process_pool([TRAINER_MODULE, get_module_name(plan.scenario.model.name)]) as pool:
            cluster = Cluster(
                scenario=plan.scenario,
                workload=workload,
                paths=self._paths,
                network=network,
                pool=pool,
                history=history,
                on_unexpected_exit=self._handle_unexpected_exit,
                on_fault=self._print_fault,
                prepared_consortium=get_local_consortium(plan, self._paths),
            )
            with mount_planned_volumes(cluster, plan.faults):
                if self._is_restart:
                    down_time = record_outage(self._paths.history, history, self._options.machine_index)
                    self._result.outages.append((down_time, time.time()))
                else:
                    delete_founding_records(cluster.local_nodes)
                    await cluster.initialize_replicas()
                self._save_result()
                async with run_in_background(record_heartbeats(self._paths.history)), asyncio.TaskGroup() as group:
                    if self._options.machine_index == plan.observer_index:
                        group.create_task(observe_run(plan, cluster, self._result, self._console))
                    await self._run_nodes(cluster)
        self._result.nodes = [NodeUsage(node.member_id, node.role, node.exit_events) for node in cluster.local_nodes]

    async def _run_nodes(self, cluster: Cluster) -> None:
        start_time, end_time = self._result.start_time, self._stop_time + self._plan.drain_seconds
        elapsed_seconds = time.time() - start_time
        self._console.print(f"Starting {len(cluster.local_nodes)} nodes at {elapsed_seconds:.0f} s.")
        for node in cluster.local_nodes:
            if time.time() < (self._stop_time if node.role is Role.TRAINER else end_time):
                node.start_process()
        faults = [item for item in self._plan.faults if not self._is_restart or item.spec.at_seconds > elapsed_seconds]
        async with run_in_background(inject_planned_faults(cluster, faults, start_time), record_usage(cluster)):
            await sleep_until(self._stop_time)
        await cluster.kill_nodes(Role.TRAINER)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._resolve_updates(cluster), end_time - time.time())
        if self._options.machine_index <= self._plan.observer_index:
            await sleep_until(end_time)
        await cluster.kill_nodes(Role.AGGREGATOR, Role.STORAGE, Role.REPLICA)

    async def _resolve_updates(self, cluster: Cluster) -> None:
        """Look up each acknowledged update whose outcome this machine's trainers have not learned."""
        events, final_states = read_history(self._paths.history), (UpdateState.MERGED, UpdateState.REJECTED)
        resolved_ids = {
            item.update_id for item in events if isinstance(item, OutcomeEvent) and item.state in final_states
        }
        trainer_ids = {event.update_id: event.trainer for event in events if isinstance(event, AckEvent)}

        async def resolve_update(update_id: str) -> None:
            # One member for all machines would exceed a replica's limit of connections per member.
            async with StoreClient(cluster.create_client_config(trainer_ids[update_id])) as client:
                await record_outcome(client, cluster.history, update_id)

        await map_concurrently(resolve_update, sorted(trainer_ids.keys() - resolved_ids), _LOOKUP_CONCURRENCY)

    def _save_result(self) -> None:
        write_file_atomically(self._result_path, msgspec.json.encode(self._result))

    def _handle_unexpected_exit(self, node: Node, event: ExitEvent) -> None:
        """A signal to all of the machine's processes may reach a node first. The launcher's own exit then follows."""

        def record_exit() -> None:
            if node.pool.is_stopping:
                return
            self._result.unexpected_exits.append(description)
            self._save_result()
            self._console.print(description, style="red", markup=False)

        description = describe_exit(node.spec, event)
        if event.exit_code in (0, -signal.SIGTERM, -signal.SIGKILL):
            asyncio.get_running_loop().call_later(_SHUTDOWN_SECONDS, record_exit)
        else:
            record_exit()

    def _print_fault(self, event: FaultEvent) -> None:
        self._console.print(f"Fault at {event.time - self._result.start_time:.0f} s: {event.kind} {event.target}")
