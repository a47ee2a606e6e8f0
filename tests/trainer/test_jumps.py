"""A jump to other weights is never submitted, and training always is. Each loop fits a linear model."""

import contextlib
import copy
import io
import shutil
from pathlib import Path

import numpy as np
import pytest
import torch

import volary
from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, create_trainer_config, download_model, poll_until, roll_back
from volary.trainer import jump_check
from volary.trainer.pytorch import TorchTrainer

pytestmark = pytest.mark.integration

SIZE = 64
INITIAL_WEIGHT = np.random.default_rng(0).uniform(-0.1, 0.1, (1, SIZE)).astype(np.float32)


class NumpyLoop:
    def __init__(self, dtype="float32"):
        self.weight, self.rate, self.rng = INITIAL_WEIGHT.astype(dtype), 0.01, np.random.default_rng(1)

    def create_trainer(self, config, **options):
        return volary.Trainer(config, {"weight": self.weight}, **options)

    def compute_gradient(self):
        features = self.rng.standard_normal((64, SIZE))
        return ((self.read_weight() - 1) @ features.T @ features / 64).astype(np.float32)

    def take_step(self):
        self.weight -= self.rate * self.compute_gradient()

    def read_weight(self):
        return self.weight.astype(np.float32)

    def write_weight(self, values):
        self.weight[...] = values

    load_weight = write_weight


class TorchLoop(NumpyLoop):
    def __init__(self, dtype="float32"):
        super().__init__()
        self.module = torch.nn.Linear(SIZE, 1, bias=False, dtype=getattr(torch, dtype))
        self.write_weight(INITIAL_WEIGHT)

    def create_trainer(self, config, **options):
        return TorchTrainer(config, self.module, **options)

    def take_step(self):
        self.module.weight.grad = torch.from_numpy(self.compute_gradient()).to(self.module.weight.dtype)
        torch.optim.SGD(self.module.parameters(), self.rate).step()

    def read_weight(self):
        return self.module.weight.detach().float().numpy().copy()

    def write_weight(self, values):
        self.module.weight.data.copy_(torch.from_numpy(values))

    def load_weight(self, values):
        self.module.load_state_dict({"weight": torch.from_numpy(values.copy())}, assign=True)


@pytest.fixture
def cluster(tmp_path):
    options = {"parameters": SINGLE_UPDATE, "tensors": {"weight": INITIAL_WEIGHT}, "bank_submits_per_second": 1000}
    with run_cluster(tmp_path, **options) as cluster:
        cluster.config = create_trainer_config(cluster)
        yield cluster


@pytest.fixture(params=[NumpyLoop, TorchLoop])
def loop(request):
    return request.param()


def run_periods(trainer, loop, period_count, step_count=10, is_synchronizing=True):
    """Return the weights before each submit. Every update must be merged."""
    checkpoints = []
    for _ in range(period_count):
        for step in range(step_count):
            if is_synchronizing or step == 0:
                trainer.synchronize()
            loop.take_step()
        checkpoints.append(loop.read_weight())
        assert trainer.submit() is not None and trainer.flush().weight
    return checkpoints


def read_head(cluster):
    return cluster.call(download_model(cluster))


def compute_error(weight):
    return float(np.abs(weight - 1).mean())


JUMPS = {
    "load": lambda loop, checkpoints: loop.load_weight(checkpoints[1]),
    "copy": lambda loop, checkpoints: loop.write_weight(checkpoints[1]),
    "rounded copy": lambda loop, checkpoints: loop.write_weight(checkpoints[1].astype(np.float16)),
    "copy and step": lambda loop, checkpoints: (loop.write_weight(checkpoints[1]), loop.take_step()),
    "average": lambda loop, checkpoints: loop.write_weight(np.mean(checkpoints, 0)),
    "draw": lambda loop, _: loop.write_weight(loop.rng.uniform(-0.1, 0.1, (1, SIZE))),
}


@pytest.mark.parametrize("name", JUMPS)
def test_jump_is_discarded_by_each_call_and_training_continues(cluster, loop, name, caplog):
    with loop.create_trainer(cluster.config) as trainer:
        checkpoints = run_periods(trainer, loop, 8)
        for count, call in enumerate([trainer.submit, trainer.flush], 1):
            expected = read_head(cluster)
            JUMPS[name](loop, checkpoints)
            call()
            assert trainer.discard_count == count and not trainer.has_pending_update
            assert np.array_equal(loop.read_weight()[0], expected)
            run_periods(trainer, loop, 1)
            assert compute_error(read_head(cluster)) < compute_error(expected)
        assert trainer._session.shared.health.encode_report().count('"weight_jump":2') == 1
    assert caplog.text.count("discarding the unsubmitted work: the parameters") == 2


@pytest.mark.parametrize("is_synchronizing", [True, False])
def test_best_checkpoint_that_is_loaded_at_the_end_is_not_saved(cluster, loop, is_synchronizing):
    with loop.create_trainer(cluster.config) as trainer:
        loop.load_weight(run_periods(trainer, loop, 4, is_synchronizing=is_synchronizing)[2])
    with trainer:
        trainer.synchronize()
        trainer.submit()
        assert trainer.flush().reason == "empty"


@pytest.mark.parametrize("history", ["closed", "killed", "deleted"])
@pytest.mark.parametrize("method_name", ["load_weight", "write_weight"])
def test_resumed_checkpoint_does_not_undo_a_rollback(cluster, loop, history, method_name):
    path = cluster.config.state_directory / jump_check.FILE_NAME
    with loop.create_trainer(cluster.config) as trainer:
        checkpoint, saved_history = run_periods(trainer, loop, 10)[-1], path.read_bytes()
    if history == "killed":
        path.write_bytes(saved_history)
    elif history == "deleted":
        shutil.rmtree(cluster.config.state_directory)
    cluster.call(roll_back(cluster, 1))
    loop = type(loop)()
    with loop.create_trainer(cluster.config) as trainer:
        trainer.synchronize()
        getattr(loop, method_name)(checkpoint)
        loop.take_step()
        run_periods(trainer, loop, 1)
    assert compute_error(checkpoint) < 0.45 and 0.75 < compute_error(read_head(cluster)) < 0.9


@pytest.mark.parametrize("value", [np.nan, 1e6])
def test_checkpoint_that_is_loaded_after_a_divergence_is_not_sent(cluster, loop, value):
    with loop.create_trainer(cluster.config) as trainer:
        checkpoints = run_periods(trainer, loop, 4)
        loop.rate = value
        loop.take_step()
        if np.isnan(value):
            with pytest.raises(volary.InputError, match="diverged"):
                trainer.submit()
        loop.load_weight(checkpoints[0])
        assert trainer.submit() is None


def test_unknown_weights_that_are_copied_between_optimizer_steps_are_not_sent(cluster):
    with (loop := TorchLoop()).create_trainer(cluster.config) as trainer:
        loop.write_weight(1.5 * run_periods(trainer, loop, 6)[-1])
        loop.take_step()
        assert trainer.submit() is None


def test_damaged_history_is_ignored(cluster, caplog):
    with (loop := NumpyLoop()).create_trainer(cluster.config) as trainer:
        run_periods(trainer, loop, 1)
    data = (path := cluster.config.state_directory / jump_check.FILE_NAME).read_bytes()
    for damaged in (b"", data[:100], data[:1000] + b"damage" + data[1006:]):
        path.write_bytes(damaged)
        with trainer:
            run_periods(trainer, loop, 1)
    assert caplog.text.count("ignoring the damaged file") == 3


@pytest.mark.parametrize("is_copied", [True, False])
@pytest.mark.parametrize("is_synchronizing", [True, False])
def test_master_weights_do_not_undo_a_rollback(cluster, is_copied, is_synchronizing):
    def take_step():
        if is_copied:
            exec(code, {"torch": torch, "trainer": trainer, "model": loop.module, "master_weights": [master]})
        master.grad = torch.from_numpy(loop.compute_gradient())
        torch.optim.SGD([master], loop.rate).step()
        loop.module.weight.detach().copy_(master)

    blocks = (Path(__file__).parents[2] / "docs/sdk.md").read_text().split("```")
    [code] = [block.removeprefix("python") for block in blocks[1::2] if "master_weights" in block]
    loop = TorchLoop("bfloat16")
    master, loop.take_step = loop.module.weight.detach().float(), take_step
    with loop.create_trainer(cluster.config) as trainer:
        run_periods(trainer, loop, 6, is_synchronizing=is_synchronizing)
        version = cluster.call(roll_back(cluster, 0))
        poll_until(lambda: trainer.synchronize() == version)
        with contextlib.nullcontext() if is_copied else pytest.raises(volary.InputError, match="master copies"):
            for _ in range(jump_check.MAX_REPEAT_COUNT):
                for _ in range(3):
                    take_step()
                assert (trainer.submit() is not None) == is_copied
                trainer.flush()
    assert compute_error(read_head(cluster)) > 0.85


@pytest.mark.parametrize("dtype", ["float32", "float16"])
@pytest.mark.parametrize("is_synchronizing", [True, False])
def test_training_with_changing_step_sizes_is_kept(cluster, loop, dtype, is_synchronizing):
    loop = type(loop)(dtype)
    with loop.create_trainer(cluster.config) as trainer:
        for loop.rate, step_count in [(1e-3, 5), (1e-2, 1), (1e-3, 10), (0.3, 2), (1e-3, 10), (0.1, 100), (0.5, 3)]:
            run_periods(trainer, loop, 2, step_count, is_synchronizing)
        assert trainer.discard_count == 0 and compute_error(read_head(cluster)) < 0.01


def test_period_without_calls_that_repeats_the_previous_work_is_kept(cluster):
    """Another trainer's updates undo this one's, as with opposite data."""
    loop, other = NumpyLoop(), NumpyLoop()
    with (
        loop.create_trainer(cluster.config) as trainer,
        other.create_trainer(create_trainer_config(cluster, 1), is_jump_check_enabled=False) as other_trainer,
    ):
        for is_synchronizing in (True, True, False):
            run_periods(trainer, loop, 1, 30, is_synchronizing)
            poll_until(lambda: other_trainer.synchronize() == trainer.version)
            other.write_weight(INITIAL_WEIGHT)
            other_trainer.submit()
            version = other_trainer.flush().version
            poll_until(lambda: trainer.synchronize() == version)  # noqa: B023
        assert trainer.discard_count == 0


def test_deterministic_training_may_repeat_itself_after_a_rollback(cluster, loop):
    loop.compute_gradient, loop.rate = lambda: loop.read_weight() - 1, 0.05
    with loop.create_trainer(cluster.config) as trainer:
        checkpoints = run_periods(trainer, loop, 12)
        version = cluster.call(roll_back(cluster, 0))
        poll_until(lambda: trainer.synchronize() == version)
        np.testing.assert_array_equal(run_periods(trainer, loop, 2), checkpoints[:2])
        assert trainer.discard_count == 1


def test_restoring_weights_from_after_the_last_version_is_work(cluster, loop):
    """Early stopping within one work period only takes back the trainer's own steps."""
    with loop.create_trainer(cluster.config) as trainer:
        run_periods(trainer, loop, 2)
        checkpoints = [(trainer.synchronize(), loop.take_step(), loop.read_weight())[2] for _ in range(600)]
        loop.load_weight(checkpoints[100])
        assert trainer.submit() is not None and trainer.flush().weight
    np.testing.assert_allclose(read_head(cluster), checkpoints[100][0], atol=0.02)


def test_loop_that_loads_each_step_is_kept(cluster):
    loop = TorchLoop()
    loop.take_step = lambda: loop.load_weight(loop.read_weight() - loop.rate * loop.compute_gradient())
    with loop.create_trainer(cluster.config) as trainer:
        for loop.rate in (0.01, 0.2):
            run_periods(trainer, loop, 4)
        assert trainer.discard_count == 0


@pytest.mark.parametrize(("loop_type", "expected_count"), [(TorchLoop, 0), (NumpyLoop, 2)])
def test_loop_that_trains_a_copy_and_loads_it_once_per_period_continues(cluster, loop_type, expected_count):
    """Without an optimizer, a new trainer's first loads equal those of a checkpoint."""
    loop, other = TorchLoop(), loop_type()
    with loop.create_trainer(cluster.config) as trainer:
        for _ in range(6):
            trainer.synchronize()
            other.write_weight(loop.read_weight())
            for _ in range(50):
                other.take_step()
            loop.load_weight(other.read_weight())
            trainer.submit()
            trainer.flush()
        assert trainer.discard_count == expected_count and compute_error(read_head(cluster)) < 0.2


def test_loop_that_loads_one_checkpoint_in_every_period_is_refused(cluster):
    with (loop := TorchLoop()).create_trainer(cluster.config) as trainer:
        trainer.synchronize()
        with pytest.raises(volary.InputError, match="in a row"):
            for _ in range(jump_check.MAX_REPEAT_COUNT):
                loop.load_weight(INITIAL_WEIGHT + 1)
                assert trainer.submit() is None


def undo_work(trainer, cluster):
    """Another trainer moves the head back to version 0's weights, as with opposite data."""
    other = NumpyLoop()
    with other.create_trainer(create_trainer_config(cluster, 1), is_jump_check_enabled=False) as other_trainer:
        other_trainer.synchronize()
        other.write_weight(INITIAL_WEIGHT)
        other_trainer.submit()
        version = other_trainer.flush().version
    poll_until(lambda: trainer.synchronize() == version)


@pytest.mark.parametrize("first_rate", [0.01, 1.0])
def test_loop_that_converges_in_one_step_is_kept(cluster, loop, first_rate):
    loop.compute_gradient = lambda: loop.read_weight() - 1 + 0.01 * loop.rng.standard_normal(SIZE, np.float32)
    with loop.create_trainer(cluster.config) as trainer:
        for loop.rate in (first_rate, *[1.0] * (jump_check.MAX_REPEAT_COUNT + 1)):
            run_periods(trainer, loop, 1, 6)
            undo_work(trainer, cluster)
        assert trainer.discard_count == 0


def test_checkpoint_and_a_period_without_calls_do_not_undo_a_short_rollback(cluster):
    with (loop := NumpyLoop()).create_trainer(cluster.config) as trainer:
        checkpoint = run_periods(trainer, loop, 6, 3, is_synchronizing=False)[-1]
    cluster.call(roll_back(cluster, 4))
    with trainer:
        trainer.synchronize()
        loop.write_weight(checkpoint)
        for _ in range(2):
            loop.take_step()
        assert trainer.submit() is None
        run_periods(trainer, loop, 2, 3, is_synchronizing=False)


def test_disabled_check_submits_any_change(cluster, loop):
    with loop.create_trainer(cluster.config, is_jump_check_enabled=False) as trainer:
        loop.load_weight(checkpoint := run_periods(trainer, loop, 4)[0])
        assert trainer.submit() is not None and trainer.flush().weight
    np.testing.assert_allclose(read_head(cluster), checkpoint[0], atol=0.02)


def test_copies_of_the_module_are_independent_of_the_trainer(cluster):
    with (loop := TorchLoop()).create_trainer(cluster.config) as trainer:
        trainer.synchronize()
        torch.save(loop.module, file := io.BytesIO())
        assert b"volary" not in file.getvalue()
        copy.deepcopy(loop.module).load_state_dict({"weight": torch.zeros(1, SIZE)})
        loop.write_weight(INITIAL_WEIGHT + 1)
        assert trainer.submit() is not None
    assert not loop.module._load_state_dict_post_hooks


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/sdk-jumps.md")
def test_checkpoint_before_many_steps_without_a_call_is_discarded(cluster):
    with (loop := NumpyLoop()).create_trainer(cluster.config) as trainer:
        loop.write_weight(run_periods(trainer, loop, 4, is_synchronizing=False)[1])
        for _ in range(10):
            loop.take_step()
        assert trainer.submit() is None


@pytest.mark.parametrize("has_history", [False, True])
def test_loads_of_unknown_weights_before_optimizer_steps_are_never_sent(cluster, has_history):
    with (loop := TorchLoop()).create_trainer(cluster.config) as trainer:
        run_periods(trainer, loop, 4 * has_history)
    expected = read_head(cluster)
    with trainer:
        for offset in range(1, 2 * jump_check.MAX_REPEAT_COUNT + 1):
            trainer.synchronize()
            loop.load_weight(INITIAL_WEIGHT + 2 * offset)
            loop.take_step()
            is_last = offset % jump_check.MAX_REPEAT_COUNT == 0
            with pytest.raises(volary.InputError, match="in a row") if is_last else contextlib.nullcontext():
                assert trainer.submit() is None
        assert np.array_equal(read_head(cluster), expected)
        run_periods(trainer, loop, 1)
    assert compute_error(read_head(cluster)) < compute_error(expected)


LOADED_STEPS = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="such a loop may load its steps")


@pytest.mark.parametrize("period_count", [4, pytest.param(0, marks=LOADED_STEPS, id="no optimizer")])
def test_third_load_of_unknown_weights_in_a_row_is_refused(cluster, period_count):
    with (loop := TorchLoop()).create_trainer(cluster.config) as trainer:
        trainer.synchronize()
        run_periods(trainer, loop, period_count)
        for offset in (2, 3):
            loop.load_weight(INITIAL_WEIGHT + offset)
            assert trainer.submit() is None
        loop.load_weight(INITIAL_WEIGHT + 4)
        with pytest.raises(volary.InputError):
            trainer.submit()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/sdk-jumps.md")
def test_long_step_that_reverses_the_recent_work_is_kept(cluster):
    with (loop := NumpyLoop()).create_trainer(cluster.config) as trainer:
        run_periods(trainer, loop, 4)
        loop.rate, loop.compute_gradient = 0.7, lambda: loop.read_weight() - INITIAL_WEIGHT
        loop.take_step()
        assert trainer.submit() is not None
