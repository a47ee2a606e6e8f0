"""Measure learning with differential privacy, on streams of 1 to 40 million records, in virtual time.

    python benchmarks/private_learning.py epsilon=3 data=payments seed=900
    python benchmarks/private_learning.py epsilon=0 data=payments seed=900
    python benchmarks/private_learning.py represented_trainer_count=24 attacker_share=0.25 attack=sharded_ascent

Each KEY=VALUE names a field of SimulationSettings or of PrivacySettings, or a constant of `private.gradient`.
The run is one lifetime. A step reads a sample of a trainer's stream, and scales the sum to the stream's
size. With fewer trainers than `represented_trainer_count`, each has the noise of the mean of those that it stands for.
"""

import dataclasses
import datetime
import json
import math
import sys

import msgspec
import numpy as np

from volary.aggregation.step import run_step
from volary.fraud.training.private import gradient
from volary.privacy.accounting import compute_noise_multiplier
from volary.privacy.budget import Claim
from volary.protocol.privacy import DEFAULT_LIFETIME_HOURS, SECONDS_PER_HOUR, PrivacyPolicy
from volary.testbed.models.reference import ReferenceModel
from volary.testbed.simulator import SimulationSettings, run_simulation
from volary.testbed.simulator.workload import create_workload

DEFAULT_FIELDS = {"stream": "skewed", "data": "payments", "seed": 1, "checkpoint_count": 6}
DEFAULT_FIELDS |= {
    "bank_count": 12,
    "trainers_per_bank": 2,
    "duration_seconds": DEFAULT_LIFETIME_HOURS * SECONDS_PER_HOUR,
}
SAMPLE_ROW_COUNTS = (1536, 512)
"""By label."""


class PrivacySettings(msgspec.Struct):
    epsilon: float = 3.0
    """0 runs the trainer that has no differential privacy."""
    represented_trainer_count: int = 1200
    later_record_share: float | None = None
    """The run is two lifetimes. The second partition has this share of the first one's records."""
    record_factor: float = 1.0
    """Multiplies the size of every stream."""


class PrivateModel(ReferenceModel):
    """The test bed creates it by name, so its settings are class attributes."""

    policy = None
    noise_factor = later_record_share = 1.0
    class_counts = None
    """By the `id` of a trainer's sample."""

    def create_optimizer(self, dataset, rng):
        """An attacker's wrapper may train on other labels. Such an optimizer is not private."""
        optimizer = super().create_optimizer(dataset, rng)
        if id(dataset) in self.class_counts and not hasattr(self, "_honest"):
            self._honest, self._dataset, self._rng = optimizer, dataset, rng
        return optimizer

    def run_loop(self, trainer, optimizer, pace):
        if optimizer is not self._honest:
            return super().run_loop(trainer, optimizer, pace)
        class_rows = [np.flatnonzero(self._dataset.labels == label) for label in (False, True)]
        record_counts = self.class_counts[id(self._dataset)] * (gradient.DEFAULT_LEGITIMATE_RATE, 1)
        trainer.synchronize()
        spent_time = pace.get_time()
        while True:
            pace.sleep(0.5)
            trainer.wait_for_signal(pace.work_period_seconds)
            if trainer.has_pending_update:
                continue
            trainer.synchronize()
            claim, spent_time = Claim(self.policy, spent_time, pace.get_time() - spent_time), pace.get_time()
            total = self._rng.standard_normal(self.network.flat.size, np.float32)
            record_share = 1 if claim.start_time < self.policy.lifetime_seconds else self.later_record_share
            total *= self.noise_factor / record_share * compute_noise_multiplier(self.policy, claim.share)
            for rows, record_count, row_count in zip(class_rows, record_counts, SAMPLE_ROW_COUNTS, strict=True):
                sample = self._dataset.select_rows(self._rng.choice(rows, min(row_count, len(rows)), replace=False))
                sample_sum = gradient.sum_clipped_gradients(self.network, sample, gradient.DEFAULT_LEGITIMATE_RATE)
                total += np.float32(record_count / len(sample)) * sample_sum
            gradient.apply_noisy_sum(self.network, total, claim.step_factor)
            trainer.submit()


def run_private_step(inputs):
    """The simulator's roster has no policy, on which the rule's rate may depend."""
    roster = msgspec.structs.replace(inputs.roster, privacy=PrivateModel.policy)
    return run_step(dataclasses.replace(inputs, roster=roster))


def measure_run(fields):
    for name in [name for name in fields if name.isupper()]:
        getattr(gradient, name)
        setattr(gradient, name, float(fields.pop(name)))
    privacy = msgspec.convert(fields, PrivacySettings, strict=False)
    fields = DEFAULT_FIELDS | {name: value for name, value in fields.items() if not hasattr(privacy, name)}
    fields |= {"model": f"{__name__}:PrivateModel"} if privacy.epsilon else {}
    settings = msgspec.convert(fields, SimulationSettings, strict=False)
    workload = create_workload(settings)
    class_counts = workload.streams.class_counts * privacy.record_factor
    PrivateModel.class_counts = dict(zip(map(id, workload.trainer_datasets), class_counts, strict=True))
    PrivateModel.noise_factor = math.sqrt(len(class_counts) / privacy.represented_trainer_count)
    hours = settings.duration_seconds / SECONDS_PER_HOUR / (2 if privacy.later_record_share else 1)
    start_time = datetime.datetime.fromtimestamp(0, datetime.UTC)
    PrivateModel.policy = PrivacyPolicy(start_time=start_time, epsilon=privacy.epsilon, lifetime_hours=hours)
    PrivateModel.later_record_share = privacy.later_record_share or 1
    result = run_simulation(settings, run_private_step if privacy.epsilon else run_step, workload)
    last, times = result.curve[-1], [point.time for point in result.curve]
    curve = np.interp(np.array([0.1, 0.25, 0.5, 0.75, 1]) * times[-1], times, [point.auprc for point in result.curve])
    return {
        "auprcs": curve.round(3).tolist(),
        "balanced_accuracy": round(last.balanced_accuracy, 3),
        "slow_recall": round(last.slow_recall, 2),
        "attacker_weight": last.attacker_weight,
        "mean_fraud_count": round(class_counts[:, 1].mean()),
        "honest_rejection_share": round(sum(result.honest_rejection_counts.values()) / sum(result.update_counts), 3),
        "cpu_seconds": result.cpu_seconds,
    }


if __name__ == "__main__":
    print(*sys.argv[1:], json.dumps(measure_run(dict(argument.split("=") for argument in sys.argv[1:]))))
