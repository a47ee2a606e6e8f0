"""A figure estimates the AUPRC on all held-out records, and its margin includes the sampling error."""

import numpy as np
import pytest

from tests.fraud.test_time_split import load_records, write_days
from tests.support.evaluation import Combiner
from volary.codec.layout import Layout
from volary.evaluation import population
from volary.evaluation.evaluator import Evaluator
from volary.evaluation.holdout import Holdout, Population
from volary.evaluation.ranking import compute_auprc, estimate_auprc
from volary.evaluation.versions import ModelVersion
from volary.fraud.evaluation.holdout import describe_population
from volary.fraud.input import sampling
from volary.protocol.errors import InputError
from volary.protocol.evaluation import EvaluationReceipt, EvaluationReport

LEGITIMATE_COUNT, FRAUD_COUNT, SAMPLE_COUNT = 1_000_000, 1000, 10_000


class Bank:
    """The model is a weighted sum of three columns, of which two show fraud."""

    def __init__(self, seed, fraud_step=1):
        rng, self.weights = np.random.default_rng(seed), np.zeros(3, np.float32)
        self.labels = np.arange(FRAUD_COUNT + LEGITIMATE_COUNT) < FRAUD_COUNT
        self.features = rng.standard_normal((len(self.labels), 3)) + np.outer(self.labels, (2.2, 1.8, 0))
        rows = np.r_[0:FRAUD_COUNT:fraud_step, FRAUD_COUNT : FRAUD_COUNT + SAMPLE_COUNT]
        weight = LEGITIMATE_COUNT / SAMPLE_COUNT / fraud_step
        self.holdout = Holdout(self.features[rows], self.labels[rows], lambda batch: batch @ self.weights, weight)
        self.holdout.population, self.pass_count = Population(self.stream_features, LEGITIMATE_COUNT), 0
        self.evaluator = Evaluator(Layout([("weights", (3,))]), lambda model: model.read_into(self.weights, 0), rng)

    def stream_features(self):
        self.pass_count += 1
        return [(batch,) for batch in np.array_split(self.features[FRAUD_COUNT:], 20)]

    def score_version(self, version, weights, receipt=None):
        model = ModelVersion(version, np.array(weights, np.float32))
        return self.evaluator.evaluate_version(self.holdout, model, receipt)

    def compute_auprc(self, weights):
        return compute_auprc(self.features @ weights, self.labels)


@pytest.fixture(autouse=True)
def _allow_one_pass(monkeypatch):
    monkeypatch.setattr(population, "_MAX_TIME_SHARE", 1e-9)


@pytest.mark.parametrize("seed", range(4))
def test_report_has_the_auprc_of_all_records_also_between_passes(seed):
    bank = Bank(seed)
    for version, weights in enumerate([(1, 0.5, 0.2), (1, 0.6, 0.1), (1, 0.8, 0)], 1):
        assert bank.score_version(version, weights).auprc == pytest.approx(bank.compute_auprc(weights), abs=0.003)
    assert bank.pass_count == 1


def test_sample_of_the_frauds_keeps_the_fraud_rate():
    bank = Bank(0, fraud_step=2)
    assert bank.score_version(1, (1, 0.8, 0)).auprc == pytest.approx(bank.compute_auprc((1, 0.8, 0)), abs=0.03)


def test_versions_that_differ_much_get_their_own_passes_on_a_new_holdout():
    bank, best_weights, weights = Bank(0), (1, 0, 0), (0, 1, 0)
    bank.evaluator.compared.add_model(ModelVersion(1, np.array(best_weights, np.float32)))
    report = bank.score_version(2, weights, EvaluationReceipt(1, (), 0))
    expected = bank.compute_auprc(best_weights), bank.compute_auprc(weights)
    assert (report.earlier_auprcs[0][1], report.auprc) == pytest.approx(expected, abs=0.003)


def test_unreadable_records_leave_the_uniform_sample_with_its_error():
    def stream_features():
        raise InputError("the file was replaced")

    bank = Bank(0)
    bank.holdout.population = Population(stream_features, LEGITIMATE_COUNT)
    report = bank.score_version(1, (1, 0.8, 0))
    assert report.auprc == pytest.approx(bank.compute_auprc((1, 0.8, 0)), abs=2 * report.sampling_error)


def test_margin_covers_the_error_of_uniform_samples():
    rng, covered_count = np.random.default_rng(0), 0
    legitimate_scores, fraud_scores = rng.standard_normal(LEGITIMATE_COUNT), rng.normal(2.8, 1, FRAUD_COUNT)
    expected, error = estimate_auprc(fraud_scores, legitimate_scores, np.ones(LEGITIMATE_COUNT))
    labels = np.arange(FRAUD_COUNT + LEGITIMATE_COUNT) < FRAUD_COUNT
    assert (expected, error) == (pytest.approx(compute_auprc(np.r_[fraud_scores, legitimate_scores], labels)), 0)
    for _ in range(100):
        reports = {}
        for index in range(3):
            sample = rng.choice(legitimate_scores, SAMPLE_COUNT)
            auprc, error = estimate_auprc(fraud_scores, sample, np.full(SAMPLE_COUNT, LEGITIMATE_COUNT / SAMPLE_COUNT))
            reports[f"bank{index}/a"] = EvaluationReport(1, 0, FRAUD_COUNT, auprc, sampling_error=error)
        figure = Combiner(0).apply_reports(reports).best
        covered_count += abs(figure.auprc - expected) <= figure.auprc_margin < 0.2
    assert covered_count >= 90, "two standard errors cover about 95 of 100"


def test_margin_covers_the_error_of_few_frauds():
    rng, covered_count = np.random.default_rng(0), 0

    def draw_auprc(fraud_count):
        labels = np.arange(100 * fraud_count) < fraud_count
        return compute_auprc(rng.standard_normal(len(labels)) + 2.5 * labels, labels)

    expected = draw_auprc(10_000)
    for _ in range(100):
        reports = {f"bank{index}/a": EvaluationReport(1, 0, 40, draw_auprc(40)) for index in range(4)}
        figure = Combiner(0).apply_reports(reports).best
        covered_count += abs(figure.auprc - expected) <= figure.auprc_margin < 0.1
    assert covered_count >= 90, "two standard errors cover about 95 of 100"


@pytest.mark.parametrize("max_count", [100, 10_000])
def test_trainer_streams_all_legitimate_records_if_its_holdout_is_a_sample(tmp_path, monkeypatch, max_count):
    monkeypatch.setattr(sampling, "MAX_HOLDOUT_LEGITIMATE_COUNT", max_count)
    write_days(tmp_path, range(45))
    write_days(tmp_path, range(45, 50), "b.parquet")
    records = load_records(tmp_path)
    source = describe_population(records, records.stream_holdout)
    assert (source is None) == (records.holdout_legitimate_count <= max_count) == (max_count == 10_000)
    if source is not None:
        rows = np.concatenate([numeric for numeric, _ in source.stream_features()])
        assert len(rows) == source.row_count == records.holdout_legitimate_count
        assert set(map(bytes, records.holdout.numeric[~records.holdout.labels])) < set(map(bytes, rows))
