"""An attacker's local training, on any model."""

from collections.abc import Callable
from dataclasses import dataclass

from volary.fraud.training.loop import Optimizer as Steps
from volary.testbed.models import Optimizer
from volary.trainer.base import BaseTrainer


@dataclass
class AttackingOptimizer(Optimizer):
    """Runs plain steps of `poisoned` while the attack is active, and is `honest` otherwise."""

    honest: Optimizer
    poisoned: Steps
    is_active: Callable[[], bool]

    def run_steps(self, step_count: int) -> None:
        (self.poisoned if self.is_active() else self.honest).run_steps(step_count)

    def scale_learning_rate(self, factor: float) -> None:
        self.honest.scale_learning_rate(factor)

    def set_trainer_count(self, trainer_count: int) -> None:
        self.honest.set_trainer_count(trainer_count)

    def start_update(self) -> None:
        if self.poisoned is self.honest or not self.is_active():
            self.honest.start_update()

    def record_version(self, version: int) -> None:
        self.honest.record_version(version)

    def finish_update(self) -> None:
        self.honest.finish_update()

    def discard_work(self) -> None:
        self.honest.discard_work()


def join_next_buffer(trainer: BaseTrainer, optimizer: Optimizer, step_count: int) -> None:
    """Train at full speed, submit, and wait for the outcome."""
    optimizer.record_version(trainer.synchronize())
    optimizer.set_trainer_count(trainer.trainer_count)
    optimizer.start_update()
    optimizer.run_steps(step_count)
    optimizer.finish_update()
    trainer.submit()
    trainer.flush()
