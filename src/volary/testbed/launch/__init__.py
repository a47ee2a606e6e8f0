"""Provisions a run's nodes, starts them and follows the chain."""
