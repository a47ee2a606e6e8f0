"""The tensors that no gradient trains. They are estimates, so an update carries their values and no sum of changes."""

from collections.abc import Mapping

import numpy as np

from volary.codec.layout import FloatArray, Layout
from volary.trainer.parameters import ParameterAdapter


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
