"""The robust half of the default rule: bounds and weights for the updates of one buffer (docs/robustness.md)."""

from volary.aggregation.rule8.filter.decision import FilterResult, filter_updates

__all__ = ["FilterResult", "filter_updates"]
