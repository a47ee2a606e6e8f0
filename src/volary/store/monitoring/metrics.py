"""Prometheus metrics of one replica. Every label value comes from the roster or from a fixed set."""

import math
from collections.abc import Callable, Iterator, Sequence

from prometheus_client import CollectorRegistry, Counter, Histogram, ProcessCollector
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from volary.protocol.messages import Status
from volary.protocol.monitoring import ProblemCode, StorageStatus, TrainerState, TrainerSummary
from volary.protocol.version_ranges import count_versions


class Metrics:
    def __init__(self, get_status: Callable[[], Status]) -> None:
        self.registry = registry = CollectorRegistry()
        ProcessCollector(registry=registry)
        registry.register(_StatusCollector(get_status))
        self.refusals = Counter("volary_refusals", "Refused requests.", ["reason"], registry=registry)
        self.sent_bytes = Counter("volary_blob_sent_bytes", "Blob bytes sent to members.", ["kind"], registry=registry)
        self.received_bytes = Counter("volary_payload_received_bytes", "Bytes of complete uploads.", registry=registry)
        self.acknowledgement_seconds = Histogram(
            "volary_acknowledgement_seconds",
            "From the last payload byte to the acknowledgement.",
            registry=registry,
            buckets=(0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.2, 0.25, 0.5, 1, 2.5, 5),
        )


class _StatusCollector(Collector):
    """Every gauge of a scrape comes from one status. An unknown value is NaN."""

    def __init__(self, get_status: Callable[[], Status]) -> None:
        self._get_status = get_status

    def collect(self) -> Iterator[GaugeMetricFamily]:
        status = self._get_status()
        for name, (description, value) in (_read_store_gauges(status) | _read_training_gauges(status)).items():
            yield GaugeMetricFamily(f"volary_{name}", description, math.nan if value is None else value)
        problems = status.health.problems if status.health else ()
        family = GaugeMetricFamily("volary_problem", "0 absent, 1 warning, 2 critical.", labels=["code"])
        for code in ProblemCode:
            levels = [problem.severity.level for problem in problems if problem.code == code]
            family.add_metric([code], max(levels, default=0))
        yield family


class TrainerCollector(Collector):
    """The series that name a trainer, for one caller. A trainer without a discard or a problem has none."""

    def __init__(self, trainers: Sequence[TrainerSummary]) -> None:
        self._trainers = trainers

    def collect(self) -> Iterator[Metric]:
        labels = ["trainer", "reason"]
        discards = CounterMetricFamily("volary_trainer_discards", "Work that the trainer dropped.", labels=labels)
        rejections = CounterMetricFamily("volary_trainer_rejections", "Rejected updates.", labels=labels)
        problems = GaugeMetricFamily(
            "volary_trainer_problem", "1 while it is failing or has a data problem.", labels=labels
        )
        for trainer in self._trainers:
            for family, counts in ((discards, trainer.discard_counts), (rejections, trainer.rejection_counts)):
                for reason, count in counts.items():
                    family.add_metric([trainer.member_id, reason], count)
            for problem in filter(
                None, [trainer.state is TrainerState.FAILING and trainer.state, trainer.data_problem]
            ):
                problems.add_metric([trainer.member_id, str(problem)], 1)
        yield from (discards, rejections, problems)


def _read_store_gauges(status: Status) -> dict[str, tuple[str, float | None]]:
    peers = {replica.member_id: replica for replica in status.replicas}
    local, expiring = peers.pop(status.replica), status.expiring_certificates
    under_replicated_count = sum(count_versions(copies.ranges) for copies in status.under_replicated_versions)
    storage = status.storage or StorageStatus((), False, 0)
    return {
        "health": ("0 healthy, 1 warning, 2 critical.", status.health.severity.level if status.health else None),
        "ready": ("1 while this replica's state is ready.", local.state == "ready"),
        "halted": ("1 while the store awaits recovery.", status.waiting_for == "recovery"),
        "status_age_seconds": ("Since the ledger was last read from a quorum.", status.age_seconds),
        "reachable_peers": ("Other replicas that answer.", sum(peer.state != "unreachable" for peer in peers.values())),
        "free_disk_bytes": ("Free space under data_directory.", local.free_disk_bytes),
        "under_replicated_versions": ("Retained versions that a replica lacks.", under_replicated_count),
        "ready_storage_nodes": ("As this replica sees them.", sum(node.state == "ready" for node in storage.nodes)),
        "under_replicated_updates": ("With a slice on under three storage nodes.", storage.under_replicated_count),
        "unrecoverable_versions": ("Versions that every replica lacks.", count_versions(status.unrecoverable_versions)),
        "mismatch_alarms": ("Members that report a wrong version.", len(status.mismatched_versions)),
        "unverified_versions": ("Versions that no member has recomputed.", count_versions(status.unverified_versions)),
        "expiring_certificates": ("Certificates with under 30 days left.", expiring.count if expiring else 0),
        "authority_expiry_time_seconds": ("Unix time at which the authority expires.", status.authority_expiry_time),
    }


def _read_training_gauges(status: Status) -> dict[str, tuple[str, float | None]]:
    evaluation, rates, activity = status.evaluation, status.rates, status.activity
    newest, best = evaluation.versions[-1] if evaluation.versions else None, evaluation.best
    has_auprc = not evaluation.has_few_frauds
    return {
        "head_version": ("Newest committed version.", status.head.version if status.head else None),
        "seconds_since_commit": ("Age of the last merging version.", status.seconds_since_commit),
        "commits_per_minute": ("Over the last minute.", rates.commits_per_minute if rates else None),
        "merged_updates_per_second": ("Over the last minute.", rates.merged_updates_per_second if rates else None),
        "pending_updates": ("Acknowledged updates with no outcome.", status.pending_count),
        "buffer_size": ("Updates that a version needs.", status.parameters.buffer_size if status.parameters else None),
        "trainers": ("Trainers in the roster.", status.trainer_count),
        "active_trainers": ("Trainers that are neither silent nor idle.", activity.active_count if activity else None),
        "failing_trainers": ("All recent work was dropped.", activity.failing_count if activity else None),
        "data_problems": ("Trainers that report one.", activity.data_problem_count if activity else None),
        "holdout_alarms": ("Active holdout alarms.", len(evaluation.active_alarms)),
        "evaluated_version": ("Newest evaluated version.", newest.version if newest else None),
        "evaluated_auprc": ("AUPRC of the newest evaluated version.", newest.auprc if newest and has_auprc else None),
        "evaluation_reports": ("Reports in the last evaluation.", newest.reporter_count if newest else None),
        "time_split_reports": (
            "Of these, holdouts later than the training records.",
            newest.time_split_count if newest else None,
        ),
        "evaluated_auprc_change": ("From the best version, on the same holdouts.", newest.change if newest else None),
        "best_version": ("Best validated version.", best.version if best else None),
        "best_auprc": ("AUPRC of the best validated version.", best.auprc if best and has_auprc else None),
    }
