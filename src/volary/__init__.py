"""Serverless asynchronous federated training."""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from volary.fraud.scoring.scorer import Scorer
    from volary.protocol.errors import InputError, IntegrityError, RefusalError, UnavailableError, VolaryError
    from volary.trainer.config import TrainerConfig
    from volary.trainer.trainer import Trainer

__all__ = [
    "InputError",
    "IntegrityError",
    "RefusalError",
    "Scorer",
    "Trainer",
    "TrainerConfig",
    "UnavailableError",
    "VolaryError",
]

_MODULE_NAMES = {"Scorer": "fraud.scoring.scorer", "Trainer": "trainer.trainer", "TrainerConfig": "trainer.config"}


def __getattr__(name: str) -> object:
    """Import the SDK on first use, so that other commands do not load it."""
    if name not in __all__:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(f"volary.{_MODULE_NAMES.get(name, 'protocol.errors')}"), name)
