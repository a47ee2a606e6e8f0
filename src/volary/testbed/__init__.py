"""Scenarios, launcher, link shaping, synthetic data, attacks, faults and the history checker."""
