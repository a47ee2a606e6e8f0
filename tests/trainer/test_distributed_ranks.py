"""The documented loop for DistributedDataParallel, with two CPU ranks in their own processes."""

import contextlib

import numpy as np
import pytest
import safetensors.numpy
import torch
import torch.distributed as dist

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, create_trainer_config, download_model
from volary.trainer.pytorch import TorchTrainer, save_initial_model

RANK_COUNT = 2
STEP_COUNT = 40
STEPS_PER_UPDATE = 10


def run_rank(rank, directory, config, is_broadcast):
    dist.init_process_group("gloo", f"file://{directory}/rendezvous", rank=rank, world_size=RANK_COUNT)
    torch.manual_seed(rank + 1)
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(4, 1))
    optimizer, weights = torch.optim.SGD(model.parameters(), 0.1), []
    with TorchTrainer(config, model) if rank == 0 else contextlib.nullcontext() as trainer:
        for step in range(1, STEP_COUNT + 1):
            if trainer:
                trainer.synchronize()
            for parameter in model.parameters() if is_broadcast else ():
                dist.broadcast(parameter.detach(), 0)
            weights.append(model.module.weight.detach().clone())
            features = torch.randn(64, 4)
            optimizer.zero_grad()
            torch.nn.functional.mse_loss(model(features), features.sum(1, keepdim=True)).backward()
            optimizer.step()
            if trainer and step % STEPS_PER_UPDATE == 0:
                trainer.submit()
                trainer.flush()
    torch.save(torch.stack(weights), directory / f"weights-{rank}")
    dist.destroy_process_group()


def train_on_ranks(directory, is_broadcast):
    """Return each rank's weights at each step, and the weight of the last version."""
    torch.manual_seed(0)
    save_initial_model(torch.nn.Linear(4, 1), directory / "model.safetensors")
    tensors = safetensors.numpy.load_file(directory / "model.safetensors")
    with run_cluster(directory, parameters=SINGLE_UPDATE, tensors=tensors) as cluster:
        torch.multiprocessing.spawn(run_rank, (directory, create_trainer_config(cluster), is_broadcast), RANK_COUNT)
        weight = cluster.layout.split(cluster.call(download_model(cluster)))["weight"]
    return [torch.load(directory / f"weights-{rank}") for rank in range(RANK_COUNT)], weight


@pytest.mark.parametrize(
    "is_broadcast",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="the other ranks call no SDK function"))],
)
def test_ranks_stay_equal_and_the_version_learns(tmp_path, monkeypatch, is_broadcast):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    (first, second), weight = train_on_ranks(tmp_path, is_broadcast)
    assert torch.equal(first, second)
    assert np.allclose(weight, 1, atol=0.05)
