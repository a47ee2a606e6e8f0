"""Turns a shared version into a bank's own model (journal/adaptation.md)."""

import logging
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np

from volary.codec.layout import FloatArray
from volary.evaluation.blending import fit_blend
from volary.fraud.adaptation.boosting import train_trees
from volary.fraud.adaptation.label_check import check_label_alignment
from volary.fraud.adaptation.records import BankRecords
from volary.fraud.model.adapted import COMPONENT_NAMES, AdaptedModel, create_variants
from volary.fraud.model.files import load_scoring_model
from volary.fraud.model.network import FraudModel
from volary.fraud.model.trained_frauds import compute_fraud_fingerprints
from volary.fraud.model.trees import TreeModel
from volary.fraud.scoring.calibration import CALIBRATION_KEY
from volary.fraud.training.optimizer import LocalOptimizer, OptimizerConfig
from volary.model_origin import ADAPTATION_KEY, derive_adapted_metadata, encode_adapted_file

logger = logging.getLogger(__name__)

T = TypeVar("T")

_FINE_TUNING_CONFIG = OptimizerConfig(name="adam", learning_rate=0.002, batch_size=256)
_STAGE_STEP_COUNTS = (16, 16, 32, 64, 128, 256, 512, 1024)
_ITERATES_PER_STAGE = 8


def adapt_model(shared: FraudModel, trees: TreeModel, records: BankRecords, rng: np.random.Generator) -> AdaptedModel:
    """An untrained version gets no weight, since random weights flag outliers, which can be frauds in the holdout."""
    tree_scores = records.score_validation(trees.compute_scores)
    if np.array_equal(shared.flat, FraudModel(shared.specification).flat):
        logger.warning("the shared version is untrained, so the result consists of the bank's own trees")
        fine_tuned, zeros = shared, np.zeros_like(tree_scores)
        scores, variant_scores = [zeros, zeros, tree_scores], [zeros for _ in create_variants(shared)]
    else:
        fine_tuned = _fine_tune_model(shared, records, rng)
        scores = [*(records.score_validation(model.compute_scores) for model in (shared, fine_tuned)), tree_scores]
        variant_scores = [records.score_validation(variant.compute_scores) for variant in create_variants(shared)]
    blend = fit_blend(scores, records.validation.labels, records.legitimate_weight, variant_scores)
    check_label_alignment(records, lambda sample, _: shared.compute_scores(sample))
    return AdaptedModel(shared, fine_tuned, trees, blend, np.sort(compute_fraud_fingerprints(records.training)))


class Adaptation(NamedTuple):
    model: AdaptedModel
    metadata: dict[str, str]
    auprcs: dict[str, float]
    """Those of `measure_model` on `records`."""
    records: BankRecords

    def encode_file(self) -> bytes:
        return encode_adapted_file(self.model.tensors, self.metadata)


def adapt_file(
    model_path: Path, records: BankRecords, rng: np.random.Generator, is_calibrated: bool = False
) -> Adaptation:
    """An adapted model is adapted again from the shared version that it contains. A calibrated one stays calibrated."""
    parent, parent_metadata = load_scoring_model(model_path)
    shared = parent.shared if isinstance(parent, AdaptedModel) else parent
    trees = train_trees(records, rng)
    records = records.stratify_validation([shared.compute_scores, trees.compute_scores], rng)
    model = adapt_model(shared, trees, records, rng)
    metadata = derive_adapted_metadata(model_path, parent_metadata) | {ADAPTATION_KEY: model.encode_adaptation()}
    scores = _score_parts(model, records)
    if is_calibrated or CALIBRATION_KEY in metadata:
        metadata[CALIBRATION_KEY] = msgspec.json.encode(records.fit_calibration(scores["adapted"])).decode()
    return Adaptation(model, metadata, {name: records.measure_auprc(part) for name, part in scores.items()}, records)


def measure_model(model: FraudModel | AdaptedModel, records: BankRecords) -> dict[str, float]:
    """Return the held-out AUPRC of each component, of `adapted`, and of `fitted`, which lacks the shared odds."""
    return {name: records.measure_auprc(scores) for name, scores in _score_parts(model, records).items()}


def _score_parts(model: FraudModel | AdaptedModel, records: BankRecords) -> dict[str, FloatArray]:
    if not isinstance(model, AdaptedModel):
        return dict.fromkeys(("shared", "fitted", "adapted"), records.score_validation(model.compute_scores))
    scores = [records.score_validation(component.compute_scores) for component in model.components]
    variant_scores = [records.score_validation(variant.compute_scores) for variant in model.variants]
    return dict(zip(COMPONENT_NAMES, scores, strict=True)) | {
        "fitted": model.blend.fitted.compute_scores(scores).astype(np.float32),
        "adapted": model.blend.compute_scores(scores, variant_scores),
    }


def select_fine_tuned(
    shared: T, run_stage: Callable[[int, int], T], compute_scores: Callable[[T], FloatArray], records: BankRecords
) -> T:
    """Return the best of `shared` and each stage's result, by their scores of `records.validation`.

    `run_stage(iterate_count, step_count)` continues the training, and returns the mean of `iterate_count` iterates that
    are `step_count` steps apart.
    """
    best_model, best_auprc = shared, records.measure_auprc(compute_scores(shared))
    for step_count in _STAGE_STEP_COUNTS:
        scores = compute_scores(mean := run_stage(_ITERATES_PER_STAGE, step_count // _ITERATES_PER_STAGE))
        if np.isfinite(scores).all() and (auprc := records.measure_auprc(scores)) > best_auprc:
            best_model, best_auprc = mean, auprc
    return best_model


def _fine_tune_model(shared: FraudModel, records: BankRecords, rng: np.random.Generator) -> FraudModel:
    model = FraudModel(shared.specification, shared.flat.copy())
    optimizer = LocalOptimizer(model, records.training, rng, _FINE_TUNING_CONFIG)

    def run_stage(iterate_count: int, step_count: int) -> FraudModel:
        mean = FraudModel(shared.specification, np.zeros_like(shared.flat))
        for _ in range(iterate_count):
            optimizer.run_steps(step_count)
            mean.flat += model.flat
        mean.flat /= iterate_count
        return mean

    return select_fine_tuned(shared, run_stage, lambda model: records.score_validation(model.compute_scores), records)
