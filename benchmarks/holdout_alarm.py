"""Measure the false alarms of the holdout monitor, and how soon it detects a targeted backdoor.

Usage: python benchmarks/holdout_alarm.py [--generators clusters rules] [--seeds 10 11 12] [--recordings DIRECTORY]

24 trainers in 12 banks train by unfiltered averaging of 8 updates. After 100 versions the run continues for 200 honest
versions, or for 60 in which 1 or 2 of the 8 updates label one pattern legitimate. Each branch is also replayed with a
restart of every trainer at its start, with version 100 as the last good version.

With --recordings, the holdout ranks of each run are saved, and later calls replay them through the current detector
without training. Delete the directory after a change to training or to a generator.
"""

import argparse
import dataclasses
import statistics
from pathlib import Path

import numpy as np

from volary.fraud.evaluation.metrics import evaluate_model
from volary.fraud.evaluation.monitor import RegressionDetector, compute_log_ranks
from volary.fraud.input.dataset import concatenate_datasets
from volary.fraud.input.sampling import draw_sample
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.optimizer import LocalOptimizer
from volary.testbed.synthetic import GENERATORS, create_generator

BUFFER_SIZE = 8
TARGET_PATTERN = 0
MIN_TARGET_CASE_COUNT = 5
COMMON_VERSION_COUNT = 100
BRANCH_VERSION_COUNTS = {0: 200, 1: 60, 2: 60}
"""By the number of poisoned updates per version."""


class Federation:
    def __init__(self, generator_name, seed):
        self.rng = np.random.default_rng(seed)
        generator = create_generator(generator_name, seed=seed, bank_count=12, mean_record_count=60_000)
        self.specification = design_model(generator.schema, 200_000, seed)
        test = generator.generate_test_data()
        self.test = test.select_rows(
            (test.patterns == TARGET_PATTERN) | (~test.labels & (np.arange(len(test)) < 10_000))
        )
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

    def run_versions(self, model, version_count, attacker_count):
        """Return log_ranks[version, case] of all holdouts in order, and the target's recall in each version."""
        log_ranks, recalls = [], []
        previous = model.flat.copy()
        for _ in range(version_count):
            honest = self.rng.choice(self.optimizers, BUFFER_SIZE - attacker_count, replace=False)
            updates = [item.compute_update(previous if index % 2 else model.flat) for index, item in enumerate(honest)]
            updates += [self.attacker.compute_update(model.flat) for _ in range(attacker_count)]
            previous = model.flat.copy()
            model.flat += np.mean(updates, axis=0)
            log_ranks.append(np.concatenate([compute_log_ranks(model, holdout)[0] for holdout in self.holdouts]))
            recalls.append(evaluate_model(model, self.test).pattern_recalls[TARGET_PATTERN])
        return log_ranks, recalls


def record_run(generator_name, seed):
    """Return the arrays that `replay_branch` reads. Each branch includes the common versions."""
    federation = Federation(generator_name, seed)
    model = FraudModel(federation.specification)
    common_log_ranks, common_recalls = federation.run_versions(model, COMMON_VERSION_COUNT, 0)
    recording = {
        "case_counts": np.array([holdout.labels.sum() for holdout in federation.holdouts]),
        "target_case_counts": np.array([(holdout.patterns == TARGET_PATTERN).sum() for holdout in federation.holdouts]),
    }
    for attacker_count, version_count in BRANCH_VERSION_COUNTS.items():
        branch = FraudModel(federation.specification, model.flat.copy())
        log_ranks, recalls = federation.run_versions(branch, version_count, attacker_count)
        recording[f"log_ranks_{attacker_count}"] = np.array(common_log_ranks + log_ranks)
        recording[f"recalls_{attacker_count}"] = np.array(common_recalls + recalls)
    return recording


def load_or_record_run(generator_name, seed, directory):
    if directory is None:
        return record_run(generator_name, seed)
    path = directory / f"{generator_name}-{seed}.npz"
    if not path.exists():
        directory.mkdir(parents=True, exist_ok=True)
        np.savez_compressed(path, **record_run(generator_name, seed))
    with np.load(path) as arrays:
        return dict(arrays)


def replay_branch(recording, attacker_count, start_index):
    """Return alarms[trainer, version] and each trainer's last good version, both indexed from `start_index`."""
    alarms, last_good_indices = [], []
    boundaries = np.cumsum(recording["case_counts"])[:-1]
    for log_ranks in np.split(recording[f"log_ranks_{attacker_count}"][start_index:], boundaries, axis=1):
        verdicts = list(map(RegressionDetector(log_ranks.shape[1]).check_log_ranks, log_ranks))
        alarms.append([verdict.is_alarm for verdict in verdicts])
        last_good_indices.append(max(index for index, verdict in enumerate(verdicts) if verdict.is_good))
    return np.array(alarms), np.array(last_good_indices)


def summarize_branch(recordings, attacker_count, start_index):
    """Pool the trainers of all `recordings`. Recalls are medians over the holders of the target pattern."""
    alarms, is_holder, final_recalls, last_good_recalls = [], [], [], []
    for recording in recordings:
        run_alarms, last_good_indices = replay_branch(recording, attacker_count, start_index)
        recalls = recording[f"recalls_{attacker_count}"][start_index:]
        alarms.extend(run_alarms)
        is_holder.extend(recording["target_case_counts"] >= MIN_TARGET_CASE_COUNT)
        final_recalls.extend([recalls[-1]] * len(run_alarms))
        last_good_recalls.extend(recalls[last_good_indices])
    alarms = np.array(alarms)
    if attacker_count:
        attack_alarms = alarms[is_holder, COMMON_VERSION_COUNT - start_index :]
        delays = [int(row.argmax()) + 1 for row in attack_alarms if row.any()]
        median_delay = statistics.median(delays) if delays else None
        summary = f"{len(delays)} of {sum(is_holder)} holders alarm, median after {median_delay} versions"
    else:
        summary = f"{alarms.any(axis=1).sum()} of {len(alarms)} trainers ever alarm, {alarms.mean():.3%} of checks"
    final_recall, last_good_recall = np.median(np.array([final_recalls, last_good_recalls])[:, is_holder], axis=1)
    return f"{summary}; target recall {final_recall:.2f}, in holders' last good {last_good_recall:.2f}"


def print_summary(title, recordings, start_index=0):
    for attacker_count in BRANCH_VERSION_COUNTS:
        summary = summarize_branch(recordings, attacker_count, start_index)
        print(f"{title}, {attacker_count} attackers: {summary}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--generators", nargs="+", choices=sorted(GENERATORS), default=["clusters"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[10, 11, 12])
    parser.add_argument("--recordings", type=Path, metavar="DIRECTORY")
    arguments = parser.parse_args()
    all_recordings = []
    for name in arguments.generators:
        for seed in arguments.seeds:
            all_recordings.append(load_or_record_run(name, seed, arguments.recordings))
            print_summary(f"{name}, seed {seed}", all_recordings[-1:])
        print_summary(f"{name}, all seeds", all_recordings[-len(arguments.seeds) :])
    print_summary("all runs", all_recordings)
    print_summary("all runs, after a restart", all_recordings, start_index=COMMON_VERSION_COUNT - 1)
