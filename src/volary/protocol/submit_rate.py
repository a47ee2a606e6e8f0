"""The range of the submit interval that a roster allows (journal/submit-pacing.md)."""

DESIGN_INTERVAL_SECONDS = 20.0
"""The store is sized for one update per trainer in this time, at any roster size and up to 50M parameters."""
UPDATES_PER_SECOND = 200
"""Of all trainers, sustained. `max_staleness`, the retention settings and the archive are sized for this rate."""
INITIAL_INTERVAL_SHARE = 0.4
INITIAL_VERSION_COUNT = 128


def compute_interval_share(version: float) -> float:
    """Return the factor of the sustained interval. The first rounds gain most, and are too few to fill any disk."""
    progress = min(1.0, max(0.0, version / INITIAL_VERSION_COUNT - 1))
    return INITIAL_INTERVAL_SHARE + progress * (1 - INITIAL_INTERVAL_SHARE)


def compute_roster_interval(trainer_count: int, version: float) -> float:
    """Return the interval of `trainer_count` trainers at a store that keeps up."""
    return min(compute_interval_share(version) * trainer_count / UPDATES_PER_SECOND, DESIGN_INTERVAL_SECONDS)
