"""The trainer SDK: connects a training loop to a consortium without making it wait for the network."""

import contextlib
import logging
import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Self

from numpy.typing import NDArray

from volary.identity.node_config import load_node_config
from volary.identity.signatures import Signer
from volary.protocol.chain import Genesis
from volary.protocol.errors import InputError, VolaryError
from volary.protocol.messages import Outcome
from volary.protocol.roster import Role
from volary.trainer.accumulator import RESIDUAL_DECAY, Encoder, UpdateDraft, WorkAccumulator, encode_draft
from volary.trainer.config import TrainerConfig
from volary.trainer.events import Observer
from volary.trainer.parameters import ArrayParameters, ParameterAdapter
from volary.trainer.session import Session
from volary.trainer.state import StateDirectory, create_update

logger = logging.getLogger(__name__)

_CLOSE_TIMEOUT_SECONDS = 5.0


class Trainer:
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
        self._parameters = parameters if isinstance(parameters, ParameterAdapter) else ArrayParameters(parameters)
        self._observer = observer
        self._encoder = encoder
        self._open_session: Session | None = None

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as stack:
            directory = stack.enter_context(
                contextlib.closing(StateDirectory(self.config.state_directory, self.member_id))
            )
            session = Session(self.config, directory, self._observer, self._encoder is not None)
            session.start(self._parameters)
            stack.callback(session.stop)
            self._residual_file = directory.take_residual(session.model.layout.size)
            self._accumulator = WorkAccumulator(session.model.layout, self._parameters, self._residual_file.values)
            self._version: int | None = None
            self._base_version = 0
            self._has_deferred_work = False
            self._open_session, self._resources = session, stack.pop_all()
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        """Wait briefly for the acknowledgement, and save the unsent work for the next start."""
        session, shared = self._session, self._session.shared
        with self._resources:
            try:
                if exception_type is None and shared.error is None:
                    with contextlib.suppress(VolaryError):
                        session.wait_until(
                            lambda: shared.outbox is None or shared.is_outbox_acknowledged, _CLOSE_TIMEOUT_SECONDS
                        )
                session.stop()
                self._save_residual()
            finally:
                self._open_session = None

    @property
    def genesis(self) -> Genesis:
        return self._session.model.genesis

    @property
    def version(self) -> int | None:
        """The version that the parameters are on; None before the first `synchronize`."""
        return self._version

    @property
    def has_pending_update(self) -> bool:
        """Whether the last update still awaits its outcome."""
        return self._session.shared.outbox is not None

    def synchronize(self, discard_work: bool = False) -> int:
        """Move the parameters, with their unsubmitted work, onto the newest downloaded version; return its number.

        Call it before every batch: it costs microseconds unless there is a new version. The first call waits for the
        download, and later calls wait only if the download is more than S/2 versions behind the head.
        `discard_work` drops the unsubmitted work and the residual, which leaves exactly the global model.
        """
        session = self._session
        if discard_work:
            self._accumulator.discard_work()
            self._version, self._has_deferred_work = None, False
        return self._load_version(session.shared.head.head.version if self._version is None else 0)

    def should_submit(self) -> bool:
        """Return whether to submit now, however little work there is. Cheap enough to call after every batch.

        True when the store lacks updates for the next version, when the work is about to become too stale, and when
        a deferred `submit` can proceed and load a version that includes the previous update.
        """
        session = self._session
        session.raise_background_error()
        if self._version is None or session.shared.outbox is not None:
            return False
        head = session.shared.head
        max_staleness = head.response.parameters.max_staleness
        is_almost_stale = head.head.version - self._base_version >= max(1, max_staleness - max(2, max_staleness // 4))
        if is_almost_stale or (head.response.is_starving and session.shared.is_work_requested):
            return True
        position, outcome = session.model.position, session.shared.last_outcome
        outcome_version = (outcome.version or 0) if outcome else 0
        return self._has_deferred_work and position is not None and position.version >= outcome_version

    def wait_for_signal(self, timeout: float) -> bool:
        """Sleep until `should_submit()`, for at most `timeout` seconds, and return its value."""
        return self._session.wait_until(self.should_submit, timeout, needs_store=False)

    def submit(self) -> str | None:
        """Queue the local work as an update, load the newest version, and return the update's ID.

        Returns None, and keeps the work, in two cases. While the previous update is pending the submit is deferred:
        the parameters are unchanged, and training continues from them. Work that is already too stale moves to the
        residual and is sent with the next update.
        """
        session, shared = self._session, self._session.shared
        session.raise_background_error()
        if self._version is None:
            raise InputError("call synchronize() before the first submit(), so that training starts from a version")
        self._has_deferred_work = shared.outbox is not None
        if self._has_deferred_work:
            return None
        self._restore_unmerged_work()
        if shared.head.head.version - self._base_version > shared.head.response.parameters.max_staleness:
            self._load_version(self._base_version + 1, is_exact=True)
            return None
        payload, base_version = self._encode_work()
        update = create_update(self.member_id, shared.last_sequence + 1, base_version, payload)
        try:
            shared.directory.save_outbox(update)
        except OSError as error:
            self._accumulator.restore_payload(payload)
            raise VolaryError(f"state_directory {shared.directory.path}: cannot save the update: {error}") from error
        shared.outbox = update
        session.notify_change()
        self._load_version(0)
        return update.update_id

    def flush(self, timeout: float | None = None) -> Outcome | None:
        """Wait for the outcome of every `submit`, load exactly the resulting version, and return the last outcome.

        Returns None if the last update was refused, if there was none, or if an outcome takes over `timeout` seconds.
        """
        session, shared = self._session, self._session.shared
        while session.wait_until(lambda: shared.outbox is None, timeout):
            if not self._has_deferred_work:
                self._load_version(shared.head.head.version, is_exact=True)
                return shared.last_outcome
            self.submit()
        return None

    @property
    def _session(self) -> Session:
        if self._open_session is None:
            raise InputError("the trainer is not open: use it in a `with volary.Trainer(...) as trainer:` block")
        return self._open_session

    def _load_version(self, min_version: int, is_exact: bool = False) -> int:
        """Wait for a model of at least `min_version` that is at most S/2 behind the head, and rebase onto it.

        With `is_exact`, or if the deltas since the last call are gone, the work moves to the residual instead.
        """
        session, shared, model = self._session, self._session.shared, self._session.model
        min_version = max(min_version, self._version or 0)

        def is_model_usable() -> bool:
            head, position = shared.head, model.position
            max_lag = max(1, head.response.parameters.max_staleness // 2)
            return position is not None and position.version >= max(min_version, head.head.version - max_lag)

        if not shared.is_model_requested:
            shared.is_model_requested = True
            session.notify_change()
        while True:
            session.wait_until(is_model_usable)
            if not is_exact and (position := model.position) is not None and position.version == self._version:
                return position.version
            with model.lock:
                if model.position is not None and model.position.version >= min_version:
                    if is_exact or not self._accumulator.rebase_work(model.values, model.recent_deltas):
                        self._accumulator.load_model(model.values)
                    self._record_version(model.position.version)
                    return model.position.version

    def _record_version(self, version: int) -> None:
        """Note that the parameters are on `version`. Work keeps the version on which it began as its base."""
        self._version = version
        self._session.model.recent_deltas = [] if self._accumulator.needs_deltas else None
        if not self._accumulator.has_work():
            self._base_version = version

    def _encode_work(self) -> tuple[bytes, int]:
        model, head = self._session.model, self._session.shared.head
        limits = (self._base_version, head.head.version, head.response.parameters.max_staleness)
        with model.lock:
            version = model.position.version if model.position else -1
            is_loadable = version >= (self._version or 0)
            with self._accumulator.collect_work(model.values if is_loadable else None, RESIDUAL_DECAY) as values:
                encoded = (self._encoder or encode_draft)(UpdateDraft(model.layout, values, model.values, *limits))
            if is_loadable:
                self._record_version(version)
        return encoded

    def _restore_unmerged_work(self) -> None:
        while self._session.shared.unmerged_payloads:
            self._accumulator.restore_payload(self._session.shared.unmerged_payloads.popleft())

    def _save_residual(self) -> None:
        try:
            self._restore_unmerged_work()
            if self._accumulator.extract_residual().any():
                self._residual_file.save_values()
        except (InputError, OSError) as error:
            logger.warning("unsent local work is not saved: %s", error)
