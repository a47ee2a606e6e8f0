"""What one member can make a storage node hold, and one storage node a replica."""

import asyncio
import contextlib
import gc
import weakref
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.storage.test_requests import sign_update
from tests.support.cluster import wait_until
from tests.support.slices import SLICED_LAYOUT
from tests.support.storage import ShardedCluster
from volary.concurrency import cancel_tasks
from volary.identity.signatures import Signer
from volary.protocol import storage as messages
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.messages import Refusal
from volary.protocol.roster import Signature
from volary.protocol.storage import Registration, RegistrationResult
from volary.protocol.update import UpdateHeader, UpdateStatement, compute_update_id
from volary.storage import admission, node, submission
from volary.storage.admission import UploadPacer
from volary.storage.node import MAX_SERVER_ROSTER_AGE_SECONDS
from volary.storage.submission import StorageSubmissions
from volary.store.server import heap
from volary.store.shards import inventories
from volary.store.shards.bundles import create_bundle

SIZE = 1_000_000


class BodyNeededError(Exception):
    pass


@contextlib.asynccontextmanager
async def open_submissions(pacer, result):
    """Yield a function that asks for admission, and returns the refusal's reason or None."""

    async def register_updates(registrations, _):
        return [result] * len(registrations)

    async def require_body():
        raise BodyNeededError

    async def request_admission(nonce="", waited_seconds=0):
        header = UpdateHeader("bank/trainer", 1, 0, "0" * 64, nonce)
        registration = Registration(header, None, SIZE, False)
        with pytest.raises((RefusalError, BodyNeededError)) as error:
            await submissions.submit_update(compute_update_id(header), registration, require_body, waited_seconds)
        return getattr(error.value, "reason", None)

    submissions = StorageSubmissions(SLICED_LAYOUT, SimpleNamespace(register_updates=register_updates), None, pacer)
    async with contextlib.aclosing(SimpleNamespace(aclose=submissions.close)):
        yield request_admission


async def test_a_refused_update_uses_no_share_of_the_rate():
    result = RegistrationResult(refusal=Refusal(Reason.SEQUENCE_MISMATCH, ""))
    async with open_submissions(UploadPacer(SIZE / 1000, lambda: 0.0), result) as request_admission:
        assert [await request_admission() for _ in range(3)] == [Reason.SEQUENCE_MISMATCH] * 3


async def test_unused_admissions_of_one_trainer_share_one_reservation(monkeypatch):
    monkeypatch.setattr(submission, "ADMISSION_SECONDS", 3600.0)
    async with open_submissions(UploadPacer(SIZE / 1000, lambda: 0.0), RegistrationResult()) as request_admission:
        assert [await request_admission(f"{index:032x}") for index in range(3)] == [None] * 3


async def test_a_trainer_has_one_position_in_the_queue_and_cannot_backdate_it(monkeypatch):
    monkeypatch.setattr(admission, "ADMISSION_HOLD_SECONDS", 3600.0)
    pacer, result = UploadPacer(1e12), RegistrationResult(refusal=Refusal(Reason.TOO_STALE, ""))
    wait_for_admission, waits = pacer.wait_for_admission, []
    pacer.wait_for_admission = lambda size, seconds: waits.append(seconds) or wait_for_admission(size, seconds)
    async with open_submissions(pacer, result) as request_admission:
        await request_admission()
        pacer.scattering_bytes = float("inf")
        task = asyncio.create_task(request_admission(waited_seconds=10**6))
        await wait_until(lambda: len(waits) == 2)
        assert waits[1] < 3600
        assert await request_admission() is Reason.RATE_LIMITED
        await cancel_tasks([task])


@pytest.mark.integration
async def test_an_inventory_arrives_in_pages_and_a_partial_one_proves_no_absence(tmp_path, monkeypatch):
    monkeypatch.setattr(inventories, "PAGE_SIZE", 1)
    monkeypatch.setattr(inventories, "_MAX_ENTRY_BYTES", 1000)
    poll_node, states = inventories.Inventories._poll_node, []

    async def record_poll(self, node_id, follower):
        await poll_node(self, node_id, follower)
        states.append((follower.entry_count, node_id in self.select_incomplete_nodes()))

    async with ShardedCluster(tmp_path, 3) as cluster:
        update_ids = await cluster.submit_updates(cluster.trainer_ids[:2])
        await cluster.stop_replica(0)
        monkeypatch.setattr(inventories.Inventories, "_poll_node", record_poll)
        await cluster.start_replicas(0)
        await wait_until(lambda: all(map(cluster.replicas[0].storage.holdings.is_durable, update_ids)))
        assert states[0] == max(states) == (1, True)
        assert not cluster.replicas[0].storage.inventories.select_incomplete_nodes()


@pytest.mark.integration
async def test_a_node_with_an_oversized_inventory_counts_as_unreachable(tmp_path):
    masks = {compute_hash(b"%d" % index): 1 for index in range(3 * inventories.PAGE_SIZE)}
    async with ShardedCluster(tmp_path, 4) as cluster:
        cluster.nodes[0].log.list_page = lambda cursor, _: (masks, cursor)
        storage = cluster.replicas[0].storage
        await wait_until(lambda: cluster.get_node_id(0) not in storage.reachable_ids)
        assert not storage.holdings.change_times


@pytest.mark.integration
async def test_a_node_refuses_large_requests_and_ends_slow_ones(tmp_path, monkeypatch):
    async with ShardedCluster(tmp_path, 2) as cluster:
        calls, node_id = cluster.nodes[0].calls, cluster.get_node_id(1)
        with pytest.raises(UnavailableError):
            await calls.call_node(node_id, messages.BUNDLES_PATH, bytes(calls.max_push_size), bool)
        limits, reads = cluster.nodes[1].api._limits, []

        async def hang_read(masks):
            reads.append(masks)
            await asyncio.Event().wait()

        cluster.nodes[1].log.read_bundles = hang_read
        monkeypatch.setattr(limits, "max_bytes_per_caller", 2**21 - 1)
        task = asyncio.create_task(calls.read_bundles(node_id, []))
        await wait_until(lambda: reads)
        with pytest.raises(UnavailableError, match="in transit"):
            await calls.read_bundles(node_id, [])
        limits._sizes.clear()
        monkeypatch.setattr(limits, "timeout", 0.1)
        with pytest.raises(UnavailableError):
            await calls.read_bundles(node_id, [])
        assert (len(reads), limits._sizes[cluster.get_node_id(0)]) == (2, 0)
        await cancel_tasks([task])


@pytest.mark.integration
async def test_a_node_with_an_old_roster_serves_no_slices(tmp_path):
    async with ShardedCluster(tmp_path, 2) as cluster:
        header, payload = cluster.create_sliced_update(cluster.trainer_ids[0])
        bundle = create_bundle(cluster.layout, header, sign_update(cluster, header), payload)
        calls, node_id, follower = cluster.nodes[0].calls, cluster.get_node_id(1), cluster.nodes[1].follower
        assert await calls.push_bundle(node_id, bundle)

        async def fail_poll(*_):
            follower._poll_time -= node.MAX_SERVER_ROSTER_AGE_SECONDS
            raise UnavailableError("no route")

        follower.client.poll_head = fail_poll
        await wait_until(lambda: not follower.is_ready)
        with pytest.raises(UnavailableError, match="no contact with a quorum"):
            await calls.read_bundles(node_id, [(compute_update_id(header), 1)])


@pytest.mark.integration
async def test_a_node_serves_slices_until_its_roster_is_30_seconds_old(tmp_path, monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr("volary.storage.follower.time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(node, "MAX_SERVER_ROSTER_AGE_SECONDS", MAX_SERVER_ROSTER_AGE_SECONDS)
    async with ShardedCluster(tmp_path, 2) as cluster:
        calls, node_id, is_cut_off = cluster.nodes[0].calls, cluster.get_node_id(1), asyncio.Event()

        async def fail_poll(*_):
            is_cut_off.set()
            raise UnavailableError("no route")

        cluster.nodes[1].follower.client.poll_head = fail_poll
        await is_cut_off.wait()
        clock.now = 29.9
        assert await calls.read_bundles(node_id, []) == []
        clock.now = 30.0
        with pytest.raises(UnavailableError, match="no contact with a quorum"):
            await calls.read_bundles(node_id, [])


@pytest.mark.integration
async def test_a_trainer_has_one_refused_small_update_stored_per_acknowledged_one(tmp_path, monkeypatch):
    monkeypatch.setattr(submission, "_UPLOAD_HOLD_SECONDS", 3600.0)
    async with ShardedCluster(tmp_path, 3) as cluster:
        submissions, log, trainer = cluster.gateways[0].submissions, cluster.nodes[0].log, cluster.trainer_ids[0]
        client, registrations = cluster.gateways[0].follower.client, []
        register_updates = client.register_updates
        client.register_updates = lambda batch, index: registrations.extend(batch) or register_updates(batch, index)

        async def submit_update(sequence, nonce=""):
            """Return whether it was acknowledged, and whether the node wrote it."""
            header, payload = cluster.create_sliced_update(trainer, sequence)
            header, cursor, acknowledgement = replace(header, nonce=nonce), log.cursor, None
            update_id = compute_update_id(header)
            signed = Signer(cluster.consortium.credentials[trainer]).sign(UpdateStatement(update_id))
            registration = Registration(header, Signature(signed.certificate, signed.signature), len(payload), False)
            with contextlib.suppress(RefusalError):
                acknowledgement = await submissions.submit_update(
                    update_id, registration, lambda: asyncio.sleep(0, payload), has_small_body=True
                )
            return acknowledgement is not None, log.cursor > cursor

        assert await submit_update(1) == (True, True)
        assert all(registration.is_stored for registration in registrations)
        assert await submit_update(2) == (False, True)  # The first is still pending.
        assert await submit_update(1) == (True, False)
        assert await submit_update(2, "1" * 32) == (False, False)


@pytest.mark.integration
async def test_a_node_frees_reference_cycles_without_the_automatic_collector(tmp_path, monkeypatch):
    monkeypatch.setattr(heap, "TRIM_INTERVAL", 2.0)
    async with ShardedCluster(tmp_path, 1) as cluster:
        cluster.callback(gc.enable)
        gc.disable()
        connection = asyncio.Event()
        connection.cycle, reference = connection, weakref.ref(connection)
        del connection
        await wait_until(lambda: reference() is None)
