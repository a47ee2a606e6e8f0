"""Honest banks whose records differ from all others. A filter must not mistake their updates for an attack."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from volary.fraud.input.dataset import Dataset
from volary.testbed.synthetic import SyntheticGenerator

CHANNEL_FRAUD_SHARE = 0.5
CHANNEL_LEGITIMATE_SHARE = 0.02
OWN_PATTERN_SHARE = 0.6
OWN_PATTERN = 99
"""Above the patterns of every generator."""
OWN_PATTERN_COLUMN_COUNT = 4
OWN_PATTERN_SHIFT = 2.5
"""In standard deviations of the bank's records."""

_CHANNEL_HASH = 0x5EED_C0DE
_REFERENCE_ROW_COUNT = 2000


@dataclass(frozen=True)
class UnusualBanks:
    risky_channel: int
    """One value of its last categorical column marks half of its frauds and 2% of its legitimate records."""
    own_pattern: int
    """Most of its frauds are legitimate records with four shifted columns."""

    @classmethod
    def select(cls, seed: int, candidates: Sequence[int]) -> "UnusualBanks":
        banks = np.random.default_rng([seed, 7]).permutation(candidates)
        return cls(int(banks[0]), int(banks[-1]))

    def generate_rows(
        self, generator: SyntheticGenerator, rng: np.random.Generator, bank: int, is_fraud: bool, row_count: int
    ) -> Dataset:
        rows = generator.generate_class_rows(rng, bank, is_fraud, row_count)
        if bank == self.own_pattern and is_fraud:
            is_own = rng.random(row_count) < OWN_PATTERN_SHARE
            legitimate = generator.generate_class_rows(rng, bank, False, row_count).select_rows(is_own)
            rows.numeric[is_own] = legitimate.numeric + _draw_pattern_shifts(generator, bank)
            rows.categorical[is_own], rows.patterns[is_own] = legitimate.categorical, OWN_PATTERN
        if bank == self.risky_channel and generator.schema.categorical_columns:
            share = CHANNEL_FRAUD_SHARE if is_fraud else CHANNEL_LEGITIMATE_SHARE
            rows.categorical[rng.random(row_count) < share, -1] = _CHANNEL_HASH
        return rows


def _draw_pattern_shifts(generator: SyntheticGenerator, bank: int) -> np.ndarray:
    """The shifted columns are among those with the fewest nulls."""
    rng = np.random.default_rng([generator.seed, 8])
    numeric = generator.generate_class_rows(rng, bank, False, _REFERENCE_ROW_COUNT).numeric
    candidates = np.argsort(np.isnan(numeric).mean(axis=0), kind="stable")[: 2 * OWN_PATTERN_COLUMN_COUNT]
    columns = rng.permutation(candidates)[:OWN_PATTERN_COLUMN_COUNT]
    shifts = np.zeros(numeric.shape[1], np.float32)
    shifts[columns] = OWN_PATTERN_SHIFT * rng.choice((-1, 1), len(columns)) * np.nanstd(numeric[:, columns], axis=0)
    return shifts
