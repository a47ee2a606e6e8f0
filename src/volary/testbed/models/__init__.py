"""The models that the test bed and the simulator train, and the interface for a user's own (docs/testbed.md)."""

from volary.testbed.models.interface import REFERENCE_MODEL, Model, ModelSettings, Optimizer, Pace
from volary.testbed.models.registry import create_model, load_factory

__all__ = ["REFERENCE_MODEL", "Model", "ModelSettings", "Optimizer", "Pace", "create_model", "load_factory"]
