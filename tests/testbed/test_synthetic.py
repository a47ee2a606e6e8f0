import numpy as np
import pyarrow
import pyarrow.parquet
import pytest

from volary.fraud.input.tabular import read_dataset
from volary.protocol.errors import InputError
from volary.testbed.models import ModelSettings
from volary.testbed.models.baselines import compute_baselines, pool_datasets
from volary.testbed.synthetic import GENERATORS, create_generator


@pytest.mark.parametrize("name", ["clusters", "rules", "profiles", "journeys", "checkouts"])
def test_banks_differ_in_patterns_and_size(name):
    generator = create_generator(name, seed=1, bank_count=24, slow_banks=range(3, 9), mean_record_count=20_000)
    datasets = [generator.generate_trainer_data(bank, 0) for bank in range(24)]
    assert max(map(len, datasets)) > 5 * min(map(len, datasets))
    assert all(0.005 < dataset.labels.mean() < 0.03 for dataset in datasets)
    for pattern in generator.common_patterns + generator.rare_patterns:
        holders = {bank for bank, dataset in enumerate(datasets) if pattern in dataset.patterns}
        assert holders <= set(generator.get_pattern_holders(pattern))
        assert 2 <= len(holders) <= 6
        assert pattern in generator.common_patterns or holders <= set(range(3, 9))


@pytest.mark.parametrize("name", GENERATORS)
def test_records_are_reproducible_and_encode_alike_from_a_file(name, tmp_path):
    first, second, other = (
        create_generator(name, seed=seed, bank_count=3, mean_record_count=500) for seed in (1, 1, 2)
    )
    pyarrow.parquet.write_table(pyarrow.table(first.generate_trainer_columns(2, 1)[0]), tmp_path / "data.parquet")
    stored, generated = read_dataset(tmp_path / "data.parquet", first.schema), second.generate_trainer_data(2, 1)
    np.testing.assert_array_equal(stored.numeric, generated.numeric)
    np.testing.assert_array_equal(stored.categorical, generated.categorical)
    for dataset in (other.generate_trainer_data(2, 1), first.generate_trainer_data(2, 0), first.generate_test_data(9)):
        assert not np.array_equal(dataset.numeric[0], generated.numeric[0], equal_nan=True)


@pytest.mark.parametrize("name", GENERATORS)
def test_single_record_has_every_column(name):
    generator = create_generator(name, seed=0, bank_count=1, mean_record_count=1)
    columns, _ = generator.generate_test_columns(1)
    expected_columns = (*generator.schema.feature_columns, generator.schema.label_column)
    assert {column: values.shape for column, values in columns.items()} == dict.fromkeys(expected_columns, (1,))


@pytest.mark.parametrize("name", GENERATORS)
def test_numeric_columns_vary_and_are_not_infinite(name):
    generator = create_generator(name, seed=0, bank_count=8)
    columns, _ = generator.generate_test_columns(5000)
    for column in generator.schema.numeric_columns:
        assert 0 < np.nanstd(columns[column]) < np.inf, column


def test_merchant_frequencies_follow_a_power_law():
    merchants = create_generator(seed=0, bank_count=8).generate_test_columns(200_000)[0]["merchant"]
    counts = np.sort(np.bincount(merchants))[::-1][:1000]
    slope, _ = np.polyfit(np.log(np.arange(1, 1001)), np.log(counts), 1)
    assert -1.2 < slope < -0.8


def test_unknown_generator_is_refused():
    with pytest.raises(InputError, match="clusters"):
        create_generator("unknown", seed=0, bank_count=1)


@pytest.mark.parametrize("name", ["clusters", "profiles", "journeys"])
def test_pooled_training_clearly_beats_the_best_single_bank(name):
    generator = create_generator(name, seed=0, bank_count=8, mean_record_count=30_000)
    banks = {f"bank{bank}": generator.generate_trainer_data(bank, 0) for bank in range(8)}
    baselines = compute_baselines(
        ModelSettings(schema=generator.schema, parameter_count=50_000), banks, generator.generate_test_data(20_000)
    )
    assert 0.8 * baselines.central.auprc > baselines.best_single_bank.auprc + 0.1 > 0.25


def test_pooling_thins_only_the_larger_class():
    dataset = create_generator(seed=0, bank_count=8).generate_test_data(20_000)
    pooled = pool_datasets([dataset, dataset], 2000, np.random.default_rng(0))
    assert pooled.labels.sum() == 2 * dataset.labels.sum()
    assert (~pooled.labels).sum() == pytest.approx(2000, rel=0.1)
