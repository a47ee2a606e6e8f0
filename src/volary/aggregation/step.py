"""The step: a pure, total and bit-exact function from a sealed buffer to the next version."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.aggregation.exchange import Exchange
from volary.aggregation.interface import Rule, RuleInput, RuleOutput, SlicedRule
from volary.aggregation.kernels import Payload, UpdateBatch
from volary.aggregation.registry import get_rule
from volary.aggregation.shard import Shard
from volary.codec.layout import Layout
from volary.codec.slicing import get_slice_count, join_pieces
from volary.codec.sparse import count_entries
from volary.protocol.admission import get_sealed_rejection_reason
from volary.protocol.chain import Manifest, MergedUpdate, RejectedUpdate, Seal, VersionRecord, encode_rollback_delta
from volary.protocol.encoding import Buffer, compute_hash, encode_object
from volary.protocol.errors import InputError, Reason, RefusalError
from volary.protocol.roster import Role, Roster
from volary.protocol.update import BufferEntry

FIRST_CONDENSED_RULE_VERSION = 9


@dataclass(frozen=True)
class StepInput:
    layout: Layout
    parent_hash: str
    parent: Manifest
    parent_record: VersionRecord
    seal: Seal
    roster: Roster
    entries: Sequence[BufferEntry]
    """At most one per trainer."""
    payloads: Mapping[str, Payload]
    """By update ID. Stale, revoked and unavailable updates need none."""
    record_salt: str | msgspec.UnsetType = msgspec.UNSET
    parent_delta: bytes = b""
    rebased_versions: Mapping[str, int] = field(default_factory=dict)
    """`UpdateHeader.rebased_version` by update ID."""


@dataclass(frozen=True)
class StepResult:
    """Canonical bytes of the three objects of a version."""

    manifest: bytes
    record: bytes
    delta: bytes


def is_sliced(seal: Seal) -> bool:
    """Return whether the step of `seal` takes an exchange. Raise InputError if this release lacks its rule."""
    return isinstance(get_rule(seal.rule, seal.rule_version), SlicedRule)


def run_step(
    inputs: StepInput, thread_count: int = 1, rule: Rule | None = None, exchange: Exchange | None = None
) -> StepResult:
    """Return the version that follows `inputs.parent`. The bytes do not depend on `thread_count` or entry order.

    `rule` replaces the rule that the seal names, for experiments. Raise InputError if this release lacks that rule.
    With `exchange`, this call reads only the slices that it holds. Every participant gets the same bytes as one call
    without it.
    """
    entries = sorted(inputs.entries, key=lambda entry: (entry.trainer, entry.update_id))
    reasons = {
        entry: reason for entry in entries if (reason := get_sealed_rejection_reason(entry, inputs.seal, inputs.roster))
    }
    rule = rule or get_rule(inputs.seal.rule, inputs.seal.rule_version)
    candidates, batch = _read_payloads(inputs, entries, reasons, _create_shard(inputs, rule, thread_count, exchange))
    output = _apply_rule(inputs, rule, candidates, batch)
    reasons |= {candidates[index]: reason for index, reason in output.rejection_reasons.items()}
    outcomes = _create_record(entries, candidates, reasons, output)
    record = encode_object(msgspec.structs.replace(outcomes, salt=inputs.record_salt))
    manifest = Manifest(
        version=inputs.seal.version,
        parent=inputs.parent_hash,
        genesis_hash=inputs.parent.genesis_hash,
        record_hash=compute_hash(record),
        seal=inputs.seal,
        delta_hash=compute_hash(output.delta),
        delta_size=len(output.delta),
        lookahead=float(output.lookahead) or msgspec.UNSET,
    )
    return StepResult(encode_object(manifest), record, output.delta)


def _create_shard(inputs: StepInput, rule: Rule, thread_count: int, exchange: Exchange | None) -> Shard:
    if isinstance(rule, SlicedRule):
        is_condensed = inputs.seal.rule_version >= FIRST_CONDENSED_RULE_VERSION
        return Shard(inputs.layout, get_slice_count(inputs.layout), exchange, thread_count, is_condensed)
    if exchange is not None:
        raise InputError(f"rule {inputs.seal.rule!r} at rule_version {inputs.seal.rule_version} takes no exchange")
    return Shard(inputs.layout, thread_count=thread_count)


def _read_payloads(
    inputs: StepInput, entries: Sequence[BufferEntry], reasons: dict[BufferEntry, str], shard: Shard
) -> tuple[list[BufferEntry], UpdateBatch]:
    """Add the malformed and the empty updates to `reasons`. Return the entries without a reason, and their batch."""
    candidates = [entry for entry in entries if entry not in reasons]
    payloads = [inputs.payloads[entry.update_id] for entry in candidates]
    if shard.slice_count != get_slice_count(inputs.layout):
        payloads = [_join_payload(inputs.layout, payload) for payload in payloads]
    batch = UpdateBatch(inputs.layout, payloads, shard=shard)
    is_empty = _find_empty_updates(batch)
    for index in np.flatnonzero(is_empty):
        reasons[candidates[index]] = "empty" if batch.is_valid[index] else Reason.PAYLOAD_MALFORMED.value
    if is_empty.any():
        batch.retain_updates(np.flatnonzero(~is_empty))
    return [entry for entry in candidates if entry not in reasons], batch


def _join_payload(layout: Layout, payload: Payload) -> Buffer:
    """Return b"", which is malformed, if no payload splits into the given pieces."""
    if not isinstance(payload, Mapping):
        return payload
    try:
        return join_pieces(layout, [payload[index] for index in range(get_slice_count(layout))])
    except RefusalError:
        return b""


def _find_empty_updates(batch: UpdateBatch) -> NDArray[np.bool_]:
    """Entries in state tensors count only if no update has any other, since they add nothing to a norm."""
    counts = batch.statistics.entry_counts * batch.is_valid[:, None]
    trained_counts = counts[:, ~batch.layout.is_state]
    return np.asarray((trained_counts if trained_counts.any() else counts).sum(axis=1) == 0)


def _apply_rule(inputs: StepInput, rule: Rule, entries: Sequence[BufferEntry], batch: UpdateBatch) -> RuleOutput:
    if not entries:
        delta = encode_rollback_delta(inputs.seal.version) if inputs.seal.rollback else b""
        return RuleOutput(delta, np.zeros(0), inputs.parent_record.rule_state)
    base_versions = np.array([entry.base_version for entry in entries], np.float64)
    rebased_versions = np.array(
        [inputs.rebased_versions.get(entry.update_id, entry.base_version) for entry in entries], np.float64
    )
    parent_delta = _read_parent_delta(inputs)
    if isinstance(rule, SlicedRule):
        batch.compact_shard(parent_delta)
    rebased_count = int((rebased_versions >= base_versions).sum())
    rule_input = RuleInput(
        batch=batch,
        trainers=[entry.trainer for entry in entries],
        staleness=inputs.parent.version - np.clip(rebased_versions, base_versions, inputs.parent.version),
        seal=inputs.seal,
        roster_trainers=list(inputs.roster.select_members(Role.TRAINER)),
        state=inputs.parent_record.rule_state,
        record_counts=inputs.roster.get_record_counts(),
        parent_lookahead=inputs.parent.lookahead or 0.0,
        parent_delta=parent_delta,
        is_private=bool(inputs.roster.privacy),
        is_upgrading=not inputs.roster.requires_certificates,
        lookahead_share=min(1.0, rebased_count / max(1, len(entries) - inputs.seal.max_byzantine_count)),
    )
    return rule.aggregate_updates(rule_input)


def _read_parent_delta(inputs: StepInput) -> bytes:
    """Only a wrong version has a malformed delta. An audit must still be able to recompute its child."""
    try:
        count_entries(inputs.layout, inputs.parent_delta)
    except RefusalError:
        return b""
    return inputs.parent_delta


def _create_record(
    entries: Sequence[BufferEntry],
    candidates: Sequence[BufferEntry],
    reasons: Mapping[BufferEntry, str],
    output: RuleOutput,
) -> VersionRecord:
    weights = dict(zip(candidates, output.weights.tolist(), strict=True))
    scale_values = np.ones(len(candidates)) if output.scales is None else output.scales
    scales = dict(zip(candidates, scale_values.tolist(), strict=True))
    merged, merged_scales, rejected = [], [], []
    for entry in entries:
        if weights.get(entry) and scales[entry]:
            merged.append(MergedUpdate(entry.update_id, entry.trainer, entry.base_version, weights[entry]))
            merged_scales.append(scales[entry])
        else:
            reason = reasons.get(entry, "zero_scale")
            rejected.append(RejectedUpdate(entry.update_id, entry.trainer, entry.base_version, reason))
    return VersionRecord(tuple(merged), tuple(rejected), output.state, scales=tuple(merged_scales))
