"""The attackers of a simulation. They craft their updates when the buffer is sealed, with knowledge of the head."""

from collections.abc import Callable, Mapping, Sequence

import msgspec
import numpy as np

from volary.codec.layout import FloatArray, Layout
from volary.codec.sparse import apply_delta, encode_update
from volary.fraud.input.dataset import concatenate_datasets
from volary.testbed.attacks import Attacker, Coalition, load_attack
from volary.testbed.attacks.training import AttackingOptimizer
from volary.testbed.models import Model, Optimizer
from volary.testbed.simulator.chain import BufferedUpdate
from volary.testbed.simulator.settings import SimulationSettings
from volary.testbed.simulator.workload import Workload, find_victims
from volary.trainer.accumulator import Encoder, UpdateDraft, encode_draft


class SimulatedAttackers:
    def __init__(
        self, settings: SimulationSettings, layout: Layout, workload: Workload, attackers: Sequence[int]
    ) -> None:
        self._settings, self._layout, self._target_pattern = settings, layout, workload.target_pattern
        self._max_staleness = settings.derive_parameters().max_staleness
        trainer_ids, datasets = settings.get_trainer_ids(), workload.trainer_datasets
        attack = load_attack(settings.attack, settings.attack_start)
        self._attackers = {
            trainer_ids[trainer]: Attacker(attack, layout.tensor_shapes, index, len(attackers), settings.seed)
            for index, trainer in enumerate(attackers)
            if attack.craft_update is not None
        }
        self._datasets = dict(zip(trainer_ids, datasets, strict=True))
        self._frauds = concatenate_datasets([rows.select_rows(rows.labels) for rows in datasets])
        self._removed_ids = {trainer_ids[trainer] for trainer in attackers if settings.are_attackers_removed}
        self._victims = [trainer_ids[trainer] for trainer in find_victims(datasets, workload.target_pattern, attackers)]
        self._victim_updates: dict[str, FloatArray] = {}
        self._own_updates: dict[str, FloatArray] = {}
        """Each attacker's newest update, before the attack."""

    def wrap_optimizer(
        self, trainer_id: str, model: Model, honest: Optimizer, get_progress: Callable[[], float]
    ) -> Optimizer:
        if (attacker := self._attackers.get(trainer_id)) is None:
            return honest
        dataset = self._datasets[trainer_id]
        poisoned = attacker.poison_optimizer(model, honest, dataset, self._frauds, self._target_pattern)
        return AttackingOptimizer(honest, poisoned, lambda: attacker.is_active(get_progress()))

    def create_encoder(self, trainer_id: str) -> Encoder | None:
        def record_draft(draft: UpdateDraft) -> tuple[bytes, int]:
            self._own_updates[trainer_id] = draft.values.copy()
            return encode_draft(draft)

        return record_draft if trainer_id in self._attackers else None

    def poison_buffer(
        self, updates: Sequence[BufferedUpdate], head_version: int, model: FloatArray, progress: float
    ) -> list[BufferedUpdate]:
        """Values that the store would refuse as not finite are replaced, so that the attacker stays in the buffer."""
        coalition = self._create_coalition(updates)

        def poison_update(update: BufferedUpdate) -> BufferedUpdate:
            entry, attacker = update.entry, self._attackers.get(update.entry.trainer)
            if attacker is None or not attacker.is_active(progress):
                return update
            values = attacker.create_update(self._own_updates[entry.trainer], coalition, model, progress)
            base_version = attacker.claim_base_version(entry.base_version, head_version, self._max_staleness, progress)
            payload = encode_update(self._layout, np.nan_to_num(values))
            return BufferedUpdate(
                msgspec.structs.replace(entry, base_version=base_version), payload, update.rebased_version
            )

        return [poison_update(update) for update in updates if update.entry.trainer not in self._removed_ids]

    def observe_weights(self, weights: Mapping[str, float]) -> None:
        """Tell the attackers their weights in the newest record."""
        for trainer_id, attacker in self._attackers.items():
            attacker.published_weight = weights.get(trainer_id, attacker.published_weight)

    def _create_coalition(self, buffer: Sequence[BufferedUpdate]) -> Coalition:
        if not (self._settings.is_omniscient and self._attackers):
            return Coalition([self._own_updates[key] for key in self._attackers if key in self._own_updates])
        honest = (update for update in buffer if update.entry.trainer not in self._attackers)
        updates = {update.entry.trainer: self._decode_payload(update.payload) for update in honest}
        self._victim_updates.update((trainer, updates[trainer]) for trainer in self._victims if trainer in updates)
        victims = sorted(self._victim_updates, key=lambda trainer: trainer not in updates)
        return Coalition(list(updates.values()), [self._victim_updates[trainer] for trainer in victims])

    def _decode_payload(self, payload: bytes) -> FloatArray:
        update = np.zeros(self._layout.size, np.float32)
        apply_delta(self._layout, update, payload)
        return update
