"""What the reference trainer adds to plain optimizer steps when their sum is to be merged with other banks' work."""

from volary.fraud.training.optimizer import LocalOptimizer
from volary.fraud.training.regularizer import LocalRegularizer


class UpdateController:
    """Call `start_update` and `finish_update` around the local work of each update. Other steps are plain."""

    def __init__(self, optimizer: LocalOptimizer) -> None:
        self._optimizer = optimizer
        config, dense_size = optimizer.config, optimizer.model.dense.size
        self._regularizer = LocalRegularizer(dense_size, config.drift_correction_share, config.final_embedding_factor)

    def set_trainer_count(self, trainer_count: int) -> None:
        """Set the number of trainers that share the weight decay."""
        self._optimizer.trainer_count = trainer_count

    def start_update(self) -> None:
        """The model must hold a global version. The local work begins here."""
        self._optimizer.regularizer = self._regularizer

    def finish_update(self) -> None:
        """Complete the local work in the model."""
        self._regularizer.release_steps(self._optimizer.model.dense)
        self._optimizer.regularizer = None

    def discard_work(self) -> None:
        """Forget the withheld steps and Adam's moments, which would bring discarded work back."""
        self._regularizer.discard_steps()
        self._optimizer.reset_moments()
