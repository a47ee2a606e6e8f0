"""The scores of a whole holdout, which can take minutes and are therefore kept for the next evaluation."""

from collections.abc import Sequence

import numpy as np

from volary.evaluation.holdout import Holdout
from volary.evaluation.ranking import rank_scores
from volary.evaluation.scorer import Resumable, VersionScorer
from volary.evaluation.versions import Matrix, ModelVersion

_AUPRC_STEPS_PER_FRAUD = 16


def round_auprc(auprc: float, fraud_count: int) -> float:
    """With few frauds, an exact AUPRC determines the rank of each, which estimates that record's score."""
    step_count = _AUPRC_STEPS_PER_FRAUD * fraud_count
    return round(auprc * step_count) / step_count


class HoldoutScores:
    """One holdout's scores under a few versions."""

    def __init__(self, holdout: Holdout, scorer: VersionScorer) -> None:
        self.holdout = holdout
        self.scorer = scorer
        self._scores: dict[int, Matrix] = {}

    def compute_scores(self, models: Sequence[ModelVersion]) -> Resumable[None]:
        """Forget all other versions."""
        self._scores = {model.version: self.get_scores(model) for model in models if model.version in self._scores}
        for model in models:
            if model.version not in self._scores:
                self._scores[model.version] = (yield from self.scorer.score_versions((model,), self.holdout.matrix))[0]

    def get_scores(self, model: ModelVersion) -> Matrix:
        return self._scores[model.version]

    def compute_auprc(self, model: ModelVersion) -> float:
        ranking = rank_scores(self.get_scores(model).astype(np.float32), self.holdout.labels)
        return round_auprc(ranking.compute_auprc(self.holdout.legitimate_weight), self.holdout.fraud_count)
