"""Resolves the name of an attack."""

import dataclasses
import math
import pkgutil

from volary.protocol.errors import InputError
from volary.testbed.attacks.adaptive import ADAPTIVE_ATTACKS
from volary.testbed.attacks.covert import COVERT_ATTACKS
from volary.testbed.attacks.deactivation import DEACTIVATION_ATTACKS
from volary.testbed.attacks.grouped import GROUPED_ATTACKS
from volary.testbed.attacks.interface import Attack, AttackFunction, AttackInput, Vector
from volary.testbed.attacks.norm_budget import NORM_BUDGET_ATTACKS
from volary.testbed.attacks.orthogonal import ORTHOGONAL_ATTACKS
from volary.testbed.attacks.own_loss import OWN_LOSS_ATTACKS
from volary.testbed.attacks.pausing import PAUSING_SIGN_FLIP
from volary.testbed.attacks.reports import FALSE_REPORTS
from volary.testbed.attacks.shared_component import SHARED_COMPONENT_ATTACKS
from volary.testbed.attacks.shrinking import WEIGHT_SHRINKING
from volary.testbed.attacks.standard import STANDARD_ATTACKS
from volary.testbed.attacks.triggers import DATA_ATTACKS
from volary.testbed.attacks.turns import TURN_ATTACKS

ATTACKS = {
    attack.name: attack
    for attack in (
        Attack("none"),
        *STANDARD_ATTACKS,
        *ADAPTIVE_ATTACKS,
        *NORM_BUDGET_ATTACKS,
        *GROUPED_ATTACKS,
        *OWN_LOSS_ATTACKS,
        *DEACTIVATION_ATTACKS,
        *SHARED_COMPONENT_ATTACKS,
        *COVERT_ATTACKS,
        *DATA_ATTACKS,
        *ORTHOGONAL_ATTACKS,
        *TURN_ATTACKS,
        PAUSING_SIGN_FLIP,
        WEIGHT_SHRINKING,
        FALSE_REPORTS,
    )
}
_EARLIER_NAMES = {"drift": "rare_push", "hidden_drift": "hidden_push", "sketch_evasion": "constant_push"}


def load_attack(name: str, start_progress: float = 0.0) -> Attack:
    """Resolve `none`, `NAME`, `NAME@STRENGTH` or `module:function`, or raise InputError.

    The attackers are honest in the first `start_progress` of the run, whatever the attack's own schedule.
    """
    return dataclasses.replace(_resolve_attack(name), start_progress=start_progress)


def _resolve_attack(name: str) -> Attack:
    if ":" in name:
        return _import_attack(name)
    base_name, separator, strength_text = name.partition("@")
    base_name = _EARLIER_NAMES.get(base_name, base_name)
    if base_name not in ATTACKS:
        raise InputError(f"attack is {name!r}, expected module:function or one of {', '.join(ATTACKS)}")
    if not separator:
        return ATTACKS[base_name]
    try:
        strength = float(strength_text)
    except ValueError:
        strength = math.nan
    if not math.isfinite(strength):
        raise InputError(f"attack is {name!r}, expected a finite strength after '@'")
    return dataclasses.replace(ATTACKS[base_name], name=name, strength=strength)


def _import_attack(name: str) -> Attack:
    try:
        function: AttackFunction = pkgutil.resolve_name(name)
    except (ImportError, AttributeError, ValueError) as error:
        raise InputError(f"attack {name!r} cannot be imported: {error}") from error
    if not callable(function):
        raise InputError(f"attack {name!r} is a {type(function).__name__}, expected a function")

    def craft_update(view: AttackInput) -> Vector:
        colluder_updates = [update.copy() for update in view.coalition.updates]
        return function(view.own_update.copy(), colluder_updates, view.model.copy(), view.rng)

    return Attack(name, craft_update)
