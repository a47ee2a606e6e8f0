import numpy as np
import pyarrow
import pyarrow.parquet
import pytest

from volary.fraud.input.dataset import concatenate_datasets
from volary.fraud.input.schema import MISSING_CATEGORY_KEY
from volary.fraud.input.tabular import read_dataset
from volary.protocol.errors import InputError
from volary.testbed.synthetic import create_generator

SLOW_BANKS = range(225, 300)
FROZEN_CHECKSUMS = {"payments": (111, 1670256.17, 9606.18), "issuers": (114, 1954272.89, 11097.83)}


@pytest.fixture(params=["payments", "issuers"], scope="module")
def name(request):
    return request.param


@pytest.fixture(scope="module")
def generator(name):
    return create_generator(name, seed=0, bank_count=300, slow_banks=SLOW_BANKS, mean_record_count=3000)


def assert_datasets_equal(actual, expected):
    for actual_array, expected_array in zip(actual.get_arrays(), expected.get_arrays(), strict=True):
        np.testing.assert_array_equal(actual_array, expected_array)


def test_sizes_and_fraud_counts_span_orders_of_magnitude(name):
    generator = create_generator(name, seed=0, bank_count=25, slow_banks=range(19, 25), mean_record_count=2000)
    datasets = [generator.generate_trainer_data(bank, trainer) for bank in range(25) for trainer in range(4)]
    row_counts, fraud_counts = np.array([(len(dataset), dataset.labels.sum()) for dataset in datasets]).T
    assert row_counts.mean() == pytest.approx(2000, rel=0.2)
    assert row_counts.max() == 34 * 2000 > 500 * row_counts.min()
    assert row_counts.argmax() // 4 < 19
    assert fraud_counts.max() > 30 * np.median(fraud_counts)
    assert len(np.unique(concatenate_datasets(datasets).patterns)) > 25


def test_each_rare_pattern_is_held_by_four_slow_banks(generator):
    test, banks = generator.generate_test_data(100_000), generator.get_test_banks(100_000)
    assert generator.late_pattern not in test.patterns
    for pattern in generator.rare_patterns:
        holders = set(generator.get_pattern_holders(pattern))
        assert len(holders) == 4
        assert set() < set(banks[test.patterns == pattern]) <= holders < set(SLOW_BANKS)


def test_refresh_appends_the_late_pattern_at_ten_banks(generator):
    holders = generator.get_pattern_holders(generator.late_pattern)
    assert len(holders) == 10
    for bank in {*holders[:3], *range(4)}:
        original, refreshed = (
            generator.generate_trainer_data(bank, 1),
            generator.generate_refreshed_trainer_data(bank, 1),
        )
        assert generator.late_pattern not in original.patterns
        assert (generator.late_pattern in refreshed.patterns[refreshed.labels]) == (bank in holders)
        assert_datasets_equal(refreshed.select_rows(slice(len(original))), original)


def test_pattern_test_data_holds_only_frauds_of_that_pattern(generator):
    for pattern in (0, *generator.rare_patterns, generator.late_pattern):
        frauds = generator.generate_pattern_test_data(pattern, 50)
        assert frauds.patterns[frauds.labels].tolist() == [pattern] * 50


@pytest.mark.parametrize(("pattern", "row_count"), [(-1, 1), (35, 1), (0, 0)])
def test_invalid_pattern_test_arguments_are_refused(generator, pattern, row_count):
    with pytest.raises(InputError, match=f"got {pattern} and {row_count}"):
        generator.generate_pattern_test_data(pattern, row_count)


def test_file_with_nulls_encodes_like_the_generated_records(generator, tmp_path):
    columns, _ = generator.generate_test_columns(2000)
    table = pyarrow.table(
        {
            column: pyarrow.array(values, mask=np.isnan(values) | (values == MISSING_CATEGORY_KEY))
            for column, values in columns.items()
        }
    )
    for names in (generator.schema.numeric_columns, generator.schema.categorical_columns):
        assert any(table[column].null_count for column in names)
    pyarrow.parquet.write_table(table, tmp_path / "data.parquet")
    stored, generated = read_dataset(tmp_path / "data.parquet", generator.schema), generator.generate_test_data(2000)
    stored.patterns[:] = generated.patterns
    assert_datasets_equal(stored, generated)


def test_records_match_the_frozen_checksums(name, generator):
    test = generator.generate_test_data(20_000)
    sums = [np.nansum(numeric, dtype=float) for numeric in (test.numeric, test.numeric[test.labels])]
    assert (test.labels.sum(), *sums) == pytest.approx(FROZEN_CHECKSUMS[name], abs=0.1)
