"""The trainer SDK: connects a training loop to a consortium without making it wait for the network."""

import contextlib
import logging
import math
import os
import threading
import time
from collections import deque
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, Literal, Self

from numpy.typing import ArrayLike, NDArray

from volary.evaluation.defence import TriggerDefence
from volary.evaluation.holdout import CHECKED_ROW_COUNT, Holdout, ScoreFunction
from volary.identity.node_config import load_node_config
from volary.identity.signatures import Signer
from volary.protocol.chain import Genesis
from volary.protocol.errors import InputError, VolaryError
from volary.protocol.evaluation import HoldoutSplit
from volary.protocol.messages import Outcome
from volary.protocol.roster import Role
from volary.trainer.accumulator import Encoder
from volary.trainer.base import BaseTrainer, ModelCopy, StoreStatus, UnmergedPayload, WaitCancelledError
from volary.trainer.config import TrainerConfig
from volary.trainer.evaluation import HoldoutReporter
from volary.trainer.events import Observer
from volary.trainer.parameters import ArrayParameters, ParameterAdapter
from volary.trainer.session import Session
from volary.trainer.signals import DeferralTimeoutError, defer_signals
from volary.trainer.starvation import select_density
from volary.trainer.state import StateDirectory, create_update

logger = logging.getLogger(__name__)

RESUME_TIMEOUT_SECONDS = 5.0
_CLOSE_TIMEOUT_SECONDS = 5.0
_STOP_CHECK_SECONDS = 1.0


class _DeadlineError(Exception):
    """A wait inside `flush` has reached its timeout."""


class Trainer(BaseTrainer):
    """Use it from one thread, as a context manager. It changes `parameters` only inside its own calls.

    with volary.Trainer("trainer.toml", parameters) as trainer:
        for step, batch in enumerate(batches, 1):
            trainer.synchronize()
            train_on_batch(parameters, batch)
            if step % 100 == 0 or trainer.should_submit():
                trainer.submit()
    """

    def __init__(
        self,
        config: TrainerConfig | str | os.PathLike[str],
        parameters: Mapping[str, NDArray[Any]] | ParameterAdapter,
        observer: Observer | None = None,
        encoder: Encoder | None = None,
    ) -> None:
        if not isinstance(config, TrainerConfig):
            config = load_node_config(Path(config), TrainerConfig, Role.TRAINER)
        self.config = config
        identity = Signer(self.config.credentials).identity
        if identity.role is not Role.TRAINER:
            raise InputError(f"{self.config.credentials.certificate}: role is {identity.role}, expected {Role.TRAINER}")
        self.member_id = identity.member_id
        adapter = parameters if isinstance(parameters, ParameterAdapter) else ArrayParameters(parameters)
        super().__init__(adapter, encoder)
        self._observer = observer
        self._reporter = HoldoutReporter(config, adapter)
        self._open_session: Session | None = None
        self._deadline = math.inf
        self.stop_event = threading.Event()
        """Once it is set, a call that has to wait for the store raises WaitCancelledError within a second."""

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as stack:
            directory = stack.enter_context(
                contextlib.closing(StateDirectory(self.config.state_directory, self.member_id))
            )
            session = Session(self.config, directory, self._observer, self._encoder is not None, self._reporter)
            session.start(self._parameters)
            stack.callback(session.stop)
            with defer_signals():
                self._residual_file = file = directory.take_residual(session.model.layout.size)
                versions = file.rollback_version, file.base_version, file.residual_version
                self._start_work(session.model.layout, file.values, *versions)
                self._open_session = session
                stack.callback(self._close_session)
            self._resources = stack.pop_all()
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        """Wait briefly for the acknowledgement, and save the unsent work for the next start."""
        try:
            with defer_signals(), self._resources:
                shared = self._session.shared
                if exception_type is None and shared.error is None:
                    with contextlib.suppress(VolaryError):
                        self._session.wait_until(
                            lambda: shared.outbox is None or shared.is_outbox_acknowledged, _CLOSE_TIMEOUT_SECONDS
                        )
        finally:
            with defer_signals():
                self._resources.close()  # They are still open if a handler raised before it was deferred.

    def _close_session(self) -> None:
        try:
            self._session.stop()
            self._save_residual()
        finally:
            self._open_session = None

    @property
    def genesis(self) -> Genesis:
        return self._session.model.genesis

    @property
    def trainer_count(self) -> int:
        roster = self._session.shared.client.roster
        return 0 if roster is None else len(roster.select_members(Role.TRAINER))

    @property
    def has_pending_update(self) -> bool:
        return self._session.shared.outbox is not None

    def set_holdout(
        self,
        features: ArrayLike | tuple[ArrayLike, ...],
        labels: ArrayLike,
        score: ScoreFunction,
        legitimate_weight: float = 1.0,
        *,
        split: HoldoutSplit = "random",
    ) -> None:
        """Evaluate the consortium's versions on these records, on which the model must never train.

        `features` is an array with one row per record, or a tuple of such arrays; integers are categories. `labels`
        is 1 for fraud and 0 otherwise. `score(*features)` returns each record's log odds of fraud. It runs inside
        `synchronize` and `wait_for_signal`, on real and on altered records, while the parameters hold exactly a global
        version. If the legitimate records are a sample, each stands for `legitimate_weight` records. Pass
        `split="time"` if the records are later than the training records; every report of quality states it.
        """
        holdout = Holdout(features, labels, score, legitimate_weight, split)
        if holdout.has_both_classes:
            with contextlib.suppress(DeferralTimeoutError), self._parameters.preserve_values():
                holdout.score_rows(holdout.matrix[:CHECKED_ROW_COUNT])
        else:
            message = (
                "this trainer evaluates no version: its holdout has %d fraud records of %d, and needs both classes"
            )
            logger.warning(message, holdout.fraud_count, len(holdout.labels))
        self._reporter.holdout = holdout if holdout.has_both_classes else None
        if self.defence.column_count != holdout.matrix.shape[1]:
            self.defence.replace_triggers(())
        self.defence.column_count = holdout.matrix.shape[1]

    def set_data_problem(self, problem: Literal["refresh_failed", "no_records"] | None) -> None:
        """Show `problem` in the store's health, until a call with None. Any thread may call it."""
        self._reporter.health.set_data_problem(problem)

    @property
    def defence(self) -> TriggerDefence:
        return self._reporter.defence

    def augment_batch(self, features: Any, labels: ArrayLike) -> Any:
        """Return the features to train on, with unchanged `labels`. Both have the form that `set_holdout` takes.

        Some frauds carry the triggers that the holdout has revealed.
        """
        if isinstance(features, tuple):
            return tuple(self.defence.augment_arrays(features, labels))
        return self.defence.augment_arrays([features], labels)[0]

    def synchronize(self, discard_work: bool = False) -> int:
        version = super().synchronize(discard_work)
        self._score_due_version()
        return version

    def wait_for_signal(self, timeout: float) -> bool:
        self._score_due_version()
        return super().wait_for_signal(timeout)

    def flush(self, timeout: float | None = None) -> Outcome | None:
        try:
            self._deadline = math.inf if timeout is None else time.monotonic() + timeout
            return super().flush()
        except _DeadlineError:
            return None
        finally:
            self._deadline = math.inf

    def _score_due_version(self) -> None:
        if self._reporter.score_due_version(self._model.layout):
            self._session.notify_change()

    @property
    def _session(self) -> Session:
        if self._open_session is None:
            raise InputError("the trainer is not open: use it in a `with volary.Trainer(...) as trainer:` block")
        return self._open_session

    @property
    def _model(self) -> ModelCopy:
        return self._session.model

    @property
    def _unmerged_payloads(self) -> deque[UnmergedPayload]:
        return self._session.shared.unmerged_payloads

    def _get_status(self) -> StoreStatus:
        self._session.raise_background_error()
        return self._get_last_status()

    def _get_last_status(self) -> StoreStatus:
        shared = self._session.shared
        head = shared.head
        is_requested = head.response.is_starving and shared.is_work_requested
        return StoreStatus(
            head.head.version,
            head.response.parameters.max_staleness,
            is_requested,
            shared.last_outcome,
            rollback_version=head.response.rollback_version,
            density=select_density(head.response.is_starving, shared.upload_seconds),
            is_outdated="poll" in shared.outages,
            upload_version_count=min(shared.upload_version_counts),
        )

    def _wait_until(
        self, predicate: Callable[[], bool], timeout: float | None = None, needs_store: bool = True
    ) -> bool:
        """The first wait for the store starts the download of the model."""
        session = self._session
        if needs_store and not session.shared.is_model_requested:
            session.shared.is_model_requested = True
            session.notify_change()
        end_time = min(self._deadline, math.inf if timeout is None else time.monotonic() + timeout)
        while not session.wait_until(predicate, min(end_time - time.monotonic(), _STOP_CHECK_SECONDS), needs_store):
            if (now := time.monotonic()) >= self._deadline:
                raise _DeadlineError
            if now >= end_time:
                return False
            if needs_store and self.stop_event.is_set():
                raise WaitCancelledError("stop_event was set while the call waited for the store")
        return True

    def _select_first_version(self, head_version: int) -> int:
        """A restarted trainer that is far behind resumes at the version that it had, but only if commits depend on it.

        A reverted snapshot of the machine's memory cannot be recognized, and the head is then the only safe version.
        """
        model, directory = self._session.model, self._session.shared.directory
        resume_version = None if directory.may_be_copy else directory.resume_version

        def has_head() -> bool:
            return (position := model.position) is not None and position.version >= head_version

        timeout = None if resume_version is None else RESUME_TIMEOUT_SECONDS
        if self._wait_until(lambda: has_head() and model.lookahead is not None, timeout) or resume_version is None:
            return head_version
        self._wait_until(lambda: resume_version >= head_version or has_head() or self._get_status().is_work_requested)
        return head_version if has_head() else min(resume_version, head_version)

    def _queue_update(self, base_version: int, rebased_version: int, payload: bytes) -> str:
        shared = self._session.shared
        update = create_update(self.member_id, shared.last_sequence + 1, base_version, rebased_version, payload)
        try:
            shared.directory.save_outbox(update)
            shared.outbox = update
        except BaseException as error:
            if shared.directory.may_hold_update(update):
                shared.outbox = update  # The next start would send it, so its work must not return to the residual.
            if not isinstance(error, OSError):
                raise
            raise VolaryError(f"state_directory {shared.directory.path}: cannot save the update: {error}") from error
        finally:
            self._session.notify_change()
        return update.update_id

    def _save_residual(self) -> None:
        try:
            self._parameters.restore_preserved_values()
            accumulator, file = self._accumulator, self._residual_file
            status = self._get_last_status()._replace(is_outdated=False)
            self._discard_expired_residual(status, will_receive_work=True)
            self._restore_unmerged_work(status)
            has_work = accumulator.has_work_in_residual or accumulator.has_work()
            if (has_work or self._residual_version is not None) and accumulator.extract_residual().any():
                file.rollback_version, file.residual_version = self._rollback_version, self._residual_version
                file.base_version = self._base_version if has_work else None
                file.save_values()
        except (InputError, OSError) as error:
            logger.warning("unsent local work is not saved: %s", error)
