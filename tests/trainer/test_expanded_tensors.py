"""The elements of a tensor from `expand` share memory, but a version may give each its own value."""

import pytest
import torch

import volary
from tests.support.cluster import run_cluster
from tests.support.trainers import create_trainer_config
from volary.trainer.pytorch import TorchTrainer, load_exported_model, save_initial_model

pytestmark = pytest.mark.integration


def create_module(row):
    module = torch.nn.Linear(2, 1)
    module.register_buffer("table", row.expand(3, 2))
    return module


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.int64])
def test_expanded_buffer_loads_every_value(tmp_path, dtype):
    saved, loaded = create_module(torch.arange(6).reshape(3, 2).to(dtype)), create_module(torch.ones(2, dtype=dtype))
    save_initial_model(saved, tmp_path / "model.safetensors")
    load_exported_model(loaded, tmp_path / "model.safetensors")
    assert torch.equal(loaded.table, saved.table)


def test_expanded_buffer_is_restored_after_scoring(tmp_path):
    module = create_module(torch.arange(2.0))
    with run_cluster(tmp_path) as cluster:
        TorchTrainer(create_trainer_config(cluster), module).set_holdout(torch.ones(20, 2), torch.arange(20) < 5)
    assert module.table.tolist() == [[0, 1]] * 3


def test_expanded_buffer_over_a_trained_tensor_is_still_refused(tmp_path):
    module = torch.nn.Linear(2, 1)
    module.register_buffer("table", module.weight.detach().expand(3, 2))
    with pytest.raises(volary.InputError, match="share memory"):
        save_initial_model(module, tmp_path / "model.safetensors")
