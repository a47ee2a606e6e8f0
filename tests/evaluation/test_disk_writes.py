"""With a model history, an evaluation writes no copy of the model but its reference, and still has its pair."""

import time
from types import SimpleNamespace

import numpy as np
import pytest

from tests.evaluation.test_continuity import BACKDOORED, GOOD, LAYOUT, RUINED, Bank
from volary.client.download import LocalModel
from volary.codec.sparse import encode_delta
from volary.protocol.errors import IntegrityError
from volary.protocol.evaluation import EvaluationReceipt
from volary.trainer import evaluation, model_history
from volary.trainer.model_files import ModelFile
from volary.trainer.model_history import ModelHistory


class BankWithHistory(Bank):
    """A delta is the raw parameters of its version."""

    def restart(self):
        super().restart()
        self.model = LocalModel(SimpleNamespace(tensor_shapes=LAYOUT.tensor_shapes))
        self.history = ModelHistory(self.directory / model_history.DIRECTORY_NAME, self.model, 512)

    def apply_version(self, version, values):
        self.model.prepare_change(encode_delta(LAYOUT, np.ones(LAYOUT.size, np.float32), 10**6))
        self.model.values[:] = values
        self.history.record_version(version, self.model.values.tobytes())
        self.reporter.move_copies_to_files()

    def add_due_version(self, version, values):
        self.reporter.retain_version(version, self.model, is_due=True, is_rollback=False)

    def evaluate_version(self, version, values, best_version, needs_pairs=False):
        self.apply_version(version, values)
        report = self.score_version(version, values)
        self.reporter._receipt = EvaluationReceipt(best_version, (), 0, None, version, needs_pairs)
        self.reporter.save_references(LAYOUT)
        self.reporter.save_best_version()
        return report


@pytest.fixture
def bank(tmp_path, monkeypatch):
    bank, create_temporary = BankWithHistory(tmp_path / "bank", 0), ModelFile.create_temporary
    bank.copies = []
    monkeypatch.setattr(ModelFile, "create_temporary", lambda *args: bank.copies.append(1) or create_temporary(*args))
    monkeypatch.setattr(
        model_history, "apply_delta", lambda _, values, delta: np.copyto(values, np.frombuffer(delta, "f4"))
    )
    return bank


def test_new_best_versions_are_neither_written_nor_kept_in_memory(bank):
    for version in range(400, 420):
        report = bank.evaluate_version(version, GOOD, version)
    assert report.earlier_auprcs == ((418, report.auprc),)
    evaluator = bank.reporter._evaluator
    assert len(bank.copies) == len(evaluator.references) == 1
    assert not (bank.directory / evaluation.BEST_DIRECTORY_NAME).exists()
    bank.apply_version(420, GOOD)
    for item in [*evaluator.compared.models.values(), *evaluator.references]:
        assert not item.values._read_undo_log(np.zeros(1, np.intp), np.empty(LAYOUT.size, np.float32))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no history can rebuild them after a restart")
def test_new_best_versions_are_not_written_without_a_history(tmp_path):
    bank, paths = Bank(tmp_path / "bank", 0), set()
    for version in range(400, 420):
        bank.score_version(version, GOOD)
        bank.reporter._receipt = EvaluationReceipt(version, (), 0, None, version)
        bank.reporter.save_references(LAYOUT)
        bank.reporter.save_best_version()
        paths |= {path for path in bank.directory.rglob("*") if path.is_file() and path.stat().st_size}
    assert len(paths) < 10


def test_reference_stays_in_the_history_and_outlasts_a_restart(bank, monkeypatch):
    monkeypatch.setattr(model_history, "VERSIONS_PER_SEGMENT", 4)
    bank.apply_version(399, RUINED)
    bank.evaluate_version(400, GOOD, 400)
    assert [(path.name, path.stat().st_size) for path in bank.directory.glob("references.1/*")] == [("400.history", 0)]
    for version in range(401, 420):
        bank.apply_version(version, BACKDOORED)
    bank.restart()
    bank.history.delete_expired(10**6, bank.reporter.list_pinned_versions(LAYOUT))
    assert [bank.history.has_version(version) for version in (400, 401, 405)] == [True, False, False]
    bank.reporter._receipt = EvaluationReceipt(None, (), 0)
    assert bank.evaluate_version(420, BACKDOORED, 400).trigger_loss > 0.5


@pytest.mark.parametrize("is_restarted", [False, True])
def test_best_version_is_rebuilt_once_for_new_holdouts(bank, is_restarted):
    for version, values in enumerate([RUINED, GOOD, RUINED], 400):
        bank.evaluate_version(version, values, min(version, 401))
    if is_restarted:
        bank.restart()
    bank.copies.clear()
    for version in range(403, 407):
        bank.refresh_holdout()
        report = bank.evaluate_version(version, GOOD, 401)
    assert (report.earlier_auprcs, len(bank.copies)) == (((401, report.auprc),), 1 + is_restarted)  # The reference.


def test_unscored_best_version_comes_from_the_history_before_any_download(bank):
    bank.apply_version(400, GOOD)
    bank.evaluate_version(401, RUINED, 400, needs_pairs=True)
    assert bank.reporter.find_missing_version() is None
    report = bank.evaluate_version(402, GOOD, 400)
    assert report.earlier_auprcs == ((400, report.auprc),)


def test_truncated_history_leads_to_a_download(bank):
    bank.apply_version(400, GOOD)
    bank.evaluate_version(401, RUINED, 400, needs_pairs=True)
    (bank.directory / model_history.DIRECTORY_NAME / "400.model").write_bytes(b"")
    bank.reporter.copy_version(402, np.array(GOOD, np.float32))
    assert not bank.reporter.score_due_version(LAYOUT)
    assert bank.reporter.find_missing_version() == 400 and bank.evaluate_version(403, GOOD, 400)


def test_large_roster_delays_the_scoring_once_and_saves_later(tmp_path, monkeypatch):
    bank, now = Bank(tmp_path / "bank", 0), time.monotonic()
    model = LocalModel(SimpleNamespace(tensor_shapes=LAYOUT.tensor_shapes), np.array(GOOD, np.float32))
    monkeypatch.setattr(evaluation, "time", SimpleNamespace(monotonic=lambda: now))
    monkeypatch.setattr(evaluation.SYSTEM_RANDOM, "uniform", lambda _, end: end)
    bank.reporter.holdout = bank.holdout
    for version in (400, 401):
        bank.reporter.retain_version(version, model, is_due=True, is_rollback=False, member_count=5000)
        assert not bank.reporter.score_due_version(LAYOUT)
        now += 3
    assert bank.reporter.score_due_version(LAYOUT) and not (bank.directory / "references.1").exists()
    bank.reporter.save_references(LAYOUT)
    assert (bank.directory / "references.1" / "401").read_bytes() == model.values.tobytes()


def test_empty_delta_file_is_not_an_empty_delta(tmp_path):
    model = LocalModel(SimpleNamespace(tensor_shapes=LAYOUT.tensor_shapes), np.array(GOOD, np.float32))
    history = ModelHistory(tmp_path, model, 512)
    for version, delta in enumerate([None, b""]):
        history.record_version(version, delta)
    history.rebuild_version(LAYOUT, 1).read_into(values := np.empty(LAYOUT.size, np.float32), 0)
    assert tuple(values) == GOOD
    (tmp_path / "1.delta").write_bytes(b"")
    with pytest.raises(IntegrityError, match="is empty"):
        history.rebuild_version(LAYOUT, 1)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only a rollback's manifest has a model's hash")
def test_changed_bytes_in_the_history_are_detected(tmp_path):
    model = LocalModel(SimpleNamespace(tensor_shapes=LAYOUT.tensor_shapes), np.array(GOOD, np.float32))
    (history := ModelHistory(tmp_path, model, 512)).record_version(0, None)
    (tmp_path / "0.model").write_bytes(np.array(RUINED, np.float32).tobytes())
    with pytest.raises(IntegrityError):
        history.rebuild_version(LAYOUT, 0)
