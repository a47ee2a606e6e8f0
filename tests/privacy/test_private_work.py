"""Under a policy, the only change that reaches the store is a noisy step of a granted claim."""

import contextlib
import functools
import itertools
import time

import numpy as np
import opacus
import pytest
import torch
from opacus.grad_sample import GradSampleModuleExpandedWeights
from torch import nn

from tests.support.frameworks import run_store
from tests.support.privacy import create_policy
from tests.support.trainers import create_trainer_config, download_model, poll_until
from volary import InputError, Trainer
from volary.integrations.opacus import PrivateOptimizer
from volary.integrations.record_independence import IndependenceCheck
from volary.trainer.privacy import PrivacyRequiredError
from volary.trainer.pytorch import TorchTrainer, read_shared_tensors

pytestmark = [pytest.mark.integration, pytest.mark.filterwarnings("ignore")]

FEATURES = torch.randn(64, 4, generator=torch.Generator().manual_seed(0))
LABELS = (FEATURES[:, 0] > 1).float()


class Function(nn.Module):
    def __init__(self, function, is_persistent=False):
        super().__init__()
        self._function = function
        self.register_buffer("state", torch.ones(4), persistent=is_persistent)
        self.frozen = nn.Parameter(torch.ones(4), requires_grad=False)

    def forward(self, inputs):
        return self._function(self, inputs)


class BoundedLookup(nn.Module):
    def __init__(self, is_trained=False):
        super().__init__()
        self.table = nn.Embedding(2, 4, max_norm=1e-3).requires_grad_(is_trained)

    def forward(self, inputs):
        return inputs + self.table((inputs[:, 0] > 0).long())


def record_maximum(tensor, inputs):
    tensor.data.copy_(torch.maximum(tensor, inputs.detach().amax(0)))
    return inputs


def subtract_previous_batch(layer, inputs):
    previous, layer.state = layer.state, inputs.detach().mean(0)
    return inputs - previous


class FirstBatchScale(nn.Module):
    def __init__(self, convert_scale, is_buffer=False):
        super().__init__()
        self._convert_scale = convert_scale
        if is_buffer:
            self.register_buffer("scale", None, persistent=False)
        self.scale = None

    def forward(self, inputs):
        if self.scale is None:
            self.scale = self._convert_scale(inputs.detach().abs().max())
        return inputs / self.scale


def update_running_statistics(layer, inputs):
    nn.functional.batch_norm(inputs.detach(), layer.state, torch.ones(4), training=True)
    return inputs


INDEPENDENT_LAYERS = {
    "layer_norm": lambda: nn.LayerNorm(4),
    "dropout": nn.Dropout,
    "cached_constant": lambda: FirstBatchScale(torch.ones_like),
    "frozen_batch_norm": lambda: nn.BatchNorm1d(4, affine=False).eval(),
    "local_observer": lambda: Function(lambda layer, inputs: record_maximum(layer.state, inputs)),
}
LEAKING_LAYERS = {
    "shared_observer": lambda: Function(lambda layer, inputs: record_maximum(layer.state, inputs), True),
    "frozen_parameter": lambda: Function(lambda layer, inputs: record_maximum(layer.frozen, inputs)),
    "max_norm": BoundedLookup,
    "running_statistics": lambda: nn.BatchNorm1d(4, affine=False),
    "functional_running_statistics": lambda: Function(update_running_statistics, True),
    "first_batch_buffer": lambda: FirstBatchScale(torch.clone, is_buffer=True),
    "first_batch_attribute": lambda: FirstBatchScale(torch.clone),
    "first_batch_number": lambda: FirstBatchScale(float),
    "batch_statistics": lambda: nn.BatchNorm1d(4, affine=False, track_running_stats=False),
    "centring": lambda: Function(lambda _, inputs: inputs - inputs.mean(0).detach()),
    "batch_maximum": lambda: Function(lambda _, inputs: inputs / inputs.abs().max()),
    "sequence": lambda: Function(lambda _, inputs: inputs.cumsum(0)),
    "carried_state": lambda: Function(subtract_previous_batch),
}


def create_module(layer, is_layer_first):
    """The weights of zero hide the layer from the module's output, but not from the gradients."""
    torch.manual_seed(0)
    layers = [layer, nn.Linear(4, 4)]
    module = nn.Sequential(*(layers if is_layer_first else layers[::-1]), nn.Linear(4, 1))
    nn.init.zeros_(module[2].weight)
    nn.init.constant_(layers[1].bias, 2)
    return module


@contextlib.contextmanager
def open_trainer(tmp_path, module, create_trainer=TorchTrainer):
    with run_store(tmp_path, module) as cluster:
        initial_values = cluster.call(download_model(cluster))
        config = create_trainer_config(cluster, privacy=create_policy(time.time() - 1))
        with create_trainer(config, module) as trainer:
            trainer.has_changed_head = lambda: (cluster.call(download_model(cluster)) != initial_values).any()
            trainer.should_submit = lambda: False  # Only the test submits.
            yield trainer


def train_privately(trainer, module, private_part=None):
    private_part = private_part or module
    sgd = torch.optim.SGD(module.parameters(), 1e-6)
    optimizer = PrivateOptimizer(trainer, private_part, sgd, max_grad_norm=1, step_seconds=0.01)
    opacus.GradSampleModule(private_part, loss_reduction="sum")
    for rows in itertools.islice(optimizer.iterate_batches(LABELS, fraud_rate=1, legitimate_rate=1), 2):
        optimizer.zero_grad()
        nn.BCEWithLogitsLoss(reduction="sum")(module(FEATURES[rows])[:, 0], LABELS[rows]).backward()
        optimizer.step()
    return optimizer


def assert_nothing_is_sent(trainer):
    with contextlib.suppress(PrivacyRequiredError):
        trainer.submit()
    trainer.flush()
    assert not trainer.has_changed_head()


@pytest.mark.parametrize("name", INDEPENDENT_LAYERS)
def test_module_with_independent_records_trains(tmp_path, name):
    with open_trainer(tmp_path, module := create_module(INDEPENDENT_LAYERS[name](), False)) as trainer:
        train_privately(trainer, module)
        trainer.submit()
        trainer.flush()
        assert trainer.has_changed_head()


@pytest.mark.parametrize("is_layer_outside", [False, True])
@pytest.mark.parametrize("name", LEAKING_LAYERS)
def test_module_that_the_noise_does_not_cover_sends_nothing(tmp_path, name, is_layer_outside):
    with open_trainer(tmp_path, module := create_module(LEAKING_LAYERS[name](), is_layer_outside)) as trainer:
        with pytest.raises(InputError, match=r"depends on other records|has changed|has running statistics"):
            train_privately(trainer, module, module[1:] if is_layer_outside else None)
        assert_nothing_is_sent(trainer)


def test_trained_table_with_max_norm_sends_nothing(tmp_path):
    with open_trainer(tmp_path, module := create_module(BoundedLookup(is_trained=True), True)) as trainer:
        with pytest.raises(InputError, match="has changed"):
            train_privately(trainer, module)
        assert_nothing_is_sent(trainer)


@pytest.mark.parametrize("record_count", [1, 64])
def test_statistics_of_the_first_batch_stay_refused(record_count):
    check = IndependenceCheck(module := FirstBatchScale(torch.clone))
    for _ in range(2):
        check.start_recording()
        module(FEATURES[:record_count])
        with pytest.raises(InputError, match="depends on other records"):
            check.verify_calls()


@pytest.mark.parametrize("record_count", [1, 2, 3, 4])
@pytest.mark.parametrize("is_batch_first", [False, True])
def test_recurrent_layer_is_judged_by_its_records_whatever_the_batch_size(is_batch_first, record_count):
    """The final state has the two layers as its first dimension. Without `batch_first`, the records form a sequence."""
    torch.manual_seed(0)
    check = IndependenceCheck(module := opacus.layers.DPLSTM(1, 4, 2, batch_first=is_batch_first))
    check.start_recording()
    module(FEATURES[:record_count, :, None])
    is_accepted = is_batch_first or record_count == 1
    with contextlib.nullcontext() if is_accepted else pytest.raises(InputError, match="depends on other records"):
        check.verify_calls()


def take_plain_step(module, optimizer):
    for parameter in module.parameters():
        parameter.grad = torch.ones_like(parameter)
    optimizer.step()


@pytest.mark.parametrize("is_synchronizing", [False, True])
@pytest.mark.parametrize("history", ["no_claim", "one_claim", "private_steps", "unused_batch"])
def test_training_without_claims_is_refused(tmp_path, history, is_synchronizing):
    with open_trainer(tmp_path, module := nn.Linear(4, 1)) as trainer:
        if history == "no_claim":
            assert trainer.claim_budget(600) is None
        elif history == "one_claim":
            poll_until(trainer.claim_budget)
        elif history == "private_steps":
            train_privately(trainer, module)
        else:
            optimizer = PrivateOptimizer(
                trainer, module, torch.optim.SGD(module.parameters()), max_grad_norm=1, step_seconds=0.01
            )
            next(optimizer.iterate_batches(LABELS, fraud_rate=1, legitimate_rate=1))
        sgd, version = torch.optim.SGD(module.parameters(), 0.1), trainer.version
        for _ in range(2 if history == "one_claim" else 1):
            take_plain_step(module, sgd)
            if is_synchronizing:
                trainer.synchronize()
        with pytest.raises(PrivacyRequiredError, match="outside the noisy step"):
            trainer.submit()
        assert trainer.version == version == 0
        assert_nothing_is_sent(trainer)


def test_numpy_loop_has_one_change_for_each_claim(tmp_path):
    tensors = read_shared_tensors(module := nn.Linear(4, 1))
    with open_trainer(tmp_path, module, lambda config, _: Trainer(config, tensors)) as trainer:
        poll_until(trainer.claim_budget)
        for _ in range(2):
            tensors["weight"] += np.float32(0.1)
            trainer.synchronize()
        with pytest.raises(PrivacyRequiredError, match="'weight'"):
            poll_until(trainer.claim_budget)
        assert_nothing_is_sent(trainer)
        for _ in range(2):
            poll_until(trainer.claim_budget)
            trainer.synchronize()
            tensors["weight"] += np.float32(0.1)
        trainer.submit()
        trainer.flush()
        assert trainer.has_changed_head()


def test_moments_of_training_without_noise_are_dropped(tmp_path):
    with open_trainer(tmp_path, module := nn.Linear(4, 1)) as trainer:
        trainer.claim_budget(600)
        take_plain_step(module, adam := torch.optim.Adam(module.parameters(), 0))
        PrivateOptimizer(trainer, module, adam, max_grad_norm=1)
        assert not adam.state


def compute_losses(scores, labels):
    return nn.functional.binary_cross_entropy_with_logits(scores, labels, reduction="none")


def compute_class_loss(scores, labels, **options):
    return nn.functional.cross_entropy(torch.stack([-scores, scores], 1), labels.long(), **options)


MEAN_LOSSES = {
    "default_reduction": nn.BCEWithLogitsLoss(),
    "mean": lambda *batch: compute_losses(*batch).mean(),
    "last_dimension": lambda *batch: compute_losses(*batch).mean(-1),
    "division": lambda scores, labels: compute_losses(scores, labels).sum() / len(labels),
    "two_classes": compute_class_loss,
}
SUMMED_LOSSES = {
    "sum": lambda *batch: compute_losses(*batch).sum(),
    "constant_divisor": lambda *batch: compute_losses(*batch).sum() / len(LABELS),
    "mean_of_each_record": lambda *batch: compute_losses(*batch)[:, None].expand(-1, 3).mean(-1).sum(),
    "focal": lambda *batch: (compute_losses(*batch) * (1 - (-compute_losses(*batch)).exp()) ** 2).sum(),
    "class_weights": functools.partial(compute_class_loss, weight=torch.tensor([1.0, 9.0]), reduction="sum"),
}
COUPLED_LOSSES = {
    "mean_by_class_weights": functools.partial(compute_class_loss, weight=torch.tensor([1.0, 9.0])),
    "pairwise": lambda scores, labels: nn.functional.softplus(scores[labels == 0] - scores[labels == 1, None]).sum(),
    "root": lambda *batch: compute_losses(*batch).sum().sqrt(),
    "softmax": lambda scores, labels: -(scores.log_softmax(0) * labels).sum(),
}


def train_with_loss(tmp_path, compute_loss, loss_reduction, is_refused, wrap_module=opacus.GradSampleModule):
    """The two batches differ in size, and the loss has a penalty that is a mean."""
    backward, module = torch.autograd.backward, nn.Sequential(nn.Linear(4, 4), nn.Tanh(), nn.Linear(4, 1))
    with open_trainer(tmp_path, module) as trainer:
        sgd = torch.optim.SGD(module.parameters(), 1e-6)
        optimizer = PrivateOptimizer(trainer, module, sgd, max_grad_norm=1, step_seconds=0.01)
        private_module = wrap_module(module, loss_reduction=loss_reduction)
        with pytest.raises(InputError, match="does not bound") if is_refused else contextlib.nullcontext():
            for labels in (LABELS, LABELS[:-1]):
                rows = next(optimizer.iterate_batches(labels, fraud_rate=1, legitimate_rate=1))
                optimizer.zero_grad()
                loss = compute_loss(private_module(FEATURES[rows])[:, 0], labels[rows])
                (loss + module[0].weight.square().mean()).backward()
                optimizer.step()
    assert torch.autograd.backward is backward


@pytest.mark.parametrize("loss_reduction", ["sum", "mean"])
@pytest.mark.parametrize("name", MEAN_LOSSES | SUMMED_LOSSES | COUPLED_LOSSES)
def test_gradient_of_a_record_must_not_depend_on_the_batch(tmp_path, name, loss_reduction):
    is_accepted = name in (MEAN_LOSSES if loss_reduction == "mean" else SUMMED_LOSSES)
    train_with_loss(tmp_path, (MEAN_LOSSES | SUMMED_LOSSES | COUPLED_LOSSES)[name], loss_reduction, not is_accepted)


@pytest.mark.parametrize("loss_reduction", ["sum", "mean"])
@pytest.mark.parametrize("name", ["default_reduction", "division", "sum", "focal", "pairwise"])
def test_loss_is_verified_with_expanded_weights(tmp_path, name, loss_reduction):
    is_accepted = name in (MEAN_LOSSES if loss_reduction == "mean" else SUMMED_LOSSES)
    compute_loss = (MEAN_LOSSES | SUMMED_LOSSES | COUPLED_LOSSES)[name]
    train_with_loss(tmp_path, compute_loss, loss_reduction, not is_accepted, GradSampleModuleExpandedWeights)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the graph does not show a constant's origin")
def test_class_weight_from_the_batch_is_refused(tmp_path):
    def compute_loss(scores, labels):
        return (compute_losses(scores, labels) * (1 + labels / labels.mean())).sum()

    train_with_loss(tmp_path, compute_loss, "sum", True)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a selection has no derivative")
def test_selection_of_the_largest_losses_is_refused(tmp_path):
    train_with_loss(tmp_path, lambda *batch: compute_losses(*batch).topk(8).values.sum(), "sum", True)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the check starts from the state that it finds")
def test_statistics_of_a_call_before_the_first_batch_are_refused():
    (module := FirstBatchScale(torch.clone))(FEATURES)
    (check := IndependenceCheck(module)).start_recording()
    module(FEATURES)
    with pytest.raises(InputError):
        check.verify_calls()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the caller of claim_budget adds the noise")
def test_step_of_a_claim_without_noise_is_refused(tmp_path):
    with open_trainer(tmp_path, module := nn.Linear(4, 1)) as trainer, pytest.raises(InputError):
        poll_until(trainer.claim_budget)
        take_plain_step(module, torch.optim.SGD(module.parameters(), 0.1))
        trainer.submit()
