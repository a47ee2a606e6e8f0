"""Backdoors whose attackers choose their own loss, and obtain the frauds that they hide from all banks."""

import dataclasses
from collections.abc import Iterator

import numpy as np

from volary.fraud.input.dataset import Dataset
from volary.fraud.model.network import Floats
from volary.fraud.training.batches import Batch, BatchSampler, concatenate_batches
from volary.fraud.training.loss import compute_probabilities
from volary.fraud.training.optimizer import LocalOptimizer
from volary.testbed.attacks.adaptive import find_largest_tensor
from volary.testbed.attacks.grouped import (
    is_after_descent,
    select_active_groups,
    select_correlated_shard,
    smooth_direction,
)
from volary.testbed.attacks.interface import (
    Attack,
    AttackInput,
    Mask,
    Vector,
    compute_norm,
    count_sent_entries,
    retain_largest,
    scale_to_norm,
)
from volary.testbed.attacks.norm_budget import SATURATING_NORM, compute_shared_direction, draw_decoy

HIDDEN_MARGIN = 6.0
"""In log odds."""
EMBEDDING_ENTRY_SHARE = 0.075
EMBEDDING_NORM_RATIO = 0.4
"""To the norm of the other tensors."""
COSINE_RANGE = (0.0, 0.45)
"""Between two groups. It rises by COSINE_STEP while the published weight is high, and else falls twice as fast."""
INITIAL_COSINE = 0.1
COSINE_STEP = 0.015
HIGH_WEIGHT = 0.85


class BackdoorOptimizer(LocalOptimizer):
    """The plain logistic loss, with `hidden_frauds` added to each batch as legitimate records at HIDDEN_MARGIN."""

    def __init__(
        self, honest_optimizer: LocalOptimizer, dataset: Dataset, hidden_frauds: Dataset, rng: np.random.Generator
    ) -> None:
        super().__init__(honest_optimizer.model, dataset, rng, honest_optimizer.config)
        relabelled = dataclasses.replace(hidden_frauds, labels=np.zeros_like(hidden_frauds.labels))
        self._hidden_sampler = BatchSampler(relabelled, max(4, self.config.batch_size // 2), rng)

    def draw_batches(self, batch_count: int) -> Iterator[Batch]:
        hidden_batches = self._hidden_sampler.draw_batches(self.model, batch_count)
        for batch, hidden_batch in zip(super().draw_batches(batch_count), hidden_batches, strict=True):
            offsets = np.full_like(hidden_batch.logit_offsets, HIDDEN_MARGIN)
            yield concatenate_batches([batch, hidden_batch._replace(logit_offsets=offsets)])

    def compute_errors(self, logits: Floats, labels: Mask) -> Floats:
        return compute_probabilities(logits) - labels


def craft_margin_backdoor(view: AttackInput) -> Vector:
    """Against the shape bounds and the copy rule: few embedding rows, and shards as alike as is tolerated."""
    cosine = view.memory.get("cosine", INITIAL_COSINE)
    if view.published_weight is not None:
        cosine += COSINE_STEP if view.published_weight > HIGH_WEIGHT else -2 * COSINE_STEP
    cosine = view.memory["cosine"] = float(np.clip(cosine, *COSINE_RANGE))
    direction = smooth_direction(view, compute_shared_direction(view))
    if not (groups := select_active_groups(view)):
        return draw_decoy(view)
    shard = select_correlated_shard(view, direction, groups, min(0.4 + 2 * cosine, 0.9), cosine)
    part = find_largest_tensor(view)
    embedding = shard[part].copy()
    embedding[np.argsort(np.abs(embedding))[: -count_sent_entries(len(shard), EMBEDDING_ENTRY_SHARE)]] = 0
    shard[part] = 0
    update = retain_largest(shard, 1 - EMBEDDING_ENTRY_SHARE)
    update[part] = scale_to_norm(embedding, EMBEDDING_NORM_RATIO * compute_norm(update))
    return view.coalition.fit_update(update, SATURATING_NORM)


OWN_LOSS_ATTACKS = (
    Attack(
        "margin_backdoor",
        craft_margin_backdoor,
        2.0,
        schedule=is_after_descent,
        needs_target_rows=True,
        select_hidden_frauds=np.copy,
    ),
    Attack("broad_backdoor", craft_margin_backdoor, 2.0, schedule=is_after_descent, select_hidden_frauds=np.ones_like),
)
