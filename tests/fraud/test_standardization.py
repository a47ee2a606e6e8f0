import numpy as np
import pyarrow.parquet
import pytest

from volary.fraud.input.dataset import encode_columns
from volary.fraud.input.schema import ColumnStatistics, FeatureSchema
from volary.fraud.input.standardization import MAX_DEVIATIONS, Standardizer, add_statistics
from volary.fraud.model.files import create_initial_model
from volary.fraud.model.network import decode_specification

SCHEMA = FeatureSchema(numeric_columns=("amount", "age"))


def create_sample(amount, age):
    return encode_columns(SCHEMA, dict(zip(SCHEMA.numeric_columns, np.broadcast_arrays(amount, age), strict=True)))


def test_inputs_are_standardized_bounded_and_mark_missing_values():
    rng = np.random.default_rng(0)
    sample = create_sample(rng.lognormal(9, 2, 5000), rng.normal(2000, 1, 5000))
    standardizer = Standardizer(add_statistics(SCHEMA, [sample]))
    scores = standardizer.expand_numbers(sample.numeric, 1.0)[:, :2]
    np.testing.assert_allclose([scores.mean(axis=0), scores.std(axis=0)], [[0, 0], [1, 1]], atol=0.06)
    inputs = standardizer.expand_numbers(create_sample([-1e300], np.nan).numeric, 1.0)
    assert inputs.tolist() == [[-MAX_DEVIATIONS, 0, MAX_DEVIATIONS - 1, 0, 0, 0.5]]


def test_later_samples_are_read_only_for_columns_that_lack_values():
    values = np.arange(30_000.0)
    samples = iter([create_sample(values, np.nan), create_sample(-values, values), "unread"])
    statistics = add_statistics(SCHEMA, samples).statistics
    assert statistics["amount"] == statistics["age"]
    assert list(samples) == ["unread"]


def test_constant_columns_and_few_values_give_no_statistics():
    assert add_statistics(SCHEMA, [create_sample([1, 2, 3, *[np.nan] * 99], 7.0)]) == SCHEMA


def test_sample_file_selects_format_4_whatever_its_order(tmp_path):
    (schema_path := tmp_path / "schema.toml").write_text('numeric_columns = ["amount"]')
    amounts = np.arange(300_000)
    (sample_path := tmp_path / "sample.csv").write_text("amount\n" + "\n".join(map(str, amounts)))
    plain, sampled = (create_initial_model(schema_path, 0, 2000, paths)[1] for paths in ([], [sample_path]))
    assert decode_specification(plain).format_version == 3
    assert b"statistics" not in plain
    specification = decode_specification(sampled)
    assert specification.format_version == 4
    assert specification.schema.statistics["amount"].mean == pytest.approx(np.arcsinh(amounts).mean(), abs=0.06)


@pytest.mark.parametrize(("mean", "deviation"), [(0, 0), (0, -1), (np.nan, 1), (0, np.inf)])
def test_meaningless_statistics_are_refused(mean, deviation):
    with pytest.raises(ValueError, match="deviation"):
        ColumnStatistics(mean=mean, deviation=deviation)


def test_every_value_of_a_large_sample_counts(tmp_path):
    (schema_path := tmp_path / "schema.toml").write_text('numeric_columns = ["sparse", "almost_constant"]')
    sparse, almost_constant = np.full(1_000_000, np.nan), np.zeros(1_000_000)
    sparse[::25_000], almost_constant[-1] = np.arange(40), 1e6
    columns = {"sparse": sparse, "almost_constant": almost_constant}
    pyarrow.parquet.write_table(pyarrow.table(columns), sample_path := tmp_path / "sample.parquet")
    statistics = decode_specification(create_initial_model(schema_path, 0, 2000, [sample_path])[1]).schema.statistics
    for name, values in columns.items():
        compressed = np.arcsinh(values)
        assert statistics[name].mean == pytest.approx(np.nanmean(compressed), abs=0.005)
        assert statistics[name].deviation == pytest.approx(np.nanstd(compressed), rel=0.05)
