"""What the reference trainer adds to plain optimizer steps when they are to be merged with other banks' work."""

from volary.fraud.training.optimizer import LocalOptimizer
from volary.fraud.training.update import UpdateBuilder


class UpdateController:
    """Call `start_update` and `finish_update` around the local work of each update. Other steps are plain."""

    def __init__(self, optimizer: LocalOptimizer) -> None:
        self._optimizer = optimizer
        self._builder = UpdateBuilder(optimizer.model, optimizer.config.drift_correction_share)

    def set_trainer_count(self, trainer_count: int) -> None:
        """Set the number of trainers that share the weight decay."""
        self._optimizer.trainer_count = trainer_count

    def start_update(self) -> None:
        """The model must hold a global version. The local work begins here."""
        self._optimizer.update = self._builder

    def finish_update(self) -> None:
        """Complete the local work in the model."""
        self._builder.finish_update()
        self._optimizer.update = None

    def discard_work(self) -> None:
        """Forget the recorded steps and Adam's moments, which would bring discarded work back."""
        self._builder.discard_steps()
        self._optimizer.reset_moments()
