from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from volary.testbed.data.dataset_files import map_dataset
from volary.testbed.data.streams import RECORD_COUNT_RANGE, Consortium, SampleSizes, load_streams
from volary.testbed.data.unusual_banks import OWN_PATTERN
from volary.testbed.data.workload import create_workload, save_workload
from volary.testbed.models.metrics import measure_model
from volary.testbed.output import RunPaths
from volary.testbed.scenario.spec import Scenario
from volary.testbed.synthetic import create_generator

BANK_COUNT, TRAINERS_PER_BANK, SLOW_BANKS = 20, 2, range(15, 20)
SIZES = SampleSizes(training=(20_000, 8_000), test=(5_000, 500), bank_tests=(20_000, 4_000))


def load_small_streams(cache_directory, consortium=Consortium.SKEWED):
    generator = create_generator("payments", seed=1, bank_count=BANK_COUNT, slow_banks=SLOW_BANKS)
    return load_streams(generator, consortium, TRAINERS_PER_BANK, SLOW_BANKS, SIZES, cache_directory)


@pytest.fixture(scope="module")
def streams(tmp_path_factory):
    return load_small_streams(tmp_path_factory.mktemp("streams"))


def compute_fraud_odds(rows):
    return rows.labels.sum() / ((~rows.labels).sum() * rows.legitimate_weight)


def test_weighted_samples_have_the_fraud_rates_of_their_streams(streams):
    legitimate_counts, fraud_counts = streams.class_counts.T
    assert list(map(compute_fraud_odds, streams.samples)) == pytest.approx(fraud_counts / legitimate_counts)
    for pooled in (streams.test, streams.pool_samples()):
        assert compute_fraud_odds(pooled) == pytest.approx(fraud_counts.sum() / legitimate_counts.sum())
    assert (min(streams.record_counts), max(streams.record_counts)) == pytest.approx(RECORD_COUNT_RANGE, abs=1)


def test_no_record_is_in_two_data_sets(streams):
    rows = np.concatenate([part.numeric for part in (*streams.samples, streams.test, *streams.bank_tests)])
    assert len({row.tobytes() for row in rows}) == len(rows)


def test_large_banks_of_an_uneven_consortium_hold_most_records(tmp_path):
    streams = load_small_streams(tmp_path, Consortium.UNEVEN)
    bank_counts = np.sort(np.reshape(streams.record_counts, (BANK_COUNT, -1)).sum(axis=1))
    assert bank_counts[-2:].sum() / bank_counts.sum() == pytest.approx(0.8)
    assert np.sort(np.bincount(streams.test_banks))[-2:].sum() / len(streams.test) == pytest.approx(0.8, abs=0.02)


def test_unusual_records_occur_at_one_bank_each(streams):
    unusual = streams.unusual_banks
    assert [bank for bank, rows in enumerate(streams.bank_tests) if OWN_PATTERN in rows.patterns] == [
        unusual.own_pattern
    ]
    rows = streams.bank_tests[unusual.risky_channel]
    values, counts = np.unique(rows.categorical[rows.labels, -1], return_counts=True)
    is_channel = rows.categorical[:, -1] == values[counts.argmax()]
    assert is_channel[rows.labels].mean() > 10 * is_channel[~rows.labels].mean()


def test_cache_gives_the_same_rows(streams, tmp_path):
    for _ in range(2):
        np.testing.assert_array_equal(load_small_streams(tmp_path).test.numeric, streams.test.numeric)


def test_scenario_with_streams_declares_their_records_and_saves_weighted_samples(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    settings = {
        "duration_seconds": 1,
        "banks": {"count": 4, "trainer_count": 13},
        "data": {"generator": "payments", "stream": "skewed", "mean_record_count": 400, "test_record_count": 1000},
    }
    workload, paths = create_workload(msgspec.convert(settings, Scenario)), RunPaths(tmp_path)
    paths.state.mkdir()
    save_workload(workload, paths)
    class_counts = dict(zip(workload.topology.trainer_ids, workload.streams.class_counts, strict=True))
    for trainer_id, (legitimate_count, fraud_count) in class_counts.items():
        assert workload.count_records(trainer_id) == legitimate_count + fraud_count >= RECORD_COUNT_RANGE[0] - 1
        rows = map_dataset(paths.get_dataset_directory(trainer_id))
        assert compute_fraud_odds(rows) == pytest.approx(fraud_count / legitimate_count)
    for trainer_ids, rows in zip(workload.topology.trainers_by_bank.values(), workload.bank_tests, strict=True):
        legitimate_count, fraud_count = sum(map(class_counts.get, trainer_ids))
        assert compute_fraud_odds(rows) == pytest.approx(fraud_count / legitimate_count)


def test_constant_scores_have_the_auprc_of_the_streams_fraud_rate_and_not_of_the_samples(streams):
    model = SimpleNamespace(compute_scores=lambda rows: np.zeros(len(rows), np.float32))
    fraud_rate = streams.class_counts[:, 1].sum() / streams.class_counts.sum()
    assert measure_model(model, streams.test, None, None).auprc == pytest.approx(fraud_rate)
