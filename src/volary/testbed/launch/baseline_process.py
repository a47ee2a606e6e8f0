"""The process that trains the central and single-bank baselines beside a run."""

from pathlib import Path

import msgspec

from volary.fraud.input.dataset import concatenate_datasets
from volary.testbed.data.workload import load_model_settings, map_dataset
from volary.testbed.models.baselines import compute_baselines
from volary.testbed.reporting.output import RunPaths


def write_baselines(output_directory: str) -> None:
    """Every trainer's data counts, with its true labels."""
    paths = RunPaths(Path(output_directory))
    bank_datasets = {
        bank.name: concatenate_datasets([map_dataset(trainer) for trainer in sorted(bank.iterdir())])
        for bank in sorted(paths.datasets.iterdir())
    }
    baselines = compute_baselines(load_model_settings(paths), bank_datasets, map_dataset(paths.test_data))
    paths.baselines.write_bytes(msgspec.json.encode(baselines))
