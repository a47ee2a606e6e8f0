"""What the reference trainer adds to plain optimizer steps when they are to be merged with other banks' work."""

from collections.abc import Callable

from volary.fraud.input.dataset import Dataset
from volary.fraud.training.anchoring import FIRST_STRICT_VERSION, MIN_BANK_COUNT, MIN_RECORD_COUNT, RowAnchor
from volary.fraud.training.memorization import MemorizationMeter
from volary.fraud.training.optimizer import LocalOptimizer
from volary.fraud.training.update import UpdateBuilder, compute_length_factor


class UpdateController:
    """Call `start_update` and `finish_update` around the local work of each update. Other steps are plain."""

    def __init__(
        self,
        optimizer: LocalOptimizer,
        get_bank_count: Callable[[], int] = lambda: MIN_BANK_COUNT,
        is_warm_start: bool = False,
    ) -> None:
        """With `is_warm_start`, version 0 is already trained, and the first updates are no longer than later ones."""
        self._is_warm_start = is_warm_start
        self._optimizer = optimizer
        self._get_bank_count = get_bank_count
        self._builder = UpdateBuilder(optimizer.model, optimizer.config.drift_correction_share)
        self._anchor: RowAnchor | None = None
        self._memorization = MemorizationMeter(optimizer.model)
        self._version = FIRST_STRICT_VERSION
        self._start_step_count = optimizer.step_count

    def set_trainer_count(self, trainer_count: int) -> None:
        """Set the number of trainers that share the weight decay. It also sets the length of the first updates."""
        self._optimizer.trainer_count = trainer_count
        self._set_length_factor()

    def set_holdout(self, holdout: Dataset | None) -> None:
        """Its frauds show how far the model has memorized the trained ones."""
        self._memorization.set_holdout(holdout)

    def start_update(self) -> None:
        """The model must hold a global version. The local work begins here."""
        optimizer = self._optimizer
        optimizer.update, self._start_step_count = self._builder, optimizer.step_count
        if optimizer.has_weight_decay:
            optimizer.l1_strength = self._memorization.measure_strength(optimizer.sampler, optimizer.trainer_count)

    def record_version(self, version: int) -> None:
        """The model has moved to `version` since the last call."""
        self._version = version
        self._set_length_factor()
        self._builder.discount_steps()

    def finish_update(self) -> None:
        """Complete the local work in the model."""
        optimizer = self._optimizer
        self._builder.finish_update()
        optimizer.update = None
        if self._is_anchoring():
            if self._anchor is None or self._anchor.sampler is not optimizer.sampler:
                self._anchor = RowAnchor(optimizer.model, optimizer.sampler)
            triggers = optimizer.defence.get_triggers() if optimizer.defence else ()
            rows, steps = self._anchor.compute_row_steps(triggers, self._version)
            optimizer.model.embedding[rows] -= steps
            optimizer.model.is_row_written[rows] = True

    def _set_length_factor(self) -> None:
        if not self._is_warm_start:
            self._builder.length_factor = compute_length_factor(self._version, self._optimizer.trainer_count)

    def _is_anchoring(self) -> bool:
        """A model without weight decay was trained elsewhere, and may depend on the categories of single banks."""
        optimizer = self._optimizer
        has_work = optimizer.step_count > self._start_step_count
        has_records = len(optimizer.sampler.legitimate_rows) >= MIN_RECORD_COUNT
        is_model_eligible = optimizer.has_weight_decay and optimizer.model.embedding.size > 0
        return has_work and has_records and is_model_eligible and self._get_bank_count() >= MIN_BANK_COUNT

    def discard_work(self) -> None:
        """Forget the recorded steps and Adam's moments, which would bring discarded work back."""
        self._builder.discard_steps()
        self._optimizer.reset_moments()
