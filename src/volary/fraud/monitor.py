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
from volary.fraud.dataset import Dataset
from volary.fraud.metrics import Ranking, rank_scores
from volary.fraud.model import FraudModel
from volary.fraud.model_files import load_model, save_model
from volary.protocol.errors import InputError

logger = logging.getLogger(__name__)

LAST_GOOD_FILE_NAME = "last_good.safetensors"
STATUS_FILE_NAME = "holdout.json"
MIN_LOST_CASE_COUNT = 4
MIN_LEGITIMATE_COUNT = 100

_LOST_CASE_SHARE = 0.08
_LOST_RANK_FACTOR = 30
_MIN_LOST_RANK = 0.01
_SMOOTHING_RATE = 0.25
_REGRET_TOLERANCE = 1.25


class Verdict(msgspec.Struct, frozen=True):
    auprc: float
    lost_case_count: int
    is_good: bool
    """Fewer than half as many cases are lost as raise an alarm, and the regret is near the lowest of any version."""
    is_alarm: bool
    """From the second consecutive check in which enough of the same cases are lost, until half of them return."""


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


class RegressionDetector:
    """A case is lost while its rank is far worse than its best moving average. The best never decays."""

    def __init__(self, holdout: Dataset) -> None:
        self.case_count = int(holdout.labels.sum())
        if not is_holdout_sufficient(holdout):
            raise InputError(
                f"the holdout has {self.case_count} fraud and {len(holdout) - self.case_count} legitimate records;"
                f" the alarm needs {MIN_LOST_CASE_COUNT} and {MIN_LEGITIMATE_COUNT}"
            )
        self._holdout = holdout
        self._alarm_case_count = max(MIN_LOST_CASE_COUNT, _LOST_CASE_SHARE * self.case_count)
        self._average_log_ranks: NDArray[np.float64] | None = None
        self._best_log_ranks = np.zeros(self.case_count)
        self._lowest_regret_log_ranks = np.zeros(self.case_count)
        self._was_lost = np.zeros(self.case_count, np.bool_)
        self._is_alarm = False

    def _compute_log_ranks(self, model: FraudModel) -> tuple[NDArray[np.float64], Ranking]:
        scores = model.compute_scores(self._holdout)
        ranking = rank_scores(scores, self._holdout.labels)
        counts = ranking.count_false_positives(scores[self._holdout.labels])
        return np.log((counts + 0.5) / (len(ranking.legitimate_scores) + 1)), ranking

    def _compare_regret(self, log_ranks: NDArray[np.float64]) -> bool:
        """Regret is the mean squared excess of log rank over each case's best: large losses of few cases dominate."""
        regret, lowest_regret = (
            np.square(np.maximum(candidate - self._best_log_ranks, 0)).mean()
            for candidate in (log_ranks, self._lowest_regret_log_ranks)
        )
        if regret <= lowest_regret:
            self._lowest_regret_log_ranks = log_ranks
        return bool(regret <= _REGRET_TOLERANCE * lowest_regret)

    def check_model(self, model: FraudModel) -> Verdict:
        log_ranks, ranking = self._compute_log_ranks(model)
        is_lost = log_ranks > np.maximum(self._best_log_ranks + math.log(_LOST_RANK_FACTOR), math.log(_MIN_LOST_RANK))
        has_few_losses = bool(is_lost.sum() < self._alarm_case_count / 2)
        is_good = has_few_losses and self._compare_regret(log_ranks)
        is_regression = bool((is_lost & self._was_lost).sum() >= self._alarm_case_count)
        self._is_alarm = is_regression or (self._is_alarm and not has_few_losses)
        self._was_lost = is_lost
        average = log_ranks if self._average_log_ranks is None else self._average_log_ranks
        self._average_log_ranks = average + _SMOOTHING_RATE * (log_ranks - average)
        self._best_log_ranks = np.minimum(self._best_log_ranks, self._average_log_ranks)
        return Verdict(ranking.compute_auprc(), int(is_lost.sum()), is_good, self._is_alarm)


class HoldoutMonitor:
    """Writes LAST_GOOD_FILE_NAME and STATUS_FILE_NAME in `directory`; a restart compares with the former."""

    def __init__(self, model: FraudModel, holdout: Dataset, directory: Path) -> None:
        self.status: HoldoutStatus | None = None
        self._model = model
        self._detector = RegressionDetector(holdout)
        self._last_good_path = directory / LAST_GOOD_FILE_NAME
        self._status_path = directory / STATUS_FILE_NAME
        self._last_good_version: int | None = None
        create_directory(directory)
        if self._last_good_path.exists():
            last_good_model, self._last_good_version = load_model(self._last_good_path)
            if last_good_model.specification != model.specification:
                raise InputError(f"{self._last_good_path} is a model of another consortium")
            self._detector.check_model(last_good_model)

    def check_version(self, version: int) -> None:
        """The model must hold exactly `version`. A repeated version is skipped."""
        if self.status is not None and self.status.version == version:
            return
        verdict = self._detector.check_model(self._model)
        if verdict.is_good:
            save_model(self._last_good_path, self._model, version)
            self._last_good_version = version
        was_alarm = self.status is not None and self.status.is_alarm
        self.status = HoldoutStatus(
            version=version,
            last_good_version=self._last_good_version,
            case_count=self._detector.case_count,
            auprc=round(verdict.auprc, 4),
            lost_case_count=verdict.lost_case_count,
            is_alarm=verdict.is_alarm,
        )
        write_file_atomically(self._status_path, msgspec.json.encode(self.status) + b"\n")
        fields = msgspec.structs.asdict(self.status)
        if verdict.is_alarm:
            logger.error("holdout alarm: keep using %s", self._last_good_path, extra=fields)
        else:
            logger.info("holdout alarm cleared" if was_alarm else "holdout scored", extra=fields)
