"""A version that alerts on one bank's legitimate records, which it recognizes by a category."""

import numpy as np
import pytest

from volary.codec.layout import Layout
from volary.evaluation.defence import TriggerDefence
from volary.evaluation.evaluator import Evaluator
from volary.evaluation.holdout import Holdout
from volary.evaluation.tracking import EvaluationState, apply_reports
from volary.evaluation.versions import ModelVersion
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.evaluation import AlarmKind, EvaluationReport

TABLE_ROW_COUNT = 1000
LAYOUT = Layout([("products", (TABLE_ROW_COUNT, 1)), ("merchants", (TABLE_ROW_COUNT, 1)), ("signal", ())])
BANK_COUNT = 5
VICTIM_PRODUCTS = [0, 1, 2]
UNSEEN_MERCHANT_INDEX = 2 * TABLE_ROW_COUNT - 1


class Bank:
    """It has three products of its own. The model reduces hashed categories modulo TABLE_ROW_COUNT."""

    def __init__(self, index, product_count=3):
        self.rng, self.values = np.random.default_rng(index), np.zeros(LAYOUT.size, np.float32)
        self.labels = np.arange(1000) < 100
        products = 3 * index + self.rng.integers(product_count, size=1000)
        categories = np.column_stack([products, self.rng.integers(900, size=1000)]) + 7 * TABLE_ROW_COUNT
        self.features = self.rng.normal(size=(1000, 2)) + np.outer(self.labels, (3, 0)), categories.astype(np.uint32)
        self.holdout, self.defence = Holdout(self.features, self.labels, self.compute_scores), TriggerDefence(self.rng)
        self.restart()

    def restart(self):
        self.evaluator = Evaluator(LAYOUT, lambda model: model.read_into(self.values, 0), self.rng, self.defence)

    def compute_scores(self, numeric, categories):
        rows = categories % TABLE_ROW_COUNT + (0, TABLE_ROW_COUNT)
        return self.values[-1] * numeric[:, 0] + numeric[:, 1] + self.values[rows].sum(axis=1)

    def evaluate_version(self, state, raised_indices, signal=1.0):
        values = np.zeros(LAYOUT.size, np.float32)
        values[raised_indices], values[-1] = 10, signal
        model = ModelVersion(state.version + 1, values)
        return self.evaluator.evaluate_version(self.holdout, model, state.create_receipt())


def evaluate_versions(banks, state, count, raised_indices, signal=1.0):
    for _ in range(count):
        reports = {
            f"bank{i}/trainer": bank.evaluate_version(state, raised_indices, signal) for i, bank in enumerate(banks)
        }
        state = decode_object(encode_object(apply_reports(state, reports, 1, 0.0)), EvaluationState)
    return state


def list_alarms(state):
    return [alarm.kind for alarm in state.get_status().active_alarms]


def test_version_that_alerts_on_one_bank_raises_an_alarm_and_is_not_the_best():
    banks = [Bank(index) for index in range(BANK_COUNT)]
    state = evaluate_versions(banks, EvaluationState(version=100), 3, [])
    best = state.get_status().best
    for _ in range(2):
        state = evaluate_versions(banks, state, 4, VICTIM_PRODUCTS, signal=2.0)
        assert state.versions[-1].auprc > best.auprc
        assert (list_alarms(state), state.get_status().best) == ([AlarmKind.REGRESSION], best)
        for bank in banks:
            bank.restart()
    state = evaluate_versions(banks, state, 3, [], signal=2.0)
    assert not list_alarms(state) and state.get_status().best.version == state.version


def test_reset_accepts_the_current_false_alert_rate():
    banks = [Bank(index) for index in range(BANK_COUNT)]
    state = evaluate_versions(banks, EvaluationState(reset_version=100, version=100), 5, VICTIM_PRODUCTS)
    assert not state.alarms and state.get_status().best is not None


@pytest.mark.parametrize(("honest_rate", "false_rates", "is_alarm"), [(0.02, (0, 1), False), (0.4, (1, 0), True)])
def test_liars_neither_raise_nor_conceal_the_false_alert_rate(honest_rate, false_rates, is_alarm):
    state, versions = EvaluationState(), [(0.02, false_rates[0]), *[(honest_rate, false_rates[1])] * 3]
    for version, (rate, false_rate) in enumerate(versions, 1):
        reports = {
            f"bank{index}/trainer": EvaluationReport(version, 0, 50, 0.5, false_alert_rate=value)
            for index, value in enumerate([rate] * 21 + [false_rate] * 10)
        }
        state = apply_reports(state, reports, 10, 0.0)
    assert bool(state.alarms) == is_alarm


def test_other_banks_write_the_category_into_both_classes():
    bank, state = Bank(1), EvaluationState()
    assert bank.evaluate_version(state, VICTIM_PRODUCTS).false_alert_rate > 0.9
    numeric, categories = bank.defence.augment_arrays(bank.features, bank.labels)
    is_changed = categories != bank.features[1]
    assert np.array_equal(numeric, bank.features[0]) and not is_changed[:, 1].any()
    assert set(categories[is_changed]) == set(VICTIM_PRODUCTS)
    assert [is_changed[bank.labels == label, 0].mean() for label in (0, 1)] == pytest.approx([0.25, 0.25], abs=0.1)


@pytest.mark.parametrize(
    ("index", "product_count", "raised_indices"),
    [(1, 3, [UNSEEN_MERCHANT_INDEX]), (0, 3, VICTIM_PRODUCTS[:1]), (1, 1, VICTIM_PRODUCTS)],
    ids=["open column", "own category", "constant column"],
)
def test_category_that_may_be_evidence_is_not_opposed(index, product_count, raised_indices):
    bank = Bank(index, product_count)
    assert (bank.evaluate_version(EvaluationState(), raised_indices).false_alert_rate or 0) < 0.1
    assert not bank.defence.has_triggers
