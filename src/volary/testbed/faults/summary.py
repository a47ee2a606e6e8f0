"""What each fault of a run cost, as clients saw it."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Container, Mapping, Sequence
from typing import TypeAlias

import msgspec
import numpy as np

from volary.protocol.roster import Role, get_bank
from volary.testbed.checking.availability import count_quorum_seconds
from volary.testbed.checking.checker import find_commit_gaps
from volary.testbed.checking.history import FaultEndEvent, FaultEvent, NodeEvent, RecoveryStartEvent
from volary.testbed.checking.record import RunRecord
from volary.testbed.faults.fault import RECOVERY_TIMEOUT_SECONDS

FAILOVER_SECONDS = 5.0
"""Acknowledgement delays are those of updates submitted within this time from the start of a fault."""

Interval: TypeAlias = tuple[float, float]


class FaultSummary(msgspec.Struct, frozen=True, kw_only=True):
    kind: str
    nodes: list[str]
    start_seconds: float
    end_seconds: float
    """For replicas: when all of them served again."""
    evidence: list[str]
    recovery_seconds: float | None
    is_single: bool
    """It affected one replica or aggregator, and no fault affected another at the same time."""
    max_commit_gap_seconds: float | None
    """Of the gaps that overlap the fault and count for promise 5."""
    added_commit_gap_seconds: float | None
    """The same, less the run's median gap."""
    acknowledgement_p99_seconds: float | None
    fast_link_acknowledgement_p99_seconds: float | None
    """Of updates submitted on fast links at any time from `start_seconds` to `end_seconds`."""


def list_fault_errors(record: RunRecord) -> list[str]:
    errors = [(event.kind, event.target, event.error) for event in record.select_events(FaultEndEvent) if event.error]
    ends = {(event.number, event.target): event for event in record.select_events(FaultEndEvent)}
    for start in record.select_events(RecoveryStartEvent):
        end = ends.get((start.number, start.target))
        seconds = count_quorum_seconds(record, start.time, end.time if end else record.stop_time)
        if seconds > RECOVERY_TIMEOUT_SECONDS and not (end and end.error):
            error = (
                f"not ready for {seconds:.1f} s after the fault's end, the limit is {RECOVERY_TIMEOUT_SECONDS:.0f} s"
            )
            errors.append((start.kind, start.target, error))
    return [f"Fault {kind} at {target}: {error}" for kind, target, error in errors]


def summarize_faults(record: RunRecord, fast_trainer_ids: Container[str] = ()) -> list[FaultSummary]:
    starts: dict[int, list[FaultEvent]] = defaultdict(list)
    ends: dict[int, list[FaultEndEvent]] = defaultdict(list)
    for start in record.select_events(FaultEvent):
        starts[start.number].append(start)
    for end in record.select_events(FaultEndEvent):
        ends[end.number].append(end)
    windows = {
        number: (events[0].time, ends[number][-1].time if len(ends[number]) == len(events) else record.stop_time)
        for number, events in starts.items()
    }
    trainer_ids = {event.node for event in record.select_events(NodeEvent) if event.role is Role.TRAINER}
    store_numbers = [number for number, events in starts.items() if events[0].target not in trainer_ids]
    bank_windows: dict[str, list[Interval]] = defaultdict(list)
    for start in record.select_events(FaultEvent):
        bank_windows[get_bank(start.target)].append(windows[start.number])
    gaps, delays = list(find_commit_gaps(record)), _list_acknowledgement_delays(record, bank_windows)
    median_gap = float(np.median([b - a for a, b in itertools.pairwise(record.merge_times)] or [0.0]))

    def summarize_fault(number: int) -> FaultSummary:
        window, events = windows[number], starts[number]
        max_gap = max((gap[1] - gap[0] for gap in gaps if _is_overlapping(gap, window)), default=None)
        concurrent_numbers = [other for other in store_numbers if _is_overlapping(windows[other], window)]
        return FaultSummary(
            kind=events[0].kind,
            nodes=[event.target for event in events],
            start_seconds=window[0] - record.start.time,
            end_seconds=window[1] - record.start.time,
            evidence=[end.evidence for end in ends[number] if end.evidence],
            recovery_seconds=max((end.recovery_seconds for end in ends[number] if end.recovery_seconds), default=None),
            is_single=len(events) == 1 and concurrent_numbers == [number],
            max_commit_gap_seconds=max_gap,
            added_commit_gap_seconds=None if max_gap is None else max(0.0, max_gap - median_gap),
            acknowledgement_p99_seconds=_compute_failover_p99(delays, window[0]),
            fast_link_acknowledgement_p99_seconds=compute_acknowledgement_p99(record, fast_trainer_ids, window),
        )

    return list(map(summarize_fault, starts))


def compute_acknowledgement_p99(record: RunRecord, trainer_ids: Container[str], window: Interval) -> float | None:
    """Of the updates that `trainer_ids` submitted within `window`, unless the trainer went down before the answer."""
    down_times = defaultdict(list)
    for event in record.select_events(NodeEvent):
        if not event.is_up:
            down_times[event.node].append(event.time)
    delays = [
        ack.time - submit.time
        for update_id, submit in record.submits.items()
        if submit.trainer in trainer_ids
        and window[0] <= submit.time <= window[1]
        and (ack := record.acknowledgements.get(update_id))
        and not any(submit.time <= time <= ack.time for time in down_times[submit.trainer])
    ]
    return float(np.percentile(delays, 99)) if delays else None


def _is_overlapping(first: Interval, second: Interval) -> bool:
    return first[0] <= second[1] and second[0] <= first[1]


def _list_acknowledgement_delays(
    record: RunRecord, bank_windows: Mapping[str, list[Interval]]
) -> list[tuple[float, float]]:
    """Return (submit time, delay) in order, without the updates that a fault at the trainer's own bank delayed."""
    pairs = ((record.submits.get(update_id), ack) for update_id, ack in record.acknowledgements.items())
    return sorted(
        (submit.time, ack.time - submit.time)
        for submit, ack in pairs
        if submit
        and not any(
            _is_overlapping((submit.time, ack.time), window) for window in bank_windows.get(get_bank(ack.trainer), ())
        )
    )


def _compute_failover_p99(delays: Sequence[tuple[float, float]], start_time: float) -> float | None:
    first, last = (bisect.bisect(delays, (bound, math.inf)) for bound in (start_time, start_time + FAILOVER_SECONDS))
    return float(np.percentile([delay for _, delay in delays[first:last]], 99)) if first < last else None
