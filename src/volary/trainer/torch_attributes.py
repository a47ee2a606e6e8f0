"""Resets the momentum that an optimizer keeps in its own attributes, outside `state`.

Invariant: an attribute is reset only if a step has changed it, and it held no tensor other than zeros before the first
observed step. So a constant, or a copy of the weights, is never overwritten.
"""

from typing import Any

import torch
from torch.optim import Optimizer
from torch.utils._pytree import tree_leaves, tree_map

_BASE_NAMES = frozenset({"defaults", "param_groups", "state"})
_LEAF_TYPES = (torch.Tensor, int, float, type(None))


class StepAttributes:
    """It holds no reference to the optimizer. Create it before a step."""

    def __init__(self, optimizer: Optimizer) -> None:
        parameters = [parameter for group in optimizer.param_groups for parameter in group["params"]]
        addresses = {parameter.data_ptr() for parameter in parameters}
        has_weights = any(parameter.any() for parameter in parameters)  # Otherwise zeros may be their copy.

        def is_resettable(leaf: Any) -> bool:
            if not isinstance(leaf, torch.Tensor):
                return isinstance(leaf, _LEAF_TYPES)
            return has_weights and leaf.layout == torch.strided and leaf.data_ptr() not in addresses and not leaf.any()

        attributes = {name: value for name, value in vars(optimizer).items() if name not in _BASE_NAMES}
        self._initial_values = {
            name: _copy_containers(value)
            for name, value in attributes.items()
            if all(map(is_resettable, tree_leaves(value)))
        }
        self._ignored_names = _BASE_NAMES | (attributes.keys() - self._initial_values.keys())
        self._changed_names: set[str] = set()
        self._signatures: dict[str, list[Any]] = {}

    def begin_step(self, optimizer: Optimizer) -> None:
        self._signatures = self._compute_signatures(optimizer)

    def end_step(self, optimizer: Optimizer) -> None:
        signatures = self._compute_signatures(optimizer)
        self._changed_names.update(name for name in signatures if signatures[name] != self._signatures.get(name))

    def reset_values(self, optimizer: Optimizer) -> None:
        """Counters are reset only together with a tensor."""
        attributes = vars(optimizer)
        names = self._changed_names & attributes.keys()
        if not any(isinstance(leaf, torch.Tensor) for name in names for leaf in tree_leaves(attributes[name])):
            return
        for name in names:
            del attributes[name]
            if name in self._initial_values:
                attributes[name] = tree_map(_clear_leaf, self._initial_values[name])

    def _compute_signatures(self, optimizer: Optimizer) -> dict[str, list[Any]]:
        names = vars(optimizer).keys() - self._ignored_names - self._changed_names
        leaves_by_name = {name: tree_leaves(vars(optimizer)[name]) for name in names}
        return {
            name: [(id(leaf), leaf._version) if isinstance(leaf, torch.Tensor) else leaf for leaf in leaves]
            for name, leaves in leaves_by_name.items()
            if all(isinstance(leaf, _LEAF_TYPES) for leaf in leaves)
        }


def _copy_containers(value: Any) -> Any:
    return tree_map(lambda leaf: leaf, value)


def _clear_leaf(leaf: Any) -> Any:
    if isinstance(leaf, torch.Tensor):
        leaf.detach().zero_()
    return leaf
