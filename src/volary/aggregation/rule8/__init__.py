"""The default rule at rule version 8 (docs/aggregation.md)."""
