"""Scores global versions on the trainer's holdout, and sends the reports.

The background thread copies each version that is due. The user's thread scores the copy, since only it may touch the
model, and then restores the parameters exactly. A version that the model history holds is not copied: an undo log keeps
it readable, and the history keeps it durable (journal/evaluation-cost.md).
"""

import asyncio
import contextlib
import functools
import logging
import math
import threading
import time
from collections import deque
from collections.abc import Sequence
from typing import Literal

import msgspec
import numpy as np

from volary.client.download import LocalModel, fetch_genesis, follow_route, plan_route
from volary.client.relay import Relay
from volary.codec.layout import FloatArray, Layout
from volary.evaluation.defence import TriggerDefence
from volary.evaluation.evaluator import Evaluator, is_evaluation_due
from volary.evaluation.holdout import Holdout
from volary.evaluation.peak import Peak
from volary.evaluation.tracking import has_local_fall
from volary.evaluation.versions import ModelVersion
from volary.files import read_checksummed_file, write_checksummed_file, write_file_atomically
from volary.identity.signatures import Signer
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import IntegrityError, RefusalError, UnavailableError, VolaryError
from volary.protocol.evaluation import EvaluationReceipt, EvaluationReport, HoldoutSplit
from volary.protocol.version_ranges import VersionRanges
from volary.retry import SYSTEM_RANDOM
from volary.trainer import model_history
from volary.trainer.config import TrainerConfig
from volary.trainer.health import TrainerHealth
from volary.trainer.model_files import ModelFile
from volary.trainer.model_history import HistoryReader, HistoryValues
from volary.trainer.parameters import ParameterAdapter
from volary.trainer.reference_files import ReferenceFiles
from volary.trainer.scoring_budget import ScoringBudget
from volary.trainer.shared import SharedState
from volary.trainer.signals import DeferralTimeoutError

logger = logging.getLogger(__name__)

STATUS_FILE_NAME = "holdout.json"
BEST_DIRECTORY_NAME = "best.1"
PEAK_FILE_NAME = "holdout-peak.1"
MAX_SCORING_SECONDS = 5.0
"""Per call of the SDK. All trainers score the same version, so a longer call would stop the commits.

An unfinished evaluation then pauses for at least as long, since a loop may need many calls before it submits.
"""

_REPORTS_PER_SECOND = 200
_MAX_SPREAD_SECONDS = 5.0
"""The trainers of a large roster score a version after random delays, so the commits and the reports stay steady."""
_SAVE_SPREAD_FACTOR = 4
"""Trainers that share a disk save their versions over this many times as long."""
_SEAL_TIME_COUNT = 64
_DURATION_COUNT = 4
_LOGGED_FALL_COUNT = 100
"""The log reports a fall that is larger than this many fluctuations are likely to be."""


class HoldoutStatus(msgspec.Struct, frozen=True, kw_only=True):
    """The trainer's own figures, with the consortium's alarm and best version."""

    format_version: Literal[2] = 2
    version: int
    case_count: int
    auprc: float
    trigger_loss: float | None
    is_alarm: bool
    last_good_version: int | None
    split: HoldoutSplit = "random"


class HoldoutReporter:
    def __init__(self, config: TrainerConfig, parameters: ParameterAdapter) -> None:
        self.holdout: Holdout | None = None
        self.lost_versions: VersionRanges = ()
        self.health = TrainerHealth()
        self.defence = TriggerDefence(np.random.default_rng())
        self._config = config
        self._parameters = parameters
        self._history = HistoryReader(config.state_directory / model_history.DIRECTORY_NAME)
        self._evaluator: Evaluator | None = None
        self._receipt: EvaluationReceipt | None = None
        self._last_seal_version = -1
        self._seal_times: deque[float] = deque(maxlen=_SEAL_TIME_COUNT)
        self._unfinished: tuple[Holdout, ModelVersion] | None = None
        self._resume_time = 0.0
        self._scoring_seconds = 0.0
        self._budget = ScoringBudget(time.monotonic())
        self._peak_report: EvaluationReport | None = None
        self._durations: deque[float] = deque(maxlen=_DURATION_COUNT)
        self._finish_time = -float("inf")
        """Of the last evaluation. It is infinite while one runs, which is no idle time."""
        self._due_models: deque[ModelVersion] = deque(maxlen=1)
        self._restored_models: deque[ModelVersion] = deque(maxlen=1)
        self._downloaded_models: deque[ModelVersion] = deque(maxlen=1)
        self._unsaved_references: deque[list[ModelVersion]] = deque(maxlen=1)
        self._has_stable_best = False
        """While the model improves, each best version is replaced at the next report, so saving it is futile."""
        self._spread_seconds = self._due_time = 0.0
        self._reference_lock = threading.Lock()
        self._best_files: ReferenceFiles | None = None
        self._saved_best_version: int | None = None
        self._has_private_changes = False
        """Every evaluation then scores the earlier versions again, so they are kept in files."""
        self._previous_best_version: int | None = None
        self._unreadable_version: int | None = None
        """The best version when a stored version last was unreadable. The history's copy of it is not used again."""
        self._saved_peak = Peak()
        self._reports: deque[EvaluationReport] = deque(maxlen=4)

    def select_version(self, manifests: Sequence[Manifest]) -> int | None:
        """Return the last version that is due among those that the model is about to pass."""
        selected, cost = None, self._estimate_cost()
        for seal in (manifest.seal for manifest in manifests if manifest.seal):
            if self._last_seal_version != seal.version - 1:
                self._seal_times.clear()
            # Not the parent's time: if the replicas' clocks differ, each change of the sealer would start an interval.
            previous_time = max((value for value in self._seal_times if value <= seal.time), default=seal.time)
            if is_evaluation_due(seal.version, seal.time, previous_time, *cost):
                selected = seal.version
            self._last_seal_version = seal.version
            self._seal_times.append(seal.time)
        return selected

    def _estimate_cost(self) -> tuple[float, float]:
        """Return `cost_seconds` and `idle_seconds` for `is_evaluation_due`.

        A low budget doubles the interval, so that evaluations need not pause until the budget is refilled. Only a
        surplus goes to the version interval, since the trainers' selections there may differ.
        """
        now, seconds = time.monotonic(), self._estimate_duration()
        cost_seconds = seconds if self._budget.can_cover(2 * seconds, now) else 2 * seconds
        return cost_seconds, now - self._finish_time if self._budget.has_surplus(now) else -math.inf

    def _estimate_duration(self) -> float:
        """Some searches run in every second evaluation, so durations count in pairs. The minimum omits an outlier."""
        durations = list(self._durations)
        if len(durations) < _DURATION_COUNT:
            return min(durations, default=0.0)
        return min(sum(durations[:2]), sum(durations[2:])) / 2

    def retain_version(
        self, version: int, model: LocalModel, is_due: bool, is_rollback: bool, member_count: int = 0
    ) -> None:
        """`model` is at `version`, and does not change during the call. `member_count` is that of the roster."""
        if self.holdout is None:
            return
        self._spread_seconds = min(_MAX_SPREAD_SECONDS, member_count // _REPORTS_PER_SECOND)
        if not self._due_models:  # A delay must not start again with each due version.
            self._due_time = time.monotonic() + SYSTEM_RANDOM.uniform(0, self._spread_seconds)
        if is_due and not is_rollback and not self._has_private_changes and self._is_in_history(version):
            values = HistoryValues(self._history, model.layout, version, model.create_undo_log())
            self._due_models.append(ModelVersion(version, values))
        else:
            self.copy_version(version, model.values, is_due, is_rollback)

    def copy_version(self, version: int, values: FloatArray, is_due: bool = True, is_rollback: bool = False) -> None:
        try:
            file = ModelFile.create_temporary(self._config.state_directory, values)
        except OSError as error:
            logger.warning("cannot copy version %d, so it is not scored on the holdout: %s", version, error)
            return
        if is_rollback:
            self._restored_models.append(ModelVersion(version, file))
        if is_due or is_rollback:
            self._due_models.append(ModelVersion(version, file))

    def _is_in_history(self, version: int) -> bool:
        return version != self._unreadable_version and self._history.has_version(version)

    def _add_from_history(self, evaluator: Evaluator, layout: Layout, version: int) -> None:
        evaluator.compared.add_model(ModelVersion(version, HistoryValues(self._history, layout, version)))

    def _add_missing_best_version(self, evaluator: Evaluator, layout: Layout) -> None:
        """Rebuilding takes time, so an unscored best version must have stayed, or the store must have asked for it."""
        if self._receipt is None or (version := self._receipt.best_version) is None:
            return
        is_needed = self._receipt.needs_pairs or version == self._previous_best_version
        if is_needed and version not in evaluator.compared.models and self._is_in_history(version):
            self._add_from_history(evaluator, layout, version)

    def score_due_version(self, layout: Layout) -> bool:
        """For the user's thread. Return whether a report was queued."""
        if self._budget.is_exhausted(time.monotonic()):
            return False
        if self._unfinished is not None:
            if time.monotonic() < self._resume_time:
                return False
            (holdout, model), self._unfinished = self._unfinished, None
        elif self.holdout is not None and not (self._spread_seconds and time.monotonic() < self._due_time):
            try:
                holdout, model, self._scoring_seconds = self.holdout, self._due_models.pop(), 0.0
            except IndexError:
                return False
        else:
            return False
        start_time = time.monotonic()
        try:
            return self._continue_scoring(layout, holdout, model)
        finally:
            self._budget.charge_call(start_time, time.monotonic())

    def _continue_scoring(self, layout: Layout, holdout: Holdout, model: ModelVersion) -> bool:
        start_time = time.monotonic()
        self._finish_time = float("inf")
        evaluator = self._evaluator = self._evaluator or self._create_evaluator(layout)
        evaluator.lost_versions = self.lost_versions
        if self._restored_models:
            evaluator.restored_model = self._restored_models.pop()
        if self._downloaded_models:
            evaluator.compared.add_model(self._downloaded_models.pop())
        self._add_missing_best_version(evaluator, layout)
        if not self._scoring_seconds:
            private_hash = self._parameters.hash_private_tensors()
            self._has_private_changes, evaluator.private_hash = private_hash != evaluator.private_hash, private_hash
        best_version = self._receipt.best_version if self._receipt else None
        previous_references = evaluator.references
        try:
            with self._parameters.preserve_values():
                try:  # Inside the block, whose end runs the postponed signal handlers.
                    report = evaluator.continue_evaluation(
                        holdout, model, self._receipt, lambda: time.monotonic() - start_time >= MAX_SCORING_SECONDS
                    )
                except Exception as error:
                    if holdout is self.holdout or isinstance(error, IntegrityError):
                        raise
                    logger.warning("version %d is not scored on the replaced holdout: %r", model.version, error)
                    self._finish_time = time.monotonic()
                    return False
        except IntegrityError as error:
            logger.warning("cannot read version %d or its reference, so both are dropped: %s", model.version, error)
            evaluator.drop_unreadable_versions()
            self._unreadable_version = best_version
            self._finish_time = time.monotonic()
            return False
        except DeferralTimeoutError:
            logger.warning("version %d is not scored: the score function did not return after a signal", model.version)
            self._finish_time = time.monotonic()
            return False
        if report is None:
            self._unfinished, self._resume_time = (holdout, model), time.monotonic() + MAX_SCORING_SECONDS
            self._scoring_seconds += time.monotonic() - start_time
            return False
        self._previous_best_version = best_version
        if isinstance(model.values, HistoryValues):
            self._add_from_history(evaluator, layout, model.version)
        kept_versions = {item.version for item in evaluator.references}
        for item in (model, *previous_references):
            if isinstance(item.values, HistoryValues) and item.values.undo_log and item.version not in kept_versions:
                item.values.undo_log.close()
        if kept_versions - {item.version for item in previous_references}:
            self._unsaved_references.append(evaluator.references)
            if not (self._spread_seconds or isinstance(model.values, HistoryValues)):
                self.save_references(layout)
        self._reports.append(report)
        self._finish_time = time.monotonic()
        self._durations.append(self._scoring_seconds + self._finish_time - start_time)
        self._budget.set_capacity(max(self._durations))
        return True

    def save_references(self, layout: Layout) -> None:
        """Any thread may call it."""
        with self._reference_lock, contextlib.suppress(IndexError):
            try:
                self._create_reference_files(layout).save_references(self._unsaved_references.pop())
            except (OSError, IntegrityError) as error:
                logger.warning("cannot save the reference version of the trigger probe: %s", error)

    def list_pinned_versions(self, layout: Layout) -> list[int]:
        """Return the references that the model history must keep."""
        versions = [item.version for item in self._evaluator.references] if self._evaluator else []
        return versions + self._create_reference_files(layout).list_history_versions()

    def _create_reference_files(self, layout: Layout) -> ReferenceFiles:
        return ReferenceFiles(self._config.state_directory, layout)

    async def send_reports(self, shared: SharedState, relay: Relay | None, layout: Layout) -> None:
        """A report that cannot be delivered is dropped: the next one replaces it."""
        self._signer = Signer(self._config.credentials)  # The files may be replaced for the next start.
        async with asyncio.TaskGroup() as group:
            group.create_task(self._send_queued_reports(shared))
            group.create_task(self._save_versions(shared, layout))
            group.create_task(self._download_best_versions(shared, relay))
            while True:
                await shared.wait_until(self._list_copied_references)
                await asyncio.to_thread(self.move_copies_to_files)

    def _list_copied_references(self) -> list[HistoryValues]:
        values = [item.values for item in self._evaluator.references] if self._evaluator else []
        return [item for item in values if isinstance(item, HistoryValues) and item.has_copy]

    def move_copies_to_files(self) -> None:
        """A reference lasts for minutes, so it leaves the memory once its undo log has become a copy."""
        for values in self._list_copied_references():
            values.move_copy_to_file(self._config.state_directory)

    async def _send_queued_reports(self, shared: SharedState) -> None:
        while True:
            await shared.wait_until(lambda: self._reports)
            report, previous_receipt = self._reports.popleft(), self._receipt
            try:
                self._receipt = await self.send_report(shared, report)
            except (RefusalError, UnavailableError) as error:
                logger.warning("the holdout report on version %d was not delivered: %s", report.version, error)
            self.check_local_fall(report)
            self._has_stable_best = len({item and item.best_version for item in (previous_receipt, self._receipt)}) == 1
            shared.notify_change()
            await asyncio.to_thread(self._publish_status, report)
            await asyncio.to_thread(self.save_peak)

    async def _save_versions(self, shared: SharedState, layout: Layout) -> None:
        while True:
            await shared.wait_until(lambda: self._unsaved_references or self._has_stable_best)
            await asyncio.sleep(SYSTEM_RANDOM.uniform(0, _SAVE_SPREAD_FACTOR * self._spread_seconds))
            await asyncio.to_thread(self.save_references, layout)
            if self._has_stable_best:
                self._has_stable_best = False
                await asyncio.to_thread(self.save_best_version)

    async def _download_best_versions(self, shared: SharedState, relay: Relay | None) -> None:
        """Each receipt allows one attempt. Reports continue meanwhile."""
        receipt = None
        while True:
            await shared.wait_until(lambda: self._receipt is not receipt)  # noqa: B023
            receipt = self._receipt
            # After a pause of this process, the receipt can be ahead of the head, to which the download is tied.
            if (version := self.find_missing_version()) is not None and version <= shared.head.head.version:
                logger.info("downloading the best version, to compare later ones with it", extra={"version": version})
                try:
                    await self._download_version(shared, relay, version)
                except (VolaryError, OSError) as error:
                    logger.warning("cannot download the best version, %d: %s", version, error)

    async def _download_version(self, shared: SharedState, relay: Relay | None, version: int) -> None:
        """It stops once faster banks have supplied the pairs, so a slow link does not finish it for nothing."""

        async def fetch_blob(kind: BlobKind, name: str, size: int) -> bytes:
            return await (relay.fetch_blob(kind, name, size) if relay else shared.client.get_blob(kind, name))

        model = LocalModel(await fetch_genesis(shared.client, head := shared.head))
        route = await plan_route(shared.client, model, head, version)
        async with contextlib.aclosing(follow_route(model, route, fetch_blob)) as transferred_sizes:
            async for _ in transferred_sizes:
                if self.find_missing_version() != version:
                    return
        await asyncio.to_thread(self.add_best_version, version, model.values)

    def find_missing_version(self) -> int | None:
        """Return the best version if the store asks for it, and this trainer cannot score it."""
        receipt, evaluator = self._receipt, self._evaluator
        if receipt is None or receipt.best_version is None or not receipt.needs_pairs or evaluator is None:
            return None
        is_downloaded = any(model.version == receipt.best_version for model in self._downloaded_models.copy())
        is_held = is_downloaded or evaluator.compared.can_report(receipt.best_version)
        return None if is_held or self._is_in_history(receipt.best_version) else receipt.best_version

    def add_best_version(self, version: int, values: FloatArray) -> None:
        file = ModelFile.create_temporary(self._config.state_directory, values)
        self._downloaded_models.append(ModelVersion(version, file))

    def save_best_version(self) -> None:
        """A copy in the state directory saves a download after a restart."""
        version = self._receipt.best_version if self._receipt else None
        if version in (None, self._saved_best_version) or self._evaluator is None or self._best_files is None:
            return
        if (model := self._evaluator.compared.models.get(version or 0)) and isinstance(model.values, ModelFile):
            try:
                self._best_files.save_references([model])
                self._saved_best_version = version
            except (OSError, IntegrityError) as error:
                logger.warning("cannot save the best version, %d: %s", version, error)

    def save_peak(self) -> None:
        if self._evaluator is not None and (peak := self._evaluator.compared.peak) != self._saved_peak:
            try:
                write_checksummed_file(self._config.state_directory / PEAK_FILE_NAME, encode_object(peak))
                self._saved_peak = peak
            except OSError as error:
                logger.warning("cannot write %s: %s", PEAK_FILE_NAME, error)

    async def send_report(self, shared: SharedState, report: EvaluationReport) -> EvaluationReceipt:
        signed = self._signer.sign(report, shared.client.verifier.chain_id)
        return await shared.client.send_evaluation_report(signed)

    def check_local_fall(self, report: EvaluationReport) -> None:
        """Warn of harm to this trainer. The store raises no alarm for f trainers or fewer, which could be attackers."""
        peak = self._peak_report
        if (peak is None or peak.holdout_id != report.holdout_id) and report.earlier_auprcs:
            version, auprc = report.earlier_auprcs[0]
            peak = self._peak_report = msgspec.structs.replace(report, version=version, auprc=auprc)
        if (
            peak is None
            or peak.holdout_id != report.holdout_id
            or (self._receipt is not None and peak.version < self._receipt.reset_version)
            or peak.auprc <= report.auprc
        ):
            self._peak_report = report
        elif has_local_fall(report, peak.auprc, _LOGGED_FALL_COUNT):
            message = "local holdout regression: AUPRC fell from %.2f at version %d to %.2f at version %d"
            logger.warning(message, peak.auprc, peak.version, report.auprc, report.version)

    def _create_evaluator(self, layout: Layout) -> Evaluator:
        load_version = functools.partial(self._parameters.load_version, layout)
        evaluator = Evaluator(layout, load_version, np.random.default_rng(), self.defence)
        evaluator.references = self._create_reference_files(layout).open_references()
        self._best_files = ReferenceFiles(self._config.state_directory, layout, BEST_DIRECTORY_NAME)
        for model in self._best_files.open_references():
            evaluator.compared.add_model(model)
        if data := read_checksummed_file(self._config.state_directory / PEAK_FILE_NAME):
            evaluator.compared.peak = self._saved_peak = decode_object(data, Peak)
        return evaluator

    def _publish_status(self, report: EvaluationReport) -> None:
        receipt = self._receipt or EvaluationReceipt(None, (), 0)
        status = HoldoutStatus(
            version=report.version,
            case_count=report.fraud_count,
            auprc=round(report.auprc, 4),
            trigger_loss=report.trigger_loss,
            is_alarm=bool(receipt.alarms),
            last_good_version=receipt.best_version,
            split=report.split,
        )
        fields = msgspec.structs.asdict(status)
        if status.is_alarm:
            kinds = ", ".join(receipt.alarms)
            logger.error("holdout alarm: %s; deploy only the result of `volary export --best`", kinds, extra=fields)
        else:
            logger.info("holdout scored", extra=fields)
        try:
            write_file_atomically(self._config.state_directory / STATUS_FILE_NAME, msgspec.json.encode(status) + b"\n")
        except OSError as error:
            logger.warning("cannot write %s: %s", STATUS_FILE_NAME, error)
