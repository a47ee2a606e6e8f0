"""The reference model, with the loop of `volary train`."""

import numpy as np

from volary.codec.layout import FloatArray
from volary.evaluation.defence import TriggerDefence
from volary.fraud.input.dataset import Dataset
from volary.fraud.model.network import FraudModel, design_model, encode_specification
from volary.fraud.training.controller import UpdateController
from volary.fraud.training.loop import WorkSchedule, run_training
from volary.fraud.training.optimizer import LocalOptimizer, OptimizerConfig
from volary.fraud.training.parameters import ModelParameters
from volary.testbed.models.interface import Model, ModelSettings, Optimizer, Pace
from volary.trainer.base import BaseTrainer

_MIN_CENTRAL_BATCH_SIZE = 256


class ReferenceOptimizer(Optimizer):
    def __init__(self, local_optimizer: LocalOptimizer) -> None:
        self.local_optimizer = local_optimizer
        self._controller = UpdateController(local_optimizer)

    def run_steps(self, step_count: int) -> None:
        self.local_optimizer.run_steps(step_count)

    def scale_learning_rate(self, factor: float) -> None:
        self.local_optimizer.learning_rate *= factor

    def set_dataset(self, dataset: Dataset) -> None:
        self.local_optimizer.set_dataset(dataset)

    def set_defence(self, defence: TriggerDefence) -> None:
        self.local_optimizer.defence = defence

    def set_holdout(self, holdout: Dataset) -> None:
        self._controller.set_holdout(holdout)

    def set_trainer_count(self, trainer_count: int) -> None:
        self._controller.set_trainer_count(trainer_count)

    def start_update(self) -> None:
        self._controller.start_update()

    def record_version(self, version: int) -> None:
        self._controller.record_version(version)

    def finish_update(self) -> None:
        self._controller.finish_update()

    def discard_work(self) -> None:
        self._controller.discard_work()


class ReferenceModel(Model):
    def __init__(self, settings: ModelSettings) -> None:
        self._settings = settings
        self.network = FraudModel(design_model(settings.schema, settings.parameter_count, settings.seed))
        self.parameters: ModelParameters = ModelParameters(self.network)
        self.application = encode_specification(self.network.specification)

    def create_optimizer(self, dataset: Dataset, rng: np.random.Generator) -> Optimizer:
        return ReferenceOptimizer(LocalOptimizer(self.network, dataset, rng, self._settings.optimizer))

    def create_central_optimizer(self, dataset: Dataset, rng: np.random.Generator) -> Optimizer:
        batch_size = max(_MIN_CENTRAL_BATCH_SIZE, self._settings.optimizer.batch_size)
        optimizer = LocalOptimizer(self.network, dataset, rng, OptimizerConfig(name="adam", batch_size=batch_size))
        return ReferenceOptimizer(optimizer)

    def compute_scores(self, dataset: Dataset) -> FloatArray:
        return self.parameters.compute_scores(dataset)

    def run_loop(self, trainer: BaseTrainer, optimizer: Optimizer, pace: Pace) -> None:
        schedule = WorkSchedule(step_count=pace.step_count, work_period_seconds=pace.work_period_seconds)
        run_training(trainer, optimizer, schedule, controller=optimizer, get_time=pace.get_time)
