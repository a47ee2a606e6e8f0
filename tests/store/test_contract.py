"""The store's contract, on the embedded back end and on three etcd replicas."""

import asyncio

import msgspec
import numpy as np
import pytest
import pytest_asyncio

from tests.support.cluster import Cluster
from volary.codec.layout import Layout
from volary.codec.sparse import encode_update
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.messages import UpdateState
from volary.protocol.roster import Parameters
from volary.protocol.update import compute_update_id

pytestmark = pytest.mark.integration

MAX_STALENESS = 2


@pytest_asyncio.fixture(params=[1, 3], ids=["sqlite", "etcd"])
async def cluster(request, tmp_path):
    parameters = Parameters(buffer_size=3, max_byzantine_count=0, max_staleness=MAX_STALENESS, rule="mean")
    async with Cluster(tmp_path, replica_count=request.param, parameters=parameters) as cluster:
        yield cluster


async def get_refusal(coroutine):
    with pytest.raises(RefusalError) as caught:
        await coroutine
    return caught.value


async def test_update_is_merged_once_and_retries_are_idempotent(cluster):
    trainer = cluster.trainer_ids[3]
    clients = [await cluster.connect(trainer, index) for index in range(len(cluster.urls))]
    header, payload = cluster.create_update(trainer)
    update_id = compute_update_id(header)
    assert (await clients[0].get_outcome(update_id)).state is UpdateState.UNKNOWN
    acknowledgements = await asyncio.gather(*(client.submit_update(header, payload) for client in clients))
    assert {acknowledgement.update_id for acknowledgement in acknowledgements} == {update_id}
    assert (await clients[-1].get_outcome(update_id)).state is UpdateState.PENDING
    second = await get_refusal(clients[-1].submit_update(*cluster.create_update(trainer, 2)))
    assert second.reason is Reason.UPDATE_PENDING

    for other in cluster.trainer_ids[:2]:
        await (await cluster.connect(other)).submit_update(*cluster.create_update(other))
    await clients[0].poll_head(0, timeout=30)
    head = await cluster.commit_versions(MAX_STALENESS + 2)
    assert (await clients[-1].submit_update(header, payload)).update_id == update_id, "a late retry is not stale"
    outcome = await clients[0].get_outcome(update_id)
    assert (outcome.state, outcome.version) == (UpdateState.MERGED, 1)

    manifests = await clients[0].get_manifests(0, head.head.version)
    assert [decode_object(data, Manifest).parent for data in manifests] == [None, *map(compute_hash, manifests[:-1])]
    admin, merged_ids = await cluster.connect(cluster.admin_id), []
    for data in manifests:
        record = await admin.get_blob(BlobKind.CHAIN, decode_object(data, Manifest).record_hash)
        merged_ids += [update.update_id for update in decode_object(record, VersionRecord).merged]
    assert update_id in merged_ids
    assert len(merged_ids) == len(set(merged_ids)) == 3 * head.head.version


async def test_refusals_have_reason_codes_and_change_nothing(cluster):
    version = (await cluster.commit_versions(MAX_STALENESS + 1)).head.version
    trainer = cluster.trainer_ids[3]
    client = await cluster.connect(trainer)
    header, payload = cluster.create_update(trainer, 1, version)
    foreign_payload = encode_update(Layout((("other", (328,)),)), np.ones(328, np.float32))

    def replace_payload(data):
        return msgspec.structs.replace(header, payload_hash=compute_hash(data)), data

    cases = [
        (cluster.create_update(trainer, 1, version + 1), Reason.FUTURE_BASE),
        (cluster.create_update(trainer, 1, version - MAX_STALENESS - 1), Reason.TOO_STALE),
        (cluster.create_update(trainer, 2, version), Reason.SEQUENCE_MISMATCH),
        (cluster.create_update(cluster.trainer_ids[0], 1, version), Reason.ID_MISMATCH),
        ((header, payload[:-1] + bytes([payload[-1] ^ 1])), Reason.ID_MISMATCH),
        (replace_payload(payload[:-3]), Reason.PAYLOAD_MALFORMED),
        (replace_payload(bytes(2**20)), Reason.PAYLOAD_TOO_LARGE),
        (replace_payload(foreign_payload), Reason.LAYOUT_MISMATCH),
    ]
    for update, reason in cases:
        assert (await get_refusal(client.submit_update(*update))).reason is reason
    assert (await client.get_status()).pending_count == 0
    await client.submit_update(*cluster.create_update(trainer, 1, version - MAX_STALENESS))


async def test_restart_of_every_replica_keeps_pending_updates(cluster):
    head = await cluster.commit_versions()
    trainer = cluster.trainer_ids[3]
    client = await cluster.connect(trainer)
    acknowledgement = await client.submit_update(*cluster.create_update(trainer, 1, 1))
    indices = list(cluster.replicas)
    await asyncio.gather(*map(cluster.stop_replica, indices))
    await cluster.start_replicas(*indices)
    assert (await client.poll_head(-1)).head == head.head
    for other in cluster.trainer_ids[:2]:
        await (await cluster.connect(other)).submit_update(*cluster.create_update(other, 2, 1))
    await client.poll_head(1, timeout=30)
    assert (await client.get_outcome(acknowledgement.update_id)).version == 2
