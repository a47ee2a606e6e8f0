"""A test bed model whose honest trainers are differentially private, for promises 4 and 5 on real processes.

    PYTHONPATH=. volary testbed run benchmarks/private_cluster.toml --attack sign_flip

It uses the product's ledger, clipping and noise. A trainer's few generated records stand for FRAUD_COUNT frauds, so the
ratio of signal to noise is that of a real trainer, though the stated epsilon does not hold for the generated records.
Attackers add no noise.
"""

import datetime

import numpy as np

from volary.fraud.training.private import gradient
from volary.privacy.accounting import compute_noise_multiplier
from volary.privacy.noise import add_gaussian_noise
from volary.protocol.privacy import PrivacyPolicy
from volary.testbed.models.reference import ReferenceModel

FRAUD_COUNT = 20_000


class PrivateModel(ReferenceModel):
    _dataset = None

    def create_optimizer(self, dataset, rng):
        self._dataset = self._dataset or dataset
        return super().create_optimizer(dataset, rng)

    def run_loop(self, trainer, optimizer, pace):
        labels, rng = self._dataset.labels, np.random.default_rng(0)
        rate = min(1, 3 * labels.sum() / (~labels).sum())
        policy = PrivacyPolicy(start_time=datetime.datetime.now(datetime.UTC))
        trainer._budget._configured_policy = policy  # The test bed writes no `privacy` section.
        while True:
            trainer.synchronize()
            if not trainer.wait_for_signal(1) or (claim := trainer.claim_budget()) is None:
                continue
            trainer.synchronize()
            records = self._dataset.select_rows(labels | (rng.random(len(labels)) < rate))
            total = gradient.sum_clipped_gradients(self.network, records, rate) * np.float32(FRAUD_COUNT / labels.sum())
            add_gaussian_noise(total, compute_noise_multiplier(policy, claim.share))
            gradient.apply_noisy_sum(self.network, total, claim.step_factor)
            trainer.submit()
