"""The reference loop after a rollback."""

import threading

import numpy as np
import pytest

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, create_trainer_config, poll_until, read_merged_values, roll_back
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.controller import UpdateController
from volary.fraud.training.loop import WorkSchedule, run_training
from volary.fraud.training.optimizer import LocalOptimizer, OptimizerConfig
from volary.protocol.roster import Role
from volary.testbed.synthetic import create_generator
from volary.trainer.events import OutcomeEvent
from volary.trainer.trainer import Trainer

pytestmark = pytest.mark.integration

GENERATOR = create_generator(seed=0, bank_count=1)
SPECIFICATION = design_model(GENERATOR.schema, 30_000)


@pytest.mark.parametrize("name", ["sgd", "adam"])
@pytest.mark.parametrize("slice_index", [3, 7], ids=["inside_an_update", "before_its_submit"])
def test_no_step_from_before_a_rollback_is_sent_after_it(tmp_path, name, slice_index):
    """Every gradient after the rollback is zero, so the next update must be empty."""
    model, stop = FraudModel(SPECIFICATION), threading.Event()
    rollback_versions, later_updates, update_numbers = [], [], []

    class InterruptedOptimizer(LocalOptimizer):
        def compute_errors(self, logits, labels):
            return super().compute_errors(logits, labels) * (not rollback_versions)

        def run_steps(self, step_count):
            super().run_steps(step_count)
            if trainer.version > 0 and not rollback_versions and update_numbers.count(submit_count) >= slice_index:
                rollback_versions.append(cluster.call(roll_back(cluster, 0)))
                poll_until(lambda: trainer._get_status().rollback_version)
            update_numbers.append(submit_count)

    class SequentialTrainer(Trainer):
        def should_submit(self):
            return False

        def submit(self):
            nonlocal submit_count
            update_id, submit_count = super().submit(), submit_count + 1
            self.flush()
            return update_id

    def observe_event(event):
        if isinstance(event, OutcomeEvent) and trainer._get_status().rollback_version:
            later_updates.append(event.update_id)
            stop.set()

    dataset, submit_count = GENERATOR.generate_trainer_data(0, 0), 0
    optimizer = InterruptedOptimizer(model, dataset, np.random.default_rng(0), OptimizerConfig(name=name))
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=FraudModel(SPECIFICATION).tensors) as cluster:
        with SequentialTrainer(create_trainer_config(cluster), model.tensors, observe_event) as trainer:
            run_training(
                trainer, optimizer, WorkSchedule(step_count=32), stop=stop, controller=UpdateController(optimizer)
            )
        assert optimizer.trainer_count == len(cluster.consortium.roster.select_members(Role.TRAINER)) > 1
        header, values = read_merged_values(cluster, later_updates[0])
    assert header.base_version == rollback_versions[0]
    assert np.abs(values).max() < 1e-6
