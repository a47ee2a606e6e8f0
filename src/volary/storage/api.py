"""A storage node's endpoints. Those for trainers and for downloads have the paths and the format of a replica's."""

import asyncio
import functools
import math
import time
from collections.abc import Callable
from dataclasses import dataclass, field

import msgspec
from aiohttp import web
from msgspec.structs import replace
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from volary.client.responses import MAX_RESPONSE_SIZE
from volary.client.transport import MIN_RESUMABLE_SIZE
from volary.codec.layout import Layout
from volary.codec.sparse import get_max_payload_size
from volary.identity.certificates import Identity
from volary.protocol import storage as messages
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import Hash, append_object, encode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.messages import Refusal, SubmitQuery, UploadProgress
from volary.protocol.monitoring import StorageNodeHealth
from volary.protocol.placement import COPY_COUNT
from volary.protocol.roster import Role
from volary.protocol.storage import Bundle, CopyOrder, InventoryChanges, InventoryQuery, Mask, Registration, StepCall
from volary.protocol.update import compute_update_id
from volary.storage.copies import SliceCopies
from volary.storage.denials import Denials
from volary.storage.downloads import BlobCache
from volary.storage.metrics import StorageMetrics
from volary.storage.scatter import Scatter
from volary.storage.slice_log import SliceLog
from volary.storage.step_sessions import StepSessions
from volary.storage.submission import StorageSubmissions
from volary.store.api.downloads import DownloadPacer
from volary.store.api.messages import (
    MAX_MESSAGE_BYTES,
    BlobPath,
    BlobQuery,
    UpdatePath,
    create_json_response,
    parse_fields,
    read_object,
)
from volary.store.api.request_limits import RequestLimits
from volary.store.api.routes import ANY_ROLE, SERVER_ROLES, Route
from volary.store.api.updates import discard_body, parse_submit
from volary.store.ledger.membership import Membership
from volary.store.shards.calls import STALL_SECONDS, StorageCalls
from volary.store.shards.interim_answers import MAX_INTERIM_COUNT, encode_interim_answer
from volary.store.submit.uploads import RateLimiter, Uploads

SUBMITS_PER_SECOND = 8.0
"""Per trainer."""
_MAX_QUERY_BYTES = 16 * 2**20


def _create_request_limits() -> RequestLimits:
    return RequestLimits(max_bytes_per_caller=2 * messages.MAX_STEP_BYTES, min_request_bytes=2**20, timeout=60.0)


def _create_response(value: object) -> web.Response:
    return web.Response(body=append_object(bytearray(), value))


async def _read_masks(request: web.Request, max_count: int) -> list[tuple[str, int]]:
    if len(masks := await read_object(request, list[tuple[Hash, Mask]])) > max_count:
        raise RefusalError(Reason.BAD_REQUEST, f"got {len(masks)} masks, the limit is {max_count}")
    return masks


async def _close_connection(request: web.Request, caller: Identity) -> web.Response:
    """The caller's ClientHello was late or fragmented. Its next connection reaches the main process."""
    response = create_json_response(Refusal(Reason.UNAVAILABLE, f"offer ALPN {messages.SLICE_PROTOCOL}"), 503)
    response.force_close()
    return response


@dataclass(kw_only=True)
class MemberApi:
    layout: Layout
    submissions: StorageSubmissions
    scatter: Scatter
    uploads: Uploads
    cache: BlobCache
    downloads: DownloadPacer
    metrics: StorageMetrics
    get_health: Callable[[], StorageNodeHealth]
    calls: StorageCalls
    node_id: str
    _slice_read_lock: asyncio.Lock = field(default_factory=asyncio.Lock, init=False)
    """The main process limits the bytes in transit for this process, and the uploads need them."""
    _submit_limiter: RateLimiter = field(default_factory=lambda: RateLimiter("submits"), init=False)

    def list_routes(self) -> list[Route]:
        return [
            Route("PUT", "/v1/updates/{update_id}", self._submit_update, [Role.TRAINER]),
            Route("GET", "/v1/uploads/{update_id}", self._get_upload_progress, [Role.TRAINER]),
            Route("POST", "/v1/warm-up", discard_body, [Role.TRAINER], requires_ready=False),
            Route("GET", "/v1/blobs/{kind}/{name}", self._get_blob, ANY_ROLE),
            Route("POST", messages.SLICES_PATH, self._read_slices, [Role.AGGREGATOR]),
            Route("GET", "/v1/status", self._get_status, ANY_ROLE, requires_ready=False),
            Route("GET", "/metrics", self._get_metrics, ANY_ROLE, requires_ready=False),
            Route("POST", "/v1/storage/{name}", _close_connection, SERVER_ROLES, requires_ready=False),
        ]

    async def _submit_update(self, request: web.Request, caller: Identity) -> web.Response:
        trainer = caller.member_id
        self._submit_limiter.check_rate(trainer, SUBMITS_PER_SECOND)
        update_id, query, header, signature = parse_submit(request, trainer)
        if compute_update_id(header) != update_id or not header.slice_root:
            raise RefusalError(Reason.ID_MISMATCH, f"{update_id} is not the ID of an update with a slice_root")
        if query.payload_size > (max_size := get_max_payload_size(self.layout)):
            raise RefusalError(Reason.PAYLOAD_TOO_LARGE, f"payload_size is {query.payload_size}, over {max_size}")
        if signature is None:
            raise RefusalError(Reason.SIGNATURE_INVALID, f"update {update_id} has no signature")
        if (node_count := self.scatter.count_working_nodes()) < COPY_COUNT:
            raise UnavailableError(f"{node_count} storage nodes are available, and an upload needs {COPY_COUNT}")
        admission = Registration(header, signature, query.payload_size, is_stored=False)
        acknowledgement = await self.submissions.submit_update(
            update_id,
            admission,
            lambda: self._receive_payload(request, trainer, update_id, query),
            query.waited_seconds,
            has_small_body=request.content_length == query.payload_size < MIN_RESUMABLE_SIZE,
        )
        return create_json_response(acknowledgement)

    async def _receive_payload(self, request: web.Request, trainer: str, update_id: str, query: SubmitQuery) -> bytes:
        size, body = query.payload_size, request.content
        payload = await self.uploads.receive_payload(trainer, update_id, query.offset, size, body)
        self.metrics.received_bytes.inc(len(payload))
        return payload

    async def _get_upload_progress(self, request: web.Request, caller: Identity) -> web.Response:
        update_id = parse_fields(request.match_info, UpdatePath).update_id
        return create_json_response(UploadProgress(self.uploads.get_offset(caller.member_id, update_id)))

    async def _get_blob(self, request: web.Request, caller: Identity) -> web.StreamResponse:
        path, query = parse_fields(request.match_info, BlobPath), parse_fields(request.query, BlobQuery)
        if path.kind is not BlobKind.CHUNK and (path.kind is not BlobKind.DELTA or query.is_compressed):
            raise RefusalError(Reason.BAD_REQUEST, "a storage node serves only chunks and uncompressed deltas")
        response = await self.downloads.send_blob(
            request, caller.member_id, lambda: self.cache.read_blob(path.kind, path.name, query.is_compressed)
        )
        self.metrics.sent_bytes.labels(path.kind).inc(response.content_length or 0)
        return response

    async def _read_slices(self, request: web.Request, caller: Identity) -> web.StreamResponse:
        masks = await _read_masks(request, messages.MAX_SLICE_READ_COUNT)

        async def read_data() -> bytes:
            async with self._slice_read_lock:
                bundles = await self.calls.call_node(
                    self.node_id, messages.READS_PATH, masks, msgspec.Raw, STALL_SECONDS, MAX_RESPONSE_SIZE
                )
            return encode_object(bundles)

        response = await self.downloads.send_blob(request, caller.member_id, read_data)
        self.metrics.sent_bytes.labels(BlobKind.UPDATE).inc(response.content_length or 0)
        return response

    async def _get_status(self, request: web.Request, caller: Identity) -> web.Response:
        return web.Response(body=msgspec.json.encode(self.get_health()), content_type="application/json")

    async def _get_metrics(self, request: web.Request, caller: Identity) -> web.Response:
        return web.Response(body=generate_latest(self.metrics.registry), headers={"Content-Type": CONTENT_TYPE_LATEST})


@dataclass(kw_only=True)
class SliceApi:
    """For replicas and other storage nodes."""

    membership: Membership
    log: SliceLog
    calls: StorageCalls
    copies: SliceCopies
    sessions: StepSessions
    denials: Denials
    is_gateway_stalled: Callable[[], bool]
    _limits: RequestLimits = field(default_factory=_create_request_limits, init=False)

    def list_routes(self) -> list[Route]:
        routes = [
            (messages.BUNDLES_PATH, self._store_bundles, SERVER_ROLES, self.calls.max_push_size),
            (messages.READS_PATH, self._read_bundles, SERVER_ROLES, MAX_MESSAGE_BYTES),
            (messages.COPIES_PATH, self._copy_slices, {Role.REPLICA}, MAX_MESSAGE_BYTES),
            (messages.INVENTORY_PATH, self._get_inventory, {Role.REPLICA}, _MAX_QUERY_BYTES),
            (messages.STEPS_PATH, self._advance_step, {Role.REPLICA}, messages.MAX_STEP_BYTES),
            (messages.OUTPUTS_PATH, self._get_outputs, {Role.REPLICA}, MAX_MESSAGE_BYTES),
        ]
        return [
            Route("POST", path, functools.partial(self._limits.handle_request, handler, max_size), roles)
            for path, handler, roles, max_size in routes
        ]

    async def _store_bundles(self, request: web.Request, caller: Identity) -> web.Response:
        bundles = await read_object(request, list[Bundle], self.calls.max_push_size)
        try:
            update_ids = list(map(self.calls.verify_bundle, bundles))
        except IntegrityError as error:
            raise RefusalError(Reason.BAD_REQUEST, str(error)) from error
        await self.log.store_bundles(zip(update_ids, bundles, strict=True))
        return _create_response(True)

    async def _read_bundles(self, request: web.Request, caller: Identity) -> web.Response:
        if caller.role is Role.STORAGE and not self.denials.is_known:
            raise UnavailableError("too few replicas have called this node since its start")
        return _create_response(await self.log.read_bundles(await _read_masks(request, messages.MAX_BATCH_SIZE)))

    async def _copy_slices(self, request: web.Request, caller: Identity) -> web.Response:
        order = await read_object(request, CopyOrder)
        return _create_response(await self.copies.copy_slices(order.source_id, order.masks))

    async def _get_inventory(self, request: web.Request, caller: Identity) -> web.StreamResponse:
        query, log = await read_object(request, InventoryQuery, _MAX_QUERY_BYTES), self.log
        self.denials.record_report(caller.member_id, query.denied_fingerprints)
        if query.log_id != log.log_id:
            log.cancel_releases(caller.member_id)
            return _create_response(replace(self._describe_changes(0, query.max_count), padding=query.padding))
        await log.release_updates(query.releases, caller.member_id, self.membership.replicas)
        log.report_updates(query.recalled_ids)
        changes = await self._wait_for_changes(query.cursor, query.max_count)
        if query.padding or not (query.accepts_interim_answers and changes.masks):
            return _create_response(replace(changes, padding=query.padding))
        await (response := web.StreamResponse()).prepare(request)
        end_time, remaining_count = time.monotonic() + messages.STREAM_SECONDS, query.max_count or math.inf
        for _ in range(MAX_INTERIM_COUNT):
            remaining_count -= len(changes.masks)
            if not changes.masks or remaining_count <= 0 or time.monotonic() >= end_time:
                break
            await response.write(encode_interim_answer(changes))
            changes = await self._wait_for_changes(changes.cursor, query.max_count)
        await response.write_eof(encode_object(changes))
        return response

    async def _wait_for_changes(self, cursor: int, max_count: int | None) -> InventoryChanges:
        if cursor == self.log.cursor:
            await self.log.changed.wait(messages.HOLD_SECONDS)
        return self._describe_changes(cursor, max_count)

    def _describe_changes(self, cursor: int, max_count: int | None) -> InventoryChanges:
        log = self.log
        masks, next_cursor = log.list_page(cursor, max_count)
        return InventoryChanges(
            log_id=log.log_id,
            cursor=next_cursor,
            masks=masks,
            free_disk_bytes=log.disk.free_bytes,
            is_disk_full=not log.disk.is_writable,
            is_gateway_stalled=self.is_gateway_stalled(),
            is_disk_failing=log.disk.is_failing,
            has_unreadable_records=log.has_unreadable_records,
            is_partial=next_cursor != log.cursor,
        )

    async def _advance_step(self, request: web.Request, caller: Identity) -> web.Response:
        call = await read_object(request, StepCall, messages.MAX_STEP_BYTES)
        if not call.mask:
            raise RefusalError(Reason.BAD_REQUEST, "mask names no slice")
        return _create_response(await self.sessions.advance_step(caller.member_id, call))

    async def _get_outputs(self, request: web.Request, caller: Identity) -> web.Response:
        return _create_response(self.sessions.get_outputs(await read_object(request, list[Hash])))
