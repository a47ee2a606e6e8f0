"""The endpoints at which replicas read each other's archive. All work before the replica has caught up."""

import asyncio
from dataclasses import dataclass

import msgspec
from aiohttp import web

from volary.identity.certificates import Identity
from volary.protocol.encoding import Count, Hash, encode_object
from volary.protocol.errors import Reason, RefusalError
from volary.store.api.messages import parse_fields
from volary.store.segments.catalog import encode_catalog, parse_segment_name
from volary.store.segments.encoding import count_segment_blocks
from volary.store.segments.store import MAX_LOCATION_COUNT, SegmentStore


class _CheckpointPath(msgspec.Struct):
    min_version: Count


class _PartPath(msgspec.Struct):
    file_name: str
    index: Count


class _NamePath(msgspec.Struct):
    name: Hash


@dataclass
class SegmentApi:
    segments: SegmentStore

    async def get_checkpoint(self, request: web.Request, caller: Identity) -> web.Response:
        catalog, min_version = self.segments.catalog, parse_fields(request.match_info, _CheckpointPath).min_version
        if catalog.certificate is None or catalog.last_version < min_version:
            raise RefusalError(Reason.NOT_FOUND, f"no checkpoint covers version {min_version}")
        return web.Response(body=await asyncio.to_thread(encode_catalog, catalog))

    async def get_part(self, request: web.Request, caller: Identity) -> web.Response:
        path = parse_fields(request.match_info, _PartPath)
        segment = parse_segment_name(path.file_name)
        if segment is None or segment not in self.segments.directory.segments or path.index > count_segment_blocks():
            raise RefusalError(Reason.NOT_FOUND, "no such part of a local segment")
        return web.Response(body=await self.segments.directory.read_part(segment, path.index))

    async def get_locations(self, request: web.Request, caller: Identity) -> web.Response:
        locations, _ = await self.segments.find_local_locations(parse_fields(request.match_info, _NamePath).name)
        return web.Response(body=encode_object(locations[:MAX_LOCATION_COUNT]))
