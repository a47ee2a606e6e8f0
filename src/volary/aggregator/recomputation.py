"""Recomputes a committed version from the objects that the store serves."""

import asyncio
import contextlib
import functools
from collections.abc import Sequence
from dataclasses import dataclass, field

from volary.aggregation.registry import RULES
from volary.aggregator.update_signatures import ForgedUpdateError, verify_update_signature
from volary.aggregator.worker import FalseEntryError, compute_version
from volary.client.download import download_version
from volary.client.store_client import StoreClient
from volary.codec.snapshot import describe_snapshot
from volary.concurrency import map_concurrently
from volary.protocol.blobs import MAX_UPDATE_BATCH_SIZE, BlobKind
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import InputError, IntegrityError, Reason, RefusalError
from volary.protocol.messages import SealedBuffer
from volary.protocol.update import BufferEntry

_DOWNLOADS_PER_REPLICA = 8
_MAX_UNLOCKED_COUNT = 2
_MIN_BATCHED_COUNT = 16
_MAX_BATCHED_UPDATE_SIZE = 256 * 1024
"""A larger update's bytes cost a replica more than its request."""


@dataclass
class SharedResources:
    """Of concurrent recomputations."""

    step_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    download_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    """One version's single downloads already use most of the connections that a replica allows a member."""
    buffer_bytes: int | None = None
    """Of the updates of the last downloaded version."""


async def read_remote_blobs(
    client: StoreClient, kind: BlobKind, names: Sequence[str], download_lock: asyncio.Lock | None = None
) -> list[bytes]:
    blobs = await client.get_sliced_updates(names) if kind is BlobKind.UPDATE else {}
    other_names = [name for name in names if name not in blobs]
    if kind is BlobKind.UPDATE and len(other_names) >= _MIN_BATCHED_COUNT:
        blobs |= await _read_small_updates(client, other_names)
        other_names = [name for name in other_names if name not in blobs]
    concurrency = _DOWNLOADS_PER_REPLICA * len(client.replicas.urls)
    async with download_lock if download_lock and len(other_names) > _MAX_UNLOCKED_COUNT else asyncio.Lock():
        other_blobs = await map_concurrently(functools.partial(client.get_blob, kind), other_names, concurrency)
    blobs.update(zip(other_names, other_blobs, strict=True))
    return [blobs[name] for name in names]


async def _read_small_updates(client: StoreClient, update_ids: Sequence[str]) -> dict[str, bytes]:
    """Return some of them, by ID. The first one stands for the size of all."""
    envelopes = {update_ids[0]: await client.get_blob(BlobKind.UPDATE, update_ids[0])}

    async def read_batch(start: int) -> None:
        envelopes.update(await client.get_update_batch(update_ids[start : start + MAX_UPDATE_BATCH_SIZE]))

    if len(envelopes[update_ids[0]]) <= _MAX_BATCHED_UPDATE_SIZE:
        with contextlib.suppress(RefusalError, IntegrityError):  # Release 0.8.0 has no batches.
            starts = range(1, len(update_ids), MAX_UPDATE_BATCH_SIZE)
            await map_concurrently(read_batch, starts, len(client.replicas.urls))
    return envelopes


def list_entries(record: VersionRecord) -> list[BufferEntry]:
    merged = [BufferEntry(update.update_id, update.trainer, update.base_version) for update in record.merged]
    return merged + [BufferEntry(update.update_id, update.trainer, update.base_version) for update in record.rejected]


async def find_mismatch(
    client: StoreClient, encoded_manifest: bytes, thread_count: int, resources: SharedResources | None = None
) -> str | None:
    """Return how the version differs from its recomputation, or None. Raises RefusalError like `recompute_manifest`."""
    manifest = decode_object(encoded_manifest, Manifest)
    if manifest.seal is None:
        return "it has no seal"
    try:
        recomputed = await recompute_manifest(client, manifest, thread_count, resources)
    except (FalseEntryError, ForgedUpdateError, InputError) as error:
        return str(error)
    if recomputed == encoded_manifest:
        return await find_rollback_mismatch(client, manifest)
    return f"recomputation gives hash {compute_hash(recomputed)}, the chain has {compute_hash(encoded_manifest)}"


async def find_rollback_mismatch(client: StoreClient, manifest: Manifest) -> str | None:
    """Return how a rollback differs from the version that it names, whose parameters count while it is retained."""
    if (rollback := manifest.rollback) is None:
        return None
    if not 0 <= rollback.version < manifest.version:
        return f"it restores version {rollback.version}, which is not an earlier one"
    if (await fetch_manifest(client, rollback.version)).record_hash != rollback.record_hash:
        return f"its rule state is not that of version {rollback.version}"
    try:
        *_, model = await download_version(client, rollback.version)
    except RefusalError as error:
        if error.reason is not Reason.NOT_RETAINED:
            raise
        return None
    if describe_snapshot(rollback.version, model).model_hash != rollback.model_hash:
        return f"its parameters are not those of version {rollback.version}"
    return None


async def fetch_manifest(client: StoreClient, version: int) -> Manifest:
    return decode_object(await fetch_encoded_manifest(client, version), Manifest)


async def fetch_encoded_manifest(client: StoreClient, version: int) -> bytes:
    for encoded in await client.get_manifests(version, version):
        return encoded
    raise RefusalError(Reason.NOT_RETAINED, f"a restore of the store skipped the number {version}")


async def recompute_manifest(
    client: StoreClient, manifest: Manifest, thread_count: int = 4, resources: SharedResources | None = None
) -> bytes:
    """Raise RefusalError `not_retained` if an input is deleted, or this release lacks the rule's version."""
    seal, shared = manifest.seal, resources or SharedResources()
    if seal is None or manifest.parent is None:
        raise IntegrityError(f"version {manifest.version} has no seal or no parent")
    if seal.rule_version not in RULES:
        message = f"the seal names rule version {seal.rule_version}, and this release has {list(RULES)}"
        raise RefusalError(Reason.NOT_RETAINED, message)

    async def read_blobs(kind: BlobKind, names: Sequence[str]) -> list[bytes]:
        try:
            blobs = await read_remote_blobs(client, kind, names, shared.download_lock)
            if kind is BlobKind.UPDATE and names:
                shared.buffer_bytes = sum(map(len, blobs))
                for update_id, envelope in zip(names, blobs, strict=True):
                    await verify_update_signature(client, seal, update_id, envelope)
            return blobs
        except RefusalError as error:
            if kind is not BlobKind.CHAIN and error.reason is Reason.NOT_FOUND:
                description = "every payload" if kind is BlobKind.UPDATE else "the parent's delta"
                raise RefusalError(Reason.NOT_RETAINED, f"the store no longer has {description}") from error
            raise

    record = decode_object(await client.get_blob(BlobKind.CHAIN, manifest.record_hash), VersionRecord)
    buffer = SealedBuffer(manifest.parent, seal, tuple(list_entries(record)))
    return (await compute_version(buffer, read_blobs, thread_count, shared.step_lock)).manifest
