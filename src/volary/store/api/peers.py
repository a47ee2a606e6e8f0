"""The endpoints that only replicas call. Only `retention` and `later-epoch` need a replica that has caught up."""

import asyncio
import functools
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Annotated

import msgspec
from aiohttp import web

from volary.identity.certificates import Identity
from volary.protocol.blobs import BlobKind, verify_blob
from volary.protocol.encoding import Count, Hash, decode_object, encode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError
from volary.protocol.messages import ReplicaHealth
from volary.protocol.roster import Role
from volary.store.api.messages import (
    MAX_MESSAGE_BYTES,
    MAX_ROSTER_BYTES,
    BlobPath,
    UpdatePath,
    create_empty_response,
    create_json_response,
    parse_fields,
    read_body,
    read_chunks,
    read_object,
)
from volary.store.api.push_quota import PushQuota
from volary.store.api.routes import Route
from volary.store.api.segments import SegmentApi
from volary.store.blobs.directory import Blob
from volary.store.chain.history import read_local_page
from volary.store.chain.index import ChainIndex
from volary.store.ledger.membership import Membership
from volary.store.monitoring.contacts import Contacts
from volary.store.peers.calls import MAX_PUSH_BYTES
from volary.store.peers.limits import BLOB_LIMITS
from volary.store.peers.replication import MAX_SEARCH_COUNT, ReplicatedBlobs
from volary.store.recovery.omitted_replicas import EpochProof, OmittedReplicas
from volary.store.retention.archive import Archive
from volary.store.retention.snapshots import Snapshots
from volary.store.submit.submission import INLINE_VALIDATION_BYTES
from volary.store.supervisor import EtcdSupervisor

_MAX_SEARCH_BYTES = 128 * MAX_SEARCH_COUNT
_Blobs = Annotated[list[Blob], msgspec.Meta(max_length=MAX_PUSH_BYTES // 16)]


class _SnapshotPath(msgspec.Struct):
    manifest_hash: Hash
    version: Count


class _SnapshotQuery(msgspec.Struct):
    is_intact: bool = False
    is_newest: bool = False
    """Asks for the newest intact snapshot up to the version."""


class _HistoryPath(msgspec.Struct):
    manifest_hash: Hash
    version_count: Count


class _ContactsQuery(msgspec.Struct):
    max_age: float | None = None


class _KindPath(msgspec.Struct):
    kind: BlobKind


def _decode_blobs(chunks: list[bytes]) -> list[Blob]:
    """Raise IntegrityError unless each blob has its name. Joining and hashing release the GIL."""
    blobs: list[Blob] = decode_object(b"".join(chunks), _Blobs)
    for blob in blobs:
        verify_blob(blob.kind, blob.name, blob.data)
    return blobs


@dataclass(kw_only=True)
class PeerApi:
    chain_id: str
    blobs: ReplicatedBlobs
    chain: ChainIndex
    snapshots: Snapshots
    archive: Archive
    membership: Membership
    contacts: Contacts
    check_free_space: Callable[[], None]
    push_quota: PushQuota
    supervisor: EtcdSupervisor | None
    omitted_replicas: OmittedReplicas
    get_health: Callable[[], ReplicaHealth]

    def list_routes(self) -> list[Route]:
        segments = SegmentApi(self.chain.segments)
        routes = [
            ("POST", "blobs", self._store_blobs),
            ("POST", "confirmations/{kind}/{name}", self._confirm_blob),
            ("GET", "blobs/{kind}/{name}", self._get_blob),
            ("POST", "reads/{kind}", self._read_blobs),
            ("POST", "searches", self._search_updates),
            ("GET", "assemblies/{update_id}", self._assemble_update),
            ("GET", "history/{manifest_hash}/{version_count}", self._get_history),
            ("GET", "checkpoint/{min_version}", segments.get_checkpoint),
            ("GET", "segments/{file_name}/{index}", segments.get_part),
            ("GET", "locations/{name}", segments.get_locations),
            ("GET", "snapshots/{manifest_hash}/{version}", self._get_snapshot),
            ("GET", "copies/{manifest_hash}/{version}", self._confirm_copy),
            ("GET", "retention/{manifest_hash}/{version}", self._get_copy_status),
            ("GET", "health", self._get_health),
            ("GET", "contacts", self._get_contacts),
            ("GET", "roster", self._get_roster),
            ("POST", "later-epoch", self._receive_epoch_proof),
            ("POST", "supervisor", self._call_supervisor),
        ]
        return [
            Route(
                method,
                f"/v1/peer/{path}",
                functools.partial(self._serve_own_chain, handler),
                [Role.REPLICA],
                requires_ready=handler in (self._get_copy_status, self._receive_epoch_proof),
            )
            for method, path, handler in routes
        ]

    async def _serve_own_chain(
        self,
        handler: Callable[[web.Request, Identity], Awaitable[web.Response]],
        request: web.Request,
        caller: Identity,
    ) -> web.Response:
        """A successor's replica has the same certificate."""
        if (chain_id := request.query.get("chain_id", "")) != self.chain_id:
            raise RefusalError(Reason.BAD_REQUEST, f"chain_id is {chain_id!r}, this replica serves {self.chain_id!r}")
        # A replica of an ended epoch may only learn the current roster.
        epoch, own_epoch = request.query.get("epoch", "0"), self.membership.roster.epoch_number
        if epoch != str(own_epoch) and handler != self._get_roster:
            raise RefusalError(Reason.BAD_REQUEST, f"epoch is {epoch[:32]}, this replica serves epoch {own_epoch}")
        return await handler(request, caller)

    async def _store_blobs(self, request: web.Request, caller: Identity) -> web.Response:
        chunks = await read_chunks(request, BLOB_LIMITS.max_size)
        try:
            is_large = sum(map(len, chunks)) > INLINE_VALIDATION_BYTES
            blobs = await asyncio.to_thread(_decode_blobs, chunks) if is_large else _decode_blobs(chunks)
            for blob in blobs:
                self.blobs.verify_origin(blob)
        except IntegrityError as error:
            raise RefusalError(Reason.BAD_REQUEST, str(error)) from error
        # The reserve is for etcd and for the commits that let retention free space.
        if any(blob.kind is BlobKind.UPDATE for blob in blobs):
            self.check_free_space()
        await self.push_quota.charge_blobs(caller.member_id, blobs)
        await self.blobs.store_locally(*blobs)
        return create_empty_response()

    async def _confirm_blob(self, request: web.Request, caller: Identity) -> web.Response:
        """Succeed if an intact copy is durable here. A readable file may precede the fsync of its directory."""
        await self.blobs.store_locally(await self._read_local_blob(request))
        return create_empty_response()

    async def _get_blob(self, request: web.Request, caller: Identity) -> web.Response:
        """NOT_FOUND lets the caller declare the blob destroyed, so an unreadable one is UNAVAILABLE."""
        try:
            return web.Response(body=(await self._read_local_blob(request)).data)
        except RefusalError:
            path = parse_fields(request.match_info, BlobPath)
            if path.kind is BlobKind.CHAIN and (
                data := await self.chain.segments.find_blob(path.name, asks_peers=False)
            ):
                return web.Response(body=data)
            await self.blobs.check_absent(path.kind, path.name)
            raise

    async def _read_local_blob(self, request: web.Request) -> Blob:
        path = parse_fields(request.match_info, BlobPath)
        data = await self.blobs.read_locally(path.kind, path.name)
        if data is None:
            raise RefusalError(Reason.NOT_FOUND, f"no local {path.kind} blob {path.name}")
        return Blob(path.kind, path.name, memoryview(data))

    async def _read_blobs(self, request: web.Request, caller: Identity) -> web.Response:
        kind = parse_fields(request.match_info, _KindPath).kind
        names = await read_object(request, list[Hash], _MAX_SEARCH_BYTES)
        return web.Response(body=encode_object(await asyncio.to_thread(self.blobs.directory.read_blobs, kind, names)))

    async def _search_updates(self, request: web.Request, caller: Identity) -> web.Response:
        update_ids = await read_object(request, list[Hash], _MAX_SEARCH_BYTES)
        return web.Response(body=encode_object(self.blobs.search_locally(update_ids)))

    async def _assemble_update(self, request: web.Request, caller: Identity) -> web.Response:
        """For a replica that cannot reach the storage nodes."""
        update_id = parse_fields(request.match_info, UpdatePath).update_id
        if (envelope := await self.blobs.storage.fetch_envelope(update_id)) is None:
            raise RefusalError(Reason.NOT_FOUND, f"the reachable storage nodes lack a slice of update {update_id}")
        return web.Response(body=envelope)

    async def _get_history(self, request: web.Request, caller: Identity) -> web.Response:
        path = parse_fields(request.match_info, _HistoryPath)
        page = await read_local_page(self.blobs, path.manifest_hash, path.version_count)
        if not page:
            raise RefusalError(Reason.NOT_FOUND, f"no local version with hash {path.manifest_hash}")
        return web.Response(body=encode_object(page))

    async def _get_snapshot(self, request: web.Request, caller: Identity) -> web.Response:
        path = parse_fields(request.match_info, _SnapshotPath)
        query, snapshot = parse_fields(request.query, _SnapshotQuery), self.snapshots.by_version.get(path.version)
        if query.is_newest:
            snapshot = await self.snapshots.find_intact_snapshot(path.version)
        if snapshot is None or self.chain.get_hash(path.version) != path.manifest_hash:
            raise RefusalError(Reason.NOT_FOUND, f"no local snapshot of version {path.version}")
        if query.is_intact and await self.blobs.select_missing(BlobKind.CHUNK, snapshot.chunk_hashes):
            raise RefusalError(Reason.NOT_FOUND, f"the local snapshot of version {path.version} lacks chunks")
        return create_json_response(snapshot)

    async def _confirm_copy(self, request: web.Request, caller: Identity) -> web.Response:
        path = parse_fields(request.match_info, _SnapshotPath)
        has_copy = await self.archive.can_confirm_copy(path.version)
        if not has_copy or self.chain.get_hash(path.version) != path.manifest_hash:
            raise RefusalError(Reason.NOT_FOUND, f"no local copy of version {path.version} that a peer can rely on")
        return create_empty_response()

    async def _get_copy_status(self, request: web.Request, caller: Identity) -> web.Response:
        path = parse_fields(request.match_info, _SnapshotPath)
        status = await self.archive.read_copy_status(path.version)
        if self.chain.get_hash(path.version) != path.manifest_hash:
            raise RefusalError(Reason.BAD_REQUEST, f"no local version {path.version} with hash {path.manifest_hash}")
        return create_json_response(status)

    async def _get_health(self, request: web.Request, caller: Identity) -> web.Response:
        return create_json_response(self.get_health())

    async def _get_contacts(self, request: web.Request, caller: Identity) -> web.Response:
        return web.Response(body=self.contacts.encode_contacts(parse_fields(request.query, _ContactsQuery).max_age))

    async def _get_roster(self, request: web.Request, caller: Identity) -> web.Response:
        return web.Response(body=self.membership.data)

    async def _receive_epoch_proof(self, request: web.Request, caller: Identity) -> web.Response:
        proof = await read_object(request, EpochProof, MAX_ROSTER_BYTES + MAX_MESSAGE_BYTES)
        try:
            self.omitted_replicas.receive_proof(proof)
        except IntegrityError as error:
            raise RefusalError(Reason.SIGNATURE_INVALID, str(error)) from error
        return create_empty_response()

    async def _call_supervisor(self, request: web.Request, caller: Identity) -> web.Response:
        if self.supervisor is None:
            raise RefusalError(Reason.NOT_FOUND, "an embedded store has no etcd supervisor")
        body = await read_body(request, MAX_MESSAGE_BYTES)
        return web.Response(body=await self.supervisor.handle_peer_request(caller.member_id, body))
