"""Imported inside tests, since every worker would otherwise import the framework."""

import torch
import transformers

from tests.support.frameworks import FEATURE_COUNT, Flushing, create_dataset
from volary.integrations.huggingface import VolaryCallback


class FlushingCallback(Flushing, VolaryCallback):
    pass


class Regression(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.linear = torch.nn.Linear(FEATURE_COUNT, 1)
        torch.nn.init.zeros_(self.linear.weight)

    def forward(self, features, labels):
        return {"loss": torch.nn.functional.mse_loss(self.linear(features), labels)}


def train_model(cluster, step_count, checkpoint=None, callbacks=(), steps_per_update=10, **options):
    defaults = {"learning_rate": 0.03, "lr_scheduler_type": "constant", "per_device_train_batch_size": 16}
    arguments = transformers.TrainingArguments(
        cluster.directory / "output", max_steps=step_count, use_cpu=True, disable_tqdm=True, **defaults | options
    )
    callbacks = [FlushingCallback(cluster.config, steps_per_update=steps_per_update), *callbacks]
    datasets = {"train_dataset": create_dataset(), "eval_dataset": create_dataset(16)}
    transformers.Trainer(model := Regression(), arguments, callbacks=callbacks, **datasets).train(checkpoint)
    return model.linear.weight.detach().numpy()
