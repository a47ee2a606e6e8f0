"""Prometheus metrics of one storage node."""

from collections.abc import Callable

from prometheus_client import CollectorRegistry, Counter, Gauge, ProcessCollector

from volary.protocol.monitoring import StorageNodeHealth


class StorageMetrics:
    def __init__(self, get_health: Callable[[], StorageNodeHealth]) -> None:
        self.registry = registry = CollectorRegistry()
        ProcessCollector(registry=registry)
        self.refusals = Counter("volary_refusals", "Refused requests.", ["reason"], registry=registry)
        self.sent_bytes = Counter("volary_blob_sent_bytes", "Blob bytes sent to members.", ["kind"], registry=registry)
        self.received_bytes = Counter("volary_payload_received_bytes", "Bytes of complete uploads.", registry=registry)
        gauges: dict[str, tuple[str, Callable[[], float]]] = {
            "storage_ready": ("1 while the node accepts uploads and slices.", lambda: get_health().state == "ready"),
            "storage_updates": ("Updates of which the node holds a slice.", lambda: get_health().update_count),
            "storage_free_disk_bytes": ("Free space for slices.", lambda: get_health().free_disk_bytes or 0),
        }
        for name, (description, get_value) in gauges.items():
            Gauge(f"volary_{name}", description, registry=registry).set_function(get_value)
