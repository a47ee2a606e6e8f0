"""A replica that writes to the ledger can neither change the pins nor roll back without an admin's signature."""

import asyncio
from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace

from tests.support.cluster import Cluster, wait_until
from tests.support.trainers import change_roster, roll_back, sign_as_admin
from volary.client.transport import Request
from volary.identity.pem import load_authority
from volary.identity.provisioning import MemberSpec, provision_member
from volary.identity.roster import add_members, revoke_members
from volary.identity.signatures import Signer
from volary.protocol.admin_changes import MAX_ROLLBACK_DELAY, PinList, RollbackApproval
from volary.protocol.chain import Rollback
from volary.protocol.encoding import encode_object
from volary.protocol.errors import IntegrityError, RefusalError, UnavailableError
from volary.protocol.messages import RollbackRequest
from volary.protocol.roster import Role
from volary.store.ledger import admin_verifier
from volary.store.ledger.admin_verifier import AdminProof, encode_pin_values
from volary.store.ledger.view import (
    CONTROL_KEY,
    CUT_AT_OWN_REVISION,
    PINS_KEY,
    ROLLBACK_PREFIX,
    RULE_VERSION_KEY,
    SEAL_KEY,
    Control,
    encode_versioned,
)
from volary.store.metadata.interface import Transaction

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
            await admin._call(Request("PUT", "/v1/pins/1"))
            await admin.pin_version(2)
            await admin._call(Request("POST", "/v1/rollbacks", msgspec.json.encode(RollbackRequest(1, 2))))
            await admin.poll_head(2, 30)
        await cluster.commit_versions()
        for request in (
            Request("DELETE", "/v1/pins/1"),
            Request("POST", "/v1/rollbacks", msgspec.json.encode(RollbackRequest(2, 4))),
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


async def test_number_of_a_rollback_is_near_the_head(cluster, monkeypatch):
    """A saved number above the clock would make `volary store restore sign` fail."""
    monkeypatch.setattr(
        "volary.store.commit.rollbacks.Rollbacks.seal_rollback", AsyncMock(return_value=3 + MAX_ROLLBACK_DELAY)
    )
    with pytest.raises(IntegrityError, match="cannot be version"):
        await cluster.admin.request_rollback(RollbackRequest(1, 2))
