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
