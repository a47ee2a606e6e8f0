"""Brings a local copy of the model to a version, by the route that transfers the fewest bytes."""

import asyncio
import contextlib
import math
import threading
import weakref
from collections import Counter, deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple, TypeAlias

import numpy as np

from volary.client.heads import ForkError, VerifiedHead
from volary.client.store_client import StoreClient
from volary.client.undo_log import UndoLog
from volary.codec.layout import FloatArray, Layout
from volary.codec.snapshot import describe_snapshot, split_chunks
from volary.codec.sparse import apply_delta, decode_sparse
from volary.concurrency import cancel_tasks
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Genesis, Manifest, Rollback, Snapshot
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import InputError, IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.statements import ModelStatement
from volary.protocol.version_ranges import VersionRanges, subtract_ranges

FetchBlob: TypeAlias = Callable[[BlobKind, str, int], Awaitable[bytes]]
"""(kind, name, size) -> verified bytes."""
FetchCachedChunk: TypeAlias = Callable[[str, int], Awaitable[bytes | None]]
"""(name, size) -> the verified chunk, or None if no trainer of the bank has cached it or is downloading it."""
ProgressCallback: TypeAlias = Callable[[int, int], None]
"""Receives the transferred and the total byte count."""

REPLICA_LAG_SECONDS = 3.0
"""A replica may publish a version after another has. A request for a version above its head waits this long."""
CONCURRENT_FETCH_COUNT = 2
PREFETCH_COUNT = 8
"""Later blobs keep the link busy while packet loss delays the next one, which can take 30 s on a congested link."""
MIN_SEARCH_CHUNK_COUNT = 8
"""With fewer missing chunks, only the newest snapshot is considered."""

_MISSING_REASONS = frozenset({Reason.NOT_FOUND, Reason.NOT_RETAINED})
_MAX_OUTRUN_COUNT = 3


@dataclass(frozen=True, slots=True)
class Position:
    """A version of the chain, in the epoch in which it was verified."""

    epoch: int
    version: int
    hash: str


class ScaledDelta(NamedTuple):
    delta: bytes
    factor: float


NO_LOOKAHEAD = ScaledDelta(b"", 0.0)


def create_lookahead(manifest: Manifest, delta: bytes) -> ScaledDelta:
    """Return the offset from the version of `manifest` to the point at which trainers work."""
    return ScaledDelta(delta, manifest.lookahead) if manifest.lookahead else NO_LOOKAHEAD


class LocalModel:
    """A flat model. With `position` None it is no version, but its chunks may still match a snapshot's.

    One task changes it, holding `lock`; other threads hold `lock` to read it.
    """

    def __init__(self, genesis: Genesis, values: FloatArray | None = None, position: Position | None = None) -> None:
        self.genesis = genesis
        self.layout = Layout(genesis.tensor_shapes)
        self.values = np.zeros(self.layout.size, np.float32) if values is None else values
        self.position = position
        self.lookahead: ScaledDelta | None = None
        """Of `position`. None if it is unknown, since a snapshot or checkpoint holds no delta."""
        self.recent_deltas: list[bytes] | None = None
        """Set it to [] to record the deltas from then on. It becomes None above a quarter of the model's size."""
        self.on_version: Callable[[int, bytes | None], None] = lambda version, delta: None
        """Called after each new position, with the delta from the previous version or None."""
        self.lock = threading.Lock()
        self._undo_logs: weakref.WeakSet[UndoLog] = weakref.WeakSet()

    def create_undo_log(self) -> UndoLog:
        """The current values stay readable through the result, for as long as it is referenced."""
        with self.lock:
            self._undo_logs.add(log := UndoLog(self.values, self.lock))
            return log

    def close_undo_logs(self) -> None:
        for log in list(self._undo_logs):
            log.close()

    def prepare_change(self, delta: bytes | None = None) -> None:
        """Call it with the lock, before adding `delta` to the values, or with None before any other change."""
        if logs := [log for log in self._undo_logs if log.is_recording]:
            indices = None if delta is None else decode_sparse(self.layout, delta)[0]
            for log in logs:
                log.save_entries(indices)

    def write_chunk(self, index: int, data: bytes) -> None:
        with self.lock:
            self.prepare_change()
            self.position = self.recent_deltas = None
            split_chunks(self.values)[index][:] = data

    def advance_position(self, position: Position, delta: bytes, lookahead: ScaledDelta) -> None:
        with self.lock:
            self.prepare_change(delta)
            apply_delta(self.layout, self.values, delta)
            self.lookahead, self.position = lookahead, position
            if self.recent_deltas is not None:
                self.recent_deltas.append(delta)
                if sum(map(len, self.recent_deltas)) > self.values.nbytes // 4:
                    self.recent_deltas = None
        self.on_version(position.version, delta)

    def pass_lost_version(self, delta: bytes) -> None:
        """Apply a delta after which the values are no version: its number names no model, or chunks are missing."""
        with self.lock:
            self.position = self.recent_deltas = None
            self.prepare_change(delta)
            apply_delta(self.layout, self.values, delta)

    def set_position(self, position: Position, lookahead: ScaledDelta | None) -> None:
        """Record that the values are those of `position`."""
        with self.lock:
            self.lookahead, self.position = lookahead, position
        self.on_version(position.version, None)

    def apply_rollback(self, position: Position, rollback: Rollback) -> None:
        self.check_rollback(position, rollback)
        self.set_position(position, NO_LOOKAHEAD)

    def check_rollback(self, position: Position, rollback: Rollback) -> None:
        """Raise IntegrityError unless the values are those that `rollback` restores."""
        if describe_snapshot(rollback.version, self.values).model_hash != rollback.model_hash:
            raise IntegrityError(
                f"version {position.version} does not have the parameters of version {rollback.version}"
            )


@dataclass(frozen=True, slots=True)
class Route:
    """Missing chunks as (index, hash, size), the version that they complete, and the versions to apply after it."""

    chunks: list[tuple[int, str, int]]
    start: tuple[Position, Manifest] | None
    steps: list[tuple[Position, Manifest]]
    lost_versions: VersionRanges

    @property
    def delta_size(self) -> int:
        return sum(manifest.delta_size for _, manifest in self.steps)

    @property
    def size(self) -> int:
        return sum(size for _, _, size in self.chunks) + self.delta_size


class _ChainSegment:
    """The manifests that end at a signed head, extended backwards on demand. Each is verified by its child."""

    def __init__(self, client: StoreClient, head: VerifiedHead, known: Mapping[str, Manifest] | None = None) -> None:
        """`known` has manifests by their hashes."""
        self._client = client
        self._known = known or {}
        self._epoch = head.head.epoch
        self._first_version = head.head.version
        self._entries = [(Position(self._epoch, head.head.version, head.head.hash), head.manifest)]
        self._lock = asyncio.Lock()

    async def get_entries(self, first: int, last: int) -> list[tuple[Position, Manifest]]:
        async with self._lock:
            await self._extend_entries(first)
        return [entry for entry in self._entries if first <= entry[0].version <= last]

    async def fetch_snapshot(self, version: int) -> Snapshot:
        """Return a snapshot that is in this chain, and from which the parameters of `version` derive."""

        async def check_origin(statement: ModelStatement) -> None:
            (start, _), *steps = await self.get_entries(statement.version, self._entries[-1][0].version)
            if (start.version, start.hash) != (statement.version, statement.hash):
                raise IntegrityError(f"the snapshot of version {statement.version} is not in the chain of the head")
            steps = [entry for entry in steps if entry[0].version <= version]
            if _find_earlier_rollback(statement.version, _skip_undone_versions(steps)):
                raise IntegrityError(f"a rollback has undone the snapshot of version {statement.version}")

        try:
            return await self._client.get_snapshot(version, check_origin)
        except IntegrityError as error:
            if not isinstance(error, ForkError) and (await self._client.poll_head()).head.epoch > self._epoch:
                raise UnavailableError("a restore of the store began a new epoch during the download") from error
            raise

    async def _extend_entries(self, first: int) -> None:
        while first < self._first_version and (name := self._entries[0][1].parent or "") in self._known:
            if (parent := self._known[name]).version != self._first_version - 1:
                break
            self._entries.insert(0, (Position(self._epoch, parent.version, name), parent))
            self._first_version = parent.version
        if first < self._first_version:
            try:
                encoded = await self._client.get_manifests(first, self._first_version - 1, self._entries[0][1])
            except ForkError:
                if (epoch := (await self._client.poll_head()).head.epoch) > self._epoch:
                    raise UnavailableError(f"a restore of the store began epoch {epoch} during the download") from None
                raise
            manifests = [(compute_hash(data), decode_object(data, Manifest)) for data in encoded]
            self._entries[:0] = [(Position(self._epoch, item.version, name), item) for name, item in manifests]
            self._first_version = first


def _skip_undone_versions(entries: Sequence[tuple[Position, Manifest]]) -> list[tuple[Position, Manifest]]:
    """Return those of the consecutive `entries` from which the last one's parameters derive."""
    steps, max_version = [], math.inf
    for position, manifest in reversed(entries):
        if manifest.version <= max_version:
            steps.append((position, manifest))
            max_version = manifest.rollback.version if manifest.rollback else manifest.version
    return steps[::-1]


def _find_earlier_rollback(start_version: int, steps: Sequence[tuple[Position, Manifest]]) -> Rollback | None:
    """Return the rollback that makes `steps` begin before `start_version`, if there is one."""
    rollback = steps[0][1].rollback if steps else None
    return rollback if rollback and rollback.version < start_version else None


async def find_undoing_rollback(
    client: StoreClient, head: VerifiedHead, version: int
) -> tuple[Position, Rollback] | None:
    """Return the rollback, with its position, because of which the head's parameters do not derive from `version`."""
    if not head.response.oldest_version <= version < head.response.rollback_version:
        return None
    steps = _skip_undone_versions(await _ChainSegment(client, head).get_entries(version + 1, head.head.version))
    return (steps[0][0], rollback) if (rollback := _find_earlier_rollback(version, steps)) else None


async def plan_route(
    client: StoreClient,
    model: LocalModel,
    head: VerifiedHead,
    version: int,
    fetch_cached_chunk: FetchCachedChunk | None = None,
    known_manifests: Mapping[str, Manifest] | None = None,
) -> Route:
    """Return the cheapest route to `version`: deltas alone, or the missing chunks of a snapshot and later deltas.

    The chunks of a snapshot that another trainer of the bank is downloading count as free.
    """
    chain, routes = _ChainSegment(client, head, known_manifests), []
    lost_versions = subtract_ranges(head.response.lost_versions, [(version, version)])
    position, oldest_version = model.position, head.response.oldest_version
    if position is not None and oldest_version <= position.version < version:
        entries = await chain.get_entries(position.version + 1, version)
        is_ancestor, steps = entries[0][1].parent == position.hash, _skip_undone_versions(entries)
        if not is_ancestor and position.epoch == head.head.epoch:
            raise ForkError(f"version {position.version} with hash {position.hash} is not an ancestor of the head")
        if is_ancestor and not _find_earlier_rollback(position.version, steps):
            routes.append(Route([], None, steps, lost_versions))
            if routes[0].size <= model.values.nbytes or head.response.snapshot_version <= position.version:
                return routes[0]
    held = await asyncio.to_thread(describe_snapshot, 0, model.values)

    async def create_route(snapshot: Snapshot) -> Route:
        start, *steps = await chain.get_entries(snapshot.version, version)
        return Route(_list_missing_chunks(model, held, snapshot), start, _skip_undone_versions(steps), lost_versions)

    if version == 0:
        return await create_route(model.genesis.snapshot)
    snapshot_routes = [await create_route(snapshot := await chain.fetch_snapshot(version))]
    if position is None and oldest_version == 0 and snapshot.version > 0:
        routes.append(await create_route(model.genesis.snapshot))
    newest = snapshot_routes[0]
    if len(newest.chunks) >= MIN_SEARCH_CHUNK_COUNT:
        max_delta_size = newest.delta_size + (newest.size - newest.delta_size) // 2
        with contextlib.suppress(RefusalError):
            while snapshot.version > oldest_version:
                route = await create_route(snapshot := await chain.fetch_snapshot(snapshot.version - 1))
                if route.delta_size > max_delta_size or _find_earlier_rollback(snapshot.version, route.steps):
                    break
                snapshot_routes.append(route)
    best = min([*routes, *snapshot_routes], key=lambda route: route.size)
    if fetch_cached_chunk is None or len(snapshot_routes) == 1:
        return best
    return await _find_shared_route(snapshot_routes, best.size, fetch_cached_chunk) or best


async def _find_shared_route(routes: Sequence[Route], max_size: int, fetch_chunk: FetchCachedChunk) -> Route | None:
    """Return the first route with under `max_size` bytes of deltas whose first unique chunk the bank holds."""
    counts = Counter(chunk for route in routes for chunk in route.chunks)
    for route in routes:
        chunk = next((chunk for chunk in route.chunks if counts[chunk] == 1), None)
        if chunk is not None and route.delta_size < max_size and await fetch_chunk(*chunk[1:]) is not None:
            return route
    return None


def _list_missing_chunks(model: LocalModel, held: Snapshot, snapshot: Snapshot) -> list[tuple[int, str, int]]:
    chunks = zip(split_chunks(model.values), held.chunk_hashes, snapshot.chunk_hashes, strict=True)
    return [(index, name, len(chunk)) for index, (chunk, held_name, name) in enumerate(chunks) if name != held_name]


async def follow_route(model: LocalModel, route: Route, fetch_blob: FetchBlob) -> AsyncGenerator[int]:
    """Apply `route` to `model`. Yields the bytes transferred so far after each change; the model is then unlocked."""
    deltas = [(BlobKind.DELTA, manifest.delta_hash or "", manifest.delta_size) for _, manifest in route.steps]
    chunks = [(BlobKind.CHUNK, name, size) for _, name, size in route.chunks]
    transferred_size = 0
    async with contextlib.aclosing(_prefetch_blobs([*chunks, *deltas], fetch_blob)) as blobs:
        for index, _, size in route.chunks:
            await asyncio.to_thread(model.write_chunk, index, await anext(blobs))
            yield (transferred_size := transferred_size + size)
        if route.start is not None:
            await asyncio.to_thread(_apply_version, model, *route.start, None, route.lost_versions)
            yield transferred_size
        for position, manifest in route.steps:
            await asyncio.to_thread(_apply_version, model, position, manifest, await anext(blobs), route.lost_versions)
            yield (transferred_size := transferred_size + manifest.delta_size)


def _apply_version(
    model: LocalModel, position: Position, manifest: Manifest, delta: bytes | None, lost_versions: VersionRanges
) -> None:
    """`lost_versions` is one replica's hint. It only keeps a version from being announced, and skips no check."""
    if any(first <= position.version <= last for first, last in lost_versions):
        if manifest.rollback:
            model.check_rollback(position, manifest.rollback)
        model.pass_lost_version(b"" if delta is None or manifest.rollback else delta)
    elif manifest.rollback:
        model.apply_rollback(position, manifest.rollback)
    elif delta is None:
        model.set_position(position, None if manifest.lookahead else NO_LOOKAHEAD)
    else:
        model.advance_position(position, delta, create_lookahead(manifest, delta))


async def _prefetch_blobs(blobs: Sequence[tuple[BlobKind, str, int]], fetch_blob: FetchBlob) -> AsyncGenerator[bytes]:
    semaphore = asyncio.Semaphore(CONCURRENT_FETCH_COUNT)

    async def fetch_unless_empty(kind: BlobKind, name: str, size: int) -> bytes:
        async with semaphore:
            return await fetch_blob(kind, name, size) if size else b""

    tasks: deque[asyncio.Task[bytes]] = deque()
    try:
        for index in range(len(blobs)):
            for blob in blobs[index + len(tasks) : index + PREFETCH_COUNT]:
                tasks.append(asyncio.create_task(fetch_unless_empty(*blob)))
            yield await tasks[0]
            tasks.popleft()
    finally:
        await cancel_tasks(tasks)


class RollingDownload:
    """Downloads a model that takes longer than the store retains one snapshot.

    Deltas move the chunks that have arrived to each newer snapshot, from which the next chunk comes. It finishes if
    the link is faster than the deltas, and transfers no more than a route from the first snapshot.
    """

    def __init__(self, client: StoreClient, model: LocalModel, fetch_blob: FetchBlob, version: int | None) -> None:
        self._client = client
        self._model = model
        self._fetch_blob = fetch_blob
        self.version = version
        """The version of the chunks that have arrived. None unless a download is under way."""
        self._last_lag = math.inf

    async def download_part(self, head: VerifiedHead) -> Route | None:
        """Download deltas or one chunk. Return the route to `head` once no chunk is missing."""
        chain, version = _ChainSegment(self._client, head), head.head.version
        snapshot = await chain.fetch_snapshot(version)
        if self.version is not None and head.response.oldest_version <= self.version:
            if (lag := snapshot.version - self.version) < 0:
                raise UnavailableError(f"the newest snapshot is version {snapshot.version}, expected {self.version}")
            await self._apply_deltas(await chain.get_entries(self.version + 1, snapshot.version))
            if 0 < lag < self._last_lag:  # Still catching up.
                self.version, self._last_lag = snapshot.version, lag
                return None
        self.version, self._last_lag = snapshot.version, math.inf
        held = await asyncio.to_thread(describe_snapshot, 0, self._model.values)
        if chunks := _list_missing_chunks(self._model, held, snapshot):
            index, name, size = chunks[0]
            await asyncio.to_thread(self._model.write_chunk, index, await self._fetch_blob(BlobKind.CHUNK, name, size))
            return None
        start, *steps = await chain.get_entries(snapshot.version, head.head.version)
        self.version = None
        return Route(
            [], start, _skip_undone_versions(steps), subtract_ranges(head.response.lost_versions, [(version, version)])
        )

    async def _apply_deltas(self, entries: Sequence[tuple[Position, Manifest]]) -> None:
        """A rollback has no delta to apply. The chunks that it changed no longer match, so they are missing again."""
        manifests = [manifest for _, manifest in _skip_undone_versions(entries) if not manifest.rollback]
        deltas = [(BlobKind.DELTA, manifest.delta_hash or "", manifest.delta_size) for manifest in manifests]
        async with contextlib.aclosing(_prefetch_blobs(deltas, self._fetch_blob)) as blobs:
            for manifest in manifests:
                await asyncio.to_thread(self._model.pass_lost_version, await anext(blobs))
                self.version = manifest.version


async def fetch_ancestor(client: StoreClient, head: VerifiedHead, version: int) -> Manifest:
    """Return the manifest of `version`, verified by the hashes that lead from `head` to it."""
    [(_, manifest)] = await _ChainSegment(client, head).get_entries(version, version)
    return manifest


async def fetch_genesis(client: StoreClient, head: VerifiedHead | None = None) -> Genesis:
    """Return the genesis that the signed head names."""
    genesis_hash = (head or await client.poll_head()).manifest.genesis_hash
    return decode_object(await client.get_blob(BlobKind.CHAIN, genesis_hash), Genesis)


async def download_version(
    client: StoreClient,
    version: int | None = None,
    on_progress: ProgressCallback | None = None,
    earlier: LocalModel | None = None,
) -> tuple[Manifest, Genesis, FloatArray]:
    """Return the verified manifest and flat model of `version`, by default the head.

    If retention deletes the head's snapshot during the download, the result is a later head. Only the difference
    from `earlier` is downloaded, whose values are overwritten.
    """
    head, is_head_requested = await client.poll_head(), version is None
    version = head.head.version if version is None else version
    if version < 0:
        raise InputError(f"version is {version}, expected 0 or more")
    if version > head.head.version:
        head = await client.poll_head(version - 1, REPLICA_LAG_SECONDS)
    if version > head.head.version:
        raise RefusalError(Reason.NOT_FOUND, f"version {version} does not exist: the head is {head.head.version}")
    genesis = await fetch_genesis(client, head)
    model = earlier if earlier is not None and earlier.genesis == genesis else LocalModel(genesis)
    route = await plan_route(client, model, head, version)
    failed_starts = []
    while True:
        try:
            await _download_route(client, model, route, on_progress)
            break
        except RefusalError as error:
            if is_head_requested and error.reason in _MISSING_REASONS:
                oldest_version = (await client.poll_head()).response.oldest_version
                if route.start is not None and route.start[0].version < oldest_version:
                    route = await _download_moving_head(client, model, on_progress)
                    break
            if error.reason is not Reason.NOT_FOUND:
                raise
            # Retention may have replaced the snapshot during the download. Or its only holder became unreachable, and
            # another replica has built the same one since.
            failed_starts.append(route.start)
            client.replicas.demote_preferred()
            model.position = None
            route = await plan_route(client, model, head, version)
            if failed_starts.count(route.start) > 1:
                raise
    last = route.steps[-1] if route.steps else route.start
    assert last is not None
    return last[1], model.genesis, model.values


async def _download_moving_head(client: StoreClient, model: LocalModel, on_progress: ProgressCallback | None) -> Route:
    """Finish a download that retention has outrun, and return its last route."""
    transferred_size = failure_count = 0

    async def fetch_blob(kind: BlobKind, name: str, size: int) -> bytes:
        nonlocal transferred_size
        data = await client.get_blob(kind, name)
        if on_progress is not None and kind is BlobKind.CHUNK:
            on_progress(transferred_size := min(transferred_size + size, model.values.nbytes), model.values.nbytes)
        return data

    download = RollingDownload(client, model, fetch_blob, None)
    while failure_count < _MAX_OUTRUN_COUNT:
        head = await client.poll_head()
        failure_count += download.version is not None and download.version < head.response.oldest_version
        try:
            if (route := await download.download_part(head)) is not None:
                await _download_route(client, model, route, None)
                return route
        except RefusalError as error:
            if error.reason not in _MISSING_REASONS:
                raise
            failure_count += 1
    raise RefusalError(Reason.NOT_RETAINED, "versions expire faster than this link downloads them; pin a version")


async def _download_route(
    client: StoreClient, model: LocalModel, route: Route, on_progress: ProgressCallback | None
) -> None:
    total_size = route.size
    async with contextlib.aclosing(
        follow_route(model, route, lambda kind, name, _: client.get_blob(kind, name))
    ) as sizes:
        async for transferred_size in sizes:
            if on_progress is not None:
                on_progress(transferred_size, total_size)
