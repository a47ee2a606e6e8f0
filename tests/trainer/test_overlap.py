"""Tensors that share memory are refused."""

import numpy as np
import pytest
import torch

import volary
from tests.support.cluster import run_cluster
from tests.support.trainers import create_trainer_config
from volary.trainer.pytorch import save_initial_model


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
