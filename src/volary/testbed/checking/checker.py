"""Checks promises 1, 2, 3 and 5 against what clients sent and received. It reads no state of the store."""

import bisect
import itertools
import math
from collections import Counter
from collections.abc import Iterator

import msgspec

from volary.protocol.errors import Reason
from volary.protocol.messages import UpdateState
from volary.protocol.placement import COPY_COUNT
from volary.protocol.roster import Role
from volary.testbed.checking.availability import count_quorum_seconds, find_available_intervals
from volary.testbed.checking.history import (
    AckEvent,
    AppliedEvent,
    AuditEvent,
    ExportEvent,
    FaultEndEvent,
    FaultEvent,
    FirstLoadEvent,
    ModelEvent,
    NodeEvent,
    OutcomeEvent,
    PinEvent,
    ReadEvent,
    RecomputationEvent,
    RefusalEvent,
    SubmitEvent,
)
from volary.testbed.checking.record import RunRecord
from volary.testbed.scenario.faults import SEQUENCE_KINDS, STATE_LOSS_KINDS, Kind

MAX_COMMIT_GAP_SECONDS = 60.0
GATE_WAIT_ISSUE = "journal/bugs/running-majority-waits.md"
_PAYLOAD_LOSS_KINDS = (*STATE_LOSS_KINDS, *SEQUENCE_KINDS, Kind.CORRUPTED_BLOB)
_READABLE_SLICE_KINDS = (Kind.CLOCK_SKEW, Kind.FULL_DISK)
"""A storage node with such a fault must still deliver its slices."""


class Violation(msgspec.Struct, frozen=True):
    promise: int
    code: str
    message: str
    known_issue: str | None = None
    """The file that describes its cause, if the injected faults prove that cause. It is a violation all the same."""


def find_violations(record: RunRecord) -> list[Violation]:
    checks = (
        _check_acknowledgements,
        _check_admission,
        _check_chain_updates,
        _check_outcomes,
        _check_buffer_order,
        _check_chain_links,
        _check_reads,
        _check_monotonicity,
        _check_models,
        _check_exports,
        _check_merges,
        _check_rollbacks,
        _check_stale_submits,
        _check_commit_gaps,
        *((_check_recomputation, _check_trainer_progress) if record.start.is_audited else ()),
    )
    return [violation for check in checks for violation in check(record)]


def _check_acknowledgements(record: RunRecord) -> Iterator[Violation]:
    accounted_ids = record.entries_by_update_id.keys() | record.pending_update_ids
    for update_id, acknowledgement in record.acknowledgements.items():
        if update_id not in accounted_ids:
            message = f"update {update_id} of {acknowledgement.trainer} is in no version and is not pending"
            yield Violation(1, "update_lost", message)
    if halt := next((event for event in record.select_events(RefusalEvent) if event.reason == Reason.HALTED), None):
        yield Violation(1, "store_halted", f"{halt.trainer} was told that the store has lost confirmed data")


def _check_admission(record: RunRecord) -> Iterator[Violation]:
    """A forged or incomplete update is never saved, and a trainer's sequence number is saved once."""
    saved_ids: dict[tuple[str, int], str] = {}
    for update_id, submit in record.submits.items():
        if update_id not in record.acknowledgements and update_id not in record.entries_by_update_id:
            continue
        if submit.is_invalid:
            yield Violation(1, "invalid_update_saved", f"update {update_id} of {submit.trainer} ({submit.fault})")
        if submit.sequence and saved_ids.setdefault((submit.trainer, submit.sequence), update_id) != update_id:
            yield Violation(1, "sequence_reused", f"two updates of {submit.trainer} have sequence {submit.sequence}")


def _check_chain_updates(record: RunRecord) -> Iterator[Violation]:
    updates = [update for entry in record.chain for update in entry.updates]
    for update_id, count in Counter(update.update_id for update in updates).items():
        if count > 1:
            yield Violation(1, "update_repeated", f"update {update_id} has {count} outcomes")
    for update in updates:
        submit = record.submits.get(update.update_id)
        if submit is None or submit.trainer != update.trainer:
            yield Violation(2, "update_not_submitted", f"{update.trainer} did not submit update {update.update_id}")
    for entry in record.chain:
        for rejected in entry.rejected:
            if not rejected.reason:
                yield Violation(1, "reason_missing", f"update {rejected.update_id} is rejected without a reason")
            if rejected.reason == "payload_unavailable":
                yield Violation(1, "payload_lost", f"version {entry.version} lacks the payload of {rejected.update_id}")
        for merged in entry.merged:
            if not merged.weight > 0:
                yield Violation(1, "weight_not_positive", f"update {merged.update_id} has weight {merged.weight}")


def _check_outcomes(record: RunRecord) -> Iterator[Violation]:
    merged_ids = {update.update_id for entry in record.chain for update in entry.merged}
    for outcome in record.select_events(OutcomeEvent):
        acknowledgement = record.acknowledgements.get(outcome.update_id)
        if outcome.state is UpdateState.UNKNOWN and acknowledgement and acknowledgement.time < outcome.time:
            yield Violation(1, "update_unknown", f"{outcome.reader} was told: {outcome.update_id} is unknown")
        if outcome.state not in (UpdateState.MERGED, UpdateState.REJECTED):
            continue
        entry = record.entries_by_update_id.get(outcome.update_id)
        is_merged = outcome.state is UpdateState.MERGED
        if entry is None or entry.version != outcome.version or is_merged != (outcome.update_id in merged_ids):
            message = f"{outcome.reader} was told: {outcome.update_id} {outcome.state} in version {outcome.version}"
            yield Violation(1, "outcome_mismatch", message)


def _check_buffer_order(record: RunRecord) -> Iterator[Violation]:
    """An update that was acknowledged before another was submitted has its outcome no later than that one.

    Each seal that defers it allows one more version, if a fault can have destroyed a copy of its payload at a replica,
    or simultaneous faults can have made every copy of one of its slices unreadable. A fault at a storage node ends
    when the copies are restored.
    """
    submit_times = (
        max((record.submits[u.update_id].time for u in entry.updates if u.update_id in record.submits), default=0.0)
        for entry in record.chain
    )
    newest_submit_times = list(itertools.accumulate(submit_times, max))
    for update_id, acknowledgement in record.acknowledgements.items():
        deadline_version = bisect.bisect_right(newest_submit_times, acknowledgement.time)
        while deadline_version < len(record.chain) and _is_deferred(record, update_id, deadline_version):
            deadline_version += 1
        entry = record.entries_by_update_id.get(update_id)
        if deadline_version < len(record.chain) and (entry is None or entry.version > deadline_version):
            message = f"version {deadline_version} holds an update submitted after {update_id} was acknowledged"
            yield Violation(1, "update_skipped", message)


def _is_deferred(record: RunRecord, update_id: str, version: int) -> bool:
    entry, submit = record.chain[version], record.submits.get(update_id)
    if submit is None or not entry.deferred_ids or (entry.updates and update_id not in entry.deferred_ids):
        return False
    end_times = {(end.number, end.target): end.time for end in record.select_events(FaultEndEvent)}
    faults = [
        fault
        for fault in record.select_events(FaultEvent)
        if fault.time < entry.time and submit.time < end_times.get((fault.number, fault.target), math.inf)
    ]
    storage_ids = {event.node for event in record.select_events(NodeEvent) if event.role is Role.STORAGE}
    outages = [
        (fault.target, fault.time, end_times.get((fault.number, fault.target), math.inf))
        for fault in faults
        if fault.target in storage_ids and fault.kind not in _READABLE_SLICE_KINDS
    ]
    if any(len({node for node, start, end in outages if start <= time < end}) >= COPY_COUNT for _, time, _ in outages):
        return True
    return any(fault.kind in _PAYLOAD_LOSS_KINDS and fault.target not in storage_ids for fault in faults)


def _check_chain_links(record: RunRecord) -> Iterator[Violation]:
    parent_hash = None
    for version, entry in enumerate(record.chain):
        if entry.version != version or entry.parent != parent_hash:
            message = f"entry {version} is version {entry.version} with parent {entry.parent}, expected {parent_hash}"
            yield Violation(2, "chain_broken", message)
        parent_hash = entry.hash


def _check_reads(record: RunRecord) -> Iterator[Violation]:
    hashes = {entry.version: entry.hash for entry in record.chain}
    for read in record.select_events(ReadEvent):
        if (chain_hash := hashes.get(read.version)) != read.hash:
            message = f"{read.reader} read version {read.version} as {read.hash}, the chain has {chain_hash}"
            yield Violation(2, "fork", message)


def _check_monotonicity(record: RunRecord) -> Iterator[Violation]:
    """Heads, and the versions that an honest training loop receives, never decrease, across restarts too.

    The SDK's private copy resumes from its checkpoint after a restart, so it is monotonic within one process only.
    The loop of the new process receives no version below one that an earlier process applied.
    A trainer whose own disk was wiped or restored is a new reader.
    """
    last_versions: dict[tuple[str, str], int] = {}
    restored_nodes: set[str] = set()
    for event in record.history:
        match event:
            case FaultEvent() if event.kind in STATE_LOSS_KINDS:
                restored_nodes.add(event.target)
                continue
            case FaultEndEvent() if event.kind in STATE_LOSS_KINDS:
                # A restart during a partition has no NodeEvent.
                restored_nodes.discard(event.target)
                last_versions = {key: version for key, version in last_versions.items() if key[0] != event.target}
                continue
            case NodeEvent() if event.node in restored_nodes:
                last_versions = {key: version for key, version in last_versions.items() if key[0] != event.node}
                continue
            case NodeEvent():
                key, version = (event.node, "loaded"), last_versions.pop((event.node, "applied"), 0)
                last_versions[key] = max(version, last_versions.get(key, 0))
                continue
            case FirstLoadEvent():
                key, version = (event.reader, "loaded"), event.version
            case ReadEvent():
                key, version = (event.reader, "read"), event.version
            case AppliedEvent():
                key, version = (event.reader, "applied"), event.version
            case SubmitEvent(fault=None) if event.trainer not in record.start.attackers:
                key, version = (event.trainer, "trained on"), event.base_version
            case _:
                continue
        if version < (last_version := last_versions.get(key, 0)):
            yield Violation(2, "version_decreased", f"{' '.join(key)} version {version} after {last_version}")
        last_versions[key] = version


def _check_models(record: RunRecord) -> Iterator[Violation]:
    hashes = {entry.version: entry.model_hash for entry in record.chain}
    for event in record.select_events(ModelEvent):
        if hashes.get(event.version) not in (None, event.model_hash):
            yield Violation(2, "model_mismatch", f"{event.reader} holds other parameters as version {event.version}")


def _check_exports(record: RunRecord) -> Iterator[Violation]:
    hashes = {entry.version: entry.model_hash for entry in record.chain}
    exports = list(record.select_events(ExportEvent))
    replicas = {export.replica for export in exports}
    for pin in record.select_events(PinEvent):
        if not replicas or replicas != {export.replica for export in exports if export.version == pin.version}:
            yield Violation(2, "export_failed", f"pinned version {pin.version} was not exported from every replica")
    for export in exports:
        if export.model_hash is None or export.model_hash != hashes.get(export.version):
            cause = export.error or "the parameters differ"
            yield Violation(2, "export_failed", f"version {export.version} at {export.replica}: {cause}")


def _check_merges(record: RunRecord) -> Iterator[Violation]:
    for entry in record.chain:
        for trainer, count in Counter(update.trainer for update in entry.updates).items():
            if count > 1:
                yield Violation(3, "trainer_repeated", f"version {entry.version} holds {count} updates of {trainer}")
        for update in entry.merged:
            submit = record.submits.get(update.update_id)
            if submit is not None and submit.base_version != update.base_version:
                message = f"update {update.update_id} has base {update.base_version}, {submit.base_version} was sent"
                yield Violation(3, "base_version_mismatch", message)
            if not 0 <= entry.version - 1 - update.base_version <= record.start.max_staleness:
                message = f"version {entry.version} merges update {update.update_id} with base {update.base_version}"
                yield Violation(3, "stale_merge", message)


def _check_rollbacks(record: RunRecord) -> Iterator[Violation]:
    hashes, rollback_version = {entry.version: entry.model_hash for entry in record.chain}, 0
    for entry in record.chain:
        if entry.restored_version is not None:
            rollback_version = entry.version
            if entry.model_hash != hashes.get(entry.restored_version):
                message = f"version {entry.version} lacks the parameters of version {entry.restored_version}"
                yield Violation(5, "wrong_version", message)
        for update in entry.merged:
            if update.base_version < rollback_version:
                message = f"update {update.update_id} is merged after the rollback in version {rollback_version}"
                yield Violation(3, "undone_work_merged", message)


def _check_stale_submits(record: RunRecord) -> Iterator[Violation]:
    """An update is refused if a client had seen a version above base + S before its submit. That refusal is final."""
    commit_times, max_staleness = [entry.time for entry in record.chain], record.start.max_staleness
    for update_id, submit in record.submits.items():
        version = bisect.bisect_left(commit_times, submit.time) - 1
        if update_id in record.acknowledgements and version - submit.base_version > max_staleness:
            message = f"update {update_id} with base {submit.base_version} was accepted at version {version}"
            yield Violation(3, "stale_update_saved", message)
    for refusal in record.select_events(RefusalEvent):
        if refusal.reason == Reason.TOO_STALE and refusal.update_id in record.entries_by_update_id:
            yield Violation(3, "refused_update_saved", f"update {refusal.update_id} was refused as too stale")


def _check_recomputation(record: RunRecord) -> Iterator[Violation]:
    hashes = {event.version: event.hash for event in record.select_events(RecomputationEvent)}
    for entry in record.chain[1:]:
        if hashes.get(entry.version, entry.hash) != entry.hash:
            message = f"version {entry.version} is {entry.hash}, recomputation gives {hashes[entry.version]}"
            yield Violation(5, "wrong_version", message)
        elif entry.version not in hashes and entry.time <= record.stop_time:
            yield Violation(5, "version_not_recomputed", f"the store did not serve the inputs of {entry.version}")
    audit = next(record.select_events(AuditEvent), AuditEvent(("the history has no audit",)))
    for finding in audit.findings:
        yield Violation(2, "audit_finding", finding)


def _check_trainer_progress(record: RunRecord) -> Iterator[Violation]:
    """Other trainers can fill every buffer, so a trainer that a fault has blocked for good causes no commit gap."""
    cutoff_time = record.stop_time - MAX_COMMIT_GAP_SECONDS
    intervals = find_available_intervals(record, trainer_count=record.start.buffer_size, needs_quorum=True)
    if not any(start < cutoff_time and end == record.stop_time for start, end in intervals):
        return
    node_events = {event.node: event for event in record.select_events(NodeEvent) if event.time < record.stop_time}
    reads: list[ReadEvent | AppliedEvent] = [*record.select_events(ReadEvent), *record.select_events(AppliedEvent)]
    versions = {event.reader: event.version for event in reads}  # A load generator reads heads and applies nothing.
    submits = {event.trainer: event for event in record.select_events(SubmitEvent) if event.fault is None}
    answered_ids = {event.update_id for event in record.history if isinstance(event, AckEvent | RefusalEvent)}
    min_version = max((entry.version for entry in record.chain if entry.time < cutoff_time), default=0)
    for node, event in node_events.items():
        if event.role is not Role.TRAINER or not event.is_up or event.time > cutoff_time:
            continue
        if versions.get(node, 0) < min_version:
            yield Violation(5, "trainer_stalled", f"{node} never applied version {min_version}")
        if (submit := submits.get(node)) and submit.time < cutoff_time and submit.update_id not in answered_ids:
            yield Violation(5, "trainer_stalled", f"{node} has no answer for update {submit.update_id}")


def _check_commit_gaps(record: RunRecord) -> Iterator[Violation]:
    """The start gate explains a gap only if the rest of it is within the limit."""
    for start_time, end_time in find_commit_gaps(record):
        if (gap_seconds := end_time - start_time) <= MAX_COMMIT_GAP_SECONDS:
            continue
        message = f"nothing was merged for {gap_seconds:.1f} s from {start_time - record.start.time:.1f} s"
        quorum_seconds = count_quorum_seconds(record, start_time, end_time)
        if not math.isclose(quorum_seconds, gap_seconds):
            message += f", of which the start gate waited {gap_seconds - quorum_seconds:.1f} s for an absent replica"
        yield Violation(5, "commit_gap", message, GATE_WAIT_ISSUE if quorum_seconds <= MAX_COMMIT_GAP_SECONDS else None)


def find_commit_gaps(record: RunRecord) -> Iterator[tuple[float, float]]:
    """Yield the intervals with no merge in which a majority of replicas and K honest trainers were up."""
    intervals = find_available_intervals(record, trainer_count=record.start.buffer_size, needs_quorum=False)
    for start_time, end_time in intervals:
        merge_times = [time for time in record.merge_times if start_time < time < end_time]
        yield from itertools.pairwise([start_time, *merge_times, end_time])
