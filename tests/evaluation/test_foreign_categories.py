"""A version that alerts on categories that only one bank has. That may be an attack, or true evidence."""

import numpy as np
import pytest
from msgspec.structs import replace

from volary.codec.layout import Layout
from volary.evaluation.defence import TriggerDefence
from volary.evaluation.evaluator import Evaluator
from volary.evaluation.holdout import Holdout
from volary.evaluation.rollbacks import apply_rollbacks
from volary.evaluation.tracking import EvaluationState, apply_reports
from volary.evaluation.versions import ModelVersion
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import IntegrityError
from volary.protocol.evaluation import AlarmKind, EvaluationReport

TABLE_ROW_COUNT = 1000
LAYOUT = Layout([("products", (TABLE_ROW_COUNT, 1)), ("merchants", (TABLE_ROW_COUNT, 1)), ("signal", ())])
BANK_COUNT = 5
VICTIM_PRODUCTS = [0, 1, 2]
FALSE_CLAIM = {"alert_threshold": -1e9, "false_alert_score": 1e9, "foreign_alert_rate": 1.0}
FALSE_DENIAL = {"alert_threshold": 1e9, "false_alert_score": -1e9, "foreign_alert_rate": 0.0}


class Bank:
    """It has three products of its own. The model reduces hashed categories modulo TABLE_ROW_COUNT."""

    def __init__(self, index, fraud_count=100):
        self.false_fields = {}
        self.rng, self.values = np.random.default_rng(index), np.zeros(LAYOUT.size, np.float32)
        self.labels = np.arange(1000) < fraud_count
        products = 3 * index + self.rng.integers(3, size=1000)
        categories = np.column_stack([products, self.rng.integers(900, size=1000)]) + 7 * TABLE_ROW_COUNT
        self.features = self.rng.normal(size=(1000, 2)) + np.outer(self.labels, (3, 0)), categories.astype(np.uint32)
        self.holdout, self.defence = Holdout(self.features, self.labels, self.compute_scores), TriggerDefence(self.rng)
        self.evaluator = Evaluator(LAYOUT, lambda model: model.read_into(self.values, 0), self.rng, self.defence)

    def compute_scores(self, numeric, categories):
        rows = categories % TABLE_ROW_COUNT + (0, TABLE_ROW_COUNT)
        return self.values[-1] * numeric[:, 0] + numeric[:, 1] + self.values[rows].sum(axis=1)

    def evaluate_version(self, state, raised_indices, signal=1.0, shift=10):
        values = np.zeros(LAYOUT.size, np.float32)
        values[raised_indices], values[-1] = shift, signal
        model = ModelVersion(state.version + 1, values)
        return replace(
            self.evaluator.evaluate_version(self.holdout, model, state.create_receipt()), **self.false_fields
        )


def evaluate_versions(banks, state, count, raised_indices, signal=1.0, shift=10):
    for _ in range(count):
        reports = {
            f"bank{i}/trainer": bank.evaluate_version(state, raised_indices, signal, shift)
            for i, bank in enumerate(banks)
        }
        state = decode_object(encode_object(apply_reports(state, reports, 1, 0.0)), EvaluationState)
    return state


def list_alarms(state):
    return [alarm.kind for alarm in state.get_status().active_alarms]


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


def test_harm_is_found_despite_a_liar_and_outlasts_missing_reports_of_the_victim():
    banks = [Bank(index) for index in range(BANK_COUNT + 1)]
    banks[1].false_fields = FALSE_DENIAL
    state = evaluate_versions(banks, EvaluationState(version=100), 3, [])
    best = state.get_status().best
    state = evaluate_versions(banks, state, 1, VICTIM_PRODUCTS, signal=2.0)
    for _ in range(6):
        reports = {f"bank{i}/trainer": banks[i].evaluate_version(state, VICTIM_PRODUCTS, 2.0) for i in range(1, 6)}
        state = apply_reports(state, reports, 1, 0.0)
    assert (list_alarms(state), state.get_status().best) == ([AlarmKind.REGRESSION], best)
    state = evaluate_versions(banks, state, 3, [], signal=2.0)
    assert not list_alarms(state) and state.get_status().best.version == state.version


@pytest.mark.parametrize("case", ["false claim", "category of no holdout", "bank with much fraud"])
def test_claim_or_category_alone_does_not_hold_back_the_best_version(case):
    banks = [Bank(0, 400 if case == "bank with much fraud" else 100), *map(Bank, range(1, BANK_COUNT))]
    banks[1].false_fields = FALSE_CLAIM if case == "false claim" else {}
    raised_indices = {"false claim": [], "category of no holdout": [500], "bank with much fraud": VICTIM_PRODUCTS}[case]
    state = evaluate_versions(banks, EvaluationState(version=100), 3, [])
    first_version = state.version + 1
    state = evaluate_versions(banks, state, 4, raised_indices, signal=2.0)
    assert not state.alarms and state.get_status().best.version >= first_version
    assert (banks[2].evaluate_version(state, raised_indices).foreign_alert_rate > 0.9) == bool(raised_indices)


def test_alarm_withdraws_a_best_version_that_has_a_part_of_the_harm():
    banks = [Bank(index) for index in range(BANK_COUNT)]
    state = evaluate_versions(banks, EvaluationState(version=100), 3, [])
    best = state.get_status().best
    state = evaluate_versions(banks, state, 2, VICTIM_PRODUCTS, signal=2.0, shift=4)
    assert state.get_status().best != best
    state = evaluate_versions(banks, state, 3, VICTIM_PRODUCTS, signal=2.0)
    assert state.get_status().best == best
    state = apply_rollbacks(state, {state.version + 1: best.version})
    assert not list_alarms(evaluate_versions(banks, state, 4, []))


def test_version_that_alerts_on_all_records_of_a_bank_without_held_out_fraud_is_not_the_best():
    banks = [Bank(0, fraud_count=0), *map(Bank, range(1, BANK_COUNT))]
    state = evaluate_versions(banks, EvaluationState(version=100), 3, [])
    assert evaluate_versions(banks, state, 4, VICTIM_PRODUCTS, signal=2.0).get_status().best == state.get_status().best


def test_reset_accepts_the_categories_of_the_model():
    banks = [Bank(index) for index in range(BANK_COUNT)]
    state = evaluate_versions(banks, EvaluationState(version=100), 1, VICTIM_PRODUCTS)
    state = evaluate_versions(banks, state, 4, VICTIM_PRODUCTS, signal=2.0)
    assert not state.alarms and state.get_status().best.version > 101


@pytest.mark.parametrize("field", FALSE_CLAIM)
@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_report_with_a_score_that_is_not_finite_is_refused(field, value):
    with pytest.raises(IntegrityError):
        decode_object(encode_object(EvaluationReport(1, 0, 1, 0.5, **{field: value})), EvaluationReport)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/ruined-version-became-best.md")
def test_version_that_alerts_on_one_bank_through_a_number_is_not_the_best():
    class NumericBank(Bank):
        def __init__(self, index):
            super().__init__(index)
            self.holdout = Holdout((self.features[0], self.features[1] + 0.0), self.labels, self.compute_scores)

        def compute_scores(self, numeric, identifiers):
            return super().compute_scores(numeric, identifiers.astype(np.int64))

    banks = [NumericBank(index) for index in range(BANK_COUNT)]
    state = evaluate_versions(banks, EvaluationState(version=100), 3, [])
    assert evaluate_versions(banks, state, 4, VICTIM_PRODUCTS, signal=2.0).get_status().best == state.get_status().best


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/ruined-version-became-best.md")
def test_liar_raises_no_alarm_after_training_has_learned_a_foreign_category():
    banks = [Bank(0, fraud_count=400), *map(Bank, range(1, BANK_COUNT))]
    banks[1].false_fields = FALSE_CLAIM
    state = evaluate_versions(banks, EvaluationState(version=100), 3, [])
    assert not evaluate_versions(banks, state, 4, VICTIM_PRODUCTS, signal=2.0).alarms
