"""Runs the step on stored objects: for a replica, for a remote aggregator and for an audit."""

import asyncio
import dataclasses
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import TypeAlias

from volary.aggregation.kernels import Payload
from volary.aggregation.registry import RULES
from volary.aggregation.step import StepInput, StepResult, run_step
from volary.codec.layout import Layout
from volary.codec.slicing import get_slice_count
from volary.protocol.admission import list_required_updates
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Genesis, Manifest, Seal, VersionRecord
from volary.protocol.encoding import Buffer, compute_hash, decode_object, encode_object
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.protocol.messages import SealedBuffer
from volary.protocol.roster import decode_roster
from volary.protocol.storage import StepContext
from volary.protocol.update import UpdateHeader, decode_envelope, decode_pieces

BlobReader: TypeAlias = Callable[[BlobKind, Sequence[str]], Awaitable[Sequence[Buffer]]]
"""Returns the verified bytes of each named blob, in order."""
_FIRST_CONTINUED_RULE_VERSION = 7


class FalseEntryError(IntegrityError):
    """A buffer entry names another trainer or base version than the update's own header."""


async def compute_version(
    buffer: SealedBuffer, read_blobs: BlobReader, thread_count: int = 1, step_lock: asyncio.Lock | None = None
) -> StepResult:
    """Concurrent calls with one `step_lock` overlap only in their reads, since a step needs a model's memory."""
    seal = buffer.seal
    if seal.rule_version not in RULES:
        raise UnavailableError(f"the seal needs rule version {seal.rule_version}, this release has {list(RULES)}")
    (roster_data,) = await read_blobs(BlobKind.CHAIN, [seal.roster_hash])
    update_ids = list_required_updates(buffer, decode_roster(roster_data))
    updates = dict(zip(update_ids, map(decode_envelope, await read_blobs(BlobKind.UPDATE, update_ids)), strict=True))
    headers = {name: header for name, (header, _) in updates.items()}
    inputs = await create_step_input(buffer, headers, {}, read_blobs)
    payloads = {name: _read_payload(inputs.layout, header, body) for name, (header, body) in updates.items()}
    async with step_lock or asyncio.Lock():
        return await asyncio.to_thread(run_step, dataclasses.replace(inputs, payloads=payloads), thread_count)


def _read_payload(layout: Layout, header: UpdateHeader, body: Buffer) -> Payload:
    """Return b"", which is malformed, for a wrong number of pieces."""
    if not header.slice_root:
        return body
    pieces = decode_pieces(body)
    return dict(enumerate(pieces)) if len(pieces) == get_slice_count(layout) else b""


async def create_step_input(
    buffer: SealedBuffer, headers: Mapping[str, UpdateHeader], payloads: Mapping[str, Payload], read_blobs: BlobReader
) -> StepInput:
    """`headers` has exactly the IDs of `list_required_updates`. No update blob is read."""
    seal = buffer.seal
    parent_data, roster_data = await read_blobs(BlobKind.CHAIN, [buffer.parent_hash, seal.roster_hash])
    parent, roster = decode_object(parent_data, Manifest), decode_roster(roster_data)
    record_hash = (seal.rollback or parent).record_hash
    genesis_data, record_data = await read_blobs(BlobKind.CHAIN, [parent.genesis_hash, record_hash])
    _check_entries(buffer, headers)
    parent_record = decode_object(record_data, VersionRecord)
    return StepInput(
        layout=Layout(decode_object(genesis_data, Genesis).tensor_shapes),
        parent_hash=buffer.parent_hash,
        parent=parent,
        parent_record=parent_record,
        seal=seal,
        roster=roster,
        entries=buffer.entries,
        payloads=payloads,
        record_salt=_compute_record_salt(parent_record, headers),
        parent_delta=await _read_parent_delta(parent, seal, read_blobs) if headers else b"",
        rebased_versions={name: header.rebased_version for name, header in headers.items()},
    )


async def create_context_input(
    context: StepContext, headers: Mapping[str, UpdateHeader], payloads: Mapping[str, Payload]
) -> StepInput:
    async def read_blobs(kind: BlobKind, names: Sequence[str]) -> list[Buffer]:
        return [context.blobs[name] for name in names]

    return await create_step_input(context.buffer, headers, payloads, read_blobs)


def _compute_record_salt(parent_record: VersionRecord, headers: Mapping[str, UpdateHeader]) -> str:
    """Each header enters with a fixed list of fields, so that a new field changes no stored version's salt."""
    fields = {
        name: (
            header.trainer,
            header.sequence,
            header.base_version,
            header.payload_hash,
            header.nonce,
            header.rebased_version,
        )
        for name, header in headers.items()
    }
    return compute_hash(encode_object([parent_record.salt or "", fields]))


async def _read_parent_delta(parent: Manifest, seal: Seal, read_blobs: BlobReader) -> bytes:
    """Return b"" for version 0, a rollback and a parent whose rule version the rule of `seal` does not continue."""
    if parent.seal is None or parent.rollback or not parent.delta_size:
        return b""
    if not _FIRST_CONTINUED_RULE_VERSION <= parent.seal.rule_version <= seal.rule_version:
        return b""
    (delta,) = await read_blobs(BlobKind.DELTA, [parent.delta_hash or ""])
    return bytes(delta)


def _check_entries(buffer: SealedBuffer, headers: Mapping[str, UpdateHeader]) -> None:
    for entry in buffer.entries:
        header = headers.get(entry.update_id)
        if header is not None and (header.trainer, header.base_version) != (entry.trainer, entry.base_version):
            raise FalseEntryError(
                f"update {entry.update_id} is listed for {entry.trainer} with base_version {entry.base_version}, "
                f"but {header.trainer} sent it with base_version {header.base_version}"
            )
