"""`volary score`, `volary.Scorer` and the ONNX export agree, and probabilities match the bank's fraud rates."""

import datetime
import traceback
import typing
from decimal import Decimal

import msgspec
import numpy as np
import onnx
import onnxruntime
import pyarrow as pa
import pyarrow.parquet
import pytest

from tests.fraud.test_commands import run_command
from tests.fraud.test_split_state import write_old_state
from volary import InputError, IntegrityError, Scorer
from volary.configuration import Credentials, load_config, save_config
from volary.fraud.input.holdout import HoldoutSplit
from volary.fraud.input.schema import ColumnStatistics, FeatureSchema, Scaling
from volary.fraud.input.tabular import read_dataset
from volary.fraud.model.files import save_model
from volary.fraud.model.network import FraudModel, ModelSpecification, design_model
from volary.fraud.records.loader import DataConfig, LocalData
from volary.fraud.scoring import onnx_graph
from volary.fraud.scoring.calibration import fit_calibration
from volary.fraud.training.node import TrainConfig

FORMAT_VERSIONS = typing.get_args(typing.get_type_hints(ModelSpecification)["format_version"])
NUMERIC_FIELDS = {
    "numeric_columns": ("amount", "time", "balance"),
    "timestamp_columns": ("time",),
    "scaling": {"amount": Scaling(offset=3.0, unit=0.01)},
    "statistics": {"amount": ColumnStatistics(mean=7.5, deviation=0.4), "time": ColumnStatistics(mean=3, deviation=1)},
}
SCHEMAS = {
    "mixed": FeatureSchema(**NUMERIC_FIELDS, categorical_columns=("merchant", "Country"), category_format=2),
    "numeric": FeatureSchema(**NUMERIC_FIELDS),
    "categorical": FeatureSchema(categorical_columns=("merchant", "Country")),
}
DIFFERING_COLUMNS = ("amount",)
"""`write_trainer_files` spans all magnitudes."""
RECORD = {"amount": 12.5, "time": "2024-03-01 22:30", "balance": None, "merchant": 742, "country": "DE"}


def write_model(directory, schema=SCHEMAS["mixed"], **changes):
    """The weights have both signs, and embedding rows on both sides of the norm bound."""
    model = FraudModel(msgspec.structs.replace(design_model(schema, 10_000), **changes))
    rng = np.random.default_rng(0)
    model.dense += rng.normal(0, 0.2, model.dense.shape)
    model.embedding[:] = rng.normal(0, 0.6, model.embedding.shape)
    save_model(directory / "model", model, 7)
    return directory / "model"


def write_trainer_files(directory, differing_columns=DIFFERING_COLUMNS, row_count=600):
    rng = np.random.default_rng(0)
    columns = {
        "amount": [None, 3.0, 1.7e308, -1e200, 1e-300, *np.sinh(rng.normal(0, 8, row_count - 5))],
        "time": rng.choice(["2024-03-01T22:31+01:00", "01MAR2024:02:30:00", "1709332200", "", "NULL"], row_count),
        "balance": rng.choice(["-0.25", "1e3", "7", "", "$1,234.50"], row_count, p=[0.3, 0.3, 0.3, 0.08, 0.02]),
        "merchant": rng.integers(-(2**63), 2**63, row_count),
        "country": rng.choice(["DE", " dé", "0742", "t", "", None], row_count),
        "is_fraud": rng.random(row_count) < 0.5,
    }
    pyarrow.parquet.write_table(pa.table(columns), directory / "data.parquet")
    config = TrainConfig(
        credentials=Credentials(authority_certificate="unused", certificate="unused", private_key="unused"),
        replica_urls=("unused",),
        state_directory=directory / "state",
        data=DataConfig(
            path=directory / "data.parquet", holdout_fraction=0.5, time_column="", differing_columns=differing_columns
        ),
    )
    save_config(directory / "trainer.toml", config)
    return config.data.path, pa.table(columns).to_pylist()


def start_trainer(directory, model_path):
    """Save the split, as the first start of `volary train` does."""
    config, schema = load_config(directory / "trainer.toml", TrainConfig), Scorer(model_path).schema
    return LocalData(config.data, schema, np.random.default_rng(0), config.state_directory).load()


@pytest.mark.parametrize("schema_name", SCHEMAS)
@pytest.mark.parametrize("format_version", FORMAT_VERSIONS)
def test_command_scorer_and_onnx_agree(tmp_path, format_version, schema_name):
    model_path = write_model(tmp_path, SCHEMAS[schema_name], format_version=format_version)
    names = () if schema_name == "categorical" else DIFFERING_COLUMNS
    data_path, records = write_trainer_files(tmp_path, names)
    start_trainer(tmp_path, model_path)
    run_command("calibrate", model_path, tmp_path / "trainer.toml", calibrated_path := tmp_path / "calibrated")
    output = run_command(
        "score", calibrated_path, data_path, *(f"--differing-column={name}" for name in names)
    ).splitlines()
    assert output[0] == "record,score,probability"
    expected = np.loadtxt(output[1:], delimiter=",")[:, 1:]
    assert expected[:, 0].std() > 0.1

    scorer = Scorer(calibrated_path, differing_columns=names)
    np.testing.assert_allclose(scorer.score_records(records), expected, atol=1e-4)
    np.testing.assert_allclose(scorer.score_record(records[0]), expected[0], atol=1e-4)
    run_command("export-onnx", calibrated_path, onnx_path := tmp_path / "model.onnx")
    onnx.checker.check_model(onnx_path, full_check=True)
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(onnx_path, options)
    outputs = session.run(["score", "probability"], scorer.encode_records(records))
    np.testing.assert_allclose(np.transpose(outputs), expected, atol=1e-4, rtol=1e-5)
    assert session.get_modelmeta().custom_metadata_map["unverified_version"] == "7"


def test_graph_that_differs_from_the_model_is_not_written(tmp_path, monkeypatch):
    monkeypatch.setattr(onnx_graph, "MIXING_ROUNDS", ())
    with pytest.raises(IntegrityError, match="differ"):
        run_command("export-onnx", write_model(tmp_path), tmp_path / "model.onnx")
    assert not (tmp_path / "model.onnx").exists()


def test_python_types_give_the_score_of_their_text(tmp_path):
    scorer = Scorer(str(write_model(tmp_path)))
    time = datetime.datetime.fromisoformat("2024-03-01T23:30+01:00")
    typed = {"AMOUNT": Decimal("12.50"), "time": time, "balance": np.nan, "merchant": np.float32(742), "country": b"de"}
    assert scorer.score_record(typed | {"other": []}) == (scorer.score_record(RECORD).score, None)
    assert scorer.score_records([]) == []


@pytest.mark.parametrize(
    ("record", "expected"),
    [
        (RECORD | {"amount": "4111111111x"}, "'amount': expected a finite number"),
        (RECORD | {"amount": np.inf}, "'amount': expected a finite number"),
        (RECORD | {"amount": ["4111111111", 1]}, "'amount'"),
        (RECORD | {"time": 4111111111}, "'time': expected a timestamp"),
        (RECORD | {"merchant": "4.111111111E+15"}, "'merchant': .*scientific notation"),
        ({"amount": 1}, "'time' is absent"),
    ],
)
def test_invalid_record_names_its_column_but_no_value(tmp_path, record, expected):
    with pytest.raises(InputError, match=f"record 1: column {expected}") as caught:
        Scorer(write_model(tmp_path)).score_records([RECORD, record])
    assert "111111111" not in "".join(traceback.format_exception(caught.value))


def test_calibration_uses_exactly_the_holdout_of_the_trainer(tmp_path):
    data_path, records = write_trainer_files(tmp_path)
    arguments = ("calibrate", write_model(tmp_path), tmp_path / "trainer.toml", tmp_path / "calibrated")
    with pytest.raises(InputError, match="no holdout split"):
        run_command(*arguments)
    start_trainer(tmp_path, arguments[1])
    is_held_out = HoldoutSplit(0.5).is_held_out(read_dataset(data_path, SCHEMAS["mixed"]))
    labels = ~is_held_out | (np.arange(len(records)) % 10 == 0)
    pyarrow.parquet.write_table(pa.Table.from_pylist(records).set_column(5, "is_fraud", pa.array(labels)), data_path)
    assert "split is random" in run_command(*arguments)
    probabilities = np.array(Scorer(arguments[3], differing_columns=DIFFERING_COLUMNS).score_records(records))[:, 1]
    assert probabilities.mean() == pytest.approx(0.1, abs=0.03)
    assert Scorer(tmp_path / "calibrated").metadata["unverified_version"] == "7"
    write_old_state(tmp_path / "state", "0.6.0", fraction=0.01)
    with pytest.raises(InputError, match="needs 10 of each"):
        run_command(*arguments)


def test_calibration_recovers_the_true_probabilities():
    rng = np.random.default_rng(0)
    scores = np.maximum(rng.normal(-3, 3, 200_000), -2).astype(np.float32)
    expected = 0.002 + 0.9 / (1 + np.exp(10 - 2 * scores))
    calibration = fit_calibration(scores, rng.random(len(scores)) < expected)
    assert np.abs(calibration.compute_probabilities(scores) - expected).mean() < 0.1 * expected.mean()
    assert 0 < calibration.probabilities[0] < calibration.probabilities[-1] < 1


@pytest.mark.parametrize("seed", range(5))
def test_probabilities_sum_to_the_fraud_count_where_most_scores_are_uninformative(seed):
    rng = np.random.default_rng(seed)
    is_detected = rng.random(50_000) < 0.007
    scores = np.where(is_detected, rng.normal(10, 2, 50_000), rng.normal(-4, 2, 50_000)).astype(np.float32)
    labels = is_detected | (rng.random(50_000) < 0.01)
    assert fit_calibration(scores, labels).compute_probabilities(scores).sum() == pytest.approx(labels.sum(), rel=0.03)


def test_scorer_raises_only_input_errors(tmp_path):
    scorer = Scorer(write_model(tmp_path))
    changes = {None: [""], 7: "", "time": np.datetime64("2024-03-01T22:30")}
    assert scorer.score_record(RECORD | changes) == scorer.score_record(RECORD)
    values = [object(), 1j, {1: 2}, np.zeros(2), np.datetime64("2024-03"), np.timedelta64(1, "m"), "\ud800"]
    records = [RECORD | {name: value} for name in ("amount", "time", "merchant") for value in values]
    for record in [*records, None, "amount", list(RECORD.values())]:
        with pytest.raises(InputError, match="record 0"):
            scorer.score_record(record)


@pytest.mark.parametrize("release", [None, "0.6.0"])
@pytest.mark.parametrize("changes", [{"decimal_categories": "number"}, {"timestamp_format": "unix_s"}])
def test_calibration_refuses_a_split_of_other_read_options(tmp_path, release, changes):
    write_trainer_files(tmp_path)
    start_trainer(tmp_path, model_path := write_model(tmp_path))
    if release:
        write_old_state(tmp_path / "state", release)
    config = load_config(tmp_path / "trainer.toml", TrainConfig)
    data = msgspec.structs.replace(config.data, **changes)
    save_config(tmp_path / "new.toml", msgspec.structs.replace(config, data=data))
    with pytest.raises(InputError, match="restart `volary train`"):
        run_command("calibrate", model_path, tmp_path / "new.toml", tmp_path / "calibrated")
