"""Assembles a replica's HTTP application: each group of handlers receives the services that it uses."""

import dataclasses
from collections.abc import Mapping

import msgspec
from aiohttp import web

from volary.identity.certificates import Identity
from volary.protocol.encoding import Count
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.roster import Role
from volary.store.api.access import AccessControl
from volary.store.api.administration import AdministrationApi
from volary.store.api.certificates import CertificateApi
from volary.store.api.downloads import DownloadPacer
from volary.store.api.evaluations import EvaluationApi
from volary.store.api.heads import HeadApi
from volary.store.api.messages import BODY_TIMEOUT_SECONDS, parse_fields
from volary.store.api.monitoring import MonitoringApi
from volary.store.api.objects import ObjectApi
from volary.store.api.peers import PeerApi
from volary.store.api.push_quota import PushQuota
from volary.store.api.registrations import RegistrationApi
from volary.store.api.request_limits import RequestLimits
from volary.store.api.routes import SERVER_ROLES, Route, RouteGroup
from volary.store.api.update_batches import UpdateBatchApi
from volary.store.api.updates import UpdateApi
from volary.store.api.verifications import VerificationApi
from volary.store.commit.readmissions import Readmissions
from volary.store.commit.rollbacks import Rollbacks
from volary.store.dashboard import add_dashboard_routes
from volary.store.monitoring.metrics import Metrics
from volary.store.peers.limits import BLOB_LIMITS, MAX_BYTES_PER_PEER, MIN_CALL_BYTES
from volary.store.server.replica import Replica


class _CallerQuery(msgspec.Struct):
    url: str = ""
    chain_id: str = ""
    epoch: Count = 0


def create_application(replica: Replica) -> web.Application:
    metrics = Metrics(replica.status_reporter.get_status)

    async def refresh_roster(caller: Identity, query: Mapping[str, str]) -> None:
        membership = replica.membership
        if caller.role is Role.REPLICA:
            url, chain_id, epoch = msgspec.structs.astuple(parse_fields(query, _CallerQuery))
            is_listening = not replica.publisher.is_ready or len(membership.replicas) == 1
            # From its second call on, `OmittedReplicas` decides whether a replica of an earlier epoch counts.
            if is_listening and membership.earlier_callers.get(caller.member_id) != (url, epoch):
                membership.record_announcement(caller.member_id, url, chain_id)
            membership.record_earlier_caller(caller.member_id, url, chain_id, epoch)
        replica.publisher.check_ready()
        await replica.ledger.refresh(barrier=False)

    access = AccessControl(
        replica.signer.chain_id,
        replica.membership,
        check_ready=lambda: replica.publisher.check_ready(),
        refresh_roster=refresh_roster,
        refusals=metrics.refusals,
        check_writable=lambda: replica.ledger.view.check_writable(),
        record_certificate=replica.contacts.record_certificate,
    )
    app = web.Application(middlewares=[access.handle_request])
    limits = RequestLimits(
        max_bytes_per_caller=MAX_BYTES_PER_PEER, min_request_bytes=MIN_CALL_BYTES, timeout=2 * BODY_TIMEOUT_SECONDS
    )
    for group in _create_route_groups(replica, metrics):
        app.add_routes(access.guard_route(_limit_server_requests(route, limits)) for route in group.list_routes())
    add_dashboard_routes(app, replica.status_reporter, access.get_identity)
    return app


def _limit_server_requests(route: Route, limits: RequestLimits) -> Route:
    """Replicas and storage nodes have many connections, which are not metered."""

    async def handle_request(request: web.Request, caller: Identity) -> web.StreamResponse:
        if caller.role in SERVER_ROLES:
            return await limits.handle_request(route.handler, BLOB_LIMITS.max_size, request, caller)
        return await route.handler(request, caller)

    return dataclasses.replace(route, handler=handle_request)


def _create_route_groups(replica: Replica, metrics: Metrics) -> list[RouteGroup]:
    def check_free_space() -> None:
        if replica.is_disk_full:
            raise RefusalError(Reason.DISK_FULL, f"{replica.member_id} has {replica.free_disk_bytes} bytes free")

    downloads = DownloadPacer(replica.config.download_bytes_per_second, replica.peers.sent_bytes.get_rate)
    return [
        UpdateApi(
            submissions=replica.submissions,
            uploads=replica.uploads,
            outcomes=replica.outcomes,
            membership=replica.membership,
            check_free_space=check_free_space,
            ledger=replica.ledger,
            signer=replica.signer,
            certifier=replica.certifier,
            update_signatures=replica.update_signatures,
            contacts=replica.contacts,
            metrics=metrics,
            is_slow=replica.is_slow,
            bank_submits_per_second=replica.config.bank_submits_per_second,
        ),
        RegistrationApi(
            outcomes=replica.outcomes,
            submissions=replica.submissions,
            storage=replica.storage,
            membership=replica.membership,
            verifier=replica.verifier,
            certifier=replica.certifier,
            contacts=replica.contacts,
            has_writable_majority=replica.has_writable_majority,
        ),
        HeadApi(
            fresh_heads=replica.fresh_heads,
            publisher=replica.publisher,
            certifier=replica.certifier,
            ledger=replica.ledger,
            pacing=replica.pacing,
            pacer=replica.submissions.pacer,
            contacts=replica.contacts,
            snapshots=replica.snapshots,
            archive=replica.archive,
            outcomes=replica.outcomes,
            witnesses=replica.witnesses,
            storage=replica.storage,
        ),
        ObjectApi(
            ledger=replica.ledger,
            chain=replica.chain,
            blobs=replica.blobs,
            archive=replica.archive,
            certifier=replica.certifier,
            describe_model=replica.confirmations.describe_model,
            downloads=downloads,
            metrics=metrics,
        ),
        UpdateBatchApi(blobs=replica.blobs, downloads=downloads, metrics=metrics),
        CertificateApi(ledger=replica.ledger, certifier=replica.certifier, confirmations=replica.confirmations),
        AdministrationApi(
            member_id=replica.member_id,
            certifier=replica.certifier,
            ledger=replica.ledger,
            readmissions=Readmissions(replica.ledger, replica.committer, replica.verifier),
            roster_changes=replica.roster_changes,
            lost_rosters=replica.lost_rosters,
            rollbacks=Rollbacks(
                replica.ledger,
                replica.chain,
                replica.archive,
                replica.evaluations.prepare_rollback,
                replica.list_replica_health,
            ),
            archive=replica.archive,
        ),
        VerificationApi(certifier=replica.certifier, verifications=replica.verifications),
        EvaluationApi(evaluations=replica.evaluations, verifier=replica.verifier),
        MonitoringApi(reporter=replica.status_reporter, registry=metrics.registry),
        PeerApi(
            chain_id=replica.signer.chain_id,
            blobs=replica.blobs,
            chain=replica.chain,
            snapshots=replica.snapshots,
            archive=replica.archive,
            membership=replica.membership,
            check_free_space=check_free_space,
            push_quota=PushQuota(
                ledger=replica.ledger,
                chain=replica.chain,
                blobs=replica.blobs,
                verifier=replica.verifier,
                is_disk_full=lambda: replica.is_disk_full,
            ),
            contacts=replica.contacts,
            supervisor=replica.supervisor,
            omitted_replicas=replica.omitted_replicas,
            get_health=replica.get_health,
        ),
    ]
