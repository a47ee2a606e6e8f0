import random
import types

import pytest

from volary.privacy import noise


@pytest.fixture
def seeded_noise(monkeypatch):
    """Only the keys are replaced, so that a statistical test has a fixed result."""
    monkeypatch.setattr(noise, "os", types.SimpleNamespace(urandom=random.Random(0).randbytes))
