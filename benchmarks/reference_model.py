"""Measure the reference model without a store: the cost of a step, the baselines, and plain federated averaging.

Usage: python benchmarks/reference_model.py [--data-directory DATA] [--parameter-count N] [--version-count N] [--seed N]

Without DATA, 8 synthetic banks have 3 trainers each. Each version adds the mean of 8 random trainers' dense updates.
"""

import argparse
import time
from pathlib import Path

import numpy as np

from volary.fraud.evaluation.metrics import evaluate_model
from volary.fraud.input.dataset import concatenate_datasets
from volary.fraud.input.tabular import infer_schema, read_dataset
from volary.fraud.model.network import DEFAULT_PARAMETER_COUNT, FraudModel, design_model
from volary.fraud.training.optimizer import DEFAULT_STEP_COUNT, LocalOptimizer
from volary.testbed.models import ModelSettings
from volary.testbed.models.baselines import compute_baselines
from volary.testbed.synthetic import create_generator

BUFFER_SIZE = 8


def load_data(directory, seed):
    """Return the schema, the trainers' data sets by bank, and the test set."""
    if directory is None:
        generator = create_generator(seed=seed, bank_count=8)
        banks = {str(bank): [generator.generate_trainer_data(bank, index) for index in range(3)] for bank in range(8)}
        return generator.schema, banks, generator.generate_test_data()
    paths = sorted(directory.glob("*/*.parquet"))
    schema, banks = infer_schema(paths), {}
    for path in paths:
        banks.setdefault(path.parent.name, []).append(read_dataset(path, schema))
    return schema, banks, read_dataset(directory / "test.parquet", schema)


def print_metrics(name, metrics):
    print(f"{name}: AUPRC {metrics.auprc:.3f}, balanced accuracy {metrics.balanced_accuracy:.3f}")


def measure_model(data_directory, parameter_count, version_count, seed):
    schema, banks, test = load_data(data_directory, seed)
    specification, rng = design_model(schema, parameter_count, seed), np.random.default_rng(seed)
    model, local_model = FraudModel(specification), FraudModel(specification)
    optimizers = [LocalOptimizer(local_model, dataset, rng) for datasets in banks.values() for dataset in datasets]
    start_time = time.process_time()
    for _ in range(version_count):
        model.flat += np.mean([item.compute_update(model.flat) for item in rng.choice(optimizers, BUFFER_SIZE)], axis=0)
    step_seconds = (time.process_time() - start_time) / (version_count * BUFFER_SIZE * DEFAULT_STEP_COUNT)
    print_metrics(f"federated, {1000 * step_seconds:.2f} ms per step", evaluate_model(model, test))

    start_time = time.process_time()
    pooled_banks = {bank: concatenate_datasets(datasets) for bank, datasets in banks.items()}
    baselines = compute_baselines(
        ModelSettings(schema=schema, parameter_count=parameter_count, seed=seed), pooled_banks, test
    )
    print_metrics("central", baselines.central)
    print_metrics("best single bank", baselines.best_single_bank)
    print(f"baselines: {time.process_time() - start_time:.0f} core-seconds")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--data-directory", type=Path)
    parser.add_argument("--parameter-count", type=int, default=DEFAULT_PARAMETER_COUNT)
    parser.add_argument("--version-count", type=int, default=100)
    parser.add_argument("--seed", type=int, default=0)
    measure_model(**vars(parser.parse_args()))
