"""Turns a shared version into a bank's own model (journal/adaptation.md)."""

from pathlib import Path
from typing import NamedTuple

import numpy as np

from volary.evaluation.blending import fit_blend
from volary.fraud.adaptation.boosting import train_trees
from volary.fraud.adaptation.records import BankRecords
from volary.fraud.model.adapted import COMPONENT_NAMES, AdaptedModel
from volary.fraud.model.files import load_scoring_model
from volary.fraud.model.network import FraudModel
from volary.fraud.scoring.calibration import CALIBRATION_KEY
from volary.fraud.training.optimizer import LocalOptimizer, OptimizerConfig
from volary.model_origin import ADAPTATION_KEY, derive_adapted_metadata
from volary.tensor_files import encode_tensors

_FINE_TUNING_CONFIG = OptimizerConfig(name="adam", learning_rate=0.002, batch_size=256)
_STAGE_STEP_COUNTS = (16, 16, 32, 64, 128, 256, 512, 1024)
_ITERATES_PER_STAGE = 8


def adapt_model(shared: FraudModel, records: BankRecords, rng: np.random.Generator) -> AdaptedModel:
    fine_tuned, trees = _fine_tune_model(shared, records, rng), train_trees(records, rng)
    scores = [model.compute_scores(records.validation) for model in (shared, fine_tuned, trees)]
    return AdaptedModel(
        shared, fine_tuned, trees, fit_blend(scores, records.validation.labels, records.legitimate_weight)
    )


class Adaptation(NamedTuple):
    content: bytes
    """Of the model file."""
    auprcs: dict[str, float]
    """On the held-out records, of each component and of `adapted`."""


def adapt_file(model_path: Path, records: BankRecords, rng: np.random.Generator) -> Adaptation:
    """An adapted model is adapted again from the shared version that it contains."""
    parent, parent_metadata = load_scoring_model(model_path)
    shared = parent.shared if isinstance(parent, AdaptedModel) else parent
    model = adapt_model(shared, records, rng)
    metadata = derive_adapted_metadata(model_path, parent_metadata) | {ADAPTATION_KEY: model.encode_adaptation()}
    metadata.pop(CALIBRATION_KEY, None)
    scores = [component.compute_scores(records.validation) for component in model.components]
    auprcs = map(records.measure_auprc, [*scores, model.blend.compute_scores(scores)])
    return Adaptation(
        encode_tensors(model.tensors, metadata), dict(zip((*COMPONENT_NAMES, "adapted"), auprcs, strict=True))
    )


def _fine_tune_model(shared: FraudModel, records: BankRecords, rng: np.random.Generator) -> FraudModel:
    """Return the best on `records.validation` of `shared` and each stage's mean iterate."""
    model = FraudModel(shared.specification, shared.flat.copy())
    optimizer = LocalOptimizer(model, records.training, rng, _FINE_TUNING_CONFIG)
    inputs = list(shared.encode_chunks(records.validation))
    best_model, best_auprc = shared, records.measure_auprc(shared.score_chunks(inputs))
    for step_count in _STAGE_STEP_COUNTS:
        mean = FraudModel(shared.specification, np.zeros_like(shared.flat))
        for _ in range(_ITERATES_PER_STAGE):
            optimizer.run_steps(step_count // _ITERATES_PER_STAGE)
            mean.flat += model.flat
        mean.flat /= _ITERATES_PER_STAGE
        if (auprc := records.measure_auprc(mean.score_chunks(inputs))) > best_auprc:
            best_model, best_auprc = mean, auprc
    return best_model
