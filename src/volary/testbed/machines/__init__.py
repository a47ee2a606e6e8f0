"""Runs a scenario on separate machines, which coordinate only through a prepared directory and a start time."""
