"""A client without a witness reads no older head than another client has seen."""

import asyncio

import msgspec
import pytest

from tests.support.cluster import OBSERVER_ID, Cluster, wait_until
from volary.store.commit.publisher import Publisher
from volary.store.dashboard.routes import DashboardDocument
from volary.store.server.tasks import ReplicaTasks

pytestmark = pytest.mark.integration


async def read_polled_head(client):
    return (await client.poll_head()).head


async def read_status_head(client):
    return (await client.get_status()).head


async def read_dashboard_head(client):
    return msgspec.json.decode(await client.get_dashboard(), type=DashboardDocument).status.head


@pytest.mark.parametrize("read_head", [read_polled_head, read_status_head, read_dashboard_head])
async def test_first_read_includes_a_version_that_is_not_yet_published(tmp_path, monkeypatch, read_head):
    """Without its background task, the replica is like one that has not seen another's commit."""
    run_when_ready = ReplicaTasks._when_ready

    def omit_publication(tasks, action):
        is_publication = getattr(action, "__func__", None) is Publisher.publish_head
        return asyncio.Event().wait if is_publication else run_when_ready(tasks, action)

    monkeypatch.setattr(ReplicaTasks, "_when_ready", omit_publication)
    async with Cluster(tmp_path) as cluster:
        replica = cluster.replicas[0]
        for trainer in cluster.trainer_ids[:3]:
            await (await cluster.connect(trainer)).submit_update(*cluster.create_update(trainer))
        await wait_until(lambda: replica.ledger.view.head.version == 1)
        assert replica.publisher.publication.head.version == 0
        assert (await read_head(await cluster.connect(OBSERVER_ID))).version == 1
