"""Replicas that a restore has omitted, and that still run."""

import asyncio

import pytest

from tests.support.cluster import Cluster, wait_until
from tests.support.restore import lose_disks, prepare_replicas, sign_epoch, wait_for_copies
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.protocol.messages import HeadStatement
from volary.store.peers.calls import Peers
from volary.store.recovery.installation import install_epoch
from volary.store.recovery.omitted_replicas import EpochProof

pytestmark = pytest.mark.integration


def install_restore(cluster, index):
    """Return the number of an epoch with the one replica `index`."""
    path, report = sign_epoch(cluster, prepare_replicas(cluster, [index]))
    install_epoch(cluster.configs[index], path)
    return report.epoch


@pytest.fixture
async def cluster(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await cluster.commit_versions()
        await wait_for_copies(cluster, 1)
        yield cluster


async def test_omitted_replica_without_a_quorum_does_not_block_the_epoch(cluster):
    await lose_disks(cluster, 1, 2)
    epoch = await asyncio.to_thread(install_restore, cluster, 0)
    await cluster.start_replicas(2, wait=False)
    await wait_until(lambda: 2 in cluster.replicas)
    await cluster.start_replicas(0)
    await wait_until(lambda: cluster.replicas[0].ledger.view.head.version == epoch)


async def test_omitted_majority_counts_as_a_store_and_retires_once_the_epoch_has_started(cluster, monkeypatch):
    async def send_unless_blocked(peers, url, path, *arguments):
        is_between_epochs = (url == cluster.urls[0]) != (peers._member_id == cluster.replica_ids[0])
        if is_between_epochs and path.startswith(blocked_prefix):
            raise UnavailableError("the network is partitioned")
        return await send_request(peers, url, path, *arguments)

    async def is_counted_as_store():
        await restored.omitted_replicas._check_quorum("caller", cluster.urls[1], 0)
        return restored.membership.announced_urls.pop("caller", None)

    await cluster.stop_replica(0)
    epoch = await asyncio.to_thread(install_restore, cluster, 0)
    send_request, blocked_prefix = Peers._request, "/"
    monkeypatch.setattr(Peers, "_request", send_unless_blocked)
    await cluster.start_replicas(0)
    restored, omitted, blocked_prefix = cluster.replicas[0], cluster.replicas[1], "/v1/peer/later-epoch"
    await wait_until(is_counted_as_store)
    roster = (await restored.omitted_replicas._create_proof()).roster
    for signer, head_epoch in ((omitted.signer, epoch), (restored.signer, 0)):
        with pytest.raises(IntegrityError):
            omitted.omitted_replicas.receive_proof(EpochProof(roster, signer.sign(HeadStatement(head_epoch, 1, ""))))
    blocked_prefix = "no path"
    await wait_until(lambda: any(cluster.replicas[index].membership.roster.epoch_number == epoch for index in (1, 2)))
    await wait_until(lambda: not any(cluster.replicas[index].publisher.is_ready for index in (1, 2)))
    assert any(any(config.data_directory.glob("retired-*/etcd")) for config in cluster.configs[1:])
