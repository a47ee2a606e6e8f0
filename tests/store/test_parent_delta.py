"""The parent's delta as an input of the step."""

import asyncio
import itertools

import numpy as np
import pytest

from tests.support.cluster import AGGREGATOR_ID, Cluster
from tests.support.trainers import SINGLE_UPDATE, download_model
from volary.codec.sparse import encode_update
from volary.operations.audit import AuditScope, audit_store
from volary.operations.rollback import roll_back
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash
from volary.protocol.roster import Parameters
from volary.protocol.update import UpdateHeader
from volary.store.config import RetentionConfig

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("event", ["none", "corruption", "rollback"])
async def test_step_continues_the_parent_delta_except_after_a_rollback(tmp_path, event):
    async with Cluster(tmp_path, parameters=Parameters(buffer_size=1, max_byzantine_count=0)) as cluster:
        head, trainer = await cluster.commit_versions(2), cluster.trainer_ids[1]
        if event == "rollback":
            await roll_back(await cluster.connect(cluster.admin_id), 1)
        client, parent_model = await cluster.connect(trainer), await download_model(cluster)
        if event == "corruption":
            (cluster.replicas[0].blobs.directory.root / BlobKind.DELTA / head.manifest.delta_hash).write_bytes(b"torn")
        version = (await client.poll_head()).head.version
        payload = encode_update(cluster.layout, np.eye(1, cluster.layout.size)[0])
        await client.submit_update(UpdateHeader(trainer, 1, version, compute_hash(payload)), payload)
        await client.poll_head(version, timeout=30)
        change = await download_model(cluster, version + 1) - parent_model
        assert cluster.layout.split(change)["weight"].any() == (event != "rollback")


async def test_parent_deltas_that_only_a_stopped_replica_holds_are_recomputed(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        heads = [await cluster.commit_versions() for _ in range(2)]
        await cluster.stop_and_remove_replica(2)
        for index in range(2):
            await cluster.stop_replica(index)
        for config, head in itertools.product(cluster.configs[:2], heads):
            (config.data_directory / "blobs" / BlobKind.DELTA / head.manifest.delta_hash).write_bytes(b"torn")
        await cluster.start_replicas(0, 1)
        await asyncio.wait_for(cluster.commit_versions(), 30)
        report = await audit_store(await cluster.connect(AGGREGATOR_ID), AuditScope(recomputed_versions=None))
        assert sorted(report.recomputed_versions) == [1, 2, 3]
        assert "wrong_version" not in {finding.code for finding in report.findings}


async def test_retention_keeps_the_parent_delta_of_every_auditable_version(tmp_path):
    retention = RetentionConfig(update_versions=6, delta_versions=1, snapshot_interval=1)
    async with Cluster(tmp_path, parameters=SINGLE_UPDATE, retention=retention) as cluster:
        for _ in range(11):
            await cluster.commit_versions()
            await cluster.replicas[0].archive.apply_retention()
        assert len(await cluster.replicas[0].blobs.list_local_names(BlobKind.DELTA)) < 11
        report = await audit_store(await cluster.connect(AGGREGATOR_ID), AuditScope(recomputed_versions=None))
        assert (sorted(report.recomputed_versions), report.findings) == (list(range(6, 12)), [])
