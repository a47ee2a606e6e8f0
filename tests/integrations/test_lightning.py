import importlib

import msgspec
import numpy as np
import pytest

from tests.support.frameworks import compute_error, read_head_weight, run_store
from tests.support.trainers import roll_back

pytestmark = [pytest.mark.integration, pytest.mark.filterwarnings("ignore")]


@pytest.fixture
def loop():
    pytest.importorskip("lightning")
    return importlib.import_module("tests.support.lightning_loop")


@pytest.fixture
def cluster(tmp_path, loop):
    with run_store(tmp_path, loop.Regression()) as cluster:
        yield cluster


def test_fit_trains_the_global_model_and_a_resumed_fit_keeps_a_rollback(cluster, loop, tmp_path):
    trainer = loop.fit_module(cluster, module := loop.Regression(), 90, accumulate_grad_batches=2)
    assert compute_error(read_head_weight(cluster)) < 0.05
    assert np.array_equal(module.linear.weight.detach(), read_head_weight(cluster))
    trainer.save_checkpoint(tmp_path / "last.ckpt")
    cluster.call(roll_back(cluster, 0))
    loop.fit_module(cluster, loop.Regression(), 92, tmp_path / "last.ckpt")
    assert 0.7 < compute_error(read_head_weight(cluster)) < 1


def test_work_before_an_exception_is_sent_by_the_next_fit(cluster, loop):
    with pytest.raises(AssertionError, match="injected"):
        loop.fit_module(cluster, loop.Regression(failing_step=15), 100)
    loop.fit_module(cluster, loop.Regression(rate=1e-6), 1)
    assert compute_error(read_head_weight(cluster)) < 0.6


def test_two_ranks_stay_equal(cluster, loop, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    monkeypatch.setenv("MASTER_PORT", cluster.reserve_url().rpartition(":")[2])
    loop.fit_module(cluster, loop.Regression(), 90, devices=2, strategy="ddp_spawn")
    assert compute_error(read_head_weight(cluster)) < 0.05


def test_steps_of_an_unwrapped_optimizer_are_sent(cluster, loop):
    loop.fit_module(cluster, loop.ManualRegression(), -1, max_epochs=3)
    assert compute_error(read_head_weight(cluster)) < 0.05


def test_outage_at_the_end_does_not_fail_the_fit(cluster, loop, caplog):
    def submit_during_outage():
        cluster.call(cluster.stop_replica(0))
        next(item for item in module.trainer.callbacks if isinstance(item, loop.VolaryCallback)).trainer.submit()

    module = loop.Regression()
    module.on_train_epoch_end = submit_during_outage
    cluster.config = msgspec.structs.replace(cluster.config, timeout_seconds=15)
    loop.fit_module(cluster, module, 5)
    assert "the store is unavailable" in caplog.text
