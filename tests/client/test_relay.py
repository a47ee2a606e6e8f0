import asyncio
import contextlib
import itertools
import time

import numpy as np
import pytest

from tests.support.cluster import OBSERVER_ID, Cluster
from tests.support.proxy import Proxy
from tests.support.trainers import revoke_member
from volary.client import relay as relay_module
from volary.client import relay_server
from volary.client.relay import Relay, RelayConfig
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.store_client import StoreClient
from volary.client.transport import Request, Transport, _decode_refusal
from volary.codec.snapshot import compress_chunk
from volary.configuration import ClientConfig
from volary.identity.certificates import get_relay_dns_name
from volary.identity.tls import create_client_context
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import CHUNK_VALUE_COUNT, rank_candidates
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.trainer.delta_cache import DeltaCache

pytestmark = pytest.mark.integration

CHUNK_SIZE = 4 * CHUNK_VALUE_COUNT
COMPRESSED_CHUNK_SIZE = len(compress_chunk(np.random.default_rng(0).standard_normal(CHUNK_VALUE_COUNT, "f4").tobytes()))
TRAINER_IDS = ("alpha/one", "alpha/two", "alpha/three", "beta/one")


class Bank:
    """Three relays whose store connections pass through one proxy, the bank's link."""

    async def start(self, cluster):
        self.cluster = cluster
        self.link = await cluster.enter_async_context(Proxy(cluster.urls[0]))
        self.urls = tuple(cluster.reserve_url() for _ in range(3))
        self.relays, self.clients, self.servers = {}, {}, {}
        for member_id, url in zip(TRAINER_IDS, self.urls, strict=False):
            credentials = cluster.consortium.credentials[member_id]
            client = StoreClient(ClientConfig(credentials=credentials, replica_urls=(self.link.url,)))
            self.clients[url] = await cluster.enter_async_context(client)
            config = RelayConfig(url=url, peer_urls=self.urls, cache_size=2 * CHUNK_SIZE)
            self.relays[url] = Relay(config, client, member_id, 0)
            self.servers[url] = await cluster.enter_async_context(contextlib.AsyncExitStack())
            await self.servers[url].enter_async_context(self.relays[url].serve(credentials))
        await self.follow_roster()
        self.names = (await client.get_snapshot(0)).chunk_hashes
        return self

    async def follow_roster(self):
        for client in self.clients.values():
            await client.follow_roster((await client.poll_head()).response.roster_hash)

    async def fetch_chunk(self, name, urls):
        blobs = await asyncio.gather(*(self.relays[url].fetch_blob(BlobKind.CHUNK, name, CHUNK_SIZE) for url in urls))
        assert {compute_hash(blob) for blob in blobs} == {name}

    def count_downloaded_chunks(self):
        return round(self.link.byte_counts["down"] / COMPRESSED_CHUNK_SIZE)


@pytest.fixture
async def bank(tmp_path):
    tensors = {"weight": np.random.default_rng(0).standard_normal(8 * CHUNK_VALUE_COUNT, np.float32)}
    async with Cluster(tmp_path, trainer_ids=TRAINER_IDS, tensors=tensors) as cluster:
        yield await Bank().start(cluster)


async def test_each_blob_crosses_the_link_once(bank):
    for name in bank.names:
        await bank.fetch_chunk(name, bank.urls[:2])
        await bank.fetch_chunk(name, bank.urls[2:])
    assert bank.count_downloaded_chunks() == len(bank.names)
    assert all(relay.cache.size <= 2 * CHUNK_SIZE for relay in bank.relays.values())


@pytest.mark.parametrize("is_in_progress", [False, True])
async def test_chunk_that_a_lower_ranked_trainer_downloads_is_shared(bank, is_in_progress):
    name = bank.names[0]
    *other_urls, last_url = rank_candidates(bank.urls, name)
    assert await bank.relays[other_urls[1]].fetch_cached_blob(BlobKind.CHUNK, name, CHUNK_SIZE) is None
    assert not any(relay.cache.has_blob(BlobKind.CHUNK, name) for relay in bank.relays.values())

    bank.link.bytes_per_second = COMPRESSED_CHUNK_SIZE / 1.5
    download = asyncio.create_task(bank.relays[last_url].cache.get_blob(BlobKind.CHUNK, name))
    await asyncio.wait([download], timeout=0.01 if is_in_progress else None)
    await bank.fetch_chunk(name, bank.urls)
    await download
    assert bank.count_downloaded_chunks() == 1


async def test_delta_on_the_disk_of_a_peer_is_not_downloaded(bank, tmp_path):
    name = compute_hash(data := b"absent from the store")
    first, _, last = (bank.relays[url] for url in rank_candidates(bank.urls, name))
    last.cache.saved_deltas, first.is_catching_up = DeltaCache(tmp_path / "deltas"), True
    last.cache.saved_deltas.save_delta(name, data)
    assert await first.fetch_blob(BlobKind.DELTA, name, len(data)) == data


async def test_slow_link_is_not_a_relay_failure(bank, monkeypatch):
    monkeypatch.setattr(relay_module, "GRACE_SECONDS", 1.5)
    bank.link.bytes_per_second = COMPRESSED_CHUNK_SIZE / 2.5
    await bank.fetch_chunk(bank.names[0], bank.urls)
    assert bank.count_downloaded_chunks() == 1


@pytest.mark.parametrize("is_catching_up", [False, True])
async def test_earlier_fast_downloads_excuse_a_stall_only_during_a_catch_up(bank, monkeypatch, is_catching_up):
    monkeypatch.setattr(relay_module, "GRACE_SECONDS", 1.0)
    name = bank.names[0]
    first_url, second_url, _ = rank_candidates(bank.urls, name)
    first, second = bank.relays[first_url], bank.relays[second_url]
    second.is_catching_up = is_catching_up
    await bank.fetch_chunk(name, [first_url])
    await bank.fetch_chunk(name, [second_url])
    get_blob, resume_time = first.cache.get_blob, time.monotonic() + 2.5

    async def get_blob_after_stall(*arguments):
        if time.monotonic() < resume_time:
            raise RefusalError(Reason.RATE_LIMITED, "in progress", 0)
        return await get_blob(*arguments)

    first.cache.get_blob = get_blob_after_stall
    await bank.fetch_chunk(name, [second_url])
    assert bank.count_downloaded_chunks() == (1 if is_catching_up else 2)


@pytest.mark.parametrize("claims_cached", [False, True])
@pytest.mark.parametrize("fault", ["dead", "alters", "oversizes", "withholds", "trickles", "hangs"])
async def test_faulty_relay_is_replaced_by_the_next(bank, fault, claims_cached):
    """With the production GRACE_SECONDS: a shorter one also expires for the healthy relay when the process pauses."""
    faulty_url, *other_urls = rank_candidates(bank.urls, bank.names[0])
    progress, released = itertools.count(), asyncio.Event()

    async def get_blob(*_):
        if fault in ("alters", "oversizes"):
            return bytes(CHUNK_SIZE + (fault == "oversizes"))
        if fault == "hangs":
            await released.wait()
        raise RefusalError(Reason.RATE_LIMITED, "in progress", next(progress) if fault == "trickles" else 0)

    bank.relays[faulty_url].cache.get_blob = get_blob
    bank.relays[faulty_url].cache.has_blob = lambda *_: claims_cached
    if fault == "dead":
        await bank.servers[faulty_url].aclose()
    await bank.fetch_chunk(bank.names[0], other_urls)
    released.set()
    assert bank.count_downloaded_chunks() == 1


async def test_overdue_relay_that_delivers_first_is_kept(bank, monkeypatch):
    monkeypatch.setattr(relay_module, "GRACE_SECONDS", 0.5)
    name = bank.names[0]
    first_url, second_url, _ = rank_candidates(bank.urls, name)
    first, second = bank.relays[first_url], bank.relays[second_url]
    data = await first.cache.get_blob(BlobKind.CHUNK, name)

    async def get_blob_late(*_):
        if not second.cache.has_blob(BlobKind.CHUNK, name):
            raise RefusalError(Reason.RATE_LIMITED, "in progress", 0)
        return data

    first.cache.get_blob, bank.link.is_paused = get_blob_late, True
    await asyncio.wait_for(bank.fetch_chunk(name, [second_url]), 20)
    assert [peer.url for peer in second._rank_peers(name)] == [first_url]


@pytest.mark.parametrize("is_shared", [False, True])
async def test_outage_of_the_whole_bank_is_not_a_relay_failure(bank, is_shared):
    name = bank.names[0]
    first_url, second_url, _ = rank_candidates(bank.urls, name)

    async def report_outage(*_):
        await asyncio.sleep(0.6)
        bank.clients[second_url].replicas.failure_count += is_shared
        raise UnavailableError("no store replica served the request")

    bank.relays[first_url].cache.get_blob = report_outage
    await bank.fetch_chunk(name, [second_url])
    assert len(bank.relays[second_url]._rank_peers(name)) == int(is_shared)


async def test_relay_serves_only_current_trainers_of_its_bank_and_no_updates(bank):
    async def request_blob(member_id, kind):
        context = create_client_context(bank.cluster.consortium.credentials[member_id])
        async with contextlib.aclosing(Transport(context, get_relay_dns_name("alpha"))) as transport:
            try:
                return len(
                    await transport.send_request(
                        bank.urls[0], Request("GET", f"/v1/blobs/{kind}/{bank.names[0]}", max_size=MAX_MESSAGE_SIZE)
                    )
                )
            except RefusalError as error:
                return error.reason

    assert await request_blob("alpha/two", "chunk") == CHUNK_SIZE
    assert await request_blob("alpha/two", "update") is Reason.ROLE_FORBIDDEN
    assert await request_blob("beta/one", "chunk") is Reason.ROLE_FORBIDDEN
    assert await request_blob(OBSERVER_ID, "chunk") is Reason.ROLE_FORBIDDEN
    await revoke_member(bank.cluster, "alpha/two")
    del bank.clients[bank.urls[1]]
    await bank.follow_roster()
    assert await request_blob("alpha/two", "chunk") is Reason.NOT_A_MEMBER


def test_deeply_nested_error_body_is_an_ordinary_failure():
    assert isinstance(_decode_refusal(503, b'{"unknown":' + b"[" * 60_000), UnavailableError)


async def test_uploads_take_turns(bank):
    active_counts = [0]

    async def upload(relay):
        async with relay.reserve_uplink():
            active_counts.append(active_counts[-1] + 1)
            await asyncio.sleep(0.1)
            active_counts.append(active_counts[-1] - 1)

    await asyncio.gather(*map(upload, bank.relays.values()))
    assert active_counts == [0, 1, 0, 1, 0, 1, 0]


@pytest.mark.parametrize(
    ("module", "name", "is_starving"),
    [
        (relay_server, "LEASE_SECONDS", False),
        (relay_module, "MAX_LEASE_WAIT_SECONDS", False),
        (relay_module, "STARVING_LEASE_WAIT_SECONDS", True),
    ],
)
async def test_unreleased_lease_does_not_block(bank, monkeypatch, module, name, is_starving):
    monkeypatch.setattr(relay_server, "LEASE_SECONDS", 600)
    monkeypatch.setattr(relay_module, "MAX_LEASE_WAIT_SECONDS", 600)
    monkeypatch.setattr(module, name, 0.3)
    first, second, _ = bank.relays.values()
    async with asyncio.timeout(60) as timeout, first.reserve_uplink(), second.reserve_uplink(is_starving):
        assert not timeout.expired()


async def test_relay_that_is_always_late_is_skipped(bank, monkeypatch):
    """Each of its answers is within the grace."""
    monkeypatch.setattr(relay_module, "GRACE_SECONDS", 1.5)
    name = (await bank.clients[bank.urls[0]].poll_head()).manifest.genesis_hash
    first_url, second_url, _ = rank_candidates(bank.urls, name)
    first, second = bank.relays[first_url], bank.relays[second_url]
    data = await first.cache.get_blob(BlobKind.CHAIN, name)

    async def get_blob_late(*_):
        await asyncio.sleep(1.4)
        return data

    first.cache.get_blob = get_blob_late
    for _ in range(8):
        assert await second.fetch_blob(BlobKind.CHAIN, name) == data
    assert second.cache.has_blob(BlobKind.CHAIN, name)


async def test_relay_at_the_minimum_rate_is_skipped_during_a_catch_up(bank):
    name = bank.names[0]
    first_url, second_url, _ = rank_candidates(bank.urls, name)
    first, second = bank.relays[first_url], bank.relays[second_url]
    data, start_time = await first.cache.get_blob(BlobKind.CHUNK, name), time.monotonic()

    async def get_blob_slowly(*_):
        if (size := int((time.monotonic() - start_time) * second._get_min_rate())) < len(data):
            raise RefusalError(Reason.RATE_LIMITED, "in progress", size)
        return data

    first.cache.get_blob, second.is_catching_up = get_blob_slowly, True
    second._schedule_probe(0.0)
    await bank.fetch_chunk(name, [second_url])
    assert second._rank_peers(name) == []


async def test_probe_of_a_saturated_link_skips_no_relay(bank, monkeypatch):
    name = bank.names[0]
    first_url, second_url, _ = rank_candidates(bank.urls, name)
    first, second = bank.relays[first_url], bank.relays[second_url]
    data, probe_ended = await first.cache.get_blob(BlobKind.CHUNK, name), asyncio.Event()

    async def stall_download(*_):
        try:
            await asyncio.Event().wait()
        finally:
            probe_ended.set()

    async def get_blob_after_probe(*_):
        if not probe_ended.is_set():
            raise RefusalError(Reason.RATE_LIMITED, "in progress", 0)
        return data

    monkeypatch.setattr(relay_module, "GRACE_SECONDS", 600.0)
    monkeypatch.setattr(relay_module, "_PROBE_RATE_FACTOR", 100.0)
    monkeypatch.setattr(bank.clients[second_url], "get_blob", stall_download)
    first.cache.get_blob, second.is_catching_up = get_blob_after_probe, True
    second._schedule_probe(0.0)
    await asyncio.wait_for(bank.fetch_chunk(name, [second_url]), 60)
    assert [peer.url for peer in second._rank_peers(name)] == [first_url]
