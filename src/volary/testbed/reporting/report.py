"""report.json: the figures of a run. journal/testbed.md defines each one."""

import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

import msgspec
import numpy as np

from volary.fraud.evaluation.metrics import Metrics
from volary.protocol.evaluation import EvaluationStatus
from volary.protocol.roster import get_bank
from volary.testbed.checking.checker import Violation, find_commit_gaps, find_violations
from volary.testbed.checking.history import OUTPUT_FORMAT_VERSION, AppliedEvent, FaultEvent, RefusalEvent
from volary.testbed.checking.record import RunRecord
from volary.testbed.cluster.monitor import Evaluation
from volary.testbed.cluster.nodes import Node, NodeUsage
from volary.testbed.data.workload import Workload
from volary.testbed.faults.summary import FaultSummary, compute_acknowledgement_p99, list_fault_errors, summarize_faults
from volary.testbed.models.baselines import Baselines
from volary.testbed.network import Traffic
from volary.testbed.reporting.evaluation import EvaluationSummary, summarize_evaluation
from volary.testbed.scenario.spec import Scenario
from volary.testbed.synthetic import SkewedGenerator

TARGET_SHARE = 0.8
"""The target is this share of the centrally trained model's AUPRC."""

_HIGH_TARGET_SHARE = 0.9
_MIN_FAST_LINK_MBPS = 100
_FINAL_SHARE = 0.2
_LATE_PATTERNS = (SkewedGenerator.late_pattern,)


class CurvePoint(msgspec.Struct, frozen=True):
    seconds: float
    version: int
    auprc: float
    balanced_accuracy: float
    rare_pattern_recall: float | None = None
    late_pattern_recall: float | None = None


class LinkUsage(msgspec.Struct, frozen=True):
    mbps: float | None
    sent_bytes: int
    received_bytes: int


class BankResult(msgspec.Struct, frozen=True):
    """On the bank's own test records."""

    auprc: float
    central_auprc: float
    has_attackers: bool


class Report(msgspec.Struct, frozen=True, kw_only=True):
    """A figure without samples is None."""

    format_version: int = OUTPUT_FORMAT_VERSION
    violations: list[Violation]
    unexpected_exits: list[str]
    fault_errors: list[str]
    seed: int
    attack: str
    attackers: list[str]
    bank_count: int
    trainer_count: int
    replica_count: int
    model: str
    parameter_count: int
    buffer_size: int
    max_byzantine_count: int
    max_staleness: int
    duration_seconds: float
    fault_count: int
    auprc: float
    balanced_accuracy: float
    final_mean_auprc: float | None
    final_mean_balanced_accuracy: float | None
    rare_pattern_recall: float | None
    target_pattern_recall: float | None
    late_pattern_recall: float | None
    central_late_pattern_recall: float | None
    central_auprc: float
    central_rare_pattern_recall: float | None
    best_single_bank_auprc: float
    banks: dict[str, BankResult]
    target_auprc: float
    seconds_to_target: float | None
    seconds_to_90_percent: float | None
    max_auprc_drawdown: float | None
    version_count: int
    acknowledged_count: int
    merged_count: int
    rejections: dict[str, int]
    refusals: dict[str, int]
    merged_updates_per_second: float
    max_commit_gap_seconds: float
    max_available_commit_gap_seconds: float | None
    acknowledgement_p99_seconds: float | None
    fast_link_acknowledgement_p99_seconds: float | None
    submit_to_commit_p99_seconds: float | None
    commit_to_applied_p99_seconds: float | None
    honest_mean_weight: float | None
    attacker_mean_weight: float | None
    attacker_update_share: float | None
    mean_update_bytes: float | None
    cpu_seconds: dict[str, float]
    max_resident_bytes: dict[str, int]
    links: dict[str, LinkUsage]
    pending_update_ids: list[str]
    faults: list[FaultSummary]
    federated_evaluation: EvaluationSummary
    curve: list[CurvePoint]

    @property
    def has_failed(self) -> bool:
        return bool(self.violations or self.unexpected_exits or self.fault_errors)


@dataclass(frozen=True, kw_only=True)
class Measurements:
    record: RunRecord
    evaluations: Sequence[Evaluation]
    evaluation_status: EvaluationStatus = field(default_factory=EvaluationStatus)
    baselines: Baselines
    nodes: Sequence[Node | NodeUsage]
    link_rates: Mapping[str, float | None]
    traffic: Mapping[str, Traffic]
    unexpected_exits: list[str]


def create_report(scenario: Scenario, workload: Workload, measurements: Measurements) -> Report:
    record, topology, baselines = measurements.record, workload.topology, measurements.baselines
    duration = record.stop_time - record.start.time
    curve = [_create_curve_point(record, evaluation, workload.rare_patterns) for evaluation in measurements.evaluations]
    final_points = [point for point in curve if point.seconds >= (1 - _FINAL_SHARE) * duration]
    metrics = measurements.evaluations[-1].metrics
    target_auprc = TARGET_SHARE * baselines.central.auprc
    commit_times = [record.start.time, *record.merge_times, record.stop_time]
    attackers = set(topology.attackers)
    timely_merged_count = sum(len(entry.merged) for entry in record.chain if entry.time <= record.stop_time)
    cpu_seconds, max_resident_bytes = _sum_resources(measurements.nodes, attackers)
    fast_banks = {bank for bank, mbps in topology.link_rates.items() if mbps is None or mbps >= _MIN_FAST_LINK_MBPS}
    fast_trainer_ids = {name for name in topology.trainer_ids if get_bank(name) in fast_banks} - attackers
    return Report(
        violations=find_violations(record),
        unexpected_exits=measurements.unexpected_exits,
        fault_errors=list_fault_errors(record),
        seed=scenario.seed,
        attack=scenario.attack.name,
        attackers=list(record.start.attackers),
        bank_count=len(topology.trainers_by_bank),
        trainer_count=len(topology.trainer_ids),
        replica_count=scenario.store.replica_count,
        model=scenario.model.name,
        parameter_count=workload.parameter_count,
        buffer_size=topology.parameters.buffer_size,
        max_byzantine_count=topology.parameters.max_byzantine_count,
        max_staleness=topology.parameters.max_staleness,
        duration_seconds=duration,
        fault_count=len(list(record.select_events(FaultEvent))),
        auprc=metrics.auprc,
        balanced_accuracy=metrics.balanced_accuracy,
        final_mean_auprc=_compute_mean(point.auprc for point in final_points),
        final_mean_balanced_accuracy=_compute_mean(point.balanced_accuracy for point in final_points),
        rare_pattern_recall=_compute_recall(metrics, workload.rare_patterns),
        target_pattern_recall=_compute_recall(metrics, [workload.target_pattern]),
        late_pattern_recall=_compute_recall(metrics, _LATE_PATTERNS),
        central_late_pattern_recall=_compute_recall(baselines.central, _LATE_PATTERNS),
        central_auprc=baselines.central.auprc,
        central_rare_pattern_recall=_compute_recall(baselines.central, workload.rare_patterns),
        best_single_bank_auprc=baselines.best_single_bank.auprc,
        banks={
            bank: BankResult(auprc, baselines.central.bank_auprcs[index], not attackers.isdisjoint(trainer_ids))
            for index, (bank, trainer_ids) in enumerate(topology.trainers_by_bank.items())
            if (auprc := metrics.bank_auprcs.get(index)) is not None
        },
        target_auprc=target_auprc,
        seconds_to_target=find_time_to_target(curve, target_auprc),
        seconds_to_90_percent=find_time_to_target(curve, _HIGH_TARGET_SHARE * baselines.central.auprc),
        max_auprc_drawdown=find_max_drawdown(curve, target_auprc),
        version_count=record.chain[-1].version,
        acknowledged_count=len(record.acknowledgements),
        merged_count=sum(len(entry.merged) for entry in record.chain),
        rejections=Counter(update.reason for entry in record.chain for update in entry.rejected),
        refusals=Counter(event.reason for event in record.select_events(RefusalEvent)),
        merged_updates_per_second=timely_merged_count / duration,
        max_commit_gap_seconds=max(end - start for start, end in itertools.pairwise(commit_times)),
        max_available_commit_gap_seconds=max((end - start for start, end in find_commit_gaps(record)), default=None),
        acknowledgement_p99_seconds=_compute_p99(_iterate_acknowledgement_delays(record)),
        fast_link_acknowledgement_p99_seconds=compute_acknowledgement_p99(
            record, fast_trainer_ids, (record.start.time, record.stop_time)
        ),
        submit_to_commit_p99_seconds=_compute_p99(_iterate_commit_delays(record)),
        commit_to_applied_p99_seconds=_compute_p99(_iterate_application_delays(record)),
        honest_mean_weight=_compute_mean_weight(record, set(topology.trainer_ids) - attackers),
        attacker_mean_weight=_compute_mean_weight(record, attackers),
        attacker_update_share=_compute_mean(u.trainer in attackers for entry in record.chain for u in entry.updates),
        mean_update_bytes=_compute_mean(submit.payload_size for submit in record.submits.values()),
        cpu_seconds=cpu_seconds,
        max_resident_bytes=max_resident_bytes,
        links={
            site: LinkUsage(measurements.link_rates[site], traffic.sent_bytes, traffic.received_bytes)
            for site, traffic in measurements.traffic.items()
        },
        pending_update_ids=record.pending_update_ids,
        faults=summarize_faults(record, fast_trainer_ids),
        federated_evaluation=summarize_evaluation(
            measurements.evaluation_status, {point.version: point.auprc for point in curve}, record.start.time
        ),
        curve=curve,
    )


def find_time_to_target(curve: Sequence[CurvePoint], target_auprc: float) -> float | None:
    """Return the time of the first point from which every point reaches `target_auprc`."""
    final_points = list(itertools.takewhile(lambda point: point.auprc >= target_auprc, reversed(curve)))
    return final_points[-1].seconds if final_points else None


def find_max_drawdown(curve: Sequence[CurvePoint], target_auprc: float) -> float | None:
    """Return the largest fall of AUPRC below the best earlier version, once `target_auprc` was first reached."""
    auprcs = list(itertools.dropwhile(lambda auprc: auprc < target_auprc, (point.auprc for point in curve)))
    return float(np.max(np.maximum.accumulate(auprcs) - auprcs)) if auprcs else None


def _create_curve_point(record: RunRecord, evaluation: Evaluation, rare_patterns: Sequence[int]) -> CurvePoint:
    seconds = max(0.0, record.chain[evaluation.version].time - record.start.time)
    metrics = evaluation.metrics
    recalls = _compute_recall(metrics, rare_patterns), _compute_recall(metrics, _LATE_PATTERNS)
    return CurvePoint(seconds, evaluation.version, metrics.auprc, metrics.balanced_accuracy, *recalls)


def _compute_mean(values: Iterable[float]) -> float | None:
    return float(np.mean(samples)) if (samples := list(values)) else None


def _compute_p99(values: Iterable[float]) -> float | None:
    return float(np.percentile(samples, 99)) if (samples := list(values)) else None


def _compute_recall(metrics: Metrics, patterns: Sequence[int | None]) -> float | None:
    return _compute_mean(recall for pattern, recall in metrics.pattern_recalls.items() if pattern in patterns)


def _compute_mean_weight(record: RunRecord, trainers: set[str]) -> float | None:
    """A rejected update counts as weight 0."""
    merged = (update.weight for entry in record.chain for update in entry.merged if update.trainer in trainers)
    rejected = (0.0 for entry in record.chain for update in entry.rejected if update.trainer in trainers)
    return _compute_mean(itertools.chain(merged, rejected))


def _iterate_acknowledgement_delays(record: RunRecord) -> Iterator[float]:
    for update_id, submit in record.submits.items():
        if acknowledgement := record.acknowledgements.get(update_id):
            yield acknowledgement.time - submit.time


def _iterate_commit_delays(record: RunRecord) -> Iterator[float]:
    for update_id, submit in record.submits.items():
        if entry := record.entries_by_update_id.get(update_id):
            yield entry.time - submit.time


def _iterate_application_delays(record: RunRecord) -> Iterator[float]:
    """For each bank and version, yield the time until one of its trainers held that version or a later one."""
    applications: dict[str, list[AppliedEvent]] = defaultdict(list)
    for event in record.select_events(AppliedEvent):
        earlier_events = applications[get_bank(event.reader)]
        if not earlier_events or event.version > earlier_events[-1].version:
            earlier_events.append(event)
    for events in applications.values():
        for entry in record.chain[1 : events[-1].version + 1]:
            yield events[bisect.bisect_left(events, entry.version, key=lambda event: event.version)].time - entry.time


def _sum_resources(nodes: Sequence[Node | NodeUsage], attackers: set[str]) -> tuple[dict[str, float], dict[str, int]]:
    cpu_seconds: dict[str, float] = defaultdict(float)
    max_resident_bytes: dict[str, int] = defaultdict(int)
    for node in nodes:
        role = "attacker" if node.member_id in attackers else node.role.value
        for event in node.exit_events:
            cpu_seconds[role] += event.cpu_seconds
            max_resident_bytes[role] = max(max_resident_bytes[role], event.max_resident_bytes)
    return cpu_seconds, max_resident_bytes
