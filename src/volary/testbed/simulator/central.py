"""The central baseline of a simulation, cached on disk by its settings, its data and the source that trains it."""

import inspect
from pathlib import Path

import msgspec
import numpy as np
from blake3 import blake3

import volary
from volary.files import create_directory, write_file_atomically
from volary.testbed.models import REFERENCE_MODEL, ModelSettings, load_factory
from volary.testbed.models.baselines import train_baseline
from volary.testbed.simulator.results import Checkpoint, CheckpointEvaluator
from volary.testbed.simulator.workload import Workload

CACHE_DIRECTORY = Path("~/.cache/volary/central")


def evaluate_central_model(
    settings: ModelSettings, workload: Workload, cache_directory: Path = CACHE_DIRECTORY
) -> Checkpoint:
    """Of a user's model only the factory's own file is hashed: delete the cache after changing what that imports."""
    path = cache_directory.expanduser() / f"{_compute_cache_key(settings, workload)}.json"
    if not path.exists():
        streams = workload.streams
        datasets = [streams.pool_samples()] if streams else [*workload.trainer_datasets, *workload.late_rows]
        model = train_baseline(settings, datasets, workload.test)
        checkpoint = CheckpointEvaluator(model, workload, []).evaluate_checkpoint(0.0, 0)
        create_directory(path.parent)
        write_file_atomically(path, msgspec.json.encode(checkpoint))
    return msgspec.json.decode(path.read_bytes(), type=Checkpoint)


def _compute_cache_key(settings: ModelSettings, workload: Workload) -> str:
    patterns = ["testbed/models/*.py", "testbed/simulator/results.py", "fraud/input/schema.py"]
    if settings.name == REFERENCE_MODEL:
        patterns += ["fraud/model/*.py", "fraud/native/*.c", "fraud/training/*.py"]
    paths = [path for pattern in patterns for path in sorted(Path(volary.__file__).parent.glob(pattern))]
    hasher = blake3(msgspec.json.encode(settings))
    for path in [*paths, Path(inspect.getfile(load_factory(settings.name)))]:
        hasher.update(path.read_bytes())
    for dataset in (*workload.trainer_datasets, *workload.late_rows, workload.test, workload.test_frauds):
        for array in dataset.get_arrays():
            hasher.update(array.ravel().view(np.uint8).data)
    return hasher.hexdigest(16)
