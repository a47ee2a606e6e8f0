"""Runs the step on stored objects: for a replica, for a remote aggregator and for an audit."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeAlias

from volary.aggregation.step import RULE_VERSION, StepInput, StepResult, run_step
from volary.codec.layout import Layout
from volary.protocol.admission import list_required_updates
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Genesis, Manifest, VersionRecord
from volary.protocol.encoding import Buffer, decode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import SealedBuffer
from volary.protocol.roster import decode_roster
from volary.protocol.update import decode_envelope

BlobReader: TypeAlias = Callable[[BlobKind, Sequence[str]], Awaitable[Sequence[Buffer]]]
"""Returns the verified bytes of each named blob, in order."""


async def compute_version(buffer: SealedBuffer, read_blobs: BlobReader, thread_count: int = 1) -> StepResult:
    seal = buffer.seal
    if seal.rule_version != RULE_VERSION:
        raise UnavailableError(f"the seal needs rule version {seal.rule_version}, this release has {RULE_VERSION}")
    parent_data, roster_data = await read_blobs(BlobKind.CHAIN, [buffer.parent_hash, seal.roster_hash])
    parent, roster = decode_object(parent_data, Manifest), decode_roster(roster_data)
    genesis_data, record_data = await read_blobs(BlobKind.CHAIN, [parent.genesis_hash, parent.record_hash])
    update_ids = list_required_updates(buffer, roster)
    envelopes = await read_blobs(BlobKind.UPDATE, update_ids)
    inputs = StepInput(
        layout=Layout(decode_object(genesis_data, Genesis).tensor_shapes),
        parent_hash=buffer.parent_hash,
        parent=parent,
        parent_record=decode_object(record_data, VersionRecord),
        seal=seal,
        roster=roster,
        entries=buffer.entries,
        payloads={name: decode_envelope(envelope)[1] for name, envelope in zip(update_ids, envelopes, strict=True)},
    )
    return await asyncio.to_thread(run_step, inputs, thread_count)
