"""The endpoints that return stored objects: manifests, blobs, snapshots and the roster."""

import asyncio
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import msgspec
from aiohttp import web

from volary.codec.snapshot import compress_chunk
from volary.identity.certificates import Identity
from volary.protocol.attribution import OPERATOR_ROLES, get_attribution_scope, is_public_chain_blob
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Snapshot, VersionRecord
from volary.protocol.encoding import Count, decode_object, encode_object
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.messages import (
    MAX_MANIFESTS_PER_REQUEST,
    QuorumQuery,
)
from volary.protocol.roster import Signed
from volary.protocol.statements import CertifiedSnapshot, ModelStatement
from volary.protocol.verification import VERIFIER_ROLES
from volary.store.api.certificates import certify_model
from volary.store.api.downloads import DownloadPacer
from volary.store.api.messages import (
    BlobPath,
    BlobQuery,
    VersionPath,
    create_json_response,
    parse_fields,
)
from volary.store.api.routes import ANY_ROLE, Route, check_role
from volary.store.chain.index import ChainIndex
from volary.store.ledger.transactions import Ledger
from volary.store.monitoring.metrics import Metrics
from volary.store.peers.replication import BlobMissingError, BlobUnreadableError, ReplicatedBlobs
from volary.store.quorum.certifier import Certifier
from volary.store.retention.archive import Archive
from volary.store.submit.uploads import RateLimiter

MANIFESTS_PER_SECOND = 16 * MAX_MANIFESTS_PER_REQUEST
"""Per member. A page is read on the event loop, which one member could otherwise occupy."""


class _ManifestQuery(msgspec.Struct):
    first: Count
    last: Count
    is_compressed: bool = False


@dataclass(kw_only=True)
class ObjectApi:
    ledger: Ledger
    chain: ChainIndex
    blobs: ReplicatedBlobs
    archive: Archive
    certifier: Certifier
    describe_model: Callable[[Snapshot], ModelStatement]
    downloads: DownloadPacer
    metrics: Metrics
    _manifest_limiter: RateLimiter = field(default_factory=lambda: RateLimiter("manifests"), init=False)
    _compressor: ThreadPoolExecutor = field(default_factory=lambda: ThreadPoolExecutor(2), init=False)
    """Not the default executor, in which commits wait for their fsync."""

    def list_routes(self) -> list[Route]:
        return [
            Route("GET", "/v1/manifests", self._get_manifests, ANY_ROLE),
            Route("GET", "/v1/blobs/{kind}/{name}", self._get_blob, ANY_ROLE),
            Route("GET", "/v1/versions/{version}/updates", self._get_version_updates, ANY_ROLE),
            Route("GET", "/v1/versions/{version}/block", self._get_record_block, OPERATOR_ROLES),
            Route("GET", "/v1/snapshots/{version}", self._get_snapshot, ANY_ROLE),
            Route("GET", "/v1/roster", self._get_roster, ANY_ROLE),
        ]

    async def _get_manifests(self, request: web.Request, caller: Identity) -> web.Response:
        query = parse_fields(request.query, _ManifestQuery)
        if query.last - query.first >= MAX_MANIFESTS_PER_REQUEST:
            raise RefusalError(Reason.BAD_REQUEST, f"first to last spans over {MAX_MANIFESTS_PER_REQUEST} versions")
        member_id = caller.member_id
        self._manifest_limiter.check_rate(member_id, MANIFESTS_PER_SECOND, max(0, query.last + 1 - query.first))
        if query.last > self.ledger.view.head.version:
            await self.ledger.refresh()
        await self.chain.catch_up()
        manifests = await self.chain.read_manifests(query.first, query.last)
        if query.is_compressed:
            return web.Response(body=zlib.compress(encode_object(manifests), zlib.Z_BEST_SPEED))
        return create_json_response(manifests)

    async def _get_blob(self, request: web.Request, caller: Identity) -> web.StreamResponse:
        path, query = parse_fields(request.match_info, BlobPath), parse_fields(request.query, BlobQuery)
        if query.is_compressed and path.kind is not BlobKind.CHUNK:
            raise RefusalError(Reason.BAD_REQUEST, f"is_compressed requires kind {BlobKind.CHUNK}, not {path.kind}")
        if path.kind is BlobKind.UPDATE:
            check_role(request, caller, VERIFIER_ROLES)

        async def read_data() -> bytes:
            try:
                if path.kind is BlobKind.CHAIN:
                    data = await self.chain.read_blob(path.name)
                else:
                    data = await self.blobs.read_blob(path.kind, path.name)
            except BlobUnreadableError:
                raise  # NOT_FOUND would report an intact version as lost.
            except BlobMissingError as error:
                raise RefusalError(Reason.NOT_FOUND, str(error)) from error
            if path.kind is BlobKind.CHAIN and caller.role not in OPERATOR_ROLES and not is_public_chain_blob(data):
                raise RefusalError(Reason.ROLE_FORBIDDEN, f"role {caller.role} may not read a version's record")
            if not query.is_compressed:
                return data
            return await asyncio.get_running_loop().run_in_executor(self._compressor, compress_chunk, data)

        response = await self.downloads.send_blob(request, caller.member_id, read_data)
        self.metrics.sent_bytes.labels(path.kind).inc(response.content_length or 0)
        return response

    async def _get_version_updates(self, request: web.Request, caller: Identity) -> web.Response:
        version = parse_fields(request.match_info, VersionPath).version
        if version > self.ledger.view.head.version:
            await self.ledger.refresh()
        await self.chain.catch_up()
        if (blobs := await self.chain.read_version(version)) is None:
            raise RefusalError(Reason.NOT_FOUND, f"version {version} does not exist")
        scope = get_attribution_scope(caller.member_id, caller.role)
        return create_json_response(scope.redact_record(decode_object(blobs[1], VersionRecord)))

    async def _get_record_block(self, request: web.Request, caller: Identity) -> web.StreamResponse:
        version = parse_fields(request.match_info, VersionPath).version

        async def read_data() -> bytes:
            if (block := await self.chain.segments.read_block(version)) is None:
                raise RefusalError(Reason.NOT_FOUND, f"version {version} is not archived")
            return block

        return await self.downloads.send_blob(request, caller.member_id, read_data)

    async def _get_snapshot(self, request: web.Request, caller: Identity) -> web.Response:
        version = parse_fields(request.match_info, VersionPath).version
        self.ledger.view.check_not_lost(version)
        snapshot = await self.archive.find_base_snapshot(version)
        if not parse_fields(request.query, QuorumQuery).needs_quorum:
            return create_json_response(snapshot)
        await self.chain.catch_up()
        statement = await certify_model(self.certifier, self.describe_model(snapshot))
        return create_json_response(CertifiedSnapshot(snapshot, statement))

    async def _get_roster(self, request: web.Request, caller: Identity) -> web.Response:
        view = await self.ledger.refresh()
        data = await self.blobs.read_blob(BlobKind.CHAIN, view.roster_hash)
        return create_json_response(decode_object(data, Signed))
