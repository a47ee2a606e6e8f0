"""The phases through which updates and versions pass, as intervals of the run's history."""

import bisect
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from volary.testbed.checking.history import AppliedEvent, LoadEvent, ReadEvent, StepEvent, WorkEvent
from volary.testbed.checking.record import RunRecord
from volary.testbed.cluster.activities import Activity

PHASES = (
    "start",
    "local work",
    "encode",
    "upload and acknowledgement",
    "wait for the seal",
    "step",
    "certify and commit",
    "delivery of the head",
    "delivery of the delta",
    "apply",
)


class Interval(NamedTuple):
    phase: str
    version: int
    """0 for the start."""
    node: str
    start_time: float
    end_time: float

    @property
    def seconds(self) -> float:
        """0 if the next phase began first: a seal can precede the acknowledgement of one of its updates."""
        return max(0.0, self.end_time - self.start_time)


def list_intervals(record: RunRecord) -> list[Interval]:
    seal_times = {entry.version: entry.seal_time for entry in record.chain if entry.seal_time is not None}
    return [*_iterate_updates(record), *_iterate_steps(record, seal_times), *_iterate_deliveries(record, seal_times)]


def _iterate_updates(record: RunRecord) -> Iterator[Interval]:
    """A trainer's start lasts until its first acknowledgement. Local work is all of its time between two encodings."""
    started_ids = set()
    for work in record.select_events(WorkEvent):
        if (acknowledgement := record.acknowledgements.get(work.update_id)) is None:
            continue
        if work.trainer not in started_ids:
            started_ids.add(work.trainer)
            yield Interval(PHASES[0], 0, work.trainer, record.start.time, acknowledgement.time)
        if (entry := record.entries_by_update_id.get(work.update_id)) and entry.seal_time is not None:
            submit_time = record.submits[work.update_id].time
            encoding_time = submit_time - work.seconds[Activity.ENCODING]
            work_time = submit_time - sum(work.seconds.values())
            times = work_time, encoding_time, submit_time, acknowledgement.time, entry.seal_time
            for phase, start_time, end_time in zip(PHASES[1:], times, times[1:], strict=False):
                yield Interval(phase, entry.version, work.trainer, start_time, end_time)


def _iterate_steps(record: RunRecord, seal_times: dict[int, float]) -> Iterator[Interval]:
    """A step begins at the seal. Certification begins when the last replica that preceded the commit ended its step."""
    last_steps = {}
    for step in sorted(record.select_events(StepEvent), key=lambda event: event.time):
        if step.version in seal_times and step.time <= record.chain[step.version].time:
            last_steps[step.version] = step
            yield Interval("step", step.version, step.replica, seal_times[step.version], step.time)
    for version, step in last_steps.items():
        yield Interval("certify and commit", version, step.replica, step.time, record.chain[version].time)


def _iterate_deliveries(record: RunRecord, versions: Iterable[int]) -> Iterator[Interval]:
    """A trainer that skips a version receives it with the next one."""
    timelines: dict[tuple[str, type], list[tuple[int, float]]] = defaultdict(list)
    for event in record.history:
        if isinstance(event, ReadEvent | AppliedEvent | LoadEvent):
            timeline = timelines[event.reader, type(event)]
            if not timeline or event.version > timeline[-1][0]:
                timeline.append((event.version, event.time))
    for trainer_id in {reader for reader, event_type in timelines if event_type is AppliedEvent}:
        for version in versions:
            start_time = record.chain[version].time
            for phase, event_type in zip(PHASES[-3:], (ReadEvent, AppliedEvent, LoadEvent), strict=True):
                timeline = timelines[trainer_id, event_type]
                if (index := bisect.bisect_left(timeline, (version,))) == len(timeline):
                    break
                yield Interval(phase, version, trainer_id, start_time, start_time := timeline[index][1])
