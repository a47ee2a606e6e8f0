"""Metrics and holdouts of encoded records."""
