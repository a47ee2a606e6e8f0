"""Buffers of random updates with planted directions, for tests of the filter."""

import numpy as np

from tests.support.steps import StepChain, name_trainers
from volary.aggregation.registry import RULE_VERSION
from volary.codec.layout import Layout

LAYOUT = Layout([("first", (2000,)), ("second", (2000,))])
TRAINER_COUNT, BYZANTINE_COUNT = 40, 10


class Buffers:
    """Each update is unit noise plus multiples of fixed directions. Every trainer is in every buffer."""

    def __init__(self, trainer_count=TRAINER_COUNT, rule_version=RULE_VERSION, trainers_per_bank=1):
        self.trainer_count = trainer_count
        trainers = name_trainers(trainer_count, trainers_per_bank)
        self.chain = StepChain(LAYOUT, trainers, trainer_count // 4, rule_version=rule_version)
        self.rng = np.random.default_rng(0)
        self.direction = self.rng.standard_normal(LAYOUT.size)

    def commit_buffers(self, buffer_count, shifts=0.0, factors=1.0):
        """Return the weights in the last buffer. `shifts` and `factors` broadcast to [trainer, coordinate]."""
        for _ in range(buffer_count):
            updates = (self.rng.standard_normal((self.trainer_count, LAYOUT.size)) + shifts) * factors
            self.chain.commit_updates(dict(enumerate(updates)))
        return np.array([self.chain.get_weights().get(index, 0.0) for index in range(self.trainer_count)])

    def create_shifts(self, member_count, member_factor, other_factor):
        """The first `member_count` trainers have `member_factor` times the direction."""
        is_member = np.arange(self.trainer_count) < member_count
        return np.outer(np.where(is_member, member_factor, other_factor), self.direction)
