"""Faults that a scenario injects into a running cluster."""
