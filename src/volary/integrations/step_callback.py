"""What the callbacks for Lightning and Hugging Face share: the SDK's loop, driven by the framework's events."""

import contextlib
import os
from collections.abc import Callable, Iterable

import torch

from volary.integrations.waits import FLUSH_TIMEOUT_SECONDS, finish_updates
from volary.protocol.errors import InputError
from volary.trainer.config import TrainerConfig
from volary.trainer.torch_distributed import DistributedTrainer
from volary.trainer.torch_optimizers import reset_optimizer


class StepCallback:
    def __init__(
        self,
        config: TrainerConfig | str | os.PathLike[str],
        *,
        steps_per_update: int = 100,
        flush_timeout_seconds: float = FLUSH_TIMEOUT_SECONDS,
        configure_trainer: Callable[[DistributedTrainer], object] | None = None,
        is_jump_check_enabled: bool = True,
    ) -> None:
        """`configure_trainer` runs on every rank before the first step, for example to call `set_holdout`."""
        if steps_per_update < 1:
            raise InputError(f"steps_per_update is {steps_per_update}, expected at least 1")
        self._config = config
        self._steps_per_update = steps_per_update
        self._flush_timeout_seconds = flush_timeout_seconds
        self._configure_trainer = configure_trainer
        self._is_jump_check_enabled = is_jump_check_enabled
        self._resources = contextlib.ExitStack()
        self.trainer: DistributedTrainer | None = None
        """Set while training runs."""

    def close(self) -> None:
        """Save the unsubmitted work and release the state directory. The parameters keep their values."""
        self.trainer = None
        self._resources.close()

    def _start_training(self, module: torch.nn.Module, optimizers: Iterable[torch.optim.Optimizer]) -> None:
        self.close()
        with contextlib.ExitStack() as stack:
            trainer = DistributedTrainer(self._config, module, is_jump_check_enabled=self._is_jump_check_enabled)
            stack.enter_context(trainer)
            if self._configure_trainer is not None:
                self._configure_trainer(trainer)
            trainer.synchronize()
            self.trainer, self._resources = trainer, stack.pop_all()
        self._optimizers, self._step_count, self._discard_count = list(optimizers), 0, trainer.discard_count

    def _finish_step(self) -> None:
        """Call it after each optimizer step, while no gradients are being accumulated."""
        if (trainer := self.trainer) is None:
            return
        self._step_count += 1
        is_due = self._step_count >= self._steps_per_update and not trainer.has_pending_update
        if is_due or trainer.should_submit():
            trainer.submit()
            self._step_count = 0
        trainer.synchronize()
        if trainer.discard_count != self._discard_count:
            self._discard_count, self._step_count = trainer.discard_count, 0
            for optimizer in self._optimizers:
                reset_optimizer(optimizer)  # The trainer sees no compiled step, and a checkpoint may precede the next.

    def _finish_training(self) -> None:
        """Send the remaining work, and load the version that has its outcome."""
        if (trainer := self.trainer) is None:
            return
        try:
            finish_updates(trainer, self._step_count > 0, self._flush_timeout_seconds)
        finally:
            self.close()
