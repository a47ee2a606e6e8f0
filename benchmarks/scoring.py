"""Measure the latency of scoring one record from raw values, the parity of ONNX, and the error of probabilities.

Usage: python benchmarks/scoring.py [--generator clusters] [--seed 0] [--parameter-count 1000000] [--version-count 60]

The model is a plain average of six banks' updates. It is calibrated on one bank's holdout, and tested on new records
of that bank.
"""

import argparse
import tempfile
import time
from pathlib import Path

import numpy as np
import onnxruntime
import pyarrow as pa

from volary import Scorer
from volary.fraud.input.dataset import concatenate_datasets
from volary.fraud.input.holdout import HoldoutSplit
from volary.fraud.model.files import save_model
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.scoring.calibration import fit_calibration
from volary.fraud.scoring.onnx_export import export_onnx
from volary.fraud.training.optimizer import LocalOptimizer
from volary.testbed.synthetic import GENERATORS, create_generator

BANK_COUNT = 6
PROBABILITY_BIN_EDGES = [0.003, 0.01, 0.03, 0.1, 0.3, 0.6, 0.9]


def train_scorer(generator, options):
    model, rng = FraudModel(design_model(generator.schema, options.parameter_count)), np.random.default_rng(0)
    datasets = [generator.generate_trainer_data(bank, 0) for bank in range(BANK_COUNT)]
    split = HoldoutSplit()
    optimizers = [LocalOptimizer(model, data.select_rows(~split.is_held_out(data)), rng) for data in datasets]
    base = model.flat.copy()
    for _ in range(options.version_count):
        base += sum(optimizer.compute_update(base) for optimizer in optimizers) / BANK_COUNT
    model.flat[:] = base
    with tempfile.TemporaryDirectory() as directory:
        save_model(Path(directory, "model"), model, options.version_count)
        scorer = Scorer(Path(directory, "model"))
    holdout = datasets[0].select_rows(split.is_held_out(datasets[0]))
    scorer.calibration = fit_calibration(scorer.score_dataset(holdout), holdout.labels)
    print(f"holdout: {len(holdout)} records, {holdout.labels.sum()} frauds")
    return scorer


def report_calibration(scorer, test):
    scores = scorer.score_dataset(test)
    print(f"fraud rate: {test.labels.mean():.2%} of {len(test)} records")
    for name, values in (
        ("sigmoid", 1 / (1 + np.exp(-scores))),
        ("calibrated", scorer.calibration.compute_probabilities(scores)),
    ):
        error = np.abs(np.bincount(np.digitize(values, PROBABILITY_BIN_EDGES), values - test.labels)).sum() / len(test)
        print(f"{name}: mean {values.mean():.2%}, expected calibration error {error:.2%}")


def report_latency(name, score_record, records):
    durations = []
    for record in records:
        start_time = time.perf_counter()
        score_record(record)
        durations.append(1000 * (time.perf_counter() - start_time))
    print(f"{name}: median {np.median(durations):.3f} ms, p99 {np.percentile(durations, 99):.3f} ms")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--generator", choices=GENERATORS, default="clusters")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--parameter-count", type=int, default=1_000_000)
    parser.add_argument("--version-count", type=int, default=60)
    options = parser.parse_args()
    generator = create_generator(options.generator, seed=options.seed, bank_count=BANK_COUNT, mean_record_count=200_000)
    scorer = train_scorer(generator, options)
    report_calibration(scorer, concatenate_datasets([generator.generate_trainer_data(0, index) for index in (1, 2)]))
    content, difference = export_onnx(scorer, {})
    print(f"largest difference of an ONNX score: {difference:.1e}")
    session_options = onnxruntime.SessionOptions()
    session_options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(content, session_options)
    records = [
        record | {name: f"Code {record[name]}" for name in scorer.schema.categorical_columns}
        for record in pa.table(generator.generate_test_columns(10_000)[0]).to_pylist()
    ]
    report_latency("Scorer", scorer.score_record, records)
    report_latency("onnxruntime", lambda record: session.run(None, scorer.encode_records([record])), records)


if __name__ == "__main__":
    main()
