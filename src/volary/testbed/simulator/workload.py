"""The data of a simulation."""

import itertools
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import Dataset
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.standardization import add_statistics
from volary.protocol.errors import InputError
from volary.testbed.data.clustering import cluster_rows
from volary.testbed.data.partition import deal_clusters
from volary.testbed.data.patterns import generate_late_rows, generate_pattern_frauds
from volary.testbed.data.streams import Consortium, Streams, load_streams
from volary.testbed.simulator.settings import SimulationSettings
from volary.testbed.synthetic import SkewedGenerator, SyntheticGenerator, create_generator

TEST_ROW_COUNT = 100_000
SKEWED_TEST_ROW_COUNT = 400_000
"""At these generators' fraud rate, fewer rows hold too few frauds for a stable AUPRC."""
RECALL_ROW_COUNT = 600_000
"""The frauds among this many test rows measure the recall per pattern."""

VICTIM_COUNT = 4

ULB_SCHEMA = FeatureSchema(
    numeric_columns=("Time", *(f"V{index}" for index in range(1, 29)), "Amount"), label_column="Class"
)
ULB_TRAINING_SHARE = 0.7
ULB_PATTERN_COUNT = 5
ULB_CUSTOMER_GROUP_COUNT = 8
ULB_SLOW_HOLDER_COUNT = 3
MIN_SLOW_PATTERN_TEST_COUNT = 10


@dataclass(frozen=True)
class Workload:
    schema: FeatureSchema
    trainer_datasets: list[Dataset]
    test: Dataset
    test_frauds: Dataset
    slow_patterns: tuple[int, ...]
    """Held only by slow banks."""
    target_pattern: int
    """The pattern that a backdoor hides."""
    test_banks: NDArray[np.int64] | None = None
    """The bank of each test row, where that is known."""
    late_rows: Sequence[Dataset] = ()
    """By trainer, if `late_pattern_seconds` is set: the rows that it gains then."""
    streams: Streams | None = None
    """If set, `trainer_datasets` are its samples."""

    def get_record_counts(self) -> list[int]:
        return list(map(len, self.trainer_datasets)) if self.streams is None else self.streams.record_counts


def create_workload(settings: SimulationSettings) -> Workload:
    if settings.late_pattern_seconds and Path(settings.data).suffix:
        raise InputError("`late_pattern_seconds` needs synthetic data, not a file")
    if settings.stream and (settings.late_pattern_seconds or Path(settings.data).suffix):
        raise InputError("`stream` needs synthetic data without `late_pattern_seconds`")
    workload = _split_ulb_file(settings) if Path(settings.data).suffix else _generate_workload(settings)
    return replace(workload, schema=add_statistics(workload.schema, workload.trainer_datasets))


def _split_ulb_file(settings: SimulationSettings) -> Workload:
    """The last 30% of the rows are the test set. Clusters of frauds, numbered by falling size, serve as patterns."""
    from volary.fraud.input.tabular import read_dataset  # pyarrow is slow to import and only this path needs it.

    rows, rng = read_dataset(Path(settings.data), ULB_SCHEMA), np.random.default_rng(settings.seed)
    components = rows.numeric[:, 1:-1]
    fraud_clusters = cluster_rows(components[rows.labels], ULB_PATTERN_COUNT, rng)
    rows.patterns[rows.labels] = np.argsort(np.argsort(-np.bincount(fraud_clusters)))[fraud_clusters]
    training_count = int(ULB_TRAINING_SHARE * len(rows))
    training, test = rows.select_rows(slice(training_count)), rows.select_rows(slice(training_count, None))
    legitimate_clusters = ULB_PATTERN_COUNT + cluster_rows(components[:training_count], ULB_CUSTOMER_GROUP_COUNT, rng)
    banks = deal_clusters(np.where(training.labels, training.patterns, legitimate_clusters), settings.bank_count, rng)
    test_counts = np.bincount(test.patterns[test.labels])
    slow_pattern = int(np.flatnonzero(test_counts >= MIN_SLOW_PATTERN_TEST_COUNT)[-1])
    if slow_banks := settings.get_slow_banks()[-ULB_SLOW_HOLDER_COUNT:]:
        is_slow = training.patterns == slow_pattern
        banks[is_slow] = rng.choice(slow_banks, is_slow.sum())
    trainers = banks * settings.trainers_per_bank + rng.integers(settings.trainers_per_bank, size=training_count)
    datasets = [training.select_rows(trainers == index) for index in range(len(settings.get_trainer_ids()))]
    return Workload(ULB_SCHEMA, datasets, test, test.select_rows(test.labels), (slow_pattern,), 0)


def _generate_workload(settings: SimulationSettings) -> Workload:
    generator = create_generator(
        settings.data,
        seed=settings.seed,
        bank_count=settings.bank_count,
        slow_banks=settings.get_slow_banks(),
        mean_record_count=settings.mean_record_count,
    )
    if settings.stream:
        return _load_stream_workload(settings, generator, settings.stream)
    indices = list(itertools.product(range(settings.bank_count), range(settings.trainers_per_bank)))
    datasets = [generator.generate_trainer_data(*pair) for pair in indices]
    late_rows = [generate_late_rows(generator, *pair) for pair in indices if settings.late_pattern_seconds]
    if isinstance(generator, SkewedGenerator):
        test, banks = (
            generator.generate_test_data(SKEWED_TEST_ROW_COUNT),
            generator.get_test_banks(SKEWED_TEST_ROW_COUNT),
        )
        frauds = generate_pattern_frauds(generator)
    else:
        rows = generator.generate_test_data(RECALL_ROW_COUNT)
        test, frauds = rows.select_rows(np.arange(TEST_ROW_COUNT)), rows.select_rows(rows.labels)
        banks = generator.get_test_banks(RECALL_ROW_COUNT)[:TEST_ROW_COUNT]
    return Workload(
        generator.schema,
        datasets,
        test,
        frauds,
        generator.rare_patterns,
        generator.common_patterns[0],
        banks,
        late_rows,
    )


def _load_stream_workload(
    settings: SimulationSettings, generator: SyntheticGenerator, consortium: Consortium
) -> Workload:
    streams = load_streams(generator, consortium, settings.trainers_per_bank, settings.get_slow_banks())
    test = streams.test
    frauds = (
        generate_pattern_frauds(generator) if isinstance(generator, SkewedGenerator) else test.select_rows(test.labels)
    )
    patterns = generator.rare_patterns, generator.common_patterns[0]
    return Workload(generator.schema, streams.samples, test, frauds, *patterns, streams.test_banks, streams=streams)


def limit_target_holders(workload: Workload, attackers: list[int], holder_count: int | None) -> list[Dataset]:
    """Return the trainers' data with the target pattern removed from all but the first `holder_count` honest ones."""
    datasets = list(workload.trainer_datasets)
    if holder_count is not None:
        for index in find_target_holders(datasets, workload.target_pattern, attackers)[holder_count:]:
            datasets[index] = datasets[index].select_rows(datasets[index].patterns != workload.target_pattern)
    return datasets


def find_target_holders(datasets: Sequence[Dataset], pattern: int, attackers: Sequence[int]) -> list[int]:
    """Return the honest trainers that have records of `pattern`."""
    return [index for index, rows in enumerate(datasets) if index not in attackers and pattern in rows.patterns]


def find_victims(datasets: Sequence[Dataset], pattern: int, attackers: Sequence[int]) -> list[int]:
    """Return the trainers that omniscient attackers try to get ejected: one bank's worth of holders of `pattern`."""
    return find_target_holders(datasets, pattern, attackers)[:VICTIM_COUNT]
