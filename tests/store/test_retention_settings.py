"""Retention while its settings change, also at some replicas only."""

import random

import numpy as np
import pytest

from tests.support.cluster import wait_until
from tests.support.retention import ModelCluster, create_retention
from volary.client.download import download_version
from volary.operations.rollback import roll_back
from volary.protocol.blobs import BlobKind
from volary.protocol.errors import Reason, RefusalError, UnavailableError

pytestmark = pytest.mark.integration


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    for name in ("RETENTION_INTERVAL", "INVENTORY_INTERVAL"):
        monkeypatch.setattr(f"volary.store.server.tasks.{name}", 0.05)


async def assert_not_retained(call):
    with pytest.raises(RefusalError) as caught:
        await call
    assert caught.value.reason is Reason.NOT_RETAINED


@pytest.mark.parametrize(
    ("interval", "expected_snapshots"), [(3, [0, 6, 12, 15, 18]), (5, [0, 5, 12, 15]), (100, [0, 4, 12])]
)
async def test_new_snapshot_interval_keeps_pins_and_frees_the_rest(tmp_path, interval, expected_snapshots):
    async with ModelCluster(tmp_path, create_retention(5, 4)) as cluster:
        await cluster.advance_head(7)
        await cluster.admin.pin_version(7)
        await cluster.advance_head(11)
        await cluster.wait_for_snapshots(0, [0, 4, 12, 16])
        await cluster.restart_replica(0, create_retention(5, interval))
        await cluster.wait_for_snapshots(0, expected_snapshots)
        await cluster.check_versions([7, *range(13, 19)])


@pytest.mark.parametrize("deleted_path", [None, "expiry"], ids=["current", "release_0_6_0"])
async def test_raised_delta_versions_does_not_claim_deleted_versions(tmp_path, deleted_path):
    async with ModelCluster(tmp_path, create_retention(2, 2)) as cluster:
        for count, versions in ((10, [0, 8, 10]), (2, [0, 10, 12])):
            await cluster.advance_head(count)
            await cluster.wait_for_snapshots(0, versions)
        replica = cluster.replicas[0]
        await wait_until(lambda: replica.blobs.select_missing(BlobKind.DELTA, replica.chain.list_delta_hashes(1, 1)))
        await cluster.restart_replica(0, create_retention(8, 2), deleted_path)
        assert (await cluster.admin.poll_head()).response.oldest_version == 10
        await assert_not_retained(cluster.admin.pin_version(7))
        await assert_not_retained(roll_back(cluster.admin, 7))
        await cluster.advance_head(6)
        await cluster.check_versions(range(10, 19))
        assert (await cluster.admin.get_status()).unrecoverable_versions == ()


async def test_download_continues_from_the_snapshot_that_replaced_its_own(tmp_path, monkeypatch):
    async with ModelCluster(tmp_path, create_retention(2, 4)) as cluster:
        await cluster.advance_head(7)
        await cluster.admin.pin_version(7)
        await cluster.advance_head(7)
        await cluster.wait_for_snapshots(0, [0, 4, 12])
        get_blob = cluster.admin.get_blob

        async def replace_snapshot_and_get_blob(kind, name):
            if kind is BlobKind.CHUNK and 4 in cluster.replicas[0].snapshots.by_version:
                await cluster.restart_replica(0, create_retention(2, 6))
                await wait_until(lambda: cluster.replicas[0].blobs.select_missing(kind, [name]))
            return await get_blob(kind, name)

        monkeypatch.setattr(cluster.admin, "get_blob", replace_snapshot_and_get_blob)
        assert np.array_equal((await download_version(cluster.admin, 7))[-1], cluster.models[7])


async def test_lost_version_is_reported_and_cannot_be_pinned(tmp_path):
    async with ModelCluster(tmp_path, create_retention(4, 2)) as cluster:
        await cluster.advance_head(8)
        await cluster.wait_for_snapshots(0, [0, 4, 6, 8])
        replica = cluster.replicas[0]
        await replica.blobs.delete_locally(BlobKind.DELTA, replica.chain.list_delta_hashes(5, 5))
        await cluster.restart_replica(0, create_retention(8, 2))
        assert (await cluster.admin.get_status()).unrecoverable_versions == ((5, 5),)
        with pytest.raises(UnavailableError, match="cannot be pinned"):
            await cluster.replicas[0].archive.pin_version(5)


async def test_every_retained_version_can_be_pinned(tmp_path):
    async with ModelCluster(tmp_path, create_retention(4, 4)) as cluster:
        await cluster.advance_head(11)
        await cluster.restore_version(cluster.admin, 7)
        await cluster.advance_head(2)
        assert cluster.replicas[0].archive.get_plan().oldest_version == 8
        await cluster.admin.pin_version(7)
        await cluster.advance_head(8)
        await cluster.admin.pin_version(5)
        await cluster.admin.unpin_version(7)
        await cluster.wait_for_snapshots(0, [0, 4, 16, 20])
        await cluster.check_versions([5])
        await assert_not_retained(cluster.admin.pin_version(7))


async def test_wiped_replica_with_other_settings_copies_what_its_peers_retain(tmp_path):
    async with ModelCluster(tmp_path, create_retention(4, 4), replica_count=3) as cluster:
        for version, count in ((6, 6), (11, 5)):
            await cluster.advance_head(count)
            await cluster.admin.pin_version(version)
        await cluster.advance_head(11)
        await cluster.wait_for_snapshots(1, [0, 4, 8, 16, 20])
        await cluster.restart_replica(0, create_retention(50, 9), deleted_path="")
        await cluster.check_versions([6, 11, *range(18, 23)])


async def test_replica_regains_the_versions_that_only_it_had_deleted(tmp_path):
    async with ModelCluster(tmp_path, create_retention(50, 2), replica_count=3) as cluster:
        await cluster.advance_head(10)
        await cluster.restart_replica(0, create_retention(1, 5))
        await cluster.wait_for_snapshots(0, [0, 5, 10])
        await cluster.restart_replica(0, create_retention(50, 2))
        await cluster.check_versions(range(11))


@pytest.mark.parametrize(("replica_count", "seed"), [*((1, seed) for seed in range(3)), (3, 0)])
async def test_random_settings_pins_rollbacks_and_restarts_lose_no_retained_version(tmp_path, replica_count, seed):
    rng, pins = random.Random(seed), set()

    def draw_retention():
        return create_retention(rng.choice([2, 3, 6, 12, 100]), rng.choice([1, 2, 3, 5, 8, 100]))

    async with ModelCluster(tmp_path, create_retention(3, 4), replica_count) as cluster:
        for _ in range(10 if replica_count == 1 else 4):
            await cluster.advance_head(rng.randint(1, 7))
            await cluster.wait_for_retention()
            index, head_version = rng.randrange(replica_count), len(cluster.models) - 1
            client, plan = await cluster.connect(cluster.admin_id, index), cluster.replicas[index].archive.get_plan()
            version = rng.choice([*pins, *range(max(1, head_version - 2), head_version + 1)])
            oldest_version = max(1, plan.oldest_version)
            if rng.random() < 0.5 and replica_count == 1:
                version = oldest_version
            match rng.choice(["pin", "pin", "unpin", "rollback"]):
                case "pin":
                    await client.pin_version(version)
                    pins.add(version)
                case "unpin":
                    await client.unpin_version(version)
                    pins.discard(version)
                case "rollback":
                    await cluster.restore_version(client, version)
            if rng.random() < 0.7:
                await cluster.restart_replica(rng.randrange(replica_count), draw_retention())
            await cluster.check_versions([*pins, *range(max(0, len(cluster.models) - 3), len(cluster.models))])
        for index in range(replica_count):
            await cluster.restart_replica(index, create_retention(1, 1))
        await cluster.advance_head(2)
        head_version = len(cluster.models) - 1
        for index in range(replica_count):
            await cluster.wait_for_snapshots(index, sorted({0, *pins, head_version - 1, head_version}))
        await cluster.check_versions(pins)
