"""Assembles a replica's HTTP application: each group of handlers receives the services that it uses."""

from collections.abc import Callable

from aiohttp import web

from volary.protocol.errors import Reason, RefusalError
from volary.protocol.version_ranges import count_versions
from volary.store.api.access import AccessControl
from volary.store.api.administration import AdministrationApi
from volary.store.api.aggregators import AggregatorApi
from volary.store.api.downloads import DownloadPacer
from volary.store.api.evaluations import EvaluationApi
from volary.store.api.heads import HeadApi
from volary.store.api.monitoring import MonitoringApi
from volary.store.api.objects import ObjectApi
from volary.store.api.peers import PeerApi
from volary.store.api.routes import RouteGroup
from volary.store.api.updates import UpdateApi
from volary.store.api.verifications import VerificationApi
from volary.store.commit.rollbacks import Rollbacks
from volary.store.dashboard import add_dashboard_routes
from volary.store.metrics import Metrics
from volary.store.replica import Replica


def create_application(replica: Replica) -> web.Application:
    metrics = _create_metrics(replica)
    access = AccessControl(replica.membership, replica.ledger, replica.publisher, metrics)
    app = web.Application(middlewares=[access.handle_request])
    for group in _create_route_groups(replica, metrics):
        app.add_routes(map(access.guard_route, group.list_routes()))
    add_dashboard_routes(app, replica, access.get_identity)
    return app


def _create_route_groups(replica: Replica, metrics: Metrics) -> list[RouteGroup]:
    def check_free_space() -> None:
        if replica.is_disk_full:
            raise RefusalError(Reason.DISK_FULL, f"{replica.member_id} has {replica.free_disk_bytes} bytes free")

    return [
        UpdateApi(
            submissions=replica.submissions,
            uploads=replica.uploads,
            outcomes=replica.outcomes,
            membership=replica.membership,
            check_free_space=check_free_space,
            signer=replica.signer,
            metrics=metrics,
            bank_submits_per_second=replica.config.bank_submits_per_second,
        ),
        HeadApi(
            publisher=replica.publisher,
            ledger=replica.ledger,
            pacing=replica.pacing,
            snapshots=replica.snapshots,
            archive=replica.archive,
            outcomes=replica.outcomes,
            witnesses=replica.witnesses,
        ),
        ObjectApi(
            ledger=replica.ledger,
            chain=replica.chain,
            blobs=replica.blobs,
            archive=replica.archive,
            downloads=DownloadPacer(replica.config.download_bytes_per_second),
            metrics=metrics,
        ),
        AdministrationApi(
            roster_changes=replica.roster_changes,
            rollbacks=Rollbacks(replica.ledger, replica.chain, replica.archive, replica.list_replica_health),
            archive=replica.archive,
            witnesses=replica.witnesses,
        ),
        AggregatorApi(ledger=replica.ledger, committer=replica.committer),
        VerificationApi(verifications=replica.verifications),
        EvaluationApi(evaluations=replica.evaluations, verifier=replica.verifier),
        MonitoringApi(get_status=replica.get_status, registry=metrics.registry),
        PeerApi(
            blobs=replica.blobs,
            chain=replica.chain,
            snapshots=replica.snapshots,
            membership=replica.membership,
            check_free_space=check_free_space,
            supervisor=replica.supervisor,
            get_health=replica.get_health,
        ),
    ]


def _create_metrics(replica: Replica) -> Metrics:
    metrics, get_status = Metrics(), replica.status_reporter.get_status
    gauges: dict[str, tuple[str, Callable[[], float]]] = {
        "ready": (
            "1 while it serves and holds all that is retained.",
            lambda: replica.publisher.is_ready and replica.inventory_checker.is_complete,
        ),
        "under_replicated_versions": (
            "Retained versions that a replica lacks.",
            lambda: sum(count_versions(copies.ranges) for copies in get_status().under_replicated_versions),
        ),
        "unrecoverable_versions": (
            "Retained versions that every replica lacks.",
            lambda: count_versions(get_status().unrecoverable_versions),
        ),
        "halted": ("1 while the store awaits recovery.", lambda: replica.ledger.view.control.is_halted),
        "head_version": ("Newest committed version.", lambda: replica.ledger.view.head.version),
        "seconds_since_commit": ("Age of the last merging version.", replica.pacing.get_seconds_since_commit),
        "pending_updates": ("Acknowledged updates with no outcome.", lambda: len(replica.ledger.view.pending)),
        "buffer_size": ("Updates that a version needs.", lambda: replica.membership.roster.parameters.buffer_size),
        "reachable_peers": ("Other replicas that answer.", lambda: len(replica.peers.list_reachable_peers())),
        "free_disk_bytes": ("Free space under data_directory.", lambda: replica.free_disk_bytes),
        "mismatch_alarms": ("Members that report a wrong version.", lambda: len(replica.verifications.get_alarms())),
        "unverified_versions": (
            "Versions that no member has confirmed by recomputation.",
            lambda: count_versions(replica.verifications.get_unverified_versions()),
        ),
        "refused_proposals": ("Wrong proposals since start.", replica.committer.refused_proposals.total),
    }
    for name, (description, get_value) in gauges.items():
        metrics.add_gauge(name, description, get_value)
    metrics.add_evaluation_gauges(lambda: replica.ledger.view.evaluation.get_status())
    return metrics
