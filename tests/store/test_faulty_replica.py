"""One replica of three lies to its clients and peers. Each test first connects a client to that replica only."""

import asyncio
import contextlib
import dataclasses

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.cluster import Cluster, wait_until
from tests.support.faulty_replica import FaultyReplica
from tests.support.trainers import sign_as_admin
from volary.client import store_client
from volary.client.download import download_version
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.transport import Request, StallError, Transport
from volary.codec.snapshot import describe_snapshot
from volary.identity.certificates import REPLICA_DNS_NAME
from volary.identity.quorum import verify_model_certificate
from volary.identity.roster import compute_roster_hash
from volary.identity.signatures import Signer, Verifier
from volary.identity.tls import create_client_context
from volary.protocol.admin_changes import PinList, RollbackApproval
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import MergedUpdate, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import IntegrityError, RefusalError, UnavailableError
from volary.protocol.evaluation import EvaluationStatus, VersionQuality
from volary.protocol.messages import Acknowledgement, HeadStatement, Outcome, RollbackRequest, UpdateState, Witness
from volary.protocol.outcome_tree import OutcomeTree
from volary.protocol.statements import ModelStatement, OutcomeStatement, StateStatement
from volary.protocol.update import compute_update_id
from volary.store.blobs.directory import Blob
from volary.store.quorum.verdicts import STATEMENTS_PATH, Answers, Verdict

pytestmark = pytest.mark.integration

TOO_FEW_SIGNATURES = "valid signatures of 1 of the roster's 3 replicas"


@pytest.fixture
async def cluster(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        cluster.head = await cluster.commit_versions()
        await wait_until(lambda: all(item.publisher.publication.head.version for item in cluster.replicas.values()))
        yield cluster


@pytest.fixture
def adversary(cluster, monkeypatch):
    return FaultyReplica(cluster.replicas[0], monkeypatch)


def return_value(value):
    return lambda *_: asyncio.sleep(0, value)


async def connect_to_adversary(cluster, member_id):
    return await cluster.connect(member_id, 0, timeout=0)


async def connect_to_adversary_first(cluster, member_id):
    client = await cluster.connect(member_id)
    for endpoint in client.replicas.rank_endpoints():
        endpoint.rank = cluster.urls.index(endpoint.url)
    return client


def assert_refused(adversary, statement_type):
    assert any(isinstance(statement, statement_type) for statement in adversary.refusals)


@pytest.mark.parametrize("fault", ["later version", "other manifest", "rollback", "later epoch"])
async def test_forged_head_is_not_accepted(cluster, adversary, fault):
    true = adversary.replica.publisher.publication
    manifest = replace(cluster.head.manifest, delta_hash="0" * 64, version=2 if fault == "later version" else 1)
    data = encode_object(manifest) if fault in ("later version", "other manifest") else true.manifest
    fields = {"rollback_version": int(fault == "rollback"), "epoch": int(fault == "later epoch")}
    statement = replace(true.statement, version=manifest.version, hash=compute_hash(data), **fields)
    forged = dataclasses.replace(true, statement=statement, manifest=data)
    adversary.replace_method("publisher.wait_for_head", return_value(forged))
    with pytest.raises(UnavailableError, match=TOO_FEW_SIGNATURES):
        await (await connect_to_adversary(cluster, cluster.admin_id)).poll_head()
    assert_refused(adversary, HeadStatement)
    assert (await (await connect_to_adversary_first(cluster, cluster.admin_id)).poll_head()).head == cluster.head.head


@pytest.mark.parametrize("replays_certificate", [False, True])
async def test_outdated_head_fails_a_first_read_and_a_later_poll(cluster, adversary, monkeypatch, replays_certificate):
    reader, outdated = await connect_to_adversary(cluster, cluster.admin_id), adversary.replica.publisher.publication
    certificate = (await reader.poll_head()).response.head
    await cluster.commit_versions()
    adversary.replace_method("publisher.wait_for_head", return_value(outdated))
    if replays_certificate:
        certify = adversary.replica.certifier.certify
        adversary.replace_method(
            "certifier.certify",
            lambda item, *_: asyncio.sleep(0, certificate) if isinstance(item, HeadStatement) else certify(item),
        )
    monkeypatch.setattr(store_client, "FRESHNESS_INTERVAL_SECONDS", 0)
    error_type, message = (IntegrityError, "nonce") if replays_certificate else (UnavailableError, TOO_FEW_SIGNATURES)
    for client, after in ((await connect_to_adversary(cluster, cluster.admin_id), -1), (reader, 1)):
        with pytest.raises(error_type, match=message):
            await client.poll_head(after)


@pytest.mark.parametrize("lists_nonce", [False, True])
async def test_shared_certificate_proves_only_its_own_nonces(cluster, adversary, lists_nonce):
    fresh_heads, nonces = adversary.replica.fresh_heads, ("a" * 32, "b" * 32)
    publication, certify_head = adversary.replica.publisher.publication, fresh_heads.certify_head
    results = await asyncio.gather(*(certify_head(publication, nonce) for nonce in nonces))
    assert [result.nonces for result in results] == [nonces] * 2

    async def share_certificate(publication, nonce):
        return (await asyncio.gather(certify_head(publication, nonces[0]), certify_head(publication, nonce)))[1]

    async def replay_certificate(publication, nonce):
        return results[0]._replace(nonces=(*nonces, nonce) if lists_nonce else nonces)

    client = await connect_to_adversary(cluster, cluster.admin_id)
    adversary.replace_method("fresh_heads.certify_head", share_certificate)
    assert len((await client.poll_head()).response.nonces) == 2
    adversary.replace_method("fresh_heads.certify_head", replay_certificate)
    with pytest.raises(IntegrityError, match="nonce"):
        await client.poll_head()


async def test_late_signer_of_a_bare_majority_is_asked_again(cluster, monkeypatch):
    async def stall_once(peer, path, *arguments):
        if path == STATEMENTS_PATH and peer == signer_id and not stalled_paths:
            stalled_paths.append(path)
            raise StallError("no progress")
        return await fetch_resource(peer, path, *arguments)

    replica, signer_id, stalled_paths = cluster.replicas[0], cluster.replicas[1].member_id, []
    fetch_resource = replica.peers.fetch_resource
    monkeypatch.setattr(replica.peers, "fetch_resource", stall_once)
    monkeypatch.setattr(replica.peers, "list_reachable_peers", lambda: [signer_id])
    assert (await replica.certifier.certify(replica.publisher.publication.statement)).cosignatures
    assert stalled_paths


@pytest.mark.parametrize("reuses_certificate", [False, True])
async def test_forged_snapshot_is_not_exported(cluster, adversary, reuses_certificate):
    admin = await cluster.connect(cluster.admin_id, 1)
    *_, expected = await download_version(admin, 1)
    if reuses_certificate:
        statement = adversary.replica.confirmations.describe_model(describe_snapshot(1, expected))
        adversary.replace_method(
            "certifier.certify_once", return_value(await adversary.replica.certifier.certify(statement))
        )
    await adversary.replica.snapshots.store_model(1, np.full_like(expected, 1000))
    adversary.replace_method("snapshots.replace_outvoted_snapshots", return_value(None))
    adversary.replace_method(
        "archive.find_base_snapshot", return_value(describe_snapshot(1, np.full_like(expected, 1000)))
    )
    client = await cluster.connect(cluster.admin_id, 0, timeout=3)
    with pytest.raises((IntegrityError, UnavailableError), match=f"{TOO_FEW_SIGNATURES}|not that of the snapshot"):
        await download_version(client, 1)
    *_, model = await download_version(await connect_to_adversary_first(cluster, cluster.admin_id), 1)
    assert np.array_equal(model, expected)


async def test_honest_replica_copies_no_forged_snapshot(cluster, adversary):
    forged = describe_snapshot(1, np.full(cluster.layout.size, 1000, np.float32))
    adversary.replace_method("snapshots.replace_outvoted_snapshots", return_value(None))
    await adversary.replica.snapshots.store_model(1, np.full(cluster.layout.size, 1000, np.float32))
    assert await adversary.replica.snapshots.find_intact_snapshot(1) == forged
    snapshots = cluster.replicas[1].snapshots
    assert await snapshots.find_snapshot(1) is None
    assert (await snapshots.find_peer_snapshot(1)).version == 0


async def test_only_the_true_model_gets_a_certificate(cluster, adversary):
    client = await cluster.connect(cluster.trainer_ids[0], 0, timeout=3)
    manifest, _, model = await download_version(client)
    model_hash = describe_snapshot(1, model).model_hash
    certificate = await client.certify_model(manifest, model_hash)
    verifier = Verifier(cluster.configs[0].credentials.authority_certificate)
    statement, _ = verify_model_certificate(verifier, decode_object(encode_object(certificate), type(certificate)))
    assert statement == ModelStatement(0, manifest.genesis_hash, 1, cluster.head.head.hash, model_hash)
    with pytest.raises(UnavailableError, match=TOO_FEW_SIGNATURES):
        await client.certify_model(manifest, "0" * 64)
    assert_refused(adversary, ModelStatement)


async def test_dropped_update_is_not_acknowledged(cluster, adversary):
    header, payload = cluster.create_update(trainer := cluster.trainer_ids[3], 1, 1)
    update_id = compute_update_id(header)
    adversary.replace_method("submissions.submit_update", return_value(Acknowledgement(0, update_id, trainer, 1, 1)))
    client = await connect_to_adversary(cluster, trainer)
    with pytest.raises(UnavailableError, match=TOO_FEW_SIGNATURES):
        await client.submit_update(header, payload)
    assert client.witness.acknowledgement is None
    assert_refused(adversary, Acknowledgement)
    await (await connect_to_adversary_first(cluster, trainer)).submit_update(header, payload)
    assert update_id in (await cluster.replicas[1].ledger.refresh()).pending


async def test_update_without_a_stored_payload_is_not_acknowledged(cluster, adversary):
    header, payload = cluster.create_update(trainer := cluster.trainer_ids[3], 1, 1)
    adversary.replace_method("blobs.store_on_majority", return_value(None))
    with pytest.raises(UnavailableError, match=TOO_FEW_SIGNATURES):
        await (await connect_to_adversary(cluster, trainer)).submit_update(header, payload)
    assert compute_update_id(header) in (await cluster.replicas[1].ledger.refresh()).pending


@pytest.mark.parametrize("fault", ["merged", "weight", "pending", "unknown"])
async def test_false_outcome_is_not_accepted(cluster, adversary, fault, monkeypatch):
    trainer = cluster.trainer_ids[0]
    update_id = "1" * 64 if fault == "merged" else compute_update_id(cluster.create_update(trainer)[0])
    outcome = {
        "merged": Outcome(update_id, UpdateState.MERGED, trainer, 1, 1.0),
        "weight": replace(await adversary.replica.outcomes.find_outcome(update_id), weight=0.125),
        "pending": Outcome(update_id, UpdateState.PENDING, trainer),
        "unknown": Outcome(update_id, UpdateState.UNKNOWN),
    }[fault]
    adversary.replace_method("outcomes.find_outcome", return_value(outcome))
    monkeypatch.setattr(adversary.replica.publisher.publication.outcomes, "find_outcome", lambda _: outcome)
    client = await connect_to_adversary(cluster, trainer)
    with pytest.raises(UnavailableError, match=TOO_FEW_SIGNATURES):
        await client.get_outcome(update_id)
    assert_refused(adversary, OutcomeStatement)
    with pytest.raises(UnavailableError, match=TOO_FEW_SIGNATURES):
        await client.poll_head(update_id=update_id)
    certify = adversary.replica.certifier.certify
    adversary.replace_method(
        "certifier.certify", lambda item, *_: asyncio.sleep(0) if isinstance(item, OutcomeStatement) else certify(item)
    )
    with pytest.raises(IntegrityError, match="has no certificate"):
        await client.poll_head(update_id=update_id)
    await client.poll_head()
    polled = (await client.poll_head(1, update_id=update_id)).response.outcome
    assert (polled.state, polled.version) == (UpdateState.UNKNOWN if fault == "unknown" else UpdateState.PENDING, None)


async def test_outcome_of_the_head_needs_no_certificate_of_its_own(cluster):
    update_id = compute_update_id(cluster.create_update(trainer := cluster.trainer_ids[0])[0])
    own, other = [
        (await (await cluster.connect(member_id)).poll_head(update_id=update_id)).response
        for member_id in (trainer, cluster.trainer_ids[-1])
    ]
    assert own.outcome == await cluster.replicas[1].outcomes.find_outcome(update_id)
    assert own.outcome_proof and not own.signed_outcome
    assert other.outcome == Outcome(update_id, own.outcome.state, version=1)
    assert other.signed_outcome and not other.outcome_proof


@pytest.mark.parametrize("forges_root", [False, True])
async def test_outcome_from_a_forged_tree_is_not_accepted(cluster, adversary, forges_root):
    update_id = compute_update_id(cluster.create_update(trainer := cluster.trainer_ids[0])[0])
    record = VersionRecord((MergedUpdate(update_id, trainer, 0, 0.125),), salt="1" * 64)
    true, tree = adversary.replica.publisher.publication, OutcomeTree(1, record)
    statement = replace(true.statement, outcome_root=tree.root) if forges_root else true.statement
    forged = dataclasses.replace(true, statement=statement, outcomes=tree)
    adversary.replace_method("publisher.wait_for_head", return_value(forged))
    error_type, message = (UnavailableError, TOO_FEW_SIGNATURES) if forges_root else (IntegrityError, "not in version")
    with pytest.raises(error_type, match=message):
        await (await connect_to_adversary(cluster, trainer)).poll_head(update_id=update_id)


@pytest.mark.parametrize("change", ["pin", "unpin", "reset", "roster"])
async def test_admin_change_that_a_replica_drops_is_made_at_another(cluster, adversary, change):
    roster, signed = await (honest_admin := await cluster.connect(cluster.admin_id, 1)).get_roster()
    roster = replace(roster, number=1, parent=compute_roster_hash(signed))
    signed = Signer(cluster.consortium.credentials[cluster.admin_id]).sign(roster)
    if change == "unpin":
        await honest_admin.pin_version(1)
    method, apply_change, field, expected = {
        "pin": ("archive.pin_version", lambda client: client.pin_version(1), "pins", (1,)),
        "unpin": ("archive.unpin_version", lambda client: client.unpin_version(1), "pins", ()),
        "reset": ("evaluations.apply_change", lambda client: client.reset_evaluation(), "evaluation_reset_version", 1),
        "roster": (
            "roster_changes.change_roster",
            lambda client: client.put_roster(signed),
            "roster_hash",
            compute_roster_hash(signed),
        ),
    }[change]
    adversary.replace_method(method, lambda *_, **__: asyncio.sleep(0))
    with pytest.raises(UnavailableError, match="does not confirm"):
        await apply_change(await connect_to_adversary(cluster, cluster.admin_id))
    await apply_change(await connect_to_adversary_first(cluster, cluster.admin_id))
    assert getattr(await honest_admin.get_state(), field) == expected


@pytest.mark.parametrize(
    "fault", [{"evaluation": EvaluationStatus(best=VersionQuality(1, 0.0, 0.9, 3))}, {"pins": (1,)}]
)
async def test_false_state_is_not_accepted(cluster, adversary, fault):
    certify = adversary.replica.certifier.certify
    adversary.replace_method("certifier.certify", lambda statement: certify(replace(statement, **fault)))
    with pytest.raises(UnavailableError, match=TOO_FEW_SIGNATURES):
        await (await connect_to_adversary(cluster, cluster.admin_id)).get_state()
    assert_refused(adversary, StateStatement)


@pytest.mark.parametrize("change", ["pin", "unpin", "rollback", "roster"])
async def test_admin_change_is_not_confirmed_while_only_etcd_has_a_quorum(cluster, change, monkeypatch):
    async def refuse_statements(bodies):
        raise UnavailableError("the etcd member is rejoining")

    admin = await cluster.connect(cluster.admin_id, 0)
    roster, signed = await admin.get_roster()
    roster = replace(roster, number=1, parent=compute_roster_hash(signed))
    signed = Signer(cluster.consortium.credentials[cluster.admin_id]).sign(roster)
    rollback = RollbackRequest(0, 1, sign_as_admin(cluster, RollbackApproval(0, 1)))
    request = {
        "pin": Request(
            "PUT",
            "/v1/pins/1",
            msgspec.json.encode(sign_as_admin(cluster, PinList(0, 1, (1,)))),
            max_size=MAX_MESSAGE_SIZE,
        ),
        "unpin": Request("DELETE", "/v1/pins/1", max_size=MAX_MESSAGE_SIZE),
        "rollback": Request("POST", "/v1/rollbacks", msgspec.json.encode(rollback), max_size=MAX_MESSAGE_SIZE),
        "roster": Request("PUT", "/v1/roster", msgspec.json.encode(signed), max_size=MAX_MESSAGE_SIZE),
    }[change]
    context = create_client_context(cluster.consortium.credentials[cluster.admin_id])
    cluster.push_async_callback((transport := Transport(context, REPLICA_DNS_NAME)).aclose)

    async def is_refused_for_signatures():
        with pytest.raises(RefusalError) as refusal:
            await transport.send_request(cluster.urls[0], request, 60)
        return "fewer than 2 replicas signed the StateStatement" in refusal.value.message

    for index in (1, 2):
        monkeypatch.setattr(cluster.replicas[index].confirmations, "answer_statements", refuse_statements)
    await wait_until(is_refused_for_signatures)


async def test_statements_of_one_replica_do_not_halt_the_store(cluster, adversary):
    head = adversary.sign_alone(HeadStatement(0, 10**9, "0" * 64))
    acknowledgement = adversary.sign_alone(Acknowledgement(0, "0" * 64, cluster.trainer_ids[0], 9, 1))
    await (await cluster.connect(cluster.replica_ids[0], 1)).present_witness(Witness(head, acknowledgement))
    assert (await cluster.commit_versions()).head.version == 2


@pytest.mark.parametrize("answer", [Verdict.REFUTED, Verdict.PENDING, b"no signature", None])
async def test_replica_that_withholds_its_signatures_stops_nothing(cluster, adversary, answer):
    async def withhold_signatures(bodies):
        return (
            Answers(adversary.replica.signer.certificate, [answer] * len(bodies)) if answer else await asyncio.Future()
        )

    adversary.replace_method("confirmations.answer_statements", withhold_signatures)
    assert (await cluster.commit_versions(2)).head.version == 3
    assert (await download_version(await cluster.connect(cluster.admin_id, 1)))[0].version == 3


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="a certificate needs a majority's signatures")
async def test_running_majority_signs_although_one_of_them_withholds_its_signatures(cluster, adversary):
    certificate, replica = adversary.replica.signer.certificate, cluster.replicas[1]
    adversary.replace_method(
        "confirmations.answer_statements",
        lambda bodies: asyncio.sleep(0, Answers(certificate, [Verdict.REFUTED] * len(bodies))),
    )
    trainer = cluster.trainer_ids[0]
    statement = Acknowledgement(0, compute_update_id(cluster.create_update(trainer)[0]), trainer, 1, 0)
    await cluster.stop_replica(2)
    await replica.certifier.certify(statement, 5.0)


@pytest.mark.parametrize("answer", [Verdict.REFUTED, b"no signature"])
async def test_committer_that_withholds_its_own_signature_waits_for_a_late_signer(cluster, adversary, answer):
    """Replica 2 is outside the ranking, and starts its step only after SPARE_SIGNER_DELAY_SECONDS."""
    certificate = adversary.replica.signer.certificate
    adversary.replace_method(
        "confirmations.answer_statements", lambda bodies: asyncio.sleep(0, Answers(certificate, [answer] * len(bodies)))
    )
    for index, replica in cluster.replicas.items():
        replica.scheduler._get_rank = lambda index=index: 3 * index // 2
    assert (await cluster.commit_versions()).head.version == 2


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="the honest replicas do not replace an invalid head")
async def test_committer_that_signs_its_step_alone_does_not_stop_the_store(cluster, monkeypatch):
    adversary = FaultyReplica(cluster.replicas[0], monkeypatch, forges_commits=True)
    adversary.replace_method("scheduler._get_rank", lambda: 0)
    adversary.replace_method("certifier.certify", lambda body, *_, **__: asyncio.sleep(0, adversary.sign_alone(body)))
    for index in (1, 2):
        monkeypatch.setattr(cluster.replicas[index].scheduler, "_is_due", lambda *_: False)
    for trainer in cluster.trainer_ids[:3]:
        await (await cluster.connect(trainer, 1)).submit_update(*cluster.create_update(trainer, 2, 1))
    await wait_until(lambda: cluster.replicas[1].ledger.view.head.version == 2)
    await cluster.replicas[1].chain_verifier.verify_head()


@pytest.mark.parametrize("base_version", [0, 1, 2**53 - 2])
async def test_acknowledgement_of_a_merged_update_is_signed_only_with_its_base_version(cluster, base_version):
    update_id = compute_update_id(cluster.create_update(trainer := cluster.trainer_ids[0])[0])
    body = encode_object(Acknowledgement(0, update_id, trainer, 1, base_version))
    [answer] = (await cluster.replicas[1].confirmations.answer_statements([body])).answers
    assert isinstance(answer, bytes) if base_version == 0 else answer is Verdict.REFUTED


async def test_trainers_poll_proves_the_outcome_of_an_update_that_it_did_not_name(cluster):
    update_id = compute_update_id(cluster.create_update(trainer := cluster.trainer_ids[0])[0])
    client = await cluster.connect(trainer)
    outcome = (await client.poll_head(0, is_starving=False)).response.outcome
    assert (outcome.update_id, outcome.version) == (update_id, 1)
    assert (await client.poll_head(1, is_starving=False)).response.outcome is None


async def test_blob_that_no_version_names_does_not_use_the_disk_reserve(cluster):
    replica, data = cluster.replicas[1], b"no manifest, record or roster"
    replica.archive.lacks_space_for_rollback = True
    replica.archive._needs_space_for_snapshots = return_value(True)
    blob = Blob(BlobKind.CHAIN, compute_hash(data), memoryview(data))
    context = create_client_context(cluster.consortium.credentials[cluster.replica_ids[0]])
    cluster.push_async_callback((transport := Transport(context, REPLICA_DNS_NAME)).aclose)
    with contextlib.suppress(RefusalError):
        await transport.send_request(
            cluster.urls[1], Request("POST", "/v1/peer/blobs", encode_object([blob]), max_size=MAX_MESSAGE_SIZE), 60
        )
    assert await replica.blobs.read_locally(blob.kind, blob.name) is None
