"""HELD OUT: whoever tunes the learning must not read this module or run it until the defaults are fixed.

Fraud arises by selection. Every record is one deterministic function of independent uniform variables, which select a
persistent account, a terminal, a software build and a token requestor, and set the account's state. Columns are raw
levels in the bank's currency, tied by accounting identities, so much of the evidence is in ratios. A fraud starts as a
legitimate record, and an evolutionary search over its variables raises the payoff of its pattern: a saturating sum of
threshold conditions in two variants, plus an affinity to hidden traits of the categories. Each bank declines records
above two limits of its own, so one pattern has a different distribution at each bank. Nulls depend on the values and
on the bank's vendors.

Frozen: see journal/realistic-benchmark.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.schema import FeatureSchema
from volary.testbed.synthetic.base import Columns, draw_zipf_ranks
from volary.testbed.synthetic.skewed import PATTERN_COUNT, SkewedGenerator, mask_categories

_VENDOR_COLUMNS = ("bureau_score", "bureau_inquiry_count", "network_risk_score", "sim_age_days", "app_idle_hours")
_NUMERIC_COLUMNS = (
    *("billing_amount", "credit_limit", "balance", "last_repayment", "cash_advance_total", "weekly_spend"),
    *("typical_amount", "terminal_mean_amount", "terminal_daily_count", "months_on_book", "days_since_reissue"),
    *("idle_minutes", "travel_km", "local_hour", "authorization_count", "reversal_count", "foreign_percent"),
    *_VENDOR_COLUMNS,
)
_ENTITY_COUNTS = {"account": 100_000, "terminal": 80_000, "software_build": 2500, "token_requestor": 400}
_TERMINAL_ATTRIBUTE_COUNTS = {"sector": 120, "acquirer": 900, "postal_area": 12_000}
_TRAIT_COLUMNS = ("sector", "acquirer", "software_build", "token_requestor")
_TRAIT_COUNT = 4
_STATE_COUNT = 17
_VARIABLE_COUNT = len(_ENTITY_COUNTS) + _STATE_COUNT
_VARIANT_COUNT = 2
_SHARED_CONDITION_COUNT = 5
_VARIANT_CONDITION_COUNT = 2
_CONDITION_TAIL_RANGE = (0.01, 0.06)
_USUAL_DIRECTION_RATE = 0.75
_CONDITION_SLOPE = 1.0
_CONDITION_PAYOFF = 4.0
_AFFINITY_PAYOFF = 1.0
_LIMITS_PER_BANK = 2
_DECLINE_PENALTY = 2.0
_SEARCH_ROUND_COUNT = 16
_CANDIDATE_COUNT = 16
_MUTATION_RATE = 0.15
_REFERENCE_ROW_COUNT = 20_000


class _Records(NamedTuple):
    columns: Columns
    signals: NDArray[np.float64]
    """The quantities that payoffs and limits depend on, indexed [row, signal]."""


class IssuerGenerator(SkewedGenerator):
    """Held out: the module's docstring describes it."""

    schema = FeatureSchema(
        numeric_columns=_NUMERIC_COLUMNS, categorical_columns=("terminal", "postal_area", *_TRAIT_COLUMNS, "currency")
    )

    def _draw_structure(self, rng: np.random.Generator) -> None:
        population_rng, bank_rng, pattern_rng = rng.spawn(3)
        self._draw_population(population_rng)
        self._bank_currencies = bank_rng.choice(4, self.bank_count, p=(0.6, 0.2, 0.1, 0.1))
        self._bank_exchange_rates = np.array([1, 0.85, 4.3, 11])[self._bank_currencies]
        self._bank_state_shifts = bank_rng.normal(0, 0.2, (self.bank_count, _STATE_COUNT))
        self._bank_offsets = bank_rng.integers(_ENTITY_COUNTS["terminal"], size=self.bank_count)
        self._bank_null_rates = bank_rng.choice(
            (0.01, 0.15, 1), (self.bank_count, len(_VENDOR_COLUMNS)), p=(0.55, 0.3, 0.15)
        )
        banks = bank_rng.integers(self.bank_count, size=_REFERENCE_ROW_COUNT)
        signals = self._compute_records(bank_rng.random((len(banks), _VARIABLE_COUNT)), banks).signals
        self._limited_signals = bank_rng.integers(signals.shape[1], size=(self.bank_count, _LIMITS_PER_BANK))
        self._limits = np.quantile(signals, 0.97, axis=0)
        self._draw_payoffs(pattern_rng, signals)

    def _draw_population(self, rng: np.random.Generator) -> None:
        account_count, terminal_count = _ENTITY_COUNTS["account"], _ENTITY_COUNTS["terminal"]
        self._incomes = rng.lognormal(0, 0.6, account_count)
        self._credit_limits = 250 * np.ceil(16 * self._incomes * rng.lognormal(0, 0.5, account_count))
        self._months_on_book = np.ceil(60 * rng.weibull(1.1, account_count))
        self._terminal_attributes = {
            name: draw_zipf_ranks(rng, count, terminal_count) for name, count in _TERMINAL_ATTRIBUTE_COUNTS.items()
        }
        sector_amounts = rng.lognormal(3.4, 0.7, _TERMINAL_ATTRIBUTE_COUNTS["sector"])
        self._terminal_amounts = sector_amounts[self._terminal_attributes["sector"]]
        self._terminal_amounts *= rng.lognormal(0, 0.4, terminal_count)
        counts = _ENTITY_COUNTS | _TERMINAL_ATTRIBUTE_COUNTS
        self._traits = {name: rng.standard_normal((counts[name], _TRAIT_COUNT)) for name in _TRAIT_COLUMNS}

    def _draw_payoffs(self, rng: np.random.Generator, signals: NDArray[np.float64]) -> None:
        """Conditions are indexed [pattern, variant, condition]. Thresholds are quantiles of legitimate `signals`."""
        row_count, signal_count = signals.shape
        own_indices = _SHARED_CONDITION_COUNT + np.arange(_VARIANT_COUNT * _VARIANT_CONDITION_COUNT)
        indices = [[*range(_SHARED_CONDITION_COUNT), *own] for own in np.split(own_indices, _VARIANT_COUNT)]
        shape = (PATTERN_COUNT, signal_count)
        self._condition_signals = rng.random(shape).argsort(axis=1)[:, indices]
        directions = rng.choice((-1, 1), signal_count)[self._condition_signals]
        directions *= np.where(rng.random(shape) < _USUAL_DIRECTION_RATE, 1, -1)[:, indices]
        tail_counts = (rng.uniform(*_CONDITION_TAIL_RANGE, shape)[:, indices] * row_count).astype(int)
        self._thresholds = np.sort(signals, axis=0)[-directions * tail_counts, self._condition_signals]
        self._slopes = _CONDITION_SLOPE * directions / signals.std(axis=0)[self._condition_signals]
        affinities = rng.standard_normal((PATTERN_COUNT, _TRAIT_COUNT))
        self._affinities = _AFFINITY_PAYOFF * affinities / np.linalg.norm(affinities, axis=1, keepdims=True)

    def _draw_records(self, rng: np.random.Generator, banks: NDArray[np.int64], patterns: NDArray[np.int16]) -> Columns:
        variables = rng.random((len(banks), _VARIABLE_COUNT))
        if len(rows := np.flatnonzero(patterns >= 0)):
            variables[rows] = self._search_variables(rng, variables[rows], banks[rows], patterns[rows])
        columns = self._compute_records(variables, banks).columns
        for name in _NUMERIC_COLUMNS:
            columns[name] = columns[name].round(2)
        for name, null_rates in zip(_VENDOR_COLUMNS, self._bank_null_rates.T, strict=True):
            columns[name][rng.random(len(banks)) < null_rates[banks]] = np.nan
        for name in ("last_repayment", "typical_amount"):
            columns[name][columns["months_on_book"] <= 3] = np.nan
        columns["travel_km"][columns["idle_minutes"] > 7 * 24 * 60] = np.nan
        for name in ("token_requestor", "postal_area"):
            columns[name] = mask_categories(columns[name], columns[name] < 3)
        return columns

    def _search_variables(
        self,
        rng: np.random.Generator,
        variables: NDArray[np.float64],
        banks: NDArray[np.int64],
        patterns: NDArray[np.int16],
    ) -> NDArray[np.float64]:
        """Each round samples one of a row's mutations, or the row itself, by the softmax of their payoffs."""
        row_count, shape = len(banks), (_CANDIDATE_COUNT, *variables.shape)
        banks, patterns = np.tile(banks, _CANDIDATE_COUNT), np.tile(patterns, _CANDIDATE_COUNT)
        for _ in range(_SEARCH_ROUND_COUNT):
            draws = rng.random(shape) / _MUTATION_RATE
            candidates = np.where(draws < 1, draws, variables)
            candidates[0] = variables
            records = self._compute_records(candidates.reshape(-1, _VARIABLE_COUNT), banks)
            payoffs = rng.gumbel(self._compute_payoffs(records, banks, patterns)).reshape(-1, row_count)
            variables = candidates[payoffs.argmax(axis=0), np.arange(row_count)]
        return variables

    def _compute_payoffs(
        self, records: _Records, banks: NDArray[np.int64], patterns: NDArray[np.int16]
    ) -> NDArray[np.float64]:
        rows, limited_signals = np.arange(len(banks))[:, None], self._limited_signals[banks]
        margins = records.signals[rows[..., None], self._condition_signals[patterns]] - self._thresholds[patterns]
        payoffs: NDArray[np.float64] = _CONDITION_PAYOFF * np.tanh(margins * self._slopes[patterns]).sum(2).max(1)
        traits = sum(self._traits[name][records.columns[name]] for name in _TRAIT_COLUMNS)
        payoffs += (traits * self._affinities[patterns]).sum(axis=1)
        payoffs -= _DECLINE_PENALTY * (records.signals[rows, limited_signals] > self._limits[limited_signals]).any(1)
        return payoffs

    def _select_entities(self, variables: NDArray[np.float64], banks: NDArray[np.int64]) -> Columns:
        """Accounts are uniform and the other entities follow Zipf's law. Terminals of odd rank are local to a bank."""
        draws = dict(zip(_ENTITY_COUNTS, variables.T, strict=True))
        keys = {name: ((count + 1) ** draws[name]).astype(np.int64) - 1 for name, count in _ENTITY_COUNTS.items()}
        keys["account"] = (draws["account"] * _ENTITY_COUNTS["account"]).astype(np.int64)
        ranks = keys["terminal"]
        keys["terminal"] = (ranks + ranks % 2 * self._bank_offsets[banks]) % _ENTITY_COUNTS["terminal"]
        attributes = {name: values[keys["terminal"]] for name, values in self._terminal_attributes.items()}
        daily_counts = np.ceil(3000 / np.sqrt(1 + ranks))
        return {**keys, **attributes, "terminal_daily_count": daily_counts, "currency": self._bank_currencies[banks]}

    def _compute_records(self, variables: NDArray[np.float64], banks: NDArray[np.int64]) -> _Records:
        columns = self._select_entities(variables[:, _STATE_COUNT:], banks)
        accounts, exchange_rates = columns.pop("account"), self._bank_exchange_rates[banks]
        quantiles = variables[:, :_STATE_COUNT].clip(1e-6, 1 - 1e-6)
        states = 0.55 * np.log(quantiles / (1 - quantiles)) + self._bank_state_shifts[banks]
        factors = iter(np.exp(states).T.copy())  # Log-logistic, with median 1.
        incomes, months = self._incomes[accounts], self._months_on_book[accounts]
        debt_odds, activity, mobility = next(factors), next(factors), next(factors)
        columns["credit_limit"] = limits = self._credit_limits[accounts] * exchange_rates
        columns["balance"] = balances = limits * debt_odds / (2 + debt_odds)
        columns["last_repayment"] = balances * 0.3 * next(factors) / np.sqrt(debt_odds)
        columns["cash_advance_total"] = 20 * np.floor(balances * 0.005 * (next(factors) - 1).clip(0, 10))
        columns["typical_amount"] = typical_amounts = 40 * incomes * exchange_rates
        columns["terminal_mean_amount"] = prices = self._terminal_amounts[columns["terminal"]] * exchange_rates
        columns["billing_amount"] = amounts = prices * np.sqrt(incomes) * next(factors)
        columns["authorization_count"] = np.floor(8 * activity)
        columns["weekly_spend"] = spend = amounts + 8 * activity * typical_amounts * next(factors) ** 0.7
        columns["reversal_count"] = np.floor(np.sqrt(activity) * next(factors))
        columns["idle_minutes"] = idle_minutes = 600 * next(factors) ** 1.5 / activity
        columns["travel_km"] = distances = 7 * mobility * next(factors) ** 1.4
        columns["foreign_percent"] = np.floor(100 * mobility**2 / (20 + mobility**2))
        columns["local_hour"] = 24 / (1 + 0.7 * next(factors) ** 0.8)
        columns["months_on_book"] = months
        columns["days_since_reissue"] = np.floor(30 * months.clip(0, 48) / (1 + next(factors) ** 2))
        columns["bureau_score"] = np.floor(300 + 550 / (1 + 0.4 * np.sqrt(debt_odds) * next(factors)))
        columns["bureau_inquiry_count"] = np.floor(2 * debt_odds**0.3 * next(factors))
        columns["network_risk_score"] = np.ceil(99 / (1 + 8 * next(factors) / mobility**0.3))
        columns["sim_age_days"] = np.floor(4000 / (1 + 5 * next(factors) ** 1.5))
        columns["app_idle_hours"] = 30 * next(factors) ** 1.5 / np.sqrt(activity)
        ratios = (amounts / (limits - balances), amounts / typical_amounts, spend / limits, distances / idle_minutes)
        return _Records(columns, np.hstack([states, np.log([*ratios, months, incomes]).T]))
