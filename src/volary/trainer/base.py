"""The SDK's calls, with no I/O or clock. `Trainer` connects them to a store, and the simulator to a virtual one."""

import contextlib
import logging
import threading
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import NamedTuple, Protocol

from volary.client.download import NO_LOOKAHEAD, Position, ScaledDelta
from volary.codec.layout import FloatArray, Layout
from volary.protocol.errors import InputError, VolaryError
from volary.protocol.messages import Outcome
from volary.protocol.monitoring import DiscardReason
from volary.trainer.accumulator import RESIDUAL_DECAY, Encoder, UpdateDraft, WorkAccumulator, encode_draft
from volary.trainer.decoded_deltas import release_deltas
from volary.trainer.jump_check import JumpCheck
from volary.trainer.parameters import ParameterAdapter
from volary.trainer.signals import defer_signals
from volary.trainer.sparse_work import SparseWork
from volary.trainer.work_state import Discard, StoreStatus, WorkState

logger = logging.getLogger(__name__)


class WaitCancelledError(VolaryError):
    """`Trainer.stop_event` was set while a call waited for the store."""


class UnmergedPayload(NamedTuple):
    base_version: int
    payload: bytes


class ModelCopy(Protocol):
    """The newest downloaded version, as in `LocalModel`."""

    layout: Layout
    values: FloatArray
    position: Position | None
    lookahead: ScaledDelta | None
    recent_deltas: list[bytes] | None
    lock: threading.Lock


class Connection(Protocol):
    """One trainer's access to a real or a simulated store."""

    @property
    def model(self) -> ModelCopy: ...

    @property
    def unmerged_payloads(self) -> deque[UnmergedPayload]:
        """Updates that return to the residual."""

    @property
    def has_pending_update(self) -> bool: ...

    @property
    def trainer_count(self) -> int: ...

    def get_status(self) -> StoreStatus:
        """Raises the error that ended the connection, if there is one."""

    def wait_until(self, predicate: Callable[[], bool], timeout: float | None = None, needs_store: bool = True) -> bool:
        """Return False after `timeout` seconds. With `needs_store`, a long outage raises UnavailableError."""

    def queue_update(self, base_version: int, rebased_version: int, payload: bytes) -> str:
        """Return the update's ID. After an exception, `has_pending_update` tells whether it was queued."""

    def report_discard(self, reason: DiscardReason) -> None: ...


class BaseTrainer:
    """Applies the decisions of `WorkState` and `JumpCheck` to a `WorkAccumulator`. `_start_work` opens it."""

    def __init__(self, parameters: ParameterAdapter, encoder: Encoder | None) -> None:
        self._parameters = parameters
        self._encoder = encoder
        self._accepts_sparse_drafts = encoder is None
        self._state = WorkState()
        self._open_connection: Connection | None = None
        self._jump_check: JumpCheck | None = None
        self.discard_count = 0
        """Rises whenever unsent work is discarded. A loop that holds work outside the parameters must then drop it."""

    @property
    def version(self) -> int | None:
        """The version that the parameters are on; None before the first `synchronize`."""
        return self._state.version

    @property
    def has_pending_update(self) -> bool:
        """Whether the last update still awaits its outcome."""
        return self._connection.has_pending_update

    @property
    def trainer_count(self) -> int:
        """The number of trainers in the newest downloaded roster."""
        return self._connection.trainer_count

    def synchronize(self, discard_work: bool = False) -> int:
        """Move the parameters, with their unsubmitted work, onto the newest downloaded version; return its number.

        The parameters also receive the version's lookahead, a multiple of its delta that never counts as work.
        Call it before every batch: it costs microseconds except after a new version or a submit. The first call waits
        for the head, unless a commit needs this restarted trainer. Later calls wait only if the download is more than
        S/2 versions behind it, or S while the store lacks updates.
        `discard_work` drops the unsubmitted work and the residual, which leaves exactly the global model.
        """
        status = self._get_status()
        if discard_work:
            self._discard_work(Discard(DiscardReason.REQUESTED), status)
            return self._load_version(status.head_version)
        min_version = self._select_first_version(status.head_version) if self.version is None else 0
        return self._load_version(min_version, has_lookahead=True)

    def should_submit(self) -> bool:
        """Return whether to submit now, however little work there is. Cheap enough to call after every batch.

        True when the submit interval has passed, when the store lacks updates for the next version, when the work is
        about to become too stale, and when a deferred `submit` can proceed and load a version that includes the
        previous update. Also true after a rollback, which makes further work on the loaded version useless.
        """
        is_pending, status, position = self.has_pending_update, self._get_status(), self._model.position
        downloaded_version = -1 if position is None else position.version
        return not is_pending and self._state.should_submit(status, self._is_mixed, downloaded_version)

    def wait_for_signal(self, timeout: float) -> bool:
        """Sleep until `should_submit()`, for at most `timeout` seconds, and return its value."""
        return self._connection.wait_until(self.should_submit, timeout, needs_store=False)

    def submit(self) -> str | None:
        """Queue the local work as an update, load the newest version, and return the update's ID.

        While the previous update is pending, the submit is deferred: it returns None, the parameters are unchanged, and
        training continues from them. It also returns None, but discards the work, if that began before a rollback or
        over S versions before the upload would end, or if the parameters have jumped to other weights.
        """
        is_pending, status = self.has_pending_update, self._get_status()
        if (version := self.version) is None:
            raise InputError("call synchronize() before the first submit(), so that training starts from a version")
        self._state = self._state.record_submit_call(is_deferred=is_pending)
        if is_pending:
            return None
        self._parameters.restore_preserved_values()
        with defer_signals(), self._model.lock:
            jump = self._find_jump(is_final=True)
            self._expire_residual(status)
            state, is_mixed = self._state, self._is_mixed
            discard = state.find_invalidation(status) or jump
            discard = discard or state.find_staleness(status, is_mixed) or state.find_late_upload(status, is_mixed)
            if discard is None:
                self._restore_unmerged_work(status)
                update_id = self._submit_work(status, version)
            else:
                self._discard_work(discard, status)
        if discard is None:
            self._load_version(0)
            return update_id
        # A version above the head may need this trainer's next update.
        self._load_version(min(state.get_work_version(is_mixed) + 1, status.head_version), is_exact=True)
        return None

    def flush(self, timeout: float | None = None) -> Outcome | None:
        """Wait for the outcome of every `submit`, load exactly the resulting version, and return the last outcome.

        Returns None if the last update was refused, if there was none, or if all this takes over `timeout` seconds.
        """
        while self._connection.wait_until(lambda: not self.has_pending_update, timeout):
            if not self._state.is_submit_deferred:
                status = self._get_status()
                self._load_version(status.head_version, is_exact=True)
                return status.last_outcome
            self.submit()
        return None

    @property
    def _connection(self) -> Connection:
        if self._open_connection is None:
            raise InputError("the trainer is not open: use it in a `with volary.Trainer(...) as trainer:` block")
        return self._open_connection

    @property
    def _model(self) -> ModelCopy:
        return self._connection.model

    @property
    def _is_mixed(self) -> bool:
        return self._accumulator.has_work_in_residual

    def _get_status(self) -> StoreStatus:
        return self._connection.get_status()

    def _select_first_version(self, head_version: int) -> int:
        """Return the lowest version that the first `synchronize` accepts. It may wait for that version's lookahead."""
        self._connection.wait_until(lambda: self._has_downloaded(head_version))
        return head_version

    def _has_downloaded(self, version: int) -> bool:
        position = self._model.position
        return position is not None and position.version >= version and self._model.lookahead is not None

    def _start_work(
        self,
        connection: Connection,
        state: WorkState | None = None,
        residual: FloatArray | None = None,
        is_mixed: bool = False,
    ) -> None:
        """`state` and `is_mixed` describe `residual`."""
        self._accumulator = WorkAccumulator(connection.model.layout, self._parameters, residual)
        self._accumulator.has_work_in_residual = is_mixed
        self._state, self._open_connection = state or WorkState(), connection

    def _extract_work(self, status: StoreStatus) -> bool:
        """Move all work to the `residual` of `_start_work`, and return `is_mixed`. Only `_stop_work` may follow."""
        self._parameters.restore_preserved_values()
        if discard := self._state.find_invalidation(status) or self._find_jump(is_final=True):
            self._discard_work(discard, status)
        self._expire_residual(status, will_mix=True)
        self._restore_unmerged_work(status)
        if (is_mixed := self._is_mixed or self._accumulator.has_work()) or self._state.residual_version is not None:
            self._accumulator.extract_residual()
        return is_mixed

    def _stop_work(self) -> None:
        self._open_connection = self._jump_check = None
        self._accumulator.close()
        del self._accumulator
        release_deltas()

    def _load_version(self, min_version: int, is_exact: bool = False, has_lookahead: bool = False) -> int:
        """Wait for a model of at least `min_version` that is at most S/2 behind the head, and rebase onto it.

        While the store requests work the limit is S, since the head stands still and the next commit may need it.
        With `is_exact`, or if the deltas since the last call are gone, the work moves to the residual instead.
        """
        model, accumulator, min_version = self._model, self._accumulator, max(min_version, self.version or 0)
        self._parameters.restore_preserved_values()

        def is_model_usable() -> bool:
            status, position = self._get_status(), model.position
            max_lag = max(1, status.max_staleness if status.is_work_requested else status.max_staleness // 2)
            required_version = max(min_version, status.head_version - max_lag, status.rollback_version)
            if position is None or position.version < required_version:
                return False
            return not has_lookahead or model.lookahead is not None or self.version in (None, position.version)

        def get_lookahead() -> ScaledDelta:
            return (model.lookahead or NO_LOOKAHEAD) if has_lookahead else NO_LOOKAHEAD

        while True:
            self._connection.wait_until(is_model_usable)
            status, position = self._get_status(), model.position
            is_loaded = not is_exact and accumulator.is_loaded and get_lookahead() is accumulator.lookahead
            is_loaded = is_loaded and position is not None and position.version == self.version
            if discard := self._state.find_invalidation(status) or self._find_jump(is_final=not is_loaded):
                self._discard_work(discard, status)
            elif is_loaded and position is not None:
                return position.version
            with defer_signals(), model.lock:
                if model.position is None or model.position.version < max(min_version, status.rollback_version):
                    continue
                is_idle = self._is_mixed and not accumulator.has_work()
                if is_idle and (discard := self._state.find_staleness(status, is_mixed=True)):
                    self._discard_work(discard, status)
                if is_exact:
                    self._expire_residual(status, will_mix=True)
                elif accumulator.needs_deltas:  # Once they are gone, the work would mix with the residual.
                    self._expire_residual(status._replace(is_outdated=False))
                version, lookahead = model.position.version, get_lookahead()
                with self._write_parameters():
                    if is_exact or not accumulator.rebase_work(model.values, model.recent_deltas, lookahead):
                        accumulator.load_model(model.values, lookahead, model.recent_deltas)
                    self._record_version(version)
            if self._jump_check is not None:
                self._jump_check.check_repeats()
            return version

    def _find_jump(self, is_final: bool) -> Discard | None:
        if self._jump_check is None or not (jump := self._jump_check.find_jump(is_final)):
            return None
        return Discard(DiscardReason.WEIGHT_JUMP, f"the parameters {jump}, so the newest version replaces them")

    @contextlib.contextmanager
    def _write_parameters(self) -> Iterator[None]:
        """Keep the block's changes from the jump check."""
        if (check := self._jump_check) is None:
            yield
            return
        check.begin_write()
        is_unchanged = False
        try:
            yield
        except InputError:
            # Values that are not finite stop a write before it begins, and a loop may then load a checkpoint.
            is_unchanged = self._accumulator.is_loaded
            raise
        finally:
            if not is_unchanged:
                check.end_write(self._state.rollback_version)

    def _discard_work(self, discard: Discard, status: StoreStatus) -> None:
        """Drop the work, the residual and the unmerged updates. The next `_load_version` replaces the parameters."""
        with defer_signals():
            self._accumulator.discard_work()
            self._connection.unmerged_payloads.clear()
            if self._jump_check is not None:
                self._jump_check.stop_observing()
            self._state = self._state.record_discard(discard, status)
            self.discard_count += 1
            self._connection.report_discard(discard.reason)
        if discard.cause is not None:
            logger.warning("discarding the unsubmitted work: %s", discard.cause)

    def _expire_residual(self, status: StoreStatus, will_mix: bool = False) -> None:
        """Drop what earlier updates omitted if it would make the work too old. Call it with the model's lock.

        If the residual cannot be separated from newer work, it becomes part of that work and sets its base.
        """
        state, accumulator = self._state, self._accumulator
        if self._is_mixed:
            return
        is_harmful = will_mix and state.would_residual_age_work(status) and accumulator.has_work()
        if not (is_harmful or state.is_residual_expired(status)):
            return
        if accumulator.discard_residual(self._model.values, self._model.recent_deltas):
            self._record_residual_discard()
        else:
            accumulator.has_work_in_residual = True

    def _record_residual_discard(self) -> None:
        self._state = self._state.record_residual_discard()

    def _record_version(self, version: int) -> None:
        """Called after each write that leaves the parameters on `version`."""
        self._state = self._state.record_load(version, self._accumulator.has_detected_work or self._is_mixed)
        self._model.recent_deltas = [] if self._accumulator.needs_deltas else None

    def _submit_work(self, status: StoreStatus, rebased_version: int) -> str:
        """Call it with the model's lock. After an exception the work is either in the outbox or still unsent."""
        model, limits = self._model, (self._state.oldest_version, status.head_version, status.max_staleness)
        self._state = self._state.record_update(status)
        version = model.position.version if model.position else -1
        values_to_load = model.values if version >= rebased_version else None
        with self._write_parameters():
            draft = UpdateDraft(model.layout, model.values[:0], model.values, *limits, status.density)
            may_be_sparse = values_to_load is not None and self._accepts_sparse_drafts
            if may_be_sparse and (work := self._accumulator.find_sparse_work(model.values, model.recent_deltas)):
                update_id = self._submit_sparse_work(work, draft, rebased_version)
            else:
                update_id = self._submit_dense_work(values_to_load, draft, rebased_version)
            if values_to_load is not None:
                self._record_version(version)
        return update_id

    def _submit_sparse_work(self, work: SparseWork, draft: UpdateDraft, rebased_version: int) -> str:
        draft = replace(draft, values=work.entries.values, indices=work.entries.indices)
        payload, base_version = (self._encoder or encode_draft)(draft)
        try:
            update_id = self._connection.queue_update(base_version, rebased_version, payload)
        except BaseException:
            if self.has_pending_update:
                self._accumulator.keep_remainder(work)
            raise
        self._accumulator.keep_remainder(work)
        self._accumulator.load_sparse_model(work, RESIDUAL_DECAY)
        return update_id

    def _submit_dense_work(self, values_to_load: FloatArray | None, draft: UpdateDraft, rebased_version: int) -> str:
        with self._accumulator.collect_work(values_to_load, RESIDUAL_DECAY) as values:
            self._filter_update(values)
            payload, base_version = (self._encoder or encode_draft)(replace(draft, values=values))
            try:
                update_id = self._connection.queue_update(base_version, rebased_version, payload)
            except BaseException:
                if not self.has_pending_update and self._encoder is None:
                    self._accumulator.restore_payload(payload)
                self._record_remainder(values, 1.0)
                raise
            self._record_remainder(values, RESIDUAL_DECAY)
        return update_id

    def _filter_update(self, values: FloatArray) -> None:
        self._parameters.filter_update(self._model.layout, values)

    def _record_remainder(self, values: FloatArray, decay: float) -> None:
        """Called with what the encoder has left of an update. `decay` times that remains in the residual."""

    def _restore_unmerged_work(self, status: StoreStatus) -> None:
        """Restored work keeps its base. Older work is dropped, since it would make the next update too stale."""
        payloads = self._connection.unmerged_payloads
        while payloads:
            base_version, payload = payloads.popleft()
            if self._state.can_carry(status, base_version):
                self._state = self._state.record_restored_work(base_version)
                self._restore_payload(payload)

    def _restore_payload(self, payload: bytes) -> None:
        self._accumulator.restore_payload(payload)
