"""The trainers' side of a simulation: local training, error feedback and attacks."""

from collections.abc import Mapping, Sequence

import numpy as np

from volary.codec.layout import FloatArray, Layout
from volary.codec.sparse import decode_sparse, encode_update, encode_with_feedback
from volary.fraud.input.dataset import Dataset, concatenate_datasets
from volary.fraud.model.network import FraudModel, ModelSpecification
from volary.fraud.training.controller import UpdateController
from volary.fraud.training.optimizer import LocalOptimizer, OptimizerConfig
from volary.protocol.update import BufferEntry
from volary.testbed.attacks import Attacker, Coalition, load_attack
from volary.testbed.simulator.chain import BufferedUpdate
from volary.testbed.simulator.schedule import LocalWork, Submission
from volary.testbed.simulator.settings import DENSE_FEDBUFF, SimulationSettings
from volary.testbed.simulator.workload import find_victims
from volary.trainer.accumulator import RESIDUAL_DECAY


class SimulatedTrainers:
    """Work runs when its version is the head, so no earlier version is kept in memory."""

    def __init__(
        self,
        settings: SimulationSettings,
        specification: ModelSpecification,
        datasets: Sequence[Dataset],
        attackers: Sequence[int],
        target_pattern: int,
    ) -> None:
        self._settings = settings
        self._layout = Layout(specification.tensor_shapes)
        self._trainer_ids = settings.get_trainer_ids()
        self._max_staleness = settings.derive_parameters().max_staleness
        self._model = FraudModel(specification)
        config = OptimizerConfig(
            name=settings.optimizer,
            learning_rate=settings.learning_rate,
            shared_moment_share=settings.shared_moment_share,
            drift_correction_share=settings.drift_correction_share,
            final_embedding_factor=settings.final_embedding_factor,
        )
        self._optimizers, self._controllers = [], []
        for index, dataset in enumerate(datasets):
            batch_rng, probe_rng = np.random.default_rng([settings.seed, index, 3, settings.batch_seed]).spawn(2)
            self._optimizers.append(LocalOptimizer(self._model, dataset, batch_rng, config))
            self._controllers.append(UpdateController(self._optimizers[-1], probe_rng, settings.is_emphasizing))
        self._residuals = np.zeros((len(datasets), self._layout.size), np.float32)
        self._local_changes: dict[int, FloatArray] = {}
        """Of the trainers that are within an update."""
        self._contents: dict[Submission, bytes | FloatArray] = {}
        attack = load_attack(settings.attack)
        self._attackers = {
            trainer: Attacker(attack, self._layout.tensor_shapes, index, len(attackers), settings.seed)
            for index, trainer in enumerate(attackers)
            if attack.craft_update is not None
        }
        frauds = concatenate_datasets([rows.select_rows(rows.labels) for rows in datasets])
        self._attack_optimizers = {
            trainer: attacker.create_optimizer(self._optimizers[trainer], frauds, target_pattern)
            for trainer, attacker in self._attackers.items()
        }
        self._removed_trainers = set(attackers if settings.are_attackers_removed else ())
        self._victims = find_victims(datasets, target_pattern, attackers)
        self._victim_updates: dict[int, FloatArray] = {}
        self._own_updates: dict[Submission, FloatArray] = {}
        self._newest_own_updates: dict[int, FloatArray] = {}

    def run_work(self, work: LocalWork, base: FloatArray) -> None:
        trainer = work.trainer
        optimizer, residual = self._optimizers[trainer], self._residuals[trainer]
        is_active = False
        if attacker := self._attackers.get(trainer):
            is_active = attacker.is_active(work.start_time / self._settings.duration_seconds)
            optimizer = self._attack_optimizers[trainer] if is_active else optimizer
        flat, change = self._model.flat, self._local_changes.pop(trainer, None)
        with np.errstate(over="ignore", invalid="ignore"):
            if change is not None:
                np.add(base, change, out=flat)
            else:
                flat[:] = base
                if not is_active:
                    self._controllers[trainer].start_update()
            optimizer.run_steps(work.step_count)
            if work.submission is None:
                self._local_changes[trainer] = np.subtract(flat, base, out=change)
                return
            self._controllers[trainer].finish_update()
            flat -= base
        if np.isfinite(flat).all():
            residual += flat
        if attacker:
            self._own_updates[work.submission] = residual.copy()
        if self._settings.rule == DENSE_FEDBUFF:
            self._contents[work.submission] = residual.copy()
            residual.fill(0)
        else:
            self._contents[work.submission] = encode_with_feedback(self._layout, residual)
            residual *= RESIDUAL_DECAY

    def collect_updates(
        self, submissions: Sequence[Submission], head_version: int, model: FloatArray, progress: float
    ) -> list[BufferedUpdate]:
        """Return a buffer's updates. Attackers craft theirs last, with knowledge of the head."""
        contents = {submission: self._contents.pop(submission) for submission in submissions}
        base_versions = {submission: submission.base_version for submission in submissions}
        own_updates = {item: self._own_updates.pop(item) for item in submissions if item.trainer in self._attackers}
        self._newest_own_updates.update((item.trainer, update) for item, update in own_updates.items())
        coalition = self._create_coalition(
            {item.trainer: contents[item] for item in submissions if item not in own_updates}
        )
        for submission, own_update in own_updates.items():
            attacker = self._attackers[submission.trainer]
            if attacker.is_active(progress):
                update = attacker.create_update(own_update, coalition, model, progress)
                contents[submission] = self._encode_attack(update)
                base_versions[submission] = attacker.claim_base_version(
                    submission.base_version, head_version, self._max_staleness, progress
                )
        return [
            BufferedUpdate(
                BufferEntry(f"{item.trainer}-{item.sequence}", self._trainer_ids[item.trainer], base_versions[item]),
                content,
            )
            for item, content in contents.items()
            if item.trainer not in self._removed_trainers
        ]

    def observe_weights(self, weights: Mapping[str, float]) -> None:
        """Tell the attackers their weights in the newest record, which every member can read."""
        for trainer, attacker in self._attackers.items():
            attacker.published_weight = weights.get(self._trainer_ids[trainer], attacker.published_weight)

    def _create_coalition(self, honest_contents: Mapping[int, bytes | FloatArray]) -> Coalition:
        if self._settings.is_omniscient and self._attackers:
            updates = {trainer: self._decode_content(content) for trainer, content in honest_contents.items()}
            self._victim_updates.update((trainer, updates[trainer]) for trainer in self._victims if trainer in updates)
            victims = sorted(self._victim_updates, key=lambda trainer: trainer not in updates)
            return Coalition(list(updates.values()), [self._victim_updates[trainer] for trainer in victims])
        return Coalition([self._newest_own_updates[key] for key in self._attackers if key in self._newest_own_updates])

    def _decode_content(self, content: bytes | FloatArray) -> FloatArray:
        if not isinstance(content, bytes):
            return content
        update = np.zeros(self._layout.size, np.float32)
        indices, values = decode_sparse(self._layout, content)
        update[indices] = values
        return update

    def _encode_attack(self, update: FloatArray) -> bytes | FloatArray:
        """Values that the store would refuse as not finite are replaced, so that the attacker stays in the buffer."""
        update = np.nan_to_num(update)
        return update if self._settings.rule == DENSE_FEDBUFF else encode_update(self._layout, update)
