"""Trainers with 1 to 40 million records each (journal/stream-benchmark.md).

Training draws class-balanced batches, so it needs only a sample of each class of a trainer's stream. The samples hold
about 600,000 frauds, where a simulated model has 100,000 parameters. They are generated once, and mapped from a cache.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from enum import StrEnum
from pathlib import Path

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from volary.files import create_directory, lock_directories
from volary.fraud.input.dataset import Dataset, concatenate_datasets
from volary.testbed.data.dataset_files import map_dataset, save_dataset
from volary.testbed.data.unusual_banks import UnusualBanks
from volary.testbed.synthetic import SyntheticGenerator

CACHE_DIRECTORY = Path("~/.cache/volary/streams")
MEAN_RECORD_COUNT = 4_000_000
RECORD_COUNT_RANGE = (1_000_000, 40_000_000)
LARGE_BANK_COUNT = 10
"""In an uneven consortium, but at most one bank in ten."""
LARGE_BANK_RECORD_SHARE = 0.8

Counts = NDArray[np.int64]
"""Indexed [trainer or bank, label]."""


class Consortium(StrEnum):
    SKEWED = "skewed"
    """The generator's sizes, within RECORD_COUNT_RANGE."""
    UNEVEN = "uneven"
    """A few banks with fast links hold LARGE_BANK_RECORD_SHARE of the records."""


@dataclass(frozen=True)
class SampleSizes:
    """Row counts by label."""

    training: tuple[int, int] = (2_000_000, 600_000)
    """Of all trainers: half in equal parts, and half in proportion to their records."""
    test: tuple[int, int] = (250_000, 5_000)
    bank_tests: tuple[int, int] = (750_000, 25_000)
    """Of all banks, in equal parts."""


@dataclass(frozen=True)
class Streams:
    """Every data set has its `legitimate_weight`, and no two share a record."""

    class_counts: Counts
    """The records of each trainer's stream."""
    samples: list[Dataset]
    test: Dataset
    """Later records of all banks, in proportion to their sizes."""
    test_banks: NDArray[np.int64]
    bank_tests: list[Dataset]
    unusual_banks: UnusualBanks

    @property
    def record_counts(self) -> list[int]:
        return [int(count) for count in self.class_counts.sum(axis=1)]

    def pool_samples(self, trainers: Sequence[int] | None = None) -> Dataset:
        """Return a sample of the union of the streams of `trainers` (None: all). It repeats rows of large streams."""
        trainers = range(len(self.samples)) if trainers is None else trainers
        class_counts, parts = self.class_counts[list(trainers)], []
        for label, shares in enumerate((class_counts / class_counts.sum(axis=0)).T):
            rows = [np.flatnonzero(self.samples[trainer].labels == label) for trainer in trainers]
            row_counts = np.ceil(1.5 * sum(map(len, rows)) * shares).astype(int)
            for trainer, indices, row_count in zip(trainers, rows, row_counts, strict=True):
                parts.append(self.samples[trainer].select_rows(np.resize(indices, row_count)))
        return _weight_classes(concatenate_datasets(parts), class_counts.sum(axis=0))


def load_streams(
    generator: SyntheticGenerator,
    consortium: Consortium,
    trainers_per_bank: int | Sequence[int],
    slow_banks: Sequence[int],
    sizes: SampleSizes | None = None,
    cache_directory: Path = CACHE_DIRECTORY,
) -> Streams:
    """`slow_banks` are those of `generator`. A cache entry takes about 500 MB, and may be deleted at any time."""
    sizes, bank_count = sizes or SampleSizes(), generator.bank_count
    fast_banks = [bank for bank in range(bank_count) if bank not in slow_banks] or list(range(bank_count))
    trainer_banks = np.arange(bank_count).repeat(trainers_per_bank)
    class_counts = _count_records(generator, consortium, trainer_banks, fast_banks)
    bank_counts = np.stack([class_counts[trainer_banks == bank].sum(axis=0) for bank in range(bank_count)])
    shares = (class_counts / class_counts.sum(axis=0) + 1 / len(class_counts)) / 2
    sample_counts = np.minimum(np.ceil(shares * sizes.training), class_counts)
    test_counts = np.ceil(bank_counts / bank_counts.sum(axis=0) * sizes.test)
    bank_test_counts = np.ceil(np.full((bank_count, 2), sizes.bank_tests) / bank_count)
    row_counts = np.concatenate([sample_counts, test_counts, bank_test_counts]).astype(np.int64)
    banks = np.concatenate([trainer_banks, *[np.arange(bank_count)] * 2])
    unusual_banks = UnusualBanks.select(generator.seed, fast_banks)

    key = blake3(repr((type(generator).__name__, generator.seed, [*slow_banks], row_counts.tolist())).encode())
    directory = cache_directory.expanduser() / key.hexdigest(8)
    create_directory(directory)
    with lock_directories([directory]):
        if not (directory / "complete").exists():
            _write_rows(directory, generator, unusual_banks, banks, row_counts)
    rows, starts = map_dataset(directory), np.cumsum([0, *row_counts.sum(axis=1)])

    def select_parts(first_part: int, part_count: int, record_counts: NDArray[np.int64]) -> Dataset:
        part = rows.select_rows(slice(starts[first_part], starts[first_part + part_count]))
        return _weight_classes(part, record_counts)

    trainer_count = len(class_counts)
    return Streams(
        class_counts,
        [select_parts(trainer, 1, counts) for trainer, counts in enumerate(class_counts)],
        select_parts(trainer_count, bank_count, bank_counts.sum(axis=0)),
        np.arange(bank_count).repeat(test_counts.sum(axis=1).astype(int)),
        [select_parts(trainer_count + bank_count + bank, 1, counts) for bank, counts in enumerate(bank_counts)],
        unusual_banks,
    )


def _count_records(
    generator: SyntheticGenerator, consortium: Consortium, trainer_banks: NDArray[np.int64], fast_banks: Sequence[int]
) -> Counts:
    banks, bank_sizes = range(generator.bank_count), np.bincount(trainer_banks)
    factors = [generator.draw_size_factor(bank, index) for bank in banks for index in range(bank_sizes[bank])]
    counts = (MEAN_RECORD_COUNT * np.array(factors)).clip(*RECORD_COUNT_RANGE)
    if consortium is Consortium.UNEVEN and len(banks) > 1:
        large_count = min(LARGE_BANK_COUNT, math.ceil(len(banks) / 10))
        bank_totals = np.bincount(trainer_banks, counts)
        is_large = np.isin(trainer_banks, sorted(fast_banks, key=lambda bank: -bank_totals[bank])[:large_count])
        counts[~is_large] = np.sqrt(counts[~is_large] * RECORD_COUNT_RANGE[0])
        large_total = counts[~is_large].sum() * LARGE_BANK_RECORD_SHARE / (1 - LARGE_BANK_RECORD_SHARE)
        counts[is_large] = large_total / counts[is_large].size
    rates = np.array([generator.get_fraud_rate(bank) for bank in banks])[trainer_banks]
    return np.stack([counts * (1 - rates), counts * rates], axis=-1).round().astype(np.int64)


def _write_rows(
    directory: Path,
    generator: SyntheticGenerator,
    unusual_banks: UnusualBanks,
    banks: NDArray[np.int64],
    row_counts: Counts,
) -> None:
    parts = []
    for index, (bank, counts) in enumerate(zip(banks.tolist(), row_counts.tolist(), strict=True)):
        for label, row_count in enumerate(counts):
            rng = np.random.default_rng([generator.seed, 6, index, label])
            parts.append(unusual_banks.generate_rows(generator, rng, bank, bool(label), row_count))
    save_dataset(directory, concatenate_datasets(parts))
    (directory / "complete").touch()


def _weight_classes(rows: Dataset, record_counts: NDArray[np.int64]) -> Dataset:
    legitimate_factor, fraud_factor = record_counts / np.bincount(rows.labels, minlength=2)
    return replace(rows, legitimate_weight=float(legitimate_factor / fraud_factor))
