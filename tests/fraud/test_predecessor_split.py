"""A successor's `volary train` continues its predecessor's holdout split without a manual copy."""

import contextlib
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from tests.fraud.test_commands import GENERATOR, SPECIFICATION, create_config
from tests.fraud.test_refused_start import start_and_stop
from tests.support.cluster import run_cluster
from volary import InputError
from volary.fraud.model.network import FraudModel, encode_specification
from volary.fraud.records.loader import LocalData
from volary.fraud.records.split_state import SPLIT_FILE_NAME, load_state, save_state
from volary.protocol.roster import Parameters
from volary.trainer.state import StateDirectory, TrainerRecord

pytestmark = pytest.mark.integration


@pytest.fixture
def cluster(tmp_path, request):
    """The parameter is added to the untrained weights."""
    (model := FraudModel(SPECIFICATION)).flat[0] += request.param
    with run_cluster(
        tmp_path,
        trainer_ids=["bank0/trainer", "bank1/trainer", "bank2/trainer"],
        parameters=Parameters(buffer_size=2, max_byzantine_count=0, max_staleness=4),
        tensors=model.tensors,
        application=encode_specification(SPECIFICATION),
    ) as cluster:
        yield cluster


def create_predecessor(config, name, member_id):
    """Its columns have another order, so its records have other fingerprints."""
    schema = replace(GENERATOR.schema, holdout_columns=GENERATOR.schema.feature_columns[::-1])
    LocalData(config.data, schema, np.random.default_rng(0), path := config.state_directory.with_name(name)).load()
    with contextlib.closing(StateDirectory(path, member_id)) as directory:
        directory.save_record(TrainerRecord(member_id, genesis_hash="0" * 64))
    return path


def count_reserved_records(config):
    start_and_stop(config)
    return len(load_state(config.state_directory).held_out_fingerprints) // 8


@pytest.mark.parametrize(
    ("cluster", "member_index", "is_inherited"), [(1, 0, True), (1, 1, False), (0, 0, False)], indirect=["cluster"]
)
def test_only_a_trained_version_inherits_the_split_of_the_same_member(cluster, member_index, is_inherited):
    create_predecessor(config := create_config(cluster, 0), "v1-state", cluster.trainer_ids[member_index])
    assert (count_reserved_records(config) == 0) == is_inherited


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_several_predecessors_need_a_copy_of_the_split(cluster):
    config = create_config(cluster, 0)
    paths = [create_predecessor(config, name, cluster.trainer_ids[0]) for name in ("v1-state", "v2-state")]
    save_state(paths[0], replace(load_state(paths[0]), columns="other"))
    with pytest.raises(InputError, match=r"several earlier state directories: .*v1-state, .*v2-state"):
        start_and_stop(config)
    shutil.copy(paths[1] / SPLIT_FILE_NAME, config.state_directory)
    assert count_reserved_records(config) == 0


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_predecessors_with_the_same_columns_need_no_copy(cluster):
    config = create_config(cluster, 0)
    for name in ("v1-state", "v2-state"):
        create_predecessor(config, name, cluster.trainer_ids[0])
    assert count_reserved_records(config) == 0
