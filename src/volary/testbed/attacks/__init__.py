"""Poisoning attacks, shared by the simulator and the test bed's trainer processes."""

from volary.testbed.attacks.attacker import Attacker
from volary.testbed.attacks.interface import Attack, Coalition
from volary.testbed.attacks.placement import Placement, select_attackers
from volary.testbed.attacks.registry import ATTACKS, load_attack

__all__ = ["ATTACKS", "Attack", "Attacker", "Coalition", "Placement", "load_attack", "select_attackers"]
