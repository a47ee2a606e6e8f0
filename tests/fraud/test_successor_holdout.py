"""A successor holds out no record that its predecessor trained on."""

import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from tests.fraud.test_commands import run_command
from tests.fraud.test_local_data import get_indices, write_records
from tests.fraud.test_scoring import SCHEMAS, start_trainer, write_model, write_trainer_files
from tests.fraud.test_warm_start import create_model, create_schema
from volary.cli.successor import _is_split_changed, _load_warm_start
from volary.fraud.input.schema import Scaling
from volary.fraud.model.files import load_model, save_model
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.model.warm_start import change_schema
from volary.fraud.records.loader import DataConfig, LocalData
from volary.fraud.records.split_state import SPLIT_FILE_NAME


@pytest.fixture
def data_path(tmp_path):
    indices = np.arange(3000)
    return write_records(tmp_path / "a.parquet", indices, channel=indices % 3, country=indices % 7, age=indices % 90)


def split_records(path, model, state_directory=None, **options):
    config, schema = DataConfig(path=path, **options), model.specification.schema
    sample = LocalData(config, schema, np.random.default_rng(0), state_directory).load()
    return get_indices(sample.training), get_indices(sample.holdout)


@pytest.mark.parametrize(
    ("category_format", "changes"),
    [
        (3, [("amount", "country merchant channel")]),
        (3, [("Amount", "Merchant Country")]),
        (3, [("amount age", "channel country merchant"), ("amount", "merchant country channel")]),
    ],
)
def test_successor_keeps_the_holdout(data_path, category_format, changes):
    model = create_model(create_schema("amount", "country merchant", category_format=category_format))
    training, _ = split_records(data_path, model)
    for columns in changes:
        model = change_schema(model, create_schema(*columns, category_format=category_format))
        _, holdout = split_records(data_path, model)
        assert holdout == set(range(3000)) - training


@pytest.mark.parametrize(
    "changes",
    [
        {"scaling": {"amount": Scaling(unit=1.0001)}},
        {"category_format": 3},
        {"categorical_columns": ()},
        {"categorical_columns": ("merchant", "channel")},
    ],
)
def test_successor_with_a_copy_of_the_split_holds_out_no_trained_record(tmp_path, changes):
    def write_data(row_count):
        columns = {"merchant": ["Großmarkt"] * row_count, "channel": np.arange(row_count) % 3}
        return write_records(tmp_path / "a.parquet", range(row_count), **columns)

    model = create_model(schema := create_schema("amount", "merchant", category_format=2))
    training, _ = split_records(write_data(1000), model, tmp_path / "v1")
    (tmp_path / "v2").mkdir()
    shutil.copy(tmp_path / "v1" / SPLIT_FILE_NAME, tmp_path / "v2")
    for row_count in (1000, 3000):
        _, holdout = split_records(
            write_data(row_count), change_schema(model, replace(schema, **changes)), tmp_path / "v2"
        )
        assert not holdout & training
    assert len(holdout) > 150


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a record has no identifier other than its features")
def test_export_that_rounds_the_amounts_holds_out_no_trained_record(tmp_path):
    model, path = create_model(create_schema("amount", "merchant")), tmp_path / "a.parquet"
    training, _ = split_records(write_records(path, range(500)), model, tmp_path / "state")
    _, holdout = split_records(write_records(path, range(500), amount=np.arange(500)), model, tmp_path / "state")
    assert not holdout & training


def test_successor_has_the_same_holdout_with_an_empty_state_directory(tmp_path, data_path):
    model = create_model(create_schema("amount", "country merchant"))
    split_records(data_path, model, tmp_path / "v1")
    successor = change_schema(model, create_schema("amount", "merchant"))
    split_records(data_path, successor, tmp_path / "v2")
    write_records(data_path, range(6000))
    expected = split_records(data_path, successor, tmp_path / "v2")
    shutil.rmtree(tmp_path / "v2")
    assert split_records(data_path, successor, tmp_path / "v2") == expected
    assert len(expected[1]) == pytest.approx(600, rel=0.2)


def test_lost_split_holds_out_no_trained_record(tmp_path, data_path):
    model = create_model(create_schema("amount", "merchant"))
    training, _ = split_records(data_path, model, tmp_path / "state")
    (tmp_path / "state/lock").touch()
    (tmp_path / "state" / SPLIT_FILE_NAME).unlink()
    assert not training & split_records(data_path, model, tmp_path / "state", holdout_fraction=0.3)[1]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the split lists only records that are present",
)
def test_record_that_is_absent_at_a_change_of_the_split_is_never_held_out(tmp_path):
    model, path = create_model(create_schema("amount", "merchant")), tmp_path / "a.parquet"
    training, _ = split_records(write_records(path, range(2000)), model, tmp_path / "state")
    split_records(write_records(path, range(1000)), model, tmp_path / "state", holdout_fraction=0.3)
    _, holdout = split_records(write_records(path, range(2000)), model, tmp_path / "state", holdout_fraction=0.3)
    assert not holdout & training


@pytest.mark.parametrize("category_format", [None, 1, 2])
def test_successor_of_an_earlier_category_format_keeps_the_holdout(data_path, category_format):
    model = create_model(create_schema("amount", "merchant", category_format=category_format))
    successor = change_schema(model, create_schema("amount age", "merchant", category_format=category_format))
    assert split_records(data_path, successor) == split_records(data_path, model)


def test_raised_fraction_excludes_the_records_that_a_successor_trained_on(tmp_path, data_path):
    model = create_model(create_schema("amount age", "merchant", holdout_columns=("amount", "merchant")))
    expected = split_records(data_path, model, tmp_path / "state")
    assert split_records(data_path, model, tmp_path / "state", holdout_fraction=0.3) == expected


def test_successor_is_calibrated_on_the_holdout_of_its_predecessor(tmp_path):
    write_trainer_files(tmp_path)
    model_path = write_model(tmp_path, schema := replace(SCHEMAS["mixed"], category_format=3))
    start_trainer(tmp_path, model_path)
    schema = replace(schema, categorical_columns=schema.categorical_columns[::-1])
    save_model(successor_path := tmp_path / "successor", change_schema(load_model(model_path)[0], schema), 0)
    expected, actual = (
        run_command("calibrate", path, tmp_path / "trainer.toml", tmp_path / "calibrated")
        for path in (model_path, successor_path)
    )
    assert actual == expected


@pytest.mark.parametrize("columns", [(), ("age",), ("is_fraud",)])
def test_holdout_columns_must_be_features(columns):
    with pytest.raises(ValueError, match="holdout_columns"):
        create_schema("amount", "merchant", holdout_columns=columns)


@pytest.mark.parametrize(
    ("columns", "category_format", "is_reported"),
    [("a b c", 3, False), ("a b", 2, False), ("a b c", 2, False), ("a", 3, True)],
)
def test_new_holdout_is_reported(tmp_path, capsys, columns, category_format, is_reported):
    model = create_model(create_schema("", "a b", category_format=category_format))
    save_model(export_path := tmp_path / "model", model, 0)
    (schema_path := tmp_path / "schema.toml").write_text(f"categorical_columns = {columns.split()}")
    _load_warm_start(None, export_path, schema_path, None, [])
    assert ("holds out other records" in capsys.readouterr().out) == is_reported


@pytest.mark.parametrize(("setting", "is_reported"), [("", False), ("category_format = 3", True)])
def test_changed_keys_are_reported(tmp_path, capsys, setting, is_reported):
    save_model(export_path := tmp_path / "model", create_model(create_schema("", "a", category_format=2)), 0)
    (schema_path := tmp_path / "schema.toml").write_text(f'categorical_columns = ["a"]\n{setting}')
    _load_warm_start(None, export_path, schema_path, None, [])
    assert ("changes the keys" in capsys.readouterr().out) == is_reported


@pytest.mark.parametrize(
    ("columns", "is_trained", "is_changed"), [("a", True, True), ("a", False, False), ("a b", True, False)]
)
def test_split_change_is_found_for_a_model_file(tmp_path, columns, is_trained, is_changed):
    predecessor = FraudModel(design_model(create_schema("a b", "c"), 9000))
    predecessor.flat[0] += is_trained
    save_model(export_path := tmp_path / "export", predecessor, 0)
    save_model(model_path := tmp_path / "model", FraudModel(design_model(create_schema(columns, "c"), 9000)), 0)
    assert _is_split_changed(export_path, _load_warm_start(None, export_path, None, model_path, [])) == is_changed
