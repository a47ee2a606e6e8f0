"""Tensors that share memory are refused."""

import numpy as np
import pytest
import safetensors.numpy
import torch

import volary
from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, create_trainer_config
from volary.trainer.pytorch import TorchTrainer, save_initial_model

pytestmark = pytest.mark.integration


def test_overlapping_arrays_are_named_and_interleaved_ones_accepted(tmp_path):
    matrix = np.zeros((4, 8), np.float32)
    with run_cluster(tmp_path, tensors={name: np.zeros((4, 4), np.float32) for name in "ab"}) as cluster:
        trainer = volary.Trainer(create_trainer_config(cluster), {"a": matrix[:, :4], "b": matrix[:, 2:6].T})
        with pytest.raises(volary.InputError, match="'a' and 'b' share memory"), trainer:
            pytest.fail("the trainer started")
        with volary.Trainer(create_trainer_config(cluster), {"a": matrix[:, :4], "b": matrix[:, 4:]}) as trainer:
            assert trainer.synchronize() == 0


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_overlapping_parameters_are_named_and_interleaved_ones_accepted(tmp_path, dtype):
    matrix, path = torch.zeros(4, 8, dtype=dtype), tmp_path / "model.safetensors"
    with pytest.raises(volary.InputError, match="'0' and '1' share memory"):
        save_initial_model(torch.nn.ParameterList([matrix, matrix.t()]), path)
    assert not path.exists()
    save_initial_model(torch.nn.ParameterList([matrix[:, :4], matrix[:, 4:], matrix[:0], matrix.sum()]), path)
    assert path.exists()


def test_tensors_without_gradients_get_their_own_memory(tmp_path):
    vectors = torch.arange(8.0).reshape(4, 2)
    module = torch.nn.ModuleList(torch.nn.Embedding.from_pretrained(vectors) for _ in range(3))
    save_initial_model(module, tmp_path / "model.safetensors")
    assert len({layer.weight.data_ptr() for layer in module}) == 3
    assert all(torch.equal(layer.weight, vectors) for layer in module)


def create_module_with_view():
    module = torch.nn.Linear(2, 1)
    module.register_buffer("statistics", torch.ones(2, 2))
    module.register_buffer("mean", module.statistics[0])
    return module


@pytest.mark.parametrize("is_saved_module", [False, True])
@pytest.mark.parametrize("name", ["statistics", "mean"])
def test_change_of_a_separated_tensor_is_refused(tmp_path, name, is_saved_module):
    save_initial_model(module := create_module_with_view(), path := tmp_path / "model.safetensors")
    module = module if is_saved_module else create_module_with_view()
    with run_cluster(tmp_path, tensors=safetensors.numpy.load_file(path), parameters=SINGLE_UPDATE) as cluster:
        trainer = TorchTrainer(create_trainer_config(cluster), module)
        trainer.set_holdout(torch.ones(20, 2), torch.arange(20) < 5)
        with pytest.raises(volary.InputError, match=f"'{name}.*' shared memory.*training has changed it"), trainer:
            module.statistics.fill_(5)  # As when a checkpoint is loaded. Version 0 replaces it.
            for version in (1, 2):
                trainer.synchronize()
                module.bias.data += 1
                trainer.submit()
                assert trainer.flush().version == version
            module.statistics.fill_(5)
            trainer.synchronize(discard_work=True)
            getattr(module, name).data += 1
            trainer.submit()
        assert trainer.version == 2


@pytest.mark.parametrize("dtype", [torch.float64, torch.bfloat16])
def test_separated_tensors_can_be_cast(tmp_path, dtype):
    vectors = torch.arange(8.0).reshape(4, 2) / 3
    module = torch.nn.ModuleList(torch.nn.Embedding.from_pretrained(vectors) for _ in range(2))
    save_initial_model(module, path := tmp_path / "model.safetensors")
    with (
        run_cluster(tmp_path, tensors=safetensors.numpy.load_file(path)) as cluster,
        TorchTrainer(create_trainer_config(cluster), module) as trainer,
    ):
        trainer.synchronize()
        module.to(dtype)
        assert trainer.submit() is not None
