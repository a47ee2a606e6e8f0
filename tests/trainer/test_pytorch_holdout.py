"""Scoring a holdout leaves a module as it was, and involves no other rank."""

import pytest
import torch

from tests.support.cluster import run_cluster
from tests.support.trainers import create_trainer_config
from volary import InputError
from volary.trainer.pytorch import TorchTrainer

pytestmark = pytest.mark.integration


class MergingLayer(torch.nn.Linear):
    is_merged = False

    def train(self, mode=True):
        if self.is_merged == mode:
            self.weight.data += -1000 if mode else 1000
        self.is_merged = not mode
        return super().train(mode)


def set_holdout(tmp_path, module):
    with run_cluster(tmp_path) as cluster:
        TorchTrainer(create_trainer_config(cluster), module).set_holdout(torch.ones(20, 2), torch.arange(20) < 5)


def test_sparse_holdout_is_refused_with_its_remedy(tmp_path):
    with run_cluster(tmp_path) as cluster, pytest.raises(InputError, match="to_dense"):
        trainer = TorchTrainer(create_trainer_config(cluster), torch.nn.Linear(2, 1))
        trainer.set_holdout(torch.ones(20, 2).to_sparse(), torch.arange(20) < 5)


def test_modes_are_restored_through_train(tmp_path):
    module = torch.nn.Sequential(MergingLayer(2, 1), torch.nn.Dropout().eval())
    weight = module[0].weight.clone()
    set_holdout(tmp_path, module)
    assert [module.training, module[0].training, module[1].training] == [True, True, False]
    assert not module[0].is_merged and torch.equal(module[0].weight, weight)


def test_distributed_wrapper_is_not_called(tmp_path):
    class Wrapper(torch.nn.parallel.DistributedDataParallel):
        def __init__(self, module):
            torch.nn.Module.__init__(self)
            self.module = module

        def forward(self, *_):
            pytest.fail("the wrapper's forward pass needs every rank")

    module, batch_sizes = torch.nn.Linear(2, 1), []
    module.register_forward_hook(lambda _, inputs, __: batch_sizes.append(len(inputs[0])))
    set_holdout(tmp_path, Wrapper(module))
    assert batch_sizes == [3]


NO_STANCE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="PyTorch before 2.6 has no `set_stance`")


@pytest.mark.skipif(torch.__version__ < "2.6", reason="the compiler has no stance")
@pytest.mark.parametrize(
    ("is_nested", "has_stance"), [(False, True), (True, True), pytest.param(False, False, marks=NO_STANCE)]
)
def test_scoring_compiles_no_graph_and_training_still_does(tmp_path, monkeypatch, is_nested, has_stance):
    def record_graph(graph, _inputs):
        graphs.append(graph)
        return graph

    torch.compiler.reset()
    if not has_stance:
        monkeypatch.delattr("torch._dynamo.set_stance")
    graphs, module = [], torch.compile(torch.nn.Linear(2, 1), backend=record_graph, fullgraph=True, dynamic=False)
    set_holdout(tmp_path, torch.nn.Sequential(module) if is_nested else module)
    assert not graphs
    module(torch.ones(8, 2))
    assert len(graphs) == 1
