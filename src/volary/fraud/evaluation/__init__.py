"""Ranking metrics and the holdout monitor."""
