"""A `volary train` that is refused leaves the holdout split as it was."""

import contextlib
import threading
from unittest import mock

import pytest
from msgspec.structs import replace

from tests.fraud.test_commands import SPECIFICATION, cluster, create_config  # noqa: F401
from volary import InputError, Trainer
from volary.fraud.model.network import FraudModel
from volary.fraud.records.loader import LocalData
from volary.fraud.records.split_state import load_state
from volary.fraud.training.node import run_node
from volary.trainer.state import StateDirectory, TrainerRecord

pytestmark = pytest.mark.integration


def start_and_stop(config):
    run_node(config, stop := threading.Event(), stop.set)


def assert_refused(config, expected, holdout_fraction=0.3, **data_changes):
    with pytest.raises(InputError, match=expected):
        start_and_stop(replace(config, data=replace(config.data, holdout_fraction=holdout_fraction, **data_changes)))


def test_refused_start_keeps_the_split(cluster, tmp_path):  # noqa: F811
    start_and_stop(config := create_config(cluster, 0))
    with Trainer(config, FraudModel(SPECIFICATION).tensors):
        assert_refused(config, "in use by another trainer")
    assert load_state(config.state_directory).fraction == 0.1
    assert_refused(replace(create_config(cluster, 1), state_directory=config.state_directory), "belongs to")
    assert load_state(config.state_directory).fraction == 0.1
    assert_refused(config, "No such file", holdout_fraction=0.01, path=tmp_path / "absent")
    assert load_state(config.state_directory).fraction == 0.1


def test_second_start_is_refused_while_the_first_reads_its_data(cluster):  # noqa: F811
    config, load = create_config(cluster, 0), LocalData.load

    def start_second_trainer(data):
        with mock.patch.object(LocalData, "load", load):
            assert_refused(config, "in use by another trainer")
        return load(data)

    with mock.patch.object(LocalData, "load", start_second_trainer):
        start_and_stop(config)
    split = load_state(config.state_directory)
    assert (split.fraction, len(split.trained_fingerprints)) == (0.1, 0)


def test_start_in_the_directory_of_another_chain_keeps_the_split(cluster):  # noqa: F811
    start_and_stop(config := create_config(cluster, 0))
    with contextlib.closing(StateDirectory(config.state_directory, cluster.trainer_ids[0])) as directory:
        directory.save_record(TrainerRecord(directory.record.member_id, genesis_hash="0" * 64))
    assert_refused(config, "another")
    assert load_state(config.state_directory).fraction == 0.1
