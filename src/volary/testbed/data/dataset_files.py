"""A data set as a directory of arrays, which several processes can map."""

from pathlib import Path

import numpy as np

from volary.fraud.input.dataset import Dataset

_ARRAY_NAMES = ("numeric", "categorical", "labels", "patterns")
_WEIGHT_FILE_NAME = "legitimate_weight.npy"


def save_dataset(directory: Path, dataset: Dataset) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    for name, array in zip(_ARRAY_NAMES, dataset.get_arrays(), strict=True):
        np.save(directory / f"{name}.npy", array, allow_pickle=False)
    np.save(directory / _WEIGHT_FILE_NAME, dataset.legitimate_weight)


def map_dataset(directory: Path) -> Dataset:
    """Open a data set that `save_dataset` wrote, without reading it into memory."""
    paths = (directory / f"{name}.npy" for name in _ARRAY_NAMES)
    numeric, categorical, labels, patterns = (np.asarray(np.load(path, mmap_mode="r")) for path in paths)
    weight = float(np.load(path)) if (path := directory / _WEIGHT_FILE_NAME).exists() else 1.0
    return Dataset(numeric, categorical, labels, patterns, weight)
