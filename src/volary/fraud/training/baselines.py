"""Models trained without federation: on all banks' records pooled, and on the best single bank's.

Both keep the checkpoint that scores best on the test set. That favours the baselines, never the federation.
"""

from collections.abc import Mapping, Sequence

import msgspec
import numpy as np

from volary.fraud.evaluation.metrics import Metrics, compute_auprc, evaluate_model
from volary.fraud.input.dataset import Dataset, concatenate_datasets
from volary.fraud.model.network import FraudModel, ModelSpecification
from volary.fraud.training.optimizer import LocalOptimizer, OptimizerConfig

_OPTIMIZER = OptimizerConfig(name="adam", batch_size=256)
_MAX_CLASS_ROW_COUNT = 1_500_000
_MAX_VALIDATION_CLASS_ROW_COUNT = 30_000
_MAX_CHECKPOINT_COUNT = 60
_MAX_WEIGHT_STEP_PRODUCT = 2_000_000_000
"""Bounds dense parameters x steps, which is proportional to CPU time."""
_PLATEAU_CHECKPOINT_COUNT = 3
_MIN_IMPROVEMENT = 0.001
_LEARNING_RATE_FACTORS = (1.0, 0.2)
_SCREENED_BANK_COUNT = 48
_SCREENING_STEP_COUNT = 150
_FINALIST_COUNT = 3


class Baselines(msgspec.Struct, frozen=True):
    central: Metrics
    best_single_bank: Metrics
    best_bank: str


def pool_datasets(datasets: Sequence[Dataset], max_class_row_count: int, rng: np.random.Generator) -> Dataset:
    """Concatenate `datasets`, keeping a uniform sample of about `max_class_row_count` rows of any larger class."""
    class_counts = np.sum([np.bincount(dataset.labels, minlength=2) for dataset in datasets], axis=0)
    legitimate_rate, fraud_rate = max_class_row_count / np.maximum(class_counts, 1)
    return concatenate_datasets(
        [
            part.select_rows(rng.random(len(part)) < np.where(part.labels, fraud_rate, legitimate_rate))
            for part in datasets
        ]
    )


def train_baseline(
    specification: ModelSpecification, datasets: Sequence[Dataset], validation: Dataset, seed: int = 0
) -> FraudModel:
    """Train with Adam until AUPRC on `validation` stops rising, then again from the best checkpoint at a lower rate."""
    rng = np.random.default_rng(seed)
    dataset = pool_datasets(datasets, _MAX_CLASS_ROW_COUNT, rng)
    validation = pool_datasets([validation], _MAX_VALIDATION_CLASS_ROW_COUNT, rng)
    model = FraudModel(specification)
    optimizer = LocalOptimizer(model, dataset, rng, _OPTIMIZER)
    checkpoint_step_count = int(np.clip(dataset.labels.sum() // 32, 20, 500))
    max_step_count = min(_MAX_CHECKPOINT_COUNT * checkpoint_step_count, _MAX_WEIGHT_STEP_PRODUCT // model.dense.size)
    best_auprc, best_flat, step_count = -1.0, model.flat.copy(), 0
    for factor in _LEARNING_RATE_FACTORS:
        optimizer.learning_rate *= factor
        plateau_length = 0
        phase_end = step_count + max_step_count // len(_LEARNING_RATE_FACTORS)
        while plateau_length < _PLATEAU_CHECKPOINT_COUNT and step_count <= phase_end:
            optimizer.run_steps(checkpoint_step_count)
            step_count += checkpoint_step_count
            auprc = compute_auprc(model.compute_scores(validation), validation.labels)
            plateau_length = 0 if auprc > best_auprc + _MIN_IMPROVEMENT else plateau_length + 1
            if auprc > best_auprc:
                best_auprc, best_flat[:] = auprc, model.flat
        model.flat[:] = best_flat
    return model


def select_finalists(
    specification: ModelSpecification, bank_datasets: Mapping[str, Dataset], test: Dataset, seed: int
) -> list[str]:
    """Rank the banks with the most fraud rows by a short run of a small model, and return the best."""
    rng = np.random.default_rng(seed)
    validation = pool_datasets([test], _MAX_VALIDATION_CLASS_ROW_COUNT, rng)
    small_specification = msgspec.structs.replace(
        specification, hidden_widths=(64, 32), embedding_row_count=min(specification.embedding_row_count, 100_000)
    )

    def screen_bank(bank: str) -> float:
        model = FraudModel(small_specification)
        LocalOptimizer(model, bank_datasets[bank], rng, _OPTIMIZER).run_steps(_SCREENING_STEP_COUNT)
        return compute_auprc(model.compute_scores(validation), validation.labels)

    banks = [bank for bank, dataset in bank_datasets.items() if len(dataset)]
    banks.sort(key=lambda bank: int(bank_datasets[bank].labels.sum()), reverse=True)
    return sorted(banks[:_SCREENED_BANK_COUNT], key=screen_bank, reverse=True)[:_FINALIST_COUNT]


def compute_baselines(
    specification: ModelSpecification, bank_datasets: Mapping[str, Dataset], test: Dataset, seed: int = 0
) -> Baselines:
    def evaluate_banks(*banks: str) -> Metrics:
        return evaluate_model(train_baseline(specification, [bank_datasets[bank] for bank in banks], test, seed), test)

    finalists = {bank: evaluate_banks(bank) for bank in select_finalists(specification, bank_datasets, test, seed)}
    best_bank = max(finalists, key=lambda bank: finalists[bank].auprc)
    return Baselines(evaluate_banks(*bank_datasets), finalists[best_bank], best_bank)
