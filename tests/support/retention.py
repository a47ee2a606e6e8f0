"""A cluster that knows the parameters of every version, for tests of retention."""

import shutil

import numpy as np
from msgspec.structs import replace

from tests.support.cluster import Cluster, wait_until
from tests.support.trainers import SINGLE_UPDATE
from volary.client.download import download_version
from volary.codec.sparse import apply_delta
from volary.operations.rollback import roll_back
from volary.protocol.blobs import BlobKind
from volary.protocol.errors import RefusalError, UnavailableError
from volary.store.config import RetentionConfig


def create_retention(delta_versions, snapshot_interval):
    return RetentionConfig(update_versions=1, delta_versions=delta_versions, snapshot_interval=snapshot_interval)


class ModelCluster(Cluster):
    """Computes each version's expected parameters at the time of its commit."""

    def __init__(self, directory, retention, replica_count=1):
        super().__init__(directory, parameters=SINGLE_UPDATE, retention=retention, replica_count=replica_count)
        self.models = []

    async def __aenter__(self):
        await super().__aenter__()
        self.admin = await self.connect(self.admin_id)
        self.models.append((await download_version(self.admin, 0))[-1])
        return self

    async def advance_head(self, count):
        for _ in range(count):
            delta_hash = (await self.commit_versions()).manifest.delta_hash
            self.models.append(self.models[-1].copy())
            apply_delta(self.layout, self.models[-1], await self.admin.get_blob(BlobKind.DELTA, delta_hash))

    async def restore_version(self, client, version):
        assert await roll_back(client, version) == len(self.models)
        self.models.append(self.models[version])

    async def restart_replica(self, index, retention, deleted_path=None):
        await self.stop_replica(index)
        if deleted_path is not None:
            path = self.configs[index].data_directory / deleted_path
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        self.configs[index] = replace(self.configs[index], retention=retention)
        await self.start_replicas(index)

    async def wait_for_retention(self):
        """Wait until each replica holds the snapshots of its plan, and can rebuild what it retains."""

        async def is_settled():
            for replica in self.replicas.values():
                try:
                    plan = await replica.archive.update_plan()
                    missing_versions = await replica.archive.list_missing_versions(plan)
                except UnavailableError:  # The manifests of archived versions are loading.
                    return False
                if (
                    plan.head_version != len(self.models) - 1
                    or missing_versions
                    or not replica.snapshots.by_version.keys() >= set(plan.list_snapshot_versions())
                    or replica.get_health().state != "ready"
                ):
                    return False
            return True

        await wait_until(is_settled)

    async def check_versions(self, required_versions):
        await self.wait_for_retention()
        for index, replica in self.replicas.items():
            plan, client = replica.archive.get_plan(), await self.connect(self.admin_id, index)
            assert all(map(plan.is_retained, required_versions))
            for version in {*required_versions, plan.oldest_version, plan.head_version}:
                try:
                    assert np.array_equal((await download_version(client, version))[-1], self.models[version])
                except RefusalError:
                    # Another replica's restart may have moved the start of the range.
                    assert version not in required_versions
                    assert not replica.archive.get_plan().is_retained(version)

    async def wait_for_snapshots(self, index, versions):
        await wait_until(lambda: sorted(self.replicas[index].snapshots.by_version) == versions)
