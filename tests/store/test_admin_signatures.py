"""A replica that writes to the ledger can neither change the pins nor roll back without an admin's signature."""

import asyncio
import itertools
import random
from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.cluster import Cluster, wait_until
from tests.support.trainers import change_roster, download_model, revoke_member, roll_back, sign_as_admin
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.transport import Request
from volary.codec.snapshot import describe_snapshot
from volary.identity.pem import load_authority
from volary.identity.provisioning import MemberSpec, provision_member
from volary.identity.roster import add_members, revoke_members
from volary.identity.signatures import Signer
from volary.protocol.admin_changes import MAX_ROLLBACK_DELAY, PinList, RollbackApproval, merge_pin_lists
from volary.protocol.chain import Rollback
from volary.protocol.encoding import encode_object
from volary.protocol.errors import IntegrityError, RefusalError, UnavailableError
from volary.protocol.messages import RollbackRequest, UpdateState
from volary.protocol.roster import Role
from volary.store.commit import scheduler
from volary.store.commit.rollbacks import Rollbacks
from volary.store.ledger import admin_verifier
from volary.store.ledger.admin_verifier import AdminProof, encode_pin_values
from volary.store.ledger.transactions import Ledger
from volary.store.ledger.view import (
    CONTROL_KEY,
    CUT_AT_OWN_REVISION,
    PINS_KEY,
    ROLLBACK_PREFIX,
    ROSTER_KEY,
    RULE_VERSION_KEY,
    SEAL_KEY,
    Control,
    encode_versioned,
)
from volary.store.metadata.interface import Transaction
from volary.store.quorum.chain_verifier import ChainVerifier

pytestmark = pytest.mark.integration


@pytest.fixture
async def cluster(tmp_path):
    """One replica suffices: it checks the ledger as it would beside a faulty one."""
    async with Cluster(tmp_path) as cluster:
        cluster.head = await cluster.commit_versions(2)
        cluster.admin = await cluster.connect(cluster.admin_id)
        yield cluster


async def write_values(replica, values):
    await replica._metadata.transact([Transaction([], list(values.items()))])


def create_proof(cluster, signed, roster_hash=None):
    return encode_object(AdminProof(signed, roster_hash or cluster.replicas[0].ledger.view.roster_hash))


async def create_revoked_signer(cluster):
    """Return the signer of an admin that has been revoked, and the last roster that listed it."""
    directory = cluster.consortium.directory
    credentials, member = provision_member(directory, load_authority(directory), MemberSpec("former/admin", Role.ADMIN))
    await change_roster(cluster, lambda roster: add_members(roster, {"former/admin": member}))
    roster_hash = cluster.replicas[0].ledger.view.roster_hash
    await change_roster(cluster, lambda roster: revoke_members(roster, ["former/admin"]))
    return Signer(credentials), roster_hash


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_pins_change_only_with_a_new_list_of_a_current_admin(cluster, is_restarted):
    revoked_signer, old_roster_hash = await create_revoked_signer(cluster)
    await cluster.admin.pin_version(1)
    await cluster.admin.unpin_version(1)
    unpin_values = encode_pin_values(
        (ledger := cluster.replicas[0].ledger).pin_list, ledger._admin_verifier.verified.pin_proof
    )
    await cluster.admin.pin_version(1)
    empty, expected = PinList(0, 4), ledger.pin_list
    proofs = [
        b"",
        b"malformed",
        create_proof(cluster, cluster.replicas[0].signer.sign(empty)),
        create_proof(cluster, sign_as_admin(cluster, replace(empty, number=3))),
        create_proof(cluster, sign_as_admin(cluster, replace(empty, epoch=1))),
        create_proof(cluster, Signer(cluster.consortium.credentials[cluster.admin_id], "other").sign(empty)),
        create_proof(cluster, revoked_signer.sign(empty)),
        create_proof(cluster, revoked_signer.sign(empty), old_roster_hash),
    ]
    forgeries = [{PINS_KEY: encode_object([1, 2])}, {PINS_KEY: b"x"}, unpin_values]
    for values in [*forgeries, *(encode_pin_values(empty, proof) for proof in proofs)]:
        replica = cluster.replicas[0]
        await write_values(replica, values | {RULE_VERSION_KEY: encode_object(8)})
        if is_restarted:
            await cluster.stop_replica(0)
            await cluster.start_replicas(0)
        view = await cluster.replicas[0].ledger.refresh()
        assert (view.pins, view.unpin_counts, cluster.replicas[0].ledger.pin_list) == ((1,), ((1, 1),), expected)
    await cluster.admin.pin_version(2)
    assert (await cluster.admin.get_state()).pins == (1, 2)


async def test_replica_gets_the_pins_that_were_overwritten_while_it_was_stopped(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await cluster.commit_versions(2)
        await cluster.replicas[2].ledger.refresh()
        await cluster.stop_replica(2)
        admin = await cluster.connect(cluster.admin_id, 1)
        await asyncio.gather(admin.pin_version(1), admin.pin_version(2))
        await write_values(cluster.replicas[0], encode_pin_values(PinList(0), b""))
        await cluster.start_replicas(2)
        await wait_until(lambda: cluster.replicas[2].ledger.view.pins == (1, 2))
        assert cluster.replicas[2].ledger.pin_list.number == 2


async def test_unsigned_pins_and_rollbacks_of_the_previous_release_are_kept(tmp_path, monkeypatch):
    async with Cluster(tmp_path) as cluster:
        admin = await cluster.connect(cluster.admin_id)
        with monkeypatch.context() as patch:
            patch.setattr(admin_verifier, "SIGNING_RULE_VERSION", 1000)
            await cluster.commit_versions(2)
            await admin._call(Request("PUT", "/v1/pins/1", max_size=MAX_MESSAGE_SIZE))
            await admin.pin_version(2)
            await admin._call(
                Request("POST", "/v1/rollbacks", msgspec.json.encode(RollbackRequest(1, 2)), max_size=MAX_MESSAGE_SIZE)
            )
            await admin.poll_head(2, 30)
        await cluster.commit_versions()
        for request in (
            Request("DELETE", "/v1/pins/1", max_size=MAX_MESSAGE_SIZE),
            Request("POST", "/v1/rollbacks", msgspec.json.encode(RollbackRequest(2, 4)), max_size=MAX_MESSAGE_SIZE),
        ):
            with pytest.raises(RefusalError, match="needs the admin's signature"):
                await admin._call(request)
        await write_values(cluster.replicas[0], {PINS_KEY: encode_object([]), CONTROL_KEY: encode_object(Control())})
        view = await cluster.replicas[0].ledger.refresh()
        assert (view.pins, view.control.rollbacks) == ((1, 2), {3: 1})
        await admin.unpin_version(1)
        assert (await admin.get_state()).pins == (2,)


@pytest.mark.parametrize(
    "fault",
    ["none", "seal only", "no proof", "replica", "revoked", "replay", "other version", "expired", "other admin"],
)
async def test_rollback_is_signed_only_with_an_unused_approval(cluster, monkeypatch, fault):
    revoked_signer, old_roster_hash = await create_revoked_signer(cluster)
    assert await roll_back(cluster, 2) == 3
    replica, approval = cluster.replicas[0], RollbackApproval(2, 3)
    monkeypatch.setattr(replica.ledger, "commit_version", AsyncMock(return_value=False))
    if fault == "expired":
        monkeypatch.setattr("volary.protocol.admin_changes.MAX_ROLLBACK_DELAY", 0)
    proof = {
        "no proof": b"",
        "replica": create_proof(cluster, replica.signer.sign(approval)),
        "revoked": create_proof(cluster, revoked_signer.sign(approval), old_roster_hash),
        "replay": create_proof(cluster, sign_as_admin(cluster, RollbackApproval(2, 2))),
        "other version": create_proof(cluster, sign_as_admin(cluster, RollbackApproval(1, 3))),
    }.get(fault, create_proof(cluster, sign_as_admin(cluster, approval)))
    admin_id = "former/admin" if fault in ("revoked", "other admin") else cluster.admin_id
    rollback = Rollback(2, cluster.head.manifest.record_hash, replica.ledger.view.seal.rollback.model_hash, admin_id)
    seal = replace(replica.ledger.view.seal, version=4, cut=CUT_AT_OWN_REVISION, rollback=rollback)
    values = {SEAL_KEY: encode_versioned(seal), f"{ROLLBACK_PREFIX}4": proof}
    if fault != "seal only":
        values[CONTROL_KEY] = encode_object(Control(rollback_pairs=((3, 2), (4, 2))))
    await write_values(replica, values)
    view = await replica.ledger.refresh()
    if fault == "none":
        await replica.chain_verifier.verify_buffer(view.get_sealed_buffer())
    else:
        with pytest.raises(UnavailableError, match="approv"):
            await replica.chain_verifier.verify_buffer(view.get_sealed_buffer())
    assert view.control.rollbacks == ({3: 2, 4: 2} if fault in ("none", "other admin") else {3: 2})


def test_merged_pin_lists_have_every_change_in_any_order():
    base = PinList(0, 4, (1, 2, 5), ((7, 1), (5, 1)))
    lists = [base.create_successor(*change) for change in ((3, True), (7, True), (2, False), (5, False))]
    for first, *others in itertools.permutations(lists):
        for other in (*others, first):
            first = first.merge_changes(other)
        assert first == PinList(0, 5, (1, 3, 7), ((2, 1), (5, 2), (7, 1)))


async def test_list_of_a_failed_command_does_not_replace_the_confirmed_one(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await cluster.commit_versions(3)
        await cluster.replicas[2].ledger.refresh()
        await cluster.stop_replica(2)
        admin = await cluster.connect(cluster.admin_id, 1)
        await admin.pin_version(2)
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Ledger, "_write", AsyncMock(return_value=False))  # No replica writes its list back.
            failed = PinList(0, 1, (1,))
            proof = create_proof(cluster, sign_as_admin(cluster, failed))
            await write_values(cluster.replicas[0], encode_pin_values(failed, proof))
            await cluster.start_replicas(2)
            assert (await cluster.replicas[2].ledger.refresh()).pins == (1,)
        expected = PinList(0, 1, (1, 2))
        await wait_until(lambda: all(replica.ledger.pin_list == expected for replica in cluster.replicas.values()))
        await admin.pin_version(3)
        assert (await admin.get_state()).pins == (1, 2, 3)


def test_earlier_pin_list_restores_no_pin_that_a_successor_has_removed():
    rng, pin_lists = random.Random(0), [PinList(0)]
    for _ in range(1500):
        pins = pin_lists[-1].pins
        version = rng.choice(pins) if len(pins) > 3 else rng.randrange(1, 400)
        pin_lists.append(pin_lists[-1].create_successor(version, version not in pins))
    assert len(pin_lists[-1].unpin_counts) == 256
    for earlier, later in itertools.combinations(pin_lists[::5], 2):
        assert merge_pin_lists([earlier, later]) == later


async def test_pin_that_was_hidden_from_later_lists_is_kept(tmp_path):
    """Replica 0 lies, and replica 2 is as if it had been stopped during the first pin."""
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await cluster.commit_versions(3)
        await (await cluster.connect(cluster.admin_id, 1)).pin_version(1)
        await asyncio.gather(*(replica.ledger.refresh() for replica in cluster.replicas.values()))
        await cluster.stop_replica(1)
        for verifier in (cluster.replicas[index].ledger._admin_verifier for index in (0, 2)):
            verifier.verified = replace(verifier.verified, pin_list=PinList(0), pin_proof=b"")
        await write_values(cluster.replicas[0], encode_pin_values(PinList(0), b""))
        admin = await cluster.connect(cluster.admin_id, 2)
        for version in (2, 3):
            await admin.pin_version(version)
        await revoke_member(cluster, "operator/observer")  # The proof in the ledger now names an earlier roster.
        assert (await admin.get_state()).pins == (2, 3)
        await cluster.start_replicas(1)
        await wait_until(lambda: all(replica.ledger.view.pins == (1, 2, 3) for replica in cluster.replicas.values()))
        await admin.unpin_version(1)
        for replica in cluster.replicas.values():
            assert (await replica.ledger.refresh()).pins == (2, 3)


async def test_list_of_a_failed_command_does_not_replace_that_of_an_admin_who_was_revoked_since(cluster):
    directory = cluster.consortium.directory
    credentials, member = provision_member(directory, load_authority(directory), MemberSpec("former/admin", Role.ADMIN))
    await change_roster(cluster, lambda roster: add_members(roster, {"former/admin": member}))
    replica, failed = cluster.replicas[0], PinList(0, 1, (2,))
    assert await replica.ledger.change_pin(1, True, Signer(credentials).sign(PinList(0, 1, (1,))))
    await revoke_member(cluster, "former/admin")
    await write_values(replica, encode_pin_values(failed, create_proof(cluster, sign_as_admin(cluster, failed))))
    assert (await replica.ledger.refresh()).pins == (1,)


async def test_false_model_hash_of_an_approved_rollback_is_not_committed(tmp_path, monkeypatch):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await cluster.commit_versions(2)
        expected, describe_rollback = await download_model(cluster, 1), Rollbacks._describe_rollback

        async def describe_falsely(*arguments):
            return replace(await describe_rollback(*arguments), model_hash="0" * 64)

        monkeypatch.setattr(Rollbacks, "_describe_rollback", describe_falsely)
        monkeypatch.setattr(cluster.replicas[0].committer, "_correct_model_hash", AsyncMock(return_value=False))
        assert await roll_back(cluster, 1) == 3
        head = await (await cluster.connect(cluster.admin_id)).poll_head()
        assert head.manifest.rollback.model_hash == describe_snapshot(1, expected).model_hash
        assert np.array_equal(await download_model(cluster, 3), expected)


@pytest.mark.parametrize("is_repeated", [False, True])
async def test_rollback_that_the_previous_release_seals_does_not_stop_commits(cluster, monkeypatch, is_repeated):
    monkeypatch.setattr(scheduler, "STEP_STAGGER_SECONDS", 600 if is_repeated else 0)
    replica, client = cluster.replicas[0], await cluster.connect(trainer := cluster.trainer_ids[0])
    update_id = (await client.submit_update(*cluster.create_update(trainer, 3, 2))).update_id
    rollback = Rollback(1, cluster.head.manifest.record_hash, cluster.head.head.hash, cluster.admin_id)
    seal = replace(replica.ledger.view.seal, version=3, cut=CUT_AT_OWN_REVISION, rollback=rollback, rule_version=8)
    control = Control(rollback_pairs=((3, 1),))
    await write_values(replica, {SEAL_KEY: encode_versioned(seal), CONTROL_KEY: encode_object(control)})
    if is_repeated:
        assert await roll_back(cluster, 1) == 3
        assert replica.ledger.view.control.rollbacks == {3: 1}
    else:
        await wait_until(lambda: replica.ledger.view.head.version == 3)
        assert (await client.poll_head(2, 30)).manifest.rollback is None
        [entry] = (await replica._metadata.read([CONTROL_KEY])).entries
        assert entry.value == encode_object(Control())
        for other in cluster.trainer_ids[1 : replica.ledger.view.parameters.buffer_size]:
            await (await cluster.connect(other)).submit_update(*cluster.create_update(other, 3, 3))
        await client.poll_head(3, 30)
        assert (await client.get_outcome(update_id)).state is UpdateState.MERGED


async def write_approved_pair(cluster, version, restored_version):
    approval = sign_as_admin(cluster, RollbackApproval(restored_version, 0))
    control = Control(rollback_pairs=((version, restored_version),))
    values = {CONTROL_KEY: encode_object(control), f"{ROLLBACK_PREFIX}{version}": create_proof(cluster, approval)}
    await write_values(cluster.replicas[0], values)


async def test_approval_holds_only_for_the_next_version(cluster):
    await cluster.replicas[0].chain_verifier.verify_head()
    for pair in ((1, 0), (2, 1), (2, 77), (3, 77), (4, 1)):
        await write_approved_pair(cluster, *pair)
        assert (await cluster.replicas[0].ledger.refresh()).control.rollbacks == {}
    assert await roll_back(cluster, 1) == 3


async def test_rollback_is_removed_once_its_manifest_refutes_it(cluster, monkeypatch):
    """As at a replica that was stopped while the version was committed."""
    with monkeypatch.context() as patch:
        patch.setattr(ChainVerifier, "has_rollback", lambda *_: None)
        await write_approved_pair(cluster, 2, 0)
        assert (await cluster.replicas[0].ledger.refresh()).control.rollbacks == {2: 0}
        await cluster.stop_replica(0)
        await cluster.start_replicas(0)
    ledger = cluster.replicas[0].ledger
    await wait_until(lambda: not ledger.view.control.rollbacks)
    assert await roll_back(cluster, 1) == 3
    await wait_until(lambda: not ledger._admin_verifier.verified.unconfirmed_pairs)
    assert ledger.view.control.rollbacks == {3: 1}


@pytest.mark.parametrize("key", [ROSTER_KEY, RULE_VERSION_KEY])
@pytest.mark.parametrize("is_pin", [False, True])
async def test_change_is_not_written_after_a_write_that_may_outdate_its_proof(cluster, monkeypatch, key, is_pin):
    """The other replicas would ignore an unsigned change after the switch, or a proof with an earlier roster."""
    replica = cluster.replicas[0]
    ledger, write = replica.ledger, replica.ledger._write

    async def write_after_change(*arguments):
        [entry] = [entry for entry in ledger.view.get_content().entries if entry.key == key]
        await write_values(replica, {key: entry.value})
        return await write(*arguments)

    monkeypatch.setattr(ledger, "_write", write_after_change)
    if is_pin:
        assert not await ledger.change_pin(1, True, sign_as_admin(cluster, ledger.pin_list.create_successor(1, True)))
    else:
        rollback, approval = Rollback(1, "", "", cluster.admin_id), sign_as_admin(cluster, RollbackApproval(1, 2))
        assert not await ledger.seal_rollback(rollback, bytes(32), ledger.view.seal.rule_version, 0.0, approval)


@pytest.mark.parametrize("is_committed", [False, True])
async def test_replica_without_a_saved_state_gives_up_only_an_uncommitted_rollback(cluster, is_committed):
    if is_committed:
        assert await roll_back(cluster, 1) == 3
    await write_values(cluster.replicas[0], {CONTROL_KEY: encode_object(Control(rollback_pairs=((3, 1),)))})
    await cluster.stop_replica(0)
    (cluster.configs[0].data_directory / "verified_changes").unlink()
    await cluster.start_replicas(0)
    assert (await cluster.replicas[0].ledger.refresh()).control.rollbacks == {3: 1}
    await write_values(cluster.replicas[0], {CONTROL_KEY: encode_object(Control())})
    assert (await cluster.replicas[0].ledger.refresh()).control.rollbacks == ({3: 1} if is_committed else {})


async def test_number_of_a_rollback_is_near_the_head(cluster, monkeypatch):
    """A saved number above the clock would make `volary store restore sign` fail."""
    monkeypatch.setattr(
        "volary.store.commit.rollbacks.Rollbacks.seal_rollback", AsyncMock(return_value=3 + MAX_ROLLBACK_DELAY)
    )
    with pytest.raises(IntegrityError, match="cannot be version"):
        await cluster.admin.request_rollback(RollbackRequest(1, 2))
