"""Prometheus metrics of one replica. No label holds a value that a client chooses."""

import math
from collections.abc import Callable

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector

from volary.protocol.evaluation import EvaluationStatus


class Metrics:
    def __init__(self) -> None:
        self.registry = registry = CollectorRegistry()
        ProcessCollector(registry=registry)
        self.refusals = Counter("volary_refusals", "Refused requests.", ["reason"], registry=registry)
        self.sent_bytes = Counter("volary_blob_sent_bytes", "Blob bytes sent to members.", ["kind"], registry=registry)
        self.received_bytes = Counter("volary_payload_received_bytes", "Bytes of complete uploads.", registry=registry)
        self.acknowledgement_seconds = Histogram(
            "volary_acknowledgement_seconds",
            "From the last payload byte to the acknowledgement.",
            registry=registry,
            buckets=(0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.2, 0.25, 0.5, 1, 2.5, 5),
        )

    def add_gauge(self, name: str, description: str, get_value: Callable[[], float]) -> None:
        Gauge(f"volary_{name}", description, registry=self.registry).set_function(get_value)

    def add_evaluation_gauges(self, get_status: Callable[[], EvaluationStatus]) -> None:
        """The figures of a version are NaN before the first evaluation."""

        def get_newest(field: str) -> float:
            return getattr(versions[-1], field) if (versions := get_status().versions) else math.nan

        def get_best(field: str) -> float:
            return getattr(best, field) if (best := get_status().best) else math.nan

        self.add_gauge("holdout_alarms", "Active holdout alarms.", lambda: len(get_status().active_alarms))
        self.add_gauge("evaluated_version", "Newest evaluated version.", lambda: get_newest("version"))
        self.add_gauge("evaluated_auprc", "AUPRC of the newest evaluated version.", lambda: get_newest("auprc"))
        self.add_gauge("evaluation_reports", "Reports in the last evaluation.", lambda: get_newest("reporter_count"))
        self.add_gauge("best_version", "Best validated version.", lambda: get_best("version"))
        self.add_gauge("best_auprc", "AUPRC of the best validated version.", lambda: get_best("auprc"))
