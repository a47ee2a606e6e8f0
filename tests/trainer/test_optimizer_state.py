"""An update is the loop's work since its base: no optimizer state or bank's constant adds to it."""

import functools

import numpy as np
import pytest
import torch
from torch import nn

from tests.support.cluster import run_cluster
from tests.support.frameworks import read_head_weight, run_store
from tests.support.trainers import SINGLE_UPDATE, create_trainer_config, poll_until, roll_back
from volary.trainer.pytorch import TorchTrainer, read_shared_tensors
from volary.trainer.torch_distributed import DistributedTrainer
from volary.trainer.torch_hooks import track_optimizers
from volary.trainer.torch_optimizers import OptimizerTracker, reset_optimizer

pytestmark = pytest.mark.integration


class AveragingOptimizer(torch.optim.Optimizer):
    """The parameters approach a second sequence of weights, as in schedule-free SGD."""

    def __init__(self, parameters, lr):
        super().__init__(parameters, {"lr": lr})

    def step(self):
        for parameter in self.param_groups[0]["params"]:
            iterate = self.state[parameter].setdefault("iterate", parameter.detach().clone())
            parameter.detach().lerp_(iterate.sub_(self.defaults["lr"] * parameter.grad), 0.8)


class Lookahead(torch.optim.Adam):
    """Its slow weights are in the state of a stock optimizer."""

    def step(self):
        super().step()
        for parameter in self.param_groups[0]["params"]:
            slow = self.state[parameter].setdefault("slow", parameter.detach().clone())
            if self.state[parameter]["step"] % 3 == 0:
                parameter.detach().copy_(slow.lerp_(parameter.detach(), 0.5))


class EagerOptimizer(torch.optim.Optimizer):
    """Its constructor creates the state: master weights, momentum and a constant."""

    def __init__(self, parameters, lr):
        super().__init__(parameters, {"lr": lr})
        for parameter in self.param_groups[0]["params"]:
            self.state[parameter].update(
                master=parameter.detach().float().clone(),
                momentum_buffer=torch.zeros_like(parameter),
                divisor=torch.full_like(parameter, 2),
            )

    def step(self):
        for parameter in self.param_groups[0]["params"]:
            state = self.state[parameter]
            change = self.defaults["lr"] * state["momentum_buffer"].mul_(0.9).add_(parameter.grad) / state["divisor"]
            parameter.detach().copy_(state["master"].sub_(change))


class RenamedArgumentOptimizer(EagerOptimizer):
    """`defaults` does not have the arguments of its constructor."""

    def __init__(self, parameters, step_size):
        super().__init__(parameters, step_size)


class OptionalArgumentOptimizer(EagerOptimizer):
    """Its constructor creates state from an optional argument that `defaults` does not have."""

    def __init__(self, parameters, lr, divisor=2):
        super().__init__(parameters, lr)
        for state in self.state.values():
            state["divisor"].fill_(divisor)


class KeywordOptimizer(EagerOptimizer):
    def __init__(self, parameters, lr, **options):
        super().__init__(parameters, lr)
        for state in self.state.values():
            state["divisor"].fill_(options.get("divisor", 2))


class AttributeMomentum(torch.optim.Optimizer):
    """Each step assigns its momentum to an attribute, which the first creates."""

    def __init__(self, parameters, lr):
        super().__init__(parameters, {"lr": lr})

    def step(self):
        [parameter] = self.param_groups[0]["params"]
        self._velocity = 0.9 * getattr(self, "_velocity", 0) + parameter.grad
        parameter.detach().sub_(self.defaults["lr"] * self._velocity)


class ListMomentum(torch.optim.Optimizer):
    def __init__(self, parameters, lr):
        super().__init__(parameters, {"lr": lr})
        self.velocities, self.step_count = list(map(torch.zeros_like, self.param_groups[0]["params"])), 0

    def step(self):
        self.step_count += 1
        for parameter, velocity in zip(self.param_groups[0]["params"], self.velocities, strict=True):
            parameter.detach().sub_(self.defaults["lr"] * velocity.mul_(0.9).add_(parameter.grad))


OPTIMIZERS = {
    "attribute": AttributeMomentum,
    "list": ListMomentum,
    "optional_argument": OptionalArgumentOptimizer,
    "eager": EagerOptimizer,
    "renamed_argument": RenamedArgumentOptimizer,
    "momentum": functools.partial(torch.optim.SGD, momentum=0.9),
    "adam": torch.optim.Adam,
    "adagrad": torch.optim.Adagrad,
    "averaging": AveragingOptimizer,
    "lookahead": Lookahead,
}


def create_module():
    module = nn.ModuleDict({"linear": nn.Linear(16, 1, bias=False)})
    nn.init.ones_(module.linear.weight)
    return module


def send_steps(trainer, module, optimizer, columns):
    """Only the weights of `columns` have a gradient."""
    for _ in range(10):
        trainer.synchronize()
        optimizer.zero_grad()
        (-module.linear.weight[0, columns].sum()).backward()
        optimizer.step()
    assert trainer.submit() is not None
    return trainer.flush().version


@pytest.mark.parametrize("trainer_class", [TorchTrainer, DistributedTrainer])
@pytest.mark.parametrize("is_resumed", [False, True])
@pytest.mark.parametrize("name", OPTIMIZERS)
def test_optimizer_does_not_undo_a_rollback(tmp_path, name, is_resumed, trainer_class):
    optimizer = OPTIMIZERS[name]((module := create_module()).parameters(), 0.01)
    with run_store(tmp_path, module) as cluster:
        with trainer_class(cluster.config, module) as trainer:
            send_steps(trainer, module, optimizer, slice(8))
            version = cluster.call(roll_back(cluster, 0))
            if not is_resumed:
                poll_until(lambda: trainer.synchronize() == version)
                send_steps(trainer, module, optimizer, slice(8, None))
        if is_resumed:
            with trainer_class(cluster.config, module) as trainer:
                send_steps(trainer, module, optimizer, slice(8, None))
        weight = read_head_weight(cluster)[0]
    assert weight[:8] == pytest.approx(1, abs=1e-5) and (weight[8:] > 1.01).all()


@pytest.mark.parametrize("trainer_class", [TorchTrainer, DistributedTrainer])
@pytest.mark.parametrize("is_resumed", [False, True])
@pytest.mark.parametrize("name", ["averaging", "lookahead", "eager", "renamed_argument"])
def test_optimizer_keeps_the_work_of_another_bank(tmp_path, name, is_resumed, trainer_class):
    def train_other_bank():
        with TorchTrainer(create_trainer_config(cluster, 1), other := create_module()) as other_trainer:
            version = send_steps(other_trainer, other, torch.optim.SGD(other.parameters(), 0.01), slice(8))
        return version, read_head_weight(cluster)[0, :8]

    optimizer = OPTIMIZERS[name]((module := create_module()).parameters(), 0.01)
    with run_store(tmp_path, module) as cluster:
        with trainer_class(cluster.config, module) as trainer:
            send_steps(trainer, module, optimizer, slice(8, None))
            version, expected = train_other_bank()
            if not is_resumed:
                poll_until(lambda: trainer.synchronize() == version)
                send_steps(trainer, module, optimizer, slice(8, None))
        if is_resumed:
            with trainer_class(cluster.config, module) as trainer:
                send_steps(trainer, module, optimizer, slice(8, None))
        assert (expected > 1.05).all() and read_head_weight(cluster)[0, :8] == pytest.approx(expected, abs=1e-4)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("is_updated_by_loop", [(False, False), (True, False), (False, True), (True, True)])
def test_master_weights_receive_each_change_once(is_updated_by_loop, dtype):
    """Two writes precede the step, and the loop may update the master weights after each."""
    weight = (module := create_module().to(dtype)).linear.weight
    tracker, optimizer = OptimizerTracker(module), EagerOptimizer(module.parameters(), 0.01)
    weight.grad = torch.zeros_like(weight)
    with track_optimizers(tracker), torch.no_grad():
        optimizer.step()
        master = optimizer.state[weight]["master"]
        for is_updated in is_updated_by_loop:
            tracker.begin_write()
            weight[0, :8] += 0.25
            if is_updated:
                master.copy_(torch.where(weight == master.to(dtype), master, weight))
        optimizer.step()
    assert weight[0].tolist() == [1.5] * 8 + [1] * 8


def test_reset_keeps_the_attributes_that_are_no_momentum():
    optimizer = ListMomentum((module := create_module()).parameters(), 0.01)
    optimizer.mask, optimizer.view = torch.zeros(16), module.linear.weight.detach()
    module.linear.weight.grad = torch.ones(1, 16)
    with track_optimizers(OptimizerTracker(module)):
        for _ in range(2):
            optimizer.step()
            optimizer.mask += 1
    reset_optimizer(optimizer)
    assert optimizer.mask.tolist() == [2] * 16 and optimizer.view.all()
    assert optimizer.step_count == 0 and not optimizer.velocities[0].any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an attribute does not name its parameter")
def test_weights_outside_the_state_keep_the_work_of_another_bank():
    class SlowWeights(torch.optim.SGD):
        def step(self):
            weight.detach().copy_(vars(self).setdefault("slow", weight.detach().clone()).lerp_(weight.detach(), 0.5))

    weight = (module := create_module()).linear.weight
    optimizer = SlowWeights(module.parameters())
    with track_optimizers(tracker := OptimizerTracker(module)):
        optimizer.step()
        tracker.begin_write()
        weight.detach().add_(1)
        optimizer.step()
    assert weight[0].tolist() == [2] * 16


@pytest.mark.filterwarnings("ignore")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the hooks do nothing in a compiled step")
def test_momentum_of_a_compiled_step_is_reset_after_a_discard():
    torch.compiler.reset()
    weight = (module := create_module()).linear.weight
    optimizer, weight.grad = torch.optim.SGD([weight], 0.1, momentum=0.9), torch.ones_like(weight)
    take_step = torch.compile(lambda: optimizer.step(), backend="eager")
    with track_optimizers(tracker := OptimizerTracker(module)):
        take_step()
        tracker.discard_count += 1
        tracker.begin_write()
        weight.grad.zero_()
        expected = weight.tolist()
        take_step()
    assert weight.tolist() == expected


def test_moments_survive_new_versions_and_another_model_keeps_its_own(tmp_path):
    module, other = create_module(), nn.Linear(3, 3)
    optimizer, other_optimizer = torch.optim.Adam(module.parameters()), torch.optim.Adam(other.parameters())
    other(torch.ones(3)).sum().backward()
    with run_store(tmp_path, module) as cluster, TorchTrainer(cluster.config, module) as trainer:
        for _ in range(2):
            send_steps(trainer, module, optimizer, slice(8))
            other_optimizer.step()
        assert optimizer.state[module.linear.weight]["step"] == 20
        trainer.synchronize(discard_work=True)
        other_optimizer.step()
    assert other_optimizer.state[other.bias]["step"] == 3


@pytest.mark.parametrize("optimizer_class", [OptionalArgumentOptimizer, KeywordOptimizer])
def test_first_step_keeps_the_state_from_an_optional_argument_and_updates_the_master_weights(optimizer_class):
    weight = (module := create_module()).linear.weight
    optimizer = optimizer_class(module.parameters(), 1, divisor=4)
    weight.detach().fill_(-3)
    weight.grad = torch.ones_like(weight)
    with track_optimizers(OptimizerTracker(module)):
        optimizer.step()
    assert weight[0].tolist() == [-3.25] * 16


@pytest.mark.parametrize("base_class", [torch.optim.Adagrad, torch.optim.AdamW])
def test_reset_passes_the_arguments_of_the_base_class_as_keywords(base_class):
    class ForwardingOptimizer(base_class):
        def __init__(self, parameters, **options):
            super().__init__(parameters, **options)

    options = {"initial_accumulator_value": 0.5} if base_class is torch.optim.Adagrad else {}
    optimizer = ForwardingOptimizer([parameter := nn.Parameter(torch.ones(2))], **options)
    parameter.grad = torch.ones(2)
    optimizer.step()
    assert reset_optimizer(optimizer)
    torch.testing.assert_close(optimizer.state[parameter], base_class([parameter], **options).state[parameter])


def test_reset_gives_adagrad_the_state_of_its_constructor():
    optimizer = torch.optim.Adagrad([parameter := nn.Parameter(torch.ones(2))], initial_accumulator_value=0.5)
    parameter.grad = torch.ones(2)
    optimizer.step()
    reset_optimizer(optimizer)
    assert optimizer.state[parameter]["sum"].tolist() == [0.5, 0.5] and optimizer.state[parameter]["step"] == 0


@pytest.mark.parametrize("is_in_version_zero", [False, True])
@pytest.mark.parametrize(
    ("loss_class", "name"),
    [(nn.BCEWithLogitsLoss, "pos_weight"), (nn.CrossEntropyLoss, "weight"), (nn.NLLLoss, "weight")],
)
def test_class_weight_stays_local(tmp_path, loss_class, name, is_in_version_zero):
    """Release 0.8.0 wrote the founder's weight into version 0."""
    module = create_module()
    module["loss"] = loss_class(**{name: torch.full((2,), 500.0)})
    tensors = {name: tensor.copy() for name, tensor in read_shared_tensors(module).items()}
    assert list(tensors) == ["linear.weight"]
    if is_in_version_zero:
        tensors[f"loss.{name}:state"] = np.full(2, 20, np.float32)
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=tensors) as cluster:
        config = create_trainer_config(cluster)
        with TorchTrainer(config, module) as trainer:
            send_steps(trainer, module, torch.optim.SGD(module.parameters(), 0.01), slice(8))
    assert getattr(module.loss, name).tolist() == [500, 500]
