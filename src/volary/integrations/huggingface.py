"""`transformers.Trainer(callbacks=[VolaryCallback("trainer.toml")])` trains its model in a consortium."""

import contextlib
import sys
from collections.abc import Iterator
from typing import Any

from torch.utils.hooks import RemovableHandle
from transformers import TrainerCallback, TrainerControl, TrainerState, TrainingArguments

from volary.integrations.step_callback import StepCallback


class VolaryCallback(StepCallback, TrainerCallback):  # type: ignore[misc]
    """The framework has no event for an exception. After one, `close` or the next `train` saves the work.

    So does an exception that ends the program.
    """

    _load_hook: RemovableHandle | None = None

    def on_train_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **rest: Any
    ) -> None:
        self._start_training(rest["model"], [rest["optimizer"]])
        self._resources.enter_context(self._close_on_uncaught_exception())

    def on_step_end(self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **rest: Any) -> None:
        self._finish_step()
        if control.should_training_stop:  # Before the last evaluation and checkpoint, which then hold a version.
            self._finish_training()

    def on_epoch_end(self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **rest: Any) -> None:
        """Early stopping decides later, and no further event is certain to precede the load of the best model."""

        def finish_before_load(*_: object) -> None:
            if control.should_training_stop:
                self._finish_training()

        if args.load_best_model_at_end and self.trainer is not None:
            self._load_hook = rest["model"]._register_load_state_dict_pre_hook(finish_before_load)

    def on_epoch_begin(self, *_: object, **__: object) -> None:
        self._remove_load_hook()

    def on_train_end(self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **rest: Any) -> None:
        self._remove_load_hook()
        if args.load_best_model_at_end:  # It is already loaded, and stays.
            self.close()
        self._finish_training()

    @contextlib.contextmanager
    def _close_on_uncaught_exception(self) -> Iterator[None]:
        """`atexit` would be too late, since saving the work needs threads."""

        def handle_exception(*details: Any) -> None:
            previous_hook(*details)
            self.close()

        previous_hook, sys.excepthook = sys.excepthook, handle_exception
        try:
            yield
        finally:
            if sys.excepthook is handle_exception:
                sys.excepthook = previous_hook

    def _remove_load_hook(self) -> None:
        if self._load_hook is not None:
            self._load_hook.remove()
