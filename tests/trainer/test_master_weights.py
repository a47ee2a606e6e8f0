"""A loop that keeps float32 master copies of bfloat16 parameters."""

from pathlib import Path

import pytest
import safetensors.numpy
import torch

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, create_trainer_config, download_model, poll_until, roll_back
from volary.trainer.pytorch import TorchTrainer, save_initial_model

pytestmark = pytest.mark.integration

UNDETECTED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="an overwritten parameter counts as work")


@pytest.mark.parametrize("has_documented_copy", [True, pytest.param(False, marks=UNDETECTED)])
def test_master_weights_do_not_undo_a_rollback(tmp_path, has_documented_copy):
    blocks = (Path(__file__).parents[2] / "docs/sdk.md").read_text().split("```")
    [code] = [block.removeprefix("python") for block in blocks[1::2] if "master_weights" in block]
    model = torch.nn.Linear(4, 1, bias=False, dtype=torch.bfloat16)
    torch.nn.init.zeros_(model.weight)
    master = model.weight.detach().float()
    save_initial_model(model, tmp_path / "model.safetensors")
    tensors = safetensors.numpy.load_file(tmp_path / "model.safetensors")

    def submit_step(step_size):
        if has_documented_copy:
            exec(code, {"torch": torch, "trainer": trainer, "model": model, "master_weights": [master]})
        model.weight.detach().copy_(master.add_(step_size))
        trainer.submit()
        trainer.flush()
        return cluster.call(download_model(cluster)).max()

    with (
        run_cluster(tmp_path, tensors=tensors, parameters=SINGLE_UPDATE) as cluster,
        TorchTrainer(create_trainer_config(cluster), model) as trainer,
    ):
        trainer.synchronize()
        assert submit_step(8) == pytest.approx(8, rel=0.1)
        rollback_version = cluster.call(roll_back(cluster, 0))
        poll_until(lambda: trainer.synchronize() == rollback_version)
        assert submit_step(1) == pytest.approx(1, rel=0.1)
