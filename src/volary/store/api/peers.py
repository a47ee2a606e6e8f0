"""The endpoints that only replicas call. They work before the replica has caught up."""

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from volary.protocol.blobs import BlobKind, verify_blob
from volary.protocol.encoding import Count, Hash, decode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError
from volary.protocol.roster import Role
from volary.store.api.access import AccessControl
from volary.store.api.members import BlobPath
from volary.store.api.messages import create_empty_response, create_json_response, parse_fields
from volary.store.blobs.directory import Blob
from volary.store.replica import Replica


class _SnapshotPath(msgspec.Struct):
    manifest_hash: Hash
    version: Count


class PeerApi:
    def __init__(self, replica: Replica, access: AccessControl) -> None:
        self._replica = replica
        self._access = access

    def list_routes(self) -> list[web.RouteDef]:
        routes: list[tuple[str, str, Handler]] = [
            ("POST", "blobs", self._store_blobs),
            ("GET", "blobs/{kind}/{name}", self._get_blob),
            ("GET", "snapshots/{manifest_hash}/{version}", self._get_snapshot),
            ("GET", "health", self._get_health),
            ("GET", "roster", self._get_roster),
            ("POST", "supervisor", self._call_supervisor),
        ]
        return [web.route(method, f"/v1/peer/{path}", self._guard(handler)) for method, path, handler in routes]

    def _guard(self, handler: Handler) -> Handler:
        async def handle_if_replica(request: web.Request) -> web.StreamResponse:
            self._access.check_role(request, [Role.REPLICA])
            return await handler(request)

        return handle_if_replica

    async def _store_blobs(self, request: web.Request) -> web.Response:
        try:
            blobs = decode_object(await request.content.read(), list[Blob])
            for blob in blobs:
                verify_blob(blob.kind, blob.name, blob.data)
        except IntegrityError as error:
            raise RefusalError(Reason.BAD_REQUEST, str(error)) from error
        # The reserve is for etcd and for the commits that let retention free space.
        if self._replica.is_disk_full and all(blob.kind is BlobKind.UPDATE for blob in blobs):
            raise RefusalError(Reason.DISK_FULL, f"{self._replica.free_disk_bytes} bytes are free")
        await self._replica.blobs.store_locally(*blobs)
        return create_empty_response()

    async def _get_blob(self, request: web.Request) -> web.Response:
        path = parse_fields(request.match_info, BlobPath)
        data = await self._replica.blobs.read_locally(path.kind, path.name)
        if data is None:
            raise RefusalError(Reason.NOT_FOUND, f"no local {path.kind} blob {path.name}")
        return web.Response(body=data)

    async def _get_snapshot(self, request: web.Request) -> web.Response:
        path = parse_fields(request.match_info, _SnapshotPath)
        snapshot = self._replica.snapshots.by_version.get(path.version)
        if snapshot is None or self._replica.chain.get_hash(path.version) != path.manifest_hash:
            raise RefusalError(Reason.NOT_FOUND, f"no local snapshot of version {path.version}")
        return create_json_response(snapshot)

    async def _get_health(self, request: web.Request) -> web.Response:
        return create_json_response(self._replica.get_health())

    async def _get_roster(self, request: web.Request) -> web.Response:
        return web.Response(body=self._replica.membership.data)

    async def _call_supervisor(self, request: web.Request) -> web.Response:
        if self._replica.supervisor is None:
            raise RefusalError(Reason.NOT_FOUND, "an embedded store has no etcd supervisor")
        return web.Response(body=await self._replica.supervisor.handle_peer_request(await request.read()))
