"""Fraud as Gaussian clusters in a few behavioural signals, with compromised merchants."""

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.schema import FeatureSchema
from volary.testbed.synthetic.base import PATTERN_COUNT, Columns, SyntheticGenerator, draw_zipf_ranks

_SIGNAL_COUNT = 15
_SIGNALS_PER_PATTERN = 4
_CLUSTER_DISTANCE = 1.7
_CLUSTER_DEVIATION = 0.55
_BANK_DEVIATION = 0.3
_MERCHANT_COUNT = 20_000
_MERCHANTS_PER_PATTERN = 8
_COMPROMISED_MERCHANT_SHARE = 0.35
_MERCHANT_CATEGORY_COUNT = 200
_COUNTRY_COUNT = 40
_CHANNEL_COUNT = 4
_SIGNAL_COLUMNS = tuple(f"signal_{index:02}" for index in range(_SIGNAL_COUNT))


class ClusterGenerator(SyntheticGenerator):
    """All fraud tends to larger amounts and one channel; the rest of the evidence is particular to a pattern."""

    schema = FeatureSchema(
        numeric_columns=("amount", *_SIGNAL_COLUMNS),
        categorical_columns=("channel", "country", "merchant", "merchant_category"),
    )

    def _draw_structure(self, rng: np.random.Generator) -> None:
        signs = rng.choice([-1, 1], (PATTERN_COUNT, _SIGNAL_COUNT)) * (np.arange(_SIGNAL_COUNT) < _SIGNALS_PER_PATTERN)
        self._centers = _CLUSTER_DISTANCE * rng.permuted(signs, axis=1)
        self._compromised_merchants = rng.integers(100, _MERCHANT_COUNT, (PATTERN_COUNT, _MERCHANTS_PER_PATTERN))
        self._merchant_categories = draw_zipf_ranks(rng, _MERCHANT_CATEGORY_COUNT, _MERCHANT_COUNT)
        self._bank_shifts = rng.normal(0, _BANK_DEVIATION, (self.bank_count, _SIGNAL_COUNT + 1)).astype(np.float32)
        self._home_countries = rng.integers(_COUNTRY_COUNT, size=self.bank_count)
        self._merchant_offsets = rng.integers(_MERCHANT_COUNT, size=self.bank_count)

    def _draw_features(
        self, rng: np.random.Generator, banks: NDArray[np.int64], patterns: NDArray[np.int16]
    ) -> Columns:
        row_count = len(banks)
        fraud_rows = np.flatnonzero(patterns >= 0)
        values = rng.standard_normal((row_count, _SIGNAL_COUNT + 1), np.float32)
        centers = self._centers[patterns[fraud_rows]]
        noise = values[fraud_rows, 1:]
        values[fraud_rows, 1:] = np.where(centers, centers + _CLUSTER_DEVIATION * noise, noise)
        values[fraud_rows, 0] += 0.7
        values += self._bank_shifts.take(banks, axis=0)

        local_offsets = self._merchant_offsets[banks] * (rng.random(row_count) < 0.3)
        merchants = (draw_zipf_ranks(rng, _MERCHANT_COUNT, row_count) + local_offsets) % _MERCHANT_COUNT
        rows = fraud_rows[rng.random(len(fraud_rows)) < _COMPROMISED_MERCHANT_SHARE]
        choices = rng.integers(_MERCHANTS_PER_PATTERN, size=len(rows))
        merchants[rows] = self._compromised_merchants[patterns[rows], choices]

        channels = draw_zipf_ranks(rng, _CHANNEL_COUNT, row_count)
        channels[fraud_rows[rng.random(len(fraud_rows)) < 0.4]] = _CHANNEL_COUNT - 1
        return {
            "amount": np.exp(3.5 + 1.2 * values[:, 0].astype(np.float64)).round(2),
            **dict(zip(_SIGNAL_COLUMNS, values.T[1:], strict=True)),
            "channel": channels,
            "country": (draw_zipf_ranks(rng, _COUNTRY_COUNT, row_count) + self._home_countries[banks]) % _COUNTRY_COUNT,
            "merchant": merchants,
            "merchant_category": self._merchant_categories[merchants],
        }
