import numpy as np
import pytest
import safetensors.numpy
import torch

import volary
from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, create_trainer_config, download_model
from volary import InputError
from volary.codec.layout import Layout
from volary.trainer.accumulator import WorkAccumulator
from volary.trainer.pytorch import ModuleParameters, TorchTrainer, load_exported_model, mark_public, save_initial_model

pytestmark = pytest.mark.integration


class Network(torch.nn.Module):
    def __init__(self, width=8):
        super().__init__()
        self.embedding = torch.nn.Embedding(10, width)
        self.frozen = torch.nn.Linear(width, width).requires_grad_(False)
        self.normalization = torch.nn.BatchNorm1d(width)
        self.output = torch.nn.Linear(width, 10, bias=False)
        self.output.weight = self.embedding.weight
        self.scale = torch.nn.Parameter(torch.tensor(1.0))
        self.register_buffer("permutation", torch.randperm(width))
        self.register_buffer("mask", torch.full((2,), -torch.inf))

    def forward(self, tokens):
        return self.scale * self.output(self.normalization(self.frozen(self.embedding(tokens)))[:, self.permutation])


@pytest.fixture
def tensors(tmp_path):
    torch.manual_seed(0)
    save_initial_model(Network(), tmp_path / "model.safetensors")
    return safetensors.numpy.load_file(tmp_path / "model.safetensors")


@pytest.mark.parametrize(
    "is_public",
    [
        True,
        pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=InputError, reason="it has no fraud score")),
    ],
)
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_training_keeps_the_module_valid(tmp_path, tensors, dtype, is_public):
    module, tokens = (mark_public(Network()) if is_public else Network()).to(dtype), torch.arange(10)
    optimizer = torch.optim.SGD(module.parameters(), lr=0.1)
    permutation, losses = module.permutation.clone(), []
    with run_cluster(tmp_path, tensors=tensors, parameters=SINGLE_UPDATE) as cluster:
        with TorchTrainer(create_trainer_config(cluster), module) as trainer:
            trainer.synchronize()
            for _ in range(8):
                optimizer.zero_grad()
                loss = torch.nn.functional.cross_entropy(module(tokens), tokens)
                loss.backward()
                optimizer.step()
                losses.append(loss.item())
                trainer.submit()
                trainer.flush()
        exported = cluster.layout.split(cluster.call(download_model(cluster)))
    assert losses[-1] < 0.8 * losses[0]
    assert module.output.weight is module.embedding.weight
    assert "output.weight" not in exported
    assert module.normalization.num_batches_tracked == 8
    assert torch.equal(module.permutation, permutation)
    assert np.array_equal(exported["frozen.weight"], tensors["frozen.weight"])
    assert exported["normalization.running_log_var"].any()

    safetensors.numpy.save_file(exported, tmp_path / "exported.safetensors")
    loaded = Network().to(dtype)
    loaded.permutation = permutation
    load_exported_model(loaded, tmp_path / "exported.safetensors")
    assert torch.equal(loaded.eval()(tokens), module.eval()(tokens))


@pytest.mark.parametrize("dtype", [torch.float32, torch.float16, torch.bfloat16])
def test_rounding_is_not_work_and_variance_stays_valid(tensors, dtype):
    module, layout, rng = Network().to(dtype), Layout.from_tensors(tensors), np.random.default_rng(0)
    accumulator = WorkAccumulator(layout, ModuleParameters(module))
    for scale in (1, 1000, 0.01):
        accumulator.load_model(scale * rng.standard_normal(layout.size, np.float32))
        accumulator.rebase_work(scale * rng.standard_normal(layout.size, np.float32), None)
        variance = module.normalization.running_var
        assert variance.isfinite().all() and (variance >= 0).all()
    assert not accumulator.extract_residual().any()


def test_layout_mismatch_names_the_tensor(tmp_path, tensors):
    module = Network()
    module.frozen = torch.nn.Linear(8, 9)
    with pytest.raises(volary.InputError, match=r"'frozen\.(weight|bias)' has shape"):
        load_exported_model(module, tmp_path / "model.safetensors")
    with run_cluster(tmp_path, tensors=tensors) as cluster:
        trainer = TorchTrainer(create_trainer_config(cluster), module)
        with pytest.raises(volary.InputError, match=r"'frozen\.(weight|bias)' has shape"), trainer:
            pytest.fail("the trainer started")


def test_lazy_module_is_refused():
    with pytest.raises(volary.InputError, match="'weight' is not initialized"):
        ModuleParameters(torch.nn.LazyLinear(3))
