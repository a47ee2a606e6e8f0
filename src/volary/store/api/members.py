"""The endpoints that trainers, aggregators and operators call."""

import asyncio
import time
from collections.abc import Collection

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from volary.codec.snapshot import compress_chunk
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import Count, Hash, decode_object
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.messages import (
    MAX_MANIFESTS_PER_REQUEST,
    HeadQuery,
    HeadResponse,
    Proposal,
    SubmitQuery,
    UploadProgress,
    Witness,
)
from volary.protocol.roster import Role, Signed
from volary.protocol.update import UpdateHeader
from volary.store.api.access import AccessControl
from volary.store.api.downloads import DownloadPacer
from volary.store.api.messages import (
    MAX_ROSTER_BYTES,
    create_empty_response,
    create_json_response,
    parse_fields,
    read_message,
)
from volary.store.blobs.replication import BlobMissingError
from volary.store.metrics import Metrics
from volary.store.replica import Replica
from volary.store.submit.uploads import RateLimiter

MIN_SUBMITS_PER_SECOND = 1.0
"""Per trainer, however large `max_trainers_per_bank` is."""
MANIFESTS_PER_SECOND = 16 * MAX_MANIFESTS_PER_REQUEST
"""Per member. A page is read on the event loop, which one member could otherwise occupy."""

_ANY_ROLE = frozenset(Role)
_UPDATE_READERS = (Role.REPLICA, Role.AGGREGATOR)


class _UpdatePath(msgspec.Struct):
    update_id: Hash


class _VersionPath(msgspec.Struct):
    version: Count


class BlobPath(msgspec.Struct):
    kind: BlobKind
    name: Hash


class _BlobQuery(msgspec.Struct):
    is_compressed: bool = False


class _ManifestQuery(msgspec.Struct):
    first: Count
    last: Count


class MemberApi:
    def __init__(self, replica: Replica, access: AccessControl, metrics: Metrics) -> None:
        self._replica = replica
        self._access = access
        self._metrics = metrics
        self._submit_limiter = RateLimiter("submits")
        self._manifest_limiter = RateLimiter("manifests")
        self._downloads = DownloadPacer(replica.config.download_bytes_per_second)

    def list_routes(self) -> list[web.RouteDef]:
        routes: list[tuple[str, str, Handler, Collection[Role]]] = [
            ("PUT", "/v1/updates/{update_id}", self._submit_update, [Role.TRAINER]),
            ("GET", "/v1/updates/{update_id}", self._get_outcome, _ANY_ROLE),
            ("GET", "/v1/uploads/{update_id}", self._get_upload_progress, [Role.TRAINER]),
            ("GET", "/v1/head", self._poll_head, _ANY_ROLE),
            ("POST", "/v1/witness", self._check_witness, _ANY_ROLE),
            ("GET", "/v1/manifests", self._get_manifests, _ANY_ROLE),
            ("GET", "/v1/blobs/{kind}/{name}", self._get_blob, _ANY_ROLE),
            ("GET", "/v1/snapshots/{version}", self._get_snapshot, _ANY_ROLE),
            ("GET", "/v1/roster", self._get_roster, _ANY_ROLE),
            ("PUT", "/v1/roster", self._put_roster, [Role.ADMIN]),
            ("PUT", "/v1/pins/{version}", self._pin_version, [Role.ADMIN]),
            ("DELETE", "/v1/pins/{version}", self._unpin_version, [Role.ADMIN]),
            ("POST", "/v1/recover", self._recover_store, [Role.ADMIN]),
            ("POST", "/v1/seal", self._seal_buffer, [Role.AGGREGATOR]),
            ("POST", "/v1/proposals", self._check_proposal, [Role.AGGREGATOR]),
        ]
        return [
            *(web.route(method, path, self._guard(handler, roles)) for method, path, handler, roles in routes),
            web.get("/v1/status", self._get_status),
            web.get("/metrics", self._get_metrics),
        ]

    def _guard(self, handler: Handler, roles: Collection[Role]) -> Handler:
        async def handle_if_allowed(request: web.Request) -> web.StreamResponse:
            self._access.check_role(request, roles)
            self._replica.publisher.check_ready()
            return await handler(request)

        return handle_if_allowed

    async def _submit_update(self, request: web.Request) -> web.Response:
        replica, trainer = self._replica, self._access.get_identity(request).member_id
        trainers_per_bank = replica.membership.roster.parameters.max_trainers_per_bank
        submit_rate = max(MIN_SUBMITS_PER_SECOND, replica.config.bank_submits_per_second / trainers_per_bank)
        self._submit_limiter.check_rate(trainer, submit_rate)
        update_id = parse_fields(request.match_info, _UpdatePath).update_id
        query = parse_fields(request.query, SubmitQuery)
        receive_time = None

        async def receive_payload() -> bytes:
            nonlocal receive_time
            if replica.is_disk_full:
                raise RefusalError(Reason.DISK_FULL, f"{replica.member_id} has {replica.free_disk_bytes} bytes free")
            size, body = query.payload_size, request.content
            payload = await replica.uploads.receive_payload(trainer, update_id, query.offset, size, body)
            receive_time = time.monotonic()
            self._metrics.received_bytes.inc(len(payload))
            return payload

        header = UpdateHeader(trainer, query.sequence, query.base_version, query.payload_hash)
        acknowledgement = await replica.submissions.submit_update(update_id, header, query, receive_payload)
        if receive_time is not None:
            self._metrics.acknowledgement_seconds.observe(time.monotonic() - receive_time)
        return create_json_response(replica.signer.sign(acknowledgement))

    async def _get_outcome(self, request: web.Request) -> web.Response:
        update_id = parse_fields(request.match_info, _UpdatePath).update_id
        return create_json_response(await self._replica.outcomes.find_outcome(update_id))

    async def _get_upload_progress(self, request: web.Request) -> web.Response:
        update_id = parse_fields(request.match_info, _UpdatePath).update_id
        offset = self._replica.uploads.get_offset(self._access.get_identity(request).member_id, update_id)
        return create_json_response(UploadProgress(offset))

    async def _poll_head(self, request: web.Request) -> web.Response:
        replica, member_id = self._replica, self._access.get_identity(request).member_id
        query = parse_fields(request.query, HeadQuery)
        publication = await replica.publisher.wait_for_head(query)
        view = replica.ledger.view
        response = HeadResponse(
            head=publication.signed_head,
            manifest=publication.manifest,
            roster_hash=view.roster_hash,
            parameters=view.roster.parameters,
            pending_count=replica.pacing.mergeable_count,
            is_starving=replica.pacing.is_starving,
            snapshot_version=replica.snapshots.get_newest_version(publication.head.version),
            oldest_version=replica.archive.get_plan().oldest_version,
            last_sequence=view.get_last_sequence(member_id),
            outcome=replica.outcomes.get_cached_outcome(query.update_id) if query.update_id else None,
        )
        return create_json_response(response)

    async def _check_witness(self, request: web.Request) -> web.Response:
        await self._replica.witnesses.check_witness(await read_message(request, Witness))
        return create_empty_response()

    async def _get_manifests(self, request: web.Request) -> web.Response:
        query = parse_fields(request.query, _ManifestQuery)
        if query.last - query.first >= MAX_MANIFESTS_PER_REQUEST:
            raise RefusalError(Reason.BAD_REQUEST, f"first to last spans over {MAX_MANIFESTS_PER_REQUEST} versions")
        member_id = self._access.get_identity(request).member_id
        self._manifest_limiter.check_rate(member_id, MANIFESTS_PER_SECOND, max(0, query.last + 1 - query.first))
        if query.last > self._replica.ledger.view.head.version:
            await self._replica.ledger.refresh()
        await self._replica.chain.catch_up()
        return create_json_response(self._replica.chain.get_manifests(query.first, query.last))

    async def _get_blob(self, request: web.Request) -> web.StreamResponse:
        path, query = parse_fields(request.match_info, BlobPath), parse_fields(request.query, _BlobQuery)
        if query.is_compressed and path.kind is not BlobKind.CHUNK:
            raise RefusalError(Reason.BAD_REQUEST, f"is_compressed requires kind {BlobKind.CHUNK}, not {path.kind}")
        if path.kind is BlobKind.UPDATE:
            self._access.check_role(request, _UPDATE_READERS)
        try:
            data = await self._replica.blobs.read_blob(path.kind, path.name)
        except BlobMissingError as error:
            raise RefusalError(Reason.NOT_FOUND, str(error)) from error
        if query.is_compressed:
            data = await asyncio.to_thread(compress_chunk, data)
        response = await self._downloads.send_blob(request, data)
        self._metrics.sent_bytes.labels(path.kind).inc(response.content_length or 0)
        return response

    async def _get_snapshot(self, request: web.Request) -> web.Response:
        version = parse_fields(request.match_info, _VersionPath).version
        return create_json_response(await self._replica.archive.find_base_snapshot(version))

    async def _get_roster(self, request: web.Request) -> web.Response:
        view = await self._replica.ledger.refresh()
        data = await self._replica.blobs.read_blob(BlobKind.CHAIN, view.roster_hash)
        return create_json_response(decode_object(data, Signed))

    async def _put_roster(self, request: web.Request) -> web.Response:
        await self._replica.roster_changes.change_roster(await read_message(request, Signed, MAX_ROSTER_BYTES))
        return create_empty_response()

    async def _pin_version(self, request: web.Request) -> web.Response:
        await self._replica.archive.pin_version(parse_fields(request.match_info, _VersionPath).version)
        return create_empty_response()

    async def _unpin_version(self, request: web.Request) -> web.Response:
        await self._replica.archive.unpin_version(parse_fields(request.match_info, _VersionPath).version)
        return create_empty_response()

    async def _recover_store(self, request: web.Request) -> web.Response:
        await self._replica.witnesses.recover_store()
        return create_empty_response()

    async def _seal_buffer(self, request: web.Request) -> web.Response:
        await self._replica.ledger.refresh(barrier=False)
        buffer = await self._replica.committer.seal_buffer()
        if buffer is None:
            view = self._replica.ledger.view
            message = f"{view.count_mergeable_updates()} of {view.roster.parameters.buffer_size} updates are pending"
            raise RefusalError(Reason.BUFFER_NOT_FULL, message)
        return create_json_response(buffer)

    async def _check_proposal(self, request: web.Request) -> web.Response:
        aggregator = self._access.get_identity(request).member_id
        await self._replica.committer.check_proposal(aggregator, await read_message(request, Proposal))
        return create_empty_response()

    async def _get_status(self, request: web.Request) -> web.Response:
        return create_json_response(await self._replica.get_status())

    async def _get_metrics(self, request: web.Request) -> web.Response:
        body = generate_latest(self._metrics.registry)
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})
