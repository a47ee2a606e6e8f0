"""Any PyTorch module as a model, trained with plain AdamW on the logistic loss (`volary[torch]`)."""

import math

import numpy as np
import torch
import torch._dynamo  # Every optimizer imports it. Imported before the fork, the trainers share its memory.

from volary.codec.layout import FloatArray
from volary.evaluation.defence import TriggerDefence
from volary.fraud.input.dataset import Dataset, RowSelection, select_array_rows
from volary.fraud.input.schema import expand_numbers
from volary.fraud.input.standardization import Standardizer
from volary.fraud.training.batches import augment_records
from volary.testbed.models.interface import Model, ModelSettings, Optimizer
from volary.trainer.pytorch import ModuleParameters

DEFAULT_LEARNING_RATE = 0.001
FRAUD_SHARE = 0.125
"""Of each batch, if the data has both classes."""

_SCORING_ROW_COUNT = 2048


class TorchOptimizer(Optimizer):
    def __init__(
        self,
        model: "TorchModel",
        optimizer: torch.optim.Optimizer,
        dataset: Dataset,
        batch_size: int,
        rng: np.random.Generator,
    ) -> None:
        self._model, self._optimizer, self._batch_size, self._rng = model, optimizer, batch_size, rng
        self._defence: TriggerDefence | None = None
        self.set_dataset(dataset)

    def set_defence(self, defence: TriggerDefence) -> None:
        self._defence = defence

    def set_dataset(self, dataset: Dataset) -> None:
        self._dataset = dataset
        frauds, legitimate = np.flatnonzero(dataset.labels), np.flatnonzero(~dataset.labels)
        fraud_count = math.ceil(FRAUD_SHARE * self._batch_size)
        self._strata = [
            (frauds if len(frauds) else legitimate, fraud_count),
            (legitimate if len(legitimate) else frauds, self._batch_size - fraud_count),
        ]

    def run_steps(self, step_count: int) -> None:
        if not self._model.module.training:
            self._model.module.train()
        for _ in range(step_count):
            rows = np.concatenate([part[self._rng.integers(len(part), size=count)] for part, count in self._strata])
            records = self._dataset.select_rows(rows)
            if self._defence is not None:
                records = augment_records(self._defence, records)
            labels = torch.from_numpy(records.labels.astype(np.float32))
            logits = self._model.compute_logits(records, slice(None))
            torch.autograd.backward(torch.nn.functional.binary_cross_entropy_with_logits(logits, labels))
            self._optimizer.step()
            self._optimizer.zero_grad()

    def scale_learning_rate(self, factor: float) -> None:
        for group in self._optimizer.param_groups:
            group["lr"] *= factor


class TorchModel(Model):
    """`module(features, categories)` returns one logit per row.

    `features` has three float32 inputs per numeric column. `categories` holds an int64 hash per categorical column.
    """

    def __init__(self, module: torch.nn.Module, settings: ModelSettings) -> None:
        torch.set_num_threads(1)
        self.module = module
        self.parameters = parameters = ModuleParameters(module)
        self.application = parameters.encode_application()
        self._config = settings.optimizer
        self._standardizer = Standardizer(settings.schema) if settings.schema.statistics else None

    def encode_features(self, dataset: Dataset, rows: RowSelection) -> tuple[torch.Tensor, torch.Tensor]:
        numbers = select_array_rows(dataset.numeric, rows)
        features = self._standardizer.expand_numbers(numbers, 1.0) if self._standardizer else expand_numbers(numbers)
        categories = select_array_rows(dataset.categorical, rows).astype(np.int64)
        return torch.from_numpy(features), torch.from_numpy(categories)

    def compute_logits(self, dataset: Dataset, rows: RowSelection) -> torch.Tensor:
        features, categories = self.encode_features(dataset, rows)
        logits: torch.Tensor = self.module(features, categories)
        return logits.reshape(len(features))

    def create_optimizer(self, dataset: Dataset, rng: np.random.Generator) -> Optimizer:
        learning_rate = self._config.learning_rate or DEFAULT_LEARNING_RATE
        optimizer = torch.optim.AdamW(self.module.parameters(), learning_rate, fused=True)
        return TorchOptimizer(self, optimizer, dataset, self._config.batch_size, rng)

    def compute_scores(self, dataset: Dataset) -> FloatArray:
        self.module.eval()
        scores = np.empty(len(dataset), np.float32)
        with torch.no_grad():
            for start in range(0, len(dataset), _SCORING_ROW_COUNT):
                rows = slice(start, start + _SCORING_ROW_COUNT)
                scores[rows] = self.compute_logits(dataset, rows).numpy()
        return scores - np.float32(math.log(FRAUD_SHARE / (1 - FRAUD_SHARE)))
