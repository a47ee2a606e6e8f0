"""A trainer of the test bed: the product's SDK and training loop, with every event written to the history."""

import functools
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from volary.codec.snapshot import describe_snapshot
from volary.configuration import load_config
from volary.fraud.model.network import FraudModel, decode_specification
from volary.fraud.training.controller import UpdateController
from volary.fraud.training.loop import Controller, Optimizer, WorkSchedule, run_training
from volary.fraud.training.optimizer import LocalOptimizer
from volary.logs import configure_logging
from volary.testbed.checking import history
from volary.testbed.data.workload import map_dataset
from volary.testbed.launch.attacker_process import AttackingTrainer
from volary.testbed.launch.plan import TrainerPlan
from volary.testbed.reporting.output import RunPaths
from volary.trainer import events
from volary.trainer.trainer import Trainer


def run_trainer(config_path: str, plan_path: str) -> None:
    """Train until the process is killed."""
    configure_logging()
    plan = load_config(Path(plan_path), TrainerPlan)
    paths = RunPaths(plan.output_directory)
    model = FraudModel(decode_specification(paths.specification.read_bytes()))
    dataset = map_dataset(paths.get_dataset_directory(plan.member_id))
    rng = np.random.default_rng([plan.seed, plan.index])
    optimizer = LocalOptimizer(model, dataset, rng, plan.optimizer)
    controller = UpdateController(optimizer, rng)
    attacker = None if plan.attack is None else AttackingTrainer(plan, plan.attack, optimizer, controller)
    writer = history.HistoryWriter(paths.history)
    observer = functools.partial(record_trainer_event, writer, plan.member_id)
    encoder = None if attacker is None else attacker.encode_draft
    with Trainer(Path(config_path), model.tensors, observer=observer, encoder=encoder) as trainer:
        if attacker is not None and plan.attack is not None and plan.attack.is_in_every_buffer:
            join_every_buffer(trainer, attacker, attacker, plan.step_count)
        schedule = WorkSchedule(step_count=plan.step_count, work_period_seconds=plan.work_period_seconds)
        recorder = ModelRecorder(writer, plan.member_id, model)
        run_training(trainer, attacker or optimizer, schedule, recorder, controller=attacker or controller)


@dataclass(frozen=True)
class ModelRecorder:
    writer: history.HistoryWriter
    trainer_id: str
    model: FraudModel

    def check_version(self, version: int) -> None:
        model_hash = history.compute_model_hash(describe_snapshot(version, self.model.flat))
        self.writer.record_event(history.ModelEvent(self.trainer_id, version, model_hash))


def join_every_buffer(trainer: Trainer, optimizer: Optimizer, controller: Controller, step_count: int) -> None:
    while True:
        trainer.synchronize()
        controller.start_update()
        optimizer.run_steps(step_count)
        controller.finish_update()
        trainer.submit()
        trainer.flush()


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
