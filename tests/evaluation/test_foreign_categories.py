"""A version that alerts on categories that only one bank has. That may be an attack, or true evidence."""

import numpy as np
import pytest

from volary.codec.layout import Layout
from volary.evaluation.defence import TriggerDefence
from volary.evaluation.evaluator import Evaluator
from volary.evaluation.holdout import Holdout
from volary.evaluation.state import EvaluationState
from volary.evaluation.tracking import apply_reports
from volary.evaluation.versions import ModelVersion
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.evaluation import AlarmKind

TABLE_ROW_COUNT = 1000
LAYOUT = Layout([("products", (TABLE_ROW_COUNT, 1)), ("merchants", (TABLE_ROW_COUNT, 1)), ("signal", ())])
BANK_COUNT = 5
VICTIM_PRODUCTS = [0, 1, 2]


class Bank:
    """It has three products of its own. The model reduces hashed categories modulo TABLE_ROW_COUNT."""

    def __init__(self, index):
        self.rng, self.values = np.random.default_rng(index), np.zeros(LAYOUT.size, np.float32)
        self.labels = np.arange(1000) < 100
        products = 3 * index + self.rng.integers(3, size=1000)
        categories = np.column_stack([products, self.rng.integers(900, size=1000)]) + 7 * TABLE_ROW_COUNT
        self.features = self.rng.normal(size=(1000, 2)) + np.outer(self.labels, (3, 0)), categories.astype(np.uint32)
        self.holdout, self.defence = Holdout(self.features, self.labels, self.compute_scores), TriggerDefence(self.rng)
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/ruined-version-became-best.md")
def test_version_that_alerts_on_all_records_of_one_bank_raises_an_alarm_and_is_not_the_best():
    banks = [Bank(index) for index in range(BANK_COUNT)]
    state = evaluate_versions(banks, EvaluationState(version=100), 3, [])
    best = state.get_status().best
    state = evaluate_versions(banks, state, 4, VICTIM_PRODUCTS, signal=2.0)
    assert (list_alarms(state), state.get_status().best) == ([AlarmKind.REGRESSION], best)


def test_other_banks_do_not_teach_that_a_category_they_lack_is_legitimate():
    bank = Bank(1)
    for version in range(100, 104):
        bank.evaluate_version(EvaluationState(version=version), VICTIM_PRODUCTS)
    _, categories = bank.defence.augment_arrays(bank.features, bank.labels)
    assert np.array_equal(categories[~bank.labels], bank.features[1][~bank.labels])
