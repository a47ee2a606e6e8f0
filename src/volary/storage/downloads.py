"""Deltas and snapshot chunks for members: fetched once from the replicas, and kept in memory as they are sent."""

import asyncio

from volary.client.store_client import StoreClient
from volary.codec.snapshot import compress_chunk
from volary.concurrency import cancel_tasks, retrieve_exception
from volary.protocol.blobs import BlobKind

MAX_CACHED_BYTES = 512 * 2**20
"""Two snapshots of a model with 50M parameters, and the deltas between them."""

_Key = tuple[BlobKind, str, bool]


class BlobCache:
    def __init__(self, client: StoreClient) -> None:
        self._client = client
        self._blobs: dict[_Key, bytes] = {}
        """The least recently used comes first."""
        self._size = 0
        self._fetches: dict[_Key, asyncio.Task[bytes]] = {}

    async def close(self) -> None:
        await cancel_tasks(self._fetches.values())

    async def read_blob(self, kind: BlobKind, name: str, is_compressed: bool) -> bytes:
        """Concurrent reads of one blob share the work."""
        if (key := (kind, name, is_compressed)) in self._blobs:
            return self._blobs.setdefault(key, self._blobs.pop(key))
        return await asyncio.shield(self._start_fetch(key))

    def prefetch_delta(self, name: str) -> None:
        """Every bank asks for a new version's delta one round trip after it has the head."""
        if (key := (BlobKind.DELTA, name, False)) not in self._blobs:
            self._start_fetch(key)

    def _start_fetch(self, key: _Key) -> asyncio.Task[bytes]:
        if key not in self._fetches:
            self._fetches[key] = asyncio.create_task(self._fetch_blob(*key))
            self._fetches[key].add_done_callback(lambda _: retrieve_exception(self._fetches.pop(key)))
        return self._fetches[key]

    async def _fetch_blob(self, kind: BlobKind, name: str, is_compressed: bool) -> bytes:
        data = await self._client.get_blob(kind, name)
        if is_compressed:
            data = await asyncio.to_thread(compress_chunk, data)
        self._blobs[kind, name, is_compressed] = data
        self._size += len(data)
        while self._size > MAX_CACHED_BYTES:
            self._size -= len(self._blobs.pop(next(iter(self._blobs))))
        return data
