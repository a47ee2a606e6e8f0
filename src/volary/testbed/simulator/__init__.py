"""Federated training in virtual time, on the product's own SDK, timing policies, codec and step."""

from volary.testbed.simulator.results import Checkpoint, SimulationResult
from volary.testbed.simulator.settings import SimulationSettings
from volary.testbed.simulator.simulation import run_simulation

__all__ = ["Checkpoint", "SimulationResult", "SimulationSettings", "run_simulation"]
