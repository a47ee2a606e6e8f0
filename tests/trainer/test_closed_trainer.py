import gc
import tracemalloc

import numpy as np
import pytest
import torch

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, create_trainer_config
from volary import InputError
from volary.trainer.pytorch import TorchTrainer

pytestmark = pytest.mark.integration

SIZE = 1_000_000


def test_closed_trainer_frees_its_model_copies_without_the_garbage_collector(tmp_path):
    def list_model_copies():
        traces = tracemalloc.take_snapshot().filter_traces([tracemalloc.Filter(True, "*/volary/trainer/*", None, True)])
        return [trace.traceback.format() for trace in traces.traces if trace.size >= 4 * SIZE]

    module = torch.nn.Linear(SIZE, 1, bias=False)
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors={"weight": np.ones((1, SIZE), "f")}) as cluster:
        gc.disable()
        tracemalloc.start(3)
        try:
            with TorchTrainer(create_trainer_config(cluster), module) as trainer:
                trainer.synchronize()
                module.weight.data += 1
                trainer.submit()
                trainer.flush()
                assert len(list_model_copies()) >= 3
            assert list_model_copies() == []
        finally:
            tracemalloc.stop()
            gc.enable()
    assert trainer.version == 1
    with pytest.raises(InputError, match="not open"):
        trainer.synchronize()
