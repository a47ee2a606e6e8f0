"""Both figures of a pair come from the same measurement, whatever changes besides the version."""

import pytest
import torch

from tests.evaluation.test_continuity import GOOD, Bank
from volary.codec.layout import Layout
from volary.evaluation.holdout import Holdout
from volary.evaluation.pairing import pair_reports
from volary.protocol.evaluation import EvaluationReceipt
from volary.trainer.pytorch import ModuleParameters, mark_private


def test_changed_weight_is_another_holdout(tmp_path):
    bank = Bank(tmp_path / "bank", 0)
    first_report, bank.reporter._receipt = bank.score_version(1, GOOD), EvaluationReceipt(1, (), 0)
    features = bank.holdout.matrix[:, :2], bank.holdout.matrix[:, 2:].astype(int)
    bank.holdout = Holdout(features, bank.holdout.labels, bank.compute_scores, legitimate_weight=10)
    report = bank.score_version(2, GOOD)
    assert report.holdout_id != first_report.holdout_id and report.earlier_auprcs == ((1, report.auprc),)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_changed_score_function_is_no_change_of_the_version(tmp_path, is_restarted):
    bank, receipt = Bank(tmp_path / "bank", 0), EvaluationReceipt(1, (), 0)
    first_report, bank.reporter._receipt = bank.score_version(1, GOOD), receipt
    bank.score_version(2, GOOD)
    bank.reporter.save_best_version()
    bank.reporter.save_peak()
    if is_restarted:
        bank.restart()
        bank.reporter._receipt = receipt
    features = bank.holdout.matrix[:, :2], bank.holdout.matrix[:, 2:].astype(int)
    bank.holdout = Holdout(features, bank.holdout.labels, lambda numeric, _: numeric[:, 1])
    report = pair_reports({"a": bank.score_version(3, GOOD)}, {"a": first_report})["a"]
    assert dict(report.earlier_auprcs)[1] == report.auprc == pytest.approx(report.peak_auprc)
    assert report.auprc < first_report.auprc


@pytest.mark.parametrize("private_weight", [0.0, 2.0])
def test_changed_private_tensor_is_another_holdout(tmp_path, monkeypatch, private_weight):
    module = torch.nn.Sequential(torch.nn.Linear(1, 1), mark_private(torch.nn.Linear(1, 1, bias=False)))
    bank, weight = Bank(tmp_path / "bank", 0), module[1].weight.detach().zero_()
    bank.reporter._parameters = parameters = ModuleParameters(module)
    monkeypatch.setattr("tests.evaluation.test_continuity.LAYOUT", Layout(list(parameters.tensor_shapes.items())))
    features = bank.holdout.matrix[:, :2]
    bank.holdout = Holdout(features, bank.holdout.labels, lambda rows: float(weight) * rows[:, 0] + rows[:, 1])
    first_report, bank.reporter._receipt = bank.score_version(1, GOOD), EvaluationReceipt(1, (), 0)
    weight.fill_(private_weight)
    report = bank.score_version(2, GOOD)
    assert report.earlier_auprcs == ((1, report.auprc),)
    assert (
        (report.holdout_id == first_report.holdout_id) == (report.auprc == first_report.auprc) == (not private_weight)
    )
