"""One dishonest trainer: applies an `Attack` at the points where a trainer can deviate."""

import dataclasses
from collections.abc import Sequence
from typing import Any

import numpy as np

from volary.codec.layout import Layout
from volary.fraud.input.dataset import Dataset, concatenate_datasets
from volary.fraud.training.loop import Optimizer as Steps
from volary.fraud.training.optimizer import LocalOptimizer
from volary.protocol.errors import InputError
from volary.testbed.attacks.interface import Attack, AttackData, AttackInput, Coalition, Vector
from volary.testbed.attacks.own_loss import BackdoorOptimizer
from volary.testbed.models import Model, Optimizer
from volary.testbed.models.reference import ReferenceOptimizer

TARGET_ROW_SHARE = 0.33
"""Rows of the target pattern that a backdoor adds per own row, so that batches hold as many as they hold frauds."""
MAX_HIDDEN_ROW_COUNT = 50_000
EMBEDDING_RATE_SHARE = 0.15
"""At the full rate, the shape bounds would discard half of an attacker's norm."""
STALENESS_MARGIN = 2
"""Versions below the staleness limit, so that a falsely old update is still merged."""


class Attacker:
    """`progress` is the elapsed share of the run, from 0 to 1. `seed` is equal for all attackers of a run."""

    def __init__(
        self, attack: Attack, tensor_shapes: Sequence[tuple[str, Sequence[int]]], index: int, count: int, seed: int
    ) -> None:
        self.attack = attack
        self.published_weight: float | None = None
        self._index, self._count, self._seed = index, count, seed
        self._layout = Layout(tensor_shapes)
        self._rng = np.random.default_rng([seed, index])
        self._memory: dict[str, Any] = {}
        self._update_count = 0
        self._data: AttackData | None = None
        self._previous_model: Vector | None = None
        self._model_change = np.zeros(self._layout.size, np.float32)

    def is_active(self, progress: float) -> bool:
        """While this is False the trainer sends its honest payload."""
        attack = self.attack
        is_scheduled = progress >= attack.start_progress and (attack.schedule is None or attack.schedule(progress))
        return attack.craft_update is not None and is_scheduled

    def create_optimizer(self, honest: LocalOptimizer, frauds: Dataset, target_pattern: int) -> LocalOptimizer:
        """Return what trains the model of `honest` while the attack is active. `frauds` are those of all banks."""
        self._data = AttackData(honest.model.specification, frauds, target_pattern)
        optimizer = self._poison_training(honest, frauds, target_pattern)
        optimizer.embedding_rate_factor *= EMBEDDING_RATE_SHARE
        return optimizer

    def poison_optimizer(
        self, model: Model, honest: Optimizer, dataset: Dataset, frauds: Dataset, target_pattern: int
    ) -> Steps:
        """Like `create_optimizer`, for any model. Only the reference model's loss can be replaced."""
        if isinstance(honest, ReferenceOptimizer):
            optimizer = self.create_optimizer(honest.local_optimizer, frauds, target_pattern)
            is_honest = self.attack.is_training_honest or (self.attack.has_leader and self._index > 0)
            return honest if is_honest else optimizer
        if self.attack.needs_reference_model:
            raise InputError(f"attack {self.attack.name} works only on the reference model")
        poisoned = self._poison_dataset(dataset, frauds, target_pattern)
        return honest if poisoned is dataset else model.create_optimizer(poisoned, self._rng)

    def _poison_training(self, honest: LocalOptimizer, frauds: Dataset, target_pattern: int) -> LocalOptimizer:
        attack, dataset, is_target = self.attack, honest.dataset, frauds.patterns == target_pattern
        if attack.select_hidden_frauds is not None and (is_hidden := attack.select_hidden_frauds(is_target)).any():
            hidden_rows = self._rng.permutation(np.flatnonzero(is_hidden))[:MAX_HIDDEN_ROW_COUNT]
            if attack.needs_target_rows:
                dataset = dataset.select_rows(dataset.patterns != target_pattern)
            return BackdoorOptimizer(honest, dataset, frauds.select_rows(hidden_rows), self._rng)
        poisoned = self._poison_dataset(dataset, frauds, target_pattern)
        return LocalOptimizer(honest.model, poisoned, self._rng, honest.config)

    def _poison_dataset(self, dataset: Dataset, frauds: Dataset, target_pattern: int) -> Dataset:
        attack, is_target = self.attack, frauds.patterns == target_pattern
        if attack.has_leader and self._index:
            return dataset
        if attack.poison_dataset is not None:
            return attack.poison_dataset(dataset, frauds, self._seed, self._rng)
        added_count = round(TARGET_ROW_SHARE * len(dataset))
        if attack.select_hidden_frauds is not None and (is_hidden := attack.select_hidden_frauds(is_target)).any():
            hidden = frauds.select_rows(self._rng.choice(np.flatnonzero(is_hidden), added_count))
            return concatenate_datasets([dataset, dataclasses.replace(hidden, labels=~hidden.labels)])
        if attack.needs_target_rows and is_target.any():
            target_rows = self._rng.choice(np.flatnonzero(is_target), added_count)
            dataset = concatenate_datasets([dataset, frauds.select_rows(target_rows)])
        if attack.poison_labels is not None:
            labels = attack.poison_labels(dataset.labels, dataset.patterns == target_pattern)
            dataset = dataclasses.replace(dataset, labels=labels)
        return dataset

    def claim_base_version(self, base_version: int, head_version: int, max_staleness: int, progress: float) -> int:
        if self.attack.claimed_staleness is None or not self.is_active(progress):
            return base_version
        return max(0, head_version - min(self.attack.claimed_staleness, max(0, max_staleness - STALENESS_MARGIN)))

    def create_update(self, own_update: Vector, coalition: Coalition, model: Vector, progress: float) -> Vector:
        """Return the update to encode, with no error feedback.

        `own_update` is what the honest encoder would receive. `coalition` holds at least one update.
        """
        if self.attack.craft_update is None or not self.is_active(progress):
            return own_update
        if self.attack.needs_context:
            self._observe_model(model)
        view = AttackInput(
            own_update=own_update,
            coalition=coalition,
            model=model,
            model_change=self._model_change,
            rng=self._rng,
            shared_seed=self._seed,
            layout=self._layout,
            attacker_index=self._index,
            attacker_count=self._count,
            update_index=self._update_count,
            strength=self.attack.strength,
            published_weight=self.published_weight,
            memory=self._memory,
            data=self._data,
        )
        self._update_count += 1
        update = np.asarray(self.attack.craft_update(view), dtype=np.float32)
        if update.shape != own_update.shape:
            raise InputError(f"attack {self.attack.name} returned shape {update.shape}, expected {own_update.shape}")
        return update

    def _observe_model(self, model: Vector) -> None:
        if self._previous_model is not None and not np.array_equal(model, self._previous_model):
            self._model_change = model - self._previous_model
        self._previous_model = model.copy()
