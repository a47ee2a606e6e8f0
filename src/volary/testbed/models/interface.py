"""What a model provides. A factory, such as a subclass of `Model`, maps `ModelSettings` to version 0."""

import itertools
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from volary.codec.layout import FloatArray, Layout
from volary.configuration import Section
from volary.evaluation.defence import TriggerDefence
from volary.fraud.input.dataset import Dataset
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.training.optimizer import OptimizerConfig
from volary.protocol.errors import InputError
from volary.trainer.base import BaseTrainer
from volary.trainer.parameters import ParameterAdapter

REFERENCE_MODEL = "reference"


class ModelSettings(Section, frozen=True, kw_only=True):
    name: str = REFERENCE_MODEL
    schema: FeatureSchema
    parameter_count: int
    seed: int = 0
    """Equal seeds must give equal initial parameters."""
    optimizer: OptimizerConfig = OptimizerConfig()
    """`learning_rate` and `batch_size` apply to every model, the other fields to the reference model."""


class Optimizer(ABC):
    """Trains one model in place on one data set. Its state lasts until the trainer crashes."""

    @abstractmethod
    def run_steps(self, step_count: int) -> None: ...

    @abstractmethod
    def scale_learning_rate(self, factor: float) -> None:
        """Multiply the learning rate by `factor`. Only the baselines call it."""

    def set_dataset(self, dataset: Dataset) -> None:
        """Train on `dataset` from the next step on. Only a run with a late pattern calls it."""
        raise InputError(f"`late_pattern_seconds` is set, but {type(self).__name__} does not override set_dataset")

    def set_defence(self, defence: TriggerDefence) -> None:  # noqa: B027
        """Pass later batches through `augment_records`. Without an override, nothing opposes a trigger backdoor."""

    def set_holdout(self, holdout: Dataset) -> None:  # noqa: B027
        """Called if the trainer evaluates. The reference model measures its memorization on these records."""

    def set_trainer_count(self, trainer_count: int) -> None:  # noqa: B027
        """Called before `start_update` with the number of trainers in the roster."""

    def start_update(self) -> None:  # noqa: B027
        """Called before the first step of an update."""

    def record_version(self, version: int) -> None:  # noqa: B027
        """The reference model's loop calls it when the parameters have moved to a newer version."""

    def finish_update(self) -> None:  # noqa: B027
        """Called after the last step of an update."""

    def discard_work(self) -> None:  # noqa: B027
        """Called after the SDK has discarded the unsent work."""


@dataclass(frozen=True)
class Pace:
    """The speed of one trainer: `step_count` steps, which make one update, take `work_period_seconds`."""

    step_count: int
    work_period_seconds: float
    get_time: Callable[[], float] = time.monotonic
    sleep: Callable[[float], None] = time.sleep

    def iterate_steps(self, trainer: BaseTrainer) -> Iterator[int]:
        """Yield 1, 2, ... as each step becomes due, or earlier when `trainer.should_submit()` becomes true."""
        start_time, step_seconds = self.get_time(), self.work_period_seconds / self.step_count
        is_signal_ignored = False
        for step in itertools.count(1):
            timeout = max(0.0, start_time + step * step_seconds - self.get_time())
            if is_signal_ignored:
                self.sleep(timeout)
            is_signalled = is_signal_ignored or trainer.wait_for_signal(timeout)
            yield step
            is_signal_ignored = is_signalled and trainer.should_submit()


class Model(ABC):
    """Each trainer has its own instance."""

    parameters: ParameterAdapter
    application = b""
    """Becomes `Genesis.application`."""

    @abstractmethod
    def create_optimizer(self, dataset: Dataset, rng: np.random.Generator) -> Optimizer: ...

    @abstractmethod
    def compute_scores(self, dataset: Dataset) -> FloatArray:
        """Return one score per row. A score above 0 predicts fraud."""

    def run_loop(self, trainer: BaseTrainer, optimizer: Optimizer, pace: Pace) -> None:
        """Train forever. An override must wait only in `pace` and `trainer`, whose time may be virtual."""
        steps = pace.iterate_steps(trainer)
        while True:
            trainer.synchronize()
            optimizer.set_trainer_count(trainer.trainer_count)
            optimizer.start_update()
            for _ in itertools.islice(steps, pace.step_count):
                trainer.synchronize()
                optimizer.run_steps(1)
                if trainer.should_submit():
                    break
            optimizer.finish_update()
            trainer.submit()

    def create_central_optimizer(self, dataset: Dataset, rng: np.random.Generator) -> Optimizer:
        """Return the optimizer of the baselines, which train without federation."""
        return self.create_optimizer(dataset, rng)

    @cached_property
    def layout(self) -> Layout:
        """In the order of the names, like that of `volary consortium create --model`."""
        return Layout(sorted(self.parameters.tensor_shapes.items()))

    def read_values(self) -> FloatArray:
        """Return a flat copy of the parameters."""
        return self.layout.flatten({name: self.parameters.read_tensor(name) for name in self.layout.names})

    def write_values(self, values: FloatArray) -> None:
        for name, tensor in self.layout.split(values).items():
            self.parameters.write_tensor(name, tensor)
