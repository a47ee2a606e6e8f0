import asyncio
import contextlib
import functools
import shutil
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pytest
from aiohttp import web

from tests.support.cluster import Cluster, wait_until
from tests.support.proxy import Proxy
from tests.support.trainers import SINGLE_UPDATE
from volary.client import failover, race, upload_path
from volary.client.heads import ForkError
from volary.client.replica_list import ReplicaList
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.store_client import StoreClient
from volary.client.transport import Request
from volary.codec.snapshot import compress_chunk
from volary.concurrency import cancel_tasks
from volary.configuration import ClientConfig
from volary.identity.roster import compute_roster_hash
from volary.identity.roster_descent import TrustedRoster
from volary.identity.signatures import Signer
from volary.identity.tls import create_server_context
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.messages import HeadStatement
from volary.protocol.roster import Member, Role
from volary.store.submit.uploads import Uploads

pytestmark = pytest.mark.integration

LARGE_TENSORS = {"weight": np.random.default_rng(0).standard_normal(16_000_000, np.float32)}


@pytest.fixture
async def cluster(tmp_path):
    async with Cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster:
        yield cluster


@pytest.fixture
def short_stall_timeout(monkeypatch):
    monkeypatch.setattr(failover, "STALL_TIMEOUT_SECONDS", 0.8)


async def connect_in_order(cluster, urls, **options):
    """Return a client of the first trainer that prefers the replicas in the order of `urls`."""
    config = ClientConfig(credentials=cluster.consortium.credentials[cluster.trainer_ids[0]], replica_urls=tuple(urls))
    client = await cluster.enter_async_context(StoreClient(config, **options))
    for endpoint in client.replicas.rank_endpoints():
        endpoint.rank = urls.index(endpoint.url)
    return client


async def start_proxies(cluster, count):
    return [await cluster.enter_async_context(Proxy(cluster.urls[0])) for _ in range(count)]


@contextlib.asynccontextmanager
async def serve_bodies(cluster, member_id, bodies):
    """Answer each path from `bodies` with `member_id`'s certificate. Yields the URL and the paths requested."""
    paths = []

    async def handle_request(request):
        paths.append(request.path)
        body = bodies.get(request.path, b"")
        return web.Response(body=body(request) if callable(body) else body)

    runner, url = web.ServerRunner(web.Server(handle_request)), cluster.reserve_url()
    await runner.setup()
    context = create_server_context(cluster.consortium.credentials[member_id])
    await web.TCPSite(runner, "127.0.0.1", int(url.rpartition(":")[2]), ssl_context=context).start()
    try:
        yield url, paths
    finally:
        await runner.cleanup()


def forge_head(cluster, real, signer_id, version, parent, request):
    manifest = encode_object(Manifest(version, parent, real.manifest.genesis_hash, "0" * 64))
    statement = HeadStatement(0, version, compute_hash(manifest), nonce=request.query["nonce"])
    signed = Signer(cluster.consortium.credentials[signer_id]).sign(statement)
    return msgspec.json.encode(msgspec.structs.replace(real.response, head=signed, manifest=manifest))


async def create_roster_bodies(cluster, reader, signed):
    """Return the answers with which the only replica proves that `signed` is the current roster."""
    state = msgspec.structs.replace(await reader.get_state(), roster_hash=compute_roster_hash(signed))
    signer = Signer(cluster.consortium.credentials[cluster.replica_ids[0]])

    def sign_state(request):
        return msgspec.json.encode(signer.sign(msgspec.structs.replace(state, nonce=request.query["nonce"])))

    return {"/v1/state": sign_state, f"/v1/blobs/chain/{state.roster_hash}": encode_object(signed)}


def test_clients_spread_over_replicas():
    urls = [f"https://replica{index}" for index in range(5)]
    assert {failover.ReplicaSet(urls).rank_endpoints()[0].url for _ in range(500)} == set(urls)


@pytest.mark.parametrize("fault", ["kill", "pause"])
async def test_failover_keeps_one_connection_per_replica(cluster, short_stall_timeout, fault):
    first, second = await start_proxies(cluster, 2)
    client = await connect_in_order(cluster, [first.url, second.url])
    for _ in range(3):
        await client.poll_head()
    assert (first.connection_count, second.connection_count) == (1, 1), "each URL is asked for a newer roster"
    if fault == "kill":
        await first.kill()
    first.is_paused = True
    poll = asyncio.create_task(client.poll_head(0, timeout=0.5))
    await cluster.commit_versions()
    await poll
    assert (await client.poll_head(0, timeout=30)).head.version == 1
    assert (await client.submit_update(*cluster.create_update(cluster.trainer_ids[0], 2, 1))).sequence == 2
    assert second.connection_count == 1


async def test_slow_transfers_outlast_the_stall_timeout_and_resume(tmp_path, short_stall_timeout):
    async with Cluster(tmp_path, tensors=LARGE_TENSORS) as cluster:
        [proxy] = await start_proxies(cluster, 1)
        client = await connect_in_order(cluster, [proxy.url])
        header, payload = cluster.create_update(cluster.trainer_ids[0])
        proxy.bytes_per_second, proxy.cut_thresholds["up"] = len(payload) / 2, 0.7 * len(payload)
        assert (await client.submit_update(header, payload)).sequence == 1
        assert len(payload) < proxy.byte_counts["up"] < 1.4 * len(payload)

        name = (await client.get_snapshot(0)).chunk_hashes[0]
        proxy.bytes_per_second, proxy.cut_thresholds["down"] = 2**19, 0.7 * 2**20
        assert compute_hash(await client.get_blob(BlobKind.CHUNK, name)) == name
        assert 0.8 * 2**20 < proxy.byte_counts["down"] < 2**20
        assert proxy.connection_count == 3

        sent_size = proxy.byte_counts["up"]
        assert (await client.submit_update(header, payload, is_retry=True)).sequence == 1
        assert proxy.byte_counts["up"] - sent_size < 8192


@pytest.mark.parametrize("direction", ["up", "down"])
async def test_transfer_moves_from_a_slow_replica_to_a_fast_one(tmp_path, monkeypatch, direction):
    monkeypatch.setattr(failover, "STALL_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr(failover, "MIN_HEDGE_DELAY_SECONDS", 0.5)
    monkeypatch.setattr(race, "TRIAL_SECONDS", 0.3)
    # Both proxies lead to one replica. Another replica would hold none of the slow upload's bytes.
    monkeypatch.setattr(Uploads, "get_offset", lambda *_: 0)
    async with Cluster(tmp_path, tensors=LARGE_TENSORS) as cluster:
        slow, fast = await start_proxies(cluster, 2)
        client = await connect_in_order(cluster, [slow.url, fast.url])
        name = (await client.get_snapshot(0)).chunk_hashes[0]
        header, payload = cluster.create_update(cluster.trainer_ids[0])
        slow.bytes_per_second, fast.bytes_per_second = 20_000, 1_000_000
        if direction == "up":
            assert (await client.submit_update(header, payload)).sequence == 1
        else:
            assert compute_hash(await client.get_blob(BlobKind.CHUNK, name)) == name
        assert slow.byte_counts[direction] < len(payload) < fast.byte_counts[direction]


@pytest.mark.parametrize(("max_request_seconds", "padding_size"), [(60, 2**19 - 2**14), (0, 2**14)])
async def test_submit_uses_the_prepared_connection(cluster, monkeypatch, max_request_seconds, padding_size):
    monkeypatch.setattr(upload_path, "_MAX_REQUEST_SECONDS", max_request_seconds)
    [proxy] = await start_proxies(cluster, 1)
    client = await connect_in_order(cluster, [proxy.url])
    client.verifier.chain_id = ""
    client.replace_replica_list(ReplicaList(trusted_roster=TrustedRoster.from_roster(cluster.consortium.roster)))
    cluster.push_async_callback(cancel_tasks, [asyncio.create_task(client.maintain_upload_path())])
    await wait_until(lambda: proxy.byte_counts["up"] and not client._upload_path._active_count)
    assert padding_size < proxy.byte_counts["up"] < padding_size + 2**14
    assert (await client.submit_update(*cluster.create_update(cluster.trainer_ids[0]))).sequence == 1
    assert proxy.connection_count == 1


async def test_poll_transfers_no_cached_manifest_or_certificate(cluster):
    await cluster.commit_versions(1)
    (proxy,) = await start_proxies(cluster, 1)
    client = await connect_in_order(cluster, [proxy.url])
    await client.poll_head()
    first, initial_size = (await client.poll_head(1)).response, proxy.byte_counts["down"]
    second = (await client.poll_head(1)).response
    assert (second.head, second.manifest) == (first.head, first.manifest)
    assert proxy.byte_counts["down"] - initial_size < len(msgspec.json.encode(first)) / 2
    await cluster.commit_versions(1)
    assert (await client.poll_head()).manifest.version == 2
    await client.present_witness()


async def test_manifests_are_compressed(cluster):
    await cluster.commit_versions(8)
    (proxy,) = await start_proxies(cluster, 1)
    client = await connect_in_order(cluster, [proxy.url])
    head, initial_size = await client.poll_head(), proxy.byte_counts["down"]
    manifests = await client.get_manifests(1, 8)
    assert manifests[-1] == head.response.manifest
    bodies = {"/v1/manifests": msgspec.json.encode(manifests)}
    assert proxy.byte_counts["down"] - initial_size < len(bodies["/v1/manifests"]) / 2
    async with serve_bodies(cluster, cluster.replica_ids[0], bodies) as (url, _):
        client = await connect_in_order(cluster, [url])
        with pytest.raises(IntegrityError):
            await client.get_manifests(1, 8)


async def test_peer_without_replica_role_receives_no_request(cluster):
    async with serve_bodies(cluster, cluster.trainer_ids[1], {}) as (url, paths):
        with pytest.raises(IntegrityError, match="certificate"):
            await (await connect_in_order(cluster, [url])).poll_head()
        assert (await (await connect_in_order(cluster, [url, *cluster.urls])).poll_head()).head.version == 0
        assert paths == []


async def test_altered_blob_is_fetched_from_another_replica(cluster):
    name = (await (await cluster.connect(cluster.admin_id)).get_snapshot(0)).chunk_hashes[0]
    bodies = {f"/v1/blobs/chunk/{name}": compress_chunk(bytes(8))}
    async with serve_bodies(cluster, cluster.replica_ids[0], bodies) as (url, paths):
        client = await connect_in_order(cluster, [url, *cluster.urls])
        assert compute_hash(await client.get_blob(BlobKind.CHUNK, name)) == name
        assert len(paths) == 1
    with pytest.raises(RefusalError) as error:
        await (await cluster.connect(cluster.admin_id)).get_blob(BlobKind.DELTA, "0" * 64)
    assert error.value.reason is Reason.NOT_FOUND


@pytest.mark.parametrize(
    ("role", "version", "error_type"),
    [
        ("trainer", 5, IntegrityError),
        ("replica", 1, UnavailableError),
        ("replica", 2, ForkError),
        ("replica", 3, ForkError),
    ],
)
async def test_invalid_head_is_never_returned(cluster, role, version, error_type):
    real = await cluster.commit_versions(2)
    reader = await cluster.connect(cluster.admin_id)
    await reader.poll_head()
    signer_id = {"trainer": cluster.trainer_ids[0], "replica": cluster.replica_ids[0]}[role]
    bodies = {
        "/v1/head": functools.partial(forge_head, cluster, real, signer_id, version, "1" * 64),
        **await create_roster_bodies(cluster, reader, (await reader.get_roster())[1]),
    }
    async with serve_bodies(cluster, cluster.replica_ids[0], bodies) as (url, paths):
        client = await connect_in_order(cluster, [url], timeout=0, witness=reader.witness)
        with pytest.raises(error_type):
            await client.poll_head()
        assert client.witness == reader.witness
        assert paths.count("/v1/witness") == (1 if role == "trainer" else 2)


async def test_witness_halts_a_store_with_an_old_disk(cluster, tmp_path):
    data_directory = cluster.configs[0].data_directory
    await cluster.stop_replica(0)
    shutil.copytree(data_directory, tmp_path / "old")
    await cluster.start_replicas(0)
    await cluster.commit_versions(2)
    client = await cluster.connect(cluster.trainer_ids[0], timeout=0)
    await client.poll_head()
    await cluster.stop_replica(0)
    shutil.rmtree(data_directory)
    shutil.move(tmp_path / "old", data_directory)
    await cluster.start_replicas(0)
    with pytest.raises(UnavailableError, match=Reason.HALTED):
        await client.poll_head()
    assert (await client.get_status()).waiting_for == "recovery"


async def test_client_follows_replica_changes(cluster, monkeypatch):
    first, second = await start_proxies(cluster, 2)
    client = await connect_in_order(cluster, [first.url])
    signer = Signer(cluster.consortium.credentials[cluster.admin_id])
    replica = cluster.consortium.roster.members[cluster.replica_ids[0]]

    reader, transport = await cluster.connect(cluster.admin_id), client._transport

    async def announce_replica(number, url, fingerprints=replica.fingerprints):
        members = cluster.consortium.roster.members | {cluster.replica_ids[0]: Member(Role.REPLICA, fingerprints, url)}
        signed = signer.sign(msgspec.structs.replace(cluster.consortium.roster, number=number, members=members))
        bodies = await create_roster_bodies(cluster, reader, signed)
        async with serve_bodies(cluster, cluster.replica_ids[0], bodies) as (server_url, _):
            client._transport = SimpleNamespace(send_request=lambda _, *rest: transport.send_request(server_url, *rest))
            await client.follow_roster(compute_roster_hash(signed))
            client._transport = transport

    await announce_replica(1, first.url)
    await announce_replica(3, second.url)
    await announce_replica(2, first.url)
    await client.poll_head()
    assert (client.replicas.urls, first.connection_count, second.connection_count) == ((second.url,), 0, 1)
    await announce_replica(4, second.url, ("0" * 64,))
    await cluster.commit_versions()
    with pytest.raises(UnavailableError, match="has roster 0, expected at least 4"):
        client.timeout = 0
        await client.poll_head()
    monkeypatch.setattr(client._trust, "fetch_roster", AsyncMock())  # The replica's old roster ends the poll earlier.
    with pytest.raises(UnavailableError, match="valid signatures of 0 "):
        await client.poll_head()


async def test_unreachable_store_names_each_replica(cluster):
    urls = [cluster.reserve_url(), cluster.reserve_url()]
    with pytest.raises(UnavailableError) as error:
        await (await connect_in_order(cluster, urls, timeout=0.2)).poll_head()
    assert all(url in str(error.value) for url in urls)


async def test_missing_endpoint_names_the_upgrade_order(cluster):
    client = await cluster.connect(cluster.admin_id)
    with pytest.raises(RefusalError, match="upgrade the replicas before their clients"):
        await client._call(Request("GET", "/v1/later-endpoint", max_size=MAX_MESSAGE_SIZE))


@pytest.mark.parametrize(("proof_seconds", "is_hint_true", "expected"), [(600, True, 1), (0, True, 2), (600, False, 2)])
async def test_first_poll_proves_the_roster_only_while_that_is_recent(
    cluster, monkeypatch, proof_seconds, is_hint_true, expected
):
    monkeypatch.setattr("volary.client.store_client.ROSTER_PROOF_SECONDS", proof_seconds)
    client, urls = await connect_in_order(cluster, cluster.urls), []
    fetch_roster = client._trust.fetch_roster
    monkeypatch.setattr(client._trust, "fetch_roster", lambda url, *args: urls.append(url) or fetch_roster(url, *args))
    roster_hash = (await client.poll_head()).response.roster_hash
    await client.follow_roster(roster_hash if is_hint_true else "")
    assert (client.roster, len(urls)) == (cluster.consortium.roster, expected)
