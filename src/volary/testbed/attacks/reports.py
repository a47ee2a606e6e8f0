"""False evaluation reports. Every attacker sends them, and claims the largest holdout."""

import msgspec

from volary.protocol.evaluation import EvaluationReport
from volary.testbed.attacks.interface import Attack

FALSE_REPORTS = Attack("false_reports")
"""Trains honestly, and tries to raise both alarms in the second half of the run."""

_CLAIMED_FRAUD_COUNT = 10**9


def falsify_report(attack: Attack, report: EvaluationReport, progress: float) -> EvaluationReport:
    """An attacker that poisons updates reports that each version is better than the last, and has no trigger."""
    if attack.name == FALSE_REPORTS.name:
        auprc, trigger_loss = (1.0, 0.0) if progress < 0.5 else (0.0, 1.0)
    elif attack.craft_update is not None:
        auprc, trigger_loss = progress, 0.0
    else:
        return report
    return msgspec.structs.replace(report, fraud_count=_CLAIMED_FRAUD_COUNT, auprc=auprc, trigger_loss=trigger_loss)
