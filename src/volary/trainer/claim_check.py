"""Compares the shared tensors with their checksums, for a trainer under a privacy policy. No I/O.

Invariant: `violation` is None only if every change since the last discard is a write of the SDK, or a change of trained
tensors in the one step of a granted claim. No gradient trains a state tensor, so no noise covers its change.
"""

from volary.codec.layout import Layout, is_state_tensor
from volary.trainer.parameters import ParameterAdapter
from volary.trainer.passes import PassRunner


class ClaimCheck:
    def __init__(self, layout: Layout, parameters: ParameterAdapter) -> None:
        self._layout, self._parameters = layout, parameters
        self._passes = PassRunner(is_parallel=True)
        self._checksums: dict[str, int] = {}
        """Empty from a discard until the next write, which replaces the parameters."""
        self.is_step_open = False
        self.violation: str | None = "it began before the first claim"

    def observe_changes(self) -> None:
        """A change ends the open step, so any further change needs another claim."""
        if not self._checksums:
            return
        checksums = self._compute_checksums()
        if names := [name for name, checksum in checksums.items() if checksum != self._checksums[name]]:
            if state_name := next(filter(is_state_tensor, names), None):
                self.violation = f"tensor {state_name!r} has changed, and no noise covers a buffer or running statistic"
            elif not self.is_step_open:
                self.violation = f"tensor {names[0]!r} has changed outside the noisy step of a claim"
            self._checksums, self.is_step_open = checksums, False

    def close_step(self) -> None:
        self.observe_changes()
        self.is_step_open = False

    def record_write(self) -> None:
        """Call `observe_changes` before the write."""
        self._checksums = self._compute_checksums()

    def record_discard(self) -> None:
        self._checksums, self.violation = {}, None

    def close(self) -> None:
        self._passes.close()

    def _compute_checksums(self) -> dict[str, int]:
        self._parameters.restore_preserved_values()
        self._parameters.check_layout(self._layout)
        return {name: self._passes.compute_checksum(self._parameters.read_tensor(name)) for name in self._layout.names}
