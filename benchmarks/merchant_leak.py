"""Measure what a replica can infer from a trainer's updates, in virtual time (docs/privacy.md).

    python benchmarks/merchant_leak.py seed=0 data=clusters
    python benchmarks/merchant_leak.py --min-fraud-count 0
    python benchmarks/merchant_leak.py model=__main__:create_guarded_mlp  # or model=mlp, without the guard

Each KEY=VALUE names a field of SimulationSettings. The attacker reads every update of the run, knows which merchants
occur at each trainer, and fits a classifier on the true answers of half of the banks. A result is the true positive
rate at 1% false positives on the other half.
"""

import argparse
import json

import lightgbm
import msgspec
import numpy as np

from volary.aggregation.step import run_step
from volary.codec.sparse import apply_delta, decode_sparse
from volary.privacy import support
from volary.testbed.models import create_model
from volary.testbed.simulator import SimulationSettings, run_simulation
from volary.testbed.simulator.workload import create_workload

DEFAULT_FIELDS = {
    "bank_count": 10,
    "trainers_per_bank": 3,
    "parameter_count": 1_000_000,
    "duration_seconds": 400,
    "mean_record_count": 200_000,
    "slow_bank_share": 0.2,
    "checkpoint_count": 1,
}
FALSE_POSITIVE_RATE = 0.01
FEW_FRAUD_COUNT = 5
_STATISTIC_COUNT = 6


def create_guarded_mlp(settings):
    """Return the test bed's `mlp`, with the guard that `TorchTrainer` installs."""
    from volary.testbed.models.networks import create_mlp

    model = create_mlp(settings)
    model.parameters.guard.install_hooks()
    return model


class UpdateRecorder:
    """A step function that sums, by trainer and embedding row, the presence, signs and magnitudes of the updates."""

    def __init__(self, settings, workload, column):
        self._model = create_model(settings.create_model_settings(workload.schema))
        self._values, self._trainer_ids = self._model.read_values(), settings.get_trainer_ids()
        layout = self._model.layout
        index = next(index for index, name in enumerate(layout.names) if name.startswith("embedding"))
        self._table_slice, (self.row_count, width) = layout.slices[index], layout.tensor_shapes[index][1]
        self._frauds = workload.test_frauds.select_rows(np.arange(256))
        self._frauds.categorical[:, column] = 0
        self._statistics = np.zeros((len(self._trainer_ids), self.row_count, _STATISTIC_COUNT), np.float32)
        self._sums = np.zeros((len(self._trainer_ids), self.row_count, width), np.float32)

    def __call__(self, inputs):
        direction, table = self._compute_fraud_direction(), self._table_slice
        for entry in inputs.entries:
            if entry.update_id in inputs.payloads:
                indices, values = decode_sparse(inputs.layout, inputs.payloads[entry.update_id])
                is_in_table = (table.start <= indices) & (indices < table.stop)
                trainer = self._trainer_ids.index(entry.trainer)
                self._add_entries(trainer, indices[is_in_table] - table.start, values[is_in_table], direction)
        result = run_step(inputs)
        apply_delta(inputs.layout, self._values, result.delta)
        return result

    def get_features(self, trainer):
        """Return one line of features per embedding row."""
        sums = self._sums[trainer]
        return np.column_stack([self._statistics[trainer], sums, np.linalg.norm(sums, axis=1)])

    def _compute_fraud_direction(self):
        """Return the direction in which a merchant's row raises the scores of frauds."""
        width, scores = self._sums.shape[2], []
        for row in 0.1 * np.eye(width + 1, width):
            values = self._values.copy()
            values[self._table_slice][:width] = row
            self._model.write_values(values)
            scores.append(self._model.compute_scores(self._frauds).mean())
        direction = np.array(scores[:-1]) - scores[-1]
        return direction / (np.linalg.norm(direction) + 1e-12)

    def _add_entries(self, trainer, indices, values, direction):
        self._sums[trainer].ravel()[indices] += values
        rows, inverse = np.unique(indices // len(direction), return_inverse=True)
        changes = np.bincount(inverse, values * direction[indices % len(direction)], len(rows))
        norms = np.sqrt(np.bincount(inverse, values**2, len(rows)))
        statistics = [changes.clip(0), changes.clip(max=0), changes > 0, np.ones(len(rows)), norms, norms**2]
        self._statistics[trainer, rows] += np.column_stack(statistics)


def compute_true_positive_rate(positive_scores, negative_scores):
    """Ties are broken at random."""
    threshold = np.quantile(negative_scores, 1 - FALSE_POSITIVE_RATE, method="higher")
    tied_share = (FALSE_POSITIVE_RATE - np.mean(negative_scores > threshold)) / np.mean(negative_scores == threshold)
    return round(float(np.mean(positive_scores > threshold) + tied_share * np.mean(positive_scores == threshold)), 3)


def run_attack(samples):
    """`samples` has the features and fraud counts of the merchants of the known banks, then those of the others."""
    (features, counts), (test_features, test_counts) = (
        map(np.concatenate, zip(*part, strict=True)) for part in samples
    )
    parameters = {"objective": "binary", "num_leaves": 15, "lambda_l2": 5, "num_threads": 1, "verbose": -1}
    scores = lightgbm.train(parameters, lightgbm.Dataset(features, counts > 0), 60).predict(test_features)
    negative_scores = scores[test_counts == 0]
    has_few_frauds = (test_counts > 0) & (test_counts < FEW_FRAUD_COUNT)
    return {
        "all": compute_true_positive_rate(scores[test_counts > 0], negative_scores),
        "few_frauds": compute_true_positive_rate(scores[has_few_frauds], negative_scores),
    }


def measure_leak(settings):
    """Return the attack's results with three inputs. `other_banks` is what is known without the victim's bank."""
    workload = create_workload(settings)
    column = workload.schema.categorical_columns.index("merchant")
    recorder = UpdateRecorder(settings, workload, column)
    last_checkpoint = run_simulation(settings, recorder, workload).curve[-1]
    row_count, bank_size = recorder.row_count, settings.trainers_per_bank
    popularity = np.bincount(workload.test.categorical[:, column] % row_count, minlength=row_count)[:, None]
    total = sum(map(recorder.get_features, range(len(workload.trainer_datasets))))
    samples = {view: ([], []) for view in ("popularity", "other_banks", "updates")}
    for trainer, dataset in enumerate(workload.trainer_datasets):
        bank = trainer // bank_size
        merchants, inverse = np.unique(dataset.categorical[:, column], return_inverse=True)
        rows, fraud_counts = merchants % row_count, np.bincount(inverse, dataset.labels)
        bank_sum = sum(map(recorder.get_features, range(bank * bank_size, (bank + 1) * bank_size)))[rows]
        parts = [popularity[rows], total[rows] - bank_sum, np.hstack([recorder.get_features(trainer)[rows], bank_sum])]
        for index, halves in enumerate(samples.values()):
            halves[bank % 2].append((np.hstack(parts[: index + 1]), fraud_counts))
    quality = {"auprc": round(last_checkpoint.auprc, 4), "slow_recall": round(last_checkpoint.slow_recall, 3)}
    return {view: run_attack(halves) for view, halves in samples.items()} | quality


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("fields", nargs="*", metavar="KEY=VALUE")
    parser.add_argument("--min-fraud-count", type=int, help="replaces the reference trainer's; 0 sends every row")
    options = parser.parse_args()
    if options.min_fraud_count is not None:
        support.FRAUD_COUNT_RANGE = (options.min_fraud_count,) * 2
    fields = DEFAULT_FIELDS | dict(field.split("=") for field in options.fields)
    print(json.dumps(vars(options) | measure_leak(msgspec.convert(fields, SimulationSettings, strict=False))))


if __name__ == "__main__":
    main()
