"""The highest AUPRC that any best version has had at one trainer. It shows harm that arrives in many small steps."""

import msgspec
from msgspec.structs import replace

from volary.protocol.evaluation import EvaluationReceipt


class Peak(msgspec.Struct, frozen=True):
    """Both figures are of the holdout `holdout_id`. The default is the value before any best version."""

    auprc: float = 0.0
    best_auprc: float = 0.0
    best_version: int = 0
    holdout_id: int | None = None
    reset_version: int = 0


def update_peak(peak: Peak, receipt: EvaluationReceipt, holdout_id: int, best_auprc: float) -> Peak:
    """`best_auprc` is of the receipt's best version. Its distance from the peak carries over to a new holdout.

    A rollback, a reset or a withdrawn best version starts a new peak, since the earlier one may be undone.
    """
    start = Peak(best_auprc, best_auprc, receipt.best_version or 0, holdout_id, receipt.reset_version)
    if start.reset_version > peak.reset_version or start.best_version < peak.best_version:
        return start
    is_measured_again = holdout_id != peak.holdout_id or start.best_version == peak.best_version
    auprc = peak.auprc + (best_auprc - peak.best_auprc) if is_measured_again else peak.auprc
    return replace(start, auprc=min(max(auprc, best_auprc), 1.0), reset_version=peak.reset_version)
