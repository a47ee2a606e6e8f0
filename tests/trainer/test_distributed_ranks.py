"""DistributedDataParallel, with two CPU ranks in their own processes."""

import contextlib
import copy
import os
import signal
import sys
import types
import weakref
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
import safetensors.numpy
import torch
import torch.distributed as dist

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, create_trainer_config, download_model
from tests.trainer.test_optimizer_state import AveragingOptimizer
from volary import InputError, VolaryError
from volary.trainer.pytorch import TorchTrainer, save_initial_model
from volary.trainer.torch_distributed import DistributedTrainer
from volary.trainer.torch_support import CategoryGuard

pytestmark = pytest.mark.integration

RANK_COUNT = 2
STEP_COUNT = 40
STEPS_PER_UPDATE = 10


def create_module():
    module = torch.nn.Sequential(torch.nn.BatchNorm1d(4, affine=False), torch.nn.Linear(4, 1))
    module.register_buffer("expanded", torch.randn(1).expand(4))
    module.register_buffer("column", torch.randn(4, 2)[:, 0])
    return module


def take_step(model, optimizer):
    features = torch.randn(256, 4)
    optimizer.zero_grad()
    torch.nn.functional.mse_loss(model(features), features.sum(1, keepdim=True)).backward()
    optimizer.step()


def assert_equal_ranks(values):
    dist.all_gather_object(gathered := [None] * RANK_COUNT, values)
    np.testing.assert_equal(gathered[0], gathered[1])


def read_values(tensors):
    return [tensor.detach().numpy().copy() for tensor in tensors]


def train_with_distributed_trainer(config, is_wrapper_passed):
    model = torch.nn.parallel.DistributedDataParallel(create_module(), broadcast_buffers=False)
    optimizer, checkpoint = torch.optim.SGD(model.parameters(), 0.1), copy.deepcopy(model.state_dict())
    with DistributedTrainer(config, model if is_wrapper_passed else model.module) as trainer:
        with pytest.raises(InputError, match="call synchronize"):
            trainer.submit()
        trainer.set_holdout(torch.randn(20, 4), torch.arange(20) < 5)
        for step in range(1, STEP_COUNT + 1):
            assert_equal_ranks((trainer.synchronize(), trainer.should_submit(), read_values(model.parameters())))
            take_step(model, optimizer)
            if step % STEPS_PER_UPDATE == 0:
                update_id = trainer.submit()
                assert trainer.flush().update_id == update_id
                assert_equal_ranks(read_values(model.state_dict().values()))
        expected = read_values(model.parameters())
        model.load_state_dict(checkpoint)
        assert trainer.submit() is None and trainer.discard_count == 1
        np.testing.assert_equal(read_values(model.parameters()), expected)


def wrap_module(**options):
    return torch.nn.parallel.DistributedDataParallel(create_module(), **options)


def run_documented_broadcast(trainer, model):
    blocks = (Path(__file__).parents[2] / "docs/sdk.md").read_text().split("```")
    [code] = [block.removeprefix("python") for block in blocks[1::2] if "distributed.broadcast" in block]
    exec(code, {"torch": torch, "trainer": trainer, "model": model, "rank": dist.get_rank()})


def train_with_own_broadcast(config):
    """Only rank 0 has a trainer."""
    model = wrap_module(broadcast_buffers=False)
    optimizer, rank = torch.optim.SGD(model.parameters(), 0.1), dist.get_rank()
    if rank:
        with pytest.raises(InputError, match="DistributedTrainer on every rank"), TorchTrainer(config, model):
            pytest.fail("the trainer started")
    with TorchTrainer(config, model) if rank == 0 else contextlib.nullcontext() as trainer:
        for step in range(1, STEP_COUNT + 1):
            run_documented_broadcast(trainer, model)
            assert_equal_ranks(read_values(model.state_dict().values()))
            take_step(model, optimizer)
            if trainer and step % STEPS_PER_UPDATE == 0:
                assert trainer.submit() and trainer.flush().weight


def broadcast_each_tensor(tensors, group=None):
    for tensor in tensors:
        dist.broadcast(tensor.detach(), 0, group)


def send_each_tensor(tensors):
    for tensor in tensors:
        dist.recv(tensor.detach(), 0) if dist.get_rank() else dist.send(tensor.detach(), 1)


def broadcast_flat_copy(tensors):
    dist.broadcast(vector := torch.nn.utils.parameters_to_vector(tensors).detach(), 0)
    torch.nn.utils.vector_to_parameters(vector, tensors)


def fail_forward_pass(*_):
    """Runs after the trainer's hook. A forward pass of one rank alone would deadlock the ranks."""
    raise AssertionError("the forward pass was not refused")


def check_missing_broadcasts(config):
    """Each incomplete copy is refused, and each complete one is accepted."""
    model, group, features = wrap_module(broadcast_buffers=False), dist.new_group(), torch.randn(8, 4)
    run_documented_broadcast(types.SimpleNamespace(synchronize=int), model)
    tensors = [*model.parameters(), *(buffer for buffer in model.buffers() if buffer.is_floating_point())]
    incomplete_copies = [
        lambda: None,
        dist.barrier,
        lambda: dist.broadcast(torch.randn(1000), 0),
        lambda: broadcast_each_tensor(model.parameters()),
        lambda: broadcast_each_tensor(tensors[1:]),
    ]
    complete_copies = [
        lambda: broadcast_each_tensor(tensors, group),
        lambda: send_each_tensor(tensors),
        lambda: broadcast_flat_copy(tensors),
        lambda: dist.broadcast_object_list([model.state_dict()], 0),
        lambda: dist._broadcast_coalesced(group, [tensor.detach() for tensor in tensors], 2**20),
    ]
    for module in (model, torch.compile(model, backend="eager"), model.module):
        called = model if module is model.module else module
        with TorchTrainer(config, module) if dist.get_rank() == 0 else contextlib.nullcontext() as trainer:
            for copy_some, copy_all in zip(incomplete_copies, complete_copies, strict=True):
                if trainer:
                    trainer.synchronize()
                    assert trainer.submit() and trainer.flush()
                    copy.deepcopy(model.module)(features)
                copy_some()
                if trainer:
                    with (
                        model.module[0].register_forward_pre_hook(fail_forward_pass),
                        pytest.raises(InputError, match="no broadcast followed"),
                    ):
                        called(features)
                copy_all()
                called(features).sum().backward()
        assert not model._forward_pre_hooks and not model.module._forward_pre_hooks


def check_training_in_evaluation_mode(config):
    model = wrap_module(broadcast_buffers=False).eval()
    if dist.get_rank() == 0:
        with TorchTrainer(config, model) as trainer:
            trainer.synchronize()
            with torch.no_grad():
                model(torch.randn(8, 4))
            loss = model(torch.randn(8, 4)).sum()
            with pytest.raises(InputError, match="no broadcast followed"):
                loss.backward()


def check_score_function(config):
    def call_wrapper(features):
        with mock.patch.object(model, "_sync_buffers", side_effect=AssertionError):  # It would deadlock the ranks.
            return model(features)[:, 0]

    model = torch.nn.parallel.DistributedDataParallel(torch.nn.BatchNorm1d(4))
    for module in (model, model, model.module, model.module):
        if dist.get_rank() == 0:
            TorchTrainer(config, module).set_holdout(torch.randn(20, 4), torch.arange(20) < 5, call_wrapper)
        assert model.will_sync_module_buffers()
        model(torch.randn(8, 4)).sum().backward()


def check_exception_on_one_rank(config, failing_rank):
    """The failing rank's process stays alive. The other one's call must not wait for it, and the work is saved."""
    module = create_module()
    expected_type = KeyError if dist.get_rank() == failing_rank else VolaryError
    with pytest.raises(expected_type) as caught, DistributedTrainer(config, module) as trainer:
        trainer.synchronize()
        take_step(module, torch.optim.SGD(module.parameters(), 0.1))
        if dist.get_rank() == failing_rank:
            raise KeyError
        while True:
            trainer.should_submit()
    dist.barrier()
    del caught  # Its traceback holds the failed frames until here.
    with trainer:
        trainer.synchronize()
        trainer.submit()
        assert trainer.flush().weight


def check_table_support(_):
    """Rank 0 differentiates the module alone, which must start no collective call."""
    module = torch.nn.Sequential(torch.nn.Embedding(10, 4), torch.nn.BatchNorm1d(4), torch.nn.Linear(4, 1))
    model, rows = torch.nn.parallel.DistributedDataParallel(module), torch.arange(1000) % 2
    with contextlib.closing(CategoryGuard(model)) as guard:
        guard.install_hooks()
        for _ in range(2):
            torch.nn.functional.softplus(model(rows)).sum().backward()
            if dist.get_rank() == 0:
                guard.withhold_rows({"table": module[0].weight}, update := {"table": np.ones((10, 4), np.float32)})
                assert np.flatnonzero(update["table"].any(1)).tolist() == [0, 1]


def check_unequal_calls(config):
    model = wrap_module(broadcast_buffers=False)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    with DistributedTrainer(config, model) as trainer:
        with model.join():
            trainer.synchronize()
            take_step(model, optimizer)
        with model.join():
            for _ in range(2 + dist.get_rank()):
                take_step(model, optimizer)
        trainer.synchronize()
        if dist.get_rank() == 0:
            trainer.set_holdout(torch.randn(20, 4), torch.arange(20) < 5)
        else:
            with pytest.raises(InputError, match=r"synchronize\(\) and rank 0 set_holdout"):
                trainer.synchronize()


def check_uneven_batches(config):
    """The rank that has joined fails when the other's process ends."""
    model, rank = wrap_module(broadcast_buffers=False), dist.get_rank()
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    expectation = pytest.raises(RuntimeError) if rank else pytest.raises(InputError, match="run out of batches")
    with expectation, DistributedTrainer(config, model) as trainer, model.join():
        for _ in range(4 - 2 * rank):
            trainer.synchronize()
            take_step(model, optimizer)
    os._exit(0)


def check_equal_optimizer_state(config):
    model = wrap_module(broadcast_buffers=False)
    optimizer = AveragingOptimizer(model.parameters(), 0.1)
    with DistributedTrainer(config, model) as trainer:
        for step in range(1, 13):
            trainer.synchronize(discard_work=step == 8)
            take_step(model, optimizer)
            assert_equal_ranks(read_values(model.parameters()))
            if step % 3 == 0:
                trainer.submit()
                trainer.flush()


def check_failed_start(config):
    with pytest.raises(InputError, match="differs"), DistributedTrainer(config, torch.nn.Linear(3, 1)):
        pytest.fail("the trainer started")


def check_repeated_closing(config_path):
    """On one core and without forced switches, gloo's thread often still needs the GIL when the trainer closes."""
    os.sched_setaffinity(0, {sorted(os.sched_getaffinity(0))[-dist.get_rank()]})
    sys.setswitchinterval(1)
    for _ in range(100):
        signal.alarm(120)  # Its default action needs no GIL.
        with pytest.raises(InputError), DistributedTrainer(config_path, torch.nn.Linear(3, 1)):
            pytest.fail("the trainer started")
    signal.alarm(0)


def check_interrupted_broadcast(config_path):
    def interrupt(objects, source, group):
        references.append(weakref.ref(group))
        dist.barrier()  # Both ranks have created it.
        raise KeyboardInterrupt

    references, trainer = [], DistributedTrainer(config_path, torch.nn.Linear(3, 1))
    with mock.patch.object(dist, "broadcast_object_list", interrupt), pytest.raises(KeyboardInterrupt) as held, trainer:
        pytest.fail("the trainer started")
    assert held.tb is not None and references[0]() is None


def check_sharded_modules(config):
    if torch.__version__ < "2.6":  # `fully_shard` is not public.
        return
    from torch.distributed import fsdp, tensor

    mesh = tensor.init_device_mesh("cpu", (RANK_COUNT,))
    sharded = fsdp.fully_shard(torch.nn.Linear(4, 2), mesh=mesh)
    for module in (sharded, torch.nn.Sequential(sharded), tensor.distribute_module(torch.nn.Linear(4, 2), mesh)):
        with pytest.raises(InputError, match="sharded"):
            TorchTrainer(config, module)
        with pytest.raises(InputError, match="sharded"), DistributedTrainer(config, module):
            pytest.fail("the trainer started")


def run_rank(rank, directory, calls):
    dist.init_process_group("gloo", f"file://{directory}/rendezvous", rank=rank, world_size=RANK_COUNT)
    torch.manual_seed(rank + 1)
    for function, *arguments in calls:
        function(*arguments)
    dist.barrier()
    dist.destroy_process_group()


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.manual_seed(0)
    save_initial_model(create_module(), tmp_path / "model.safetensors")
    tensors = safetensors.numpy.load_file(tmp_path / "model.safetensors")
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=tensors, bank_submits_per_second=1000) as cluster:
        yield cluster


@pytest.mark.parametrize(
    ("function", "arguments"),
    [
        (train_with_distributed_trainer, [True]),
        (train_with_distributed_trainer, [False]),
        (train_with_own_broadcast, []),
    ],
)
def test_ranks_stay_equal_and_the_version_learns(tmp_path, cluster, function, arguments):
    calls = [(function, create_trainer_config(cluster), *arguments)]
    torch.multiprocessing.spawn(run_rank, (tmp_path, calls), RANK_COUNT)
    assert np.allclose(cluster.layout.split(cluster.call(download_model(cluster)))["1.weight"], 1, atol=0.1)


def test_training_without_a_broadcast_is_refused(tmp_path, cluster):
    config = create_trainer_config(cluster)
    calls = [(function, config) for function in (check_missing_broadcasts, check_training_in_evaluation_mode)]
    torch.multiprocessing.spawn(run_rank, (tmp_path, calls), RANK_COUNT)


def test_exception_on_one_rank_ends_the_others_calls(tmp_path, cluster):
    calls = [(check_exception_on_one_rank, create_trainer_config(cluster), rank) for rank in range(RANK_COUNT)]
    torch.multiprocessing.spawn(run_rank, (tmp_path, calls), RANK_COUNT)


def test_unequal_calls_raise_and_optimizer_state_stays_equal(tmp_path, cluster):
    config = create_trainer_config(cluster)
    calls = [
        (function, config) for function in (check_unequal_calls, check_equal_optimizer_state, check_uneven_batches)
    ]
    torch.multiprocessing.spawn(run_rank, (tmp_path, calls), RANK_COUNT)


def test_errors_and_score_functions_block_no_rank(tmp_path, cluster):
    config = create_trainer_config(cluster)
    calls = [
        (function, config)
        for function in (check_score_function, check_table_support, check_failed_start, check_sharded_modules)
    ]
    torch.multiprocessing.spawn(run_rank, (tmp_path, calls), RANK_COUNT)


def test_closing_right_after_a_broadcast_does_not_deadlock(tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.multiprocessing.spawn(run_rank, (tmp_path, [(check_repeated_closing, tmp_path / "absent.toml")]), RANK_COUNT)


def test_exception_from_a_broadcast_does_not_keep_the_group_open(tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    calls = [(check_interrupted_broadcast, tmp_path / "absent.toml")]
    torch.multiprocessing.spawn(run_rank, (tmp_path, calls), RANK_COUNT)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the ranks may train separate models")
def test_missing_broadcast_is_refused_without_distributed_data_parallel(cluster, monkeypatch):
    monkeypatch.setattr(TorchTrainer, "_has_unsynchronized_ranks", lambda _: True)
    with TorchTrainer(create_trainer_config(cluster), module := create_module()) as trainer:
        trainer.synchronize()
        with pytest.raises(InputError, match="no broadcast followed"):
            take_step(module, torch.optim.SGD(module.parameters(), 0.1))
