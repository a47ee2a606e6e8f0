"""A successor holds out no record that its predecessor trained on."""

import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from tests.fraud.test_commands import run_command
from tests.fraud.test_local_data import get_indices, write_records
from tests.fraud.test_scoring import SCHEMAS, write_model, write_trainer_files
from tests.fraud.test_warm_start import create_model, create_schema
from volary.cli.scoring import calibrate_model
from volary.cli.successor import _load_warm_start
from volary.fraud.input.holdout import SPLIT_FILE_NAME, HoldoutSplit, save_split, select_holdout_schema
from volary.fraud.input.local_data import DataConfig, LocalData
from volary.fraud.input.schema import Scaling
from volary.fraud.model.files import load_model, save_model
from volary.fraud.model.network import encode_specification
from volary.fraud.model.warm_start import change_schema
from volary.protocol.errors import InputError


@pytest.fixture
def data_path(tmp_path):
    indices = np.arange(3000)
    return write_records(tmp_path / "a.parquet", indices, channel=indices % 3, country=indices % 7, age=indices % 90)


def split_records(path, model, state_directory=None, member_id="bank/a", is_successor=False, **options):
    config, schema = DataConfig(path=path, **options), model.specification.schema
    sample = LocalData(config, schema, np.random.default_rng(0), state_directory, member_id, is_successor).draw_sample()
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


def start_successor(path, model, schema, state_directory, **options):
    successor = change_schema(model, schema)
    return successor, *split_records(path, successor, state_directory, is_successor=True, **options)


@pytest.mark.parametrize("is_copied", [False, True])
@pytest.mark.parametrize(
    "schema",
    [
        create_schema("amount", "merchant", category_format=2),
        create_schema("amount age", "", category_format=2),
        create_schema("amount", "country merchant channel", category_format=2),
        create_schema("amount country", "merchant", category_format=2),
        create_schema("amount", "merchant country", category_format=3),
        create_schema("amount age", "country merchant", category_format=3, scaling={"age": Scaling(unit=9.0)}),
    ],
)
def test_successor_with_other_columns_inherits_the_holdout(tmp_path, data_path, schema, is_copied):
    model = create_model(create_schema("amount", "country merchant", category_format=2))
    expected = split_records(data_path, model, tmp_path / "v1")
    (state_directory := tmp_path / ("other/v2" if is_copied else "v2")).mkdir(parents=True)
    if is_copied:
        shutil.copy(tmp_path / "v1" / SPLIT_FILE_NAME, state_directory)
    for _ in range(2):
        assert start_successor(data_path, model, schema, state_directory)[1:] == expected
        shutil.rmtree(tmp_path / "v1", ignore_errors=True)


def test_inherited_holdout_grows_with_new_records_and_survives_changes_of_the_fraction(tmp_path, data_path):
    model, schema = create_model(create_schema("amount", "country merchant")), create_schema("amount", "merchant")
    training, holdout = split_records(data_path, model, tmp_path / "v1")
    successor, *_ = start_successor(data_path, model, schema, tmp_path / "v2")
    write_records(data_path, range(6000))
    for fraction in (0.1, 0.3, 0.0, 0.1):
        new_training, new_holdout = split_records(
            data_path, successor, tmp_path / "v2", is_successor=True, holdout_fraction=fraction
        )
        assert not new_holdout & training
        if len(training) < 3000 or fraction == 0.3:
            assert new_holdout >= holdout and len(new_holdout - holdout) == pytest.approx(300, rel=0.2)
        training |= new_training
    assert training == set(range(6000))


def test_file_without_the_old_columns_counts_as_trained(tmp_path):
    model = create_model(create_schema("amount", "country merchant"))
    for name, indices in (("a", np.arange(2000)), ("b", np.arange(2000, 4000))):
        write_records(tmp_path / f"data/{name}.parquet", indices, country=indices % 7)
    _, holdout = split_records(tmp_path / "data", model, tmp_path / "v1")
    write_records(tmp_path / "data/b.parquet", range(2000, 4000))
    *_, new_holdout = start_successor(tmp_path / "data", model, create_schema("amount", "merchant"), tmp_path / "v2")
    assert new_holdout == holdout & set(range(2000))


def test_second_successor_needs_only_the_columns_of_the_first(tmp_path, data_path):
    model = create_model(create_schema("amount", "country merchant"))
    expected = split_records(data_path, model, tmp_path / "v1")
    model, *_ = start_successor(data_path, model, create_schema("amount", "merchant"), tmp_path / "v2")
    write_records(data_path, range(3000), age=np.arange(3000) % 90)
    assert start_successor(data_path, model, create_schema("amount age", "merchant"), tmp_path / "v3")[1:] == expected


def test_records_that_become_equal_are_held_out_only_if_all_of_them_were(tmp_path):
    path = write_records(tmp_path / "a.parquet", np.arange(4000) // 2, country=np.arange(4000) % 2)
    model = create_model(create_schema("amount", "country merchant"))
    training, holdout = split_records(path, model, tmp_path / "v1")
    *_, new_holdout = start_successor(path, model, create_schema("amount", "merchant"), tmp_path / "v2")
    assert new_holdout == holdout - training != set()


@pytest.mark.parametrize("fractions", [[0.1], [0.1, 0.3]])
def test_unchanged_successor_with_a_higher_fraction_holds_out_no_trained_record(tmp_path, data_path, fractions):
    model = create_model(create_schema("amount", "merchant"))
    for fraction in fractions:
        expected = split_records(data_path, model, tmp_path / "v1", holdout_fraction=fraction)
    assert split_records(data_path, model, tmp_path / "v2", is_successor=True, holdout_fraction=0.3) == expected


def test_splits_of_other_members_are_not_inherited(tmp_path, data_path, caplog):
    model = create_model(create_schema("amount", "merchant"))
    split_records(data_path, model, tmp_path / "other", "bank/b", holdout_fraction=0)
    (tmp_path / "damaged").mkdir()
    (tmp_path / "damaged" / SPLIT_FILE_NAME).write_bytes(b"x")
    assert split_records(data_path, model, tmp_path / "v2", is_successor=True) == split_records(data_path, model)
    assert "no predecessor's holdout split" in caplog.text


def test_lost_split_holds_out_no_trained_record(tmp_path, data_path):
    model = create_model(create_schema("amount", "merchant"))
    training, _ = split_records(data_path, model, tmp_path / "state")
    (tmp_path / "state/lock").touch()
    (tmp_path / "state" / SPLIT_FILE_NAME).unlink()
    assert not training & split_records(data_path, model, tmp_path / "state", holdout_fraction=0.3)[1]


@pytest.mark.xfail(strict=True, reason="the split lists only the trained records that are present when it changes")
def test_record_that_is_absent_at_a_change_of_the_split_is_never_held_out(tmp_path):
    model, path = create_model(create_schema("amount", "merchant")), tmp_path / "a.parquet"
    training, _ = split_records(write_records(path, range(2000)), model, tmp_path / "state")
    split_records(write_records(path, range(1000)), model, tmp_path / "state", holdout_fraction=0.3)
    _, holdout = split_records(write_records(path, range(2000)), model, tmp_path / "state", holdout_fraction=0.3)
    assert not holdout & training


def test_calibration_refuses_the_split_of_a_model_with_other_columns(tmp_path):
    write_trainer_files(tmp_path)
    save_split(tmp_path / "state", HoldoutSplit(0.5, schema=select_holdout_schema(create_schema("amount", ""))))
    with pytest.raises(InputError, match="belongs to a model with other columns"):
        calibrate_model(write_model(tmp_path), tmp_path / "trainer.toml", tmp_path / "calibrated")


def test_successor_of_format_2_has_holdout_columns_only_if_they_are_stated(data_path):
    model = create_model(create_schema("amount", "merchant", category_format=2))
    schema = create_schema("amount age", "merchant", category_format=2)
    assert b"holdout_columns" not in encode_specification(change_schema(model, schema).specification)
    successor = change_schema(model, replace(schema, holdout_columns=("amount", "merchant")))
    assert split_records(data_path, successor) == split_records(data_path, model)


def test_raised_fraction_excludes_the_records_that_a_successor_trained_on(tmp_path, data_path):
    model = create_model(create_schema("amount age", "merchant", holdout_columns=("amount", "merchant")))
    expected = split_records(data_path, model, tmp_path / "state")
    assert split_records(data_path, model, tmp_path / "state", holdout_fraction=0.3) == expected


def test_successor_is_calibrated_on_the_holdout_of_its_predecessor(tmp_path):
    write_trainer_files(tmp_path)
    save_split(tmp_path / "state", HoldoutSplit(0.5))
    model_path, schema = write_model(tmp_path), SCHEMAS["mixed"]
    schema = replace(schema, categorical_columns=schema.categorical_columns[::-1], category_format=3)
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
    [("a b c", 3, False), ("a b", 2, False), ("a b c", 2, True), ("a", 3, True)],
)
def test_new_holdout_is_reported(tmp_path, capsys, columns, category_format, is_reported):
    model = create_model(create_schema("", "a b", category_format=category_format))
    save_model(export_path := tmp_path / "model", model, 0)
    (schema_path := tmp_path / "schema.toml").write_text(f"categorical_columns = {columns.split()}")
    _load_warm_start(None, export_path, schema_path, None, [])
    assert ("computes the predecessor's holdout" in capsys.readouterr().out) == is_reported
