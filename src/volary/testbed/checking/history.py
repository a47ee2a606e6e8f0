"""The formats of history.jsonl and chain.jsonl. Unix times are compared, so separate machines' clocks must agree."""

import math
import os
import time
from collections.abc import Iterable
from pathlib import Path
from typing import TypeAlias

import msgspec

from volary.protocol.chain import ENROLMENT_ID_PREFIX, Manifest, VersionRecord
from volary.protocol.messages import UpdateState
from volary.protocol.roster import Role

OUTPUT_FORMAT_VERSION = 1


class Event(msgspec.Struct, frozen=True, kw_only=True, tag_field="event"):
    time: float = msgspec.field(default_factory=time.time)


class StartEvent(Event, frozen=True, tag="start"):
    """The store serves version 0 and the trainers are about to start. Durations in the report count from here."""

    buffer_size: int
    max_staleness: int
    replica_count: int
    attackers: tuple[str, ...] = ()
    is_audited: bool = False
    format_version: int = OUTPUT_FORMAT_VERSION


class StopEvent(Event, frozen=True, tag="stop"):
    """The scenario's duration has elapsed. Only the final outcome lookups and reads follow."""


class NodeEvent(Event, frozen=True, tag="node"):
    """A node was started or resumed, or was stopped, paused or cut off."""

    node: str
    role: Role
    is_up: bool
    has_restarted: bool = False
    """It is up again, in another process than before."""
    is_port_closed: bool = False
    """It is down because its process has stopped, so its machine refuses connections."""


class FaultEvent(Event, frozen=True, tag="fault"):
    kind: str
    target: str
    number: int = 0
    """The nodes that one fault affects share it."""


class RecoveryStartEvent(Event, frozen=True, tag="recovery_start"):
    """The fault at a replica or storage node is undone. Its FaultEndEvent follows once the node is ready."""

    kind: str
    target: str
    number: int


class FaultEndEvent(Event, frozen=True, tag="fault_end"):
    """The fault is undone and, at a replica, the replica serves again."""

    kind: str
    target: str
    number: int
    evidence: str | None = None
    """The observation that proves the fault's effect."""
    recovery_seconds: float | None = None
    error: str | None = None


class SubmitEvent(Event, frozen=True, tag="submit", omit_defaults=True):
    """Written before the first byte of the update is sent."""

    trainer: str
    update_id: str
    base_version: int
    payload_size: int = 0
    sequence: int | None = None
    fault: str | None = None
    """The kind of fault under which a dishonest trainer sends it."""
    is_invalid: bool = False
    """The store must never accept it."""


class AckEvent(Event, frozen=True, tag="ack"):
    trainer: str
    update_id: str


class RefusalEvent(Event, frozen=True, tag="refusal"):
    trainer: str
    update_id: str
    reason: str


class OutcomeEvent(Event, frozen=True, tag="outcome"):
    """What the store told `reader` about an update."""

    reader: str
    update_id: str
    state: UpdateState
    version: int | None = None


class ReadEvent(Event, frozen=True, tag="read"):
    reader: str
    version: int
    hash: str


class AppliedEvent(Event, frozen=True, tag="applied"):
    """`reader` holds the model of `version`."""

    reader: str
    version: int


class FirstLoadEvent(Event, frozen=True, tag="first_load"):
    """The first version that the training loop of a new process of `reader` receives."""

    reader: str
    version: int


class LoadEvent(Event, frozen=True, tag="load"):
    """The training loop of `reader` has moved to `version`."""

    reader: str
    version: int


class WorkEvent(Event, frozen=True, tag="work"):
    """The wall time and CPU time of a training loop by activity, from its previous update or its start to this one."""

    trainer: str
    update_id: str
    seconds: dict[str, float]
    cpu_seconds: dict[str, float]


class StepEvent(Event, frozen=True, tag="step"):
    """`replica` has computed `version` in `seconds`."""

    replica: str
    version: int
    seconds: float


class UsageEvent(Event, frozen=True, tag="usage"):
    """What the processes of `node` used in the last `seconds`. The bytes are those of its whole site."""

    node: str
    seconds: float
    cpu_seconds: float
    main_thread_seconds: float
    running_share: float
    """Of the samples: a thread was running or runnable."""
    disk_share: float
    """Of the samples: a thread was in uninterruptible sleep."""
    sent_bytes: int
    received_bytes: int
    machine_busy_share: float
    machine_stolen_share: float
    """Of the CPU time that the machine requested, what its hypervisor gave to others."""


class PinEvent(Event, frozen=True, tag="pin"):
    """The store confirmed that `version` is pinned."""

    version: int


class ModelEvent(Event, frozen=True, tag="model"):
    """`compute_model_hash` of the parameters that `reader` holds as `version`."""

    reader: str
    version: int
    model_hash: str


class RecomputationEvent(Event, frozen=True, tag="recomputation"):
    """The hash that results when a client runs the step of `version` on its parent, seal and payloads."""

    version: int
    hash: str


class ExportEvent(Event, frozen=True, tag="export"):
    """After the stop, `version` was rebuilt from the disk of `replica` alone, or that failed with `error`."""

    replica: str
    version: int
    model_hash: str | None
    error: str | None = None


class AuditEvent(Event, frozen=True, tag="audit"):
    """The result of `volary audit` after the stop."""

    findings: tuple[str, ...]


HistoryEvent: TypeAlias = (
    StartEvent
    | StopEvent
    | NodeEvent
    | FaultEvent
    | RecoveryStartEvent
    | FaultEndEvent
    | SubmitEvent
    | AckEvent
    | RefusalEvent
    | OutcomeEvent
    | ReadEvent
    | AppliedEvent
    | FirstLoadEvent
    | LoadEvent
    | WorkEvent
    | StepEvent
    | UsageEvent
    | PinEvent
    | ModelEvent
    | RecomputationEvent
    | ExportEvent
    | AuditEvent
)


def get_ordering_time(event: HistoryEvent) -> float:
    """A server's measurements continue while a fault sets its clock wrong, so their times must order no other event."""
    return -math.inf if isinstance(event, StepEvent | UsageEvent) else event.time


class MergedEntry(msgspec.Struct, frozen=True):
    update_id: str
    trainer: str
    base_version: int
    weight: float


class RejectedEntry(msgspec.Struct, frozen=True):
    update_id: str
    trainer: str
    reason: str


class ChainEntry(msgspec.Struct, frozen=True):
    version: int
    hash: str
    parent: str | None
    time: float
    """When a client first saw this version or a later one."""
    merged: tuple[MergedEntry, ...] = ()
    rejected: tuple[RejectedEntry, ...] = ()
    model_hash: str | None = None
    """Of version 0 with every delta up to this version applied."""
    deferred_ids: tuple[str, ...] = ()
    delta_size: int = 0
    restored_version: int | None = None
    """Set for a rollback."""
    seal_time: float | None = None
    """By the clock of the replica that sealed it."""

    @property
    def updates(self) -> tuple[MergedEntry | RejectedEntry, ...]:
        return (*self.merged, *self.rejected)


def create_chain_entry(
    manifest: Manifest, version_hash: str, record: VersionRecord, read_time: float, model_hash: str | None = None
) -> ChainEntry:
    merged = tuple(MergedEntry(u.update_id, u.trainer, u.base_version, u.weight) for u in record.merged)
    rejected = tuple(RejectedEntry(u.update_id, u.trainer, u.reason) for u in record.rejected)
    deferred_ids = (manifest.seal.deferred_ids or ()) if manifest.seal else ()
    restored_version = manifest.rollback.version if manifest.rollback else None
    return ChainEntry(
        manifest.version,
        version_hash,
        manifest.parent,
        read_time,
        merged,
        rejected,
        model_hash,
        tuple(item for item in deferred_ids if not item.startswith(ENROLMENT_ID_PREFIX)),
        manifest.delta_size,
        restored_version,
        manifest.seal.time if manifest.seal else None,
    )


class HistoryWriter:
    """Each event is one appending write, so processes share the file and SIGKILL loses no recorded event."""

    def __init__(self, path: Path) -> None:
        self._descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    def record_event(self, event: HistoryEvent) -> None:
        os.write(self._descriptor, msgspec.json.encode(event) + b"\n")

    def close(self) -> None:
        os.close(self._descriptor)


class LineFollower:
    """Reads the lines that are appended to a file from now on."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._offset = path.stat().st_size

    def read_lines(self) -> list[bytes]:
        with self._path.open("rb") as file:
            file.seek(self._offset)
            *lines, incomplete_line = file.read().split(b"\n")
            self._offset = file.tell() - len(incomplete_line)
        return lines


def read_history(path: Path) -> list[HistoryEvent]:
    """Return the events in the order of their writes, which preserves each client's own order."""
    events: list[HistoryEvent] = msgspec.json.Decoder(HistoryEvent).decode_lines(path.read_bytes())
    return events


def read_chain(path: Path) -> list[ChainEntry]:
    return msgspec.json.Decoder(ChainEntry).decode_lines(path.read_bytes())


def write_chain(path: Path, chain: Iterable[ChainEntry]) -> None:
    path.write_bytes(msgspec.json.Encoder().encode_lines(chain))
