"""What a storage node and a replica accept from each other and from members."""

import asyncio

import aiohttp
import pytest
from msgspec.structs import replace

from tests.support.cluster import AGGREGATOR_ID, OBSERVER_ID, wait_until
from tests.support.storage import ShardedCluster
from volary.client.download import download_version
from volary.identity.signatures import Signer
from volary.identity.tls import create_client_context
from volary.protocol import storage as messages
from volary.protocol.blobs import BlobKind, verify_blob
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.roster import Role, Signature
from volary.protocol.storage import Registration
from volary.protocol.update import UpdateStatement, compute_update_id, encode_envelope
from volary.storage import scatter
from volary.store.retention import slices
from volary.store.shards.bundles import create_bundle

pytestmark = pytest.mark.integration

NAME = "0" * 64
ALLOWED_ROLES = {
    ("PUT", f"/v1/updates/{NAME}"): {Role.TRAINER},
    ("GET", f"/v1/uploads/{NAME}"): {Role.TRAINER},
    ("POST", "/v1/warm-up"): {Role.TRAINER},
    ("GET", f"/v1/blobs/update/{NAME}"): set(Role),  # It answers `bad_request`.
    ("POST", messages.SLICES_PATH): {Role.AGGREGATOR},
    ("GET", "/v1/status"): set(Role),
    ("GET", "/metrics"): set(Role),
    ("POST", messages.BUNDLES_PATH): {Role.REPLICA, Role.STORAGE},
    ("POST", messages.READS_PATH): {Role.REPLICA, Role.STORAGE},
    ("POST", messages.COPIES_PATH): {Role.REPLICA},
    ("POST", messages.INVENTORY_PATH): {Role.REPLICA},
    ("POST", messages.STEPS_PATH): {Role.REPLICA},
    ("POST", messages.OUTPUTS_PATH): {Role.REPLICA},
}


def sign_update(cluster, header, signer_id=None):
    signer = Signer(cluster.consortium.credentials[signer_id or header.trainer])
    return Signature(signer.certificate, signer.sign(UpdateStatement(compute_update_id(header))).signature)


async def send_request(cluster, member_id, method, path, alpn_protocols):
    """Send it to node 0 on a new connection."""
    context = create_client_context(cluster.consortium.credentials[member_id])
    context.set_alpn_protocols(alpn_protocols)
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=context)) as session:
        url = cluster.storage_specs[0].url + path
        async with session.request(method, url, server_hostname="storage.volary.invalid") as response:
            return response


async def test_each_role_reaches_exactly_its_endpoints(tmp_path):
    async with ShardedCluster(tmp_path, 1) as cluster:
        routes = [*cluster.nodes[0].api.list_routes(), *cluster.gateways[0].api.list_routes()]
        assert len(routes) == len(ALLOWED_ROLES) + 1  # The gateway's route for a server's misdirected connection.
        members = {member.role: member_id for member_id, member in cluster.consortium.roster.members.items()}
        assert members.keys() == set(Role)
        for role, member_id in members.items():
            for (method, path), roles in ALLOWED_ROLES.items():
                protocols = [messages.SLICE_PROTOCOL] if path.startswith("/v1/storage/") else []
                response = await send_request(cluster, member_id, method, path, protocols)
                assert response.status in ((200, 204, 400) if role in roles else (403,)), (role, path)
                assert "/blobs/" not in path or response.status == 400


async def test_the_gateway_closes_a_connection_that_was_meant_for_the_main_process(tmp_path):
    async with ShardedCluster(tmp_path, 1) as cluster:
        response = await send_request(cluster, cluster.get_node_id(0), "POST", messages.BUNDLES_PATH, [])
        assert (response.status, response.headers["Connection"]) == (503, "close")


async def test_a_node_cannot_obtain_an_acknowledgement_without_three_copies(tmp_path, monkeypatch):
    async with ShardedCluster(tmp_path, 3) as cluster:
        header, payload = cluster.create_sliced_update(cluster.trainer_ids[0])
        update_id, signature = compute_update_id(header), sign_update(cluster, header)
        bundle, adversary = create_bundle(cluster.layout, header, signature, payload), cluster.nodes[0]
        for index in (0, 0, 1):
            assert await adversary.calls.push_bundle(cluster.get_node_id(index), bundle)
        registration = Registration(header, signature, len(payload), is_stored=True)
        forgery = replace(registration, signature=sign_update(cluster, header, cluster.trainer_ids[1]))
        client = await cluster.get_client(cluster.get_node_id(0))
        results = await client.register_updates([registration, forgery], 0)
        assert [result.refusal.reason for result in results] == [Reason.UNAVAILABLE, Reason.SIGNATURE_INVALID]
        assert not cluster.replicas[0].ledger.view.pending
        assert not await adversary.calls.push_bundle(
            cluster.get_node_id(2), replace(bundle, signature=forgery.signature)
        )
        monkeypatch.setattr(slices, "ABANDONED_SECONDS", 0.0)
        await wait_until(lambda: not any(node.log.get_mask(update_id) for node in cluster.nodes.values()))


async def test_a_false_refusal_only_sends_the_trainer_to_the_replicas(tmp_path):
    async def refuse_update(*_):
        raise RefusalError(Reason.TOO_STALE, "false")

    async with ShardedCluster(tmp_path, 3) as cluster:
        for gateway in cluster.gateways.values():
            gateway.submissions.submit_update = refuse_update
        assert cluster.is_on_replica(await cluster.submit_update(cluster.trainer_ids[0]))


@pytest.mark.parametrize(
    ("changes", "reason"),
    [
        ({"slice_root": NAME}, Reason.ID_MISMATCH),
        ({"payload_hash": NAME}, Reason.ID_MISMATCH),
        ({"sequence": 2}, Reason.SEQUENCE_MISMATCH),
        ({"base_version": 5}, Reason.FUTURE_BASE),
    ],
)
async def test_an_invalid_update_is_refused_and_stored_nowhere(tmp_path, changes, reason):
    async with ShardedCluster(tmp_path, 3) as cluster:
        header, payload = cluster.create_sliced_update(cluster.trainer_ids[0])
        with pytest.raises(RefusalError) as error:
            await (await cluster.get_client(header.trainer)).submit_update(replace(header, **changes), payload)
        assert error.value.reason is reason
        assert not any(len(node.log) for node in cluster.nodes.values())


async def test_a_slow_node_is_replaced_for_its_slices(tmp_path, monkeypatch):
    monkeypatch.setattr(scatter, "MIN_SLOW_SECONDS", 0.05)
    async with ShardedCluster(tmp_path, 4) as cluster:
        entry, slow_id = cluster.gateways[0], cluster.get_node_id(1)
        push_bundle, silence = entry.calls.push_bundle, asyncio.get_running_loop().create_future()
        entry.calls.push_bundle = lambda node_id, bundle: (
            silence if node_id == slow_id else push_bundle(node_id, bundle)
        )
        header, payload = cluster.create_sliced_update(cluster.trainer_ids[0])
        bundle = create_bundle(cluster.layout, header, sign_update(cluster, header), payload)
        await entry.scatter.store_bundle(bundle)
        assert (len(cluster.nodes[1].log), cluster.count_copies(compute_update_id(header))) == (0, 3)
        await cluster.stop_nodes(2)
        entry.calls.push_bundle = push_bundle
        await cluster.stop_nodes(1)
        with pytest.raises(UnavailableError):
            await entry.scatter.store_bundle(bundle)


async def test_one_failed_request_ends_every_push_to_its_node(tmp_path):
    async with ShardedCluster(tmp_path, 1) as cluster:
        calls, has_failed, request_count = cluster.nodes[0].calls, asyncio.Event(), 0

        async def fail_first_call(*_):
            nonlocal request_count
            request_count += 1
            await (has_failed if request_count == 1 else asyncio.Event()).wait()
            raise UnavailableError("injected")

        calls.call_node = fail_first_call
        header, payload = cluster.create_sliced_update(cluster.trainer_ids[0])
        bundle = create_bundle(cluster.layout, header, sign_update(cluster, header), payload)
        pushes = []
        for count in (1, 2, 2):  # The third push is queued.
            pushes.append(calls.push_bundle(cluster.get_node_id(0), bundle))
            await wait_until(lambda count=count: request_count == count)
        has_failed.set()
        await wait_until(lambda: all(push.done() for push in pushes))
        assert not any(push.result() for push in pushes)


async def test_downloads_come_from_the_nodes_and_survive_false_bytes(tmp_path):
    async with ShardedCluster(tmp_path, 3) as cluster:
        await cluster.check_merged(await cluster.submit_updates(cluster.trainer_ids[:3]))
        *_, expected = await download_version(await cluster.connect(AGGREGATOR_ID), 1)
        client = await cluster.get_client(OBSERVER_ID)
        assert ((await download_version(client, 1))[-1] == expected).all()
        for kind in ("delta", "chunk"):
            registries = [gateway.metrics.registry for gateway in cluster.gateways.values()]
            assert any(item.get_sample_value("volary_blob_sent_bytes_total", {"kind": kind}) for item in registries)

        async def read_false_blob(*_):
            return b"false"

        for gateway in cluster.gateways.values():
            gateway.cache.read_blob = read_false_blob
        assert ((await download_version(client, 1))[-1] == expected).all()


async def test_pieces_that_contradict_payload_hash_give_one_version_that_an_audit_recomputes(tmp_path):
    """A trainer and the node that takes its upload collude. No other node can check `payload_hash`."""
    async with ShardedCluster(tmp_path, 3) as cluster:
        header, payload = cluster.create_sliced_update(cluster.trainer_ids[0])
        _, other_payload = cluster.create_update(header.trainer, sequence=2)
        header = replace(header, payload_hash=compute_hash(other_payload))
        update_id, signature = compute_update_id(header), sign_update(cluster, header)
        with pytest.raises(IntegrityError):
            verify_blob(BlobKind.UPDATE, update_id, encode_envelope(header, other_payload, signature))
        await cluster.gateways[0].scatter.store_bundle(create_bundle(cluster.layout, header, signature, payload))
        await wait_until(lambda: cluster.replicas[0].storage.holdings.is_durable(update_id))
        client = await cluster.get_client(cluster.get_node_id(0))
        await client.register_updates([Registration(header, signature, len(payload), is_stored=True)], 0)
        await cluster.check_merged([update_id, *await cluster.submit_updates(cluster.trainer_ids[1:3])])
