from urllib.parse import parse_qsl, urlsplit

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from volary.client.roster_trust import RosterTrust
from volary.client.transfer_meter import TransferMeter, current_meter
from volary.identity.provisioning import MemberSpec, provision_consortium
from volary.identity.roster import compute_roster_hash
from volary.identity.roster_descent import TrustedRoster
from volary.identity.signatures import SignatureError, Signer, Verifier
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.evaluation import EvaluationStatus
from volary.protocol.messages import Head
from volary.protocol.roster import Role, Roster, Signature
from volary.protocol.statements import StateStatement

HEAD = Head(0, 1, "0" * 64)
REPLICA_IDS = [f"{name}/store" for name in "abcd"]
ADMIN_IDS = [f"{name}/admin" for name in "xyz"]


class Store:
    """Serves a chain of rosters. Each URL is a replica's ID, and has the roster at its index in `served_indices`."""

    def __init__(self, directory):
        specs = [MemberSpec(name, Role.REPLICA, f"https://{name[0]}:1", f"https://{name[0]}:2") for name in REPLICA_IDS]
        specs += [MemberSpec(name, Role.ADMIN) for name in ADMIN_IDS]
        self.consortium = provision_consortium(directory, specs, {"weight": np.zeros(1, np.float32)})
        self.rosters, self.served_indices, self.signer_names = [], {}, {}
        self.verifier = Verifier(self.consortium.credentials["x/admin"].authority_certificate)
        paths = {name: directory / "own" / f"{name}.crt" for name in ("certificate", "authority_certificate")}
        (directory / "own").mkdir()
        credentials = replace(self.consortium.credentials["x/admin"], **paths)
        self.urls, self.urls_without_quorum = REPLICA_IDS[:3], []
        self.create_trust = lambda: RosterTrust(self.verifier, self.read_path, lambda: self.urls, credentials)
        self.trust = self.create_trust()

    def get_signer(self, name):
        return Signer(self.consortium.credentials[f"{name}/admin" if name in "xyz" else f"{name}/store"])

    def append_roster(self, names, admin_name, parent_index=-1, number=None):
        members = {key: member for key, member in self.consortium.roster.members.items() if key[0] in names}
        parent = self.rosters[parent_index] if self.rosters else None
        number = (decode_object(parent.body, Roster).number + 1 if parent else 0) if number is None else number
        parent_hash = parent and compute_roster_hash(parent)
        roster = replace(self.consortium.roster, number=number, parent=parent_hash, members=members)
        self.rosters.append(self.get_signer(admin_name).sign(roster))

    def serve_fork(self, true_index):
        """Replica a presents the last roster, with only its own signature."""
        self.served_indices = dict.fromkeys(REPLICA_IDS[1:], true_index)
        self.signer_names["a/store"] = "a"

    def sign_together(self, value, names):
        first, *others = map(self.get_signer, names)
        signed = first.sign(value)
        signatures = tuple(Signature(signer.certificate, signer.sign_body(signed.body)) for signer in others)
        return replace(signed, cosignatures=signatures)

    async def read_path(self, url, path, max_size):
        current_meter.get(TransferMeter()).server_id = url = url.removeprefix("alias of ")
        if path.startswith("/v1/state"):
            if url in self.urls_without_quorum:
                raise RefusalError(Reason.UNAVAILABLE, "no quorum")
            signed = self.rosters[self.served_indices.get(url, -1)]
            names = [key[0] for key in decode_object(signed.body, Roster).select_members(Role.REPLICA)]
            nonce = dict(parse_qsl(urlsplit(path).query))["nonce"]
            state = StateStatement(0, nonce, compute_roster_hash(signed), (), EvaluationStatus(), 0)
            return msgspec.json.encode(self.sign_together(state, self.signer_names.get(url, names)))
        if path == "/v1/roster":
            return msgspec.json.encode(self.rosters[self.served_indices.get(url, -1)])
        return next(encode_object(item) for item in self.rosters if path.endswith(compute_roster_hash(item)))

    async def verify_head(self, names):
        """The first signer serves the head."""
        return await self.trust.verify_statement(self.sign_together(HEAD, names), Head, f"{names[0]}/store")


@pytest.fixture
def store(tmp_path):
    return Store(tmp_path)


async def test_client_follows_a_replaced_replica_and_never_returns_to_it(store):
    store.append_roster("abcx", "x")
    assert await store.verify_head("ab") == HEAD
    store.append_roster("bcx", "x")
    store.append_roster("bcdx", "x")
    assert await store.verify_head("cd") == HEAD
    store.served_indices["a/store"] = 0
    with pytest.raises(UnavailableError, match="valid signatures of 1 "):
        await store.verify_head("ab")


async def test_first_replica_of_a_grown_store_is_no_quorum_for_a_new_client(store):
    for names in ("ax", "abx", "abcx"):
        store.append_roster(names, "x")
    store.served_indices["a/store"] = 0
    with pytest.raises(UnavailableError, match="only 1 of 3 replica_urls confirm"):
        await store.verify_head("a")
    assert await store.verify_head("bc") == HEAD


async def test_saved_roster_of_one_replica_is_replaced_although_that_replica_presents_it(store):
    store.append_roster("ax", "x")
    await store.verify_head("a")
    store.trust.save_roster()
    for names in ("abx", "abcx"):
        store.append_roster(names, "x")
    store.served_indices["a/store"], store.trust = 0, store.create_trust()
    with pytest.raises(UnavailableError, match="has roster 0, expected at least 2"):
        await store.verify_head("a")


@pytest.mark.parametrize(("parent_index", "number"), [(0, 1), (0, 2), (0, 1000), (1, 1000), (2, 3)])
async def test_admins_roster_that_does_not_descend_from_the_trusted_one_is_refused(store, parent_index, number):
    store.append_roster("abcx", "x")
    store.append_roster("abcx", "x")
    await store.verify_head("ab")
    store.append_roster("abx", "x", 0, 2)
    store.append_roster("ax", "x", parent_index, number)
    store.serve_fork(1)
    with pytest.raises(SignatureError, match=r"not the child|does not descend"):
        await store.verify_head("a")
    assert store.trust.signed_roster == store.rosters[1]


async def test_roster_that_the_store_has_not_committed_is_refused(store):
    store.append_roster("abcx", "x")
    await store.verify_head("ab")
    store.append_roster("abx", "x")
    store.serve_fork(0)
    with pytest.raises(UnavailableError, match="valid signatures of 1 "):
        await store.trust.fetch_roster("a/store")
    assert store.trust.trusted.number == 0


@pytest.mark.parametrize("saved_names", ["ax", "abx", "abcx"])
async def test_new_process_refuses_an_uncommitted_roster_of_two_replicas(store, saved_names):
    for names in ("ax", "abx", "abcx"):
        store.append_roster(names, "x")
        if names == saved_names:
            await store.trust.fetch_roster("a/store")
            store.trust.save_roster()
    store.append_roster("abx", "x")
    store.serve_fork(2)
    store.urls, store.urls_without_quorum, store.trust = ["a/store"], ["a/store"], store.create_trust()
    with pytest.raises(RefusalError, match="no quorum"):
        await store.trust.fetch_roster("a/store")
    assert store.trust.signed_roster is None


async def test_roster_that_adds_the_second_replica_is_accepted_without_a_quorum_until_a_later_one_is_certified(store):
    for names in ("ax", "abx"):
        store.append_roster(names, "x")
    store.urls, store.urls_without_quorum = ["a/store"], ["a/store"]
    assert (await store.trust.fetch_roster("a/store"))[1] == store.rosters[1]
    store.append_roster("abcx", "x")
    store.urls, store.served_indices = REPLICA_IDS[:3], {"a/store": 1}
    with pytest.raises(UnavailableError, match="has roster 1, expected at least 2"):
        await store.trust.fetch_roster("a/store")


async def test_replica_with_two_urls_is_no_majority_for_a_new_client(store):
    store.append_roster("abcx", "x")
    store.append_roster("ax", "x")
    store.serve_fork(0)
    store.urls = ["a/store", "alias of a/store", "b/store"]
    with pytest.raises(UnavailableError, match="only 1 of 2 replica_urls confirm"):
        await store.verify_head("a")


async def test_admin_that_was_revoked_after_the_saved_roster_loses_to_the_other_replicas(store):
    store.append_roster("abcxy", "x")
    await store.verify_head("ab")
    store.append_roster("abcx", "x")
    store.append_roster("aby", "y", 0)
    store.append_roster("ay", "y")
    store.serve_fork(1)
    with pytest.raises(SignatureError, match="roster 2 is not the child"):
        await store.verify_head("a")
    assert store.trust.signed_roster == store.rosters[1]


async def test_client_without_a_saved_roster_needs_descent_from_a_first_one(store):
    store.append_roster("abcx", "x")
    store.append_roster("ay", "y")
    store.urls = REPLICA_IDS[:1]
    with pytest.raises(SignatureError, match="not signed by an admin"):
        await store.verify_head("a")


async def test_saved_roster_without_a_hash_is_followed(store, tmp_path):
    store.append_roster("abcx", "x")
    saved = TrustedRoster.from_signed(store.rosters[0])
    fields = {name: getattr(saved, name) for name in ("number", "quorum", "admin_fingerprints")}
    (tmp_path / "own/certificate.roster").write_bytes(encode_object(fields))
    for names, admin_name in [("abcxy", "x"), ("abcy", "y")]:
        store.append_roster(names, admin_name)
    store.served_indices = {"b/store": 0, "c/store": 0}
    assert await store.verify_head("ab") == HEAD
    assert store.trust.trusted == TrustedRoster.from_signed(store.rosters[-1])


async def test_client_follows_a_succession_of_admins(store):
    store.append_roster("abcx", "x")
    await store.verify_head("ab")
    for names, admin_name in [("abcxy", "x"), ("abcyz", "y"), ("bcz", "z"), ("bcdz", "z")]:
        store.append_roster(names, admin_name)
    assert await store.verify_head("cd") == HEAD
    assert store.trust.trusted.number == 4


@pytest.mark.parametrize("forged_names", [["ay"], ["abcy", "ay"]])
async def test_revoked_admin_cannot_replace_the_trusted_roster(store, forged_names):
    store.append_roster("abcxy", "x")
    store.append_roster("abcx", "x")
    await store.verify_head("ab")
    for names in forged_names:
        store.append_roster(names, "y")
    with pytest.raises(SignatureError, match="roster 2 is not signed by an admin"):
        await store.verify_head("a")
    assert store.trust.trusted.number == 1


@pytest.mark.parametrize("is_own_change", [False, True])
async def test_later_process_accepts_no_majority_of_revoked_replicas_and_no_revoked_admin(store, is_own_change):
    store.append_roster("abcxy", "x")
    await store.verify_head("ab")
    store.trust.save_roster()
    for names in ("abcdx", "bcdx", "cdx"):
        store.append_roster(names, "x")
    if is_own_change:
        store.trust.record_commit(store.rosters[-1])
    else:
        await store.trust.fetch_roster("c/store")
    store.trust.save_roster()
    store.served_indices["a/store"], store.trust = 0, store.create_trust()
    with pytest.raises(UnavailableError, match="has roster 0, expected at least 3"):
        await store.verify_head("ab")
    store.served_indices["a/store"], store.trust = 3, store.create_trust()
    with pytest.raises(UnavailableError, match="valid signatures of 0 "):
        await store.verify_head("ab")
    store.append_roster("aby", "y")
    store.trust = store.create_trust()
    with pytest.raises(SignatureError, match="not signed by an admin"):
        await store.verify_head("ba")
    store.served_indices["c/store"], store.trust = 3, store.create_trust()
    assert await store.verify_head("cd") == HEAD


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing on disk names the true first roster")
async def test_client_without_a_saved_roster_refuses_a_revoked_admins_first_roster(store):
    store.append_roster("ay", "y")
    store.urls = REPLICA_IDS[:1]
    with pytest.raises((SignatureError, UnavailableError)):
        await store.verify_head("a")
