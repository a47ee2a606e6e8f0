"""Selects the trainers that download the best version, since the comparison of versions lacks their pairs.

Invariant: the selection is as small as the missing pairs allow, so no event makes all banks download at once.
"""

import math
from collections.abc import Mapping

import numpy as np

from volary.evaluation.combination import compute_weights
from volary.evaluation.pairing import pair_reports
from volary.evaluation.state import EvaluationState
from volary.evaluation.tracking import MIN_BANK_COUNT, RECENT_EVALUATION_COUNT
from volary.protocol.evaluation import EvaluationReport
from volary.protocol.roster import get_bank

_STABLE_EVALUATION_COUNT = 8
"""Until the best version has stayed this long, its successor probably gives every reporter a pair for free."""
_MAX_UNPAIRED_WEIGHT = 0.1
_MIN_DOWNLOAD_COUNT = 3
_RAMP_EVALUATION_COUNT = 32
"""Concurrent downloads rise to a quorum over this many evaluations, so f trainers that never finish block no other."""


def select_downloading_trainers(
    state: EvaluationState,
    newest_reports: Mapping[str, EvaluationReport],
    best_reports: Mapping[str, EvaluationReport],
    max_byzantine_count: int,
) -> frozenset[str]:
    """Both mappings are by trainer: its newest report, and that on the best version. Large holdouts come first."""
    best_version = state.candidates[-1].version if state.candidates else math.inf
    later_versions = [item.version for item in state.versions if item.version > best_version]
    if not (later_count := len(later_versions)):
        return frozenset()
    min_version = later_versions[-RECENT_EVALUATION_COUNT:][0]
    reports = pair_reports(newest_reports, best_reports)
    reports = {trainer: report for trainer, report in reports.items() if report.version >= min_version}
    paired = {trainer for trainer, report in reports.items() if best_version in dict(report.earlier_auprcs)}
    unpaired = sorted(reports.keys() - paired, key=lambda trainer: (-reports[trainer].fraud_count, trainer))
    quorum_count = 2 * max_byzantine_count + 1
    missing_count = max(0, quorum_count - len(paired), MIN_BANK_COUNT - len(set(map(get_bank, paired))))
    count = 2 * missing_count
    if unpaired and later_count >= _STABLE_EVALUATION_COUNT:
        fraud_counts = np.array([reports[trainer].fraud_count for trainer in [*unpaired, *paired]], np.float64)
        weights = compute_weights(fraud_counts, max_byzantine_count)[: len(unpaired)]
        needed_count = len(unpaired) if missing_count else int((weights[::-1].cumsum() > _MAX_UNPAIRED_WEIGHT).sum())
        max_count = _MIN_DOWNLOAD_COUNT + math.ceil(quorum_count * min(1, later_count / _RAMP_EVALUATION_COUNT))
        count += min(needed_count, max_count)
    return frozenset(unpaired[:count])
