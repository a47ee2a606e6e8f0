"""Online fraud as a noisy-OR Bayesian network: hidden conditions of a checkout fail checks and raise counters."""

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import NO_PATTERN
from volary.fraud.input.schema import FeatureSchema
from volary.testbed.synthetic.base import PATTERN_COUNT, Columns, SyntheticGenerator, draw_zipf_ranks

_CHECK_COLUMNS = tuple(
    f"{name}_check"
    for name in (
        *("street", "postcode", "security_code", "expiry", "name", "email", "phone", "shipping"),
        *("proxy", "geolocation", "time_zone", "language", "browser", "cookie", "autofill", "authentication"),
    )
)
_COUNTER_COLUMNS = (
    *("cards_per_device", "cards_per_address", "emails_per_device", "addresses_per_email"),
    *("orders_per_subnet", "payment_attempt_count", "login_failure_count", "profile_edit_count"),
)
_SCORE_COLUMNS = ("device_score", "email_score", "network_score", "identity_score")
_PASSED, _FAILED, _UNAVAILABLE = range(3)

_CONDITION_COUNT = 24
_BENIGN_CAUSE_COUNT = 30
_CONDITIONS_PER_CAUSE = (5, 2)  # Of the fraud patterns and of the benign causes.
_ACTIVATION_PROBABILITY = 0.85
_BENIGN_CAUSE_SHARE = 0.25
_BACKGROUND_CONDITION_RATE = 0.012
_CHECKS_PER_CONDITION = 2
_UNAVAILABLE_CHECKS_PER_BANK = 2
_CHECK_TIMEOUT_RATE = 0.02
_COUNTER_GAMMA_SHAPE = 4.0
_CONDITIONS_PER_SCORE = 6
_SCORE_SUBSCRIPTION_RATE = 0.7
_PRODUCT_COUNT = 1500
_PRODUCTS_PER_PATTERN = 25
_RESALE_PRODUCT_SHARE = 0.3
_FIRST_PARTY_FRAUD_SHARE_RANGE = (0.02, 0.08)
_UNREPORTED_FRAUD_SHARE = 0.0004


def _draw_adjacency(
    rng: np.random.Generator, source_count: int, target_count: int, degree: int | NDArray[np.int64]
) -> NDArray[np.bool_]:
    """Return a `source_count` by `target_count` matrix with `degree` random edges per row (a scalar or a column)."""
    return rng.permuted(np.tile(np.arange(target_count), (source_count, 1)), axis=1) < degree


class CheckoutGenerator(SyntheticGenerator):
    """A cause activates hidden binary conditions, which a record shows only through checks, counters and scores.

    Causes are the fraud patterns, followed by benign ones that activate fewer of the same conditions. Banks differ in
    background rates, available checks, score calibration and products. Labels are noisy in both directions.
    """

    schema = FeatureSchema(
        numeric_columns=("amount", *_COUNTER_COLUMNS, *_SCORE_COLUMNS),
        categorical_columns=(*_CHECK_COLUMNS, "product"),
    )

    def _draw_structure(self, rng: np.random.Generator) -> None:
        check_count, counter_count, score_count = len(_CHECK_COLUMNS), len(_COUNTER_COLUMNS), len(_SCORE_COLUMNS)
        degrees = np.repeat(_CONDITIONS_PER_CAUSE, (PATTERN_COUNT, _BENIGN_CAUSE_COUNT))[:, None]
        self._cause_conditions = _draw_adjacency(rng, len(degrees), _CONDITION_COUNT, degrees)
        check_edges = _draw_adjacency(rng, _CONDITION_COUNT, check_count, _CHECKS_PER_CONDITION)
        self._log_pass_probabilities = check_edges * np.log(rng.uniform(0.05, 0.4, check_edges.shape))
        counter_edges = _draw_adjacency(rng, _CONDITION_COUNT, counter_count, 1)
        self._counter_increments = counter_edges * rng.lognormal(1.3, 0.6, counter_edges.shape)
        self._score_weights = 2.0 * _draw_adjacency(rng, score_count, _CONDITION_COUNT, _CONDITIONS_PER_SCORE).T
        self._prices = np.ceil(rng.lognormal(3.3, 1.1, _PRODUCT_COUNT)) - 0.01
        self._resale_products = rng.choice(
            _PRODUCT_COUNT, (PATTERN_COUNT, _PRODUCTS_PER_PATTERN), p=self._prices / self._prices.sum()
        )

        bank_count = self.bank_count
        self._bank_condition_rates = _BACKGROUND_CONDITION_RATE * rng.lognormal(0, 0.7, (bank_count, _CONDITION_COUNT))
        self._bank_cause_offsets = rng.integers(_BENIGN_CAUSE_COUNT, size=bank_count)
        self._bank_false_alarm_rates = rng.beta(1, 40, (bank_count, check_count))
        self._bank_unavailable_checks = _draw_adjacency(rng, bank_count, check_count, _UNAVAILABLE_CHECKS_PER_BANK)
        self._bank_counter_factors = rng.lognormal(0, 0.3, (bank_count, counter_count))
        self._bank_score_offsets = rng.normal(-2, 0.5, (bank_count, score_count))
        self._bank_score_offsets[rng.random((bank_count, score_count)) >= _SCORE_SUBSCRIPTION_RATE] = np.nan
        self._bank_product_offsets = rng.integers(_PRODUCT_COUNT, size=bank_count)
        self._first_party_fraud_shares = rng.uniform(*_FIRST_PARTY_FRAUD_SHARE_RANGE, bank_count)

    def _draw_features(
        self, rng: np.random.Generator, banks: NDArray[np.int64], patterns: NDArray[np.int16]
    ) -> Columns:
        row_count = len(banks)
        active_patterns = np.where(rng.random(row_count) < self._first_party_fraud_shares[banks], NO_PATTERN, patterns)
        unreported_rows = np.flatnonzero((patterns < 0) & (rng.random(row_count) < _UNREPORTED_FRAUD_SHARE))
        active_patterns[unreported_rows] = self._draw_unreported_patterns(rng, banks[unreported_rows])
        conditions = self._draw_conditions(rng, banks, active_patterns)

        pass_probabilities = np.exp(conditions @ self._log_pass_probabilities)
        pass_probabilities *= 1 - self._bank_false_alarm_rates[banks]
        checks = np.where(rng.random(pass_probabilities.shape) < pass_probabilities, _PASSED, _FAILED)
        checks[self._bank_unavailable_checks[banks] | (rng.random(checks.shape) < _CHECK_TIMEOUT_RATE)] = _UNAVAILABLE

        counter_means = (0.4 + conditions @ self._counter_increments) * self._bank_counter_factors[banks]
        counters = rng.poisson(rng.gamma(_COUNTER_GAMMA_SHAPE, counter_means / _COUNTER_GAMMA_SHAPE))
        score_logits = rng.normal(conditions @ self._score_weights, 0.8) + self._bank_score_offsets[banks]

        local_offsets = self._bank_product_offsets[banks] * (rng.random(row_count) < 0.5)
        products = (draw_zipf_ranks(rng, _PRODUCT_COUNT, row_count) + local_offsets) % _PRODUCT_COUNT
        resale_rows = np.flatnonzero((active_patterns >= 0) & (rng.random(row_count) < _RESALE_PRODUCT_SHARE))
        ranks = draw_zipf_ranks(rng, _PRODUCTS_PER_PATTERN, len(resale_rows))
        products[resale_rows] = self._resale_products[active_patterns[resale_rows], ranks]
        return {
            "amount": (self._prices[products] * rng.geometric(0.75, row_count)).round(2),
            **dict(zip(_COUNTER_COLUMNS, counters.astype(np.float64).T, strict=True)),
            **dict(zip(_SCORE_COLUMNS, np.floor(100 / (1 + np.exp(-score_logits))).T, strict=True)),
            **dict(zip(_CHECK_COLUMNS, checks.T, strict=True)),
            "product": products,
        }

    def _draw_conditions(
        self, rng: np.random.Generator, banks: NDArray[np.int64], active_patterns: NDArray[np.int16]
    ) -> NDArray[np.bool_]:
        """Return each row's hidden conditions: those that its cause activates, if it has one, and background ones."""
        row_count, shape = len(banks), (len(banks), _CONDITION_COUNT)
        benign_causes = draw_zipf_ranks(rng, _BENIGN_CAUSE_COUNT, row_count) + self._bank_cause_offsets[banks]
        causes = np.where(active_patterns >= 0, active_patterns, PATTERN_COUNT + benign_causes % _BENIGN_CAUSE_COUNT)
        has_cause = (active_patterns >= 0) | (rng.random(row_count) < _BENIGN_CAUSE_SHARE)
        conditions: NDArray[np.bool_] = self._cause_conditions[causes] & has_cause[:, None]
        conditions &= rng.random(shape) < _ACTIVATION_PROBABILITY
        conditions |= rng.random(shape) < self._bank_condition_rates[banks]
        return conditions
