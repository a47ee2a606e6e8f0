"""The `data` section and the holdout split of a bank's trainer, for the commands that measure a model."""

from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from volary.cli.data_options import create_data_config
from volary.configuration import load_config
from volary.fraud.records.loader import DataConfig
from volary.fraud.training.node import TrainConfig
from volary.protocol.errors import InputError
from volary.trainer.privacy import has_local_policy


class _TrainerFile(TrainConfig, frozen=True, kw_only=True):
    data: DataConfig | None = None  # type: ignore[assignment]
    """An SDK trainer has none."""


class TrainerData(NamedTuple):
    config: DataConfig
    state_directory: Path | None
    """None if the trainer holds nothing out."""


def read_trainer_data(config_path: Path, data_path: Path | None, data_options: dict[str, Any]) -> TrainerData:
    """`data_path` and `data_options` replace the trainer's values."""
    trainer = load_config(config_path, _TrainerFile)
    if trainer.data is not None:
        data_path, data_options = data_path or trainer.data.path, msgspec.structs.asdict(trainer.data) | data_options
    if data_path is None:
        raise InputError(f"{config_path} has no `data` section, so give the bank's records as --data")
    return TrainerData(create_data_config(data_path, data_options), find_split_directory(trainer))


def find_split_directory(trainer: TrainConfig) -> Path | None:
    """Under a privacy policy every record trains, whatever an earlier split has reserved."""
    return None if has_local_policy(trainer) else trainer.state_directory
