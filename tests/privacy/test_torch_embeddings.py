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
    guard.install_hooks()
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


class Wrapper(torch.nn.Module):
    """Its inner module returns two values for each record, which are no class logits."""

    def __init__(self, create_output):
        super().__init__()
        self.inner, self._create_output = torch.nn.Sequential(torch.nn.Embedding(10, 2)), create_output

    def forward(self, batch):
        return self._create_output(batch["amounts"] + self.inner(batch["merchants"]) @ torch.tensor([1.0, -1.0]))


FUNCTIONAL = torch.nn.functional
OUTPUTS = {
    "logit": (lambda scores: scores, FUNCTIONAL.binary_cross_entropy_with_logits),
    "probability": (
        lambda scores: scores.sigmoid()[:, None],
        lambda output, labels: FUNCTIONAL.binary_cross_entropy(output[:, 0], labels),
    ),
    "class_logits": (
        lambda scores: {"mean": scores.mean(), "logits": torch.stack([-scores, scores], 1)},
        lambda output, labels: FUNCTIONAL.cross_entropy(output["logits"], labels.long()),
    ),
}


@pytest.mark.parametrize("is_root_called", [False, True])
@pytest.mark.parametrize("output_name", OUTPUTS)
def test_labels_are_inferred_from_the_gradients_of_the_scores(output_name, is_root_called, caplog):
    (create_output, compute_loss), ((amounts, merchants), labels) = OUTPUTS[output_name], create_batch()
    torch.manual_seed(0)
    model = Wrapper(create_output)
    guard = EmbeddingGuard(model if is_root_called else torch.nn.ModuleList([model]))
    guard.install_hooks()
    for shift in range(20):
        output = model(batch={"amounts": amounts.roll(shift), "merchants": merchants.roll(shift)})
        compute_loss(output, labels.roll(shift).float()).backward()
    guard.warn_if_unguarded()
    assert model.inner[0].weight.grad.any(1).nonzero().flatten().tolist() == [COMMON, COMPROMISED]
    assert not caplog.text


def test_layer_outside_a_module_that_returns_scores_is_reported(caplog):
    guard = EmbeddingGuard(model := Network())
    guard.install_hooks()
    model.embedding(create_batch()[0][1]).sum().backward()
    guard.warn_if_unguarded()
    assert "single fraud" in caplog.text


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_guarded_module_can_be_traced_transformed_and_copied_for_compilation():
    EmbeddingGuard(model := Network()).install_hooks()
    features = create_batch()[0]
    for forward in (
        torch.jit.trace(model, features),
        torch.compile(copy.deepcopy(model), backend="eager", fullgraph=True),
    ):
        torch.testing.assert_close(forward(*features), model(*features))
    gradients = torch.func.grad(lambda values: torch.func.functional_call(model, values, features).sum())
    assert gradients(dict(model.named_parameters()))["embedding.weight"].any()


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
def test_update_omits_the_rows(tmp_path, caplog, is_augmented):
    model, (features, labels) = Network(), create_batch()
    tensors = read_shared_tensors(model)
    with run_cluster(tmp_path, trainer_ids=["bank0/trainer"], parameters=SINGLE_UPDATE, tensors=tensors) as cluster:
        with TorchTrainer(create_trainer_config(cluster), model) as trainer:
            trainer.synchronize()
            scores = model(*(trainer.augment_batch(features, labels) if is_augmented else features))
            FUNCTIONAL.binary_cross_entropy_with_logits(scores, labels.float()).backward()
            torch.optim.Adam(model.parameters()).step()
            update_id = trainer.submit()
            trainer.flush()
        values = read_merged_values(cluster, update_id)[1].reshape(-1, 2)
    assert values.any(axis=1)[:4].tolist() == [True, True, False, False]
    assert "single fraud" not in caplog.text
    assert not (model.embedding._forward_hooks or model._forward_hooks or model._forward_pre_hooks)
