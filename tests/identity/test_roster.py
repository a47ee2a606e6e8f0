import pytest
from msgspec.structs import replace

from volary.identity.genesis import read_initial_roster
from volary.identity.pem import load_authority
from volary.identity.provisioning import MemberSpec, provision_member
from volary.identity.roster import (
    add_members,
    compute_roster_hash,
    derive_parameters,
    renew_member,
    revoke_members,
    revoke_old_certificates,
    validate_roster_change,
)
from volary.identity.signatures import Signer, Verifier
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.roster import Member, MinimumParameters, Parameters, Role, Roster

TRAINER = Member(Role.TRAINER, ("fingerprint",))


def create_trainers(indices):
    return {f"bank{index}/trainer": TRAINER for index in indices}


def create_replica(port):
    return Member(Role.REPLICA, ("fingerprint",), f"https://localhost:{port}", f"https://localhost:{port + 1}")


def find_refusal(consortium, roster, credentials=None, **overrides):
    admin = consortium.credentials[consortium.admin_id]
    current_hash = compute_roster_hash(read_initial_roster(consortium.genesis_directory))
    roster = replace(roster, **{"number": 1, "parent": current_hash, **overrides})
    signed, verifier = Signer(credentials or admin).sign(roster), Verifier(admin.authority_certificate)
    try:
        assert validate_roster_change(consortium.roster, current_hash, signed, verifier) == roster
    except RefusalError as error:
        return error.reason
    return None


@pytest.mark.parametrize(("trainer_count", "expected"), [(0, (4, 1)), (19, (4, 1)), (20, (8, 2)), (1200, (480, 120))])
def test_default_parameters(trainer_count, expected):
    assert derive_parameters(trainer_count) == Parameters(*expected)


def test_f_rises_with_the_roster_and_does_not_fall_with_it(consortium):
    grown = add_members(consortium.roster, create_trainers(range(28)))
    assert grown.parameters == Parameters(12, 3, minimum=MinimumParameters(4, 1))
    assert revoke_members(grown, create_trainers(range(28))).parameters == Parameters(
        12, 3, minimum=MinimumParameters(4, 1)
    )


def test_configured_parameters_hold_until_the_default_f_rises_above_them(consortium):
    lowered = replace(add_members(consortium.roster, create_trainers(range(28))), parameters=Parameters(5, 1, 7))
    assert add_members(lowered, create_trainers([28])).parameters == Parameters(5, 1, 7)
    assert add_members(lowered, create_trainers(range(28, 38))).parameters == Parameters(
        16, 4, 7, minimum=MinimumParameters(5, 1)
    )
    raised = replace(consortium.roster, parameters=Parameters(50, 1))
    assert add_members(raised, create_trainers(range(28))).parameters == Parameters(
        50, 3, minimum=MinimumParameters(50, 1)
    )


def test_renewal_overlaps_until_old_certificates_are_revoked(consortium):
    (original,) = consortium.roster.members["north/trainer"].fingerprints
    renewed = renew_member(consortium.roster, "north/trainer", "new")
    assert renewed.members["north/trainer"].fingerprints == (original, "new")
    assert revoke_old_certificates(renewed, ["north/trainer"]).members["north/trainer"].fingerprints == ("new",)


def test_only_a_listed_admin_certificate_authorizes_a_change(consortium, other_consortium):
    roster = consortium.roster
    assert find_refusal(consortium, roster, consortium.credentials["south/admin"]) is None
    spec = MemberSpec("south/admin", Role.ADMIN)
    unlisted, member = provision_member(consortium.directory, load_authority(consortium.directory), spec)
    self_appointed = replace(roster, members={**roster.members, "south/admin": member})
    assert find_refusal(consortium, self_appointed, unlisted) is Reason.SIGNATURE_INVALID
    for credentials in (consortium.credentials["north/store"], other_consortium.credentials["south/admin"]):
        assert find_refusal(consortium, roster, credentials) is Reason.SIGNATURE_INVALID


@pytest.mark.parametrize("overrides", [{"number": 0}, {"number": 2}, {"parent": "0" * 64}, {"parent": None}])
def test_roster_must_continue_the_chain(consortium, overrides):
    assert find_refusal(consortium, consortium.roster, **overrides) is Reason.ROSTER_CONFLICT


@pytest.mark.parametrize(
    ("members", "is_valid"),
    [
        ({f"west/t{index}": TRAINER for index in range(6)}, True),
        ({f"west/t{index}": TRAINER for index in range(7)}, False),
        ({"west/store": create_replica(1000)}, True),
        ({"west/store": create_replica(1000), "east/store": create_replica(2000)}, False),
        ({"west/store": replace(create_replica(1000), peer_url=None)}, False),
        ({"west/store": replace(create_replica(1000), url="https://store.north.example:7443")}, False),
        ({"west/store": replace(create_replica(1000), url="http://localhost:1000")}, False),
        ({"west/store": replace(create_replica(1000), peer_url="https://a,b=c:1")}, False),
        ({"west/trainer": replace(TRAINER, url="https://localhost:1000")}, False),
        ({"west/trainer": replace(TRAINER, fingerprints=())}, False),
        ({"../trainer": TRAINER}, False),
    ],
)
def test_member_rules(consortium, members, is_valid):
    reason = find_refusal(consortium, add_members(consortium.roster, members))
    assert reason is (None if is_valid else Reason.ROSTER_INVALID)


def test_last_admin_and_last_replica_stay(consortium):
    assert find_refusal(consortium, revoke_members(consortium.roster, ["consortium/admin"])) is None
    for member_ids in (["consortium/admin", "south/admin"], ["north/store"]):
        assert find_refusal(consortium, revoke_members(consortium.roster, member_ids)) is Reason.ROSTER_INVALID


def test_honest_updates_must_be_a_majority_of_the_buffer(consortium):
    assert find_refusal(consortium, consortium.roster, parameters=Parameters(5, 2)) is None
    assert find_refusal(consortium, consortium.roster, parameters=Parameters(4, 2)) is Reason.ROSTER_INVALID


@pytest.mark.parametrize(
    ("previous_count", "count", "is_raised"), [(1, 3, False), (0, 6, True), (3, 4, True), (6, 10, True), (12, 13, True)]
)
def test_adding_trainers_raises_a_byzantine_count_of_zero(previous_count, count, is_raised):
    roster = Roster(0, None, Parameters(1, 0), create_trainers(range(previous_count)))
    parameters = add_members(roster, create_trainers(range(previous_count, count))).parameters
    assert parameters == (Parameters(4, 1, minimum=MinimumParameters(1, 0)) if is_raised else Parameters(1, 0))
