"""An export gives the trained module's outputs in a fresh module."""

import numpy as np
import pytest
import safetensors.numpy
import torch
from torch import nn
from torch.nn.utils import parametrizations

import volary
from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, create_trainer_config
from volary.client.download import download_version
from volary.client.store_client import StoreClient
from volary.codec.layout import Layout
from volary.operations.model_files import load_initial_model, write_version
from volary.trainer.pytorch import ModuleParameters, TorchTrainer, load_exported_model, save_initial_model

pytestmark = pytest.mark.integration

WIDTH = 8


class Buffers(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("projection", torch.randn(WIDTH, WIDTH) / 3)
        self.register_buffer("center", torch.zeros(WIDTH))
        self.register_buffer("step_count", torch.tensor(0))
        self.register_buffer("keys", torch.randint(2**62, (WIDTH,)))
        self.register_buffer("is_kept", torch.rand(WIDTH) < 0.7)
        self.register_buffer("lower_bounds", torch.where(torch.arange(WIDTH) < 4, -torch.inf, torch.randn(WIDTH)))

    def forward(self, inputs):
        if self.training:
            self.center = 0.9 * self.center + 0.1 * inputs.detach().mean(0)
            self.step_count += 1
        outputs = ((inputs - self.center) @ self.projection)[:, self.keys % WIDTH] * self.is_kept
        return outputs.maximum(self.lower_bounds) + 0.01 * self.step_count


def create_network(seed):
    torch.manual_seed(seed)
    wrappers = parametrizations.spectral_norm, nn.utils.spectral_norm, parametrizations.weight_norm
    layers = [wrap(nn.Linear(WIDTH, WIDTH)) for wrap in (*wrappers, parametrizations.orthogonal)]
    return nn.Sequential(*layers, nn.BatchNorm1d(WIDTH), nn.ReLU(), Buffers())


def wrap_network(network):
    """Return another module with the same layers."""
    parts = [torch.compile(network[0], backend="eager"), *network[1:4], nn.DataParallel(network[4]), *network[5:]]
    return torch.compile(nn.DataParallel(nn.Sequential(*parts)), backend="eager")


def train_and_export(directory, module, network, tensors, application=b""):
    """`module` is `network` or a wrapper of it. Return the path of the export."""

    async def export_head(path):
        async with StoreClient(create_trainer_config(cluster)) as client:
            write_version(path, *await download_version(client))
        return path.read_bytes()

    optimizer, path = torch.optim.SGD(network.parameters(), lr=0.1), directory / "exported.safetensors"
    with run_cluster(directory, tensors=tensors, parameters=SINGLE_UPDATE, application=application) as cluster:
        with TorchTrainer(create_trainer_config(cluster), module) as trainer:
            for _ in range(4):
                trainer.synchronize()
                optimizer.zero_grad()
                network(torch.randn(16, WIDTH)).square().mean().backward()
                optimizer.step()
                trainer.submit()
                trainer.flush()
        assert len({cluster.call(export_head(path)) for _ in range(3)}) == 1
    return path


@pytest.mark.parametrize("is_trainer_wrapped", [False, True])
def test_fresh_module_gives_the_trained_outputs(tmp_path, is_trainer_wrapped):
    save_initial_model(wrap_network(create_network(0)), tmp_path / "initial.safetensors")
    initial, trained, fresh = load_initial_model(tmp_path / "initial.safetensors"), create_network(1), create_network(2)
    module = wrap_network(trained) if is_trainer_wrapped else trained
    path = train_and_export(tmp_path, module, trained, initial.tensors, initial.application)
    load_exported_model(fresh if is_trainer_wrapped else wrap_network(fresh), path)
    inputs = torch.randn(32, WIDTH)
    assert torch.equal(fresh.eval()(inputs), trained.eval()(inputs))
    assert fresh[-1].step_count > 0 and fresh[-1].center.any()
    assert torch.equal(fresh[-1].keys, create_network(0)[-1].keys)
    for layer in fresh[:2]:
        assert torch.linalg.matrix_norm(layer.weight, 2).item() == pytest.approx(1, abs=0.01)


def test_consortium_of_release_0_5_trains_and_exports(tmp_path, caplog):
    """Its version 0 has the names of wrapped parts, and no other buffers than running statistics."""
    trained, fresh = (nn.Sequential(nn.Linear(WIDTH, WIDTH, bias=False), Buffers()) for _ in range(2))
    module = nn.Sequential(torch.compile(nn.DataParallel(trained[0]), backend="eager"), trained[1])
    path = train_and_export(tmp_path, module, trained, {"0._orig_mod.module.weight": np.eye(WIDTH, dtype=np.float32)})
    load_exported_model(fresh, path)
    assert torch.equal(fresh[0].weight, trained[0].weight) and not torch.equal(fresh[0].weight, torch.eye(WIDTH))
    assert list(safetensors.numpy.load_file(path)) == ["0._orig_mod.module.weight"]
    assert "1.projection" in caplog.text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the chain never held the buffers' values")
def test_export_of_a_consortium_of_release_0_5_gives_the_trained_outputs(tmp_path):
    torch.manual_seed(0)
    trained, fresh = (nn.Sequential(nn.Linear(WIDTH, WIDTH, bias=False), Buffers()) for _ in range(2))
    path = train_and_export(tmp_path, trained, trained, {"0.weight": np.eye(WIDTH, dtype=np.float32)})
    load_exported_model(fresh, path)
    inputs = torch.randn(32, WIDTH)
    assert torch.equal(fresh.eval()(inputs), trained.eval()(inputs))


def test_changed_or_missing_constant_is_refused():
    parameters = ModuleParameters(module := Buffers())
    parameters.load_application(application := parameters.encode_application())
    module.keys[0] += 1
    with pytest.raises(volary.InputError, match="'keys' has changed"):
        parameters.check_layout(Layout(parameters.tensor_shapes.items()))
    with pytest.raises(volary.InputError, match="expected buffer 'is_kept'"):
        ModuleParameters(nn.Linear(1, 1)).load_application(application)


@pytest.mark.parametrize(
    "create_buffer",
    [
        lambda: torch.randn(3, dtype=torch.complex64),
        lambda: torch.randn(3, 3).relu().to_sparse(),
        lambda: torch.randint(1, 2**62, ()),
        lambda: torch.randint(9, (3, 4)).T,
        lambda: torch.arange(3).expand(2, 3),
        lambda: torch.zeros(0, dtype=torch.int64),
    ],
    ids=["complex", "sparse", "scalar", "transposed", "expanded", "empty"],
)
def test_constant_of_any_kind_is_restored_exactly(tmp_path, create_buffer):
    original, fresh = nn.Linear(1, 1), nn.Linear(1, 1)
    for module in (original, fresh):
        module.register_buffer("constant", create_buffer())
    save_initial_model(original, tmp_path / "model.safetensors")
    load_exported_model(fresh, tmp_path / "model.safetensors")
    assert torch.equal(fresh.constant.to_dense(), original.constant.to_dense())
