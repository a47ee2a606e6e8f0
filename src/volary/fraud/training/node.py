"""A trainer of the reference model on local files."""

import asyncio
import functools
import logging
import threading
from collections.abc import Callable
from pathlib import Path

import numpy as np

from volary.client.download import fetch_genesis
from volary.client.store_client import StoreClient
from volary.fraud.evaluation.monitor import (
    MIN_LEGITIMATE_COUNT,
    MIN_LOST_CASE_COUNT,
    HoldoutMonitor,
    is_holdout_sufficient,
)
from volary.fraud.input.dataset import Dataset
from volary.fraud.input.local_data import DataConfig, LocalData, ResamplingOptimizer, describe_sample
from volary.fraud.input.sampling import Sample
from volary.fraud.model.network import FraudModel, ModelSpecification, decode_specification
from volary.fraud.training.controller import UpdateController
from volary.fraud.training.loop import WorkSchedule, run_training
from volary.fraud.training.optimizer import LocalOptimizer, OptimizerConfig
from volary.protocol.encoding import Count
from volary.protocol.errors import InputError
from volary.trainer import events
from volary.trainer.config import TrainerConfig
from volary.trainer.trainer import Trainer

logger = logging.getLogger(__name__)


class TrainConfig(TrainerConfig, frozen=True, kw_only=True):
    data: DataConfig
    optimizer: OptimizerConfig = OptimizerConfig()
    schedule: WorkSchedule = WorkSchedule()
    final_version: Count | None = None
    """Exit once this version is committed. None trains until a signal arrives."""


async def fetch_specification(config: TrainerConfig) -> ModelSpecification:
    async with StoreClient(config, timeout=config.timeout_seconds) as client:
        genesis = await fetch_genesis(client)
    if not genesis.application:
        raise InputError(
            f"consortium {genesis.name!r} was created with --model, and `volary train` needs one created with "
            "--schema; train its model with volary.Trainer"
        )
    return decode_specification(genesis.application)


class RefreshedMonitor:
    """Checks versions on the newest holdout. An alarm keeps the holdout that raised it, so a refresh cannot end it."""

    def __init__(self, model: FraudModel, state_directory: Path) -> None:
        self._model = model
        self._state_directory = state_directory
        self._monitor: HoldoutMonitor | None = None
        self._next_holdout: Dataset | None = None

    def set_sample(self, sample: Sample) -> None:
        if is_holdout_sufficient(sample.holdout):
            self._next_holdout = sample.holdout
            return
        effect = "is off" if self._monitor is None and self._next_holdout is None else "keeps the previous holdout"
        logger.warning(
            f"the holdout alarm {effect}: the holdout has {sample.holdout_fraud_count} fraud and"
            f" {sample.holdout_legitimate_count} legitimate records, and needs {MIN_LOST_CASE_COUNT} and"
            f" {MIN_LEGITIMATE_COUNT}"
        )

    def check_version(self, version: int) -> None:
        if self._monitor is not None:
            self._monitor.check_version(version)
            if self._monitor.status is not None and self._monitor.status.is_alarm:
                return
        if self._next_holdout is not None:
            self._monitor = HoldoutMonitor(self._model, self._next_holdout, self._state_directory)
            self._next_holdout = None
            self._monitor.check_version(version)


def stop_at_version(final_version: int | None, stop: threading.Event, event: events.Event) -> None:
    if isinstance(event, events.ReadEvent) and final_version is not None and event.version >= final_version:
        stop.set()


def run_node(config: TrainConfig, stop: threading.Event, on_ready: Callable[[], None] = lambda: None) -> None:
    """Train until `stop` is set. `on_ready` runs once the data and model are loaded, which `stop` cannot interrupt."""
    logger.info("connecting to the store", extra={"replica_urls": config.replica_urls})
    model = FraudModel(asyncio.run(fetch_specification(config)))
    logger.info("reading the data", extra={"path": str(config.data.path)})
    data = LocalData(config.data, model.specification.schema, np.random.default_rng(), config.state_directory)
    sample = data.draw_sample()
    optimizer = LocalOptimizer(model, sample.training, np.random.default_rng(), config.optimizer)
    controller = UpdateController(optimizer, np.random.default_rng())
    observer = functools.partial(stop_at_version, config.final_version, stop)
    monitor = RefreshedMonitor(model, config.state_directory)
    monitor.set_sample(sample)
    with (
        Trainer(config, model.tensors, observer) as trainer,
        ResamplingOptimizer(optimizer, data, sample.training_record_count, monitor.set_sample) as resampling_optimizer,
    ):
        fields = describe_sample(sample)
        del sample  # The first sample is freed when the optimizer replaces it.
        logger.info("training starts", extra={"version": trainer.synchronize(), **fields})
        on_ready()
        run_training(trainer, resampling_optimizer, config.schedule, monitor, stop, controller)
        logger.info("training stops", extra={"version": trainer.version, "step_count": optimizer.step_count})
