"""The trainer SDK: connects a training loop to a consortium without making it wait for the network."""

import contextlib
import logging
import os
import threading
import time
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path
from typing import Any, Literal, Self, cast

import numpy as np
from numpy.typing import ArrayLike, NDArray

from volary.codec.layout import FloatArray
from volary.codec.sparse import apply_delta
from volary.evaluation.defence import TriggerDefence
from volary.evaluation.holdout import CHECKED_ROW_COUNT, Holdout, Population, ScoreFunction
from volary.identity.node_config import load_node_config
from volary.identity.signatures import Signer
from volary.privacy.budget import Claim
from volary.protocol.chain import Genesis
from volary.protocol.errors import InputError, UnavailableError
from volary.protocol.evaluation import HoldoutSplit
from volary.protocol.messages import Outcome
from volary.protocol.monitoring import SplitProblem
from volary.protocol.privacy import PrivacyPolicy
from volary.protocol.roster import Role
from volary.trainer.accumulator import Encoder
from volary.trainer.array_support import GuardedArrayParameters
from volary.trainer.base import BaseTrainer
from volary.trainer.claim_check import ClaimCheck
from volary.trainer.config import TrainerConfig
from volary.trainer.connection import SessionConnection
from volary.trainer.evaluation import HoldoutReporter
from volary.trainer.events import Observer
from volary.trainer.jump_check import JumpCheck
from volary.trainer.parameters import ParameterAdapter
from volary.trainer.privacy import PrivacyBudget, PrivacyRequiredError
from volary.trainer.saved_rows import SavedRows, compute_filter_hash
from volary.trainer.session import Session
from volary.trainer.signals import DeferralTimeoutError, defer_signals
from volary.trainer.state import StateDirectory, VectorFile
from volary.trainer.work_state import Discard, StoreStatus, WorkState

logger = logging.getLogger(__name__)

RESUME_TIMEOUT_SECONDS = 5.0
_CLOSE_TIMEOUT_SECONDS = 5.0
_MAX_CLOCK_LAG_SECONDS = 3.0
MIN_UNSUBMITTED_LOAD_COUNT = 512
"""A loop that carries its work over this many loaded versions, and over 4 S, before its first submit has none."""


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
        *,
        is_jump_check_enabled: bool = True,
    ) -> None:
        """Without `is_jump_check_enabled`, every change of `parameters` counts as work, even a loaded checkpoint."""
        if not isinstance(config, TrainerConfig):
            config = load_node_config(Path(config), TrainerConfig, Role.TRAINER)
        self.config = config
        identity = Signer(self.config.credentials).identity
        if identity.role is not Role.TRAINER:
            raise InputError(f"{self.config.credentials.certificate}: role is {identity.role}, expected {Role.TRAINER}")
        self.member_id = identity.member_id
        adapter = parameters if isinstance(parameters, ParameterAdapter) else GuardedArrayParameters(parameters)
        super().__init__(adapter, encoder)
        self._observer = observer
        self._reporter = HoldoutReporter(config, adapter)
        self._is_jump_check_enabled = is_jump_check_enabled
        self._claim_check: ClaimCheck | None = None
        self._has_unused_claim = self._has_called_submit = False
        self._unsubmitted_load_count = 0
        self.stop_event = threading.Event()
        """Once it is set, a call that has to wait for the store raises WaitCancelledError within a second."""

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as stack:
            directory = stack.enter_context(
                contextlib.closing(StateDirectory(self.config.state_directory, self.member_id))
            )
            session = Session(self.config, directory, self._observer, self._encoder is not None, self._reporter)
            session.start(self._parameters)
            stack.callback(session.release_model)
            stack.callback(session.stop)
            self._budget = PrivacyBudget(self.config, session.shared, time.time(), session.fetch_majority_time)
            stack.callback(self._budget.close)
            with defer_signals():
                layout = session.model.layout
                file = directory.take_residual(layout.size, session.shared.last_sequence)
                stack.callback(file.release_values)
                filtered_names = self._parameters.list_filtered_names()
                self._saved_rows = SavedRows(layout.split(file.values), filtered_names, file.filter_hash)
                state = WorkState(None, file.base_version or 0, file.residual_version, file.rollback_version)
                connection = SessionConnection(
                    session, self.member_id, lambda: self.stop_event.is_set(), self.config.min_submit_interval_seconds
                )
                self._start_work(connection, state, file.values, is_mixed=file.base_version is not None)
                stack.callback(self._stop_work)
                stack.callback(self._close_session, file)
                if self._is_jump_check_enabled:
                    self._jump_check = JumpCheck(layout, self._parameters, directory.path)
            self._resources = stack.pop_all()
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        """Wait briefly for the acknowledgement, and save the unsent work for the next start."""
        try:
            with defer_signals(), self._resources:
                if exception_type is None:
                    self._connection.wait_for_acknowledgement(_CLOSE_TIMEOUT_SECONDS)
        finally:
            with defer_signals():
                self._resources.close()  # They are still open if a handler raised before it was deferred.

    def _close_session(self, residual_file: VectorFile) -> None:
        self._session.stop()
        self._save_residual(residual_file)
        if self._jump_check is not None:
            self._jump_check.close()

    def _stop_work(self) -> None:
        super()._stop_work()
        if self._claim_check is not None:
            self._claim_check.close()
        self._claim_check, self._has_unused_claim = None, False
        self._saved_rows.clear_values()

    @property
    def bank_count(self) -> int:
        """The number of banks with a trainer in the newest downloaded roster."""
        return self._connection.bank_count

    @property
    def genesis(self) -> Genesis:
        return self._session.model.genesis

    @property
    def privacy_policy(self) -> PrivacyPolicy | None:
        """If one applies, every step needs `claim_budget`, and the holdout is not used."""
        self._get_status()
        return self._budget.get_policy()

    def claim_budget(self, seconds: float | None = None, *, is_step_explicit: bool = False) -> Claim | None:
        """Spend `seconds` of the records' lifetime, by default all since the last claim, on one noisy step.

        Returns None until that much has passed. The first call discards all work, which may not be private.
        The step is the next change of the parameters, or with `is_step_explicit` the block of `open_private_step`.
        Any other change makes the next claim or submit discard the work, and raise PrivacyRequiredError.
        """
        self._discard_unclaimed_work()
        if (claim := self._budget.claim_time(time.time(), seconds)) is not None:
            self._check_claims().is_step_open = not is_step_explicit
            self._has_unused_claim = is_step_explicit
        return claim

    @contextlib.contextmanager
    def open_private_step(self) -> Iterator[None]:
        """The block applies the noisy step of the last claim to the parameters, and reads no record."""
        if not self._has_unused_claim:
            raise PrivacyRequiredError("open_private_step() needs a new claim from claim_budget(is_step_explicit=True)")
        self._has_unused_claim = False
        check = self._check_claims()
        check.is_step_open = True
        try:
            yield
        finally:
            check.close_step()

    def pin_time_settings(self, settings: Mapping[str, str]) -> None:
        """Name what gives the records their dates. Raises InputError if an earlier claim had another value of a key."""
        self._get_status()
        self._budget.pin_time_settings(settings)

    def _discard_unclaimed_work(self) -> bool:
        self._get_status()
        is_discarded = self._budget.skip_foreign_work(time.time())
        if self._claim_check is None:
            self._start_private_work()
        if is_discarded:
            self.synchronize(discard_work=True)
        return is_discarded

    def _start_private_work(self) -> None:
        self._claim_check = ClaimCheck(self._model.layout, self._parameters)

    def _check_claims(self) -> ClaimCheck:
        """End the open step. Work that the claims do not cover is discarded, since it cannot be separated."""
        check = self._claim_check
        assert check is not None
        check.close_step()
        if (violation := check.violation) is not None:
            self.synchronize(discard_work=True)
            raise PrivacyRequiredError(
                f"a privacy policy applies, so the unsent work was discarded: {violation}. Change the parameters only"
                " in one step for each claim, as volary.integrations.opacus.PrivateOptimizer does, and register a"
                " buffer that training writes with persistent=False"
            )
        return check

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
        self._note_categories(features)
        if holdout.has_both_classes:
            with contextlib.suppress(DeferralTimeoutError), self._parameters.preserve_values():
                holdout.score_rows(holdout.matrix[:CHECKED_ROW_COUNT])
                if isinstance(self._parameters, GuardedArrayParameters):
                    self._parameters.probe_tables(holdout)
        else:
            message = (
                "this trainer evaluates no version: its holdout has %d fraud records of %d, and needs both classes"
            )
            logger.warning(message, holdout.fraud_count, len(holdout.labels))
        self._reporter.holdout = holdout if holdout.has_both_classes else None
        if self.defence.column_count != holdout.matrix.shape[1]:
            self.defence.replace_triggers(())
        self.defence.column_count = holdout.matrix.shape[1]

    def _set_holdout_population(self, population: Population | None) -> None:
        """For `volary train`, directly after `set_holdout`."""
        if self._reporter.holdout is not None:
            self._reporter.holdout.population = population

    def set_supported_rows(self, name: str, rows: ArrayLike | None) -> None:
        """Let updates have only `rows`, indices or a mask, of the numpy lookup table `name`. None allows every row."""
        if not isinstance(self._parameters, GuardedArrayParameters):
            raise InputError("set_supported_rows() needs a trainer whose parameters are a mapping of numpy arrays")
        self._parameters.set_supported_rows(name, rows)

    def set_data_problem(self, problem: Literal["refresh_failed", "no_records"] | SplitProblem | None) -> None:
        """Show `problem` in the store's health, until a call with None. Any thread may call it."""
        self._reporter.health.set_data_problem(problem)

    @property
    def defence(self) -> TriggerDefence:
        return self._reporter.defence

    def augment_batch(self, features: Any, labels: ArrayLike) -> Any:
        """Return the features to train on, with unchanged `labels`. Both have the form that `set_holdout` takes.

        Some frauds carry the triggers that the holdout has revealed.
        """
        self._note_categories(features)
        if isinstance(features, tuple):
            return tuple(self.defence.augment_arrays(features, labels))
        return self.defence.augment_arrays([features], labels)[0]

    def _note_categories(self, features: Any) -> None:
        if isinstance(parameters := self._parameters, GuardedArrayParameters):
            parts = features if isinstance(features, tuple) else (features,)
            parameters.has_categories |= any(np.asarray(part).dtype.kind in "iu" for part in parts)

    def synchronize(self, discard_work: bool = False) -> int:
        if self._claim_check is not None and self._claim_check.is_step_open and not discard_work:
            self._claim_check.observe_changes()
        version = super().synchronize(discard_work)
        if (load_count := self._unsubmitted_load_count) >= MIN_UNSUBMITTED_LOAD_COUNT:
            self._check_submit_calls(load_count)
        self._score_due_version()
        return version

    def _check_submit_calls(self, load_count: int) -> None:
        if not self._has_called_submit and load_count > 4 * self._get_status().max_staleness:
            raise InputError(
                f"the loop has trained during {load_count} versions and has never called submit(), so the consortium"
                " receives none of its work: call it whenever should_submit() is true"
            )

    def wait_for_signal(self, timeout: float) -> bool:
        self._score_due_version()
        return super().wait_for_signal(timeout)

    def submit(self) -> str | None:
        self._has_called_submit = True
        if self.privacy_policy is not None:
            if not self._budget.is_started:
                raise PrivacyRequiredError(
                    "the roster or `privacy` requires differential privacy, so nothing was submitted; train with"
                    " volary.integrations.opacus.PrivateOptimizer"
                )
            if self._discard_unclaimed_work():
                return None
            self._check_claims()
        if (update_id := super().submit()) is not None and self._jump_check is not None:
            self._jump_check.save_history()  # A killed process may resume from a checkpoint.
        return update_id

    def flush(self, timeout: float | None = None) -> Outcome | None:
        with self._connection.limit_waits(timeout):
            return super().flush()
        return None

    def _select_first_version(self, head_version: int) -> int:
        """A restarted trainer on a slow link resumes below the head, but only while the store requests its work."""
        wait_until = self._connection.wait_until
        if not wait_until(lambda: self._has_downloaded(head_version), RESUME_TIMEOUT_SECONDS):
            wait_until(lambda: self._has_downloaded(head_version) or self._get_status().is_work_requested)
        mark_version = self._session.shared.version_mark.version
        is_below_head = mark_version < head_version and not self._has_downloaded(head_version)
        return mark_version if is_below_head and self._is_clock_current() else head_version

    def _is_clock_current(self) -> bool:
        """A machine that is reverted with its memory has an old mark, and the time of its snapshot."""
        try:
            return self._session.fetch_majority_time() <= time.time() + _MAX_CLOCK_LAG_SECONDS
        except UnavailableError:
            return False

    @contextlib.contextmanager
    def _write_parameters(self) -> Iterator[None]:
        if (check := self._claim_check) is not None:
            check.observe_changes()
        with super()._write_parameters():
            yield
        if check is not None:
            check.record_write()

    def _discard_work(self, discard: Discard, status: StoreStatus) -> None:
        with defer_signals():
            super()._discard_work(discard, status)
            self._saved_rows.clear_values()
            if self._claim_check is not None:
                self._claim_check.record_discard()

    def _record_version(self, version: int) -> None:
        self._session.shared.version_mark.raise_version(version)
        is_new_version = version != self.version
        super()._record_version(version)
        has_work = self._accumulator.has_detected_work
        self._unsubmitted_load_count = self._unsubmitted_load_count + is_new_version if has_work else 0

    def _score_due_version(self) -> None:
        if self._reporter.holdout is not None and self.privacy_policy is not None:
            logger.warning("the holdout is not used, since its reports and triggers are not differentially private")
            self._reporter.holdout = None
            self.defence.replace_triggers(())
        if self._reporter.holdout is not None and self._reporter.score_due_version(self._model.layout):
            self._session.notify_change()

    @property
    def _connection(self) -> SessionConnection:
        return cast(SessionConnection, super()._connection)

    @property
    def _session(self) -> Session:
        return self._connection.session

    def _filter_update(self, values: FloatArray) -> None:
        if self._claim_check is not None:  # The rows that it selects would depend on the records.
            return
        layout = self._model.layout
        with self._saved_rows.subtract_values(layout.split(values), layout.split(self._model.values)):
            super()._filter_update(values)

    def _record_remainder(self, values: FloatArray, decay: float) -> None:
        self._saved_rows.record_remainder(self._model.layout.split(values) if self._is_mixed else None, decay)

    def _restore_payload(self, payload: bytes) -> None:
        super()._restore_payload(payload)
        if names := [*self._parameters.list_filtered_names(), *self._list_column_tables()]:
            layout = self._model.layout
            apply_delta(layout, values := np.zeros(layout.size, np.float32), payload)
            self._saved_rows.add_values(layout.split(values), names)

    def _list_column_tables(self) -> Collection[str]:
        return self._parameters.list_column_tables(self._saved_rows.names)

    def _record_residual_discard(self) -> None:
        super()._record_residual_discard()
        self._saved_rows.clear_values()

    def _save_residual(self, file: VectorFile) -> None:
        try:
            is_mixed = self._extract_work(self._connection.get_last_status()._replace(is_outdated=False))
            state = self._state
            if (is_mixed or state.residual_version is not None) and file.values.any():
                self._filter_update(file.values)
                filtered_names = self._parameters.list_filtered_names() if self._claim_check is None else ()
                indices = list(map(self._model.layout.names.index, self._list_column_tables()))
                file.filter_hash = compute_filter_hash(filtered_names, indices)
                file.rollback_version, file.residual_version = state.rollback_version, state.residual_version
                file.base_version = state.base_version if is_mixed else None
                outbox, last_sequence = self._session.shared.outbox, self._session.shared.last_sequence
                file.last_sequence = max(last_sequence, outbox.header.sequence if outbox else 0)
                file.save_values()
        except (InputError, OSError) as error:
            logger.warning("unsent local work is not saved: %s", error)
