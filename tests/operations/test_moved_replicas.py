"""A command with a trainer's file reaches the replicas that the trainer has followed."""

import pytest

from tests.support.trainers import RecordedTrainer, create_trainer_config
from tests.trainer.test_removed_replica import move_replica
from volary.configuration import save_config

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("command", ["status {}", "consortium show {}", "audit {}", "export {} model.safetensors"])
def test_command_reaches_a_replica_that_only_the_state_directory_lists(cluster, run_volary, tmp_path, command):
    old_urls, new_url = cluster.urls, move_replica(cluster)
    cluster.call(cluster.stop_replica(0))
    with RecordedTrainer(cluster, replica_urls=(new_url,)) as trainer:
        trainer.synchronize()
        save_config(tmp_path / "trainer.toml", create_trainer_config(cluster, replica_urls=old_urls))
        assert run_volary(command.format("trainer.toml"))


@pytest.mark.parametrize("content", [None, b"damaged"])
def test_command_needs_no_readable_record(cluster, run_volary, tmp_path, content):
    save_config(tmp_path / "trainer.toml", create_trainer_config(cluster, state_directory=tmp_path))
    if content is not None:
        (tmp_path / "record").write_bytes(content)
    assert "Wrote version 0" in run_volary("export trainer.toml model.safetensors")
