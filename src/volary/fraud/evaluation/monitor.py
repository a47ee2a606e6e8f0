"""Scores each version on a local holdout, raises an alarm on a regression, and keeps the last good version.

A targeted backdoor hides one fraud pattern and hardly moves AUPRC, so each held-out fraud case is compared with its
own history. A case's rank is the share of legitimate holdout records that score at least as high as it does.
The constants are chosen in journal/holdout-alarm.md.
"""

import logging
import math
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.files import create_directory, write_file_atomically
from volary.fraud.evaluation.metrics import rank_scores
from volary.fraud.input.dataset import Dataset
from volary.fraud.model.files import load_model, save_model
from volary.fraud.model.network import FraudModel
from volary.protocol.errors import InputError

logger = logging.getLogger(__name__)

LAST_GOOD_FILE_NAME = "last_good.safetensors"
STATUS_FILE_NAME = "holdout.json"
MIN_LOST_CASE_COUNT = 4
MIN_LEGITIMATE_COUNT = 100

_LOST_CASE_SHARE = 0.06
_LOST_RANK_FACTOR = 8
_MIN_LOST_RANK = 0.002
_MAX_DRIFT_FACTOR = 3.5
"""The reference rank of a case is at most this factor above its best average, so a gradual attack is detected too."""
_MIN_AVERAGE_RATE = 0.01
_VARIANCE_RATE = 0.2
_DEVIATION_COUNT = 2.5
_INITIAL_DEVIATION = 0.75
_MAX_DEVIATION = 1.0
"""Of the log rank. Bounds how far alternating good and bad versions can raise a threshold."""
_REGRET_SMOOTHING_RATE = 0.25
_REGRET_TOLERANCE = 1.25


class Verdict(msgspec.Struct, frozen=True):
    lost_case_count: int
    is_good: bool
    """Fewer than half as many cases are lost as raise an alarm, and the regret is near the lowest of any version."""
    is_alarm: bool
    """From the second consecutive check in which enough of the same cases are lost, until too few are lost."""


class HoldoutStatus(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    version: int
    last_good_version: int | None
    case_count: int
    auprc: float
    lost_case_count: int
    is_alarm: bool


def is_holdout_sufficient(holdout: Dataset) -> bool:
    return bool(holdout.labels.sum() >= MIN_LOST_CASE_COUNT and (~holdout.labels).sum() >= MIN_LEGITIMATE_COUNT)


def compute_log_ranks(model: FraudModel, holdout: Dataset) -> tuple[NDArray[np.float64], float]:
    """Return the log rank of each fraud case, and the AUPRC."""
    scores = model.compute_scores(holdout)
    ranking = rank_scores(scores, holdout.labels)
    counts = ranking.count_false_positives(scores[holdout.labels])
    return np.log((counts + 0.5) / (len(ranking.legitimate_scores) + 1)), ranking.compute_auprc()


class _CaseStatistics:
    """The moving average and variance of each case's log rank.

    The variance is twice the mean square of the deviations below the average. A regression deviates upwards, so it
    does not increase the variance that it is tested against.
    """

    def __init__(self, log_ranks: NDArray[np.float64]) -> None:
        self._check_count = 1
        self._averages = self._best_averages = log_ranks
        self._variances = np.full(len(log_ranks), _INITIAL_DEVIATION**2)

    def compute_thresholds(self) -> NDArray[np.float64]:
        """Return the log rank above which each case is lost."""
        references = np.minimum(self._averages, self._best_averages + math.log(_MAX_DRIFT_FACTOR))
        margins = math.log(_LOST_RANK_FACTOR) + _DEVIATION_COUNT * np.minimum(np.sqrt(self._variances), _MAX_DEVIATION)
        thresholds: NDArray[np.float64] = np.maximum(references + margins, math.log(_MIN_LOST_RANK))
        return thresholds

    def update_variances(self, log_ranks: NDArray[np.float64], is_lost: NDArray[np.bool_]) -> None:
        """The variance of a lost case is unchanged."""
        squared_deviations = 2 * np.square(np.minimum(log_ranks - self._averages, 0))
        self._variances += ~is_lost * _VARIANCE_RATE * (squared_deviations - self._variances)

    def update_averages(self, log_ranks: NDArray[np.float64]) -> None:
        """Until the rate reaches its minimum, check n has weight n, so the untrained first versions count least."""
        self._check_count += 1
        rate = max(_MIN_AVERAGE_RATE, 2 / (self._check_count + 1))
        self._averages = self._averages + rate * (log_ranks - self._averages)
        self._best_averages = np.minimum(self._best_averages, self._averages)


class RegressionDetector:
    """A case is lost while its rank exceeds its average by a margin that grows with its variation between versions."""

    def __init__(self, case_count: int) -> None:
        self.case_count = case_count
        self._alarm_case_count = max(MIN_LOST_CASE_COUNT, _LOST_CASE_SHARE * case_count)
        self._statistics: _CaseStatistics | None = None
        self._smoothed_log_ranks = self._best_log_ranks = self._lowest_regret_log_ranks = np.zeros(case_count)
        self._was_lost = np.zeros(case_count, np.bool_)
        self._is_alarm = False

    def _compare_regret(self, log_ranks: NDArray[np.float64]) -> bool:
        """Regret is the mean squared excess of log rank over each case's best: large losses of few cases dominate."""
        regret, lowest_regret = (
            np.square(np.maximum(candidate - self._best_log_ranks, 0)).mean()
            for candidate in (log_ranks, self._lowest_regret_log_ranks)
        )
        if regret <= lowest_regret:
            self._lowest_regret_log_ranks = log_ranks
        return bool(regret <= _REGRET_TOLERANCE * lowest_regret)

    def check_log_ranks(self, log_ranks: NDArray[np.float64]) -> Verdict:
        """The first call sets the reference, and its version is good."""
        if self._statistics is None:
            self._statistics = _CaseStatistics(log_ranks)
            self._smoothed_log_ranks = self._best_log_ranks = self._lowest_regret_log_ranks = log_ranks
            return Verdict(lost_case_count=0, is_good=True, is_alarm=False)
        is_lost = log_ranks > self._statistics.compute_thresholds()
        lost_case_count = int(is_lost.sum())
        is_good = lost_case_count < self._alarm_case_count / 2 and self._compare_regret(log_ranks)
        self._statistics.update_variances(log_ranks, is_lost)
        # After a restart the next check has weight 2/3, so an unconfirmed regression would become its own reference.
        if lost_case_count < self._alarm_case_count:
            self._statistics.update_averages(log_ranks)
        confirmed_case_count = lost_case_count if self._is_alarm else int((is_lost & self._was_lost).sum())
        self._is_alarm = confirmed_case_count >= self._alarm_case_count
        self._was_lost = is_lost
        smoothed_log_ranks = self._smoothed_log_ranks
        self._smoothed_log_ranks = smoothed_log_ranks + _REGRET_SMOOTHING_RATE * (log_ranks - smoothed_log_ranks)
        self._best_log_ranks = np.minimum(self._best_log_ranks, self._smoothed_log_ranks)
        return Verdict(lost_case_count, is_good, self._is_alarm)


class HoldoutMonitor:
    """Writes LAST_GOOD_FILE_NAME and STATUS_FILE_NAME in `directory`; a restart compares with the former."""

    def __init__(self, model: FraudModel, holdout: Dataset, directory: Path) -> None:
        case_count = int(holdout.labels.sum())
        if not is_holdout_sufficient(holdout):
            raise InputError(
                f"the holdout has {case_count} fraud and {len(holdout) - case_count} legitimate records;"
                f" the alarm needs {MIN_LOST_CASE_COUNT} and {MIN_LEGITIMATE_COUNT}"
            )
        self.status: HoldoutStatus | None = None
        self._model = model
        self._holdout = holdout
        self._detector = RegressionDetector(case_count)
        self._last_good_path = directory / LAST_GOOD_FILE_NAME
        self._status_path = directory / STATUS_FILE_NAME
        self._last_good_version: int | None = None
        create_directory(directory)
        if self._last_good_path.exists():
            last_good_model, self._last_good_version = load_model(self._last_good_path)
            if last_good_model.specification != model.specification:
                raise InputError(f"{self._last_good_path} is a model of another consortium")
            self._detector.check_log_ranks(compute_log_ranks(last_good_model, holdout)[0])

    def check_version(self, version: int) -> None:
        """The model must hold exactly `version`. A repeated version is skipped."""
        if self.status is not None and self.status.version == version:
            return
        log_ranks, auprc = compute_log_ranks(self._model, self._holdout)
        verdict = self._detector.check_log_ranks(log_ranks)
        if verdict.is_good:
            save_model(self._last_good_path, self._model, version)
            self._last_good_version = version
        was_alarm = self.status is not None and self.status.is_alarm
        self.status = HoldoutStatus(
            version=version,
            last_good_version=self._last_good_version,
            case_count=self._detector.case_count,
            auprc=round(auprc, 4),
            lost_case_count=verdict.lost_case_count,
            is_alarm=verdict.is_alarm,
        )
        write_file_atomically(self._status_path, msgspec.json.encode(self.status) + b"\n")
        fields = msgspec.structs.asdict(self.status)
        if verdict.is_alarm:
            logger.error("holdout alarm: keep using %s", self._last_good_path, extra=fields)
        else:
            logger.info("holdout alarm cleared" if was_alarm else "holdout scored", extra=fields)
