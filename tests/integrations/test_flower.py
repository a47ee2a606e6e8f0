"""The client follows Flower's PyTorch quickstart. Flower's pins conflict with this project's lock file."""

import numpy as np
import pytest
import safetensors.numpy
import torch

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, create_trainer_config, download_model
from volary import InputError
from volary.integrations.flower import run_client, save_initial_model

pytestmark = pytest.mark.integration


class Client:
    def __init__(self):
        self.network, self.configs = torch.nn.Sequential(torch.nn.BatchNorm1d(4), torch.nn.Linear(4, 1)), []

    def get_parameters(self, config):
        return [tensor.cpu().numpy() for tensor in self.network.state_dict().values()]

    def compute_loss(self, parameters=None):
        if parameters is not None:
            self.network.load_state_dict(
                dict(zip(self.network.state_dict(), map(torch.tensor, parameters), strict=True))
            )
        features = 0.1 * torch.randn(256, 4)
        return torch.nn.functional.mse_loss(self.network(features), 10 * features.sum(1, keepdim=True))

    def fit(self, parameters, config):
        self.configs.append(config)
        optimizer = torch.optim.SGD(self.network.train().parameters(), 0.03)
        for step in range(20):
            optimizer.zero_grad()
            self.compute_loss(None if step else parameters).backward()
            optimizer.step()
        return self.get_parameters({}), 256, {}


@pytest.fixture
def cluster(tmp_path):
    torch.manual_seed(0)
    save_initial_model(Client().get_parameters({}), path := tmp_path / "initial.safetensors")
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=safetensors.numpy.load_file(path)) as cluster:
        yield cluster


def test_client_trains_a_model_that_another_client_receives(cluster):
    client, weights = Client(), []
    options = {"create_fit_config": lambda number: {"round": number}}
    options["on_outcome"] = lambda outcome, _: weights.append(outcome.weight)
    trained = run_client(create_trainer_config(cluster), client, 5, **options)
    assert weights == [1] * 5 and client.configs == [{"round": number} for number in range(1, 6)]
    received = run_client(create_trainer_config(cluster, 1), other := Client(), 0)
    assert (trained[4], received[4]) == (100, 0)  # num_batches_tracked
    np.testing.assert_equal(received[:4] + received[5:], trained[:4] + trained[5:])
    other.network.eval()
    assert np.allclose(received[3], 0.01, rtol=0.3) and other.compute_loss(received) < 0.1


def test_wrong_arrays_are_refused(cluster):
    (client := Client()).fit = lambda parameters, _: (parameters[1:], 1, {})
    with pytest.raises(InputError, match="fit returned arrays of shapes"):
        run_client(create_trainer_config(cluster), client, 1)
    with pytest.raises(InputError, match="define get_parameters"):
        run_client(create_trainer_config(cluster), client, 1, initial_arrays=[])


def test_client_returns_if_no_other_fills_the_buffer(tmp_path, caplog):
    save_initial_model((client := Client()).get_parameters({}), path := tmp_path / "initial.safetensors")
    with run_cluster(tmp_path, tensors=safetensors.numpy.load_file(path)) as cluster:
        for _ in range(2):
            run_client(create_trainer_config(cluster), client, 3, flush_timeout_seconds=0.1)
    assert len(client.configs) == 6 and caplog.text.count("no outcome of an update is known") == 7


def test_class_weight_stays_local(tmp_path):
    def create_client(weight):
        (client := Client()).network[1].loss = torch.nn.BCEWithLogitsLoss(pos_weight=torch.tensor(weight))
        return client

    save_initial_model(create_client(20.0).get_parameters({}), path := tmp_path / "initial.safetensors")
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=safetensors.numpy.load_file(path)) as cluster:
        result = run_client(create_trainer_config(cluster), client := create_client(500.0), 2)
        assert cluster.layout.split(cluster.call(download_model(cluster)))["00007"] == 20
    assert result[7] == client.network[1].loss.pos_weight == 500


def test_vector_with_negative_values_is_no_variance(tmp_path):
    arrays, path = [np.ones(2, np.float32), np.array([-1, 1], np.float32), np.array(0)], tmp_path / "initial"
    with pytest.raises(InputError, match="variance_indices"):
        save_initial_model(arrays, path)
    save_initial_model(arrays, path, variance_indices=[])
    (client := Client()).fit = lambda parameters, _: (parameters, 1, {})
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=safetensors.numpy.load_file(path)) as cluster:
        result = run_client(create_trainer_config(cluster), client, 1, initial_arrays=arrays, variance_indices=[])
    np.testing.assert_equal(result, arrays)


def test_variance_of_another_framework_is_held_as_its_logarithm(tmp_path):
    save_initial_model([np.zeros(2), np.ones(2)], path := tmp_path / "initial", variance_indices=[1])
    assert safetensors.numpy.load_file(path)["00001.running_log_var"].tolist() == [0, 0]
