"""The user's side of a `Session`: all that `BaseTrainer` needs from a real store."""

import contextlib
import math
import time
from collections import deque
from collections.abc import Callable, Iterator

from volary.client.download import LocalModel
from volary.codec.sparse import get_max_payload_size
from volary.protocol.errors import VolaryError
from volary.protocol.monitoring import DiscardReason
from volary.protocol.roster import Role, get_bank
from volary.retry import SYSTEM_RANDOM
from volary.trainer.base import UnmergedPayload, WaitCancelledError
from volary.trainer.session import Session
from volary.trainer.starvation import select_density
from volary.trainer.state import create_update
from volary.trainer.submit_interval import FIRST_SHARE_RANGE, REDUCED_DENSITY, SubmitTimer
from volary.trainer.work_state import StoreStatus

_STOP_CHECK_SECONDS = 1.0


class _DeadlineError(Exception):
    """A wait inside `limit_waits` has reached its timeout."""


class SessionConnection:
    """Implements `Connection`. Once `is_stopped()` is true, a wait for the store raises WaitCancelledError."""

    def __init__(
        self, session: Session, member_id: str, is_stopped: Callable[[], bool], min_submit_interval: float | None
    ) -> None:
        self.session = session
        self._shared = session.shared
        self._member_id = member_id
        self._is_stopped = is_stopped
        self._deadline = math.inf
        self._timer = SubmitTimer(min_submit_interval, SYSTEM_RANDOM.uniform(*FIRST_SHARE_RANGE))

    @property
    def model(self) -> LocalModel:
        return self.session.model

    @property
    def unmerged_payloads(self) -> deque[UnmergedPayload]:
        return self._shared.unmerged_payloads

    @property
    def has_pending_update(self) -> bool:
        return self._shared.outbox is not None

    @property
    def trainer_count(self) -> int:
        roster = self._shared.client.roster
        return 0 if roster is None else len(roster.select_members(Role.TRAINER))

    @property
    def bank_count(self) -> int:
        roster = self._shared.client.roster
        return 0 if roster is None else len(set(map(get_bank, roster.select_members(Role.TRAINER))))

    def get_status(self) -> StoreStatus:
        self.session.raise_background_error()
        return self.get_last_status()

    def get_last_status(self) -> StoreStatus:
        shared = self._shared
        head, now = shared.head, time.monotonic()
        outcome, position = shared.last_outcome, self.model.position
        has_result = outcome is None or position is None or position.version >= (outcome.version or 0)
        self._timer.record_head(head.head.version, head.response.submit_interval_seconds, has_result)
        self._timer.record_download(now, has_result)
        is_reduced = self._timer.is_update_reduced(now, shared.upload_seconds)
        return StoreStatus(
            head.head.version,
            (shared.client.roster or head.response).parameters.max_staleness,
            head.response.is_starving and shared.is_work_requested,
            shared.last_outcome,
            rollback_version=head.response.rollback_version,
            density=REDUCED_DENSITY if is_reduced else select_density(head.response.is_starving, shared.upload_seconds),
            is_outdated="poll" in shared.outages,
            upload_version_count=min(shared.upload_version_counts),
            conflict_count=shared.conflict_count,
            is_update_due=now >= self._timer.get_due_time(shared.upload_seconds),
        )

    @contextlib.contextmanager
    def limit_waits(self, timeout: float | None) -> Iterator[None]:
        """End the block at the first wait that lasts beyond `timeout` seconds from now."""
        try:
            self._deadline = math.inf if timeout is None else time.monotonic() + timeout
            with contextlib.suppress(_DeadlineError):
                yield
        finally:
            self._deadline = math.inf

    def wait_until(self, predicate: Callable[[], bool], timeout: float | None = None, needs_store: bool = True) -> bool:
        """The first wait for the store starts the download of the model."""
        session = self.session
        if needs_store and not self._shared.is_model_requested:
            self._shared.is_model_requested = True
            self._timer.record_start(time.monotonic(), self.trainer_count, get_max_payload_size(self.model.layout))
            session.notify_change()
        end_time = min(self._deadline, math.inf if timeout is None else time.monotonic() + timeout)
        while not session.wait_until(predicate, min(end_time - time.monotonic(), _STOP_CHECK_SECONDS), needs_store):
            if (now := time.monotonic()) >= self._deadline:
                raise _DeadlineError
            if now >= end_time:
                return False
            if needs_store and self._is_stopped():
                raise WaitCancelledError("stop_event was set while the call waited for the store")
        return True

    def wait_for_acknowledgement(self, timeout: float) -> None:
        shared = self._shared
        if shared.error is None:
            with contextlib.suppress(VolaryError):
                self.session.wait_until(lambda: shared.outbox is None or shared.is_outbox_acknowledged, timeout)

    def queue_update(self, base_version: int, rebased_version: int, payload: bytes) -> str:
        shared = self._shared
        layout = self.model.layout if shared.client.storage.is_listed else None
        sequence = shared.last_sequence + 1
        update = create_update(self._member_id, sequence, base_version, rebased_version, payload, layout)
        self._timer.record_update(time.monotonic(), self.trainer_count, len(payload), shared.upload_seconds)
        try:
            if shared.is_work_private:
                shared.directory.mark_private_update(update)
            shared.directory.save_outbox(update)
            shared.outbox = update
        except BaseException as error:
            if shared.directory.may_hold_update(update):
                shared.outbox = update  # The next start would send it, so its work must not return to the residual.
            if not isinstance(error, OSError):
                raise
            raise VolaryError(f"state_directory {shared.directory.path}: cannot save the update: {error}") from error
        finally:
            self.session.notify_change()
        return update.update_id

    def report_discard(self, reason: DiscardReason) -> None:
        self._shared.health.record_discard(reason)
