"""Count the simulated banks that the range check refuses, in the right unit and in wrong ones (docs/data.md).

python benchmarks/range_check.py --seed 9520
"""

import argparse
import itertools

import msgspec
import numpy as np

from volary import InputError
from volary.fraud.input.dataset import encode_columns
from volary.fraud.input.range_check import RangeCheck, summarize_columns
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.standardization import add_statistics

SCHEMA = FeatureSchema(numeric_columns=("amount",))
UNIT_FACTORS = (1, 100, 1 / 100)
DIFFERENCES = {"mild": (2, 1.25, 1.5), "strong": (6, 1.6, 4)}
"""The largest factor between a bank and the sample: of the level, the spread, and the odds of zeros and of refunds."""


def draw_amounts(rng, count, level, spread, zero_odds, refund_odds):
    is_zero, is_refund = (rng.random(count) < odds / (1 + odds) for odds in (zero_odds, refund_odds))
    return level * rng.lognormal(0, spread, count) * ~is_zero * np.where(is_refund, -1, 1)


def is_refused(schema, amounts):
    try:
        RangeCheck(schema, ()).check_sums(summarize_columns(schema, np.arcsinh(amounts)[:, None]))
    except InputError:
        return True
    return False


def measure_column(rng, level_factor, spread_factor, odds_factor):
    """Return the refusals by unit factor, with the sample's `magnitude` and then without it."""
    shares = rng.uniform(0, [0.9, 0.2]) * (rng.random(2) < 0.5)
    parameters = np.array([np.exp(rng.uniform(1, 6)), rng.uniform(0.5, 2), *(shares / (1 - shares))])
    schema = add_statistics(SCHEMA, [encode_columns(SCHEMA, {"amount": draw_amounts(rng, 5000, *parameters)})])
    statistics = {"amount": msgspec.structs.replace(schema.statistics["amount"], magnitude=None)}
    parameters *= np.array([level_factor, spread_factor, odds_factor, odds_factor]) ** rng.uniform(-1, 1, 4)
    amounts = draw_amounts(rng, rng.choice([100, 1000]), *parameters)
    schemas = schema, msgspec.structs.replace(schema, statistics=statistics)
    return [is_refused(item, factor * amounts) for item, factor in itertools.product(schemas, UNIT_FACTORS)]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--column-count", type=int, default=1500)
    options = parser.parse_args()
    rng = np.random.default_rng(options.seed)
    for name, factors in DIFFERENCES.items():
        shares = np.mean([measure_column(rng, *factors) for _ in range(options.column_count)], axis=0)
        for label, row in zip(("with", "without"), shares.reshape(2, -1), strict=True):
            cells = (f"times {factor:g}: {share:.1%}" for factor, share in zip(UNIT_FACTORS, row, strict=True))
            print(f"{name}, {label} magnitude:", ", ".join(cells))


if __name__ == "__main__":
    main()
