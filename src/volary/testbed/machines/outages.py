"""Lets a restarted machine record when it was down."""

import asyncio
import os
from collections.abc import Iterable, Iterator
from pathlib import Path

from msgspec.structs import replace

from volary.testbed.checking.history import (
    FaultEndEvent,
    FaultEvent,
    HistoryEvent,
    HistoryWriter,
    NodeEvent,
    get_ordering_time,
    read_history,
)

OUTAGE_KIND = "machine_outage"

_HEARTBEAT_SECONDS = 0.5
_MAX_MACHINE_COUNT = 100_000


async def record_heartbeats(history_path: Path) -> None:
    """Run until cancelled. The history's modification time is the last time at which the machine was up."""
    with history_path.open("ab") as file:
        while True:
            history_path.touch()
            await asyncio.to_thread(os.fsync, file.fileno())
            await asyncio.sleep(_HEARTBEAT_SECONDS)


def record_outage(history_path: Path, history: HistoryWriter, machine_index: int) -> float:
    """Record that every node was down, and every fault over, from the last heartbeat on. Return that time."""
    down_time = history_path.stat().st_mtime
    os.truncate(history_path, history_path.read_bytes().partition(b"\0")[0].rfind(b"\n") + 1)
    events = read_history(history_path)
    down_time = max([down_time, *map(get_ordering_time, events)])
    ended_faults = {(event.number, event.target) for event in events if isinstance(event, FaultEndEvent)}
    nodes = {event.node: event.role for event in events if isinstance(event, NodeEvent)}
    number = -(len(events) * _MAX_MACHINE_COUNT + machine_index)  # Planned faults have positive numbers.
    for member_id, role in nodes.items():
        history.record_event(FaultEvent(OUTAGE_KIND, member_id, number, time=down_time))
        history.record_event(NodeEvent(member_id, role, is_up=False, time=down_time))
    for event in events:
        if isinstance(event, FaultEvent) and (event.number, event.target) not in ended_faults:
            evidence = "interrupted by an outage of the machine"
            history.record_event(FaultEndEvent(event.kind, event.target, event.number, evidence, time=down_time))
    for member_id in nodes:
        history.record_event(FaultEndEvent(OUTAGE_KIND, member_id, number, "the machine's launcher restarted"))
    return down_time


def mark_restarts(history: Iterable[HistoryEvent]) -> Iterator[HistoryEvent]:
    """A restarted launcher records its nodes' starts as their first ones."""
    interrupted_ids = set()
    for event in history:
        if isinstance(event, FaultEvent) and event.kind == OUTAGE_KIND:
            interrupted_ids.add(event.target)
        elif isinstance(event, NodeEvent) and event.is_up and event.node in interrupted_ids:
            interrupted_ids.remove(event.node)
            event = replace(event, has_restarted=True)
        yield event
