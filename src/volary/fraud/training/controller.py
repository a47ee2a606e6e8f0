"""What the reference trainer adds to plain optimizer steps when their sum is to be merged with other banks' work."""

import numpy as np

from volary.fraud.training.optimizer import LocalOptimizer
from volary.fraud.training.oversampling import PatternEmphasis
from volary.fraud.training.reactivation import PROBE_ROW_COUNT, reactivate_units
from volary.fraud.training.regularizer import LocalRegularizer


class UpdateController:
    """Call `start_update` and `finish_update` around the local work of each update. Other steps are plain."""

    def __init__(self, optimizer: LocalOptimizer, rng: np.random.Generator, is_emphasizing: bool = True) -> None:
        self._optimizer = optimizer
        config, dense_size = optimizer.config, optimizer.model.dense.size
        self._regularizer = LocalRegularizer(dense_size, config.drift_correction_share, config.final_embedding_factor)
        self._emphasis = PatternEmphasis(optimizer, rng) if is_emphasizing else None

    def start_update(self) -> None:
        """The model must hold a global version. The local work begins here."""
        self._optimizer.regularizer = self._regularizer
        if self._emphasis is not None:
            self._emphasis.start_update()
        model = self._optimizer.model
        reactivate_units(model, self._optimizer.sampler.draw_sample(model, PROBE_ROW_COUNT))

    def finish_update(self) -> None:
        """Complete the local work in the model."""
        urgency = 0.0
        if self._emphasis is not None:
            self._emphasis.finish_update()
            urgency = self._emphasis.compute_urgency()
        self._regularizer.release_steps(self._optimizer.model.dense, urgency)
        self._optimizer.regularizer = None
