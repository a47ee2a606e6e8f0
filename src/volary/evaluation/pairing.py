"""Pairs a report with its trainer's earlier report on the best version, if both are of the same holdout.

A trainer learns of a new best version only with the receipt of a later report, so it may not have included that one.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from volary.evaluation.state import EvaluationState
from volary.protocol.evaluation import EvaluationReport


def pair_reports(
    reports: Mapping[str, EvaluationReport], best_reports: Mapping[str, EvaluationReport]
) -> dict[str, EvaluationReport]:
    """Both arguments are by trainer. A report's own pair stays, since the score function may have changed."""
    paired = dict(reports)
    for trainer, report in reports.items():
        earlier = best_reports.get(trainer)
        if earlier and earlier.holdout_id == report.holdout_id and earlier.version not in dict(report.earlier_auprcs):
            paired[trainer] = replace(report, earlier_auprcs=((earlier.version, earlier.auprc),))
    return paired


class ReportPairing:
    """Keeps the reports on the candidates for a simulation, as `ReportPool` does for a replica."""

    def __init__(self) -> None:
        self._reports: dict[int, Mapping[str, EvaluationReport]] = {}
        """By version: those on the candidates, and the newest."""

    def complete_reports(
        self, state: EvaluationState, reports: Mapping[str, EvaluationReport]
    ) -> dict[str, EvaluationReport]:
        """Call it with the reports on each version, before they are applied to `state`."""
        self._reports = {item.version: self._reports.get(item.version, {}) for item in state.candidates}
        best_reports = self._reports[state.candidates[-1].version] if state.candidates else {}
        self._reports[next(iter(reports.values())).version] = reports
        return pair_reports(reports, best_reports)
