"""Models trained without federation: on all banks' records pooled, and on the best single bank's.

Both keep the checkpoint that scores best on the test set. That favours the baselines, never the federation.
"""

from collections.abc import Mapping, Sequence
from dataclasses import replace

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import Dataset, concatenate_datasets
from volary.testbed.models.interface import Model, ModelSettings
from volary.testbed.models.metrics import ModelMetrics, measure_auprc, measure_model
from volary.testbed.models.registry import create_model

_MAX_CLASS_ROW_COUNT = 5_000_000
_VALIDATION_ROWS_PER_FRAUD = 50
_VALIDATION_CLASS_ROW_COUNT_RANGE = (10_000, 100_000)
_PHASE_COUNT = 4
_RATE_DECAY = 0.3
_MAX_PHASE_CHECKPOINT_COUNT = 60
_PLATEAU_CHECKPOINT_COUNT = 5
_MIN_IMPROVEMENT = 0.001
_SCREENED_BANK_COUNT = 16
_SCREENING_STEP_COUNT = 150
_FINALIST_COUNT = 3


class Baselines(msgspec.Struct, frozen=True):
    central: ModelMetrics
    best_single_bank: ModelMetrics
    best_bank: str


def pool_datasets(datasets: Sequence[Dataset], max_class_row_count: int, rng: np.random.Generator) -> Dataset:
    """Concatenate `datasets`, keeping a uniform sample of about `max_class_row_count` rows of any larger class."""
    class_counts = np.sum([np.bincount(dataset.labels, minlength=2) for dataset in datasets], axis=0)
    legitimate_rate, fraud_rate = max_class_row_count / np.maximum(class_counts, 1)
    pooled = concatenate_datasets(
        [
            part.select_rows(rng.random(len(part)) < np.where(part.labels, fraud_rate, legitimate_rate))
            for part in datasets
        ]
    )
    return replace(pooled, legitimate_weight=pooled.legitimate_weight * min(1, fraud_rate) / min(1, legitimate_rate))


def _sample_validation(dataset: Dataset, rng: np.random.Generator) -> Dataset:
    row_count = np.clip(_VALIDATION_ROWS_PER_FRAUD * dataset.labels.sum(), *_VALIDATION_CLASS_ROW_COUNT_RANGE)
    return pool_datasets([dataset], int(row_count), rng)


def train_baseline(settings: ModelSettings, datasets: Sequence[Dataset], validation: Dataset) -> Model:
    """Train until AUPRC on `validation` stops rising. Each later phase resumes the best checkpoint at a lower rate."""
    rng = np.random.default_rng(settings.seed)
    dataset = pool_datasets(datasets, _MAX_CLASS_ROW_COUNT, rng)
    validation = _sample_validation(validation, rng)
    model = create_model(settings)
    optimizer = model.create_central_optimizer(dataset, rng)
    checkpoint_step_count = int(np.clip(dataset.labels.sum() // 16, 20, 1000))
    best_auprc, best_values = -1.0, model.read_values()
    for _ in range(_PHASE_COUNT):
        plateau_length = 0
        for _ in range(_MAX_PHASE_CHECKPOINT_COUNT):
            optimizer.run_steps(checkpoint_step_count)
            auprc = measure_auprc(model.compute_scores(validation), validation)
            plateau_length = 0 if auprc > best_auprc + _MIN_IMPROVEMENT else plateau_length + 1
            if auprc > best_auprc:
                best_auprc, best_values = auprc, model.read_values()
            if plateau_length == _PLATEAU_CHECKPOINT_COUNT:
                break
        model.write_values(best_values)
        optimizer.scale_learning_rate(_RATE_DECAY)
    return model


def select_finalists(settings: ModelSettings, bank_datasets: Mapping[str, Dataset], test: Dataset) -> list[str]:
    """Rank the banks with the most fraud rows by a short run, and return the best."""
    rng = np.random.default_rng(settings.seed)
    validation = _sample_validation(test, rng)

    def screen_bank(bank: str) -> float:
        model = create_model(settings)
        model.create_central_optimizer(bank_datasets[bank], rng).run_steps(_SCREENING_STEP_COUNT)
        return measure_auprc(model.compute_scores(validation), validation)

    banks = [bank for bank, dataset in bank_datasets.items() if len(dataset)]
    banks.sort(key=lambda bank: int(bank_datasets[bank].labels.sum()), reverse=True)
    return sorted(banks[:_SCREENED_BANK_COUNT], key=screen_bank, reverse=True)[:_FINALIST_COUNT]


def compute_baselines(
    settings: ModelSettings,
    bank_datasets: Mapping[str, Dataset],
    test: Dataset,
    pattern_frauds: Dataset | None = None,
    test_banks: NDArray[np.int64] | None = None,
) -> Baselines:
    def evaluate_banks(*banks: str) -> ModelMetrics:
        model = train_baseline(settings, [bank_datasets[bank] for bank in banks], test)
        return measure_model(model, test, pattern_frauds, test_banks)

    finalists = {bank: evaluate_banks(bank) for bank in select_finalists(settings, bank_datasets, test)}
    best_bank = max(finalists, key=lambda bank: finalists[bank].auprc)
    return Baselines(evaluate_banks(*bank_datasets), finalists[best_bank], best_bank)
