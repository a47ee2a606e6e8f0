"""The tensors that no gradient trains. They are estimates, so an update carries their values and no sum of changes."""

from collections.abc import Mapping

import numpy as np

from volary.codec.layout import FloatArray, Layout
from volary.trainer.parameters import ParameterAdapter

_VERSIONS_PER_TURN = 4
"""The rule moves an entry only if more than f updates of a buffer carry it, and they may be from different versions."""


def limit_state_entries(layout: Layout, values: FloatArray, limit: int, version: int) -> None:
    """Zero the state entries of the flat `values` that exceed `limit`.

    Half of `limit` goes to the largest, and the rest in turn by `version`. State has no residual and mixed units, so
    the noise of large entries would otherwise displace a small one for ever.
    """
    tensors = [values[layout.slices[index]] for index in np.flatnonzero(layout.is_state)]
    if sum(map(np.count_nonzero, tensors)) <= limit:
        return
    changed = np.flatnonzero(state := np.concatenate(tensors))
    largest_count = limit // 2
    others = np.sort(changed[np.argpartition(-np.abs(state[changed]), largest_count)[largest_count:]])
    start = version * max(1, largest_count // _VERSIONS_PER_TURN) % len(state)
    state[np.roll(others, -np.searchsorted(others, start))[limit - largest_count :]] = 0
    for tensor, limited in zip(tensors, np.split(state, np.cumsum(list(map(len, tensors)))[:-1]), strict=True):
        tensor[...] = limited


class StateTensors:
    """Call `load_values` first. Each `model` maps names to the tensors of a version."""

    def __init__(self, layout: Layout, parameters: ParameterAdapter) -> None:
        self.names = [name for name, is_state in zip(layout.names, layout.is_state, strict=True) if is_state]
        self._parameters = parameters
        self._loaded: dict[str, FloatArray] = {}
        """NaN marks an entry that training changed before the last rebase."""

    def load_values(self, model: Mapping[str, FloatArray]) -> None:
        for name in self.names:
            self._parameters.write_tensor(name, model[name])
            self._loaded[name] = self._parameters.read_tensor(name).copy()

    def has_changes(self) -> bool:
        """Return whether training changed any entry since `load_values`."""
        return any((self._parameters.read_tensor(name) != loaded).any() for name, loaded in self._loaded.items())

    def rebase_values(self, model: Mapping[str, FloatArray]) -> None:
        """Entries that training has changed keep their values, and the others follow `model`."""
        for name in self.names:
            current = self._parameters.read_tensor(name)
            is_changed = current != self._loaded[name]
            self._parameters.write_tensor(name, np.where(is_changed, current, model[name]))
            self._loaded[name] = np.where(is_changed, np.float32("nan"), self._parameters.read_tensor(name))

    def compute_differences(self, model: Mapping[str, FloatArray], output: Mapping[str, FloatArray]) -> None:
        """Write to `output` the changed entries minus those of `model`, and 0 elsewhere."""
        for name in self.names:
            current = self._parameters.read_tensor(name)
            output[name][...] = np.where(current != self._loaded[name], current - model[name], 0)
