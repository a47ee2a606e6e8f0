"""The aggregation rules by name and version.

Invariant: once a release has a (name, version) pair, its bytes never change. The previous release's version stays
registered, so that its retained model versions can be audited and their lost deltas recomputed.
"""

from collections.abc import Mapping

from volary.aggregation.baselines import CenteredClippingRule, MeanRule, MultiKrumRule, TrimmedMeanRule
from volary.aggregation.interface import Rule
from volary.aggregation.rule7.rule import DefaultRule
from volary.aggregation.rule8.rule import NormalizedRule
from volary.protocol.errors import InputError

_BASELINES: Mapping[str, Rule] = {
    "mean": MeanRule(),
    "multi_krum": MultiKrumRule(),
    "trimmed_mean": TrimmedMeanRule(),
    "centered_clipping": CenteredClippingRule(),
}
_NORMALIZED_RULES: Mapping[str, Rule] = {
    "default": NormalizedRule(),
    "unfiltered": NormalizedRule(is_filtering=False),
    **_BASELINES,
}
"""They read the seal's rule version, in `rule8/filter/allowances.py`."""
RULES: Mapping[int, Mapping[str, Rule]] = {
    7: {"default": DefaultRule(), "unfiltered": DefaultRule(is_filtering=False), **_BASELINES},
    8: _NORMALIZED_RULES,
    9: _NORMALIZED_RULES,
}
RULE_VERSION = max(RULES)
"""The version that new seals name. It rises with every release that changes the bytes of any step."""
RULE_NAMES = tuple(RULES[RULE_VERSION])


def get_rule(name: str, version: int) -> Rule:
    if name not in RULES.get(version, ()):
        raise InputError(
            f"the seal names rule {name!r} at rule_version {version};"
            f" this release has {', '.join(RULE_NAMES)} at rule_version {', '.join(map(str, RULES))}"
        )
    return RULES[version][name]
