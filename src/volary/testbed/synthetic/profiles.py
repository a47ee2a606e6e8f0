"""Fraud as deviations from a customer segment's profile, in ratios of a transaction to its account's history."""

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.schema import FeatureSchema, Scaling
from volary.testbed.synthetic.base import PATTERN_COUNT, Columns, SyntheticGenerator, draw_zipf_ranks

_RATIOS = (
    ("amount", "mean_amount", 40.0),
    ("daily_spend", "mean_daily_spend", 90.0),
    ("balance", "mean_balance", 900.0),
    ("home_distance", "mean_home_distance", 15.0),
    ("gap_minutes", "mean_gap_minutes", 400.0),
    ("checkout_seconds", "mean_checkout_seconds", 30.0),
    ("merchant_ticket", "mean_merchant_ticket", 50.0),
    ("merchant_volume", "mean_merchant_volume", 2000.0),
    ("weekly_cash", "mean_weekly_cash", 120.0),
)
"""(current column, history column, median). A ratio is current / history."""
_CURRENT_COLUMNS, _HISTORY_COLUMNS, _MEDIANS = zip(*_RATIOS, strict=True)
_RATIO_COUNT = len(_RATIOS)
_SEGMENT_COUNT = 9
_CHANNEL_COUNT = 5
_WEEKDAY_COUNT = 7
_TERMINAL_COUNT = 3000
_CURRENCY_COUNT = 11
_HOURS_PER_DAY = 24

_MECHANISM_COUNT = 4
_RATIOS_PER_EVENT = 3
_BENIGN_EVENT_COUNT = 10
_BENIGN_EVENT_SHARE = 0.1
_EVENT_MAGNITUDE = 1.4
_NOISE_SCALE = 0.2
_UNDETECTABLE_SHARE = 0.04
_UNREPORTED_FRAUD_SHARE = 0.0007
_MISSING_HISTORY_RATE_RANGE = (0.005, 0.04)
_SPARSE_COLUMN_MISSING_RATE = 0.3


class ProfileGenerator(SyntheticGenerator):
    """A normal ratio depends on the segment, the hour and the bank. An event multiplies _RATIOS_PER_EVENT ratios.

    Events are the fraud patterns, followed by benign events of legitimate records. An event's direction varies by
    record (see `_draw_event_angles`), so its mean effect on a column is small. Labels are noisy in both directions.
    """

    schema = FeatureSchema(
        numeric_columns=(*_CURRENT_COLUMNS, *_HISTORY_COLUMNS, "hour"),
        categorical_columns=("segment", "channel", "weekday", "terminal", "currency"),
        scaling={"hour": Scaling(offset=12.0, unit=4.0)},
    )

    def _draw_structure(self, rng: np.random.Generator) -> None:
        segment_shape, bank_shape = (_SEGMENT_COUNT, _RATIO_COUNT), (self.bank_count, _RATIO_COUNT)
        self._segment_levels = rng.normal(0, 0.35, segment_shape)
        self._segment_log_ratios = rng.normal(0, 0.25, segment_shape)
        self._segment_peak_angles = rng.vonmises(-2.4, 1.5, _SEGMENT_COUNT)
        self._segment_channels = rng.integers(_CHANNEL_COUNT, size=_SEGMENT_COUNT)
        self._daily_phases = rng.uniform(0, 2 * np.pi, _RATIO_COUNT)

        event_count = PATTERN_COUNT + _BENIGN_EVENT_COUNT
        ratio_orders = rng.permuted(np.tile(np.arange(_RATIO_COUNT), (event_count, 1)), axis=1)
        self._event_ratios = ratio_orders[:, :_RATIOS_PER_EVENT]
        self._event_signs = rng.choice([-1, 1], self._event_ratios.shape)
        self._event_mechanisms = rng.permutation(event_count) % _MECHANISM_COUNT
        self._event_phases = rng.uniform(0, 2 * np.pi, event_count)
        self._segment_angles = rng.uniform(0, 2 * np.pi, (event_count, _SEGMENT_COUNT))
        self._channel_angles = rng.uniform(0, 2 * np.pi, (event_count, _CHANNEL_COUNT))

        self._bank_segment_shares = rng.dirichlet([0.8] * _SEGMENT_COUNT, self.bank_count)
        self._bank_currencies = draw_zipf_ranks(rng, _CURRENCY_COUNT, self.bank_count)
        self._bank_levels = rng.normal(0, 0.25, bank_shape)
        self._bank_log_ratios = rng.normal(0, 0.07, bank_shape)
        self._bank_terminal_offsets = rng.integers(_TERMINAL_COUNT, size=self.bank_count)
        self._bank_missing_rates = np.repeat(
            rng.uniform(*_MISSING_HISTORY_RATE_RANGE, (self.bank_count, 1)), _RATIO_COUNT, axis=1
        )
        sparse_columns = rng.integers(_RATIO_COUNT, size=self.bank_count)
        self._bank_missing_rates[np.arange(self.bank_count), sparse_columns] = _SPARSE_COLUMN_MISSING_RATE

    def _draw_features(
        self, rng: np.random.Generator, banks: NDArray[np.int64], patterns: NDArray[np.int16]
    ) -> Columns:
        row_count, shape = len(banks), (len(banks), _RATIO_COUNT)
        cumulative_shares = self._bank_segment_shares.cumsum(axis=1)[banks, :-1]
        segments = (cumulative_shares < rng.random((row_count, 1))).sum(axis=1)
        channels = (draw_zipf_ranks(rng, _CHANNEL_COUNT, row_count) + self._segment_channels[segments]) % _CHANNEL_COUNT
        hour_angles = rng.vonmises(self._segment_peak_angles[segments], 1.2) % (2 * np.pi)

        log_ratios = self._segment_log_ratios[segments] + self._bank_log_ratios[banks]
        log_ratios += 0.15 * np.cos(hour_angles[:, None] + self._daily_phases) + rng.laplace(0, _NOISE_SCALE, shape)
        rows, events = self._draw_events(rng, banks, patterns)
        angles = self._draw_event_angles(rng, events, segments[rows], channels[rows], hour_angles[rows])
        directions = np.stack([np.sqrt(2) * np.cos(angles), np.sqrt(2) * np.sin(angles), np.ones(len(rows))], axis=1)
        magnitudes = _EVENT_MAGNITUDE * rng.lognormal(0, 0.2, (len(rows), 1))
        log_ratios[rows[:, None], self._event_ratios[events]] += magnitudes * directions * self._event_signs[events]

        account_levels = rng.normal(0, 0.4, (row_count, 1)) + rng.normal(0, 0.4, shape)
        history = np.array(_MEDIANS) * np.exp(
            self._segment_levels[segments] + self._bank_levels[banks] + account_levels
        )
        current = history * np.exp(log_ratios)
        history[rng.random(shape) < self._bank_missing_rates[banks]] = np.nan
        terminals = draw_zipf_ranks(rng, _TERMINAL_COUNT, row_count) + self._bank_terminal_offsets[banks]
        return {
            **dict(zip(_CURRENT_COLUMNS, current.round(2).T, strict=True)),
            **dict(zip(_HISTORY_COLUMNS, history.round(2).T, strict=True)),
            "hour": (hour_angles * _HOURS_PER_DAY / (2 * np.pi)).round(2) % _HOURS_PER_DAY,
            "segment": segments,
            "channel": channels,
            "weekday": rng.integers(_WEEKDAY_COUNT, size=row_count),
            "terminal": terminals % _TERMINAL_COUNT,
            "currency": self._bank_currencies[banks],
        }

    def _draw_events(
        self, rng: np.random.Generator, banks: NDArray[np.int64], patterns: NDArray[np.int16]
    ) -> tuple[NDArray[np.intp], NDArray[np.int64]]:
        """Return the indices of the rows that have an event, and those events. Unreported fraud is labelled 0."""
        draws = rng.random(len(banks))
        events = PATTERN_COUNT + draw_zipf_ranks(rng, _BENIGN_EVENT_COUNT, len(banks))
        is_fraud = patterns >= 0
        events[is_fraud] = patterns[is_fraud]
        unreported_rows = np.flatnonzero(~is_fraud & (draws < _UNREPORTED_FRAUD_SHARE))
        events[unreported_rows] = self._draw_unreported_patterns(rng, banks[unreported_rows])
        rows = np.flatnonzero(np.where(is_fraud, draws >= _UNDETECTABLE_SHARE, draws < _BENIGN_EVENT_SHARE))
        return rows, events[rows]

    def _draw_event_angles(
        self,
        rng: np.random.Generator,
        events: NDArray[np.int64],
        segments: NDArray[np.int64],
        channels: NDArray[np.int64],
        hour_angles: NDArray[np.float64],
    ) -> NDArray[np.float64]:
        """Return each event's direction in the plane of its first two log ratios.

        By mechanism, the angle depends on the segment, the channel, the hour or a random sign common to both ratios.
        """
        angles_by_mechanism = (
            self._segment_angles[events, segments],
            self._channel_angles[events, channels],
            self._event_phases[events] + hour_angles,
            np.pi / 4 + np.pi * rng.integers(2, size=len(events)),
        )
        angles: NDArray[np.float64] = np.choose(self._event_mechanisms[events], angles_by_mechanism)
        return angles
