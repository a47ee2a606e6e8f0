"""The endpoint at which a verifier downloads small updates together. It downloads every update of every version.

Invariant: a batch holds only local copies, so an omitted update proves nothing.
Only the endpoint for single blobs searches every holder.
"""

import asyncio
from collections import Counter
from dataclasses import dataclass, field
from typing import Annotated

import msgspec
from aiohttp import web

from volary.identity.certificates import Identity
from volary.protocol.blobs import MAX_UPDATE_BATCH_SIZE, UPDATE_BATCHES_PATH, BlobKind
from volary.protocol.encoding import Hash, encode_object
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.verification import VERIFIER_ROLES
from volary.store.api.downloads import DownloadPacer
from volary.store.api.messages import read_object
from volary.store.api.routes import Route
from volary.store.monitoring.metrics import Metrics
from volary.store.peers.replication import ReplicatedBlobs

MAX_BATCHES_PER_MEMBER = 2

_UpdateIds = Annotated[list[Hash], msgspec.Meta(max_length=MAX_UPDATE_BATCH_SIZE)]


@dataclass(kw_only=True)
class UpdateBatchApi:
    blobs: ReplicatedBlobs
    downloads: DownloadPacer
    metrics: Metrics
    _batch_counts: Counter[str] = field(default_factory=Counter, init=False)

    def list_routes(self) -> list[Route]:
        return [Route("POST", UPDATE_BATCHES_PATH, self._send_updates, VERIFIER_ROLES)]

    async def _send_updates(self, request: web.Request, caller: Identity) -> web.StreamResponse:
        update_ids: list[str] = await read_object(request, _UpdateIds)
        if self._batch_counts[member_id := caller.member_id] >= MAX_BATCHES_PER_MEMBER:
            raise RefusalError(Reason.RATE_LIMITED, f"{member_id} is downloading {MAX_BATCHES_PER_MEMBER} batches")
        self._batch_counts[member_id] += 1
        try:
            response = await self.downloads.send_blob(request, member_id, lambda: self._encode_updates(update_ids))
        finally:
            self._batch_counts[member_id] -= 1
        self.metrics.sent_bytes.labels(BlobKind.UPDATE).inc(response.content_length or 0)
        return response

    async def _encode_updates(self, update_ids: list[str]) -> bytes:
        contents = await asyncio.to_thread(self.blobs.directory.read_blobs, BlobKind.UPDATE, update_ids)
        return encode_object({name: data for name, data in zip(update_ids, contents, strict=False) if data is not None})
