"""Months of daily files at a bank: every command measures on records that its trainer has never trained on."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.fraud.test_scoring import run_command
from volary import InputError, Scorer
from volary.configuration import load_config
from volary.fraud.adaptation.boosting import train_trees
from volary.fraud.adaptation.records import sample_records
from volary.fraud.input.dataset import encode_columns
from volary.fraud.input.holdout import compute_fingerprints
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.model.files import save_model
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.records.loader import LocalData
from volary.fraud.training.node import TrainConfig
from volary.fraud.training.optimizer import LocalOptimizer, OptimizerConfig
from volary.trainer.privacy import get_ledger_paths

SCHEMA = FeatureSchema(numeric_columns=tuple(f"v{index}" for index in range(8)))
FIRST_TIME = np.datetime64("2024-01-01", "s")
DAILY_RECORD_COUNT = 300
MAX_REPORT_DAYS = 20
TRAINER_FILE = """state_directory = "state"
replica_urls = ["https://127.0.0.1:1"]
[credentials]
authority_certificate = "authority.crt"
certificate = "trainer.crt"
private_key = "trainer.key"
[data]
path = "data"
time_column = "time"
"""


def compute_average_precision(labels, scores):
    """The mean, over the frauds, of the precision at that fraud's score."""
    thresholds = np.sort(scores[labels])
    flagged_counts = len(scores) - np.searchsorted(np.sort(scores), thresholds)
    return np.mean((len(thresholds) - np.searchsorted(thresholds, thresholds)) / flagged_counts)


def generate_columns(seed, day, record_count=DAILY_RECORD_COUNT):
    rng = np.random.default_rng([seed, day])
    labels = rng.random(record_count) < 0.04
    columns = {name: rng.normal(size=record_count) + 0.7 * labels for name in SCHEMA.numeric_columns}
    times = FIRST_TIME + 86_400 * day + rng.integers(86_400, size=record_count)
    return columns | {
        "time": times,
        "is_fraud": labels,
        "report_day": day + rng.integers(MAX_REPORT_DAYS, size=record_count),
    }


def get_fingerprints(*datasets):
    return {fingerprint for dataset in datasets for fingerprint in compute_fingerprints(dataset).tolist()}


class Bank:
    """Reads its files as a trainer does, and remembers every record that could train."""

    def __init__(self, directory, seed, maturity_days=None):
        (directory / "data").mkdir(parents=True)
        self.seed, self.maturity_days, self.config_path = seed, maturity_days, directory / "trainer.toml"
        self.config_path.write_text(TRAINER_FILE + f"label_maturity_days = {maturity_days}\n" * bool(maturity_days))
        self.config, self.trained = load_config(self.config_path, TrainConfig), set()

    def write_day(self, day, today, shift_days=0, first_null_day=1000):
        """With a maturity period, a fraud has the label 0 until its report."""
        columns = generate_columns(self.seed, day)
        labels = columns["is_fraud"] & ((columns["report_day"] <= today) | (not self.maturity_days))
        is_declined = (np.arange(len(labels)) % 12 == 0) & (day >= first_null_day)
        changes = {"is_fraud": pa.array(labels, mask=is_declined), "time": columns["time"] + 86_400 * shift_days}
        pq.write_table(pa.table(columns | changes), self.config.data.path / f"{day:03}.parquet")

    def refresh_records(self):
        records = LocalData(self.config.data, SCHEMA, np.random.default_rng(0), self.config.state_directory).load()
        self.trained |= get_fingerprints(records.training)
        assert len(records.holdout) and not get_fingerprints(*records.stream_holdout()) & self.trained
        return records

    def sample_records(self, has_trainer_split=True):
        directory = self.config.state_directory if has_trainer_split else None
        state_directory = self.config_path.with_name("follower") if has_trainer_split else None
        return sample_records(self.config.data, SCHEMA, np.random.default_rng(0), directory, state_directory)


def train_model(model, dataset, step_count):
    config = OptimizerConfig(name="adam", learning_rate=0.002)
    LocalOptimizer(model, dataset, np.random.default_rng(0), config).run_steps(step_count)


def test_figures_after_months_of_daily_files_hold_for_later_records(tmp_path):
    """The founder's labels are immediate and its maturity is unset. The other bank joins on day 150."""
    founder, late_bank = Bank(tmp_path / "founder", 1), Bank(tmp_path / "late", 2, MAX_REPORT_DAYS)
    model, day_shifts, problems = FraudModel(design_model(SCHEMA, 10_000)), {119: -365, 169: 365, 189: 30}, []
    for bank, first_day in ((founder, 100), (late_bank, 150)):
        for today in range(first_day, 221, 10):
            for day in range(0 if today == first_day else today - 10 - MAX_REPORT_DAYS, today):
                bank.write_day(day, today, day_shifts.get(day, 0) * (day == today - 1), first_null_day=130)
            records = bank.refresh_records()
            problems += [(today, warning.problem) for warning in records.warnings]
            assert records.state.window.start > int(FIRST_TIME.astype(int)) // 60 + 24 * 60 * (today - 70)
            assert not get_fingerprints(bank.sample_records().validation) & bank.trained
            train_model(model, records.training, 60)
    assert problems == [(170, "misdated_records"), (190, "misdated_records")] * 2

    save_model(model_path := tmp_path / "shared", model, 1)
    later = encode_columns(SCHEMA, generate_columns(3, 220, 100_000))
    for bank in (founder, late_bank):
        data_path, options = bank.config.data.path, ("--trainer", bank.config_path)
        run_command("calibrate", model_path, bank.config_path, calibrated_path := tmp_path / "calibrated")
        assert "The trainer holds them out" in run_command(
            "adapt", calibrated_path, data_path, tmp_path / "adapted", *options
        )
        report = json.loads(
            run_command("compare", data_path, calibrated_path, tmp_path / "adapted", "--json", *options)
        )
        assert report["is_trainer_split"] and report["label_maturity_days"] == (bank.maturity_days or 0)
        for path in (calibrated_path, tmp_path / "adapted"):
            scorer, auprc = Scorer(path), report["models"][str(path)]["auprc"]
            scores = scorer.score_dataset(later)
            assert auprc["low"] < compute_average_precision(later.labels, scores) < auprc["high"]
            assert scorer.calibration.compute_probabilities(scores).mean() == pytest.approx(0.04, rel=0.2)


@pytest.mark.parametrize("first_day_count", [12, 100, 200])
@pytest.mark.parametrize("has_trainer_split", [False, True])
def test_holdout_of_the_commands_is_untrained_whatever_the_first_history(tmp_path, first_day_count, has_trainer_split):
    """The bank has few frauds after 12 days, and the default maturity depends on the trainer's first history."""
    bank = Bank(tmp_path, 4)
    for days in (range(first_day_count), range(first_day_count, 200)):
        for day in days:
            bank.write_day(day, day)
        bank.refresh_records()
        split_content = (tmp_path / "state/holdout_split").read_bytes()
        assert not get_fingerprints(bank.sample_records(has_trainer_split).validation) & bank.trained
        assert (tmp_path / "state/holdout_split").read_bytes() == split_content


def test_model_that_was_adapted_without_the_trainer_can_be_calibrated_on_its_holdout(tmp_path):
    bank = Bank(tmp_path, 4)
    for day in range(250):
        bank.write_day(day, day)
    holdout = bank.refresh_records().holdout
    records = bank.sample_records(has_trainer_split=False)
    assert records.maturity_days == 0 and not get_fingerprints(records.training) & get_fingerprints(holdout)


def create_small_bank(directory):
    """Its trainer holds out under five frauds."""
    bank, indices = Bank(directory, 4), np.arange(3000)
    changes = {"time": FIRST_TIME + 864 * indices, "is_fraud": (indices % 40 == 0) & (indices < 2400)}
    pq.write_table(pa.table(generate_columns(4, 0, 3000) | changes), directory / "data/a.parquet")
    bank.config_path.write_text(TRAINER_FILE + "label_maturity_days = 0\n")
    bank.config = load_config(bank.config_path, TrainConfig)
    bank.refresh_records()
    return bank


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the trainer has reserved too few frauds")
def test_enlarged_holdout_is_untrained(tmp_path):
    bank = create_small_bank(tmp_path)
    assert not get_fingerprints(bank.sample_records().validation) & bank.trained


def test_trainer_holdout_with_too_few_frauds_is_enlarged_except_for_a_comparison(tmp_path, caplog):
    bank = create_small_bank(tmp_path)
    records = bank.sample_records()
    assert records.validation.labels.sum() >= 5 and not records.is_trainer_split and "may have trained" in caplog.text
    save_model(model_path := tmp_path / "shared", FraudModel(design_model(SCHEMA, 10_000)), 1)
    with pytest.raises(InputError, match="--training-data"):
        run_command("compare", bank.config.data.path, model_path, "--trainer", bank.config_path)


def test_commands_claim_nothing_about_an_unknown_trainer(tmp_path, caplog):
    bank = Bank(tmp_path, 5, MAX_REPORT_DAYS)
    for day in range(200):
        bank.write_day(day, 200)
    save_model(model_path := tmp_path / "shared", FraudModel(design_model(SCHEMA, 10_000)), 1)
    arguments = "compare", bank.config.data.path, model_path, "--time-column", "time"
    assert "Whether the shared version has trained on them is unknown" in run_command(*arguments)
    assert "the last 120 days count as pending" in caplog.text
    with pytest.raises(InputError, match="has no holdout split"):
        run_command(*arguments, "--trainer", bank.config_path)
    bank.refresh_records()
    get_ledger_paths(bank.config)[0].touch()
    with pytest.raises(InputError, match="privacy policy"):
        run_command(*arguments, "--trainer", bank.config_path)
    assert "they train too" in run_command("calibrate", model_path, bank.config_path, tmp_path / "calibrated")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no present record shows that a pattern will end")
def test_figure_holds_for_later_records_after_a_brief_pattern(tmp_path):
    bank, rng = Bank(tmp_path, 1), np.random.default_rng(0)
    for day in range(60):
        columns = generate_columns(1, day)
        columns["v0"] -= 6 * columns["is_fraud"] * (day >= 46)
        pq.write_table(pa.table(columns), bank.config.data.path / f"{day}.parquet")
    bank.refresh_records()
    trees = train_trees(records := bank.sample_records(), rng)
    later = encode_columns(SCHEMA, generate_columns(1, 60, 10_000))
    expected = compute_average_precision(later.labels, trees.compute_scores(later))
    assert records.measure_auprc(records.score_validation(trees.compute_scores)) < expected + 0.1
