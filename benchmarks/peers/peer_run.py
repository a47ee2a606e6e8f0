"""One run of a peer, inside that peer's environment: `python -m benchmarks.peers.peer_run REQUEST RESULT`."""

import asyncio
import contextlib
import fcntl
import os
import signal
import socket
import sys
import time
from pathlib import Path

import msgspec
from threadpoolctl import threadpool_limits

from benchmarks.peers.node import Commit, NodePlan, VersionReader
from benchmarks.peers.selection import select_trainers
from benchmarks.peers.trial import Result, RunRequest
from volary.configuration import save_config
from volary.fraud.evaluation.metrics import evaluate_model
from volary.protocol.roster import get_bank
from volary.testbed.cluster.baseline_process import write_baselines
from volary.testbed.cluster.cluster import TRAINER_NICENESS, describe_exit, plan_trainer
from volary.testbed.cluster.monitor import EVALUATION_CPU_SHARE
from volary.testbed.data.workload import create_workload, save_workload
from volary.testbed.launch.process_server import ProcessSpec
from volary.testbed.launch.processes import LaunchError, open_process_pool
from volary.testbed.models.baselines import Baselines
from volary.testbed.models.reference import ReferenceModel
from volary.testbed.network import Network, ShapedNetwork, enter_private_network
from volary.testbed.output import RunPaths, claim_output_directory
from volary.testbed.reporting.report import TARGET_SHARE, CurvePoint

_SERVER_ID = "coordinator/server"
_POLL_SECONDS = 0.1
_START_TIMEOUT_SECONDS = 120
_WARM_UP_SHARE = 0.2
"""Of the commits. Throughput is measured after them."""


def load_target_auprc(request, paths):
    cache_path = Path(request.baselines_path)
    with cache_path.open("ab") as cache_file:
        fcntl.flock(cache_file, fcntl.LOCK_EX)
        if not cache_path.stat().st_size:
            write_baselines(str(paths.directory), msgspec.json.encode(request.scenario).decode())
            cache_file.write(paths.baselines.read_bytes())
    return TARGET_SHARE * msgspec.json.decode(cache_path.read_bytes(), type=Baselines).central.auprc


def evaluate_versions(reader, workload, start_time):
    """Return the curve once the server has exited. Evaluation gets the same CPU share as in the test bed."""
    core_share, curve = min(1.0, EVALUATION_CPU_SHARE * len(os.sched_getaffinity(0))), []
    model = ReferenceModel(workload.model_settings)
    while version := reader.read_next_version():
        header, flat = version
        start_cpu_seconds = time.thread_time()
        model.write_values(flat)
        metrics = evaluate_model(model.network, workload.test_data)
        curve.append(CurvePoint(header.time - start_time, header.version, metrics.auprc, metrics.balanced_accuracy))
        time.sleep((time.thread_time() - start_cpu_seconds) * (1 / core_share - 1))
    return curve


def compute_update_rate(paths):
    commits = msgspec.json.Decoder(Commit).decode_lines(paths.chain.read_bytes())
    commits = commits[int(_WARM_UP_SHARE * len(commits)) :]
    if len(commits) < 2:
        return 0.0
    return sum(commit.update_count for commit in commits[1:]) / (commits[-1].time - commits[0].time)


class PeerRun:
    def __init__(self, request, workload, paths, network):
        self._request, self._workload, self._paths, self._network = request, workload, paths, network
        self._module = f"benchmarks.peers.{request.trial.system}_nodes"
        self._address = network.sites[get_bank(_SERVER_ID)].address, network.reserve_port()
        topology = workload.topology
        plans = {name: plan_trainer(request.scenario, workload, paths, name) for name in topology.trainer_ids}
        selected_ids = select_trainers(request.trial, plans, topology, workload.parameter_count)
        if not selected_ids:
            raise LaunchError(f"max_cycle_seconds={request.trial.max_cycle_seconds} selects no trainer")
        self.trainer_plans = [plans[trainer_id] for trainer_id in selected_ids]
        self._processes = {}

    @property
    def cpu_seconds(self):
        return sum(process.exit_event.result().cpu_seconds for process in self._processes.values())

    async def measure_curve(self):
        async with open_process_pool([self._module]) as pool:
            self._start_node(pool, _SERVER_ID, None)
            await asyncio.wait_for(self._wait_for_server(), _START_TIMEOUT_SECONDS)
            self._paths.start_marker.touch()
            start_time = time.time()
            for plan in self.trainer_plans:
                self._start_node(pool, plan.member_id, plan)
            evaluation = asyncio.create_task(self._evaluate_versions(start_time))
            await self._supervise_nodes(self._request.scenario.duration_seconds)
            for process in self._processes.values():
                process.send_signal(signal.SIGKILL)
            await asyncio.gather(*(process.wait_for_exit() for process in self._processes.values()))
        return await evaluation

    async def _evaluate_versions(self, start_time):
        if self._request.trial.is_no_op:
            return []
        return await asyncio.to_thread(evaluate_versions, VersionReader(self._paths), self._workload, start_time)

    def _start_node(self, pool, member_id, trainer_plan):
        plan = NodePlan(
            trial=self._request.trial,
            output_directory=self._paths.directory,
            server_address="{}:{}".format(*self._address),
            client_count=len(self.trainer_plans),
            trainer=trainer_plan,
        )
        plan_path = self._paths.get_config_path(member_id)
        plan_path.parent.mkdir(parents=True)
        save_config(plan_path, plan)
        namespace_path = self._network.sites[get_bank(member_id)].namespace_path
        spec = ProcessSpec(
            name=member_id,
            entry_point=f"{self._module}:{'run_client' if trainer_plan else 'run_server'}",
            arguments=(str(plan_path),),
            log_path=str(self._paths.get_log_path(member_id)),
            namespace_path=namespace_path and str(namespace_path),
            niceness=TRAINER_NICENESS if trainer_plan else 0,
        )
        self._processes[spec] = pool.spawn_process(spec)

    async def _wait_for_server(self):
        while True:
            await self._supervise_nodes(_POLL_SECONDS)
            with contextlib.suppress(ConnectionRefusedError), socket.create_connection(self._address):
                return

    async def _supervise_nodes(self, seconds):
        """Wait for `seconds`. A node that exits invalidates the run."""
        specs = {process.exit_event: spec for spec, process in self._processes.items()}
        exits, _ = await asyncio.wait(specs, timeout=seconds, return_when=asyncio.FIRST_COMPLETED)
        for exit_event in exits:
            raise LaunchError(describe_exit(specs[exit_event], exit_event.result()))


def run_peer(request):
    scenario, paths = request.scenario, RunPaths(Path(request.output_directory))
    workload = create_workload(scenario)
    link_rates = {get_bank(_SERVER_ID): scenario.links and scenario.links.store_mbps} | workload.topology.link_rates
    with (
        claim_output_directory(paths, keep_state=False),
        ShapedNetwork(link_rates) if scenario.links else Network(link_rates) as network,
        threadpool_limits(1),
    ):
        save_workload(workload, paths)
        target_auprc = None if request.trial.is_no_op else load_target_auprc(request, paths)
        run = PeerRun(request, workload, paths, network)
        curve = asyncio.run(run.measure_curve())
    return Result(
        trial=request.trial,
        seed=scenario.seed,
        duration_seconds=scenario.duration_seconds,
        trainer_count=len(run.trainer_plans),
        target_auprc=target_auprc,
        curve=curve,
        updates_per_second=compute_update_rate(paths),
        cpu_seconds=run.cpu_seconds,
    )


def main():
    request_path, result_path = map(Path, sys.argv[1:])
    request = msgspec.json.decode(request_path.read_bytes(), type=RunRequest)
    if request.scenario.links:
        enter_private_network()
    result_path.write_bytes(msgspec.json.encode(run_peer(request)))


if __name__ == "__main__":
    main()
