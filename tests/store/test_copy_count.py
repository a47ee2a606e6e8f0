"""A pin or a rollback needs a version that survives the loss of a minority of the disks."""

import contextlib

import pytest

from tests.support.cluster import wait_until
from tests.support.retention import ModelCluster, create_retention
from tests.support.trainers import sign_as_admin
from volary.operations.rollback import roll_back
from volary.protocol.admin_changes import PinList, RollbackApproval
from volary.protocol.blobs import BlobKind
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.messages import RollbackRequest
from volary.store.commit.rollbacks import Rollbacks
from volary.store.retention.copies import CopyStatus, check_copy_count

pytestmark = pytest.mark.integration

LOW_RETENTION, HIGH_RETENTION = create_retention(2, 2), create_retention(50, 2)
INTACT = CopyStatus(is_intact=True, is_retained=True, is_behind=False, last_pinning_head=9)
BEHIND = CopyStatus(is_intact=False, is_retained=True, is_behind=True, last_pinning_head=9)
MISSING = CopyStatus(is_intact=False, is_retained=True, is_behind=False, last_pinning_head=None)
EXPIRED = CopyStatus(is_intact=False, is_retained=False, is_behind=False, last_pinning_head=5)


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    for name in ("RETENTION_INTERVAL", "INVENTORY_INTERVAL"):
        monkeypatch.setattr(f"volary.store.server.tasks.{name}", 0.05)


async def assert_expired_at_majority(call):
    with pytest.raises(RefusalError, match="has expired at 2 of 3 replicas") as caught:
        await call
    assert caught.value.reason is Reason.NOT_RETAINED


@pytest.mark.parametrize("is_raised", [True, False], ids=["raised", "lowered"])
async def test_version_at_one_replica_is_refused_after_a_rolling_change(tmp_path, is_raised):
    async with ModelCluster(tmp_path, LOW_RETENTION if is_raised else HIGH_RETENTION, replica_count=3) as cluster:
        if is_raised:
            await cluster.restart_replica(0, HIGH_RETENTION)
        for _ in range(4):
            await cluster.advance_head(2)
            await cluster.wait_for_retention()
        for index in (1, 2):
            if not is_raised:
                await cluster.restart_replica(index, LOW_RETENTION)
            await cluster.wait_for_snapshots(index, [0, 6, 8])
        await wait_until(lambda: all(cluster.replicas[index].archive.get_plan().min_version == 6 for index in (1, 2)))
        for index in (1, 2) if is_raised else ():
            replica = cluster.replicas[index]
            # Retention would delete these expired deltas only after two more commits.
            await replica.blobs.delete_locally(BlobKind.DELTA, replica.chain.list_delta_hashes(1, 6))
            await cluster.restart_replica(index, HIGH_RETENTION)
        client = await cluster.connect(cluster.admin_id, 0)
        await assert_expired_at_majority(client.pin_version(3))
        await assert_expired_at_majority(roll_back(client, 3))
        await client.pin_version(7)
        await cluster.restore_version(client, 6)
        await cluster.check_versions([7, 9])


async def test_retained_version_with_one_copy_waits_for_the_repair(tmp_path, monkeypatch):
    async with ModelCluster(tmp_path, HIGH_RETENTION, replica_count=3) as cluster:
        await cluster.advance_head(4)
        await cluster.wait_for_retention()
        with monkeypatch.context() as patch:
            for replica in (cluster.replicas[1], cluster.replicas[2]):
                patch.setattr(replica.blobs.directory, "write_blobs", lambda _: None)
                await replica.blobs.delete_locally(BlobKind.DELTA, replica.chain.list_delta_hashes(1, 1))
            with pytest.raises(UnavailableError, match="confirmed by 1 of 3 replicas"):
                await cluster.replicas[0].archive.pin_version(1)
        await cluster.restore_version(cluster.admin, 1)


@pytest.mark.parametrize("transaction_name", ["change_pin", "seal_rollback"])
async def test_version_that_expires_at_the_peers_after_the_count_is_refused(tmp_path, monkeypatch, transaction_name):
    async with ModelCluster(tmp_path, LOW_RETENTION, replica_count=3) as cluster:
        await cluster.restart_replica(0, HIGH_RETENTION)
        await cluster.advance_head(3)
        await cluster.wait_for_retention()
        replica, ledger = cluster.replicas[0], cluster.replicas[0].ledger
        run_transaction, write = getattr(ledger, transaction_name), ledger._write

        async def commit_and_write(*arguments):
            monkeypatch.setattr(ledger, "_write", write)
            await cluster.advance_head(1)
            return await write(*arguments)

        async def run_delayed_transaction(*arguments):
            monkeypatch.setattr(ledger, transaction_name, run_transaction)
            monkeypatch.setattr(ledger, "_write", commit_and_write)
            return await run_transaction(*arguments)

        async def attempt_request():
            with contextlib.suppress(UnavailableError):
                if transaction_name == "change_pin":
                    await replica.archive.pin_version(1, sign_as_admin(cluster, PinList(0, 1, (1,))))
                else:
                    rollbacks = Rollbacks(
                        ledger,
                        replica.chain,
                        replica.archive,
                        replica.evaluations.prepare_rollback,
                        replica.list_replica_health,
                    )
                    approval = sign_as_admin(cluster, RollbackApproval(1, 3))
                    await rollbacks.seal_rollback(RollbackRequest(1, 3, approval), cluster.admin_id)
                return True
            return False

        monkeypatch.setattr(ledger, transaction_name, run_delayed_transaction)
        await assert_expired_at_majority(wait_until(attempt_request))


@pytest.mark.parametrize(
    ("statuses", "last_status", "replica_count"),
    [
        ([INTACT], INTACT, 3),
        ([INTACT, EXPIRED], INTACT, 3),
        ([INTACT, BEHIND], BEHIND, 3),
        ([INTACT, INTACT, EXPIRED], INTACT, 4),
        ([INTACT, INTACT, EXPIRED, MISSING], INTACT, 5),
    ],
)
def test_count_waits_for_the_deciding_replica(statuses, last_status, replica_count):
    with pytest.raises(UnavailableError):
        check_copy_count(3, statuses, replica_count)
    check_copy_count(3, [*statuses, last_status], replica_count)


@pytest.mark.parametrize("peer_statuses", [[MISSING, MISSING], [BEHIND, EXPIRED]])
def test_count_waits_for_the_repair_of_a_version_that_has_expired_at_a_replica(peer_statuses):
    with pytest.raises(UnavailableError, match="confirmed by 1 of 3 replicas"):
        check_copy_count(3, [INTACT, *peer_statuses], 3)


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_version_0_is_restored_after_it_has_left_the_recent_range(tmp_path, replica_count):
    async with ModelCluster(tmp_path, LOW_RETENTION, replica_count=replica_count) as cluster:
        await cluster.advance_head(6)
        await cluster.restore_version(cluster.admin, 0)
        await cluster.check_versions([7])
