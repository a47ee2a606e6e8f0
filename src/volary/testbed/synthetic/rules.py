"""Fraud as conjunctions of thresholds and categories over correlated, heavy-tailed features."""

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.schema import FeatureSchema
from volary.testbed.synthetic.base import PATTERN_COUNT, Columns, SyntheticGenerator, draw_zipf_ranks

_MEASURE_COLUMNS = ("amount", "distance", "account_age", "seconds_since_last", "balance", "daily_total")
_COUNT_COLUMNS = ("hourly_count", "weekly_count", "decline_count", "merchant_count")
_CATEGORY_COUNTS = {"card_type": 6, "entry_mode": 8, "hour": 24, "region": 60, "sector": 120, "device": 50_000}
_NUMERIC_COUNT = len(_MEASURE_COLUMNS) + len(_COUNT_COLUMNS)
_FACTOR_COUNT = 3
_THRESHOLDS_PER_PATTERN = 3
_THRESHOLD = 1.25
_CATEGORIES_PER_PATTERN = 2
_DEVICES_PER_PATTERN = 30
_KNOWN_DEVICE_SHARE = 0.2
_UNDETECTABLE_SHARE = 0.06
_LOOKALIKE_SHARE = 0.002


class RuleGenerator(SyntheticGenerator):
    """No evidence is common to all fraud, and patterns use the same features in opposite directions.

    Banks differ in scale and in their frequent categories. Labels are noisy in both directions: some frauds look
    legitimate, and at each bank one pattern also matches legitimate records.
    """

    schema = FeatureSchema(
        numeric_columns=(*_MEASURE_COLUMNS, *_COUNT_COLUMNS), categorical_columns=tuple(_CATEGORY_COUNTS)
    )

    def _draw_structure(self, rng: np.random.Generator) -> None:
        self._loadings = rng.normal(0, 0.3, (_FACTOR_COUNT, _NUMERIC_COUNT))
        signs = rng.choice([-1, 1], (PATTERN_COUNT, _NUMERIC_COUNT))
        self._directions = rng.permuted(signs * (np.arange(_NUMERIC_COUNT) < _THRESHOLDS_PER_PATTERN), axis=1)
        category_counts = np.array(list(_CATEGORY_COUNTS.values()))
        is_fixed = np.tile(np.arange(len(category_counts) - 1) < _CATEGORIES_PER_PATTERN, (PATTERN_COUNT, 1))
        self._is_fixed = rng.permuted(is_fixed, axis=1)
        self._fixed_categories = rng.integers(category_counts[:-1], size=is_fixed.shape)
        self._devices = rng.integers(category_counts[-1], size=(PATTERN_COUNT, _DEVICES_PER_PATTERN))
        self._bank_scales = rng.lognormal(0, 0.25, (self.bank_count, _NUMERIC_COUNT))
        self._category_offsets = rng.integers(category_counts, size=(self.bank_count, len(category_counts)))
        self._lookalike_patterns = rng.integers(PATTERN_COUNT, size=self.bank_count)

    def _draw_features(
        self, rng: np.random.Generator, banks: NDArray[np.int64], patterns: NDArray[np.int16]
    ) -> Columns:
        row_count = len(banks)
        latent = rng.standard_normal((row_count, _FACTOR_COUNT)) @ self._loadings
        latent += 0.7 * rng.standard_t(6, (row_count, _NUMERIC_COUNT))
        categories = np.stack([draw_zipf_ranks(rng, count, row_count) for count in _CATEGORY_COUNTS.values()], axis=1)
        categories = (categories + self._category_offsets[banks]) % list(_CATEGORY_COUNTS.values())

        draws = rng.random(row_count)
        rows = np.flatnonzero(np.where(patterns >= 0, draws >= _UNDETECTABLE_SHARE, draws < _LOOKALIKE_SHARE))
        shown = np.where(patterns[rows] >= 0, patterns[rows], self._lookalike_patterns[banks[rows]])
        directions = self._directions[shown]
        excess = _THRESHOLD + rng.exponential(0.4, directions.shape)
        latent[rows] = np.where(directions, directions * excess, latent[rows])
        categories[rows, :-1] = np.where(self._is_fixed[shown], self._fixed_categories[shown], categories[rows, :-1])
        devices = self._devices[shown, rng.integers(_DEVICES_PER_PATTERN, size=len(rows))]
        categories[rows, -1] = np.where(rng.random(len(rows)) < _KNOWN_DEVICE_SHARE, devices, categories[rows, -1])

        values = np.exp(0.8 * latent.clip(-8, 8)) * self._bank_scales[banks]
        measures, counts = np.hsplit(values, [len(_MEASURE_COLUMNS)])
        return {
            **dict(zip(_MEASURE_COLUMNS, (20 * measures).round(2).T, strict=True)),
            **dict(zip(_COUNT_COLUMNS, np.floor(5 * counts).T, strict=True)),
            **dict(zip(_CATEGORY_COUNTS, categories.T, strict=True)),
        }
