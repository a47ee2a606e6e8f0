"""One replica of three writes to the ledger as it likes. It can stop the store, but no client gets a forged version."""

import asyncio
import contextlib
import dataclasses
import functools
import itertools
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tests.support.cluster import AGGREGATOR_ID, Cluster, wait_until
from tests.support.faulty_replica import FaultyReplica
from tests.support.trainers import revoke_member, sign_as_admin
from volary.identity.signatures import Signer
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, Rollback
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import RefusalError, UnavailableError
from volary.protocol.messages import UpdateState
from volary.protocol.roster import Signature
from volary.protocol.statements import StepStatement
from volary.protocol.update import UpdateStatement, compute_update_id, encode_envelope
from volary.protocol.verification import VerificationReport
from volary.store.blobs.directory import Blob
from volary.store.ledger.view import (
    CUT_AT_OWN_REVISION,
    LOSSES_KEY,
    ROSTER_KEY,
    WITHDRAWAL_PREFIX,
    LedgerHead,
    Loss,
    StepCertificate,
)
from volary.store.metadata.interface import Transaction
from volary.store.peers.replication import BlobDestroyedError
from volary.store.submit import payload_repair

pytestmark = pytest.mark.integration


@pytest.fixture
async def cluster(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        cluster.head = await cluster.commit_versions()
        for replica in cluster.replicas.values():
            await replica.ledger.refresh()
            await replica.chain_verifier.verify_head()
        yield cluster


@pytest.fixture
def adversary(cluster, monkeypatch):
    return FaultyReplica(cluster.replicas[0], monkeypatch, forges_commits=True)


async def store_chain_blob(adversary, value):
    data = encode_object(value)
    await adversary.replica.blobs.store_on_majority(Blob(BlobKind.CHAIN, compute_hash(data), memoryview(data)))
    return compute_hash(data)


async def write_key(adversary, key, value):
    await adversary.replica.supervisor.metadata.transact([Transaction([], [(key, encode_object(value))])])


async def has_signing_error(client, member_id, cause):
    status = await client.get_status()
    [state] = [health.state for health in status.replicas if health.member_id == member_id]
    details = [problem.detail for problem in status.health.problems if member_id in problem.title]
    return state == "cannot_sign" and any(cause in detail for detail in details)


async def assert_no_head_is_signed(cluster, cause):
    async def has_refused_for_cause(replica):
        """A head below the indexed one first makes the replica rebuild its index."""
        await replica.ledger.refresh()
        with pytest.raises(UnavailableError) as error:
            await replica.chain_verifier.verify_head()
        return cause in str(error.value)

    for index in (1, 2):
        await wait_until(functools.partial(has_refused_for_cause, cluster.replicas[index]))
    with pytest.raises(UnavailableError):
        await (await cluster.connect(cluster.admin_id, timeout=0)).poll_head()


@pytest.mark.parametrize("signer", ["nobody", "the replica", "another trainer", "the trainer, for another update"])
async def test_forged_updates_are_not_merged(cluster, adversary, monkeypatch, signer):
    monkeypatch.setattr(payload_repair, "REUPLOAD_GRACE_SECONDS", 0.5)
    adversary.replace_method("scheduler._is_due", lambda *_: False)
    updates = []
    for trainer in cluster.trainer_ids[:3]:
        header, payload = cluster.create_update(trainer, 2, 1)
        updates.append((update_id := compute_update_id(header), header))
        signer_id = {"the replica": cluster.replica_ids[0], "another trainer": cluster.trainer_ids[3]}.get(signer)
        statement = UpdateStatement(update_id if signer_id else "0" * 64)
        signed = Signer(cluster.consortium.credentials[signer_id or trainer]).sign(statement)
        signature = None if signer == "nobody" else Signature(signed.certificate, signed.signature)
        blob = Blob(BlobKind.UPDATE, update_id, memoryview(encode_envelope(header, payload, signature)))
        with pytest.raises(UnavailableError):
            await adversary.replica.blobs.store_on_majority(blob)
        await adversary.replica.blobs.store_locally(blob)
    await adversary.write_ledger(updates=updates)
    admin = await cluster.connect(cluster.admin_id, 1)
    await wait_until(lambda: cluster.replicas[1].ledger.view.head.version == 2)
    outcomes = [await admin.get_outcome(update_id) for update_id, _ in updates]
    assert {(outcome.state, outcome.reason) for outcome in outcomes} == {(UpdateState.REJECTED, "payload_unavailable")}


async def test_wrong_step_result_gets_no_certificate(cluster, adversary, monkeypatch):
    run_step, errors, has_adversary_started = adversary.replica.step_process.run_step, [], asyncio.Event()

    async def run_after_adversary(run_honest_step, buffer):
        await has_adversary_started.wait()
        return await run_honest_step(buffer)

    async def run_wrong_step(buffer):
        if buffer.seal.version == 2:
            has_adversary_started.set()
        result = (response := await run_step(buffer)).result
        manifest = encode_object(replace(decode_object(result.manifest, Manifest), lookahead=1000.0))
        return replace(response, result=dataclasses.replace(result, manifest=manifest))

    async def refuse_commit(seal, manifest_hash, certificate):
        errors.append(manifest_hash)
        raise UnavailableError("the test keeps this commit out of the ledger")

    for process in (replica.step_process for replica in cluster.replicas.values() if replica is not adversary.replica):
        monkeypatch.setattr(process, "run_step", functools.partial(run_after_adversary, process.run_step))
    adversary.replace_method("step_process.run_step", run_wrong_step)
    adversary.replace_method("ledger.commit_version", refuse_commit)
    adversary.replace_method("scheduler._get_rank", lambda: 0)
    head = await cluster.commit_versions()
    await wait_until(lambda: (computed := adversary.replica.committer._computed) and computed[0].seal.version == 2)
    wrong_hash = compute_hash(adversary.replica.committer._computed[1].manifest)
    assert head.head.hash != wrong_hash
    await adversary.replica.certifier.certify(statement := StepStatement(0, 2, wrong_hash))
    assert statement in adversary.refusals


@pytest.mark.parametrize(
    ("certificate", "cause"),
    [
        ("none", "no quorum certificate"),
        ("own", "valid signatures of 1 "),
        ("parent's", "its certificate is for version 1"),
        ("own roster", "does not precede the current roster"),
        ("admin's uncommitted roster", "does not precede the current roster"),
    ],
)
async def test_forged_commit_is_not_signed(cluster, adversary, certificate, cause):
    view, parent = adversary.replica.ledger.view, cluster.head
    seal = replace(parent.manifest.seal, version=2)
    manifest_hash = await store_chain_blob(
        adversary, replace(parent.manifest, version=2, parent=parent.head.hash, seal=seal)
    )
    own_roster = replace(
        view.roster, members={adversary.replica.member_id: view.roster.members[adversary.replica.member_id]}
    )
    statement = adversary.sign_alone(StepStatement(0, 2, manifest_hash))
    certificates = {
        "none": [],
        "own": [StepCertificate(statement, view.roster_hash)],
        "parent's": [view.head.certificate],
        "own roster": [
            StepCertificate(statement, await store_chain_blob(adversary, adversary.replica.signer.sign(own_roster)))
        ],
        "admin's uncommitted roster": [
            StepCertificate(statement, await store_chain_blob(adversary, sign_as_admin(cluster, own_roster)))
        ],
    }[certificate]
    await adversary.write_ledger(head=LedgerHead(2, manifest_hash, view.head.cut, *certificates), seal=seal)
    await assert_no_head_is_signed(cluster, cause)


async def test_earlier_head_is_not_signed_again_after_a_restart(cluster, adversary):
    head, seal = adversary.replica.ledger.view.head, adversary.replica.ledger.view.seal
    await cluster.commit_versions()
    for index in (1, 2):
        await cluster.replicas[index].ledger.refresh()
        await cluster.replicas[index].chain_verifier.verify_head()
    await cluster.stop_replica(2)
    await cluster.start_replicas(2)
    await adversary.write_ledger(head=head, seal=seal)
    await assert_no_head_is_signed(cluster, "does not descend from version 2")


@pytest.mark.parametrize(
    ("fault", "cause"),
    [
        ("rule", "rule is mean"),
        ("f", "max_byzantine_count is 1"),
        ("rule state", "rule state is not that of version 0"),
        ("replay", "already has an outcome in version 1"),
    ],
)
async def test_invalid_seal_is_not_signed(cluster, adversary, monkeypatch, fault, cause):
    adversary.replace_method("scheduler._is_due", lambda *_: False)
    for replica in cluster.replicas.values():
        monkeypatch.setattr(replica.committer, "withdraw_rollback", AsyncMock())
    manifest, model_hash = cluster.head.manifest, adversary.replica.snapshots.by_version[0].model_hash
    changes = {
        "rule": {"rule": "mean"},
        "f": {"max_byzantine_count": 1},
        "rule state": {"rollback": Rollback(0, manifest.record_hash, model_hash, cluster.admin_id)},
        "replay": {},
    }[fault]
    headers = [cluster.create_update(trainer)[0] for trainer in cluster.trainer_ids[:3] if fault == "replay"]
    await adversary.write_ledger(
        seal=replace(manifest.seal, version=2, cut=CUT_AT_OWN_REVISION, **changes),
        updates=[(compute_update_id(header), header) for header in headers],
    )
    for index in (1, 2):
        replica = cluster.replicas[index]
        await replica.committer.compute_sealed_buffer((await replica.ledger.refresh()).seal)
        with pytest.raises(UnavailableError, match=cause):
            await asyncio.wait_for(replica.committer.wait_for_step(2), 60)
    statement = StepStatement(0, 2, compute_hash(replica.committer._computed[1].manifest))
    await adversary.replica.certifier.certify(statement)
    assert statement in adversary.refusals
    admin = await cluster.connect(cluster.admin_id, 1)
    await wait_until(functools.partial(has_signing_error, admin, cluster.replica_ids[1], cause))


@pytest.mark.parametrize("invented_count", [0, 2])
async def test_buffer_below_k_is_not_signed(cluster, adversary, monkeypatch, invented_count):
    for replica in cluster.replicas.values():
        monkeypatch.setattr(replica.committer, "_compute_version", AsyncMock())
    client = await cluster.connect(trainer := cluster.trainer_ids[3])
    await client.submit_update(*cluster.create_update(trainer, 1, 1))
    headers = [cluster.create_update(other, 2, 1)[0] for other in cluster.trainer_ids[:invented_count]]
    update_ids = tuple(map(compute_update_id, headers))
    seal = replace(cluster.head.manifest.seal, version=2, cut=CUT_AT_OWN_REVISION, unavailable_ids=update_ids)
    await adversary.write_ledger(seal=seal, updates=zip(update_ids, headers, strict=True))
    for replica in map(cluster.replicas.get, (1, 2)):
        with pytest.raises(UnavailableError, match="it has 1 admissible updates, expected buffer_size 3"):
            await replica.chain_verifier.verify_buffer((await replica.ledger.refresh()).get_sealed_buffer())


async def test_status_shows_a_replica_whose_results_differ_until_one_matches(cluster, monkeypatch):
    admin, replica = await cluster.connect(cluster.admin_id, 1), cluster.replicas[0]
    run_step = replica.step_process.run_step

    async def run_wrong_step(buffer):
        result = (response := await run_step(buffer)).result
        manifest = encode_object(replace(decode_object(result.manifest, Manifest), lookahead=1000.0))
        return replace(response, result=dataclasses.replace(result, manifest=manifest))

    async def commit_after_replica_0(commit_version, seal, *arguments):
        await wait_until(lambda: (computed := replica.committer._computed) and computed[0].seal == seal)
        return await commit_version(seal, *arguments)

    for ledger in (other.ledger for other in cluster.replicas.values()):
        monkeypatch.setattr(ledger, "commit_version", functools.partial(commit_after_replica_0, ledger.commit_version))
    with monkeypatch.context() as patch:
        patch.setattr(replica.step_process, "run_step", run_wrong_step)
        await cluster.commit_versions()
    await wait_until(functools.partial(has_signing_error, admin, replica.member_id, "version 2 differs"))
    await cluster.commit_versions()

    async def are_all_ready():
        return {health.state for health in (await admin.get_status()).replicas} == {"ready"}

    await wait_until(are_all_ready)


@pytest.mark.parametrize("fault", ["earlier roster", "fork", "no roster"])
async def test_revoked_member_is_not_readmitted_through_the_ledger(cluster, adversary, fault):
    view, revoked_id = adversary.replica.ledger.view, cluster.trainer_ids[3]
    hashes = {"earlier roster": view.roster_hash, "no roster": cluster.head.manifest.genesis_hash}
    fork = sign_as_admin(cluster, replace(view.roster, number=2, parent=view.roster_hash))
    hashes["fork"] = await store_chain_blob(adversary, fork)
    await revoke_member(cluster, revoked_id)
    await asyncio.gather(*(replica.ledger.refresh() for replica in cluster.replicas.values()))
    await cluster.stop_replica(2)
    await write_key(adversary, ROSTER_KEY, hashes[fault])
    await cluster.start_replicas(2)
    for index in (1, 2):
        assert revoked_id not in (await cluster.replicas[index].ledger.refresh()).roster.members
        assert revoked_id not in cluster.replicas[index].membership.roster.members
    await revoke_member(cluster, "operator/observer")
    assert (await cluster.commit_versions()).head.version == 2


async def test_roster_that_is_withheld_from_its_verification_is_not_adopted(cluster, adversary, monkeypatch):
    view, replica = adversary.replica.ledger.view, cluster.replicas[1]
    true_hash, read_blob, is_served = view.roster_hash, replica.blobs.read_blob, itertools.cycle([False, True])
    forged = adversary.sign_alone(replace(view.roster, number=1, parent=true_hash))
    forged_hash = await store_chain_blob(adversary, forged)

    async def withhold_first_read(kind, name, *arguments, **options):
        if name == forged_hash and not next(is_served):
            raise BlobDestroyedError(f"no replica holds {name}")
        return await read_blob(kind, name, *arguments, **options)

    monkeypatch.setattr(replica.blobs, "read_blob", withhold_first_read)
    await write_key(adversary, ROSTER_KEY, forged_hash)
    with contextlib.suppress(UnavailableError):
        await replica.ledger.refresh()
    assert replica.membership.hash == replica.ledger.view.roster_hash == true_hash


async def test_payload_that_a_replica_declares_lost_is_merged(cluster, adversary, monkeypatch):
    for replica in cluster.replicas.values():
        monkeypatch.setattr(replica.committer, "seal_buffer", AsyncMock())
    update_ids = []
    for trainer in cluster.trainer_ids[:3]:
        acknowledgement = await (await cluster.connect(trainer)).submit_update(*cluster.create_update(trainer, 2, 1))
        update_ids.append(acknowledgement.update_id)
    adversary.replace_method("scheduler._is_due", lambda *_: False)
    seal = replace(cluster.head.manifest.seal, version=2, cut=CUT_AT_OWN_REVISION)
    await adversary.write_ledger(seal=replace(seal, unavailable_ids=tuple(update_ids[1:])))
    await wait_until(lambda: cluster.replicas[1].ledger.view.head.version == 2)
    admin = await cluster.connect(cluster.admin_id, 1)
    assert {(await admin.get_outcome(update_id)).state for update_id in update_ids} == {UpdateState.MERGED}


async def test_invented_updates_do_not_fill_a_buffer(cluster, adversary, monkeypatch):
    adversary.replace_method("scheduler._is_due", lambda *_: False)
    monkeypatch.setattr(payload_repair, "REUPLOAD_GRACE_SECONDS", 0.5)
    client = await cluster.connect(trainer := cluster.trainer_ids[3])
    update_id = (await client.submit_update(*cluster.create_update(trainer, 1, 1))).update_id
    headers = [cluster.create_update(other, 2, 1)[0] for other in cluster.trainer_ids[:2]]
    await adversary.write_ledger(updates=[(compute_update_id(header), header) for header in headers])
    await wait_until(lambda: cluster.replicas[1].ledger.view.head.version == 2)
    assert (await client.get_outcome(update_id)).state is UpdateState.PENDING
    for other in cluster.trainer_ids[:2]:
        await (await cluster.connect(other)).submit_update(*cluster.create_update(other, 3, 2))
    await wait_until(lambda: cluster.replicas[1].ledger.view.head.version == 3)
    assert (await client.get_outcome(update_id)).state is UpdateState.MERGED


async def test_seal_below_k_is_committed_without_its_updates(cluster, adversary):
    adversary.replace_method("scheduler._is_due", lambda *_: False)
    client = await cluster.connect(trainer := cluster.trainer_ids[3])
    update_id = (await client.submit_update(*cluster.create_update(trainer, 1, 1))).update_id
    await adversary.write_ledger(seal=replace(cluster.head.manifest.seal, version=2, cut=CUT_AT_OWN_REVISION))
    await wait_until(lambda: cluster.replicas[1].ledger.view.head.version == 2)
    assert (await client.get_outcome(update_id)).state is UpdateState.PENDING


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nobody signs the lost numbers")
async def test_version_is_not_withdrawn_through_the_ledger(cluster, adversary):
    await write_key(adversary, LOSSES_KEY, [Loss(0, 1, 1)])
    assert not (await cluster.replicas[1].ledger.refresh()).is_version_lost(1)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no quorum certifies a roster before its commit")
async def test_roster_that_the_store_has_refused_is_not_adopted(cluster, adversary):
    view = adversary.replica.ledger.view
    parameters = replace(view.roster.parameters, rule="unknown")
    signed = sign_as_admin(cluster, replace(view.roster, number=1, parent=view.roster_hash, parameters=parameters))
    with pytest.raises(RefusalError, match="rule 'unknown'"):
        await (await cluster.connect(cluster.admin_id, 1)).put_roster(signed)
    await write_key(adversary, ROSTER_KEY, await store_chain_blob(adversary, signed))
    if (await cluster.replicas[1].ledger.refresh()).roster.number == 1:
        pytest.fail("an honest replica uses the refused roster")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nobody signs the cut of a head")
async def test_pending_update_is_not_deleted_through_the_ledger(cluster, adversary):
    client = await cluster.connect(trainer := cluster.trainer_ids[3], 1)
    update_id = (await client.submit_update(*cluster.create_update(trainer, 1, 1))).update_id
    view = await adversary.replica.ledger.refresh()
    await adversary.write_ledger(head=replace(view.head, cut=view.revision))
    if update_id not in (await cluster.replicas[1].ledger.refresh()).pending:
        pytest.fail("the acknowledged update is neither pending nor in a version")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nobody signs the withdrawal of a report")
async def test_verification_report_is_not_deleted_through_the_ledger(cluster, adversary):
    report = VerificationReport(1, 1, cluster.head.head.hash, (), ((1, 1),))
    signed = Signer(cluster.consortium.credentials[AGGREGATOR_ID]).sign(report)
    await (await cluster.connect(AGGREGATOR_ID, 1)).put_verification_report(signed)
    assert AGGREGATOR_ID in (await cluster.replicas[1].ledger.refresh()).verification_reports
    await write_key(adversary, WITHDRAWAL_PREFIX + AGGREGATOR_ID, None)
    if AGGREGATOR_ID not in (await cluster.replicas[1].ledger.refresh()).verification_reports:
        pytest.fail("the alarm is deleted")
