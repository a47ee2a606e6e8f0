"""Flower's server and client on the gRPC stream API, which is much faster than the polling SuperLink."""

import contextlib
import math
import sys

import grpc
from flwr.client import NumPyClient, start_client
from flwr.common import Code, FitRes, Status, ndarrays_to_parameters, parameters_to_ndarrays
from flwr.server import Server, ServerConfig, SimpleClientManager, start_server
from flwr.server.strategy import FedAvg, FedAvgM, FedMedian, FedTrimmedAvg, Krum

from benchmarks.peers.node import LocalWork, VersionPublisher, load_plan


def create_rule(trial, update_count):
    match trial.rule:
        case "mean":
            return FedAvg()
        case "median":
            return FedMedian()
        case "trimmed_mean":
            return FedTrimmedAvg(beta=trial.byzantine_share)
        case "multi_krum":
            dropped_count = min(math.ceil(trial.byzantine_share * update_count), update_count - 1)
            return Krum(num_malicious_clients=dropped_count, num_clients_to_keep=update_count - dropped_count)


class TunedStrategy(FedAvg):
    """Chains one of Flower's rules with FedAvgM, so that a robust rule also gets a server rate and momentum."""

    def __init__(self, plan):
        trial = self._trial = plan.trial
        initial_parameters = ndarrays_to_parameters([plan.create_initial_model().flat])
        super().__init__(
            fraction_fit=trial.client_fraction,
            fraction_evaluate=0.0,
            min_fit_clients=1,
            min_evaluate_clients=1,
            min_available_clients=plan.client_count,
            initial_parameters=initial_parameters,
        )
        self._server_optimizer = FedAvgM(
            initial_parameters=initial_parameters,
            server_learning_rate=trial.server_learning_rate,
            server_momentum=trial.server_momentum,
        )
        self._publisher = VersionPublisher(plan.paths)
        self._version = 0

    def configure_fit(self, server_round, parameters, client_manager):
        """Clients hold version 0, so it is not sent. Only the first round waits for every client."""
        client_manager.wait_for(self.min_available_clients)
        self.min_available_clients = 1
        return super().configure_fit(
            server_round, parameters if self._version else ndarrays_to_parameters([]), client_manager
        )

    def aggregate_fit(self, server_round, results, failures):
        if not results:
            return None, {}
        self._version += 1
        parameters, _ = create_rule(self._trial, len(results)).aggregate_fit(self._version, results, failures)
        if self._server_optimizer.server_opt:
            merged = FitRes(Status(Code.OK, ""), parameters, num_examples=1, metrics={})
            parameters, _ = self._server_optimizer.aggregate_fit(self._version, [(None, merged)], [])
        self._publisher.publish_version(len(results), lambda: parameters_to_ndarrays(parameters)[0])
        return parameters, {}


def run_server(plan_path):
    plan = load_plan(plan_path)
    server = Server(client_manager=SimpleClientManager(), strategy=TunedStrategy(plan))
    server.set_max_workers(plan.client_count)  # The default lets only (cores + 4) clients work at a time.
    config = ServerConfig(num_rounds=sys.maxsize, round_timeout=plan.trial.round_timeout_seconds)
    start_server(server_address=plan.server_address, server=server, config=config)


class WorkingClient(NumPyClient):
    def __init__(self, plan):
        self._plan, self._work = plan, LocalWork(plan)

    def fit(self, parameters, config):
        """The weight is the step count, so partial work counts for less."""
        base = parameters[0] if parameters else self._plan.create_initial_model().flat
        return [self._work.train_model(base)], self._work.step_count, {}


def run_client(plan_path):
    """The server disconnects a client that misses the round timeout, so the client connects again."""
    plan = load_plan(plan_path)
    client = WorkingClient(plan).to_client()
    while True:
        with contextlib.suppress(grpc.RpcError):
            start_client(server_address=plan.server_address, client=client, insecure=True)
