"""Blobs across the replicas: a write returns once a majority has fsynced it, and a read repairs the local copy."""

import asyncio
import contextlib
import errno
import functools
import math
import random
import time
from collections.abc import Awaitable, Callable, Collection, Iterable, Sequence
from typing import Annotated

import msgspec

from volary.concurrency import Batcher, cancel_tasks, map_concurrently, retrieve_exception
from volary.identity.signatures import SignatureError
from volary.protocol.blobs import BlobKind, verify_blob
from volary.protocol.encoding import Hash, decode_object, encode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.store.blobs.directory import Blob, BlobDirectory
from volary.store.ledger.membership import Membership
from volary.store.peers.calls import Peers
from volary.store.peers.limits import BATCH_LIMITS, BLOB_LIMITS, MESSAGE_LIMITS, DeadlineError, find_first_result
from volary.store.shards.nodes import StorageNodes

MAX_SEARCH_COUNT = 8192

_MAX_NAMES_PER_REQUEST = 1024
_TARGET_REQUEST_SECONDS = 6.0
"""Sets the size of a batch. It is far above the latency of an overloaded peer, or the batches would never grow."""
_MAX_BATCH_GROWTH = 4
_VERIFICATION_SLICE_SECONDS = 0.002
_SINGLE_FETCH_COUNT = 32
"""Blobs that are requested singly, after which batches are tried again if any of them has arrived."""
_BATCH_PENALTY_SECONDS = 300.0
"""A peer that has held a batch until its deadline receives no other for this long."""
_MAX_APPEND_BYTES = 8 * 2**20
_CACHED_DELTA_COUNT = 4
"""Every bank asks for the newest deltas."""

_Batch = Annotated[list[bytes | None], msgspec.Meta(max_length=_MAX_NAMES_PER_REQUEST)]


class SearchResult(msgspec.Struct, frozen=True):
    """The updates that a replica cannot deliver."""

    absent_ids: frozenset[Hash] = frozenset()
    unreadable_ids: frozenset[Hash] = frozenset()
    """A file that it cannot read may hold them."""
    is_supported: bool = True
    """False for a replica of release 0.8.0, which has no search and may hold any update."""

    def is_held(self, update_id: str) -> bool:
        return update_id not in self.absent_ids and update_id not in self.unreadable_ids


class BlobMissingError(UnavailableError):
    """A majority of the replicas answered that they lack the blob, and no reachable replica has it."""


class BlobDestroyedError(BlobMissingError):
    """Every replica and storage node answered that it lacks the blob, and has no unreadable file that may hold it."""


class BlobUnreadableError(BlobMissingError):
    """A local file or a storage node that cannot be read, perhaps temporarily, may hold the blob."""


class BlobOnNodesError(BlobUnreadableError):
    """Every replica answered that it lacks the update, so only unreachable storage nodes may hold it."""


class ReplicatedBlobs:
    def __init__(
        self,
        member_id: str,
        directory: BlobDirectory,
        membership: Membership,
        peers: Peers,
        verify_origin: Callable[[Blob], None],
        storage: StorageNodes,
    ) -> None:
        """`verify_origin` raises SignatureError for an update that its trainer has not signed."""
        self._verify_origin = verify_origin
        self.directory = directory
        self.storage = storage
        self._member_id = member_id
        self._membership = membership
        self._peers = peers
        self._file_writes = Batcher(self._write_batch, concurrency=8, max_batch_size=1)
        self._log_writes = Batcher(
            self._write_batch, concurrency=1, max_batch_size=_MAX_APPEND_BYTES, get_size=lambda blob: len(blob.data)
        )
        self._reads: dict[tuple[BlobKind, str], asyncio.Task[bytes]] = {}
        self._cached_deltas: dict[str, bytes] = {}
        self._penalty_end_times: dict[str, float] = {}

    async def close(self) -> None:
        await cancel_tasks(self._reads.values())
        await self._file_writes.close()
        await self._log_writes.close()

    def verify_peer_blob(self, blob: Blob) -> None:
        """Raise IntegrityError unless `blob` may be stored. No other check precedes the step's use of an update."""
        verify_blob(blob.kind, blob.name, blob.data)
        self.verify_origin(blob)

    def verify_origin(self, blob: Blob) -> None:
        """The part of `verify_peer_blob` that is not thread-safe."""
        if blob.kind is BlobKind.UPDATE:
            self._verify_origin(blob)

    def _enqueue_write(self, blob: Blob) -> asyncio.Future[bool]:
        return (self._log_writes if blob.kind is BlobKind.UPDATE else self._file_writes).enqueue(blob)

    async def _write_batch(self, blobs: list[Blob]) -> list[bool]:
        try:
            await asyncio.to_thread(self.directory.write_blobs, blobs)
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
                raise
            return [False] * len(blobs)
        return [True] * len(blobs)

    async def store_locally(self, *blobs: Blob) -> None:
        if not all(await asyncio.gather(*map(self._enqueue_write, blobs))):
            raise RefusalError(Reason.DISK_FULL, f"{self._member_id} has no space left for blobs")

    async def store_on_majority(self, blob: Blob) -> None:
        """Wait for as long as the writes make progress. Those to the remaining replicas continue after the return."""
        required_count = self._membership.majority_size
        writes = {write for peer in self._peers.list_peers() if (write := self._peers.push_blob(peer, blob))}
        if self._member_id in self._membership.replicas:
            writes.add(self._enqueue_write(blob))
        stored_count = 0
        while stored_count < required_count:
            if stored_count + len(writes) < required_count:
                raise UnavailableError(f"{stored_count} replicas stored {blob.kind} {blob.name}, {required_count} must")
            done, writes = await asyncio.wait(writes, return_when=asyncio.FIRST_COMPLETED)
            stored_count += sum(write.result() for write in done)

    async def read_locally(self, kind: BlobKind, name: str) -> bytes | None:
        return await asyncio.to_thread(self.directory.read_blob, kind, name)

    async def read_blob(self, kind: BlobKind, name: str) -> bytes:
        """Return verified bytes from this replica or any other. Concurrent reads of one blob share the work."""
        if kind is BlobKind.DELTA and name in self._cached_deltas:
            return self._cached_deltas[name]
        key = (kind, name)
        if key not in self._reads:
            self._reads[key] = asyncio.create_task(self._read_or_fetch(kind, name))
            self._reads[key].add_done_callback(lambda _: retrieve_exception(self._reads.pop(key)))
        return await asyncio.shield(self._reads[key])

    async def read_without_storing(self, kind: BlobKind, name: str) -> bytes:
        data = await self.read_locally(kind, name)
        return await self._fetch_from_peers(kind, name) if data is None else data

    async def repair_blobs(self, kind: BlobKind, names: Iterable[str]) -> None:
        """Fetch each blob that has no local file. Raise UnavailableError, after trying all, if any is unobtainable."""
        for error in (await self.fetch_missing(kind, names)).values():
            raise error

    async def fetch_missing(self, kind: BlobKind, names: Iterable[str]) -> dict[str, UnavailableError]:
        """Fetch and store each blob that this replica lacks. Return the errors by name."""
        missing_names = await self.select_missing(kind, names)
        errors: dict[str, UnavailableError] = {}
        if not missing_names:
            return errors

        async def fetch_blob(name: str) -> None:
            try:
                await self.store_locally(Blob(kind, name, memoryview(await self._fetch_from_peers(kind, name))))
            except UnavailableError as error:
                errors[name] = error

        # An outage of the peers leaves thousands of blobs, which are too slow to fetch singly once it has ended.
        may_fetch_batches = True
        while missing_names:
            if may_fetch_batches:
                missing_names = await self.fetch_in_batches(kind, missing_names)
            single_names = [missing_names.pop() for _ in range(min(len(missing_names), _SINGLE_FETCH_COUNT))]
            await map_concurrently(fetch_blob, single_names, concurrency=4)
            may_fetch_batches = any(name not in errors for name in single_names)
        return errors

    async def fetch_in_batches(self, kind: BlobKind, missing_names: set[str]) -> set[str]:
        """Request batches until a round stores nothing. Return the names that are still missing."""
        previous_names: set[str] = set()
        while missing_names and missing_names != previous_names:
            fetch_batches = functools.partial(self._fetch_batches, kind=kind, names=list(missing_names))
            await map_concurrently(fetch_batches, self._peers.list_reachable_peers())
            previous_names, missing_names = missing_names, await self.select_missing(kind, missing_names)
        return missing_names

    async def _fetch_batches(self, peer: str, kind: BlobKind, names: list[str]) -> None:
        """Take names from the end of `names`, which the peers share, until none remains or `peer` fails."""
        if time.monotonic() < self._penalty_end_times.get(peer, 0.0):
            return
        batch_size = 1
        while batch := names[-batch_size:]:
            del names[-batch_size:]
            start_time = time.monotonic()
            try:
                body = await self._peers.fetch_resource(
                    peer, f"/v1/peer/reads/{kind}", BATCH_LIMITS, encode_object(batch)
                )
                seconds = time.monotonic() - start_time
                contents: list[bytes | None] = decode_object(body or b"", _Batch)
                received = list(zip(batch, contents, strict=False))
                blobs = [Blob(kind, name, memoryview(data)) for name, data in received if data is not None]
                await self._verify_batch(blobs)
            except (UnavailableError, IntegrityError) as error:
                if isinstance(error, DeadlineError):
                    self._penalty_end_times[peer] = time.monotonic() + _BATCH_PENALTY_SECONDS
                names += batch
                return
            names += batch[len(received) :]
            await self.store_locally(*blobs)
            if not blobs:
                return
            factor = _TARGET_REQUEST_SECONDS / max(seconds, _TARGET_REQUEST_SECONDS / _MAX_BATCH_GROWTH)
            batch_size = min(math.ceil(factor * len(received)), _MAX_NAMES_PER_REQUEST)

    async def _verify_batch(self, blobs: list[Blob]) -> None:
        """A whole batch would occupy the event loop for up to half a second."""
        start_time = time.thread_time()
        for blob in blobs:
            self.verify_peer_blob(blob)
            if time.thread_time() - start_time > _VERIFICATION_SLICE_SECONDS:
                await asyncio.sleep(0)
                start_time = time.thread_time()

    async def select_missing(self, kind: BlobKind, names: Iterable[str]) -> set[str]:
        return await asyncio.to_thread(self.directory.select_missing, kind, names)

    async def list_local_names(self, kind: BlobKind) -> set[str]:
        return await asyncio.to_thread(self.directory.list_names, kind)

    async def list_file_names(self, kind: BlobKind) -> set[str]:
        return await asyncio.to_thread(self.directory.list_file_names, kind)

    async def check_absent(self, kind: BlobKind, name: str) -> None:
        """Raise BlobUnreadableError if a local file may hold the blob, although a read did not return it."""
        if not await asyncio.to_thread(self.directory.is_absent, kind, name):
            raise BlobUnreadableError(f"{kind} blob {name} may be in a file that {self._member_id} could not read")

    async def delete_locally(self, kind: BlobKind, names: Iterable[str]) -> None:
        await asyncio.to_thread(self.directory.delete_blobs, kind, names)

    async def _read_or_fetch(self, kind: BlobKind, name: str) -> bytes:
        data = await self.read_locally(kind, name)
        if data is None:
            data = await self._fetch_from_peers(kind, name)
            await self._enqueue_write(Blob(kind, name, memoryview(data)))
        if kind is BlobKind.DELTA:
            self._cached_deltas = dict([*self._cached_deltas.items(), (name, data)][-_CACHED_DELTA_COUNT:])
        return data

    async def _fetch_from_peers(self, kind: BlobKind, name: str) -> bytes:
        if kind is BlobKind.UPDATE and (envelope := await self.storage.fetch_envelope(name, True)) is not None:
            return envelope
        peers = self._peers.list_reachable_peers()
        missing_count = 1

        async def ask_peer(peer: str) -> bytes | None:
            nonlocal missing_count
            with contextlib.suppress(UnavailableError, IntegrityError):
                data = await self._peers.fetch_resource(peer, f"/v1/peer/blobs/{kind}/{name}", BLOB_LIMITS)
                if data is not None:
                    with contextlib.suppress(SignatureError):  # A forged update counts as a missing one.
                        self.verify_peer_blob(Blob(kind, name, memoryview(data)))
                        return data
                missing_count += 1
            return None

        if (data := await find_first_result(ask_peer, random.sample(peers, len(peers)))) is not None:
            return data
        if kind is BlobKind.UPDATE and (envelope := await self.storage.fetch_envelope(name)) is not None:
            return envelope
        is_destroyed = missing_count > len(self._peers.list_peers())
        is_absent_on_nodes = is_destroyed and (kind is not BlobKind.UPDATE or await self.storage.select_absent([name]))
        raise await self._create_missing_error(kind, name, missing_count, bool(is_absent_on_nodes))

    async def _create_missing_error(
        self, kind: BlobKind, name: str, missing_count: int, is_absent_on_nodes: bool
    ) -> UnavailableError:
        """`missing_count` replicas lack the blob, including this one."""
        is_destroyed = missing_count > len(self._peers.list_peers())
        if is_destroyed and is_absent_on_nodes:
            try:
                await self.check_absent(kind, name)
            except BlobUnreadableError as error:
                return error
            return BlobDestroyedError(f"no replica holds {kind} blob {name}")
        if kind is BlobKind.UPDATE and missing_count >= self._membership.majority_size and self.storage.may_hold(name):
            error_type: type[UnavailableError] = BlobUnreadableError
            if is_destroyed and await asyncio.to_thread(self.directory.is_absent, kind, name):
                error_type = BlobOnNodesError
            return error_type(f"update {name} may be on storage nodes that {self._member_id} cannot reach")
        error_type = BlobMissingError if missing_count >= self._membership.majority_size else UnavailableError
        return error_type(f"no reachable replica holds {kind} blob {name}")

    async def find_missing_updates(self, update_ids: Sequence[str]) -> dict[str, UnavailableError]:
        """Return the error of `read_blob` for each of `update_ids` that no reachable replica or storage node has.

        This replica lacks them. Each peer gets one request per MAX_SEARCH_COUNT updates, instead of one per update.
        """
        names = list(self.storage.holdings.find_sourceless_slices(update_ids, self.storage.reachable_ids))
        missing_counts = dict.fromkeys(names, 1)
        for result in await self.search_peers(names):
            missing_counts = {
                name: count + (name in result.absent_ids)
                for name, count in missing_counts.items()
                if not result.is_held(name)
            }
        absent_ids = await self.storage.select_absent(missing_counts) if missing_counts else set()

        def create_error(name: str) -> Awaitable[UnavailableError]:
            return self._create_missing_error(BlobKind.UPDATE, name, missing_counts[name], name in absent_ids)

        return dict(zip(missing_counts, await map_concurrently(create_error, missing_counts), strict=True))

    async def search_peers(self, update_ids: Sequence[str]) -> list[SearchResult]:
        """Return the result of each peer that answers."""

        async def search_peer(peer: str) -> SearchResult | None:
            result = SearchResult()
            for start in range(0, len(update_ids), MAX_SEARCH_COUNT):
                request = encode_object(update_ids[start : start + MAX_SEARCH_COUNT])
                try:
                    body = await self._peers.fetch_resource(peer, "/v1/peer/searches", MESSAGE_LIMITS, request)
                    if body is None:
                        return SearchResult(is_supported=False)
                    part = decode_object(body, SearchResult)
                except (UnavailableError, IntegrityError):
                    return None
                result = SearchResult(result.absent_ids | part.absent_ids, result.unreadable_ids | part.unreadable_ids)
            return result

        return list(filter(None, await map_concurrently(search_peer, self._peers.list_reachable_peers())))

    def count_replicas(self) -> int:
        return len(self._membership.replicas)

    def search_locally(self, update_ids: Iterable[str]) -> SearchResult:
        payloads = self.directory.payloads
        absent_ids = frozenset(filter(payloads.is_absent, missing_ids := payloads.select_missing(update_ids)))
        return SearchResult(absent_ids, frozenset(missing_ids - absent_ids))

    def list_assembling_peers(self, update_ids: Collection[str]) -> list[str]:
        """Return the peers that reach a storage node which this replica cannot.

        A route may pass heartbeats and no slices. While reads fail, any peer that fetches nothing itself counts too.
        """
        node_ids = self.storage.inventories.select_nodes("unreachable")
        is_route_failing = self.storage.has_failing_reads and bool(self.storage.select_readable(update_ids))
        if not (node_ids or is_route_failing):
            return []
        return [
            peer
            for peer in self._peers.list_reachable_peers()
            if node_ids.difference((health := self._peers.get_health(peer)).unreachable_storage_ids)
            or (is_route_failing and not health.is_fetching_payloads)
        ]

    async def fetch_assembled_update(self, update_id: str) -> bool:
        """Have a peer assemble the update from the storage nodes, and store it. Return whether one did."""

        async def ask_peer(peer: str) -> Blob | None:
            with contextlib.suppress(UnavailableError, IntegrityError):
                if data := await self._peers.fetch_resource(peer, f"/v1/peer/assemblies/{update_id}", BLOB_LIMITS):
                    self.verify_peer_blob(blob := Blob(BlobKind.UPDATE, update_id, memoryview(data)))
                    return blob
            return None

        peers = self.list_assembling_peers([update_id])
        if (blob := await find_first_result(ask_peer, random.sample(peers, len(peers)))) is not None:
            await self.store_locally(blob)
        return blob is not None
