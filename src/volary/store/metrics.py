"""Prometheus metrics of one replica. No label holds a value that a client chooses."""

from collections.abc import Callable

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector

from volary.store.replica import Replica


class Metrics:
    def __init__(self, replica: Replica) -> None:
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
        gauges: dict[str, tuple[str, Callable[[], float]]] = {
            "ready": ("1 while this replica serves clients.", lambda: replica.publisher.is_ready),
            "halted": ("1 while the store awaits recovery.", lambda: replica.ledger.view.control.is_halted),
            "head_version": ("Newest committed version.", lambda: replica.ledger.view.head.version),
            "seconds_since_commit": ("Age of the last merging version.", replica.pacing.get_seconds_since_commit),
            "pending_updates": ("Acknowledged updates with no outcome.", lambda: len(replica.ledger.view.pending)),
            "buffer_size": ("Updates that a version needs.", lambda: replica.membership.roster.parameters.buffer_size),
            "reachable_peers": ("Other replicas that answer.", lambda: len(replica.peers.list_reachable_peers())),
            "free_disk_bytes": ("Free space under data_directory.", lambda: replica.free_disk_bytes),
            "refused_proposals": ("Wrong proposals since start.", replica.committer.refused_proposals.total),
        }
        for name, (description, get_value) in gauges.items():
            Gauge(f"volary_{name}", description, registry=registry).set_function(get_value)
