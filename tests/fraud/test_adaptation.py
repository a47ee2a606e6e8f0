"""`volary adapt` and `volary compare`, for a bank that has one pattern of the shared version's two, and its own."""

import contextlib
import json
import os
import subprocess
import sys
import time

import lightgbm
import numpy as np
import onnxruntime
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
import safetensors.numpy
from typer.testing import CliRunner

from tests.fraud.test_scoring import run_command
from volary import InputError, Scorer
from volary.cli.main import create_app
from volary.fraud.adaptation.adaptation import adapt_file, measure_model
from volary.fraud.adaptation.boosting import convert_booster
from volary.fraud.adaptation.records import BankRecords, sample_records
from volary.fraud.input.dataset import concatenate_datasets, encode_columns
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.standardization import add_statistics
from volary.fraud.input.tabular import read_dataset
from volary.fraud.model.files import save_model
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.model.trees import TREE_DEPTH, encode_tree_features
from volary.fraud.records.loader import DataConfig
from volary.fraud.training.optimizer import LocalOptimizer, OptimizerConfig
from volary.model_origin import encode_adapted_file, read_model_file
from volary.operations.model_files import load_initial_model

PATTERNS = ("common", "foreign", "own")
SCHEMA = FeatureSchema(numeric_columns=(*PATTERNS, "amount"), categorical_columns=("merchant",))
HOLDOUT_OPTIONS = [pytest.param((), id="default"), pytest.param(("--holdout-fraction", 0.25), id="quarter")]
TIME_OPTIONS = ("--time-column", "time", "--label-maturity-days", "0")


def generate_columns(seed, patterns, record_count=20_000, fraud_rate=0.02):
    """A pattern shifts the column of its name."""
    rng = np.random.default_rng(seed)
    labels, fraud_patterns = rng.random(record_count) < fraud_rate, rng.choice(patterns, record_count)
    columns = {name: rng.normal(size=record_count) + 4 * (labels & (fraud_patterns == name)) for name in PATTERNS}
    amounts = np.where(rng.random(record_count) < 0.1, np.nan, rng.lognormal(3, 1, record_count))
    times = (1_700_000_000 + 200 * np.arange(record_count)).astype("datetime64[s]")
    return columns | {
        "amount": amounts,
        "merchant": rng.integers(30, size=record_count),
        "time": times,
        "is_fraud": labels,
    }


def write_records(path, *arguments, **options):
    pq.write_table(pa.table(generate_columns(*arguments, **options)), path)
    return path


def train_shared_model():
    model = FraudModel(design_model(SCHEMA, 10_000))
    records = encode_columns(SCHEMA, generate_columns(0, ["common", "foreign"]))
    LocalOptimizer(
        model, records, np.random.default_rng(0), OptimizerConfig(name="adam", learning_rate=0.003)
    ).run_steps(600)
    return model


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("adaptation")
    save_model(directory / "shared", train_shared_model(), 7)
    data_path = write_records(directory / "bank.parquet", 1, ["common", "own"])
    output = run_command("adapt", directory / "shared", data_path, directory / "adapted", *TIME_OPTIONS)
    assert "later than the training records" in output
    return directory


@pytest.mark.parametrize("seed", range(8))
def test_adapted_model_gains_the_own_pattern_and_keeps_the_foreign_one(directory, seed):
    def measure_recall(model_name, pattern):
        data_path = write_records(directory / "new.parquet", 2, [pattern])
        return json.loads(run_command("evaluate", directory / model_name, data_path, "--json"))["recall"]

    rng = np.random.default_rng(seed)
    config = DataConfig(path=directory / "bank.parquet", time_column="time", label_maturity_days=0)
    records = sample_records(config, SCHEMA, rng)
    (directory / "seeded").write_bytes(adapt_file(directory / "shared", records, rng).encode_file())
    assert measure_recall("shared", "own") < 0.1 and measure_recall("seeded", "own") > 0.7
    assert measure_recall("seeded", "foreign") > measure_recall("shared", "foreign") - 0.15 > 0.65


def test_category_that_is_newer_than_the_final_labels_does_not_count_as_fraud(directory, tmp_path):
    columns = generate_columns(1, ["common", "own"], 40_000)
    columns["merchant"][30_000::3] = 777
    pq.write_table(pa.table(columns), tmp_path / "bank.parquet")
    options = "--time-column", "time", "--label-maturity-days", "24"
    run_command("adapt", directory / "shared", tmp_path / "bank.parquet", tmp_path / "adapted", *options)
    scorer, later = Scorer(tmp_path / "adapted"), generate_columns(2, ["own"], 2000, fraud_rate=0)
    known, new = (encode_columns(SCHEMA, later | {"merchant": np.full(2000, key)}) for key in (3, 777))
    assert scorer.score_dataset(new).mean() < scorer.score_dataset(known).mean() + 0.5


def test_records_that_trained_an_adapted_model_do_not_measure_it(directory):
    """`adapted` has a split by time, and the comparison a random one."""
    with pytest.raises(InputError, match="has trained on"):
        run_command("compare", directory / "bank.parquet", directory / "shared", directory / "adapted")
    run_command("compare", directory / "bank.parquet", directory / "adapted", *TIME_OPTIONS)
    arguments = ["evaluate", str(directory / "adapted"), str(directory / "bank.parquet")]
    assert "has trained on" in CliRunner().invoke(create_app("evaluate"), arguments).stderr


def test_repeated_values_are_not_taken_for_trained_records(directory, tmp_path):
    for seed in (1, 2):
        columns = generate_columns(seed, ["own"]) | {"amount": np.ones(20_000), "merchant": np.ones(20_000, int)}
        pq.write_table(pa.table(columns | {name: columns[name].round() for name in PATTERNS}), tmp_path / f"{seed}.pq")
    run_command("adapt", directory / "shared", tmp_path / "1.pq", tmp_path / "adapted", *TIME_OPTIONS)
    report = run_command("compare", tmp_path / "2.pq", tmp_path / "adapted", "--training-data", tmp_path / "1.pq")
    assert "own LightGBM" in report


@pytest.mark.parametrize("legitimate_weight", [0.4, 1, 7.5])
def test_calibration_restores_the_fraud_rate_of_a_sample(legitimate_weight):
    rows = encode_columns(SCHEMA, generate_columns(1, ["common"]))
    scores, weights = rows.numeric[:, 0], np.where(rows.labels, 1, legitimate_weight)
    calibration = BankRecords(rows, rows, legitimate_weight, None, False).fit_calibration(scores)
    assert weights @ calibration.compute_probabilities(scores) == pytest.approx(rows.labels.sum(), rel=0.05)


@pytest.mark.parametrize("max_fraud_count", [200, 20_000])
def test_figures_of_a_sampled_holdout_equal_those_of_all_its_records(directory, tmp_path, monkeypatch, max_fraud_count):
    """One legitimate record in 40 is in the uniform sample."""
    monkeypatch.setattr("volary.fraud.adaptation.records.MAX_VALIDATION_COUNTS", (1000, max_fraud_count))
    monkeypatch.setattr("volary.fraud.adaptation.records.MAX_TRAINING_COUNTS", (10_000, 1000))
    path = write_records(tmp_path / "large.parquet", 1, ["common", "own"], 80_000, 0.006)
    config, rng = DataConfig(path=path, holdout_fraction=0.5), np.random.default_rng(0)
    records = sample_records(config, SCHEMA, rng)
    adaptation, holdout = adapt_file(directory / "shared", records, rng, is_calibrated=True), read_dataset(path, SCHEMA)
    holdout = holdout.select_rows(records.split.is_held_out(holdout))
    frauds = records.validation.select_rows(records.validation.labels)
    rows = concatenate_datasets([frauds, holdout.select_rows(~holdout.labels)])
    weight = min(1.0, max_fraud_count / holdout.labels.sum())
    expected = measure_model(adaptation.model, BankRecords(rows, rows, weight, records.split, False))
    assert adaptation.auprcs == pytest.approx(expected, abs=0.002)
    assert len(adaptation.records.validation) < len(holdout) / 2
    (tmp_path / "adapted").write_bytes(adaptation.encode_file())
    scorer = Scorer(tmp_path / "adapted")
    probabilities = scorer.calibration.compute_probabilities(scorer.score_dataset(holdout))
    assert probabilities.sum() == pytest.approx(holdout.labels.sum(), rel=0.1)


def test_sigterm_deletes_the_temporary_copy_of_the_records(directory, tmp_path):
    data_path = write_records(tmp_path / "bank.parquet", 1, ["own"], 200_000)
    (temporary := tmp_path / "temporary").mkdir()
    command = [sys.executable, "-m", "volary", "adapt", directory / "shared", data_path, tmp_path / "adapted"]
    with subprocess.Popen(command, env=os.environ | {"TMPDIR": str(temporary)}) as process:
        while process.poll() is None and not any(temporary.glob("volary-records-*/records")):
            time.sleep(0.001)
        process.terminate()
    assert process.returncode and not any(temporary.iterdir()) and not (tmp_path / "adapted").exists()


def test_output_inside_the_data_directory_is_refused(directory):
    with pytest.raises(InputError, match="would be read as records"):
        run_command("adapt", directory / "shared", directory, directory / "inside")


def test_every_interface_gives_the_same_scores(directory):
    data_path = write_records(directory / "new.parquet", 3, PATTERNS, 300)
    records, scorer = pq.read_table(data_path).to_pylist(), Scorer(directory / "adapted")
    expected = np.loadtxt(run_command("score", directory / "adapted", data_path).splitlines()[1:], delimiter=",")[:, 1]
    np.testing.assert_allclose([scorer.score_record(record).score for record in records], expected, atol=1e-4)
    run_command("export-onnx", directory / "adapted", directory / "adapted.onnx")
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    (scores,) = onnxruntime.InferenceSession(directory / "adapted.onnx", options).run(
        None, scorer.encode_records(records)
    )
    np.testing.assert_allclose(scores, expected, atol=1e-4)


def test_converted_trees_give_the_scores_of_lightgbm():
    records = encode_columns(SCHEMA, generate_columns(4, PATTERNS, 5000))
    statistics = np.random.default_rng(0).random((64, 2), np.float32)
    features = encode_tree_features(records, statistics)
    parameters = {"objective": "binary", "max_depth": TREE_DEPTH, "num_threads": 1, "verbose": -1}
    booster = lightgbm.train(parameters, lightgbm.Dataset(features, records.labels), 30)
    expected = booster.predict(features, raw_score=True, num_threads=1)
    np.testing.assert_allclose(convert_booster(booster, statistics).compute_scores(records), expected, atol=1e-4)


def test_adapting_again_starts_from_the_shared_version(directory):
    run_command("adapt", directory / "adapted", directory / "bank.parquet", directory / "again", *TIME_OPTIONS)
    first, second = (read_model_file(directory / name) for name in ("adapted", "again"))
    assert first.metadata["adaptation"] == second.metadata["adaptation"] and "version" not in second.metadata


def test_adapted_model_cannot_become_a_consortium(directory):
    with pytest.raises(InputError, match="adapted to one bank"):
        load_initial_model(directory / "adapted")


@pytest.mark.parametrize(("fraud_rate", "expected"), [(0, "0 frauds"), (0.0003, "at least 5 of each")])
def test_too_few_frauds_leave_the_output_unchanged(directory, tmp_path, fraud_rate, expected):
    (output_path := tmp_path / "deployed").write_text("previous")
    data_path = write_records(tmp_path / "few.parquet", 5, ["own"], fraud_rate=fraud_rate)
    with pytest.raises(InputError, match=expected):
        run_command("adapt", directory / "shared", data_path, output_path)
    assert output_path.read_text() == "previous"


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("options", HOLDOUT_OPTIONS)
def test_few_frauds_of_an_unknown_pattern_are_not_taken_for_misaligned_labels(directory, tmp_path, seed, options):
    """A quarter has about eight frauds, and the shared version ranks them at random."""
    data_path = write_records(tmp_path / "few.parquet", seed, ["own"], 3000, 0.011)
    run_command("adapt", directory / "shared", data_path, tmp_path / "adapted", *options)
    later_path = write_records(tmp_path / "later.parquet", 99, ["own"], 10_000, 0.011)
    assert json.loads(run_command("evaluate", tmp_path / "adapted", later_path, "--json"))["auprc"] > 0.5


@pytest.mark.parametrize("options", HOLDOUT_OPTIONS)
def test_misaligned_labels_of_few_frauds_are_refused(directory, tmp_path, options):
    for seed in range(16):
        columns = generate_columns(seed, ["common"], 3000, 0.011)
        for labels in (np.flip(columns["is_fraud"]), np.roll(columns["is_fraud"], 1)):
            pq.write_table(pa.table(columns | {"is_fraud": labels}), tmp_path / "few.parquet")
            with contextlib.suppress(InputError):
                run_command("adapt", directory / "shared", tmp_path / "few.parquet", tmp_path / "adapted", *options)
            assert not (tmp_path / "adapted").exists()


def test_parallel_parsing_reports_the_first_invalid_file(tmp_path):
    columns, rng = generate_columns(1, ["common"], 2000), np.random.default_rng(0)
    schema = add_statistics(SCHEMA, [encode_columns(SCHEMA, columns)])
    pq.write_table(pa.table(columns | {"amount": 100 * columns["amount"]}), tmp_path / "1.parquet")
    (tmp_path / "2.parquet").write_text("damaged")
    with pytest.raises(InputError, match=r"1\.parquet: column 'amount' does not fit"):
        sample_records(DataConfig(path=tmp_path), schema, rng)


def test_damaged_trees_are_refused(directory, tmp_path):
    file = read_model_file(directory / "adapted")
    changes = {"trees/feature_indices": 99 + file.tensors["trees/feature_indices"], "trees/thresholds": np.zeros(3)}
    for name, tensor in changes.items():
        (tmp_path / "damaged").write_bytes(encode_adapted_file(file.tensors | {name: tensor}, file.metadata))
        with pytest.raises(InputError, match=name.removeprefix("trees/")):
            Scorer(tmp_path / "damaged")


@pytest.mark.parametrize("name", ["fine_tuned/layer1.weight", "trees/leaf_values"])
def test_changed_weights_of_the_bank_are_refused(directory, tmp_path, name):
    file = read_model_file(directory / "adapted")
    safetensors.numpy.save_file(file.tensors | {name: 1.5 * file.tensors[name]}, tmp_path / "changed", file.metadata)
    with pytest.raises(InputError, match="adaptation_hash"):
        Scorer(tmp_path / "changed")


def test_baseline_is_not_compared_on_its_training_records(directory):
    data_path = directory / "bank.parquet"
    with pytest.raises(InputError, match="own LightGBM has trained on"):
        run_command("compare", data_path, directory / "shared", "--training-data", data_path)


def test_figures_of_a_score_column_do_not_depend_on_its_offset_or_on_the_held_out_share(directory, tmp_path):
    """Each day has about 43 frauds, so a perfect score has that precision at 100 a day."""
    columns = generate_columns(1, ["common"], fraud_rate=0.1)
    pq.write_table(pa.table(columns | {"current": 1e9 + columns["is_fraud"]}), tmp_path / "bank.parquet")
    arguments = ["compare", tmp_path / "bank.parquet", directory / "shared", "--score-column", "current", "--json"]
    metrics = json.loads(run_command(*arguments, *TIME_OPTIONS))["models"]["column current"]
    assert metrics["auprc"]["value"] == 1
    assert metrics["daily_precision"]["value"] == pytest.approx(0.43, abs=0.07)


def test_perfect_score_has_full_precision_at_one_alert_per_day(directory, tmp_path):
    """Each day has 432 records and exactly one fraud."""
    labels = np.arange(100_000) % 432 == 0
    columns = generate_columns(1, ["common"], len(labels)) | {"is_fraud": labels, "current": labels.astype(float)}
    pq.write_table(pa.table(columns), tmp_path / "bank.parquet")
    arguments = ["compare", tmp_path / "bank.parquet", directory / "shared", "--score-column", "current", "--json"]
    arguments += ["--alerts-per-day", "1", *TIME_OPTIONS]
    with pytest.raises(InputError, match="--training-data"):
        run_command(*arguments)
    report = json.loads(run_command(*arguments, "--training-data", directory / "bank.parquet"))
    assert report["models"]["column current"]["daily_precision"]["value"] > 0.9


@pytest.mark.parametrize("has_training_data", [False, True])
def test_compare_ranks_the_models(directory, tmp_path, has_training_data):
    data_path = write_records(tmp_path / "later.parquet", 6, ["common", "own"])
    arguments = ["compare", data_path, directory / "shared", directory / "adapted", *TIME_OPTIONS]
    arguments += ["--score-column", "own", "--amount-column", "amount", "--alert-rate", "0.02"]
    arguments += ["--training-data", directory / "bank.parquet"] if has_training_data else []
    report = json.loads(run_command(*arguments, "--json", "--plot", tmp_path / "plot.png"))
    assert report["split"] == ("none" if has_training_data else "time")
    assert (report["record_count"] == 20_000) == has_training_data
    shared, adapted, baseline, column = report["models"].values()
    assert adapted["auprc_difference"]["low"] > 0.1 and baseline["auprc"]["value"] > 0.7
    assert 0.35 < column["auprc"]["value"] < 0.65
    for metric in ("recall", "value_recall", "daily_precision"):
        assert adapted[metric]["value"] > shared[metric]["value"]
    assert (tmp_path / "plot.png").read_bytes().startswith(b"\x89PNG")
    assert f"{adapted['auprc']['value']:.3f} [" in run_command(*arguments)


def compare_with_column(directory, data_path):
    options = "--training-data", directory / "bank.parquet", "--score-column", "current", "--json", *TIME_OPTIONS
    return json.loads(run_command("compare", data_path, directory / "shared", *options))


def test_all_models_are_compared_on_the_records_that_have_a_current_score(directory, tmp_path, caplog):
    columns = generate_columns(6, ["common"], 4000)
    table = pa.table(columns | {"current": pa.array(columns["common"], mask=np.arange(4000) < 2000)})
    for name, part in {"all": table, "scored": table[2000:], "unscored": table[:2000]}.items():
        pq.write_table(part, tmp_path / f"{name}.parquet")
    report = compare_with_column(directory, tmp_path / "all.parquet")
    assert report == compare_with_column(directory, tmp_path / "scored.parquet")
    assert "no score for 2000 of the 4000" in caplog.text
    with pytest.raises(InputError, match="no score for 2000 of the 2000"):
        compare_with_column(directory, tmp_path / "unscored.parquet")


@pytest.mark.parametrize("word_column", ["merchant", "time", "common", "current", "is_fraud"])
def test_total_row_is_skipped_whichever_column_holds_the_word(directory, tmp_path, word_column):
    columns = generate_columns(6, ["common"], 2000)
    pyarrow.csv.write_csv(pa.table(columns := columns | {"current": columns["own"]}), path := tmp_path / "a.csv")
    expected, text = compare_with_column(directory, path), path.read_text()
    totals = {"amount": np.nansum(columns["amount"]), "is_fraud": columns["is_fraud"].sum(), word_column: "Total"}
    total_row = ",".join(str(totals.get(name, "")) for name in columns) + "\n"
    path.write_text(text + total_row)
    assert compare_with_column(directory, path) == expected
    for invalid_rows in (total_row + text.splitlines()[-1], total_row.replace(str(totals["amount"]), "1")):
        path.write_text(text + invalid_rows)
        with pytest.raises(InputError, match="row 2002"):
            compare_with_column(directory, path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the seed's exact weights count as untrained")
def test_hardly_trained_version_has_no_weight(directory, tmp_path):
    (model := FraudModel(design_model(SCHEMA, 10_000))).flat[0] += 1e-3
    save_model(tmp_path / "early", model, 1)
    run_command("adapt", tmp_path / "early", directory / "bank.parquet", tmp_path / "adapted", *TIME_OPTIONS)
    assert Scorer(tmp_path / "adapted").model.blend.fitted.weights[0] == 0


def test_untrained_version_has_no_weight(directory, tmp_path, caplog):
    save_model(tmp_path / "untrained", FraudModel(design_model(SCHEMA, 10_000)), 0)
    run_command("adapt", tmp_path / "untrained", directory / "bank.parquet", tmp_path / "adapted", *TIME_OPTIONS)
    blend = Scorer(tmp_path / "adapted").model.blend
    assert blend.fitted.weights[:2] == (0, 0) and blend.fitted.weights[2] > 0 and "untrained" in caplog.text
    assert all(term.weights == (0,) for term in blend.shared)


@pytest.mark.parametrize("command", ["adapt", "export-onnx"])
def test_output_link_is_followed_unless_it_leads_to_a_key(directory, tmp_path, command):
    arguments = [command, directory / "shared", *[directory / "bank.parquet"] * (command == "adapt")]
    for name in ("model", "trainer.key"):
        (tmp_path / name).write_text("previous")
        (tmp_path / f"{name}.link").symlink_to(name)
    run_command(*arguments, tmp_path / "model.link")
    assert (tmp_path / "model").stat().st_size > 1000
    with pytest.raises(InputError, match="private key"):
        run_command(*arguments, tmp_path / "trainer.key.link")
