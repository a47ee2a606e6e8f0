"""One storage node mutates each field of each answer to the replicas and the other nodes."""

import asyncio
import contextlib
import itertools
import random
import struct
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tests.support.cluster import AGGREGATOR_ID, wait_until
from tests.support.mutations import ENDLESS, LyingServer, list_mutations
from tests.support.storage import ShardedCluster
from volary.client.failover import Endpoint
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.sliced_updates import assemble_updates
from volary.client.transport import Request
from volary.protocol import storage as messages
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.protocol.update import decode_envelope
from volary.store.shards.interim_answers import MAX_INTERIM_COUNT
from volary.store.shards.inventories import _Follower
from volary.store.shards.rounds import Rounds

pytestmark = pytest.mark.integration

SEED = 46017
SOCKET_BUFFER_BYTES = 32 * 2**20
PATHS = (messages.BUNDLES_PATH, messages.INVENTORY_PATH, messages.READS_PATH, messages.STEPS_PATH)


@pytest.fixture
async def store(tmp_path, monkeypatch):
    """`store.true_bodies` has node 0's longest answer at each path, while version 1 was committed and recomputed."""
    # The lying server cannot record a stream, so the tests assemble streams from single answers.
    monkeypatch.setattr(
        "volary.store.shards.inventories.InventoryQuery", lambda *fields: messages.InventoryQuery(*fields[:-1], False)
    )
    true_bodies = {messages.COPIES_PATH: encode_object(True), messages.OUTPUTS_PATH: encode_object([b"output"])}

    def create_recorder(path):
        def record_body(body):
            true_bodies[path] = max(true_bodies.get(path, b""), body, key=len)
            return body

        return record_body

    with LyingServer() as liar:
        async with ShardedCluster(tmp_path, 4) as cluster:
            liar.url, liar.lies = cluster.storage_specs[0].url, {path: create_recorder(path) for path in PATHS}
            await cluster.check_merged(update_ids := await cluster.submit_updates(cluster.trainer_ids[:3]))
            storage, node_id = cluster.replicas[0].storage, cluster.get_node_id(0)
            await wait_until(lambda: messages.INVENTORY_PATH in true_bodies)
            masks = [(update_ids[0], storage.holdings.full_mask)]
            await storage.calls.read_bundles(node_id, masks)
            true_bodies.setdefault(messages.BUNDLES_PATH, encode_object(True))
            true_bodies.setdefault(
                messages.STEPS_PATH, encode_object(messages.StepProgress(1, ["0" * 64], [b"output"]))
            )
            yield SimpleNamespace(cluster=cluster, liar=liar, storage=storage, masks=masks, true_bodies=true_bodies)
            assert not any(task.done() for task in (*cluster._tasks.values(), *cluster._node_tasks.values()))


def list_streams(true_body, mutations):
    """Return responses with each mutation as an interim answer, with one cut at each part, and with too many."""

    def frame_answer(body):
        return struct.pack("<xI", len(body)) + body

    interim = frame_answer(true_body)
    stream = interim * 2 + true_body
    return [
        *(interim + frame_answer(body) + true_body for body in mutations),
        *(stream[:size] for size in (1, 5, 6, len(interim), len(interim) + 3, 2 * len(interim), len(stream) - 1)),
        interim * (MAX_INTERIM_COUNT + 1) + true_body,
        b"\0\xff\xff\xff\xff" + true_body,
        stream,
    ]


async def test_mutated_slices_or_batch_give_an_aggregator_only_true_updates(store):
    cluster, rng, [(update_id, _)] = store.cluster, random.Random(SEED), store.masks
    expected = {update_id: await wait_until(lambda: store.storage.fetch_envelope(update_id))}
    client, bodies, lie = await cluster.connect(AGGREGATOR_ID), {}, None
    await client.follow_roster((await client.poll_head()).response.roster_hash)

    async def read_slices(url, body):
        if url not in bodies:
            request = Request("POST", messages.SLICES_PATH, body, max_size=MAX_MESSAGE_SIZE)
            bodies[url] = await client._storage_transport.send_request(url, request, 60)
        return lie if lie is not None and url == store.liar.url else bodies[url]

    async def assemble_update():
        endpoints = [Endpoint(spec.url, 0) for spec in cluster.storage_specs]
        return await assemble_updates(endpoints, read_slices, client.verifier, [update_id])

    def check_envelopes(envelopes):
        assert list(map(decode_envelope, envelopes.values())) in ([], [decode_envelope(expected[update_id])])

    assert await assemble_update() == expected
    for lie in list_mutations(bodies[store.liar.url], rng):  # noqa: B007
        check_envelopes(await assemble_update())
    client.timeout = 0
    for body in (encode_object(expected), *list_mutations(encode_object(expected), rng)):
        client._transport.send_request = AsyncMock(return_value=body)
        with contextlib.suppress(IntegrityError):
            check_envelopes(await client.get_update_batch([update_id]))


async def test_mutated_answer_changes_no_result(store):
    cluster, liar, storage, rng = store.cluster, store.liar, store.storage, random.Random(SEED)
    node_id, [(update_id, mask)] = cluster.get_node_id(0), store.masks
    expected_envelope = await wait_until(lambda: storage.fetch_envelope(update_id))

    def create_rounds():
        nodes = cluster.replicas[0].sharded_step._describe_nodes([update_id])
        return Rounds(nodes, storage.calls, lambda *_: asyncio.sleep(0))

    async def check_inventory():
        with contextlib.suppress(UnavailableError):
            await storage.inventories._poll_node(node_id, _Follower())
        encode_object(cluster.replicas[0].status_reporter.get_status())

    async def check_read():
        with contextlib.suppress(UnavailableError):
            await storage.calls.read_bundles(node_id, store.masks)
        assert await wait_until(lambda: storage.fetch_envelope(update_id)) == expected_envelope

    async def check_step_call():
        """The worker's second call ends it. One node's votes decide no slice."""

        def answer_once(_):
            rounds._failed_ids = {node_id}
            return lie

        rounds = create_rounds()
        rounds._inputs, rounds._input_hashes = [b"input"], [compute_hash(b"input")]
        rounds._failed_ids, lie = set(), liar.lies[messages.STEPS_PATH]
        liar.lies[messages.STEPS_PATH] = lie if lie is ENDLESS else answer_once
        await rounds._run_worker(node_id, storage.get_usual_mask(node_id) or mask)
        assert not any(map(rounds._find_agreed_hash, range(mask.bit_count())))

    async def check_outputs():
        rounds = create_rounds()
        await rounds._fetch_outputs(node_id, [compute_hash(b"output")])
        assert all(compute_hash(output) == name for name, output in rounds._outputs.items())

    checks = {
        messages.READS_PATH: check_read,
        messages.STEPS_PATH: check_step_call,
        messages.OUTPUTS_PATH: check_outputs,
        messages.INVENTORY_PATH: check_inventory,
    }
    lies = {path: list_mutations(body, rng) for path, body in sorted(store.true_bodies.items())}
    lies[messages.INVENTORY_PATH] += list_streams(
        store.true_bodies[messages.INVENTORY_PATH], lies[messages.INVENTORY_PATH]
    )
    for path, check_result in checks.items():
        for lie in (ENDLESS, *lies[path], store.true_bodies[path]):
            liar.lies = {path: lie}
            await check_result()
    cycles = {path: itertools.cycle(bodies) for path, bodies in lies.items()}
    liar.lies = {path: lambda _, bodies=bodies: next(bodies) for path, bodies in cycles.items()}
    await cluster.check_merged(await cluster.submit_updates(cluster.trainer_ids[:3]))
    assert liar.max_streamed_size < messages.MAX_STEP_BYTES + SOCKET_BUFFER_BYTES
