"""A parameter that only another output than the fraud score reads."""

import pytest
import torch
from torch import nn
from torch.nn import functional

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, create_trainer_config, read_merged_values
from volary.trainer.pytorch import TorchTrainer, read_shared_tensors

pytestmark = pytest.mark.integration


class ReconstructingModel(nn.Module):
    """A fraud score, and an auxiliary head with the shape of a lookup table."""

    def __init__(self):
        super().__init__()
        self.encoder, self.head = nn.Linear(30, 512), nn.Linear(512, 1)
        self.decoder = nn.Parameter(torch.full((512, 30), 0.01))

    def forward(self, features):
        hidden = self.encoder(features).tanh()
        return self.head(hidden)[:, 0], hidden @ self.decoder


def test_auxiliary_head_is_no_table(tmp_path):
    torch.manual_seed(0)
    model, features, labels = ReconstructingModel(), torch.randn(64, 30), (torch.arange(64) < 8).float()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    with (
        run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=read_shared_tensors(model)) as cluster,
        TorchTrainer(create_trainer_config(cluster), model) as trainer,
    ):
        trainer.synchronize()
        scores, outputs = model(features)
        loss = functional.binary_cross_entropy_with_logits(scores, labels) + functional.mse_loss(outputs, features)
        loss.backward()
        optimizer.step()
        update_id = trainer.submit()
        trainer.flush()
        assert cluster.layout.split(read_merged_values(cluster, update_id)[1])["decoder"].any()
