"""Fraud as a regime switch in a Markov chain of a card's transactions, observed through aggregates of the sequence."""

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.schema import FeatureSchema
from volary.testbed.synthetic.base import PATTERN_COUNT, Columns, SyntheticGenerator, draw_zipf_ranks

_STEP_COUNT = 7
_SECTOR_COUNT = 26
_ACQUIRER_COUNT = 700
_LEGITIMATE_REGIME_COUNT = 20
_SECTORS_PER_PATTERN = 4
_SUCCESSOR_COUNT = 3
_RANDOM_TRANSITION_RATE = 0.15
_REGIME_DEVIATIONS = (1.2, 0.4)  # Of the fraud patterns and of the legitimate regimes.
_STEP_DEVIATION = 0.6
_MIN_FRAUD_STEP_COUNT = 3
_FALSE_DISPUTE_SHARE_RANGE = (0.01, 0.09)
_UNREPORTED_FRAUD_SHARE = 0.0005
_MEDIANS = {"amount": 35.0, "gap_minutes": 180.0, "hop_km": 8.0}
_AGGREGATES = ("last", "recent_mean", "min", "max")
_AGGREGATE_COLUMNS = tuple(f"{aggregate}_{name}" for aggregate in _AGGREGATES for name in _MEDIANS)


class JourneyGenerator(SyntheticGenerator):
    """A record is the last of _STEP_COUNT transactions. A regime sets sector transitions, emissions and declines.

    Regimes are the fraud patterns, followed by the legitimate ones. A pattern replaces the card's regime from a random
    step on. Banks differ in their regimes, price levels, decline rates, acquirers and shares of false disputes.
    """

    schema = FeatureSchema(
        numeric_columns=(*_AGGREGATE_COLUMNS, "decline_count", "sector_change_count"),
        categorical_columns=("sector", "previous_sector", "acquirer"),
    )

    def _draw_structure(self, rng: np.random.Generator) -> None:
        regime_counts = (PATTERN_COUNT, _LEGITIMATE_REGIME_COUNT)
        regime_count = sum(regime_counts)
        self._successors = rng.integers(_SECTOR_COUNT, size=(regime_count, _SECTOR_COUNT, _SUCCESSOR_COUNT))
        for successors in self._successors[:PATTERN_COUNT]:
            successors[:] = rng.choice(rng.choice(_SECTOR_COUNT, _SECTORS_PER_PATTERN, replace=False), successors.shape)
        deviations = np.repeat(_REGIME_DEVIATIONS, regime_counts)[:, None]
        self._regime_levels = deviations * rng.standard_normal((regime_count, len(_MEDIANS)))
        self._regime_trends = 0.25 * deviations * rng.standard_normal((regime_count, len(_MEDIANS)))
        self._decline_rates = rng.beta(1, np.repeat((4, 30), regime_counts))
        self._sector_levels = rng.normal(0, 0.4, (_SECTOR_COUNT, len(_MEDIANS)))
        self._bank_regimes = PATTERN_COUNT + rng.integers(_LEGITIMATE_REGIME_COUNT, size=(self.bank_count, 8))
        self._bank_levels = rng.normal(0, 0.2, (self.bank_count, len(_MEDIANS)))
        self._bank_decline_factors = rng.lognormal(0, 0.3, self.bank_count)
        self._bank_acquirer_offsets = rng.integers(_ACQUIRER_COUNT, size=self.bank_count)
        self._false_dispute_shares = rng.uniform(*_FALSE_DISPUTE_SHARE_RANGE, self.bank_count)

    def _draw_features(
        self, rng: np.random.Generator, banks: NDArray[np.int64], patterns: NDArray[np.int16]
    ) -> Columns:
        row_count, shape = len(banks), (_STEP_COUNT, len(banks))
        active_patterns = np.where(rng.random(row_count) < self._false_dispute_shares[banks], -1, patterns)
        unreported_rows = np.flatnonzero((patterns < 0) & (rng.random(row_count) < _UNREPORTED_FRAUD_SHARE))
        active_patterns[unreported_rows] = self._draw_unreported_patterns(rng, banks[unreported_rows])
        card_regimes = self._bank_regimes[banks, draw_zipf_ranks(rng, self._bank_regimes.shape[1], row_count)]
        switch_steps = rng.integers(_STEP_COUNT - _MIN_FRAUD_STEP_COUNT + 1, size=row_count) * (active_patterns >= 0)
        elapsed_steps = np.arange(_STEP_COUNT)[:, None] - switch_steps
        regimes = np.where((active_patterns >= 0) & (elapsed_steps >= 0), active_patterns, card_regimes)

        sectors = rng.integers(_SECTOR_COUNT, size=shape)
        for step in range(1, _STEP_COUNT):
            ranks = draw_zipf_ranks(rng, _SUCCESSOR_COUNT, row_count)
            successors = self._successors[regimes[step], sectors[step - 1], ranks]
            sectors[step] = np.where(rng.random(row_count) < _RANDOM_TRANSITION_RATE, sectors[step], successors)

        levels = self._regime_levels[regimes] + self._regime_trends[regimes] * elapsed_steps.clip(0)[..., None]
        levels += self._sector_levels[sectors] + self._bank_levels[banks]
        values = np.array(list(_MEDIANS.values())) * np.exp(rng.normal(levels, _STEP_DEVIATION))
        aggregates = np.hstack([values[-1], values[-_MIN_FRAUD_STEP_COUNT:].mean(0), values.min(0), values.max(0)])
        is_declined = rng.random(shape) < self._decline_rates[regimes] * self._bank_decline_factors[banks]
        acquirers = draw_zipf_ranks(rng, _ACQUIRER_COUNT, row_count) + self._bank_acquirer_offsets[banks]
        return {
            **dict(zip(_AGGREGATE_COLUMNS, aggregates.round(2).T, strict=True)),
            "decline_count": is_declined[:-1].sum(axis=0, dtype=np.float64),
            "sector_change_count": (sectors[1:] != sectors[:-1]).sum(axis=0, dtype=np.float64),
            "sector": sectors[-1],
            "previous_sector": sectors[-2],
            "acquirer": acquirers % _ACQUIRER_COUNT,
        }
