"""How often the jump detector rejects honest training, and how often it misses a jump. It needs no store.

    python -m benchmarks.sdk_jumps [--first-seed 0] [--seed-count 2]

Each run trains 30 work periods of 20 steps in numpy. A version is the previous one plus a share of this trainer's
work and of another trainer's, whose labels differ. The detector gets a sample after every step or every period.
"""

import argparse
import itertools
from collections import Counter, defaultdict

import numpy as np

from volary.codec.layout import Layout
from volary.trainer.jumps import JumpDetector, Sample, count_entries, select_entries
from volary.trainer.trail import Trail

PERIOD_COUNT, STEP_COUNT, EVENT_PERIOD = 30, 20, 20
LAYOUTS = {
    "linear": Layout([("weight", (16,)), ("bias", (1,))]),
    "mlp": Layout([("hidden", (16, 48)), ("weight", (48,)), ("bias", (1,))]),
}
HONEST_EVENTS = ["none", "rate x10", "rate x100 once", "labels flip", "rollback", "irregular calls", "own average"]
HONEST_EVENTS += ["irregular periods", "fast convergence"]
JUMP_EVENTS = ["checkpoint", "checkpoint, step", "rollback, checkpoint, step", "ema", "initialization", "master"]
JUMP_EVENTS += ["rollback, master"]


class Learner:
    def __init__(self, layout, optimizer, batch_size, rng):
        self.layout, self.optimizer, self.batch_size, self.rng = layout, optimizer, batch_size, rng
        self.teacher = 1 + 0.5 * rng.standard_normal(16)
        self.moments, self.count = np.zeros((2, layout.size)), 0
        self.seconds = 0
        """Each step takes 1."""
        self.fixed_features = rng.standard_normal((256, 16))

    def compute_step(self, flat):
        self.seconds += 1
        tensors, gradient = self.layout.split(flat), np.zeros_like(flat)
        gradients = self.layout.split(gradient)
        features = self.rng.standard_normal((self.batch_size, 16)) if self.batch_size else self.fixed_features
        hidden = np.tanh(features @ tensors["hidden"]) if "hidden" in tensors else features
        logits = hidden @ tensors["weight"] + tensors["bias"]
        labels = features @ self.teacher + 2 * np.sin(40 * features[:, 0]) > 5
        errors = (0.5 + 0.5 * np.tanh(logits / 2) - labels) / len(labels)
        gradients["weight"][...], gradients["bias"][...] = errors @ hidden, errors.sum()
        if "hidden" in tensors:
            gradients["hidden"][...] = features.T @ (np.outer(errors, tensors["weight"]) * (1 - hidden**2))
        if self.optimizer == "sgd":
            return -0.3 * gradient
        self.count += 1
        self.moments += [[0.1], [0.001]] * ([gradient, gradient**2] - self.moments)
        mean, square = self.moments / [[1 - 0.9**self.count], [1 - 0.999**self.count]]
        return -0.01 * mean / (np.sqrt(square) + 1e-8)


def run_case(layout, optimizer, batch_size, has_step_samples, event, seed):
    """Return the number of jumps before `EVENT_PERIOD`, and from then on."""
    rng, entries = np.random.default_rng(seed), select_entries(layout)
    own, other = (Learner(layout, optimizer, batch_size, rng) for _ in range(2))
    detector = JumpDetector(counts := count_entries(entries), Trail(sum(counts)))
    versions = [(0.15 * rng.standard_normal(layout.size)).astype(np.float32)]
    flat, average, checkpoints, jump_counts = versions[0].copy(), versions[0].copy(), [], [0, 0]
    optimum = np.random.default_rng([seed, 1]).standard_normal(layout.size)

    def read_sample():
        return np.concatenate([layout.split(flat)[name].flat[part] for name, part in entries.items()])

    def load_version():
        flat[:] = versions[-1]
        detector.start_descent(read_sample(), int(period >= EVENT_PERIOD and "rollback" in event))

    def check_parameters(is_submit=False):
        detector.observe_sample(Sample(read_sample(), seconds=own.seconds))
        own.seconds = 0
        if is_submit:
            detector.conclude_descent()
        if detector.is_confirmed:
            jump_counts[period >= EVENT_PERIOD] += 1
            load_version()

    for period in range(PERIOD_COUNT):
        is_event, is_after = period == EVENT_PERIOD, period >= EVENT_PERIOD
        if is_event and "rollback" in event:
            versions.append(versions[2])
        master = flat.copy()
        load_version()
        if is_after and "master" in event:
            flat[:] = master
        if is_event and event == "labels flip":
            own.teacher = -own.teacher
        if is_event and "checkpoint" in event:
            flat[:] = checkpoints[-1] if "rollback" in event else checkpoints[10]
        if is_event and event == "initialization":
            flat[:] = 0.15 * rng.standard_normal(layout.size)
        if is_event and event == "ema":
            flat[:] = average
        if is_event and event in ("checkpoint", "ema"):
            check_parameters()
        iterates = []
        is_irregular = event == "irregular periods"
        interval = rng.choice([1, 7, 1000]) if is_irregular else 1
        for step in range(rng.choice([1, 3, 20, 200]) if is_irregular else STEP_COUNT):
            factor = 10 if is_after and event == "rate x10" else 1
            factor = 100 if is_event and event == "rate x100 once" and step == seed % 3 else factor
            flat += factor * own.compute_step(flat)
            if event == "fast convergence" and period >= seed % 2 * EVENT_PERIOD:
                flat += 0.9 * (optimum - flat) + 0.1 * own.compute_step(flat)
            average += 0.01 * (flat - average)
            iterates.append(flat.copy())
            is_skipped = (step + 1) % interval or (event == "irregular calls" and is_after and period % 3 == 0)
            if has_step_samples and not is_skipped:
                check_parameters()
        if event == "own average":
            flat[:] = np.mean(iterates, 0)
        check_parameters(is_submit=True)
        checkpoints.append(flat.copy())
        other_flat = versions[-1].copy()
        for _ in range(STEP_COUNT):
            other_flat += other.compute_step(other_flat)
        share = (0.5, 0.15)[seed % 2]
        versions.append(versions[-1] + share * (flat + other_flat - 2 * versions[-1]))
    return jump_counts


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=2)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    for event, has_step_samples in itertools.product(HONEST_EVENTS + JUMP_EVENTS, [True, False]):
        totals, wrong_cases = Counter(), defaultdict(int)
        for name, optimizer, batch_size, seed in itertools.product(LAYOUTS, ["sgd", "adam"], [0, 16, 256], seeds):
            early, late = run_case(LAYOUTS[name], optimizer, batch_size, has_step_samples, event, seed)
            is_wrong = early > 0 or (late > 0) == (event in HONEST_EVENTS)
            totals.update(runs=1, wrong=is_wrong, jumps=early + late)
            if is_wrong:
                wrong_cases[f"{name}/{optimizer}/{batch_size}"] += 1
        print(f"{event:27} {'step' if has_step_samples else 'period':6}", dict(totals), dict(wrong_cases), flush=True)


if __name__ == "__main__":
    main()
