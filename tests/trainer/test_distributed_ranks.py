"""The documented loop for DistributedDataParallel, with two CPU ranks in their own processes."""

import contextlib
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy
import torch
import torch.distributed as dist

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, create_trainer_config, download_model
from volary import InputError
from volary.trainer.pytorch import TorchTrainer, save_initial_model

pytestmark = pytest.mark.integration

RANK_COUNT = 2
STEP_COUNT = 40
STEPS_PER_UPDATE = 10


def run_rank(rank, directory, config, collective, is_wrapper_passed):
    dist.init_process_group("gloo", f"file://{directory}/rendezvous", rank=rank, world_size=RANK_COUNT)
    torch.manual_seed(rank + 1)
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(4, 1))
    optimizer, weights = torch.optim.SGD(model.parameters(), 0.1), []
    module = model if is_wrapper_passed else model.module
    with TorchTrainer(config, module) if rank == 0 else contextlib.nullcontext() as trainer:
        for step in range(1, STEP_COUNT + 1):
            if trainer:
                trainer.synchronize()
            for parameter in model.parameters() if collective == "broadcast" else ():
                dist.broadcast(parameter.detach(), 0)
            if collective == "barrier":
                dist.barrier()
            weights.append(model.module.weight.detach().clone())
            features = torch.randn(64, 4)
            optimizer.zero_grad()
            torch.nn.functional.mse_loss(model(features), features.sum(1, keepdim=True)).backward()
            optimizer.step()
            if trainer and step % STEPS_PER_UPDATE == 0:
                trainer.submit()
                trainer.flush()
        dist.barrier()
        dist.destroy_process_group()
        if trainer:
            trainer.flush()
    torch.save(torch.stack(weights), directory / f"weights-{rank}")


def fail_forward_pass(*_):
    """Runs after the trainer's hook. A forward pass of one rank alone would deadlock the ranks."""
    raise AssertionError("the forward pass was not refused")


def run_rank_without_broadcast(rank, directory, config, backend):
    dist.init_process_group(backend, f"file://{directory}/rendezvous", rank=rank, world_size=RANK_COUNT)
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(4, 1))
    for module in (model, torch.compile(model, backend="eager")):
        with TorchTrainer(config, module) if rank == 0 else contextlib.nullcontext() as trainer:
            for _ in range(2):
                if trainer:
                    trainer.synchronize()
                    trainer.submit()
                    trainer.flush()
                    with torch.no_grad():
                        module(torch.ones(1, 4))
                    with (
                        model.register_forward_pre_hook(fail_forward_pass),
                        pytest.raises(InputError, match="no broadcast followed"),
                    ):
                        module(torch.ones(1, 4))
                for parameter in model.parameters():
                    dist.broadcast(parameter.detach(), 0)
                module(torch.ones(1, 4)).sum().backward()
        assert not model._forward_pre_hooks
    dist.barrier()
    dist.destroy_process_group()


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.manual_seed(0)
    save_initial_model(torch.nn.Linear(4, 1), tmp_path / "model.safetensors")
    tensors = safetensors.numpy.load_file(tmp_path / "model.safetensors")
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=tensors) as cluster:
        yield cluster


UNDETECTED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="any collective call counts as the broadcast")
UNCHECKED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the trainer does not know of the wrapper")


@pytest.mark.parametrize(
    ("collective", "is_wrapper_passed"),
    [("broadcast", True), pytest.param("barrier", True, marks=UNDETECTED), pytest.param(None, False, marks=UNCHECKED)],
)
def test_ranks_stay_equal_and_the_version_learns(tmp_path, cluster, collective, is_wrapper_passed):
    arguments = tmp_path, create_trainer_config(cluster), collective, is_wrapper_passed
    torch.multiprocessing.spawn(run_rank, arguments, RANK_COUNT)
    first, second = (torch.load(tmp_path / f"weights-{rank}") for rank in range(RANK_COUNT))
    weight = cluster.layout.split(cluster.call(download_model(cluster)))["weight"]
    assert torch.equal(first, second)
    assert np.allclose(weight, 1, atol=0.05)


@pytest.mark.parametrize("backend", ["gloo", "cpu:gloo", None])
def test_training_without_a_broadcast_is_refused(tmp_path, cluster, backend):
    arguments = tmp_path, create_trainer_config(cluster), backend
    torch.multiprocessing.spawn(run_rank_without_broadcast, arguments, RANK_COUNT)


def run_rank_with_score_function(rank, directory, config):
    def call_wrapper(features):
        assert not model.will_sync_module_buffers()  # A broadcast of one rank alone would deadlock the ranks.
        return model(features)[:, 0]

    dist.init_process_group("gloo", f"file://{directory}/rendezvous", rank=rank, world_size=RANK_COUNT)
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.BatchNorm1d(4))
    for _ in range(2):
        if rank == 0:
            TorchTrainer(config, model).set_holdout(torch.randn(20, 4), torch.arange(20) < 5, call_wrapper)
        assert model.will_sync_module_buffers()
        model(torch.randn(8, 4)).sum().backward()
    dist.barrier()
    dist.destroy_process_group()


def test_score_function_may_call_the_wrapper(tmp_path, cluster):
    torch.multiprocessing.spawn(run_rank_with_score_function, (tmp_path, create_trainer_config(cluster)), RANK_COUNT)


def test_documented_loop_copies_parameters_and_buffers(monkeypatch):
    def broadcast_tensor(tensor, _source):
        assert tensor.is_contiguous()
        tensor.fill_(7)

    blocks = (Path(__file__).parents[2] / "docs/sdk.md").read_text().split("```")
    [code] = [block.removeprefix("python") for block in blocks[1::2] if "distributed.broadcast" in block]
    monkeypatch.setattr(dist, "broadcast", broadcast_tensor)
    model = torch.nn.BatchNorm1d(4)
    model.register_buffer("expanded", torch.ones(1).expand(4))
    model.register_buffer("column", torch.ones(4, 2)[:, 0])
    exec(code, {"torch": torch, "model": model, "rank": 1})
    assert all((tensor == 7).all() for tensor in model.state_dict().values())


def run_rank_without_buffer_broadcast(rank, directory, config):
    dist.init_process_group("gloo", f"file://{directory}/rendezvous", rank=rank, world_size=RANK_COUNT)
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.BatchNorm1d(4), broadcast_buffers=False)
    with TorchTrainer(config, model) if rank == 0 else contextlib.nullcontext() as trainer:
        if trainer:
            trainer.synchronize()
        for parameter in model.parameters():
            dist.broadcast(parameter.detach(), 0)
        model(torch.ones(8, 4)).sum().backward()
        torch.save(model.module.running_mean, directory / f"mean-{rank}")
        dist.barrier()
        dist.destroy_process_group()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a broadcast of the parameters alone passes the check")
def test_buffers_of_ranks_stay_equal_without_their_broadcast(tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    module = torch.nn.BatchNorm1d(4)
    module.running_mean.fill_(5)
    save_initial_model(module, tmp_path / "model.safetensors")
    tensors = safetensors.numpy.load_file(tmp_path / "model.safetensors")
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=tensors) as cluster:
        arguments = tmp_path, create_trainer_config(cluster)
        torch.multiprocessing.spawn(run_rank_without_buffer_broadcast, arguments, RANK_COUNT)
    first, second = (torch.load(tmp_path / f"mean-{rank}") for rank in range(RANK_COUNT))
    assert torch.equal(first, second)
