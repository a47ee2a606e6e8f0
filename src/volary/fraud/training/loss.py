"""The local loss: logistic, with a slope that keeps growing with the error (journal/local-loss.md).

Banks with different patterns oppose each other permanently, and that sets the norm that the rule grants to attackers.
A loss of high curvature for its slope lowers that norm, and resists a shift of the scores more.
"""

import numpy as np
from numpy.typing import NDArray

from volary.fraud.model.network import Floats

FRAUD_WEIGHT = 0.4
"""Of a fraud's gradient, relative to a legitimate record's."""
SLOPE_PER_LOGIT = 0.4
MAX_LOGIT_ERROR = 11.0
"""The slope is constant beyond this, so that a few false labels cannot dominate a batch."""


def compute_probabilities(logits: Floats) -> Floats:
    probabilities: Floats = 0.5 + 0.5 * np.tanh(0.5 * logits)
    return probabilities


def compute_errors(logits: Floats, labels: NDArray[np.bool_]) -> Floats:
    """Return the derivative of each record's loss by its logit."""
    logit_errors = np.where(labels, -logits, logits)
    slopes = compute_probabilities(logit_errors) * (1 + SLOPE_PER_LOGIT * logit_errors.clip(0, MAX_LOGIT_ERROR))
    errors: Floats = np.where(labels, -FRAUD_WEIGHT * slopes, slopes)
    return errors
