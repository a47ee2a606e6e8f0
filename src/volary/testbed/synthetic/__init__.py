"""Synthetic non-IID card transactions."""

from collections.abc import Sequence

from volary.protocol.errors import InputError
from volary.testbed.synthetic.base import DEFAULT_MEAN_RECORD_COUNT, SyntheticGenerator
from volary.testbed.synthetic.checkouts import CheckoutGenerator
from volary.testbed.synthetic.clusters import ClusterGenerator
from volary.testbed.synthetic.issuers import IssuerGenerator
from volary.testbed.synthetic.journeys import JourneyGenerator
from volary.testbed.synthetic.payments import PaymentGenerator
from volary.testbed.synthetic.profiles import ProfileGenerator
from volary.testbed.synthetic.rules import RuleGenerator
from volary.testbed.synthetic.skewed import SkewedGenerator

__all__ = ["DEFAULT_MEAN_RECORD_COUNT", "GENERATORS", "SkewedGenerator", "SyntheticGenerator", "create_generator"]

GENERATORS: dict[str, type[SyntheticGenerator]] = {
    "clusters": ClusterGenerator,
    "rules": RuleGenerator,
    "profiles": ProfileGenerator,
    "journeys": JourneyGenerator,
    "checkouts": CheckoutGenerator,
    "payments": PaymentGenerator,
    "issuers": IssuerGenerator,
}


def create_generator(
    name: str = "clusters",
    *,
    seed: int,
    bank_count: int,
    slow_banks: Sequence[int] = (),
    mean_record_count: int = DEFAULT_MEAN_RECORD_COUNT,
) -> SyntheticGenerator:
    """`slow_banks` are bank indices; `mean_record_count` is per trainer."""
    if name not in GENERATORS:
        raise InputError(f"generator is {name!r}, expected one of {sorted(GENERATORS)}")
    return GENERATORS[name](seed, bank_count, slow_banks, mean_record_count)
