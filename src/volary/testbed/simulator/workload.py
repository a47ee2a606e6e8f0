"""The data of a simulation."""

from dataclasses import dataclass

import numpy as np

from volary.fraud.dataset import Dataset
from volary.fraud.schema import FeatureSchema
from volary.testbed.simulator.settings import SimulationSettings
from volary.testbed.synthetic import create_generator

TEST_ROW_COUNT = 100_000
RECALL_ROW_COUNT = 600_000
"""The frauds among this many test rows measure the recall per pattern."""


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


def create_workload(settings: SimulationSettings) -> Workload:
    generator = create_generator(
        settings.data,
        seed=settings.seed,
        bank_count=settings.bank_count,
        slow_banks=settings.get_slow_banks(),
        mean_record_count=settings.mean_record_count,
    )
    datasets = [
        generator.generate_trainer_data(bank, trainer)
        for bank in range(settings.bank_count)
        for trainer in range(settings.trainers_per_bank)
    ]
    rows = generator.generate_test_data(RECALL_ROW_COUNT)
    test, frauds = rows.select_rows(np.arange(TEST_ROW_COUNT)), rows.select_rows(rows.labels)
    return Workload(generator.schema, datasets, test, frauds, generator.rare_patterns, generator.common_patterns[0])


def limit_target_holders(workload: Workload, attackers: list[int], holder_count: int | None) -> list[Dataset]:
    """Return the trainers' data with the target pattern removed from all but the first `holder_count` honest ones."""
    datasets = list(workload.trainer_datasets)
    if holder_count is not None:
        for index in find_target_holders(datasets, workload.target_pattern, attackers)[holder_count:]:
            datasets[index] = datasets[index].select_rows(datasets[index].patterns != workload.target_pattern)
    return datasets


def find_target_holders(datasets: list[Dataset], pattern: int, attackers: list[int]) -> list[int]:
    """Return the honest trainers that have records of `pattern`."""
    return [index for index, rows in enumerate(datasets) if index not in attackers and pattern in rows.patterns]
