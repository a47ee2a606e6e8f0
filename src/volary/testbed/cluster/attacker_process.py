"""What makes a trainer process an attacker: poisoned data, updates shared with colluders, and a crafted payload."""

import time
from pathlib import Path

import numpy as np

from volary.codec.layout import FloatArray
from volary.codec.selection import Selection
from volary.codec.sparse import encode_entries_with_feedback, encode_update, encode_with_feedback
from volary.fraud.input.dataset import NO_PATTERN, Dataset
from volary.protocol.evaluation import EvaluationReceipt, EvaluationReport
from volary.testbed.attacks import Attacker, Coalition, load_attack
from volary.testbed.attacks.reports import falsify_report
from volary.testbed.attacks.training import AttackingOptimizer
from volary.testbed.cluster.plan import AttackPlan, TrainerPlan
from volary.testbed.data.dataset_files import map_dataset
from volary.testbed.models import Model, Optimizer
from volary.testbed.output import RunPaths
from volary.trainer.accumulator import UpdateDraft, is_finite
from volary.trainer.config import TrainerConfig
from volary.trainer.evaluation import HoldoutReporter
from volary.trainer.parameters import ParameterAdapter
from volary.trainer.shared import SharedState


class CoalitionFiles:
    """Each attacker's newest honest update, as one file that is replaced atomically."""

    def __init__(self, directory: Path, plan: AttackPlan) -> None:
        directory.mkdir(exist_ok=True)
        group_count = -(-plan.count // plan.coalition_size)
        self._own_path = directory / f"{plan.index}.npy"
        self._paths = [directory / f"{index}.npy" for index in range(plan.index % group_count, plan.count, group_count)]

    def exchange_update(self, own_update: FloatArray) -> Coalition:
        temporary_path = self._own_path.with_suffix(".tmp.npy")
        np.save(temporary_path, own_update, allow_pickle=False)
        temporary_path.replace(self._own_path)
        return Coalition([np.asarray(np.load(path, mmap_mode="r")) for path in self._paths if path.exists()])


class AttackingTrainer:
    """Provides the optimizer and the encoder that replace those of an honest trainer."""

    def __init__(
        self, plan: TrainerPlan, attack_plan: AttackPlan, model: Model, honest: Optimizer, dataset: Dataset
    ) -> None:
        paths, attack = RunPaths(plan.output_directory), load_attack(attack_plan.name, attack_plan.start)
        self._attacker = Attacker(attack, model.layout.tensor_shapes, attack_plan.index, attack_plan.count, plan.seed)
        self._coalition_files = CoalitionFiles(paths.coalitions, attack_plan)
        self._start_time = paths.start_marker.stat().st_mtime
        self._duration_seconds = plan.duration_seconds
        target_pattern = NO_PATTERN if attack_plan.target_pattern is None else attack_plan.target_pattern
        poisoned = self._attacker.poison_optimizer(model, honest, dataset, map_dataset(paths.frauds), target_pattern)
        self.optimizer = AttackingOptimizer(honest, poisoned, lambda: self._attacker.is_active(self._get_progress()))

    @property
    def accepts_sparse_drafts(self) -> bool:
        return self._attacker.attack.is_entrywise

    def encode_draft(self, draft: UpdateDraft) -> tuple[bytes, int]:
        """The codec has no NaN or infinity, so they are sent as zero and as its largest magnitude."""
        progress, own_update = self._get_progress(), draft.values.copy()
        honest_payload = _encode_values(draft, draft.values, has_feedback=True)
        if not self._attacker.is_active(progress):
            return honest_payload, draft.base_version
        payload = _encode_values(draft, self.craft_update(own_update, draft.model), has_feedback=False)
        versions = draft.base_version, draft.head_version, draft.max_staleness
        return payload, self._attacker.claim_base_version(*versions, progress)

    def craft_update(self, own_update: FloatArray, model: FloatArray) -> FloatArray:
        """Return the update to send, which is `own_update` while the attack is inactive."""
        needs_context = self._attacker.attack.needs_context
        coalition = self._coalition_files.exchange_update(own_update) if needs_context else Coalition([own_update])
        update = self._attacker.create_update(own_update, coalition, model, self._get_progress())
        return update if is_finite(update) else np.nan_to_num(update, copy=needs_context)

    def falsify_report(self, report: EvaluationReport) -> EvaluationReport:
        return falsify_report(self._attacker.attack, report, self._get_progress())

    def _get_progress(self) -> float:
        return min(1.0, (time.time() - self._start_time) / self._duration_seconds)


def _encode_values(draft: UpdateDraft, values: FloatArray, has_feedback: bool) -> bytes:
    if draft.indices is not None:
        return encode_entries_with_feedback(draft.layout, Selection(draft.indices, values))
    return encode_with_feedback(draft.layout, values) if has_feedback else encode_update(draft.layout, values)


class LyingReporter(HoldoutReporter):
    def __init__(self, config: TrainerConfig, parameters: ParameterAdapter, attacker: AttackingTrainer) -> None:
        super().__init__(config, parameters)
        self._attacker = attacker

    async def send_report(self, shared: SharedState, report: EvaluationReport) -> EvaluationReceipt:
        return await super().send_report(shared, self._attacker.falsify_report(report))
