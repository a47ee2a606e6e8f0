"""The machine that follows the chain, evaluates every version, and audits the store."""

import asyncio
import contextlib
import time
from concurrent.futures import Future, ThreadPoolExecutor

from rich.console import Console

from volary.client.store_client import StoreClient
from volary.codec.layout import FloatArray
from volary.codec.sparse import apply_delta
from volary.protocol.errors import UnavailableError
from volary.testbed.checking.history import ChainEntry
from volary.testbed.cluster.auditor import Auditor
from volary.testbed.cluster.cluster import Cluster
from volary.testbed.cluster.monitor import MONITOR_ID, ChainMonitor, Evaluation
from volary.testbed.data.workload import Workload
from volary.testbed.faults.exports import export_versions, pin_versions
from volary.testbed.launch.processes import LaunchError
from volary.testbed.machines.injection import sleep_until
from volary.testbed.machines.plan import Plan
from volary.testbed.machines.results import MachineResult, shorten_update_ids
from volary.testbed.models import create_model
from volary.testbed.models.metrics import ModelMetrics, measure_model
from volary.testbed.runner import open_optional_auditor, run_in_background

_EVALUATOR_COUNT = 4
_LAST_COMMIT_SHARE = 0.15
"""Of the drain period: the time for versions that were in progress at the stop."""


class _Evaluator:
    """A copy of the model, which only its own thread uses."""

    def __init__(self, workload: Workload) -> None:
        self.executor = ThreadPoolExecutor(1)
        self._workload, self._model = workload, create_model(workload.model_settings)
        self._values = self._model.read_values()

    def apply_change(self, delta: bytes | None, restored_values: FloatArray | None) -> None:
        if restored_values is not None:
            self._values[:] = restored_values
        elif delta:
            apply_delta(self._model.layout, self._values, delta)

    def compute_metrics(self) -> ModelMetrics:
        self._model.write_values(self._values)
        return measure_model(
            self._model, self._workload.test_data, self._workload.pattern_frauds, self._workload.test_banks
        )


class QueueingMonitor(ChainMonitor):
    """Queues each delta for evaluators, which alternate. A slow evaluation skips no version and changes no time."""

    def __init__(self, client: StoreClient, cluster: Cluster, start_time: float, console: Console) -> None:
        super().__init__(client, cluster.history, cluster.workload)
        self._start_time, self._console = start_time, console
        self._evaluators = [_Evaluator(cluster.workload) for _ in range(_EVALUATOR_COUNT)]
        self._futures: list[Future[None]] = []

    async def wait_for_evaluations(self) -> None:
        await asyncio.gather(*map(asyncio.wrap_future, self._futures))
        self.evaluations.sort(key=lambda evaluation: evaluation.version)

    def close(self) -> None:
        for evaluator in self._evaluators:
            evaluator.executor.shutdown(wait=False, cancel_futures=True)

    def _handle_version(self, entry: ChainEntry, delta: bytes | None) -> None:
        restored_values = None if entry.restored_version is None else self.values.copy()
        for evaluator in self._evaluators:
            self._futures.append(evaluator.executor.submit(evaluator.apply_change, delta, restored_values))
        evaluator = self._evaluators[entry.version % _EVALUATOR_COUNT]
        self._futures.append(evaluator.executor.submit(self._evaluate_version, entry, evaluator))

    def _evaluate_version(self, entry: ChainEntry, evaluator: _Evaluator) -> None:
        metrics = evaluator.compute_metrics()
        self.evaluations.append(Evaluation(entry.version, metrics))
        self._console.print(
            f"{entry.time - self._start_time:.0f} s: version {entry.version}, {len(entry.merged)} merged,"
            f" {len(entry.rejected)} rejected, AUPRC {metrics.auprc:.3f} ({time.time() - entry.time:.1f} s later)"
        )


async def observe_run(plan: Plan, cluster: Cluster, result: MachineResult, console: Console) -> None:
    """Add the chain and the evaluations to `result`, and save the last model."""
    stop_time = result.start_time + plan.scenario.duration_seconds
    end_time = stop_time + plan.drain_seconds
    async with StoreClient(cluster.create_client_config(MONITOR_ID)) as client:
        with contextlib.closing(QueueingMonitor(client, cluster, result.start_time, console)) as monitor:
            async with run_in_background(monitor.follow_chain()), open_optional_auditor(cluster) as auditor:
                await sleep_until(result.start_time)
                async with run_in_background(*([auditor.probe_replicas(), pin_versions(cluster)] if auditor else [])):
                    await sleep_until(stop_time)
                await sleep_until(stop_time + _LAST_COMMIT_SHARE * plan.drain_seconds)
                with contextlib.suppress(UnavailableError):
                    result.evaluation_status = (await client.get_status()).evaluation
                if auditor is not None:
                    await _finish_audit(plan, cluster, auditor, monitor.version, end_time - time.time())
                await sleep_until(end_time)
            if not monitor.chain:
                raise LaunchError(f"the store served no version 0: check the replicas and port {plan.placement.port}")
            await monitor.wait_for_evaluations()
    monitor.evaluate_banks()
    monitor.save_model(cluster.paths.model)
    result.chain, result.evaluations = shorten_update_ids(monitor.chain), monitor.evaluations


async def _finish_audit(plan: Plan, cluster: Cluster, auditor: Auditor, version: int, timeout: float) -> None:
    endless_faults = [fault for fault in plan.faults if fault.spec.duration_seconds is None and not fault.is_at_leader]
    replica_ids = cluster.replica_urls.keys() - {
        member_id for fault in endless_faults for member_id in fault.member_ids
    }
    await asyncio.gather(
        export_versions(cluster, replica_ids, version, timeout), auditor.finish_audit(version, (), timeout)
    )
