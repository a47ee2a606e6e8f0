"""Models trained without federation: on all banks' records pooled, and on the best single bank's.

Both keep the checkpoint that scores best on the test set. That favours the baselines, never the federation.
"""

from collections.abc import Sequence

import numpy as np

from volary.fraud.evaluation.metrics import compute_auprc
from volary.fraud.input.dataset import Dataset
from volary.fraud.training.baselines import pool_datasets
from volary.testbed.models.interface import Model, ModelSettings
from volary.testbed.models.registry import create_model

_MAX_CLASS_ROW_COUNT = 5_000_000
_MAX_VALIDATION_CLASS_ROW_COUNT = 100_000
_PHASE_COUNT = 4
_RATE_DECAY = 0.3
_MAX_PHASE_CHECKPOINT_COUNT = 60
_PLATEAU_CHECKPOINT_COUNT = 5
_MIN_IMPROVEMENT = 0.001


def train_baseline(settings: ModelSettings, datasets: Sequence[Dataset], validation: Dataset) -> Model:
    """Train until AUPRC on `validation` stops rising. Each later phase resumes the best checkpoint at a lower rate."""
    rng = np.random.default_rng(settings.seed)
    dataset = pool_datasets(datasets, _MAX_CLASS_ROW_COUNT, rng)
    validation = pool_datasets([validation], _MAX_VALIDATION_CLASS_ROW_COUNT, rng)
    model = create_model(settings)
    optimizer = model.create_central_optimizer(dataset, rng)
    checkpoint_step_count = int(np.clip(dataset.labels.sum() // 16, 20, 1000))
    best_auprc, best_values = -1.0, model.read_values()
    for _ in range(_PHASE_COUNT):
        plateau_length = 0
        for _ in range(_MAX_PHASE_CHECKPOINT_COUNT):
            optimizer.run_steps(checkpoint_step_count)
            auprc = compute_auprc(model.compute_scores(validation), validation.labels)
            plateau_length = 0 if auprc > best_auprc + _MIN_IMPROVEMENT else plateau_length + 1
            if auprc > best_auprc:
                best_auprc, best_values = auprc, model.read_values()
            if plateau_length == _PLATEAU_CHECKPOINT_COUNT:
                break
        model.write_values(best_values)
        optimizer.scale_learning_rate(_RATE_DECAY)
    return model
