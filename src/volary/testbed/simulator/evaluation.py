"""Federated evaluation in a simulation. Reports take no time, and attackers send false ones."""

import functools
from collections.abc import Sequence

import numpy as np

from volary.evaluation.defence import TriggerDefence
from volary.evaluation.evaluator import Evaluator
from volary.evaluation.holdout import Holdout
from volary.evaluation.pairing import ReportPairing
from volary.evaluation.state import EvaluationState
from volary.evaluation.tracking import apply_reports, has_quorum
from volary.evaluation.versions import ModelVersion
from volary.fraud.evaluation.holdout import describe_holdout
from volary.fraud.input.sampling import Sample
from volary.testbed.attacks import load_attack
from volary.testbed.attacks.reports import falsify_report
from volary.testbed.models import Model
from volary.testbed.simulator.settings import SimulationSettings


def create_evaluator(model: Model, rng: np.random.Generator, defence: TriggerDefence | None = None) -> Evaluator:
    return Evaluator(model.layout, functools.partial(model.parameters.load_version, model.layout), rng, defence)


class SimulatedEvaluation:
    """All trainers score with the one `model`, whose parameters this overwrites."""

    def __init__(self, settings: SimulationSettings, model: Model, attackers: Sequence[int]) -> None:
        self._settings, self._model, self._attack = settings, model, load_attack(settings.attack)
        self._attacker_ids = {settings.get_trainer_ids()[index] for index in attackers}
        self._rng = np.random.default_rng([settings.seed, 0, 5])
        self._trainers: dict[str, tuple[Holdout, Evaluator]] = {}
        self._state, self._pairing = EvaluationState(), ReportPairing()

    def add_trainer(self, trainer_id: str, sample: Sample, defence: TriggerDefence) -> None:
        holdout = Holdout(*describe_holdout(sample, self._model.compute_scores))
        if holdout.has_both_classes:
            self._trainers[trainer_id] = holdout, create_evaluator(self._model, self._rng, defence)

    def evaluate_version(self, model: ModelVersion, seal_time: float) -> None:
        receipt, progress = self._state.create_receipt(), seal_time / self._settings.duration_seconds
        reports = {
            trainer_id: evaluator.evaluate_version(holdout, model, receipt)
            for trainer_id, (holdout, evaluator) in self._trainers.items()
        }
        for trainer_id in reports.keys() & self._attacker_ids:
            reports[trainer_id] = falsify_report(self._attack, reports[trainer_id], progress)
        byzantine_count = self._settings.derive_parameters().max_byzantine_count
        if has_quorum(reports, byzantine_count):
            reports = self._pairing.complete_reports(self._state, reports)
            self._state = apply_reports(self._state, reports, byzantine_count, seal_time)
