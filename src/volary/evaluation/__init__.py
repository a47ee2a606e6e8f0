"""Federated evaluation: what a trainer measures, and how the store combines the reports. No I/O."""
