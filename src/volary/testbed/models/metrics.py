"""The test metrics of any model."""

import msgspec
import numpy as np

from volary.codec.layout import FloatArray
from volary.evaluation.ranking import rank_scores
from volary.fraud.evaluation.metrics import Metrics, compute_metrics
from volary.fraud.input.dataset import Dataset, concatenate_datasets
from volary.testbed.models.interface import Model


def measure_auprc(scores: FloatArray, rows: Dataset) -> float:
    """Return the AUPRC on the records that `rows` are a sample of."""
    return rank_scores(scores, rows.labels).compute_auprc(rows.legitimate_weight)


def measure_model(model: Model, test: Dataset, pattern_frauds: Dataset | None) -> Metrics:
    """`pattern_frauds` count only in the recall of single patterns."""
    metrics = compute_metrics(scores := model.compute_scores(test), test)
    if pattern_frauds is None:
        return metrics
    scores, rows = np.append(scores, model.compute_scores(pattern_frauds)), concatenate_datasets([test, pattern_frauds])
    return msgspec.structs.replace(metrics, pattern_recalls=compute_metrics(scores, rows).pattern_recalls)
