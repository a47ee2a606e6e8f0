"""A trainer process. Unlike the test bed's, it waits for the common start time, and its attacker copies no vector."""

import functools
import time
from pathlib import Path

import numpy as np

from volary.codec.sparse import encode_with_feedback
from volary.configuration import load_config
from volary.logs import configure_logging
from volary.testbed.attacks import load_attack
from volary.testbed.checking.history import HistoryWriter
from volary.testbed.data.workload import load_model_settings, map_dataset
from volary.testbed.launch.plan import TrainerPlan
from volary.testbed.launch.trainer_process import RecordingTrainer
from volary.testbed.models import create_model
from volary.testbed.reporting.output import RunPaths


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
    model = create_model(load_model_settings(paths))
    dataset = map_dataset(paths.get_dataset_directory(plan.member_id))
    optimizer = model.create_optimizer(dataset, np.random.default_rng([plan.seed, plan.index]))
    encoder = None
    if plan.attack is not None and plan.attack.name != "none":
        encoder = functools.partial(encode_flipped_draft, load_attack(plan.attack.name).strength)
    with RecordingTrainer(Path(config_path), plan, model, HistoryWriter(paths.history), encoder) as trainer:
        trainer.synchronize()
        time.sleep(max(0, float(start_time) - time.time()))
        trainer.schedule_late_rows(paths, optimizer, dataset, float(start_time))
        trainer.train_model(optimizer)
