"""A regression whose weights should all become 1, and a store for it."""

import contextlib

import numpy as np
import safetensors.numpy
import torch

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, create_trainer_config, download_model
from volary.trainer.pytorch import save_initial_model

FEATURE_COUNT = 16


class Flushing:
    """Makes a callback wait for each update's version, so that the result does not depend on the store's speed."""

    def _finish_step(self):
        super()._finish_step()
        if self.trainer is not None and self._step_count == 0:
            self.trainer.flush()


def create_dataset(row_count=640):
    features = torch.randn(row_count, FEATURE_COUNT, generator=torch.Generator().manual_seed(0))
    return [{"features": row, "labels": row.sum(0, keepdim=True)} for row in features]


@contextlib.contextmanager
def run_store(directory, module):
    save_initial_model(module, path := directory / "initial.safetensors")
    options = {"parameters": SINGLE_UPDATE, "bank_submits_per_second": 1000}
    with run_cluster(directory, tensors=safetensors.numpy.load_file(path), **options) as cluster:
        cluster.config = create_trainer_config(cluster)
        yield cluster


def read_head_weight(cluster):
    return cluster.layout.split(cluster.call(download_model(cluster)))["linear.weight"]


def compute_error(weight):
    return np.abs(weight - 1).mean()
