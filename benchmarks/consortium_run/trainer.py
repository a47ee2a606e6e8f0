"""A trainer process. Unlike the test bed's, it waits for the common start time, and its attacker copies no vector."""

import functools
import time
from pathlib import Path

import numpy as np

from volary.codec.sparse import encode_with_feedback
from volary.configuration import load_config
from volary.fraud.model.network import FraudModel, decode_specification
from volary.fraud.training.controller import UpdateController
from volary.fraud.training.loop import WorkSchedule, run_training
from volary.fraud.training.optimizer import LocalOptimizer
from volary.logs import configure_logging
from volary.testbed.attacks import load_attack
from volary.testbed.checking.history import HistoryWriter
from volary.testbed.data.workload import map_dataset
from volary.testbed.launch.plan import TrainerPlan
from volary.testbed.launch.trainer_process import ModelRecorder, join_every_buffer, record_trainer_event
from volary.testbed.reporting.output import RunPaths
from volary.trainer.trainer import Trainer


def encode_flipped_draft(strength, draft):
    """The attack `sign_flip`, in place. The residual is that of an honest trainer."""
    np.multiply(draft.values, -strength, out=draft.values)
    payload = encode_with_feedback(draft.layout, draft.values)
    np.divide(draft.values, -strength, out=draft.values)
    return payload, draft.base_version


def run_trainer(config_path, plan_path, machine_directory, start_time):
    """Train from the Unix time `start_time` until the process is killed."""
    configure_logging()
    plan, paths = load_config(Path(plan_path), TrainerPlan), RunPaths(Path(machine_directory))
    model = FraudModel(decode_specification(paths.specification.read_bytes()))
    dataset = map_dataset(paths.get_dataset_directory(plan.member_id))
    rng = np.random.default_rng([plan.seed, plan.index])
    optimizer = LocalOptimizer(model, dataset, rng, plan.optimizer)
    controller = UpdateController(optimizer, rng)
    writer = HistoryWriter(paths.history)
    observer = functools.partial(record_trainer_event, writer, plan.member_id)
    encoder = None
    if plan.attack is not None and plan.attack.name != "none":
        encoder = functools.partial(encode_flipped_draft, load_attack(plan.attack.name).strength)
    with Trainer(Path(config_path), model.tensors, observer=observer, encoder=encoder) as trainer:
        trainer.synchronize()
        time.sleep(max(0, float(start_time) - time.time()))
        if plan.attack is not None and plan.attack.is_in_every_buffer:
            join_every_buffer(trainer, optimizer, controller, plan.step_count)
        schedule = WorkSchedule(step_count=plan.step_count, work_period_seconds=plan.work_period_seconds)
        recorder = ModelRecorder(writer, plan.member_id, model)
        run_training(trainer, optimizer, schedule, recorder, controller=controller)
