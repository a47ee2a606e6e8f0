"""Card authorizations with the columns of an issuer's feature store. Frozen: see journal/realistic-benchmark.md."""

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.schema import FeatureSchema
from volary.testbed.synthetic.base import Columns, draw_zipf_ranks
from volary.testbed.synthetic.skewed import PATTERN_COUNT, SkewedGenerator, mask_categories

_MEASURES = {  # Median, and standard deviation of the logarithm.
    "amount": (38, 1.2),
    "mean_amount_30d": (55, 0.7),
    "max_amount_30d": (240, 0.9),
    "spend_24h": (70, 1.3),
    "available_credit": (2600, 1.1),
    "seconds_since_last_payment": (40_000, 1.6),
    "distance_from_home_km": (12, 1.5),
    "distance_from_last_payment_km": (5, 1.5),
    "tenure_days": (1100, 0.9),
    "days_since_profile_change": (200, 1.2),
    "merchant_age_days": (1500, 0.9),
    "merchant_chargeback_basis_points": (9, 1.0),
    "device_age_days": (150, 1.3),
    "email_age_days": (900, 1.1),
    "session_seconds": (190, 0.9),
    "shipping_distance_km": (6, 1.6),
}
_COUNTERS = {  # Likewise, of a Poisson rate.
    "payment_count_1h": (0.3, 1.0),
    "payment_count_24h": (2.5, 0.8),
    "payment_count_30d": (35, 0.8),
    "decline_count_24h": (0.15, 1.2),
    "distinct_merchant_count_7d": (6, 0.7),
    "merchant_visit_count": (2, 1.3),
    "cards_per_device": (0.8, 0.9),
    "login_failure_count": (0.2, 1.2),
}
_NUMERIC_COLUMNS = (*_MEASURES, *_COUNTERS)
_MEDIANS, _LOG_DEVIATIONS = np.array([*_MEASURES.values(), *_COUNTERS.values()]).T
_CARDINALITIES = {
    "merchant": 200_000,
    "merchant_category": 300,
    "merchant_country": 150,
    "device_model": 5000,
    "email_domain": 20_000,
    "network_operator": 3000,
}
_ONLINE_COLUMNS = (
    *("device_age_days", "email_age_days", "session_seconds", "shipping_distance_km"),
    *("cards_per_device", "login_failure_count", "device_model", "email_domain", "network_operator"),
)
"""Missing where the card is present."""

_FACTOR_COUNT = 6
_FACTOR_VARIANCE_SHARE = 0.5
_SEGMENT_COUNT = 16
_TACTIC_COUNT = 24
_COLUMNS_PER_TACTIC = 3
_TACTICS_PER_PATTERN = 3
_TACTIC_SHIFT_RANGE = (1.2, 2.2)
_INTENSITY_DEVIATION = 0.25
_BENIGN_TACTIC_SHARE = 0.25
_PREFERRED_CATEGORY_COUNT = 12
_MAX_PREFERENCE_RATE = 0.6
_LOCAL_CATEGORY_SHARE = 0.4
_ENTRY_MODES_PER_CHANNEL = 4
_PRODUCTS_PER_BANK = 6
_ABSENT_COLUMN_RATE = 0.06


class PaymentGenerator(SkewedGenerator):
    """A pattern combines 3 of 24 tactics, each of which shifts 3 correlated log-normal or Poisson columns.

    Patterns overlap because they share tactics, and a quarter of the legitimate records show one tactic. A pattern also
    prefers a channel and 12 values of each categorical column, all of which legitimate records use too. Banks differ in
    customer segments, scales, local categories, online share, absent columns and null rates.
    """

    schema = FeatureSchema(
        numeric_columns=_NUMERIC_COLUMNS, categorical_columns=(*_CARDINALITIES, "entry_mode", "card_product")
    )

    def _draw_structure(self, rng: np.random.Generator) -> None:
        bank_count, column_count = self.bank_count, len(_NUMERIC_COLUMNS)
        loadings = rng.standard_normal((_FACTOR_COUNT, column_count)) ** 3
        self._loadings = loadings * np.sqrt(_FACTOR_VARIANCE_SHARE) / np.linalg.norm(loadings, axis=0)
        self._segment_shifts = rng.normal(0, 0.35, (_SEGMENT_COUNT, column_count))
        self._tactic_shifts = np.zeros((_TACTIC_COUNT, column_count))
        for shifts in self._tactic_shifts:
            columns = rng.choice(column_count, _COLUMNS_PER_TACTIC, replace=False)
            shifts[columns] = rng.choice((-1, 1), len(columns)) * rng.uniform(*_TACTIC_SHIFT_RANGE, len(columns))
        tactics = rng.random((PATTERN_COUNT, _TACTIC_COUNT)).argsort(axis=1)[:, :_TACTICS_PER_PATTERN]
        self._pattern_shifts = self._tactic_shifts[tactics].sum(axis=1)
        squares = self._pattern_shifts**2
        online_evidence_shares = squares @ np.isin(_NUMERIC_COLUMNS, _ONLINE_COLUMNS) / squares.sum(axis=1)
        self._pattern_online_shares = np.where(online_evidence_shares > 0.15, 0.95, 0.15)
        self._preferred_categories = {
            name: 3
            + draw_zipf_ranks(rng, count - 3, PATTERN_COUNT * _PREFERRED_CATEGORY_COUNT).reshape(PATTERN_COUNT, -1)
            for name, count in _CARDINALITIES.items()
        }
        self._preference_rates = {name: rng.uniform(0, _MAX_PREFERENCE_RATE, PATTERN_COUNT) for name in _CARDINALITIES}
        category_count = _CARDINALITIES["merchant_category"]
        self._merchant_categories = draw_zipf_ranks(rng, category_count, _CARDINALITIES["merchant"])
        self._category_amount_shifts = rng.normal(0, 0.4, category_count)

        self._bank_segments = rng.integers(_SEGMENT_COUNT, size=(bank_count, 6))
        self._bank_shifts = rng.normal(0, 0.2, (bank_count, column_count))
        self._bank_online_shares = rng.uniform(0.3, 0.7, bank_count)
        self._bank_offsets = {name: rng.integers(count, size=bank_count) for name, count in _CARDINALITIES.items()}
        self._bank_null_rates = rng.beta(0.5, 15, (bank_count, column_count))
        self._bank_null_rates[rng.random((bank_count, column_count)) < _ABSENT_COLUMN_RATE] = 1
        self._bank_null_rates[:, _NUMERIC_COLUMNS.index("amount")] = 0

    def _draw_records(self, rng: np.random.Generator, banks: NDArray[np.int64], patterns: NDArray[np.int16]) -> Columns:
        row_count = len(banks)
        online_shares = np.where(patterns >= 0, self._pattern_online_shares[patterns], self._bank_online_shares[banks])
        is_card_present = rng.random(row_count) >= online_shares
        categories = self._draw_categories(rng, banks, patterns)
        entry_modes = draw_zipf_ranks(rng, _ENTRY_MODES_PER_CHANNEL, row_count)
        categories["entry_mode"] = entry_modes + _ENTRY_MODES_PER_CHANNEL * is_card_present
        categories["card_product"] = banks * _PRODUCTS_PER_BANK + draw_zipf_ranks(rng, _PRODUCTS_PER_BANK, row_count)

        levels = self._draw_levels(rng, banks, patterns)
        levels[:, _NUMERIC_COLUMNS.index("amount")] += self._category_amount_shifts[categories["merchant_category"]]
        values = _MEDIANS * np.exp(_LOG_DEVIATIONS * levels)
        values[:, len(_MEASURES) :] = rng.poisson(values[:, len(_MEASURES) :])
        values[rng.random(values.shape, np.float32) < self._bank_null_rates[banks]] = np.nan
        values[is_card_present[:, None] & np.isin(_NUMERIC_COLUMNS, _ONLINE_COLUMNS)] = np.nan
        columns: Columns = dict(zip(_NUMERIC_COLUMNS, values.round(2).T.copy(), strict=True))
        for name, keys in categories.items():
            columns[name] = mask_categories(keys, is_card_present) if name in _ONLINE_COLUMNS else keys
        return columns

    def _draw_levels(
        self, rng: np.random.Generator, banks: NDArray[np.int64], patterns: NDArray[np.int16]
    ) -> NDArray[np.float64]:
        """Return the standardized logarithm of each numeric column, indexed [row, column]."""
        row_count = len(banks)
        segments = self._bank_segments[banks, draw_zipf_ranks(rng, self._bank_segments.shape[1], row_count)]
        levels = rng.normal(0, np.sqrt(1 - _FACTOR_VARIANCE_SHARE), (row_count, len(_NUMERIC_COLUMNS)))
        levels += rng.standard_normal((row_count, _FACTOR_COUNT)) @ self._loadings
        levels += self._segment_shifts[segments] + self._bank_shifts[banks]
        intensities = rng.lognormal(0, _INTENSITY_DEVIATION, (row_count, 1))
        is_fraud = patterns >= 0
        levels[is_fraud] += intensities[is_fraud] * self._pattern_shifts[patterns[is_fraud]]
        rows = np.flatnonzero(~is_fraud & (rng.random(row_count) < _BENIGN_TACTIC_SHARE))
        levels[rows] += intensities[rows] * self._tactic_shifts[rng.integers(_TACTIC_COUNT, size=len(rows))]
        return levels

    def _draw_categories(
        self, rng: np.random.Generator, banks: NDArray[np.int64], patterns: NDArray[np.int16]
    ) -> dict[str, NDArray[np.int64]]:
        row_count, fraud_rows = len(banks), np.flatnonzero(patterns >= 0)
        categories: dict[str, NDArray[np.int64]] = {}
        for name, count in _CARDINALITIES.items():
            if name == "merchant_category":
                keys = self._merchant_categories[categories["merchant"]]
            else:
                offsets = self._bank_offsets[name][banks] * (rng.random(row_count) < _LOCAL_CATEGORY_SHARE)
                keys = (draw_zipf_ranks(rng, count, row_count) + offsets) % count
            rows = fraud_rows[rng.random(len(fraud_rows)) < self._preference_rates[name][patterns[fraud_rows]]]
            ranks = draw_zipf_ranks(rng, _PREFERRED_CATEGORY_COUNT, len(rows))
            keys[rows] = self._preferred_categories[name][patterns[rows], ranks]
            categories[name] = keys
        return categories
