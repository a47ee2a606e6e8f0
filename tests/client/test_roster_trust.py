import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from volary.client.roster_trust import RosterTrust
from volary.identity.provisioning import MemberSpec, provision_consortium
from volary.identity.roster import compute_roster_hash
from volary.identity.signatures import SignatureError, Signer, Verifier
from volary.protocol.encoding import encode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import Head
from volary.protocol.roster import Role, Signature

HEAD = Head(0, 1, "0" * 64)
REPLICA_IDS = [f"{name}/store" for name in "abcd"]
ADMIN_IDS = [f"{name}/admin" for name in "xyz"]


class Store:
    """Serves a chain of rosters. Each URL is a replica's ID, and has the roster at its index in `served_indices`."""

    def __init__(self, directory):
        specs = [MemberSpec(name, Role.REPLICA, f"https://{name[0]}:1", f"https://{name[0]}:2") for name in REPLICA_IDS]
        specs += [MemberSpec(name, Role.ADMIN) for name in ADMIN_IDS]
        self.consortium = provision_consortium(directory, specs, {"weight": np.zeros(1, np.float32)})
        self.rosters, self.served_indices = [], {}
        verifier = Verifier(self.consortium.credentials["x/admin"].authority_certificate)
        self.create_trust = lambda: RosterTrust(verifier, self.read_path, lambda: REPLICA_IDS[:3], directory / "a.crt")
        self.trust = self.create_trust()

    def get_signer(self, name):
        return Signer(self.consortium.credentials[f"{name}/admin" if name in "xyz" else f"{name}/store"])

    def append_roster(self, names, admin_name):
        members = {key: member for key, member in self.consortium.roster.members.items() if key[0] in names}
        parent = compute_roster_hash(self.rosters[-1]) if self.rosters else None
        roster = replace(self.consortium.roster, number=len(self.rosters), parent=parent, members=members)
        self.rosters.append(self.get_signer(admin_name).sign(roster))

    async def read_path(self, url, path):
        if path == "/v1/roster":
            return msgspec.json.encode(self.rosters[self.served_indices.get(url, -1)])
        return next(encode_object(item) for item in self.rosters if path.endswith(compute_roster_hash(item)))

    async def verify_head(self, names):
        """The first signer serves the head."""
        first, *others = map(self.get_signer, names)
        signed = first.sign(HEAD)
        signatures = tuple(Signature(signer.certificate, signer.sign_body(signed.body)) for signer in others)
        return await self.trust.verify_statement(replace(signed, cosignatures=signatures), Head, f"{names[0]}/store")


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
    with pytest.raises(UnavailableError, match="valid signatures of 1 of the roster's 3"):
        await store.verify_head("a")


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
    with pytest.raises(UnavailableError, match="valid signatures of 0 "):
        await store.verify_head("ab")
    store.append_roster("aby", "y")
    store.trust = store.create_trust()
    with pytest.raises(SignatureError, match="not signed by an admin"):
        await store.verify_head("ba")
    store.served_indices["c/store"], store.trust = 3, store.create_trust()
    assert await store.verify_head("cd") == HEAD
