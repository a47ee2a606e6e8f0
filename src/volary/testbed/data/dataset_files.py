"""A data set as a directory of arrays, which several processes can map."""

from pathlib import Path

import numpy as np

from volary.fraud.input.dataset import Dataset

_ARRAY_NAMES = ("numeric", "categorical", "labels", "patterns")


def save_dataset(directory: Path, dataset: Dataset) -> None:
    """`legitimate_weight` is not saved."""
    directory.mkdir(parents=True, exist_ok=True)
    for name, array in zip(_ARRAY_NAMES, dataset.get_arrays(), strict=True):
        np.save(directory / f"{name}.npy", array, allow_pickle=False)


def map_dataset(directory: Path) -> Dataset:
    """Open a data set that `save_dataset` wrote, without reading it into memory."""
    paths = (directory / f"{name}.npy" for name in _ARRAY_NAMES)
    numeric, categorical, labels, patterns = (np.asarray(np.load(path, mmap_mode="r")) for path in paths)
    return Dataset(numeric, categorical, labels, patterns)
