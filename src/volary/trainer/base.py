"""The SDK's calls, with no I/O or clock. `Trainer` connects them to a store, and the simulator to a virtual one."""

import logging
import threading
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable
from typing import NamedTuple, Protocol

from volary.client.download import NO_LOOKAHEAD, Position, ScaledDelta
from volary.codec.layout import FloatArray, Layout
from volary.codec.sparse import DEFAULT_DENSITY
from volary.protocol.errors import InputError, VolaryError
from volary.protocol.messages import Outcome
from volary.trainer.accumulator import RESIDUAL_DECAY, Encoder, UpdateDraft, WorkAccumulator, encode_draft
from volary.trainer.parameters import ParameterAdapter
from volary.trainer.signals import defer_signals

logger = logging.getLogger(__name__)


class WaitCancelledError(VolaryError):
    """`Trainer.stop_event` was set while a call waited for the store."""


class UnmergedPayload(NamedTuple):
    base_version: int
    payload: bytes


class StoreStatus(NamedTuple):
    """What one trainer knows of the store."""

    head_version: int
    max_staleness: int
    is_work_requested: bool
    last_outcome: Outcome | None
    rollback_version: int = 0
    density: float = DEFAULT_DENSITY
    """Of an update that is submitted now."""
    is_outdated: bool = False
    """The store is unreachable, so the head may be any number of versions later."""
    upload_version_count: int = 0
    """The versions that are expected to commit during an upload."""

    @property
    def submit_staleness(self) -> int:
        """The staleness at which work must be submitted, so that it arrives within S."""
        upload_margin = self.upload_version_count + max(1, self.upload_version_count // 4)
        return max(1, self.max_staleness - max(2, self.max_staleness // 4, upload_margin))


class ModelCopy(Protocol):
    """The newest downloaded version, as in `LocalModel`."""

    layout: Layout
    values: FloatArray
    position: Position | None
    lookahead: ScaledDelta | None
    recent_deltas: list[bytes] | None
    lock: threading.Lock


class BaseTrainer(ABC):
    """A subclass calls `_start_work` before the first public call."""

    def __init__(self, parameters: ParameterAdapter, encoder: Encoder | None) -> None:
        self._parameters = parameters
        self._encoder = encoder
        self._version: int | None = None
        self.discard_count = 0
        """Rises whenever unsent work is discarded. A loop that holds work outside the parameters must then drop it."""

    @property
    def version(self) -> int | None:
        """The version that the parameters are on; None before the first `synchronize`."""
        return self._version

    @property
    @abstractmethod
    def has_pending_update(self) -> bool:
        """Whether the last update still awaits its outcome."""

    @property
    @abstractmethod
    def trainer_count(self) -> int:
        """The number of trainers in the newest downloaded roster."""

    def synchronize(self, discard_work: bool = False) -> int:
        """Move the parameters, with their unsubmitted work, onto the newest downloaded version; return its number.

        The parameters also receive the version's lookahead, a multiple of its delta that never counts as work.
        Call it before every batch: it costs microseconds except after a new version or a submit. The first call waits
        for the download, and later calls wait only if the download is more than S/2 versions behind the head.
        While the store lacks updates, they accept S versions, and after a restart the first call accepts the last
        process's version if the head takes over 5 s to download.
        `discard_work` drops the unsubmitted work and the residual, which leaves exactly the global model.
        """
        status = self._get_status()
        if discard_work:
            with defer_signals():
                self._discard_work()
                self._version, self._has_deferred_work = None, False
            return self._load_version(status.head_version)
        min_version = self._select_first_version(status.head_version) if self._version is None else 0
        return self._load_version(min_version, has_lookahead=True)

    def should_submit(self) -> bool:
        """Return whether to submit now, however little work there is. Cheap enough to call after every batch.

        True when the store lacks updates for the next version, when the work is about to become too stale, and when
        a deferred `submit` can proceed and load a version that includes the previous update. Also true after a
        rollback, which makes further work on the loaded version useless.
        """
        is_pending, status = self.has_pending_update, self._get_status()
        if self._version is None or is_pending:
            return False
        if status.rollback_version > self._rollback_version:
            return True
        if status.is_work_requested or status.head_version - self._work_version >= status.submit_staleness:
            return True
        position, outcome = self._model.position, status.last_outcome
        outcome_version = (outcome.version or 0) if outcome else 0
        return self._has_deferred_work and position is not None and position.version >= outcome_version

    def wait_for_signal(self, timeout: float) -> bool:
        """Sleep until `should_submit()`, for at most `timeout` seconds, and return its value."""
        return self._wait_until(self.should_submit, timeout, needs_store=False)

    def submit(self) -> str | None:
        """Queue the local work as an update, load the newest version, and return the update's ID.

        While the previous update is pending, the submit is deferred: it returns None, the parameters are unchanged, and
        training continues from them. It also returns None, but discards the work, if that began before a rollback, or
        over S versions before the upload would end.
        """
        is_pending, status = self.has_pending_update, self._get_status()
        if self._version is None:
            raise InputError("call synchronize() before the first submit(), so that training starts from a version")
        self._has_deferred_work = is_pending
        if is_pending:
            return None
        self._parameters.restore_preserved_values()
        with defer_signals(), self._model.lock:
            self._discard_expired_residual(status)
            work_version, update_id = self._work_version, None
            if status.rollback_version <= self._rollback_version and not self._discard_late_work(status):
                self._restore_unmerged_work(status)
                update_id = self._submit_work(status, self._version)
        # A version above the head may need this trainer's next update.
        min_version = min(work_version + 1, status.head_version) if update_id is None else 0
        self._load_version(min_version, is_exact=update_id is None)
        return update_id

    def flush(self, timeout: float | None = None) -> Outcome | None:
        """Wait for the outcome of every `submit`, load exactly the resulting version, and return the last outcome.

        Returns None if the last update was refused, if there was none, or if all this takes over `timeout` seconds.
        """
        while self._wait_until(lambda: not self.has_pending_update, timeout):
            if not self._has_deferred_work:
                status = self._get_status()
                self._load_version(status.head_version, is_exact=True)
                return status.last_outcome
            self.submit()
        return None

    @property
    @abstractmethod
    def _model(self) -> ModelCopy: ...

    @property
    @abstractmethod
    def _unmerged_payloads(self) -> deque[UnmergedPayload]:
        """Updates that return to the residual."""

    @abstractmethod
    def _get_status(self) -> StoreStatus:
        """Raises the error that ended the connection, if there is one."""

    @abstractmethod
    def _wait_until(
        self, predicate: Callable[[], bool], timeout: float | None = None, needs_store: bool = True
    ) -> bool:
        """Return False after `timeout` seconds. With `needs_store`, a long outage raises UnavailableError."""

    @abstractmethod
    def _queue_update(self, base_version: int, rebased_version: int, payload: bytes) -> str:
        """Return the update's ID. After an exception, `has_pending_update` tells whether it was queued."""

    def _select_first_version(self, head_version: int) -> int:
        """Return the lowest version that the first `synchronize` accepts."""
        return head_version

    def _start_work(
        self,
        layout: Layout,
        residual: FloatArray | None = None,
        rollback_version: int = 0,
        base_version: int | None = None,
        residual_version: int | None = None,
    ) -> None:
        """All of `residual` is from after `rollback_version`.

        Its unsubmitted work began on `base_version`, and what earlier updates omitted on `residual_version`. None
        means that there is no such part.
        """
        self._rollback_version = rollback_version
        self._accumulator = WorkAccumulator(layout, self._parameters, residual)
        self._accumulator.has_work_in_residual = base_version is not None
        self._version = None
        self._base_version = base_version or 0
        self._residual_version = residual_version
        self._submit_head_version: int | None = None
        """The head at this process's last submit."""
        self._has_discarded_late_work = False
        """Since that submit."""
        self._has_deferred_work = False

    @property
    def _work_version(self) -> int:
        """The version on which the unsubmitted work began. Work in the residual has the residual's age."""
        if self._accumulator.has_work_in_residual and self._residual_version is not None:
            return min(self._base_version, self._residual_version)
        return self._base_version

    def _load_version(self, min_version: int, is_exact: bool = False, has_lookahead: bool = False) -> int:
        """Wait for a model of at least `min_version` that is at most S/2 behind the head, and rebase onto it.

        While the store requests work the limit is S, since the head stands still and the next commit may need it.
        With `is_exact`, or if the deltas since the last call are gone, the work moves to the residual instead.
        After a rollback, the work and the residual are discarded, since they would bring the undone versions back.
        """
        model, min_version = self._model, max(min_version, self._version or 0)
        self._parameters.restore_preserved_values()

        def is_model_usable() -> bool:
            status, position = self._get_status(), model.position
            max_lag = max(1, status.max_staleness if status.is_work_requested else status.max_staleness // 2)
            required_version = max(min_version, status.head_version - max_lag, status.rollback_version)
            if position is None or position.version < required_version:
                return False
            # `_select_first_version` has decided how long the first call waits for the lookahead.
            return not has_lookahead or model.lookahead is not None or self._version in (None, position.version)

        def get_lookahead() -> ScaledDelta:
            return (model.lookahead or NO_LOOKAHEAD) if has_lookahead else NO_LOOKAHEAD

        while True:
            self._wait_until(is_model_usable)
            rollback_version = self._get_status().rollback_version
            is_exact |= rollback_version > self._rollback_version
            is_loaded = not is_exact and self._accumulator.is_loaded and get_lookahead() is self._accumulator.lookahead
            if is_loaded and (position := model.position) is not None and position.version == self._version:
                return position.version
            with defer_signals(), model.lock:
                if model.position is not None and model.position.version >= max(min_version, rollback_version):
                    if rollback_version > self._rollback_version:
                        self._discard_undone_work(rollback_version)
                    if self._accumulator.has_work_in_residual and not self._accumulator.has_work():
                        self._discard_stale_work(self._get_status())
                    if is_exact:
                        self._discard_expired_residual(self._get_status(), will_receive_work=True)
                    elif self._accumulator.needs_deltas:  # Once they are gone, the residual would age the work.
                        self._discard_expired_residual(self._get_status()._replace(is_outdated=False))
                    lookahead = get_lookahead()
                    if is_exact or not self._accumulator.rebase_work(model.values, model.recent_deltas, lookahead):
                        self._accumulator.load_model(model.values, lookahead)
                    self._record_version(model.position.version)
                    return model.position.version

    def _discard_work(self) -> None:
        self._accumulator.discard_work()
        self._unmerged_payloads.clear()
        self._residual_version = None
        self.discard_count += 1

    def _get_min_carried_version(self, status: StoreStatus) -> int:
        """Return the oldest version whose work an update may carry over from earlier updates.

        That version becomes the update's base, so it leaves S/2 versions for the upload, or twice the last one's count.
        """
        if status.is_outdated:
            return status.head_version + 1
        end_version = (status.last_outcome and status.last_outcome.version) or status.head_version
        delay = 0 if self._submit_head_version is None else end_version - 1 - self._submit_head_version
        max_age = min(status.submit_staleness, status.max_staleness - max(status.max_staleness // 2, 2 * delay))
        return status.head_version - max(0, max_age)

    def _discard_expired_residual(self, status: StoreStatus, will_receive_work: bool = False) -> None:
        """Drop what earlier updates omitted once its oldest part is nearly too stale. Call it with the model's lock.

        If the residual cannot be separated from newer work, it becomes part of that work and sets its base. So with
        `will_receive_work` it is also dropped if it would age the work by more than S/8 versions.
        """
        accumulator, version = self._accumulator, self._residual_version
        if version is None or accumulator.has_work_in_residual:
            return
        is_much_older = version < self._base_version - status.max_staleness // 8
        is_harmful = will_receive_work and is_much_older and accumulator.has_work()
        if version >= self._get_min_carried_version(status) and not is_harmful:
            return
        if accumulator.discard_residual(self._model.values, self._model.recent_deltas):
            self._residual_version = None
        else:
            accumulator.has_work_in_residual = True

    def _discard_undone_work(self, rollback_version: int) -> None:
        self._discard_work()
        self._rollback_version, self._has_deferred_work = rollback_version, False

    def _discard_stale_work(self, status: StoreStatus) -> bool:
        """Return whether the work is too stale. The residual, which is older, is discarded with it."""
        is_stale = status.head_version - self._work_version > status.max_staleness
        if is_stale:
            message = "discarding the work since version %d: the head is %d and max_staleness is %d"
            logger.warning(message, self._work_version, status.head_version, status.max_staleness)
            self._discard_work()
        return is_stale

    def _discard_late_work(self, status: StoreStatus) -> bool:
        """Like `_discard_stale_work`, and also for work that the store would refuse at the end of its upload.

        Newer work would age during that upload, and be refused in turn. It happens only once between two uploads,
        since only an upload corrects the estimate, and not while the head stands still for lack of updates.
        If an upload takes over S versions, newer work would be late too, so nothing is discarded.
        """
        if self._discard_stale_work(status):
            return True
        if status.upload_version_count > status.max_staleness:
            return False
        staleness = status.head_version + status.upload_version_count - self._work_version
        if staleness <= status.max_staleness or status.is_work_requested or self._has_discarded_late_work:
            return False
        message = "discarding the work since version %d: an upload takes %d versions and max_staleness is %d"
        logger.warning(message, self._work_version, status.upload_version_count, status.max_staleness)
        self._discard_work()
        self._has_discarded_late_work = True
        return True

    def _record_version(self, version: int) -> None:
        """Note that the parameters are on `version`. Work keeps the version on which it began as its base."""
        self._version = version
        self._model.recent_deltas = [] if self._accumulator.needs_deltas else None
        if not (self._accumulator.has_detected_work or self._accumulator.has_work_in_residual):
            self._base_version = version

    def _submit_work(self, status: StoreStatus, rebased_version: int) -> str:
        """Call it with the model's lock. After an exception the work is either in the outbox or in the residual."""
        oldest_version = self._extend_residual(self._base_version)
        model, limits = self._model, (oldest_version, status.head_version, status.max_staleness)
        self._submit_head_version, self._has_discarded_late_work = status.head_version, False
        version = model.position.version if model.position else -1
        is_loadable = version >= rebased_version
        with self._accumulator.collect_work(model.values if is_loadable else None, RESIDUAL_DECAY) as values:
            draft = UpdateDraft(model.layout, values, model.values, *limits, status.density)
            payload, base_version = (self._encoder or encode_draft)(draft)
            try:
                update_id = self._queue_update(base_version, rebased_version, payload)
            except BaseException:
                if not self.has_pending_update and self._encoder is None:
                    self._accumulator.restore_payload(payload)
                raise
        if is_loadable:
            self._record_version(version)
        return update_id

    def _extend_residual(self, version: int) -> int:
        """Note that the residual receives work that began on `version`. Return the version of its oldest part."""
        self._residual_version = version if self._residual_version is None else min(self._residual_version, version)
        return self._residual_version

    def _restore_unmerged_work(self, status: StoreStatus) -> None:
        """Restored work keeps its base. Older work is dropped, since it would make the next update too stale."""
        while self._unmerged_payloads:
            base_version, payload = self._unmerged_payloads.popleft()
            if base_version >= self._get_min_carried_version(status):
                self._extend_residual(base_version)
                self._accumulator.restore_payload(payload)
                self._base_version = min(self._base_version, base_version)
