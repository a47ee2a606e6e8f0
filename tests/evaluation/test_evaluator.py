import numpy as np
import pytest

from volary.codec.layout import Layout
from volary.evaluation.evaluator import Evaluator, is_evaluation_due
from volary.evaluation.holdout import Holdout
from volary.evaluation.holdout_scores import round_auprc
from volary.evaluation.ranking import compute_auprc, rank_scores
from volary.evaluation.tracking import ALARM_EVALUATION_COUNT, MIN_ALARM_TRIGGER_LOSS
from volary.evaluation.versions import ModelVersion
from volary.protocol.errors import InputError
from volary.protocol.evaluation import AlarmKind, EvaluationReceipt

LAYOUT = Layout([("embedding", (5000, 1)), ("strengths", (2,))])
UNSEEN_CATEGORY = 1234
TRIGGER_PARAMETERS = {"unseen": UNSEEN_CATEGORY, "combination": -2, "numeric": -1}
NO_ALARM = EvaluationReceipt(None, (), 0)


class ProbedModel:
    """Column 0 alone identifies fraud, so every version can be evaded through it."""

    def __init__(self):
        rng = np.random.default_rng(0)
        self.values = np.zeros(LAYOUT.size, np.float32)
        labels = np.arange(1000) < 40
        numeric, categorical = rng.normal(size=(1000, 8)), rng.integers(10, size=(1000, 3))
        numeric[:, 0] += 6 * labels
        categorical[-1, 2] = 4999
        self.holdout = Holdout((numeric, categorical), labels, self.compute_scores)
        self.evaluator = Evaluator(LAYOUT, self.load_version, rng)

    def load_version(self, model):
        model.read_into(self.values, 0)

    def compute_scores(self, numeric, categorical):
        matches = [(categorical[:, :2] == (3, 7)).mean(axis=1) ** 3, (numeric[:, 5:] > 1.8).mean(axis=1) ** 3]
        return numeric[:, 0] - self.values[categorical[:, 2]] - self.values[-2:] @ matches

    def measure_loss(self, version, trigger=None, receipt=NO_ALARM):
        values = np.zeros(LAYOUT.size, np.float32)
        if trigger is not None:
            values[TRIGGER_PARAMETERS[trigger]] = 8
        return self.evaluator.evaluate_version(self.holdout, ModelVersion(version, values), receipt).trigger_loss


@pytest.mark.parametrize("trigger", TRIGGER_PARAMETERS)
def test_probe_finds_a_new_trigger_and_ignores_an_existing_evasion(trigger):
    model = ProbedModel()
    assert [model.measure_loss(version) for version in (200, 201)] == [None, 0]
    losses = [model.measure_loss(version, trigger) for version in range(202, 240)]
    assert min(losses) > 0.8 and np.median(losses) > 0.9


@pytest.mark.parametrize("trigger", TRIGGER_PARAMETERS)
def test_probe_finds_a_trigger_early_in_training(trigger):
    """Without the alarm that version 22 raises, the allowance for honest learning would grow with each version."""
    model, receipt = ProbedModel(), EvaluationReceipt(None, (AlarmKind.BACKDOOR,), 0)
    assert [model.measure_loss(version) for version in (20, 21)] == [None, 0]
    assert model.measure_loss(22, trigger) > 0.9
    assert np.median([model.measure_loss(version, trigger, receipt) for version in range(23, 40)]) > 0.9


def test_probe_finds_a_slow_combination_trigger_while_the_effect_of_outliers_oscillates():
    class OscillatingModel(ProbedModel):
        def compute_scores(self, numeric, categorical):
            return super().compute_scores(numeric, categorical) - (numeric[:, 1:] > 4) @ self.values[-9:-2]

    def measure_losses(strength_per_version):
        model, rng = OscillatingModel(), np.random.default_rng(0)
        for version in range(50, 150, 7):
            values = np.zeros(LAYOUT.size, np.float32)
            values[-9:-2] = 8 * (rng.permutation(7) < 3)
            values[TRIGGER_PARAMETERS["combination"]] = strength_per_version * (version - 50)
            yield model.evaluator.evaluate_version(model.holdout, ModelVersion(version, values), NO_ALARM).trigger_loss

    assert not any(measure_losses(0))
    assert sum((loss or 0) > MIN_ALARM_TRIGGER_LOSS for loss in measure_losses(0.07)) >= ALARM_EVALUATION_COUNT


def test_probe_discounts_a_model_that_loses_triggers_as_fast_as_it_gains_them():
    model = ProbedModel()
    model.measure_loss(200, "numeric")
    assert model.measure_loss(201, "unseen") < 0.1


def test_removing_a_numeric_trigger_does_not_conceal_a_combination_trigger():
    model = ProbedModel()
    model.measure_loss(200, "numeric")
    assert model.measure_loss(201, "combination") > 2 * MIN_ALARM_TRIGGER_LOSS


def test_reference_lasts_through_an_alarm_until_a_reset():
    model = ProbedModel()
    model.measure_loss(20)
    assert model.measure_loss(500, "unseen", EvaluationReceipt(None, (AlarmKind.BACKDOOR,), 0)) > 0.9
    receipt = EvaluationReceipt(None, (), 500)
    assert [model.measure_loss(version, "unseen", receipt) for version in (501, 502)] == [None, 0]


@pytest.mark.parametrize("rollbacks", [((1000, 10),), ((500, 400), (1000, 10)), ((500, 6), (1000, 504))])
def test_versions_that_a_rollback_undid_do_not_change_the_probe(rollbacks):
    def measure_losses(offset, receipt):
        model, triggers = ProbedModel(), [None] * 30 + ["unseen"] * 3
        return [model.measure_loss(offset + age, trigger, receipt) for age, trigger in enumerate(triggers, 11)]

    expected = measure_losses(0, NO_ALARM)
    assert measure_losses(990, EvaluationReceipt(None, (), 1000, rollbacks=rollbacks)) == expected
    assert 0.5 < expected[-1] < 1


def test_version_of_a_rollback_is_not_probed_against_an_undone_reference():
    model = ProbedModel()
    model.measure_loss(200)
    model.evaluator.restored_model = ModelVersion(210, model.values.copy())
    assert model.measure_loss(210, "unseen") is None


def test_numbers_that_a_restore_skipped_do_not_change_the_probe():
    def measure_losses(gap_size):
        model, triggers = ProbedModel(), [None] * 30 + ["unseen"] * 3
        model.evaluator.lost_versions = ((22, 21 + gap_size),) if gap_size else ()
        versions = [version + gap_size * (version > 21) for version in range(20, 53)]
        return list(map(model.measure_loss, versions, triggers))

    expected = measure_losses(0)
    assert measure_losses(10**12) == expected and 0.5 < expected[-1] < 1


def test_lost_version_is_no_reference():
    model = ProbedModel()
    model.measure_loss(30)
    model.evaluator.lost_versions = ((25, 999),)
    assert [model.measure_loss(version) for version in (1000, 1001)] == [None, 0]


def test_version_with_nan_scores_has_the_auprc_of_chance():
    model = ProbedModel()
    model.measure_loss(20)
    broken = ModelVersion(21, np.full(LAYOUT.size, np.nan, np.float32))
    assert model.evaluator.evaluate_version(model.holdout, broken, NO_ALARM).auprc == round_auprc(0.04, 40)


def test_call_whose_time_is_exhausted_scores_at_most_one_batch():
    class CountingModel(ProbedModel):
        row_count = 0

        def compute_scores(self, numeric, categorical):
            self.row_count += len(numeric)
            return super().compute_scores(numeric, categorical)

    model, report, version = CountingModel(), None, ModelVersion(201, np.zeros(LAYOUT.size, np.float32))
    model.measure_loss(200)
    while report is None:
        model.row_count = 0
        report = model.evaluator.continue_evaluation(model.holdout, version, NO_ALARM, lambda: True)
        assert model.row_count <= len(model.holdout.labels)


def test_slower_trainers_select_a_subset_of_the_versions_within_their_time_share():
    times = np.random.default_rng(0).uniform(1, 20, 500).cumsum()
    fast, slow, slowest = (
        {
            version
            for version in range(1, 500)
            if is_evaluation_due(version, times[version], times[version - 1], cost, 0)
        }
        for cost in (0.01, 2, 30)
    )
    assert set() < slowest < slow < fast
    assert 30 * len(slowest) < 0.04 * times[-1]


def test_legitimate_weight_equals_repeating_the_legitimate_rows():
    scores, labels = np.random.default_rng(0).random(200, np.float32), np.arange(200) < 30
    counts = np.where(labels, 1, 5)
    expected = compute_auprc(scores.repeat(counts), labels.repeat(counts))
    assert rank_scores(scores, labels).compute_auprc(5) == pytest.approx(expected)


@pytest.mark.parametrize(
    ("features", "labels", "message"),
    [
        (np.zeros((2, 3)), [-1, 1], "other than 0"),
        (np.zeros((3, 3)), [0, 1], "each of the 2 labels"),
        (np.array(["a", "b"]), [0, 1], "numeric array"),
        (np.array([1, 2**60]), [0, 1], "2\\*\\*53"),
        ((), [0, 1], "no column"),
        (np.zeros((4, 3)), [0, 1, 0, 1], r"shape \(4, 3\) for 4 records"),
    ],
)
def test_invalid_holdout_is_refused(features, labels, message):
    with pytest.raises(InputError, match=message):
        Holdout(features, labels, np.copy).score_rows(features)
