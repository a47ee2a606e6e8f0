"""A download whose head is from before a restore of the store."""

import shutil

import pytest
from msgspec.structs import replace

from tests.support.cluster import Cluster
from tests.support.restore import restore_store
from tests.support.trainers import SINGLE_UPDATE
from volary.client.download import LocalModel, Position, fetch_genesis, plan_route
from volary.client.heads import ForkError
from volary.protocol.errors import UnavailableError

pytestmark = pytest.mark.integration


async def test_manifests_of_a_later_epoch_are_no_fork(tmp_path):
    async with Cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster:
        data_directory = cluster.configs[0].data_directory
        await cluster.stop_replica(0)
        backup = shutil.copytree(data_directory, tmp_path / "backup")
        await cluster.start_replicas(0)
        client = await cluster.connect(cluster.admin_id)
        first = (await client.poll_head()).head
        model = LocalModel(await fetch_genesis(client), position=Position(first.epoch, first.version, first.hash))
        await cluster.commit_versions(3)
        old_head = await client.poll_head(2, 30)
        with pytest.raises(ForkError):
            await plan_route(client, model, replace(old_head, manifest=replace(old_head.manifest, parent="0" * 64)), 3)

        await cluster.stop_replica(0)
        shutil.rmtree(data_directory)
        backup.rename(data_directory)
        await cluster.start_replicas(0)
        client.timeout = 0.2
        with pytest.raises(UnavailableError, match="halted"):
            await client.present_witness()
        client.timeout = 30
        epoch = (await restore_store(cluster)).epoch
        await client.poll_head(3, 30)
        with pytest.raises(UnavailableError, match=f"began epoch {epoch}"):
            await plan_route(client, model, old_head, 3)
