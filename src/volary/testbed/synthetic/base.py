"""What the synthetic generators share: which bank holds which fraud pattern, record counts and seeding."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import replace
from typing import Any, ClassVar, TypeAlias

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import NO_PATTERN, Dataset, encode_columns
from volary.fraud.input.schema import FeatureSchema
from volary.protocol.errors import InputError

Columns: TypeAlias = dict[str, NDArray[Any]]

DEFAULT_MEAN_RECORD_COUNT = 40_000
COMMON_PATTERN_COUNT = 12
RARE_PATTERN_COUNT = 2
PATTERN_COUNT = COMMON_PATTERN_COUNT + RARE_PATTERN_COUNT
PATTERNS_PER_BANK = 3
FRAUD_RATE_RANGE = (0.01, 0.025)

_RARE_PATTERN_SHARE = 0.4
_RECORD_COUNT_DEVIATION = 0.8
_STRUCTURE_STREAM, _TRAINER_STREAM, _TEST_STREAM = range(3)


def draw_zipf_ranks(rng: np.random.Generator, rank_count: int, row_count: int) -> NDArray[np.int64]:
    """Return ranks in [0, `rank_count`) with probability close to 1 / (rank + 1.5), up to a constant."""
    return ((rank_count + 1) ** rng.random(row_count)).astype(np.int64) - 1


class SyntheticGenerator(ABC):
    """Non-IID records. Each trainer's records depend only on the constructor's arguments and the trainer's indices.

    A bank holds PATTERNS_PER_BANK common patterns in its own proportions. Each rare pattern occurs at a few of the
    `slow_banks` (by default the last banks) and nowhere else.
    """

    schema: ClassVar[FeatureSchema]
    common_patterns = tuple(range(COMMON_PATTERN_COUNT))
    rare_patterns = tuple(range(COMMON_PATTERN_COUNT, PATTERN_COUNT))

    def __init__(self, seed: int, bank_count: int, slow_banks: Sequence[int], mean_record_count: int) -> None:
        if seed < 0 or bank_count < 1 or mean_record_count < 1:
            raise InputError(
                f"expected seed >= 0, bank_count >= 1 and mean_record_count >= 1;"
                f" got {seed}, {bank_count} and {mean_record_count}"
            )
        self.seed = seed
        self.bank_count = bank_count
        self.mean_record_count = mean_record_count
        rng = np.random.default_rng([seed, _STRUCTURE_STREAM])
        self._draw_structure(rng)
        self._fraud_rates, self._pattern_shares = self._draw_banks(rng, slow_banks)

    @abstractmethod
    def _draw_structure(self, rng: np.random.Generator) -> None:
        """Draw the parameters of the patterns and the banks."""

    @abstractmethod
    def _draw_features(
        self, rng: np.random.Generator, banks: NDArray[np.int64], patterns: NDArray[np.int16]
    ) -> Columns:
        """Return the schema's feature columns for records of `banks` with `patterns`."""

    def _draw_banks(
        self, rng: np.random.Generator, slow_banks: Sequence[int]
    ) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return each bank's fraud rate, and each pattern's share of its frauds, indexed [bank, pattern]."""
        return rng.uniform(*FRAUD_RATE_RANGE, self.bank_count), self._draw_pattern_shares(rng, slow_banks)

    def _draw_pattern_shares(self, rng: np.random.Generator, slow_banks: Sequence[int]) -> NDArray[np.float64]:
        """Common patterns are dealt from successive permutations, so each has nearly the same number of holders."""
        slot_count = self.bank_count * PATTERNS_PER_BANK
        permutations = [rng.permutation(COMMON_PATTERN_COUNT) for _ in range(0, slot_count, COMMON_PATTERN_COUNT)]
        held_patterns = np.concatenate(permutations)[:slot_count].reshape(self.bank_count, PATTERNS_PER_BANK)
        shares = np.zeros((self.bank_count, PATTERN_COUNT))
        np.put_along_axis(shares, held_patterns, rng.dirichlet([4] * PATTERNS_PER_BANK, self.bank_count), axis=1)
        holder_count = min(4, max(2, self.bank_count // 12))
        candidates = rng.permutation(list(slow_banks) or range(self.bank_count)[-RARE_PATTERN_COUNT * holder_count :])
        for index, pattern in enumerate(self.rare_patterns):
            holders = np.roll(candidates, -index * holder_count)[:holder_count]
            shares[holders, pattern] = _RARE_PATTERN_SHARE / (1 - _RARE_PATTERN_SHARE)
        normalized: NDArray[np.float64] = shares / shares.sum(axis=1, keepdims=True)
        return normalized

    def _draw_unreported_patterns(self, rng: np.random.Generator, banks: NDArray[np.int64]) -> list[int]:
        """Return one pattern per element of `banks`, in that bank's proportions, for fraud that is labelled 0."""
        return [rng.choice(len(shares), p=shares) for shares in self._pattern_shares[banks]]

    def get_pattern_holders(self, pattern: int) -> list[int]:
        """Return the indices of the banks at which `pattern` occurs."""
        return [int(bank) for bank in np.flatnonzero(self._pattern_shares[:, pattern])]

    def get_fraud_rate(self, bank_index: int) -> float:
        return float(self._fraud_rates[bank_index])

    def draw_size_factor(self, bank_index: int, trainer_index: int) -> float:
        """Return the trainer's record count divided by `mean_record_count`."""
        rng = np.random.default_rng([self.seed, _TRAINER_STREAM, bank_index, trainer_index])
        return self._draw_size_factor(rng, bank_index, trainer_index)

    def generate_class_rows(self, rng: np.random.Generator, bank_index: int, is_fraud: bool, row_count: int) -> Dataset:
        """Return `row_count` (at least 1) new records of the bank that have the label `is_fraud`."""
        patterns, shares = np.full(row_count, NO_PATTERN, np.int16), self._pattern_shares[bank_index]
        if is_fraud:
            patterns[:] = rng.choice(len(shares), row_count, p=shares)
        columns = self._draw_features(rng, np.full(row_count, bank_index), patterns)
        return replace(encode_columns(self.schema, columns), labels=patterns >= 0, patterns=patterns)

    def generate_trainer_columns(self, bank_index: int, trainer_index: int) -> tuple[Columns, NDArray[np.int16]]:
        """Return one trainer's raw columns with the label, and its patterns."""
        rng = np.random.default_rng([self.seed, _TRAINER_STREAM, bank_index, trainer_index])
        factor = self._draw_size_factor(rng, bank_index, trainer_index)
        return self._generate_columns(rng, np.full(max(1, round(self.mean_record_count * factor)), bank_index))

    def _draw_size_factor(self, rng: np.random.Generator, bank_index: int, trainer_index: int) -> float:
        """Return the trainer's record count divided by `mean_record_count`."""
        return float(np.clip(rng.lognormal(-(_RECORD_COUNT_DEVIATION**2) / 2, _RECORD_COUNT_DEVIATION), 0.125, 5))

    def generate_test_columns(self, row_count: int) -> tuple[Columns, NDArray[np.int16]]:
        """Like `generate_trainer_columns`, for new records of the banks that `get_test_banks` returns."""
        return self._generate_columns(*self._draw_test_banks(row_count))

    def get_test_banks(self, row_count: int) -> NDArray[np.int64]:
        """Return the bank index of each of the `row_count` test records."""
        return self._draw_test_banks(row_count)[1]

    def _draw_test_banks(self, row_count: int) -> tuple[np.random.Generator, NDArray[np.int64]]:
        rng = np.random.default_rng([self.seed, _TEST_STREAM])
        return rng, rng.integers(self.bank_count, size=row_count)

    def generate_trainer_data(self, bank_index: int, trainer_index: int) -> Dataset:
        columns, patterns = self.generate_trainer_columns(bank_index, trainer_index)
        return replace(encode_columns(self.schema, columns), patterns=patterns)

    def generate_test_data(self, row_count: int = 100_000) -> Dataset:
        columns, patterns = self.generate_test_columns(row_count)
        return replace(encode_columns(self.schema, columns), patterns=patterns)

    def _generate_columns(
        self, rng: np.random.Generator, banks: NDArray[np.int64]
    ) -> tuple[Columns, NDArray[np.int16]]:
        labels = rng.random(len(banks)) < self._fraud_rates[banks]
        cumulative_shares = self._pattern_shares[banks[labels]].cumsum(axis=1)
        draws = rng.random((len(cumulative_shares), 1)) * cumulative_shares[:, -1:]
        patterns = np.full(len(banks), NO_PATTERN, np.int16)
        patterns[labels] = (cumulative_shares > draws).argmax(axis=1)
        return {**self._draw_features(rng, banks, patterns), self.schema.label_column: labels}, patterns
