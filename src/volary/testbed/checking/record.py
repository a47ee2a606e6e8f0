"""Indexes over one run's history and chain, shared by the checker and the report."""

import math
from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import TypeVar

import msgspec

from volary.protocol.messages import UpdateState
from volary.testbed.checking.history import (
    AckEvent,
    ChainEntry,
    Event,
    HistoryEvent,
    OutcomeEvent,
    ReadEvent,
    StartEvent,
    StopEvent,
    SubmitEvent,
)

EventType = TypeVar("EventType", bound=Event)


class RunRecord:
    """Each chain entry's time is lowered to the first read of that version or a later one by any client."""

    def __init__(self, history: Sequence[HistoryEvent], chain: Sequence[ChainEntry]) -> None:
        self.history = history
        self.start = next(self.select_events(StartEvent))
        self.stop_time = next(self.select_events(StopEvent)).time
        self.chain = self._assign_commit_times(chain)

    def select_events(self, event_type: type[EventType]) -> Iterator[EventType]:
        return (event for event in self.history if isinstance(event, event_type))

    @cached_property
    def submits(self) -> dict[str, SubmitEvent]:
        """The first submit of each update ID."""
        return {event.update_id: event for event in reversed(list(self.select_events(SubmitEvent)))}

    @cached_property
    def acknowledgements(self) -> dict[str, AckEvent]:
        """The first acknowledgement of each update ID."""
        return {event.update_id: event for event in reversed(list(self.select_events(AckEvent)))}

    @cached_property
    def entries_by_update_id(self) -> dict[str, ChainEntry]:
        return {update.update_id: entry for entry in self.chain for update in entry.updates}

    @cached_property
    def pending_update_ids(self) -> list[str]:
        """Updates in no version that the store reported as pending after the run had stopped."""
        outcomes = (event for event in self.select_events(OutcomeEvent) if event.time >= self.stop_time)
        final_states = {event.update_id: event.state for event in outcomes}
        return sorted(
            update_id
            for update_id, state in final_states.items()
            if state is UpdateState.PENDING and update_id not in self.entries_by_update_id
        )

    @cached_property
    def merge_times(self) -> list[float]:
        """Commit times, up to the stop, of the versions that merged at least one update."""
        return [entry.time for entry in self.chain if entry.merged and entry.time <= self.stop_time]

    def _assign_commit_times(self, chain: Sequence[ChainEntry]) -> list[ChainEntry]:
        first_read_times: dict[int, float] = {}
        for read in self.select_events(ReadEvent):
            first_read_times[read.version] = min(read.time, first_read_times.get(read.version, math.inf))
        entries, commit_time = [], math.inf
        for entry in reversed(chain):
            commit_time = min(commit_time, entry.time, first_read_times.get(entry.version, math.inf))
            entries.append(msgspec.structs.replace(entry, time=commit_time))
        return entries[::-1]
