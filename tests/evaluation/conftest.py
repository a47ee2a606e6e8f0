import itertools

import numpy as np
import pytest


@pytest.fixture(autouse=True)
def seed_default_generators(monkeypatch):
    """`HoldoutReporter` searches for triggers with unseeded generators, so an alarm could be missed by chance."""
    create_rng, seeds = np.random.default_rng, itertools.count()
    monkeypatch.setattr(np.random, "default_rng", lambda seed=None: create_rng(next(seeds) if seed is None else seed))
