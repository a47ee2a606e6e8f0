"""Imported inside tests, since every worker would otherwise import the framework."""

import lightning
import torch

from tests.support.frameworks import FEATURE_COUNT, Flushing, create_dataset
from volary.integrations.lightning import VolaryCallback


class FlushingCallback(Flushing, VolaryCallback):
    pass


class Regression(lightning.LightningModule):
    def __init__(self, rate=0.02, failing_step=None):
        super().__init__()
        self.linear, self.rate, self.failing_step = torch.nn.Linear(FEATURE_COUNT, 1), rate, failing_step
        torch.nn.init.zeros_(self.linear.weight)

    def training_step(self, batch):
        assert self.global_step != self.failing_step, "injected"
        weights = self.all_gather(self.linear.weight.detach())
        assert (weights == self.linear.weight).all()
        return torch.nn.functional.mse_loss(self.linear(batch["features"]), batch["labels"])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), self.rate, momentum=0.5)


class ManualRegression(Regression):
    """It steps its own optimizer object, so `global_step` stays 0."""

    def __init__(self):
        super().__init__()
        self.automatic_optimization, self.sgd = False, super().configure_optimizers()

    def training_step(self, batch):
        self.sgd.zero_grad()
        self.manual_backward(super().training_step(batch))
        self.sgd.step()

    def configure_optimizers(self):
        return self.sgd


def fit_module(cluster, module, step_count, checkpoint=None, **options):
    trainer = lightning.Trainer(
        callbacks=[FlushingCallback(cluster.config, steps_per_update=20)],
        max_steps=step_count,
        accelerator="cpu",
        default_root_dir=cluster.directory,
        logger=False,
        enable_checkpointing=False,
        enable_progress_bar=False,
        **options,
    )
    trainer.fit(module, torch.utils.data.DataLoader(create_dataset(), 16), ckpt_path=checkpoint)
    return trainer
