"""Runs one machine's share of the plan. Machines coordinate only through the start time, so their clocks must agree."""

import asyncio
import contextlib
import os
import sys
import time

import msgspec
import psutil

from benchmarks.consortium_run.links import find_interface, open_bank_links
from benchmarks.consortium_run.plan import TRAINER_MODULE, get_machine_paths
from volary.client.store_client import StoreClient
from volary.protocol.errors import InputError
from volary.protocol.messages import UpdateState
from volary.protocol.roster import Role, get_bank
from volary.testbed.checking.history import (
    AckEvent,
    FaultEndEvent,
    FaultEvent,
    HistoryWriter,
    OutcomeEvent,
    StartEvent,
    StopEvent,
    read_history,
    write_chain,
)
from volary.testbed.launch.cluster import describe_exit
from volary.testbed.launch.monitor import MONITOR_ID, ChainMonitor, Evaluation
from volary.testbed.launch.nodes import Node
from volary.testbed.launch.process_server import ExitEvent
from volary.testbed.launch.processes import LaunchError, open_process_pool
from volary.testbed.network import LOOPBACK, Network, Traffic

SAMPLE_SECONDS = 5
DRAIN_SECONDS = 30
"""After the trainers stop, the replicas and the observer stay for the last outcome lookups."""


class UsageSample(msgspec.Struct):
    """The whole machine. All but the memory are cumulative."""

    time: float
    cpu_seconds: float
    used_memory_bytes: int
    sent_bytes: int
    received_bytes: int
    bank_traffic: dict[str, Traffic]


class NodeUsage(msgspec.Struct):
    member_id: str
    role: Role
    exit_events: list[ExitEvent]


class MachineResult(msgspec.Struct):
    core_count: int
    samples: list[UsageSample] = []
    nodes: list[NodeUsage] = []
    evaluations: list[Evaluation] = []
    unexpected_exits: list[str] = []


async def sleep_until(unix_time):
    await asyncio.sleep(unix_time - time.time())


class Machine:
    def __init__(self, run, index, start_time):
        self.run, self.plan, self.index = run, run.plan, index
        self.role = run.plan.get_role(index)
        self.paths = get_machine_paths(run.paths, index)
        self.start_time, self.stop_time = start_time, start_time + run.scenario.duration_seconds
        self.result = MachineResult(len(os.sched_getaffinity(0)))

    def execute_plan(self):
        if self.start_time < time.time():
            raise InputError(f"--start-time is {self.start_time:.0f}, expected a time after {time.time():.0f}")
        self.paths.logs.mkdir(parents=True)
        with self._open_network() as self.network, contextlib.closing(HistoryWriter(self.paths.history)) as history:
            self.history = history
            try:
                asyncio.run(self._run_processes())
            except ExceptionGroup as group:
                raise group.exceptions[0] from None
            finally:
                self.paths.report.write_bytes(msgspec.json.encode(self.result))

    def _open_network(self):
        if self.role is not Role.TRAINER:
            return Network(())
        link_rates = {bank: self.plan.link_rates[bank] for bank in self._list_banks(self.index)}
        first_index = sum(len(self._list_banks(index)) for index in range(self.index))
        return open_bank_links(link_rates, first_index, self.plan.hosts)

    def _list_banks(self, machine_index):
        return sorted({get_bank(spec.name) for spec in self.plan.machines[machine_index]})

    async def _run_processes(self):
        async with open_process_pool([TRAINER_MODULE]) as pool, asyncio.TaskGroup() as group:
            nodes = {spec.name: self._create_node(spec, pool) for spec in self.plan.machines[self.index]}
            self.result.nodes = [NodeUsage(node.member_id, node.role, node.exit_events) for node in nodes.values()]
            for node in nodes.values():
                if self.role is Role.REPLICA:
                    await initialize_replica(node)
                node.start_process()
            crashes = [crash for crash in self.plan.crashes if crash.member_id in nodes]
            tasks = [group.create_task(self._crash_node(nodes[crash.member_id], crash)) for crash in crashes]
            tasks.append(group.create_task(self._sample_usage()))
            if self.role is Role.OBSERVER:
                await self._observe_chain()
            await sleep_until(self.stop_time + (DRAIN_SECONDS if self.role is Role.REPLICA else 0))
            for task in tasks:
                task.cancel()
            await asyncio.gather(*(node.kill_process() for node in nodes.values()))
        if self.role is Role.TRAINER:
            await self._look_up_outcomes()

    def _create_node(self, spec, pool):
        site = self.network.sites.get(get_bank(spec.name), LOOPBACK)
        changes = {"arguments": (sys.executable, *spec.arguments[1:])}
        if self.role is Role.TRAINER:
            changes = {
                "entry_point": f"{TRAINER_MODULE}:run_trainer",
                "arguments": (*spec.arguments, str(self.paths.directory), str(self.start_time)),
                "namespace_path": str(site.namespace_path),
            }
        return Node(
            member_id=spec.name,
            role=self.role,
            site=site,
            spec=msgspec.structs.replace(spec, log_path=str(self.paths.get_log_path(spec.name)), **changes),
            config_path=self.run.paths.get_config_path(spec.name),
            data_directory=self.run.paths.get_data_directory(spec.name),
            pool=pool,
            history=self.history,
            on_unexpected_exit=self._record_unexpected_exit,
        )

    def _record_unexpected_exit(self, node, event):
        self.result.unexpected_exits.append(describe_exit(node.spec, event))
        print(self.result.unexpected_exits[-1], flush=True)

    async def _crash_node(self, node, crash):
        await sleep_until(self.start_time + crash.at_seconds)
        self.history.record_event(FaultEvent("kill", node.member_id, crash.fault_number))
        await node.kill_process()
        if crash.duration_seconds is not None:
            await asyncio.sleep(crash.duration_seconds)
            node.start_process()
            self.history.record_event(FaultEndEvent("kill", node.member_id, crash.fault_number))

    async def _sample_usage(self):
        interface = find_interface(self.plan.hosts[(self.index + 1) % len(self.plan.hosts)])
        await sleep_until(self.start_time)
        while True:
            cpu, memory = psutil.cpu_times(), psutil.virtual_memory()
            counters = psutil.net_io_counters(pernic=True)[interface]
            sample = UsageSample(
                time=time.time(),
                cpu_seconds=cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq,
                used_memory_bytes=memory.total - memory.available,
                sent_bytes=counters.bytes_sent,
                received_bytes=counters.bytes_recv,
                bank_traffic=self.network.read_traffic(),
            )
            self.result.samples.append(sample)
            await asyncio.sleep(SAMPLE_SECONDS)

    async def _observe_chain(self):
        self._record_start_and_stop()
        workload = self.run.workload
        async with StoreClient(self.run.load_observer_config()) as client:
            monitor = ChainMonitor(client, self.history, workload)
            self.result.evaluations = monitor.evaluations
            async with asyncio.TaskGroup() as group:
                tasks = [group.create_task(monitor.follow_chain()), group.create_task(self._evaluate_versions(monitor))]
                await sleep_until(self.stop_time + DRAIN_SECONDS)
                for task in tasks:
                    task.cancel()
        write_chain(self.paths.chain, monitor.chain)
        await monitor.evaluate_newest_version()

    def _record_start_and_stop(self):
        topology, scenario = self.run.workload.topology, self.run.scenario
        start = StartEvent(
            time=self.start_time,
            buffer_size=topology.parameters.buffer_size,
            max_staleness=topology.parameters.max_staleness,
            replica_count=scenario.store.replica_count,
            attackers=() if scenario.attack.name == "none" else tuple(topology.attackers),
        )
        self.history.record_event(start)
        self.history.record_event(StopEvent(time=self.stop_time))

    async def _evaluate_versions(self, monitor):
        while True:
            await monitor.wait_for_version(monitor.evaluations[-1].version + 1 if monitor.evaluations else 0)
            await monitor.evaluate_newest_version()
            evaluation = monitor.evaluations[-1]
            entry = monitor.chain[evaluation.version]
            print(
                f"{entry.time - self.start_time:.0f} s: version {entry.version}, {len(entry.merged)} merged,"
                f" {len(entry.rejected)} rejected, AUPRC {evaluation.metrics.auprc:.3f}",
                flush=True,
            )

    async def _look_up_outcomes(self):
        """Ask the store about each acknowledged update whose outcome this machine's trainers did not learn."""
        events = read_history(self.paths.history)
        final_states = (UpdateState.MERGED, UpdateState.REJECTED)
        update_ids = {event.update_id for event in events if isinstance(event, AckEvent)}
        update_ids -= {e.update_id for e in events if isinstance(e, OutcomeEvent) and e.state in final_states}
        async with StoreClient(self.run.load_observer_config()) as client:
            for update_id in sorted(update_ids):
                outcome = await client.get_outcome(update_id)
                self.history.record_event(OutcomeEvent(MONITOR_ID, update_id, outcome.state, outcome.version))


async def initialize_replica(node):
    arguments = tuple("init" if argument == "run" else argument for argument in node.spec.arguments)
    spec = msgspec.structs.replace(node.spec, arguments=arguments)
    if (event := await node.pool.spawn_process(spec).wait_for_exit()).exit_code != 0:
        raise LaunchError(describe_exit(spec, event))
