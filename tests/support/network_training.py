"""Asynchronous training of a small network through `run_step`, with a seeded order of the trainers' steps."""

import itertools

import numpy as np

from tests.support.steps import StepChain, name_trainers
from volary.codec.layout import Layout
from volary.identity.roster import derive_parameters

FEATURE_COUNT, HIDDEN_COUNT, LOCAL_STEP_COUNT = 12, 24, 4
LAYOUT = Layout(
    [
        ("hidden", (FEATURE_COUNT, HIDDEN_COUNT)),
        ("biases", (HIDDEN_COUNT,)),
        ("output", (HIDDEN_COUNT,)),
        ("bias", (1,)),
    ]
)


def compute_gradient(values, features, labels):
    tensors, gradient = LAYOUT.split(values), LAYOUT.split(flat := np.zeros_like(values))
    hidden = np.maximum(features @ tensors["hidden"] + tensors["biases"], 0)
    errors = ((1 + np.tanh((hidden @ tensors["output"] + tensors["bias"]) / 2)) / 2 - labels) / len(labels)
    hidden_errors = np.outer(errors, tensors["output"]) * (hidden > 0)
    gradient["hidden"][:], gradient["biases"][:] = features.T @ hidden_errors, hidden_errors.sum(axis=0)
    gradient["output"][:], gradient["bias"][:] = errors @ hidden, errors.sum()
    return flat


class NetworkTraining:
    """Banks have two trainers. With `is_uniform` false, they differ in features, fraud rate, batch size and speed."""

    def __init__(self, trainer_count, optimizer="sgd", is_uniform=True, seed=0):
        parameters = derive_parameters(trainer_count)
        self.chain = StepChain(LAYOUT, name_trainers(trainer_count, 2), parameters.max_byzantine_count)
        self._buffer_size, self._optimizer, self._rng = parameters.buffer_size, optimizer, np.random.default_rng(seed)
        self.chain.model[:] = 0.25 * self._rng.standard_normal(LAYOUT.size)
        self._iterate = self.chain.model.copy()
        spreads = self._rng.uniform(-1, 1, (FEATURE_COUNT + 3, trainer_count // 2)).repeat(2, axis=1) * (not is_uniform)
        self._fraud_rates, self._batch_sizes = 0.1 * 4 ** spreads[0], (64 * 4 ** spreads[1]).astype(int)
        self._speeds, self._feature_means = 2 ** spreads[2], spreads[3:].T
        self._work, self._means, self._squares = np.zeros((3, trainer_count, LAYOUT.size), np.float32)
        self._step_counts = np.zeros(trainer_count, int)

    def run_rounds(self, round_count):
        """Return the weights of each trainer's updates."""
        weights = [[] for _ in self._speeds]
        for _ in range(round_count * len(weights) // self._buffer_size):
            updates = self._fill_buffer()
            change = self.chain.commit_updates(updates)
            self._iterate = self.chain.model + np.float32(self.chain.manifest.lookahead or 0) * change
            merged_weights = self.chain.get_weights()
            for index in updates:
                weights[index].append(merged_weights.get(index, 0.0))
        return weights

    def _fill_buffer(self):
        updates, shares = {}, self._speeds / self._speeds.sum()
        draws = (self._rng.choice(len(shares), 256, p=shares).tolist() for _ in itertools.count())
        indices = itertools.chain.from_iterable(draws)
        while len(updates) < self._buffer_size:
            self._take_step(index := next(indices))
            if self._step_counts[index] % LOCAL_STEP_COUNT == 0 and index not in updates:
                updates[index], self._work[index] = self._work[index].copy(), 0
        return updates

    def _take_step(self, index):
        labels = self._rng.random(self._batch_sizes[index]) < self._fraud_rates[index]
        features = self._rng.standard_normal((len(labels), FEATURE_COUNT)) + self._feature_means[index]
        values = self._iterate + self._work[index]
        gradient = compute_gradient(values, features + 0.9 * labels[:, None], labels)
        self._step_counts[index] += 1
        if self._optimizer == "sgd":
            self._work[index] -= 0.1 * gradient
            return
        self._means[index] += 0.1 * (gradient - self._means[index])
        self._squares[index] += 0.001 * (gradient * gradient - self._squares[index])
        mean = self._means[index] / (1 - 0.9 ** self._step_counts[index])
        square = self._squares[index] / (1 - 0.999 ** self._step_counts[index])
        self._work[index] -= 0.003 * (mean / (np.sqrt(square) + 1e-8) + 0.01 * values)
