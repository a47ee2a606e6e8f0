"""APPFL's FedBuff server and client over gRPC. `optimize_memory` is off: it runs gc.collect() on every update."""

import sys

import torch
from appfl.agent import ServerAgent
from appfl.comm.grpc import GRPCClientCommunicator, GRPCServerCommunicator, serve
from appfl.compressor import ZFPCompressor
from omegaconf import OmegaConf

from benchmarks.peers.node import LocalWork, VersionPublisher, load_plan

_PARAMETER_NAME = "flat"
"""APPFL compresses a tensor without loss unless its name contains "weight"."""
_COMPRESSOR_SETTINGS = {"lossy_compressor": "ZFPCompressor", "lossless_compressor": "blosc", "param_cutoff": 1024}


def create_server_config(plan):
    trial = plan.trial
    server_settings = {
        "num_clients": plan.client_count,
        "num_global_epochs": sys.maxsize,
        "optimize_memory": False,
        "scheduler": "AsyncScheduler",
        "scheduler_kwargs": {"optimize_memory": False},
        "aggregator": "FedBuffAggregator",
        "aggregator_kwargs": {
            "K": trial.buffer_size,
            "alpha": trial.server_learning_rate * plan.client_count / trial.buffer_size,
            "staleness_fn": "polynomial",
            "staleness_fn_kwargs": {"a": trial.staleness_exponent},
            "optimize_memory": False,
        },
        "comm_configs": {"compressor_configs": {"enable_compression": trial.is_compressed, **_COMPRESSOR_SETTINGS}},
    }
    client_settings = {"train_configs": {"send_gradient": True}}
    return OmegaConf.create({"server_configs": server_settings, "client_configs": client_settings})


class PublishingAgent(ServerAgent):
    def __init__(self, plan):
        self._plan = plan
        super().__init__(create_server_config(plan))
        self._publisher = VersionPublisher(plan.paths)
        self._aggregate_update, self.aggregator.aggregate = self.aggregator.aggregate, self._aggregate_and_publish

    def _load_model(self):
        flat = torch.from_numpy(self._plan.create_initial_model().flat)
        self.model = torch.nn.ParameterDict({_PARAMETER_NAME: torch.nn.Parameter(flat)})

    def _aggregate_and_publish(self, client_id, local_model, **kwargs):
        state = self._aggregate_update(client_id, local_model, **kwargs)
        if self.aggregator.buff_size == 0:
            self._publisher.publish_version(self.aggregator.K, state[_PARAMETER_NAME].numpy)
        return state


def run_server(plan_path):
    plan = load_plan(plan_path)
    communicator = GRPCServerCommunicator(PublishingAgent(plan), optimize_memory=False)
    serve(communicator, server_uri=plan.server_address, max_workers=max(128, plan.client_count))


def run_client(plan_path):
    plan = load_plan(plan_path)
    work = LocalWork(plan)
    communicator = GRPCClientCommunicator(plan.trainer.member_id, server_uri=plan.server_address, optimize_memory=False)
    compressor = ZFPCompressor(OmegaConf.create(_COMPRESSOR_SETTINGS))
    base = work.model.flat.copy()
    while True:
        gradient = {_PARAMETER_NAME: torch.from_numpy(base - work.train_model(base))}
        if plan.trial.is_compressed:
            gradient = compressor.compress_model(gradient)
        base = communicator.update_global_model(gradient)[0][_PARAMETER_NAME].numpy()
