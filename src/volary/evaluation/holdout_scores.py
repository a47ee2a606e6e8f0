"""The scores of whole holdouts, which can take minutes and are therefore computed in resumable batches."""

from collections.abc import Callable, Sequence

import numpy as np

from volary.evaluation.holdout import BATCH_ROW_COUNT, Holdout
from volary.evaluation.ranking import rank_scores
from volary.evaluation.versions import Matrix, ModelVersion, VersionScorer


class HoldoutScores:
    """One holdout's scores under a few versions."""

    def __init__(self, holdout: Holdout) -> None:
        self.holdout = holdout
        self._batches: dict[int, list[Matrix]] = {}

    def compute_scores(
        self, scorer: VersionScorer, models: Sequence[ModelVersion], is_time_exhausted: Callable[[], bool]
    ) -> bool:
        """Forget all other versions. Return False if batches remain; each call scores at least one."""
        self._batches = {model.version: self._batches.get(model.version, []) for model in models}
        matrix, is_first_batch = self.holdout.matrix, True
        for model in models:
            batches = self._batches[model.version]
            for start in range(len(batches) * BATCH_ROW_COUNT, len(matrix), BATCH_ROW_COUNT):
                if not is_first_batch and is_time_exhausted():
                    return False
                batches.append(scorer.score_versions((model,), matrix[start : start + BATCH_ROW_COUNT])[0])
                is_first_batch = False
        return True

    def get_scores(self, model: ModelVersion) -> Matrix:
        return np.concatenate(self._batches[model.version])

    def compute_auprc(self, model: ModelVersion) -> float:
        ranking = rank_scores(self.get_scores(model).astype(np.float32), self.holdout.labels)
        return ranking.compute_auprc(self.holdout.legitimate_weight)
