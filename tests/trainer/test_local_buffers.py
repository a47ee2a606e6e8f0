"""Running statistics with `persistent=False` neither leave a bank nor are overwritten."""

import numpy as np
import pytest
import safetensors.numpy
import torch

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, create_trainer_config, download_model
from volary.trainer.pytorch import TorchTrainer, load_exported_model, save_initial_model

pytestmark = pytest.mark.integration

STATISTIC_NAMES = {"1.running_mean", "1.running_log_var"}


def create_module(is_persistent):
    module = torch.nn.Sequential(torch.nn.Linear(2, 3), torch.nn.BatchNorm1d(3))
    for name in ("running_mean", "running_var"):
        module[1].register_buffer(name, torch.full((3,), 5.0), persistent=is_persistent)
    return module


@pytest.mark.parametrize("is_in_layout", [False, True])
def test_local_statistics_are_neither_sent_nor_overwritten(tmp_path, is_in_layout):
    save_initial_model(create_module(is_in_layout), path := tmp_path / "model.safetensors")
    tensors, module = safetensors.numpy.load_file(path), create_module(is_persistent=False)
    assert (tensors.keys() & STATISTIC_NAMES) == (STATISTIC_NAMES if is_in_layout else set())
    with run_cluster(tmp_path, tensors=tensors, parameters=SINGLE_UPDATE) as cluster:
        with TorchTrainer(create_trainer_config(cluster), module) as trainer:
            trainer.synchronize()
            for tensor in (module[0].bias.data, module[1].running_mean, module[1].running_var):
                tensor += 4
            trainer.submit()
            assert trainer.flush().version == 1
        merged = cluster.layout.split(cluster.call(download_model(cluster)))
    assert {name for name in tensors if not np.array_equal(merged[name], tensors[name])} == {"0.bias"}
    load_exported_model(module, path)
    assert module[1].running_mean.tolist() == module[1].running_var.tolist() == [9, 9, 9]
