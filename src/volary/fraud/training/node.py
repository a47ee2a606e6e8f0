"""A trainer of the reference model on local files."""

import asyncio
import contextlib
import functools
import logging
import threading
from collections.abc import Callable
from typing import Annotated, NamedTuple

import msgspec
import numpy as np

from volary.client.download import fetch_genesis
from volary.client.lineage import fetch_first_rule_version
from volary.client.store_client import StoreClient
from volary.fraud.evaluation.holdout import describe_holdout, describe_population
from volary.fraud.input.dataset import allocate_dataset
from volary.fraud.input.sampling import Sample
from volary.fraud.model.network import FraudModel, ModelSpecification, decode_specification
from volary.fraud.model.warm_start import is_untrained_reference_model
from volary.fraud.records.loader import DataConfig, LocalData, LocalRecords
from volary.fraud.training.controller import UpdateController
from volary.fraud.training.local_data import StreamingOptimizer, get_data_problem, log_warnings
from volary.fraud.training.loop import WorkSchedule, run_training
from volary.fraud.training.optimizer import FIRST_WEIGHT_DECAY_RULE_VERSION, LocalOptimizer, OptimizerConfig
from volary.fraud.training.parameters import ModelParameters
from volary.fraud.training.predecessor_split import inherit_split
from volary.fraud.training.private.gradient import PrivateSampling
from volary.fraud.training.state_lock import lock_existing_state, lock_split
from volary.protocol.encoding import Count
from volary.protocol.errors import InputError
from volary.protocol.roster import Roster
from volary.trainer import events
from volary.trainer.base import WaitCancelledError
from volary.trainer.config import TrainerConfig
from volary.trainer.parameters import ArrayParameters
from volary.trainer.privacy import PrivacyRequiredError, has_local_policy
from volary.trainer.state import read_replica_list
from volary.trainer.trainer import Trainer

logger = logging.getLogger(__name__)


class TrainConfig(TrainerConfig, frozen=True, kw_only=True):
    data: DataConfig
    optimizer: OptimizerConfig = OptimizerConfig()
    schedule: WorkSchedule = WorkSchedule()
    min_submit_interval_seconds: Annotated[float, msgspec.Meta(ge=0)] = 1.0
    """Below the SDK's default, since this loop always submits before its work is too stale."""
    private_sampling: PrivateSampling = PrivateSampling()
    """Replaces `optimizer` and `schedule` under a privacy policy."""
    final_version: Count | None = None
    """Exit once this version is committed. None trains until a signal arrives."""


class ModelOrigin(NamedTuple):
    specification: ModelSpecification
    genesis_hash: str
    has_weight_decay: bool
    is_warm_start: bool
    """Whether version 0 has other weights than those that `specification.seed` generates."""


async def fetch_specification(config: TrainerConfig) -> ModelOrigin:
    async with StoreClient(config, timeout=config.timeout_seconds) as client:
        client.replace_replica_list(read_replica_list(config.state_directory))
        head = await client.poll_head()
        genesis = await fetch_genesis(client, head)
        is_untrained = is_untrained_reference_model(genesis)
        first_rule_version = await fetch_first_rule_version(client, head, is_untrained)
    if not genesis.application:
        raise InputError(
            f"consortium {genesis.name!r} was created with --model, and `volary train` needs one created with "
            "--schema; train its model with volary.Trainer"
        )
    has_weight_decay = first_rule_version is None or first_rule_version >= FIRST_WEIGHT_DECAY_RULE_VERSION
    specification = decode_specification(genesis.application)
    return ModelOrigin(specification, head.manifest.genesis_hash, has_weight_decay, is_warm_start=not is_untrained)


def set_holdout(trainer: Trainer, parameters: ModelParameters, records: LocalRecords | None) -> None:
    """None removes the holdout, whose files are gone."""
    no_records = allocate_dataset(parameters.model.specification.schema, 0)
    arguments = describe_holdout(records or Sample(no_records, no_records, 0, 0, 0), parameters.compute_scores)
    trainer.set_holdout(*arguments, split="time" if records and records.state.is_later_than_training else "random")
    trainer._set_holdout_population(describe_population(records, records.stream_holdout) if records else None)


def stop_at_version(final_version: int | None, stop: threading.Event, event: events.Event) -> None:
    if isinstance(event, events.ReadEvent) and final_version is not None and event.version >= final_version:
        stop.set()


def run_node(config: TrainConfig, stop: threading.Event, on_ready: Callable[[], None] = lambda: None) -> None:
    """Train until `stop` is set. It cannot interrupt the reading of the data, after which `on_ready` runs."""
    with lock_split(config.state_directory):
        is_running = False
        if not _has_privacy_policy(config):
            try:
                return _train_model(config, stop, on_ready)
            except PrivacyRequiredError:
                logger.info("the roster now requires differential privacy")
                is_running = True
        return _train_model_privately(config, stop, on_ready, is_running)


def _has_privacy_policy(config: TrainConfig) -> bool:
    """The SDK decides from the confirmed roster. This only saves reading the data twice."""

    async def fetch_roster() -> Roster:
        async with StoreClient(config, timeout=config.timeout_seconds) as client:
            client.replace_replica_list(read_replica_list(config.state_directory))
            return (await client.get_roster())[0]

    return bool(has_local_policy(config) or asyncio.run(fetch_roster()).privacy)


def _train_model_privately(
    config: TrainConfig, stop: threading.Event, on_ready: Callable[[], None], is_running: bool
) -> None:
    try:
        from volary.fraud.training.private.training import run_private_training
    except ModuleNotFoundError as error:
        raise InputError(f"differential privacy needs `pip install 'volary[privacy]'`: {error}") from error
    model = FraudModel(asyncio.run(fetch_specification(config)).specification)
    observer = functools.partial(stop_at_version, config.final_version, stop)
    trainer = Trainer(config, ArrayParameters(model.tensors), observer, is_jump_check_enabled=False)
    trainer.stop_event = stop
    with trainer:
        run_private_training(trainer, model, config.data, config.private_sampling, on_ready, is_running)


def _train_model(config: TrainConfig, stop: threading.Event, on_ready: Callable[[], None]) -> None:
    logger.info("connecting to the store", extra={"replica_urls": config.replica_urls})
    specification, genesis_hash, has_weight_decay, is_warm_start = asyncio.run(fetch_specification(config))
    model = FraudModel(specification)
    observer = functools.partial(stop_at_version, config.final_version, stop)
    parameters = ModelParameters(model)
    trainer = Trainer(config, parameters, observer, is_jump_check_enabled=False)
    logger.info("reading the data", extra={"path": str(config.data.path)})
    with lock_existing_state(config.state_directory, trainer.member_id, genesis_hash):
        if is_warm_start:
            inherit_split(config, trainer.member_id)
        data = LocalData(config.data, model.specification.schema, np.random.default_rng(), config.state_directory)
        records = data.load()
    optimizer = LocalOptimizer(model, records.training, np.random.default_rng(), config.optimizer)
    optimizer.has_weight_decay = has_weight_decay
    controller = UpdateController(optimizer, lambda: trainer.bank_count, is_warm_start)
    optimizer.defence, trainer.stop_event = trainer.defence, stop

    def on_refresh(records: LocalRecords | None) -> None:
        set_holdout(trainer, parameters, records)
        controller.set_holdout(None if records is None else records.holdout)

    on_refresh(records)
    log_warnings(records)
    trainer.set_data_problem(get_data_problem(records))
    with (
        trainer,
        StreamingOptimizer(
            optimizer, data, records.source, on_refresh, trainer.set_data_problem
        ) as streaming_optimizer,
    ):
        fields = records.describe_records() | {"has_weight_decay": has_weight_decay}
        del records  # The first block is freed when the optimizer replaces it.
        on_ready()
        with contextlib.suppress(WaitCancelledError):
            logger.info("training starts", extra={"version": trainer.synchronize(), **fields})
            run_training(
                trainer,
                streaming_optimizer,
                config.schedule,
                stop=stop,
                controller=controller,
                is_paused=streaming_optimizer.is_paused,
            )
        logger.info("training stops", extra={"version": trainer.version, "step_count": optimizer.step_count})
