"""The store and the network of a simulation: when a buffer is sealed, and when each trainer learns of it."""

import math
import threading
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import TypeAlias

import numpy as np

from volary.client.download import NO_LOOKAHEAD, Position, ScaledDelta
from volary.codec.layout import FloatArray, Layout
from volary.codec.sparse import apply_delta, get_max_payload_size
from volary.protocol.admission import get_rejection_reason
from volary.protocol.chain import VersionRecord
from volary.protocol.messages import Outcome, UpdateState
from volary.protocol.roster import Role, Roster
from volary.protocol.update import BufferEntry
from volary.store.commit.pacing import ArrivalForecast
from volary.testbed.simulator.chain import BufferedUpdate, CommittedVersion
from volary.testbed.simulator.clock import VirtualClock, VirtualCondition
from volary.trainer.base import UnmergedPayload
from volary.trainer.sender import RESTORED_REJECTIONS
from volary.trainer.starvation import compute_max_delay
from volary.trainer.submit_interval import FIRST_SHARE_RANGE, REDUCED_SHARE, SubmitTimer
from volary.trainer.work_state import StoreStatus

POLL_SECONDS = 0.1

CommitFunction: TypeAlias = Callable[[int, float, Sequence[BufferedUpdate]], CommittedVersion]
"""Receives the version, the seal time and the buffer."""


@dataclass
class SimulatedModelCopy:
    layout: Layout
    values: FloatArray
    """Shared by the trainers that have equal transfer times."""
    position: Position | None
    lookahead: ScaledDelta | None = NO_LOOKAHEAD
    recent_deltas: list[bytes] | None = None
    lock: threading.Lock = field(default_factory=threading.Lock)


@dataclass
class Connection:
    """One trainer's view of the store. Like a state directory, it survives the trainer's crashes."""

    store: "SimulatedStore"
    trainer_id: str
    transfer_seconds: float
    model: SimulatedModelCopy
    condition: VirtualCondition
    status: StoreStatus
    timer: SubmitTimer
    sequence: int = 0
    has_pending_update: bool = False
    unmerged_payloads: deque[UnmergedPayload] = field(default_factory=deque)

    def send_update(self, base_version: int, rebased_version: int, payload: bytes) -> str:
        self.sequence, self.has_pending_update = self.sequence + 1, True
        entry = BufferEntry(f"{self.trainer_id}-{self.sequence}", self.trainer_id, base_version)
        size_share = REDUCED_SHARE if self.timer.is_update_reduced(self.store.clock.now, self.transfer_seconds) else 1
        self.store.receive_update(BufferedUpdate(entry, payload, rebased_version), size_share * self.transfer_seconds)
        self.timer.record_update(self.store.clock.now, self.store.trainer_count, len(payload), self.transfer_seconds)
        self.timer.record_head(self.status.head_version, 0.0, has_result=False)
        self.schedule_update()
        return entry.update_id

    def record_download(self, version: int) -> None:
        outcome, due_time = self.status.last_outcome, self.timer.get_due_time(self.transfer_seconds)
        if outcome is not None and outcome.version == version and not self.has_pending_update:
            self.timer.record_head(version, 0.0)
            if self.timer.get_due_time(self.transfer_seconds) < due_time:
                self.schedule_update()

    def schedule_update(self) -> None:
        def set_due(sequence: int) -> None:
            if sequence == self.sequence:
                self.status = self.status._replace(is_update_due=True)
                self.condition.notify_change()

        self.status, clock = self.status._replace(is_update_due=False), self.store.clock
        delay = max(0.0, self.timer.get_due_time(self.transfer_seconds) - clock.now)
        clock.call_later(delay, partial(set_due, self.sequence))


class SimulatedStore:
    def __init__(
        self, clock: VirtualClock, roster: Roster, layout: Layout, initial_values: FloatArray, seed: int
    ) -> None:
        self.clock, self._roster, self._layout, self._initial_values = clock, roster, layout, initial_values
        self.trainer_count = len(roster.select_members(Role.TRAINER))
        self._rng = np.random.default_rng([seed, 0, 4])
        self._connections: dict[str, Connection] = {}
        self._links: dict[float, list[Connection]] = {}
        """By transfer time."""
        self._inbox: list[BufferedUpdate] = []
        self._mergeable_count = self._sealed_version = 0

    def connect_trainer(
        self, trainer_id: str, transfer_seconds: float, min_submit_interval: float | None = math.inf
    ) -> Connection:
        """Call it before `run`. The trainer already holds version 0."""
        link = self._links.setdefault(transfer_seconds, [])
        values = link[0].model.values if link else self._initial_values.copy()
        model = SimulatedModelCopy(self._layout, values, Position(0, 0, ""))
        status = StoreStatus(0, self._roster.parameters.max_staleness, False, None)
        timer = SubmitTimer(min_submit_interval, self._rng.uniform(*FIRST_SHARE_RANGE))
        timer.record_head(0, 0.0)
        timer.record_start(self.clock.now, self.trainer_count, get_max_payload_size(self._layout))
        link.append(Connection(self, trainer_id, transfer_seconds, model, VirtualCondition(self.clock), status, timer))
        link[-1].schedule_update()
        self._connections[trainer_id] = link[-1]
        return link[-1]

    def receive_update(self, update: BufferedUpdate, delay: float) -> None:
        def add_update() -> None:
            max_staleness = self._roster.parameters.max_staleness
            self._inbox.append(update)
            if get_rejection_reason(update.entry, self._sealed_version, max_staleness, self._roster) is None:
                self._mergeable_count += 1

        self.clock.call_later(delay, add_update)

    def run(self, commit_version: CommitFunction, step_seconds: float) -> None:
        """The store's task."""
        while True:
            self._wait_for_buffer()
            updates, seal_time = self._inbox, self.clock.now
            self._inbox, self._mergeable_count, self._sealed_version = [], 0, self._sealed_version + 1
            for connection in self._connections.values():
                connection.status = connection.status._replace(is_work_requested=False)
            self.clock.sleep(step_seconds)
            record, delta, lookahead = commit_version(self._sealed_version, seal_time, updates)
            self._report_outcomes(updates, record)
            self._publish_version(delta, lookahead)

    def _wait_for_buffer(self) -> None:
        buffer_size, commit_time = self._roster.parameters.buffer_size, self.clock.now
        forecast, is_starving = ArrivalForecast(), False
        while True:
            self.clock.sleep(POLL_SECONDS)
            if self._mergeable_count >= buffer_size:
                return
            forecast.observe_count(self.clock.now, self._mergeable_count)
            if not is_starving and (is_starving := forecast.is_late(self.clock.now - commit_time, buffer_size)):
                counts = len(self._connections), self._mergeable_count, buffer_size
                for connection in self._connections.values():
                    delay = self._rng.uniform(0, compute_max_delay(*counts, connection.transfer_seconds))
                    self.clock.call_later(delay, partial(self._request_work, connection, self._sealed_version))

    def _request_work(self, connection: Connection, sealed_version: int) -> None:
        """The request ends with the next seal."""
        if sealed_version == self._sealed_version:
            connection.status = connection.status._replace(is_work_requested=True)
            connection.condition.notify_change()

    def _report_outcomes(self, updates: Sequence[BufferedUpdate], record: VersionRecord) -> None:
        weights = {update.trainer: update.weight for update in record.merged}
        reasons = {update.trainer: update.reason for update in record.rejected}
        for update in updates:
            connection = self._connections[update.entry.trainer]
            weight, reason = weights.get(connection.trainer_id), reasons.get(connection.trainer_id)
            state = UpdateState.MERGED if weight else UpdateState.REJECTED
            outcome = Outcome(update.entry.update_id, state, version=self._sealed_version, weight=weight, reason=reason)
            connection.status, connection.has_pending_update = connection.status._replace(last_outcome=outcome), False
            if reason in RESTORED_REJECTIONS:
                connection.unmerged_payloads.append(UnmergedPayload(update.entry.base_version, update.payload))

    def _publish_version(self, delta: bytes, lookahead: ScaledDelta) -> None:
        position = Position(0, self._sealed_version, "")
        for transfer_seconds, link in self._links.items():
            self.clock.call_later(transfer_seconds, partial(self._deliver_delta, link, position, delta, lookahead))
        for connection in self._connections.values():
            connection.status = connection.status._replace(head_version=position.version)
            connection.condition.notify_change()

    def _deliver_delta(
        self, link: Sequence[Connection], position: Position, delta: bytes, lookahead: ScaledDelta
    ) -> None:
        apply_delta(self._layout, link[0].model.values, delta)
        for connection in link:
            connection.model.position, connection.model.lookahead = position, lookahead
            if connection.model.recent_deltas is not None:
                connection.model.recent_deltas.append(delta)
            connection.record_download(position.version)
            connection.condition.notify_change()
