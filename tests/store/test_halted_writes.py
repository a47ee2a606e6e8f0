"""A halted store refuses every write."""

import pytest

from tests.support.cluster import AGGREGATOR_ID, OBSERVER_ID, Cluster
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.transport import Request
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.messages import Acknowledgement, Head, Witness
from volary.store.monitoring.metrics import Metrics
from volary.store.server.endpoints import _create_route_groups

pytestmark = pytest.mark.integration

ALLOWED_PATHS = ("/v1/witness", "/v1/warm-up", "/v1/model-certificates", "/v1/update-batches", "/v1/peer/")


@pytest.fixture(params=["head after a restart", "head", "acknowledgement"])
def witness_kind(request):
    return request.param


@pytest.fixture
async def halted_cluster(tmp_path, witness_kind):
    async with Cluster(tmp_path, storage_node_count=1) as cluster:
        await cluster.commit_versions()
        await (await cluster.connect(cluster.admin_id)).pin_version(1)
        if witness_kind == "head after a restart":
            await cluster.stop_replica(0)
            await cluster.start_replicas(0)
        sign = cluster.replicas[0].signer.sign
        if witness_kind == "acknowledgement":
            witness = Witness(acknowledgement=sign(Acknowledgement(0, "0" * 64, cluster.trainer_ids[0], 2, 1)))
        else:
            witness = Witness(sign(Head(0, 5, "0" * 64)))
        with pytest.raises(UnavailableError, match=Reason.HALTED):
            await (await cluster.connect(OBSERVER_ID, timeout=0)).present_witness(witness)
        yield cluster


async def test_every_writing_route_is_refused(halted_cluster):
    cluster, replica = halted_cluster, halted_cluster.replicas[0]
    member_ids = (cluster.admin_id, AGGREGATOR_ID, cluster.trainer_ids[0], cluster.storage_specs[0].member_id)
    clients = {cluster.consortium.roster.members[key].role: await cluster.connect(key, timeout=0) for key in member_ids}
    groups = _create_route_groups(replica, Metrics(replica.status_reporter.get_status))
    routes = [route for group in groups for route in group.list_routes() if route.method != "GET"]
    routes = [route for route in routes if not route.path.startswith(ALLOWED_PATHS)]
    assert len(routes) >= 9
    for route in routes:
        client = next(client for role, client in clients.items() if role in route.roles)
        with pytest.raises(UnavailableError, match=Reason.HALTED):
            await client._call(
                Request(route.method, route.path.format(version=1, update_id="0" * 64), max_size=MAX_MESSAGE_SIZE)
            )
    assert replica.ledger.view.pins == (1,)


async def test_request_that_began_before_the_halt_cannot_write(halted_cluster):
    replica = halted_cluster.replicas[0]
    for write in (
        lambda: replica.ledger.change_pin(1, False),
        lambda: replica.ledger.replace_evaluation(b"", b""),
        lambda: replica.ledger.replace_verification_report(AGGREGATOR_ID, replica.signer.sign(0)),
    ):
        with pytest.raises(RefusalError, match=Reason.HALTED):
            await write()
