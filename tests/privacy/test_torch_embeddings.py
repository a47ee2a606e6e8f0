import copy
import pickle

import pytest
import torch

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, create_trainer_config, read_merged_values
from volary.trainer.pytorch import TorchTrainer, mark_private, read_shared_tensors
from volary.trainer.torch_embeddings import MIN_FRAUD_COUNT, EmbeddingGuard

COMMON, COMPROMISED, FEW_FRAUDS, RARE = range(4)


class Network(torch.nn.Module):
    def __init__(self, sparse=False):
        super().__init__()
        self.embedding = torch.nn.Embedding(10, 2, sparse=sparse)

    def forward(self, amounts, merchants):
        return amounts + self.embedding(merchants).sum(1)


def create_batch():
    counts = torch.tensor([400, 4 * MIN_FRAUD_COUNT, MIN_FRAUD_COUNT - 1, 2])
    merchants = torch.arange(4).repeat_interleave(counts)
    amounts = torch.rand(len(merchants), generator=torch.Generator().manual_seed(0))
    return (amounts, merchants), (merchants == COMPROMISED) | (merchants == FEW_FRAUDS)


def list_trained_rows(model, forward=None):
    """Each record is drawn 20 times, in changing positions."""
    guard, (features, labels) = EmbeddingGuard(model), create_batch()
    for shift in range(20):
        shifted = [part.roll(shift) for part in features]
        guard.observe_batch(shifted, labels.roll(shift))
        (model if forward is None else forward)(*shifted).sum().backward()
    return model.embedding.weight.grad.to_dense().any(1).nonzero().flatten().tolist()


@pytest.mark.parametrize("sparse", [False, True])
def test_rows_of_few_frauds_get_no_gradient_however_often_they_are_drawn(sparse):
    assert list_trained_rows(Network(sparse)) == [COMMON, COMPROMISED]


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_compiled_module_is_guarded_without_a_graph_break():
    model = Network()
    assert list_trained_rows(model, torch.compile(model, backend="aot_eager", fullgraph=True)) == [COMMON, COMPROMISED]


def test_private_embedding_is_trained_in_full():
    model = Network()
    mark_private(model.embedding)
    assert list_trained_rows(model) == [COMMON, COMPROMISED, FEW_FRAUDS, RARE]


@pytest.mark.parametrize("copy_module", [copy.deepcopy, lambda module: pickle.loads(pickle.dumps(module.embedding))])
def test_copy_of_a_guarded_module_has_no_guard(copy_module):
    list_trained_rows(model := Network())
    layer = next(item for item in copy_module(model).modules() if isinstance(item, torch.nn.Embedding))
    layer.zero_grad()
    layer(create_batch()[0][1]).sum().backward()
    assert layer.weight.grad[RARE].any()


@pytest.mark.integration
@pytest.mark.parametrize("is_augmented", [False, True])
def test_update_omits_the_rows_or_the_trainer_warns(tmp_path, caplog, is_augmented):
    model, (features, labels) = Network(), create_batch()
    tensors = read_shared_tensors(model)
    with run_cluster(tmp_path, trainer_ids=["bank0/trainer"], parameters=SINGLE_UPDATE, tensors=tensors) as cluster:
        with TorchTrainer(create_trainer_config(cluster), model) as trainer:
            trainer.synchronize()
            model(*(trainer.augment_batch(features, labels) if is_augmented else features)).sum().backward()
            torch.optim.Adam(model.parameters()).step()
            update_id = trainer.submit()
            trainer.flush()
        values = read_merged_values(cluster, update_id)[1].reshape(-1, 2)
    assert values.any(axis=1)[:4].tolist() == [True, True, not is_augmented, not is_augmented]
    assert ("single fraud" in caplog.text) != is_augmented
    assert not model.embedding._forward_hooks
