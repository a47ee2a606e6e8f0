"""No request makes a replica seal with its rule version while too many replicas run an earlier one."""

import pytest

from tests.support.cluster import Cluster, wait_until
from tests.support.restore import restore_store
from volary.aggregation.registry import RULE_VERSION
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import ReplicaHealth, RollbackRequest
from volary.store.commit.scheduler import CommitScheduler
from volary.store.server.replica import Replica

pytestmark = pytest.mark.integration


@pytest.fixture
def peer_rule_versions(monkeypatch):
    """The rule versions that two other replicas report."""
    rule_versions = [RULE_VERSION - 1, RULE_VERSION - 1]

    def list_replica_health(replica):
        peers = [
            ReplicaHealth(f"peer{index}/replica", "", "repairing", rule_version=rule_version)
            for index, rule_version in enumerate(rule_versions)
        ]
        return [replica.get_health(), *peers]

    monkeypatch.setattr(Replica, "list_replica_health", list_replica_health)
    monkeypatch.setattr("volary.store.commit.scheduler.FOREIGN_RULE_TIMEOUT", 0)
    return rule_versions


async def fill_buffer(cluster, sequence, base_version):
    for trainer in cluster.trainer_ids[:3]:
        await (await cluster.connect(trainer)).submit_update(*cluster.create_update(trainer, sequence, base_version))


async def test_minority_does_not_seal(tmp_path, peer_rule_versions):
    async with Cluster(tmp_path) as cluster:
        replica = cluster.replicas[0]
        await fill_buffer(cluster, 1, 0)
        with pytest.raises(UnavailableError, match="majority"):
            await replica.committer.seal_buffer()
        with pytest.raises(UnavailableError, match="majority"):
            await (await cluster.connect(cluster.admin_id, timeout=0)).request_rollback(RollbackRequest(0, 0))
        await replica.scheduler.advance_chain()
        assert replica.ledger.view.seal.version == 0
        peer_rule_versions[0] = RULE_VERSION
        await wait_until(lambda: replica.ledger.view.head.version == 1)


async def test_adoption_survives_restart_and_seal_of_earlier_release(tmp_path, peer_rule_versions, monkeypatch):
    peer_rule_versions[:] = [RULE_VERSION, RULE_VERSION]
    async with Cluster(tmp_path) as cluster:
        await cluster.commit_versions()
        with monkeypatch.context() as patch:
            patch.setattr(CommitScheduler, "_is_due", lambda *_: False)
            await fill_buffer(cluster, 2, 1)
            ledger = cluster.replicas[0].ledger
            await ledger.refresh()
            assert await ledger.seal_buffer(
                seed=bytes(32), delta_byte_budget=4096, rule_version=RULE_VERSION - 1, unix_time=0.0
            )
            await cluster.stop_replica(0)
        peer_rule_versions[:] = [None, RULE_VERSION - 1]
        await cluster.start_replicas(0)
        await wait_until(lambda: cluster.replicas[0].ledger.view.head.version == 2)
        assert cluster.replicas[0].ledger.view.seal.rule_version == RULE_VERSION


async def test_certified_chain_keeps_its_rule_version_until_every_replica_is_upgraded(tmp_path, peer_rule_versions):
    """Until then, an upgraded replica must complete a quorum with one of the earlier release."""
    async with Cluster(tmp_path) as cluster:
        ledger = cluster.replicas[0].ledger
        await fill_buffer(cluster, 1, 0)
        await ledger.refresh()
        assert ledger.view.roster.requires_certificates
        assert await ledger.seal_buffer(
            seed=bytes(32), delta_byte_budget=4096, rule_version=RULE_VERSION - 1, unix_time=0.0
        )
        await wait_until(lambda: ledger.view.head.version == 1)
        for rule_versions in ([RULE_VERSION, RULE_VERSION - 1], [RULE_VERSION, None]):
            peer_rule_versions[:] = rule_versions
            await cluster.commit_versions()
        admin = await cluster.connect(cluster.admin_id)
        await admin.request_rollback(RollbackRequest(1, 3))
        await wait_until(lambda: ledger.view.head.version == 4)
        assert ledger.view.max_rule_version == RULE_VERSION - 1
        peer_rule_versions[:] = [RULE_VERSION, RULE_VERSION]
        await cluster.commit_versions()
        assert ledger.view.seal.rule_version == RULE_VERSION


@pytest.mark.parametrize(("reported", "expected"), [(RULE_VERSION - 1, RULE_VERSION - 1), (None, RULE_VERSION)])
async def test_new_chain_starts_with_a_rule_version_that_all_reachable_replicas_have(
    tmp_path, peer_rule_versions, reported, expected
):
    peer_rule_versions[:] = [RULE_VERSION, reported]
    async with Cluster(tmp_path) as cluster:
        assert (await cluster.commit_versions(2)).manifest.seal.rule_version == expected


@pytest.mark.parametrize("rule_version", [RULE_VERSION - 1, RULE_VERSION])
async def test_restore_keeps_the_rule_version(tmp_path, peer_rule_versions, rule_version):
    peer_rule_versions[:] = [RULE_VERSION, rule_version]
    async with Cluster(tmp_path) as cluster:
        await cluster.commit_versions(2)
        peer_rule_versions[:] = [RULE_VERSION - 1, None]
        await restore_store(cluster)
        assert (await cluster.commit_versions()).manifest.seal.rule_version == rule_version
        peer_rule_versions[:] = [RULE_VERSION, RULE_VERSION]
        assert (await cluster.commit_versions()).manifest.seal.rule_version == RULE_VERSION
