"""The scores of a whole holdout, which can take minutes and are therefore kept for the next evaluation."""

from collections.abc import Sequence

import numpy as np

from volary.evaluation.holdout import Holdout
from volary.evaluation.population import PopulationSampler, WeightedScores
from volary.evaluation.ranking import estimate_auprc
from volary.evaluation.scorer import Resumable, VersionScorer
from volary.evaluation.versions import Matrix, ModelVersion

_AUPRC_STEPS_PER_FRAUD = 16
_ERROR_DIGIT_COUNT = 2


def round_auprc(auprc: float, fraud_count: int) -> float:
    """With few frauds, an exact AUPRC determines the rank of each, which estimates that record's score."""
    step_count = _AUPRC_STEPS_PER_FRAUD * fraud_count
    return round(auprc * step_count) / step_count


class HoldoutScores:
    """One holdout's scores under a few versions."""

    def __init__(self, holdout: Holdout, scorer: VersionScorer, rng: np.random.Generator) -> None:
        self.holdout = holdout
        self.scorer = scorer
        self._scores: dict[int, Matrix] = {}
        self._sampler = holdout.population and PopulationSampler(holdout.population, scorer, rng)

    def compute_scores(self, models: Sequence[ModelVersion]) -> Resumable[None]:
        """Forget all other versions."""
        self._scores = {model.version: self.get_scores(model) for model in models if model.version in self._scores}
        for model in models:
            if model.version not in self._scores:
                self._scores[model.version] = (yield from self.scorer.score_versions((model,), self.holdout.matrix))[0]

    def get_scores(self, model: ModelVersion) -> Matrix:
        return self._scores[model.version]

    def measure_auprc(self, model: ModelVersion, is_newest: bool) -> Resumable[tuple[float, float]]:
        """Return the rounded results of `estimate_auprc`. Call it after `compute_scores`."""
        holdout, scores = self.holdout, self.get_scores(model)
        uniform_scores, sample, fraud_share = scores[~holdout.labels], None, 1.0
        if self._sampler is not None:
            sample = yield from self._sampler.score_version(model, uniform_scores, is_newest)
        if sample is not None and holdout.population is not None:
            fraud_share = holdout.legitimate_weight * len(uniform_scores) / holdout.population.row_count
        else:
            sample = WeightedScores(uniform_scores, np.full(len(uniform_scores), holdout.legitimate_weight))
        auprc, error = estimate_auprc(
            scores[holdout.labels].astype(np.float32), sample.scores.astype(np.float32), sample.weights, fraud_share
        )
        return round_auprc(auprc, holdout.fraud_count), round(min(error, 1.0), _ERROR_DIGIT_COUNT)
