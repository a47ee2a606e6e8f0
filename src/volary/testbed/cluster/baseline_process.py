"""The process that trains the central and single-bank baselines beside a run."""

from pathlib import Path

import msgspec
import numpy as np

from volary.fraud.input.dataset import concatenate_datasets
from volary.testbed.data.dataset_files import map_dataset
from volary.testbed.data.workload import create_workload, load_model_settings
from volary.testbed.models.baselines import Baselines, compute_baselines
from volary.testbed.output import RunPaths
from volary.testbed.scenario.spec import Scenario


def write_baselines(output_directory: str, scenario_json: str) -> None:
    paths, scenario = RunPaths(Path(output_directory)), msgspec.json.decode(scenario_json, type=Scenario)
    baselines = create_workload(scenario).train_baselines() if scenario.data.stream else _train_on_saved_data(paths)
    paths.baselines.write_bytes(msgspec.json.encode(baselines))


def _train_on_saved_data(paths: RunPaths) -> Baselines:
    """Every trainer's data counts, with its true labels."""
    bank_datasets = {
        bank.name: concatenate_datasets(
            [map_dataset(path) for path in sorted([*bank.iterdir(), *(paths.late_rows / bank.name).glob("*")])]
        )
        for bank in sorted(paths.datasets.iterdir())
    }
    pattern_frauds = map_dataset(paths.pattern_frauds) if paths.pattern_frauds.exists() else None
    test_banks = np.load(paths.test_banks) if paths.test_banks.exists() else None
    return compute_baselines(
        load_model_settings(paths), bank_datasets, map_dataset(paths.test_data), pattern_frauds, test_banks
    )
