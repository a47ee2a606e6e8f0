"""Which labelled records of a test set count, when recent frauds may not be reported yet."""

import logging
import math
import time

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import Label, Labels
from volary.fraud.input.holdout import Times
from volary.fraud.records.timeline import (
    DEFAULT_MATURITY_DAYS,
    MAX_SAMPLE_COUNT,
    MISSING_TIMES_PROBLEM,
    create_timeline,
    format_day,
)
from volary.protocol.errors import InputError

logger = logging.getLogger(__name__)


def find_final_labels(times: Times, labels: Labels, configured_maturity_days: float | None) -> NDArray[np.bool_]:
    """The default maturity period applies only if the last days lack frauds, since the caller chose these records."""
    is_known: NDArray[np.bool_] = labels != np.uint8(Label.UNKNOWN)
    stride = max(1, math.ceil(len(times) / MAX_SAMPLE_COUNT))
    if (timeline := create_timeline(times[::stride], labels[::stride], stride, time.time())) is None:
        if configured_maturity_days and len(times):
            raise InputError(MISSING_TIMES_PROBLEM)
        return is_known
    if (maturity_days := configured_maturity_days) is None:
        maturity_days = DEFAULT_MATURITY_DAYS if timeline.has_fraud_deficit() else 0
    if timeline.labelled_end <= timeline.find_period_start(maturity_days):
        day = format_day(timeline.labelled_end)
        logger.warning("the records from %s on are left out, since many of their labels are unknown", day)
    if maturity_days or not is_known.all():
        is_known &= times < timeline.find_mature_end(maturity_days)
    if maturity_days:
        cause = "" if configured_maturity_days else "the last days lack frauds, as if labels are pending, so "
        message = f"{cause}only records that are {maturity_days:g} days older than the newest one count"
        advice = "set --label-maturity-days to the age at which your labels are final"
        if not is_known.any():
            raise InputError(f"{message}, and there are none; {advice}")
        if not configured_maturity_days:
            logger.warning("%s; %s", message, advice)
    return is_known
