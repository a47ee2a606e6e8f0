import contextlib
import copy
import errno
import json
import os
from unittest.mock import Mock

import numpy as np
import pytest
import torch

from tests.support.cluster import run_cluster
from tests.support.evaluation import evaluate_next_version
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer, create_trainer_config, download_model, poll_until
from volary.evaluation import evaluator
from volary.evaluation.holdout_scores import round_auprc
from volary.evaluation.ranking import compute_auprc
from volary.trainer.evaluation import STATUS_FILE_NAME, HoldoutReporter
from volary.trainer.pytorch import ModuleParameters, TorchTrainer
from volary.trainer.reference_files import ReferenceFiles

pytestmark = pytest.mark.integration


def create_module():
    layers = torch.nn.Linear(4, 8), torch.nn.BatchNorm1d(8), torch.nn.Dropout(), torch.nn.Linear(8, 1)
    return torch.nn.Sequential(*layers)


def test_trainers_score_the_exact_version_and_keep_their_local_work(tmp_path, monkeypatch):
    monkeypatch.setattr(evaluator, "VERSION_INTERVAL", 8)
    monkeypatch.setattr(evaluator, "INTERVAL_SECONDS", 1e12)
    torch.manual_seed(0)
    expected, features = create_module().eval(), torch.randn(400, 4)
    parameters = ModuleParameters(expected)
    labels = (scores := expected(features)[:, 0] + 0.1 * torch.randn(400)) > scores.quantile(0.9)
    tensors = {name: parameters.read_tensor(name).copy() for name in parameters.tensor_shapes}
    with run_cluster(tmp_path, tensors=tensors, parameters=SINGLE_UPDATE) as cluster, contextlib.ExitStack() as stack:
        trainers = []
        for index in range(1, 4):
            trainer = stack.enter_context(
                TorchTrainer(create_trainer_config(cluster, index), module := create_module())
            )
            trainer.set_holdout(features, labels)
            trainer.synchronize()
            module[0].weight.data += 5
            trainers.append(trainer)
        cluster.call(cluster.commit_versions(9))
        view, directory = cluster.replicas[0].ledger.view, trainer.config.state_directory
        poll_until(lambda: {item.synchronize() for item in trainers} == {9} and view.evaluation.versions)
        poll_until((directory / STATUS_FILE_NAME).exists)
        values = cluster.call(download_model(cluster, 8))
    for name, tensor in cluster.layout.split(values).items():
        parameters.write_tensor(name, tensor)
    exact_auprc = compute_auprc(expected(features)[:, 0].detach().numpy(), labels.numpy())
    expected_auprc = pytest.approx(round_auprc(exact_auprc, int(labels.sum())), abs=1e-4)
    assert [(item.version, item.auprc) for item in view.evaluation.versions] == [(8, expected_auprc)]
    assert json.loads((directory / STATUS_FILE_NAME).read_text())["auprc"] == expected_auprc
    [reference] = ReferenceFiles(directory, cluster.layout).open_references()
    reference.read_into(saved_values := np.empty_like(values), 0)
    assert np.array_equal(saved_values, values)
    assert module[0].weight.min() > 4
    assert all(submodule.training for submodule in module.modules())


def test_new_trainers_download_the_best_version_and_compare_with_it(tmp_path, monkeypatch):
    def select_version(self, manifests):
        return max((manifest.version for manifest in manifests if manifest.version > 1), default=None)

    monkeypatch.setattr(HoldoutReporter, "select_version", select_version)
    monkeypatch.setattr("volary.store.monitoring.evaluation.LATE_REPORT_TIMEOUT", 0)
    labels = np.arange(500) < 100
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster, contextlib.ExitStack() as stack:
        cluster.call(evaluate_next_version(cluster, 0.123))
        trainers = [stack.enter_context(RecordedTrainer(cluster, index)) for index in range(1, 4)]
        for trainer in trainers:
            trainer.set_holdout(labels.astype(np.float32), labels, np.ravel, split="time")
            trainer.synchronize()
        view = cluster.replicas[0].ledger.view
        for _ in range(20):
            version = cluster.call(cluster.commit_versions()).head.version
            poll_until(lambda v=version: {item.synchronize() for item in trainers} and view.evaluation.version == v)
            if view.evaluation.versions[-1].change is not None:
                break
        assert view.evaluation.versions[1].change is None and view.evaluation.versions[-1].change == 0
        best = cluster.replicas[0].ledger.view.evaluation.get_status().best
    assert (best.version, best.auprc, best.split) == (1, 1.0, "time")


def test_failed_directory_listing_does_not_drop_the_references(tmp_path, monkeypatch):
    (tmp_path / "references.1").mkdir()
    files = ReferenceFiles(tmp_path, Mock(size=1))
    with monkeypatch.context() as patch:
        for name in ("listdir", "scandir"):
            patch.setattr(os, name, Mock(side_effect=OSError(errno.EACCES, "listing failed")))
        with pytest.raises(OSError, match="listing failed"):
            files.open_references()


def test_preserved_parameters_are_not_rounded():
    module = create_module().double()
    module(torch.randn(10, 4, dtype=torch.float64))
    expected, parameters = copy.deepcopy(module.state_dict()), ModuleParameters(module)
    with parameters.preserve_values():
        for name, shape in parameters.tensor_shapes.items():
            parameters.write_tensor(name, np.zeros(shape, np.float32))
    assert all(torch.equal(tensor, expected[name]) for name, tensor in module.state_dict().items())
