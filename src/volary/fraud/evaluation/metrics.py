"""The metrics of a model on a data set."""

import msgspec
import numpy as np

from volary.evaluation.ranking import rank_scores
from volary.fraud.input.dataset import NO_PATTERN, Dataset
from volary.fraud.model.network import Floats, FraudModel

DEFAULT_FALSE_POSITIVE_RATE = 0.01


class Metrics(msgspec.Struct, frozen=True):
    """Every value is in [0, 1]."""

    auprc: float
    balanced_accuracy: float
    """With scores above 0 predicted as fraud."""
    recall: float
    """At DEFAULT_FALSE_POSITIVE_RATE."""
    pattern_recalls: dict[int, float]
    """`recall` for each fraud pattern of generated data."""


def compute_metrics(scores: Floats, dataset: Dataset) -> Metrics:
    ranking = rank_scores(scores, dataset.labels)
    is_detected = scores[dataset.labels] > ranking.find_threshold(DEFAULT_FALSE_POSITIVE_RATE)
    patterns = dataset.patterns[dataset.labels]
    pattern_recalls = {
        int(pattern): float(is_detected[patterns == pattern].mean())
        for pattern in np.unique(patterns)
        if pattern != NO_PATTERN
    }
    return Metrics(
        ranking.compute_auprc(), ranking.compute_balanced_accuracy(), float(is_detected.mean()), pattern_recalls
    )


def evaluate_model(model: FraudModel, dataset: Dataset) -> Metrics:
    return compute_metrics(model.compute_scores(dataset), dataset)
