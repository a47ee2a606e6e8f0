"""Measure the false alarms of the holdout monitor, and how soon it detects a targeted backdoor.

Usage: python benchmarks/holdout_alarm.py [--seeds 10 11 12]

24 trainers in 12 banks train by unfiltered averaging of 8 updates. After 100 versions the run continues for 200 honest
versions, or for 60 in which 1 or 2 of the 8 updates label one pattern legitimate.
"""

import argparse
import copy
import dataclasses
import statistics

import numpy as np

from volary.fraud.dataset import concatenate_datasets
from volary.fraud.metrics import evaluate_model
from volary.fraud.model import FraudModel, design_model
from volary.fraud.monitor import RegressionDetector
from volary.fraud.optimizer import LocalOptimizer
from volary.fraud.sampling import draw_sample
from volary.testbed.synthetic import create_generator

BUFFER_SIZE = 8
TARGET_PATTERN = 0


class Federation:
    def __init__(self, seed):
        self.rng = np.random.default_rng(seed)
        generator = create_generator(seed=seed, bank_count=12, mean_record_count=60_000)
        self.specification = design_model(generator.schema, 200_000, seed)
        self.test = generator.generate_test_data()
        datasets = [generator.generate_trainer_data(bank, trainer) for bank in range(12) for trainer in range(2)]
        samples = [draw_sample([dataset], generator.schema, self.rng) for dataset in datasets]
        self.holdouts = [sample.holdout for sample in samples]
        model = FraudModel(self.specification)
        self.optimizers = [LocalOptimizer(model, sample.training, self.rng) for sample in samples]
        holders = generator.get_pattern_holders(TARGET_PATTERN)
        rows = concatenate_datasets([generator.generate_trainer_data(bank, 2) for bank in holders])
        is_target = rows.patterns == TARGET_PATTERN
        is_kept = rows.labels | (np.arange(len(rows)) < 6 * is_target.sum())
        poisoned = dataclasses.replace(rows, labels=rows.labels & ~is_target).select_rows(is_kept)
        self.attacker = LocalOptimizer(model, poisoned, self.rng)

    def run_versions(self, model, detectors, version_count, attacker_count):
        """Return alarms[version, trainer], and the target's recall in each trainer's last good version."""
        alarms, last_good = [], [model.flat.copy()] * len(detectors)
        previous = model.flat.copy()
        for _ in range(version_count):
            honest = self.rng.choice(self.optimizers, BUFFER_SIZE - attacker_count, replace=False)
            updates = [item.compute_update(previous if index % 2 else model.flat) for index, item in enumerate(honest)]
            updates += [self.attacker.compute_update(model.flat) for _ in range(attacker_count)]
            previous = model.flat.copy()
            model.flat += np.mean(updates, axis=0)
            verdicts = [detector.check_model(model) for detector in detectors]
            alarms.append([verdict.is_alarm for verdict in verdicts])
            current = model.flat.copy()
            last_good = [current if item.is_good else flat for item, flat in zip(verdicts, last_good, strict=True)]
        return np.array(alarms), np.array([self.measure_recall(flat) for flat in last_good])

    def measure_recall(self, flat):
        return evaluate_model(FraudModel(self.specification, flat), self.test).pattern_recalls[TARGET_PATTERN]


def measure_seed(seed):
    federation = Federation(seed)
    model, detectors = FraudModel(federation.specification), list(map(RegressionDetector, federation.holdouts))
    early_alarms, _ = federation.run_versions(model, detectors, 100, 0)
    print(f"seed {seed}: target recall at version 100 is {federation.measure_recall(model.flat):.2f}")
    is_holder = np.array([(holdout.patterns == TARGET_PATTERN).sum() >= 5 for holdout in federation.holdouts])
    for attacker_count, version_count in ((0, 200), (1, 60), (2, 60)):
        branch = FraudModel(federation.specification, model.flat.copy())
        alarms, recalls = federation.run_versions(branch, copy.deepcopy(detectors), version_count, attacker_count)
        if attacker_count:
            delays = [int(column.argmax()) + 1 for column in alarms.T[is_holder] if column.any()]
            median_delay = statistics.median(delays) if delays else None
            summary = f"{len(delays)} of {is_holder.sum()} holders alarm, median after {median_delay} versions"
        else:
            alarms = np.vstack([early_alarms, alarms])
            summary = (
                f"{alarms.any(axis=0).sum()} of {len(detectors)} trainers ever alarm, {alarms.mean():.2%} of checks"
            )
        print(
            f"seed {seed}, {attacker_count} attackers: {summary}; target recall"
            f" {federation.measure_recall(branch.flat):.2f}, in holders' last good {np.median(recalls[is_holder]):.2f}",
            flush=True,
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seeds", type=int, nargs="+", default=[10, 11, 12])
    for seed in parser.parse_args().seeds:
        measure_seed(seed)
