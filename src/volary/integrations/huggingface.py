"""`transformers.Trainer(callbacks=[VolaryCallback("trainer.toml")])` trains its model in a consortium."""

from typing import Any

from transformers import TrainerCallback, TrainerControl, TrainerState, TrainingArguments

from volary.integrations.step_callback import StepCallback


class VolaryCallback(StepCallback, TrainerCallback):  # type: ignore[misc]
    """The framework has no event for an exception. After one, `close` or the next `train` saves the work."""

    def on_train_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **rest: Any
    ) -> None:
        self._start_training(rest["model"], [rest["optimizer"]])

    def on_step_end(self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **rest: Any) -> None:
        self._finish_step()
        if control.should_training_stop:  # Before the last evaluation and checkpoint, which then hold a version.
            self._finish_training()

    def on_train_end(self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **rest: Any) -> None:
        if args.load_best_model_at_end:  # It is already loaded, and stays.
            self.close()
        self._finish_training()
