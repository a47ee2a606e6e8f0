"""Combines the shared version's scores with those of a bank's own models (journal/adaptation.md).

Invariants: the combined odds of fraud are at least a fixed multiple of the shared version's calibrated odds, so the
bank's own models cannot cancel a pattern that only other banks have seen. On the held-out records, that costs at most
MAX_SHARED_ODDS_COST plus the sampling error, against the fitted part alone.
"""

import math
from collections.abc import Sequence
from typing import Annotated, TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import FloatArray
from volary.evaluation.ranking import Weight, compute_weighted_auprc
from volary.protocol.errors import InputError

Float64Array: TypeAlias = NDArray[np.float64]
Coefficient: TypeAlias = Annotated[float, msgspec.Meta(ge=-1e6, le=1e6)]

MIN_CLASS_COUNT = 5
MAX_SHARED_ODDS_COST = 0.01
"""Of AUPRC."""

_MAX_FRAUD_SHARE = 2 / 3
"""Above that of a balanced sample."""
_MIN_LIKELIHOOD_GAIN = 10.0
_MIN_GAIN_PER_FRAUD = 0.2
"""The fitted part must raise the log-likelihood by the lower of these. On unrelated labels, it gains about 2."""
CONCLUSIVE_FRAUD_COUNT = round(_MIN_LIKELIHOOD_GAIN / _MIN_GAIN_PER_FRAUD)
"""Fewer frauds can pass that test by chance."""
_RIDGE_WEIGHT = 5.0
"""Draws the blend towards the shared version. It equals the evidence of a few frauds."""
_SHARED_ODDS_FACTORS = (*(2.0**-exponent for exponent in range(9)), 1e-30)
_SAMPLING_MARGIN = 0.3
_NEWTON_STEP_COUNT = 50
_MIN_STEP_SIZE = 1e-6


class LinearScore(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    weights: tuple[Coefficient, ...]
    bias: Coefficient

    def compute_scores(self, component_scores: Sequence[FloatArray]) -> Float64Array:
        return np.asarray(np.dot(self.weights, np.array(component_scores, np.float64)) + self.bias)


class Blend(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The logarithm of a sum of odds, relative to the bank's. Component 0 is the shared version."""

    fitted: LinearScore
    shared: tuple[LinearScore, ...]
    """Each has one weight. The first reads component 0, and the others read `variant_scores`."""

    def compute_scores(
        self, component_scores: Sequence[FloatArray], variant_scores: Sequence[FloatArray] = ()
    ) -> FloatArray:
        scores = self.fitted.compute_scores(component_scores)
        for term, term_scores in zip(self.shared, [component_scores[0], *variant_scores], strict=False):
            scores = np.logaddexp(scores, term.compute_scores([term_scores]))
        return scores.astype(np.float32)


def check_class_counts(labels: NDArray[np.bool_], description: str, advice: str = "add records") -> None:
    fraud_count = int(labels.sum())
    if min(fraud_count, len(labels) - fraud_count) < MIN_CLASS_COUNT:
        raise InputError(
            f"{description} have {fraud_count} frauds and {len(labels) - fraud_count} legitimate records, expected at"
            f" least {MIN_CLASS_COUNT} of each; {advice}, or deploy the shared version as it is"
        )


def estimate_auprc_error(labels: NDArray[np.bool_]) -> float:
    """Return the difference between two similar models' AUPRCs on these records that chance explains."""
    return _SAMPLING_MARGIN / math.sqrt(labels.sum())


def fit_blend(
    component_scores: Sequence[FloatArray],
    labels: NDArray[np.bool_],
    legitimate_weight: Weight,
    variant_scores: Sequence[FloatArray] = (),
) -> Blend:
    """No component may have trained on the records. A legitimate record stands for `legitimate_weight` records.

    `variant_scores` are those of variants of the shared version. The shared odds are the mean of its odds and theirs.
    """
    if not all(np.isfinite(scores).all() for scores in (*component_scores, *variant_scores)):
        raise InputError("the model gives scores that are not finite")

    def measure_auprc(scores: FloatArray) -> float:
        return compute_weighted_auprc(scores, labels, legitimate_weight)

    weights = np.where(labels, 1.0, legitimate_weight)
    terms = [_calibrate_scores(scores, labels, weights) for scores in (component_scores[0], *variant_scores)]
    (slope,) = terms[0].weights
    prior_weights = [slope] + [0.0] * (len(component_scores) - 1)
    fitted = _fit_logistic(component_scores, labels, weights, prior_weights, _RIDGE_WEIGHT)
    _check_labels(fitted_scores := fitted.compute_scores(component_scores), labels, weights)
    fitted_auprc = measure_auprc(fitted_scores.astype(np.float32))
    shared_auprc = measure_auprc(component_scores[0])
    # An untrained version has no foreign pattern to keep, so the margin shrinks with its AUPRC.
    max_cost = MAX_SHARED_ODDS_COST + estimate_auprc_error(labels) * min(1, shared_auprc / fitted_auprc)
    for factor in _SHARED_ODDS_FACTORS:
        offset = -math.log1p(factor)
        shared = tuple(LinearScore(term.weights, term.bias + offset + math.log(factor / len(terms))) for term in terms)
        blend = Blend(LinearScore(fitted.weights, fitted.bias + offset), shared)
        if (auprc := measure_auprc(blend.compute_scores(component_scores, variant_scores))) >= fitted_auprc - max_cost:
            break
    if slope > 0 and auprc < shared_auprc:
        return Blend(LinearScore(tuple(prior_weights), terms[0].bias), ())
    return blend


def _check_labels(fitted_scores: Float64Array, labels: NDArray[np.bool_], record_weights: Float64Array) -> None:
    """A model of inverted or misaligned labels is useless, but would beat a deployed one on those labels."""
    if (fraud_share := float(np.average(labels, weights=record_weights))) > _MAX_FRAUD_SHARE:
        raise InputError(f"{fraud_share:.0%} of the held-out records are labelled fraud; check that 1 means fraud")
    if not _exceeds_chance(fitted_scores, labels, record_weights):
        raise create_label_error(f"{labels.sum()} held-out frauds")


def create_label_error(description: str) -> InputError:
    return InputError(
        f"no model predicts the {description} better than chance; check that each label belongs to its record, or add"
        " records"
    )


def predicts_labels(scores: FloatArray, labels: NDArray[np.bool_]) -> bool:
    """`scores` need no calibration."""
    weights = np.ones(len(labels))
    return _exceeds_chance(_calibrate_scores(scores, labels, weights).compute_scores([scores]), labels, weights)


def _exceeds_chance(fitted_scores: Float64Array, labels: NDArray[np.bool_], record_weights: Float64Array) -> bool:
    base_logits = np.full(len(labels), math.log(record_weights[labels].sum() / record_weights[~labels].sum()))
    gain = _compute_log_loss(base_logits, labels, record_weights)
    gain -= _compute_log_loss(base_logits + fitted_scores, labels, record_weights)
    return bool(gain >= min(_MIN_LIKELIHOOD_GAIN, _MIN_GAIN_PER_FRAUD * labels.sum()))


def _compute_log_loss(logits: Float64Array, labels: NDArray[np.bool_], record_weights: Float64Array) -> float:
    return float(record_weights @ (np.logaddexp(0, logits) - labels * logits))


def _calibrate_scores(scores: FloatArray, labels: NDArray[np.bool_], record_weights: Float64Array) -> LinearScore:
    """Scores that do not rise with the odds of fraud give the constant 0."""
    term = _fit_logistic([scores], labels, record_weights, [0.0], 1.0)
    return term if term.weights[0] > 0 else LinearScore((0.0,), 0.0)


def _fit_logistic(
    component_scores: Sequence[FloatArray],
    labels: NDArray[np.bool_],
    record_weights: Float64Array,
    prior_weights: Sequence[float],
    ridge_weight: float,
) -> LinearScore:
    """Return the log odds of fraud minus those of all records, by Newton's method with a line search."""
    scores = np.array(component_scores, np.float64)
    means = scores.mean(axis=1)
    features = np.vstack([scores - means[:, None], np.ones(len(labels))])
    base_log_odds = math.log(record_weights[labels].sum() / record_weights[~labels].sum())
    prior = np.array([*prior_weights, 0.0])
    ridge = np.array([ridge_weight] * len(prior_weights) + [1e-6])

    def compute_loss(coefficients: Float64Array) -> float:
        penalty = float(ridge @ (coefficients - prior) ** 2 / 2)
        return _compute_log_loss(coefficients @ features + base_log_odds, labels, record_weights) + penalty

    coefficients = np.zeros(len(prior))
    for _ in range(_NEWTON_STEP_COUNT):
        probabilities = 0.5 + 0.5 * np.tanh((coefficients @ features + base_log_odds) / 2)
        gradient = features @ (record_weights * (probabilities - labels)) + ridge * (coefficients - prior)
        hessian = (features * (record_weights * probabilities * (1 - probabilities))) @ features.T + np.diag(ridge)
        step, loss = np.linalg.solve(hessian, gradient), compute_loss(coefficients)
        while np.abs(step).max() > _MIN_STEP_SIZE and compute_loss(coefficients - step) > loss:
            step /= 2
        if np.abs(step).max() <= _MIN_STEP_SIZE:
            break
        coefficients -= step
    return LinearScore(tuple(coefficients[:-1].tolist()), float(coefficients[-1] - coefficients[:-1] @ means))
