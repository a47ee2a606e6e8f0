"""`lightning.Trainer(callbacks=[VolaryCallback("trainer.toml")])` trains a LightningModule in a consortium."""

import lightning

from volary.integrations.step_callback import StepCallback


class VolaryCallback(StepCallback, lightning.Callback):  # type: ignore[misc]
    def on_train_start(self, trainer: lightning.Trainer, pl_module: lightning.LightningModule) -> None:
        self._start_training(pl_module, trainer.optimizers)
        self._global_step = trainer.global_step

    def on_train_batch_end(
        self, trainer: lightning.Trainer, pl_module: lightning.LightningModule, *_: object, **__: object
    ) -> None:
        """Under manual optimization any batch may have changed the parameters, without a change of `global_step`."""
        if trainer.global_step != self._global_step or not pl_module.automatic_optimization:
            self._global_step = trainer.global_step
            self._finish_step()

    def on_train_end(self, *_: object, **__: object) -> None:
        self._finish_training()

    def on_exception(self, *_: object, **__: object) -> None:
        self.close()
