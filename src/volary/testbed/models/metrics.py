"""The test metrics of any model."""

from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import FloatArray
from volary.evaluation.ranking import rank_scores
from volary.fraud.evaluation.metrics import Metrics, compute_metrics
from volary.fraud.input.dataset import Dataset, concatenate_datasets
from volary.testbed.models.interface import Model

MIN_BANK_FRAUD_COUNT = 20


class ModelMetrics(Metrics, frozen=True):
    bank_auprcs: dict[int, float]
    """On each bank's own test records, by bank index, if they hold MIN_BANK_FRAUD_COUNT frauds."""


def measure_auprc(scores: FloatArray, rows: Dataset) -> float:
    """Return the AUPRC on the records that `rows` are a sample of."""
    return rank_scores(scores, rows.labels).compute_auprc(rows.legitimate_weight)


def measure_model(
    model: Model, test: Dataset, pattern_frauds: Dataset | None, test_banks: NDArray[np.int64] | None
) -> ModelMetrics:
    """`pattern_frauds` count only in the recall of single patterns. `test_banks` is the bank index of each test row."""
    metrics = compute_metrics(scores := model.compute_scores(test), test)
    metrics = msgspec.structs.replace(metrics, auprc=measure_auprc(scores, test))
    bank_auprcs = {} if test_banks is None else _measure_banks(scores, test.labels, test_banks)
    if pattern_frauds is not None:
        scores = np.append(scores, model.compute_scores(pattern_frauds))
        pattern_recalls = compute_metrics(scores, concatenate_datasets([test, pattern_frauds])).pattern_recalls
        metrics = msgspec.structs.replace(metrics, pattern_recalls=pattern_recalls)
    return ModelMetrics(**msgspec.structs.asdict(metrics), bank_auprcs=bank_auprcs)


def add_bank_auprcs(metrics: ModelMetrics, model: Model, bank_tests: Sequence[Dataset]) -> ModelMetrics:
    """`bank_tests` has a separate test set for each bank, or is empty."""
    auprcs = {bank: measure_auprc(model.compute_scores(rows), rows) for bank, rows in enumerate(bank_tests)}
    return msgspec.structs.replace(metrics, bank_auprcs=metrics.bank_auprcs | auprcs)


def _measure_banks(scores: FloatArray, labels: NDArray[np.bool_], banks: NDArray[np.int64]) -> dict[int, float]:
    bank_rows = np.split(np.argsort(banks), np.bincount(banks).cumsum())
    return {
        bank: rank_scores(scores[rows], labels[rows]).compute_auprc()
        for bank, rows in enumerate(bank_rows)
        if MIN_BANK_FRAUD_COUNT <= labels[rows].sum() < len(rows)
    }
