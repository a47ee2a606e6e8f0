"""Prometheus metrics of one replica. No label holds a value that a client chooses."""

from collections.abc import Callable

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector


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
