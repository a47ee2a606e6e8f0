"""The step: a pure, total and bit-exact function from a sealed buffer to the next version."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from volary.codec.layout import Layout
from volary.codec.sparse import decode_sparse, encode_delta, validate_payload
from volary.protocol.admission import get_rejection_reason
from volary.protocol.chain import Manifest, MergedUpdate, RejectedUpdate, Seal, VersionRecord
from volary.protocol.encoding import Buffer, compute_hash, encode_object
from volary.protocol.errors import RefusalError
from volary.protocol.roster import Roster
from volary.protocol.update import BufferEntry

RULE_VERSION = 1
RULE_NAMES = ("default", "unfiltered", "mean", "multi_krum", "trimmed_mean", "centered_clipping")


@dataclass(frozen=True)
class StepInput:
    layout: Layout
    parent_hash: str
    parent: Manifest
    parent_record: VersionRecord
    seal: Seal
    roster: Roster
    entries: Sequence[BufferEntry]
    payloads: Mapping[str, Buffer]
    """By update ID. Stale, revoked and unavailable updates need none."""


@dataclass(frozen=True)
class StepResult:
    """Canonical bytes of the three objects of a version."""

    manifest: bytes
    record: bytes
    delta: bytes


def run_step(inputs: StepInput, thread_count: int = 1) -> StepResult:
    """Return the version that follows `inputs.parent`. The bytes do not depend on `thread_count` or entry order."""
    merged, rejected = [], []
    total = np.zeros(inputs.layout.size)
    for entry in sorted(inputs.entries, key=lambda entry: (entry.trainer, entry.update_id)):
        if reason := _find_inadmissibility(inputs, entry):
            rejected.append(RejectedUpdate(entry.update_id, entry.trainer, entry.base_version, reason))
            continue
        indices, values = decode_sparse(inputs.layout, inputs.payloads[entry.update_id])
        total[indices] += values
        merged.append(MergedUpdate(entry.update_id, entry.trainer, entry.base_version, 1.0))
    mean = (total / max(len(merged), 1)).astype(np.float32)
    delta = encode_delta(inputs.layout, mean, inputs.seal.delta_byte_budget)
    record = encode_object(VersionRecord(tuple(merged), tuple(rejected)))
    manifest = Manifest(
        version=inputs.seal.version,
        parent=inputs.parent_hash,
        genesis_hash=inputs.parent.genesis_hash,
        record_hash=compute_hash(record),
        seal=inputs.seal,
        delta_hash=compute_hash(delta),
        delta_size=len(delta),
    )
    return StepResult(encode_object(manifest), record, delta)


def _find_inadmissibility(inputs: StepInput, entry: BufferEntry) -> str | None:
    if reason := get_rejection_reason(entry, inputs.parent.version, inputs.seal.max_staleness, inputs.roster):
        return reason
    if entry.update_id in inputs.seal.unavailable_ids:
        return "payload_unavailable"
    try:
        validate_payload(inputs.layout, inputs.payloads[entry.update_id])
    except RefusalError:
        return "payload_malformed"
    return None
