"""A trainer of the test bed: the product's SDK and a model's training loop, with every event written to the history."""

import contextlib
import functools
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from volary.codec.layout import FloatArray
from volary.codec.snapshot import describe_snapshot
from volary.configuration import load_config
from volary.fraud.evaluation.holdout import describe_holdout
from volary.fraud.input.dataset import Dataset, concatenate_datasets
from volary.logs import configure_logging
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import Outcome
from volary.testbed.attacks.training import join_next_buffer
from volary.testbed.checking import history
from volary.testbed.cluster.activities import Activity, ActivityTimer
from volary.testbed.cluster.attacker_process import AttackingTrainer, LyingReporter
from volary.testbed.cluster.plan import TrainerPlan
from volary.testbed.data.dataset_files import map_dataset
from volary.testbed.data.holdout import split_holdout
from volary.testbed.data.workload import load_model_settings
from volary.testbed.models import Model, Optimizer, Pace, create_model
from volary.testbed.models.reference import ReferenceModel
from volary.testbed.output import RunPaths
from volary.trainer import events
from volary.trainer.trainer import Trainer


def run_trainer(config_path: str, plan_path: str) -> None:
    """Train until the process is killed."""
    configure_logging()
    plan = load_config(Path(plan_path), TrainerPlan)
    paths = RunPaths(plan.output_directory)
    settings = load_model_settings(paths)
    model, dataset = create_model(settings), map_dataset(paths.get_dataset_directory(plan.member_id))
    sample = split_holdout(dataset, settings.schema) if plan.is_evaluating else None
    dataset = sample.training if sample else dataset
    optimizer = model.create_optimizer(dataset, np.random.default_rng([plan.seed, plan.index]))
    attacker = AttackingTrainer(plan, plan.attack, model, optimizer, dataset) if plan.attack else None
    with RecordingTrainer(Path(config_path), plan, model, history.HistoryWriter(paths.history), attacker) as trainer:
        if sample is not None:
            trainer.set_holdout(*describe_holdout(sample, model.compute_scores))
            optimizer.set_defence(trainer.defence)
            optimizer.set_holdout(sample.holdout)
        if (start_time := paths.start_marker.stat().st_mtime) > time.time():
            with contextlib.suppress(UnavailableError):
                trainer.synchronize()
            time.sleep(max(0.0, start_time - time.time()))
        trainer.schedule_late_rows(paths, optimizer, dataset, start_time)
        trainer.train_model(attacker.optimizer if attacker else optimizer)


class RecordingTrainer(Trainer):
    def __init__(
        self,
        config_path: Path,
        plan: TrainerPlan,
        model: Model,
        writer: history.HistoryWriter,
        attacker: AttackingTrainer | None,
    ) -> None:
        observer = functools.partial(record_trainer_event, writer, plan.member_id)
        encoder = attacker.encode_draft if attacker else None
        super().__init__(config_path, model.parameters, observer, encoder, is_jump_check_enabled=False)
        if attacker is not None:
            self._reporter = LyingReporter(self.config, model.parameters, attacker)
            self._accepts_sparse_drafts = attacker.accepts_sparse_drafts
        self._plan, self._trained_model, self._writer = plan, model, writer
        self._data_change: tuple[float, Callable[[], None]] | None = None
        self._timer = ActivityTimer()

    def schedule_late_rows(self, paths: RunPaths, optimizer: Optimizer, dataset: Dataset, start_time: float) -> None:
        """`start_time` is the Unix time at which the run's training began."""
        if self._plan.late_pattern_seconds and (directory := paths.late_rows / self.member_id).exists():
            self._data_change = (
                start_time + self._plan.late_pattern_seconds,
                lambda: optimizer.set_dataset(concatenate_datasets([dataset, map_dataset(directory)])),
            )

    def wait_for_signal(self, timeout: float) -> bool:
        """Every paced loop calls this between steps, where the data may change."""
        if self._data_change is not None and time.time() >= self._data_change[0]:
            self._data_change[1]()
            self._data_change = None
        with self._timer.measure_activity(Activity.OUTCOME if self._state.is_submit_deferred else Activity.PACING):
            return super().wait_for_signal(timeout)

    def synchronize(self, discard_work: bool = False) -> int:
        with self._timer.measure_activity(Activity.LOADING):
            return super().synchronize(discard_work)

    def flush(self, timeout: float | None = None) -> Outcome | None:
        with self._timer.measure_activity(Activity.OUTCOME):
            return super().flush(timeout)

    def train_model(self, optimizer: Optimizer) -> None:
        """Never returns: a loop that an outage of the store has ended starts again."""
        plan, self._timer = self._plan, ActivityTimer()
        while True:
            with contextlib.suppress(UnavailableError):
                if plan.attack is not None and plan.attack.is_in_every_buffer:
                    join_next_buffer(self, optimizer, plan.step_count)
                else:
                    self._trained_model.run_loop(self, optimizer, Pace(plan.step_count, plan.work_period_seconds))

    def submit(self) -> str | None:
        with self._timer.measure_activity(Activity.ENCODING):
            update_id = super().submit()
        if update_id is not None:
            self._writer.record_event(history.WorkEvent(self.member_id, update_id, *self._timer.take_totals()))
            with self._timer.measure_activity(Activity.HASHING):
                self._record_model_hash()
        return update_id

    def _record_version(self, version: int) -> None:
        if self.version is None:
            self._writer.record_event(history.FirstLoadEvent(self.member_id, version))
        elif version != self.version:
            self._writer.record_event(history.LoadEvent(self.member_id, version))
        super()._record_version(version)

    def _record_model_hash(self) -> None:
        """Other models than the reference may round what they load, so the SDK's copy is hashed for them."""
        if isinstance(self._trained_model, ReferenceModel):
            self._record_hash(self.version, self._trained_model.network.flat)
        else:
            with self._model.lock:
                self._record_hash(self._model.position.version if self._model.position else None, self._model.values)

    def _record_hash(self, version: int | None, values: FloatArray) -> None:
        if version is not None:
            model_hash = describe_snapshot(version, values).model_hash
            self._writer.record_event(history.ModelEvent(self.member_id, version, model_hash))


def record_trainer_event(writer: history.HistoryWriter, trainer_id: str, event: events.Event) -> None:
    match event:
        case events.SubmitEvent():
            writer.record_event(
                history.SubmitEvent(trainer_id, event.update_id, event.base_version, event.payload_size, event.sequence)
            )
        case events.AcknowledgementEvent():
            writer.record_event(history.AckEvent(trainer_id, event.update_id))
        case events.RefusalEvent():
            writer.record_event(history.RefusalEvent(trainer_id, event.update_id, event.reason))
        case events.OutcomeEvent():
            writer.record_event(history.OutcomeEvent(trainer_id, event.update_id, event.state, event.version))
        case events.ReadEvent():
            writer.record_event(history.ReadEvent(trainer_id, event.version, event.hash))
        case events.AppliedEvent():
            writer.record_event(history.AppliedEvent(trainer_id, event.version))
