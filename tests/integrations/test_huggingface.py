import importlib
import sys

import numpy as np
import pytest

from tests.support.frameworks import compute_error, read_head_weight, run_store
from tests.support.trainers import roll_back

pytestmark = [pytest.mark.integration, pytest.mark.filterwarnings("ignore")]


@pytest.fixture
def loop():
    pytest.importorskip("transformers")
    return importlib.import_module("tests.support.huggingface_loop")


@pytest.fixture
def cluster(tmp_path, loop):
    with run_store(tmp_path, loop.Regression()) as cluster:
        yield cluster


@pytest.mark.parametrize("strategy", ["epoch", "steps"])
@pytest.mark.parametrize("save_strategy", [None, "best"])
def test_early_stopping_sends_the_last_work(cluster, loop, strategy, save_strategy):
    """Training stops at the second evaluation, before any update is due."""
    options = {"eval_strategy": strategy, "eval_steps": 5, "save_steps": 5, "save_strategy": save_strategy or strategy}
    options |= {"greater_is_better": True, "metric_for_best_model": "loss", "load_best_model_at_end": True}
    callbacks = [loop.transformers.EarlyStoppingCallback(1)]
    weight = loop.train_model(cluster, 10**4, None, callbacks, steps_per_update=10**4, learning_rate=0.003, **options)
    assert compute_error(read_head_weight(cluster)) < compute_error(weight) < 1


def test_training_improves_the_global_model_and_resuming_keeps_a_rollback(cluster, loop):
    weight = loop.train_model(cluster, 95, gradient_accumulation_steps=2)
    assert compute_error(weight) < 0.1 and np.array_equal(weight, read_head_weight(cluster))
    cluster.call(roll_back(cluster, 0))
    loop.train_model(cluster, 97, str(cluster.directory / "output/checkpoint-95"))
    assert 0.7 < compute_error(read_head_weight(cluster)) < 1.1


@pytest.mark.parametrize("is_stopped_early", [False, True])
def test_best_model_stays_loaded_and_is_never_sent(cluster, loop, is_stopped_early):
    """The first checkpoint has the highest loss, which counts as the best."""
    options = {"eval_strategy": "steps", "eval_steps": 5, "save_steps": 5, "greater_is_better": True}
    callbacks = [loop.transformers.EarlyStoppingCallback(17)] if is_stopped_early else []
    weight = loop.train_model(cluster, 100, None, callbacks, load_best_model_at_end=True, **options)
    assert compute_error(weight) > 0.7
    error = compute_error(read_head_weight(cluster))
    loop.train_model(cluster, 1, learning_rate=1e-6)
    assert compute_error(read_head_weight(cluster)) < error + 0.02 < 0.3


def test_uncaught_exception_saves_the_work(cluster, loop, monkeypatch):
    class FailingCallback(loop.transformers.TrainerCallback):
        def on_step_end(self, *_, **__):
            raise KeyError

    reported_types = []
    monkeypatch.setattr(sys, "excepthook", hook := lambda error_type, *_: reported_types.append(error_type))
    with pytest.raises(KeyError) as caught:
        loop.train_model(cluster, 10, None, [FailingCallback()])
    sys.excepthook(caught.type, caught.value, caught.tb)
    assert (cluster.config.state_directory / "residual").exists()
    assert reported_types == [KeyError] and sys.excepthook is hook
