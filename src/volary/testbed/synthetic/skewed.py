"""A consortium whose bank sizes, fraud rates and pattern frequencies span orders of magnitude.

Frozen: a change of any constant or draw invalidates the figures of journal/realistic-benchmark.md.
"""

from abc import abstractmethod
from collections.abc import Sequence
from dataclasses import replace
from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import NO_PATTERN, Dataset, concatenate_datasets, encode_columns
from volary.fraud.input.schema import MISSING_CATEGORY_KEY
from volary.protocol.errors import InputError
from volary.testbed.synthetic.base import Columns, SyntheticGenerator

COMMON_PATTERN_COUNT = 32
RARE_PATTERN_COUNT = 2
LATE_PATTERN = COMMON_PATTERN_COUNT + RARE_PATTERN_COUNT
PATTERN_COUNT = LATE_PATTERN + 1

_NOMINAL_TRAINERS_PER_BANK = 4
"""With this many, the trainers' mean record count is close to `mean_record_count`."""
_BANKS_PER_LARGE_TRAINER = 50
_LARGE_SIZE_FACTOR = 34.0
_MAX_LARGE_VOLUME_SHARE = 0.34
_MIN_SIZE_FACTOR = 0.03
_BANK_SIZE_DEVIATION = 1.3
_TRAINER_SIZE_DEVIATION = 0.5
_POOLED_FRAUD_RATE = 0.006
_FRAUD_RATE_DEVIATION = 1.25
_FRAUD_RATE_RANGE = (0.0002, 0.03)
_PATTERN_FREQUENCY_EXPONENT = 0.6
_PATTERNS_PER_BANK_RANGE = (3, 12)
_RARE_PATTERN_SHARE_RANGE = (0.008, 0.03)
"""Of all frauds, for each rare pattern."""
_MAX_RARE_PATTERN_RATE = 0.02
_LATE_HOLDER_COUNT = 10
_LATE_PATTERN_RATE = 0.002
_FALSE_DISPUTE_SHARE_RANGE = (0.03, 0.12)
"""Of a bank's records with label 1."""
_UNREPORTED_FRAUD_RATIO = 0.1
"""Frauds with label 0 per record with label 1."""
_CHUNK_ROW_COUNT = 32_768
_TEST_STREAM, _LATE_STREAM, _PATTERN_TEST_STREAM = range(3, 6)


def mask_categories(keys: NDArray[np.int64], is_missing: NDArray[np.bool_]) -> NDArray[np.uint64]:
    """Return `keys` with the key that a file's null gets wherever `is_missing` is set."""
    return np.where(is_missing, MISSING_CATEGORY_KEY, keys.astype(np.uint64))


def _compute_lognormal_quantiles(count: int, deviation: float) -> NDArray[np.float64]:
    """Ascending. Quantiles replace random draws so that every seed has the same skew."""
    return np.exp([NormalDist(0, deviation).inv_cdf((index + 0.5) / count) for index in range(count)])


class SkewedGenerator(SyntheticGenerator):
    """Bank sizes and fraud rates are log-normal, and test records come from the banks in proportion to their sizes.

    Trainer 0 of the largest bank in 50, which is never slow, has 34 times `mean_record_count` records (fewer below 25
    banks). A bank holds 3 to 12 common patterns, by its size. `late_pattern` occurs only in refreshed records.
    """

    common_patterns = tuple(range(COMMON_PATTERN_COUNT))
    rare_patterns = tuple(range(COMMON_PATTERN_COUNT, LATE_PATTERN))
    late_pattern = LATE_PATTERN

    @abstractmethod
    def _draw_records(self, rng: np.random.Generator, banks: NDArray[np.int64], patterns: NDArray[np.int16]) -> Columns:
        """Like `_draw_features`, but `patterns` are the true causes, without label noise."""

    def _draw_banks(
        self, rng: np.random.Generator, slow_banks: Sequence[int]
    ) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        bank_count = self.bank_count
        holder_count = min(4, max(2, bank_count // 12))
        slow_banks = list(slow_banks) or range(bank_count)[-RARE_PATTERN_COUNT * holder_count :]
        size_ranks = self._draw_sizes(rng, slow_banks)
        rates = rng.permutation(_compute_lognormal_quantiles(bank_count, _FRAUD_RATE_DEVIATION))
        rates[self._is_large] = 1
        rates = (rates * _POOLED_FRAUD_RATE / (rates @ self._volume_shares)).clip(*_FRAUD_RATE_RANGE)

        pattern_rates = np.zeros((bank_count, PATTERN_COUNT))
        frequencies = np.arange(2, COMMON_PATTERN_COUNT + 2) ** -_PATTERN_FREQUENCY_EXPONENT
        held_counts = np.geomspace(*_PATTERNS_PER_BANK_RANGE, bank_count).round().astype(int)[size_ranks]
        for bank, held_count in enumerate(held_counts):
            patterns = rng.choice(COMMON_PATTERN_COUNT, held_count, replace=False, p=frequencies / frequencies.sum())
            pattern_rates[bank, patterns] = rates[bank] * rng.dirichlet([2] * held_count)

        candidates = sorted(slow_banks, key=lambda bank: abs(np.log(self._volume_shares[bank] * bank_count)))
        pooled_rare_rate = _POOLED_FRAUD_RATE * np.clip(0.4 * holder_count / bank_count, *_RARE_PATTERN_SHARE_RANGE)
        holder_table = np.resize(candidates, (RARE_PATTERN_COUNT, holder_count))
        for pattern, holders in zip(self.rare_patterns, map(np.unique, holder_table), strict=True):
            rate = pooled_rare_rate / self._volume_shares[holders].sum()
            pattern_rates[holders, pattern] = min(rate, _MAX_RARE_PATTERN_RATE)

        larger_banks = np.argsort(-size_ranks)[: max(_LATE_HOLDER_COUNT, bank_count // 2)]
        self._late_holders: list[int] = sorted(rng.permutation(larger_banks)[:_LATE_HOLDER_COUNT].tolist())
        self._false_dispute_shares = rng.uniform(*_FALSE_DISPUTE_SHARE_RANGE, bank_count)
        fraud_rates = pattern_rates.sum(axis=1)
        return fraud_rates, pattern_rates / fraud_rates[:, None]

    def _draw_sizes(self, rng: np.random.Generator, slow_banks: Sequence[int]) -> NDArray[np.intp]:
        """Set the banks' sizes, and return each bank's rank by ascending size."""
        bank_count = self.bank_count
        trainer_count = _NOMINAL_TRAINERS_PER_BANK * bank_count
        large_count = max(1, bank_count // _BANKS_PER_LARGE_TRAINER)
        priorities = rng.random(bank_count) - np.isin(np.arange(bank_count), slow_banks)
        self._is_large = priorities >= np.sort(priorities)[-large_count]
        self._large_size_factor = min(_LARGE_SIZE_FACTOR, _MAX_LARGE_VOLUME_SHARE * trainer_count)
        size_ranks = np.argsort(np.argsort(rng.random(bank_count) + self._is_large))
        factors = _compute_lognormal_quantiles(bank_count, _BANK_SIZE_DEVIATION)[size_ranks]
        regular_counts = _NOMINAL_TRAINERS_PER_BANK - self._is_large
        factors *= (trainer_count - large_count * self._large_size_factor) / (factors @ regular_counts)
        self._size_factors = factors
        self._volume_shares = (factors * regular_counts + self._is_large * self._large_size_factor) / trainer_count
        return size_ranks

    def _draw_size_factor(self, rng: np.random.Generator, bank_index: int, trainer_index: int) -> float:
        if self._is_large[bank_index] and trainer_index == 0:
            return self._large_size_factor
        variation = rng.lognormal(-(_TRAINER_SIZE_DEVIATION**2) / 2, _TRAINER_SIZE_DEVIATION)
        return max(_MIN_SIZE_FACTOR, float(self._size_factors[bank_index] * variation))

    def _draw_test_banks(self, row_count: int) -> tuple[np.random.Generator, NDArray[np.int64]]:
        rng = np.random.default_rng([self.seed, _TEST_STREAM])
        return rng, rng.choice(self.bank_count, row_count, p=self._volume_shares)

    def _draw_features(
        self, rng: np.random.Generator, banks: NDArray[np.int64], patterns: NDArray[np.int16]
    ) -> Columns:
        draws = rng.random(len(banks))
        causes = np.where(draws < self._false_dispute_shares[banks], NO_PATTERN, patterns)
        is_unreported = (patterns < 0) & (draws < _UNREPORTED_FRAUD_RATIO * self._fraud_rates[banks])
        causes[is_unreported] = self._draw_unreported_patterns(rng, banks[is_unreported])
        chunks = [
            self._draw_records(rng, banks[start : start + _CHUNK_ROW_COUNT], causes[start : start + _CHUNK_ROW_COUNT])
            for start in range(0, len(banks), _CHUNK_ROW_COUNT)
        ]
        return {name: np.concatenate([chunk[name] for chunk in chunks]) for name in self.schema.feature_columns}

    def get_pattern_holders(self, pattern: int) -> list[int]:
        return list(self._late_holders) if pattern == LATE_PATTERN else super().get_pattern_holders(pattern)

    def generate_refreshed_trainer_data(self, bank_index: int, trainer_index: int) -> Dataset:
        """Return the rows of `generate_trainer_data`, followed by frauds of `late_pattern` if the bank holds it."""
        dataset = self.generate_trainer_data(bank_index, trainer_index)
        if bank_index not in self._late_holders:
            return dataset
        rng = np.random.default_rng([self.seed, _LATE_STREAM, bank_index, trainer_index])
        patterns = np.full(max(1, rng.binomial(len(dataset), _LATE_PATTERN_RATE)), LATE_PATTERN, np.int16)
        columns = self._draw_features(rng, np.full(len(patterns), bank_index), patterns)
        return concatenate_datasets([dataset, self._encode_frauds(columns, patterns)])

    def generate_pattern_test_data(self, pattern: int, row_count: int = 2000) -> Dataset:
        """Return `row_count` new frauds of `pattern`, without false disputes, to measure its recall."""
        holders = self.get_pattern_holders(pattern) if 0 <= pattern < PATTERN_COUNT else []
        if not holders or row_count < 1:
            raise InputError(f"expected a pattern that a bank holds and row_count >= 1; got {pattern} and {row_count}")
        rng = np.random.default_rng([self.seed, _PATTERN_TEST_STREAM, pattern])
        shares = self._volume_shares[holders]
        banks, patterns = rng.choice(holders, row_count, p=shares / shares.sum()), np.full(row_count, pattern, np.int16)
        return self._encode_frauds(self._draw_records(rng, banks, patterns), patterns)

    def _encode_frauds(self, columns: Columns, patterns: NDArray[np.int16]) -> Dataset:
        return replace(encode_columns(self.schema, columns), labels=patterns >= 0, patterns=patterns)
