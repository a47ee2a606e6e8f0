"""The PyTorch adapter on each device that this machine has."""

import numpy as np
import pytest
import torch
from torch import nn

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, create_trainer_config, download_model
from volary.trainer import accumulator
from volary.trainer.pytorch import TorchTrainer, read_shared_tensors

DEVICES = ["cpu", *["cuda"] * torch.cuda.is_available()]
ROW_COUNT, COMMON_ROW_COUNT = 1000, 4


class Network(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding, self.gru = nn.Embedding(ROW_COUNT, 4), nn.GRU(4, 8, batch_first=True)
        self.layers = nn.Sequential(nn.Linear(12, 16), nn.BatchNorm1d(16), nn.Tanh(), nn.Linear(16, 1))

    def forward(self, numbers, categories):
        return self.layers(torch.cat([numbers, self.gru(self.embedding(categories))[1][0]], 1))[:, 0]


def create_records(device, dtype):
    """Each record has a common category, and one of its own."""
    numbers, indices = torch.randn(ROW_COUNT - COMMON_ROW_COUNT, 4), torch.arange(COMMON_ROW_COUNT, ROW_COUNT)
    categories = torch.stack([indices, indices % COMMON_ROW_COUNT], 1)
    return (numbers.to(device, dtype), categories.to(device)), (numbers[:, 0] > 1).float().to(device)


@pytest.mark.integration
@pytest.mark.filterwarnings("ignore:RNN module weights are not part")  # cuDNN warns of any GRU in bfloat16.
@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize(("dtype", "base_copy_size"), [(torch.float32, 0), (torch.float32, 10**6), (torch.bfloat16, 0)])
def test_module_trains_and_ends_on_the_version(tmp_path, monkeypatch, device, dtype, base_copy_size):
    monkeypatch.setattr(accumulator, "MAX_BASE_COPY_SIZE", base_copy_size)
    torch.manual_seed(0)
    model, (features, labels) = Network(), create_records(device, dtype)
    initial = {name: values.copy() for name, values in read_shared_tensors(model).items()}
    optimizer, losses = torch.optim.Adam(model.to(device, dtype).parameters(), 0.02), []
    with run_cluster(tmp_path, trainer_ids=["bank0/trainer"], parameters=SINGLE_UPDATE, tensors=initial) as cluster:
        with TorchTrainer(create_trainer_config(cluster), model) as trainer:
            trainer.set_holdout(*create_records(device, dtype))
            for _ in range(4):
                for _ in range(10):
                    trainer.synchronize()
                    optimizer.zero_grad()
                    scores = model(*trainer.augment_batch(features, labels)).float()
                    (loss := nn.functional.binary_cross_entropy_with_logits(scores, labels)).backward()
                    optimizer.step()
                    losses.append(loss.item())
                trainer.submit()
                trainer.flush()
            assert (trainer.version, trainer.discard_count) == (4, 0)
        version = cluster.layout.split(cluster.call(download_model(cluster)))
    assert losses[-10] < losses[0] / 2
    for name, values in read_shared_tensors(model).items():
        np.testing.assert_allclose(values, version[name], atol=1e-6 if dtype == torch.float32 else 0.02)
    is_changed = (version["embedding.weight"] != initial["embedding.weight"]).any(1)
    assert np.flatnonzero(is_changed).tolist() == list(range(COMMON_ROW_COUNT))
