"""One replica of three changes its answers to a client that prefers it. The client must still get the true result."""

import asyncio
import json
import random
import zlib
from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.cluster import AGGREGATOR_ID, Cluster, wait_until
from tests.support.trainers import SINGLE_UPDATE, roll_back
from volary.aggregator.reports import VersionResult, publish_results
from volary.client.download import LocalModel, download_version, fetch_genesis
from volary.client.responses import MAX_MESSAGE_SIZE, decode_json
from volary.client.transport import Request
from volary.identity.roster import compute_roster_hash
from volary.identity.signatures import Signer
from volary.operations.administration import change_roster
from volary.operations.audit import AuditScope, audit_store
from volary.operations.chain_checker import FindingCode
from volary.operations.durability import find_durability_problems
from volary.operations.following import fetch_is_undone
from volary.operations.status import confirm_status, fetch_mismatches
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.evaluation import AlarmKind, EvaluationReceipt
from volary.protocol.messages import RollbackRequest, Status
from volary.protocol.roster import Roster, Signature, Signed
from volary.store.config import RetentionConfig

pytestmark = pytest.mark.integration

MISSING, NESTED = object(), "NESTED"
FALSE_VALUES = (MISSING, NESTED, None, -1, 0, 2**62, "", "0" * 64, [], [[0, 2**40]], {})


@pytest.fixture
async def cluster(tmp_path):
    retention = RetentionConfig(snapshot_interval=2)
    async with Cluster(tmp_path, replica_count=3, parameters=SINGLE_UPDATE, retention=retention) as cluster:
        await cluster.commit_versions(3)
        yield cluster


def prefer_first_replica(cluster, client):
    client.replicas.replace_urls(())
    client.replicas.replace_urls(cluster.urls)
    for endpoint in client.replicas.rank_endpoints():
        endpoint.rank = cluster.urls.index(endpoint.url) / 10


async def connect_through_liar(cluster, member_id, answer_request, honest_index=1):
    """`answer_request(request, forward)` answers for the first replica. `forward(request)` returns a true answer."""
    client = await cluster.connect(member_id)
    send_request = client._transport.send_request

    async def send_or_lie(url, request, stall_timeout):
        if url != cluster.urls[0]:
            return await send_request(url, request, stall_timeout)
        return await answer_request(request, lambda item: send_request(cluster.urls[honest_index], item, stall_timeout))

    client._transport.send_request = send_or_lie
    prefer_first_replica(cluster, client)
    return client


def edit_json(body, /, **fields):
    return json.dumps(json.loads(body) | fields).encode()


def mutate_field(body, rng):
    """Replace or delete one field at any depth. A body that is no JSON object gets one false byte."""
    if not body.startswith(b"{"):
        index = rng.randrange(len(body) + 1)
        return body[:index] + b"\xff" + body[index + 1 :]
    document = parent = json.loads(body)
    while isinstance(parent[key := rng.choice(sorted(parent))], dict) and parent[key] and rng.random() < 0.7:
        parent = parent[key]
    parent[key] = rng.choice(FALSE_VALUES)
    if parent[key] is MISSING:
        del parent[key]
    return json.dumps(document).replace(f'"{NESTED}"', "[" * 10**5 + "]" * 10**5).encode()


async def test_client_gets_true_results_although_each_answer_has_a_false_field(cluster):
    rng, honest = random.Random(0), await cluster.connect(cluster.admin_id, 1)

    async def mutate_answer(request, forward):
        if rng.random() < 0.2:
            raise RefusalError(rng.choice([reason for reason in Reason if reason is not Reason.RATE_LIMITED]), "")
        return mutate_field(await forward(request), rng)

    async def download_model(client):
        manifest, _, values = await download_version(client, 3)
        return manifest, values.tobytes()

    async def read_reports(client):
        return (await client.get_verification_reports()).reports

    async def read_state(client):
        return replace(await client.get_state(), nonce="")

    client = await connect_through_liar(cluster, cluster.admin_id, mutate_answer)
    for read in (download_model, read_reports, read_state, lambda client: client.get_roster()):
        expected = await read(honest)
        for _ in range(40):
            prefer_first_replica(cluster, client)
            assert await read(client) == expected


@pytest.mark.parametrize("is_rollback_lost", [False, True])
async def test_snapshot_of_an_undone_version_is_refused(cluster, is_rollback_lost):
    honest = await cluster.connect(cluster.admin_id, 1)
    await wait_until(lambda: all(2 in replica.snapshots.by_version for replica in cluster.replicas.values()))
    undone = await honest._call(Request("GET", "/v1/snapshots/2?needs_quorum=true", max_size=MAX_MESSAGE_SIZE))
    rollback_version = await roll_back(cluster, 1)
    await cluster.commit_versions()
    paths = []

    async def serve_undone_snapshot(request, forward):
        paths.append(path := request.path.partition("?")[0])
        if path == "/v1/head":
            lost_versions = [[rollback_version] * 2] * is_rollback_lost
            return edit_json(await forward(request), lost_versions=lost_versions, oldest_version=1)
        return undone if path.startswith("/v1/snapshots/") else await forward(request)

    client = await connect_through_liar(cluster, cluster.admin_id, serve_undone_snapshot)
    np.testing.assert_array_equal((await download_version(client))[2], (await download_version(honest))[2])
    assert f"/v1/snapshots/{rollback_version + 1}" in paths


@pytest.mark.parametrize("fault", ["changed field", "skipped numbers"])
async def test_false_page_of_manifests_is_fetched_from_another_replica(cluster, fault):
    await roll_back(cluster, 1)
    honest = await cluster.connect(cluster.admin_id, 1)
    head = await honest.poll_head()

    async def change_page(request, forward):
        body = await forward(request)
        if not request.path.startswith("/v1/manifests"):
            return body
        *page, last = decode_object(zlib.decompress(body), list[bytes])
        changed = encode_object(replace(decode_object(last, Manifest), delta_size=1))
        forged = [*page, changed] if fault == "changed field" else [encode_object(replace(head.manifest, version=9))]
        return zlib.compress(encode_object(forged))

    client = await connect_through_liar(cluster, cluster.admin_id, change_page)
    _, _, values = await download_version(client, 3, earlier=LocalModel(await fetch_genesis(honest)))
    np.testing.assert_array_equal(values, (await download_version(honest, 3))[2])


async def test_false_prefix_of_a_blob_does_not_fail_the_other_replicas(cluster):
    async def send_false_prefix(request, forward):
        request.received[:] = bytes(20)
        raise UnavailableError("the connection was lost")

    client = await connect_through_liar(cluster, cluster.admin_id, send_false_prefix)
    client.timeout, name = 0, cluster.replicas[1].membership.hash
    client.replicas.replace_urls(cluster.urls[:2])
    assert compute_hash(await client.get_blob(BlobKind.CHAIN, name)) == name


async def test_admin_signs_no_child_of_an_old_roster(cluster):
    honest, signer = (
        await cluster.connect(cluster.admin_id, 1),
        Signer(cluster.consortium.credentials[cluster.admin_id]),
    )
    _, old = await honest.get_roster()
    await change_roster(honest, signer, lambda roster: roster)
    _, current = await honest.get_roster()
    parents = []

    async def present_old_roster(request, forward):
        if request.method == "PUT":
            parents.append(decode_object(msgspec.json.decode(request.body, type=Signed).body, Roster).parent)
        return msgspec.json.encode(old) if request.path == "/v1/roster" and not request.body else await forward(request)

    client = await connect_through_liar(cluster, cluster.admin_id, present_old_roster)
    client.timeout = 5
    await change_roster(client, signer, lambda roster: roster)
    assert set(parents) == {compute_roster_hash(current)}


@pytest.mark.parametrize("fault", ["omits the report", "declares it lost", "drops the report"])
async def test_replica_cannot_hide_an_alarm(cluster, fault):
    async def hide_alarm(request, forward):
        if request.method == "PUT" and fault == "drops the report":
            return b""
        body = await forward(request)
        if request.path.startswith("/v1/verifications") and request.method == "GET":
            return edit_json(body, **({"reports": {}} if fault == "omits the report" else {"lost_versions": [[1, 3]]}))
        if request.path.startswith("/v1/status"):
            return edit_json(body, mismatched_versions={})
        return edit_json(body, lost_versions=[[1, 3]]) if request.path.startswith("/v1/head") else body

    aggregator = await connect_through_liar(cluster, AGGREGATOR_ID, hide_alarm)
    result = VersionResult((await aggregator.poll_head()).head.hash, is_equal=False)
    await publish_results(aggregator, Signer(cluster.consortium.credentials[AGGREGATOR_ID]), {3: result})
    client = await connect_through_liar(cluster, cluster.admin_id, hide_alarm)
    assert FindingCode.REPORTED_MISMATCH in [item.code for item in (await audit_store(client, AuditScope())).findings]
    prefer_first_replica(cluster, client)
    status = await confirm_status(client, await client.get_status())
    assert status.mismatched_versions == await fetch_mismatches(client) == {AGGREGATOR_ID: ((3, 3),)}


@pytest.mark.parametrize("method_name", ["get_state", "get_verification_reports"])
async def test_status_shows_an_alarm_although_its_certificate_is_delayed(cluster, monkeypatch, method_name):
    monkeypatch.setattr("volary.operations.status._OTHER_STATUS_TIMEOUT_SECONDS", 60)
    aggregator = await cluster.connect(AGGREGATOR_ID)
    result = VersionResult((await aggregator.poll_head()).head.hash, is_equal=False)
    await publish_results(aggregator, Signer(cluster.consortium.credentials[AGGREGATOR_ID]), {3: result})
    client = await cluster.connect(cluster.admin_id)
    monkeypatch.setattr(client, method_name, AsyncMock(side_effect=TimeoutError))
    status = await confirm_status(client, replace(await client.get_status(), mismatched_versions={}))
    assert status.mismatched_versions == {AGGREGATOR_ID: ((3, 3),)}


async def receive_false_receipt(cluster, receipt):
    async def answer_report(request, forward):
        return msgspec.json.encode(receipt) if request.path == "/v1/evaluation" else await forward(request)

    client = await connect_through_liar(cluster, cluster.trainer_ids[0], answer_report)
    return await client.send_evaluation_report(Signed(b"", b"", b""))


async def test_false_alarm_in_a_receipt_is_not_returned(cluster):
    receipt = await receive_false_receipt(cluster, EvaluationReceipt(2, (AlarmKind.BACKDOOR,), 0))
    assert (receipt.alarms, receipt.best_version) == ((), None)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a receipt without an alarm has no certificate")
async def test_false_best_version_in_a_receipt_is_not_returned(cluster):
    assert (await receive_false_receipt(cluster, EvaluationReceipt(2, (), 0))).best_version is None


async def connect_to_false_status(cluster, monkeypatch, **fields):
    reporter, client = cluster.replicas[0].status_reporter, await cluster.connect(cluster.admin_id)
    get_status = type(reporter).get_status

    def get_false_status(own, *arguments):
        return replace(get_status(own, *arguments), **(fields if own is reporter else {}))

    monkeypatch.setattr(type(reporter), "get_status", get_false_status)
    prefer_first_replica(cluster, client)
    await wait_until(lambda: all(item.status_reporter.get_status().is_current for item in cluster.replicas.values()))
    return client


async def test_one_replica_cannot_invent_missing_copies_for_an_audit(cluster, monkeypatch):
    monkeypatch.setattr("volary.operations.durability._STATUS_TIMEOUT_SECONDS", 60)
    client = await connect_to_false_status(cluster, monkeypatch, unrecoverable_versions=((1, 2),))
    assert "unrecoverable" not in [problem.code for problem in await find_durability_problems(client)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no quorum signs the counts")
async def test_false_count_in_a_status_is_not_returned(cluster, monkeypatch):
    client = await connect_to_false_status(cluster, monkeypatch, trainer_count=99)
    status = decode_json(await client._read_path(cluster.urls[0], "/v1/status"), Status)
    assert (await confirm_status(client, status)).trainer_count == len(cluster.trainer_ids)


async def test_false_list_of_updates_is_not_returned(cluster):
    async def omit_updates(request, forward):
        body = await forward(request)
        return edit_json(body, merged_ids=[]) if request.path.endswith("/updates") else body

    client = await connect_through_liar(cluster, cluster.trainer_ids[1], omit_updates, honest_index=0)
    assert len((await client.get_version_updates(1)).merged_ids) == 1


async def test_follow_finds_a_rollback_that_one_replica_omits(cluster):
    async def omit_rollbacks(request, forward):
        body = await forward(request)
        if request.path.startswith("/v1/manifests?first=3&last=5"):
            page = decode_object(zlib.decompress(body), list[bytes])
            for index in (1, 2):
                manifest = decode_object(page[index], Manifest)
                seal = replace(manifest.seal, rollback=msgspec.UNSET)
                page[index] = encode_object(replace(manifest, seal=seal, parent=compute_hash(page[index - 1])))
            return zlib.compress(encode_object(page))
        return body

    assert await roll_back(cluster, 1) == 4
    await cluster.commit_versions()
    assert await roll_back(cluster, 5) == 6
    assert await fetch_is_undone(await connect_through_liar(cluster, cluster.admin_id, omit_rollbacks), 2, 6)


async def test_false_number_of_a_rollback_is_not_returned(cluster, monkeypatch):
    async def answer_rollback(request, forward):
        return b"1000" if request.path == "/v1/rollbacks" else await forward(request)

    client = await connect_through_liar(cluster, cluster.admin_id, answer_rollback)
    assert await client.request_rollback(RollbackRequest(1, 3)) == 4
    for replica in cluster.replicas.values():
        monkeypatch.setattr(replica.archive, "build_model", AsyncMock(side_effect=UnavailableError("no model")))
    prefer_first_replica(cluster, client)
    client.timeout = 0
    with pytest.raises(UnavailableError):
        await client.request_rollback(RollbackRequest(2, 3))


@pytest.mark.parametrize("is_refusal", [False, True])
async def test_replica_with_two_urls_does_not_confirm_its_own_answer(cluster, is_refusal):
    client = await cluster.connect(cluster.admin_id)
    urls = [cluster.urls[0], cluster.urls[0].replace("127.0.0.1", "localhost"), *cluster.urls[1:]]
    client.replicas.replace_urls(urls)
    for endpoint in client.replicas.rank_endpoints():
        endpoint.rank = urls.index(endpoint.url) / 10
    answered_urls = set()

    async def attempt(url, _):
        await client._read_path(url, "/v1/head")
        answered_urls.add(url)
        if url in urls[:2] and is_refusal:
            raise RefusalError(Reason.BAD_REQUEST, "")
        return url not in urls[:2]

    assert await (client.replicas.call_any if is_refusal else client.replicas.call_confirmed)(attempt, 30)
    assert answered_urls > set(urls[:2])


async def test_status_does_not_show_a_stopped_replica_as_ready(cluster, monkeypatch):
    monkeypatch.setattr("volary.operations.status._OTHER_STATUS_TIMEOUT_SECONDS", 60)

    async def report_all_ready(request, forward):
        body = await forward(request)
        if request.path != "/v1/status":
            return body
        return edit_json(body, replicas=[item | {"state": "ready"} for item in json.loads(body)["replicas"]])

    await cluster.stop_replica(2)
    stopped_id, client = cluster.replica_ids[2], await connect_through_liar(cluster, cluster.admin_id, report_all_ready)
    await wait_until(lambda: cluster.replicas[1].peers.get_health(stopped_id).state == "unreachable")
    await asyncio.wait_for(client.get_state(), 60)
    status = await confirm_status(client, await client.get_status())
    assert {item.member_id: item.state for item in status.replicas}[stopped_id] == "unreachable"


async def test_replica_cannot_hide_a_roster_change_from_a_polling_client(cluster, monkeypatch):
    client = await cluster.connect(cluster.trainer_ids[0], 0)
    await client.follow_roster(old_hash := (await client.poll_head()).response.roster_hash)
    admin = await cluster.connect(cluster.admin_id)
    await change_roster(admin, Signer(cluster.consortium.credentials[cluster.admin_id]), lambda roster: roster)
    monkeypatch.setattr("volary.client.store_client.ROSTER_PROOF_SECONDS", 0)
    await client.follow_roster(old_hash)
    assert client.roster.number == 1


async def test_padding_of_a_certificate_is_not_saved(cluster):
    def pad_certificate(signed):
        return signed | {"cosignatures": [["A" * 2**17, ""], *signed["cosignatures"]]}

    async def pad_answer(request, forward):
        body = await forward(request)
        if request.path.startswith("/v1/head"):
            return edit_json(body, head=pad_certificate(json.loads(body)["head"]))
        return edit_json(body, **pad_certificate(json.loads(body))) if request.method == "PUT" else body

    client = await connect_through_liar(cluster, trainer := cluster.trainer_ids[1], pad_answer)
    await client.poll_head()
    await client.submit_update(*cluster.create_update(trainer, 1, 3))
    assert [len(signed.cosignatures) for signed in (client.witness.head, client.witness.acknowledgement)] == [1, 1]


@pytest.mark.parametrize("part", ["cosignatures", "manifest"])
async def test_client_starts_with_an_oversized_witness(cluster, part):
    await (reader := await cluster.connect(cluster.admin_id)).poll_head()
    head = reader.witness.head
    padded = replace(head, cosignatures=(*head.cosignatures, Signature(bytes(2**17), b"")))
    witness = replace(reader.witness, **({"manifest": bytes(2**17)} if part == "manifest" else {"head": padded}))
    assert (await (await cluster.connect(cluster.admin_id, witness=witness)).poll_head()).head.version == 3
