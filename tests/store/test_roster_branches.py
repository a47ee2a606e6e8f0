"""How `RosterTree` merges the settings, revocations and additions of branches."""

import pytest
from msgspec.structs import replace

from volary.identity.roster import add_members, revoke_members
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.roster import Epoch, Member, MinimumParameters, Parameters, Role, Roster
from volary.store.recovery.epochs import RosterTree

TRAINER = Member(Role.TRAINER, ("trainer",))
REPLICA = Member(Role.REPLICA, ("replica",), "https://replica:1")
MEMBER_ID = "bank/member"


class Branches:
    def __init__(self):
        self.rosters = {}
        self.root = self._save_roster(Roster(0, None, Parameters(4, 1), {"a/admin": Member(Role.ADMIN, ("a",))}))

    def _save_roster(self, roster):
        self.rosters[name := compute_hash(encode_object(roster))] = roster
        return name

    def append_edits(self, name, *edits):
        for edit in edits:
            name = self._save_roster(
                replace(edit(self.rosters[name]), number=self.rosters[name].number + 1, parent=name)
            )
        return name

    def start_epoch(self, name, number, edit=lambda roster: roster):
        epoch = Epoch(number, 0, "", "", "", {})
        return self._save_roster(replace(edit(self.rosters[name]), number=number, parent=name, epoch=epoch))

    @property
    def tree(self):
        return RosterTree(self.rosters)


def set_staleness(value):
    return lambda roster: replace(roster, parameters=replace(roster.parameters, max_staleness=value))


def add_member(member):
    return lambda roster: add_members(roster, {MEMBER_ID: member})


def revoke_member(roster):
    return revoke_members(roster, [MEMBER_ID])


def add_trainers(prefix, count):
    members = {f"{prefix}{index}/trainer": Member(Role.TRAINER, (f"{prefix}{index}",)) for index in range(count)}
    return lambda roster: add_members(roster, members)


@pytest.mark.parametrize(
    ("earlier_values", "later_values", "base_index", "expected_value", "expected_conflict"),
    [
        ([55], [55, 128], 0, 128, None),
        ([55], [55, 128], 1, 128, None),
        ([55], [66], 0, 66, 55),
        ([55], [66], 1, 66, 55),
        ([55], [66, 128], 0, 128, 55),
        ([55, 128], [55], 0, 128, 55),
        ([55, 128], [55], 1, 55, 128),
        ([55, 128], [66], 1, 66, None),
        ([55, 66], [55], 0, 66, 55),
        ([55], [], 1, 55, None),
        ([], [55], 0, 55, None),
    ],
)
def test_later_setting_applies_and_the_other_is_reported(
    earlier_values, later_values, base_index, expected_value, expected_conflict
):
    """The fork has the value 128."""
    branches = Branches()
    names = [
        branches.append_edits(branches.root, *map(set_staleness, earlier_values)),
        branches.append_edits(branches.start_epoch(branches.root, 1000), *map(set_staleness, later_values)),
    ]
    merged, conflicts = branches.tree.merge_branches(names[base_index])
    assert merged.parameters.max_staleness == expected_value
    expected_conflicts = [f"max_staleness={expected_conflict}"] if expected_conflict else []
    assert [conflict.split()[0] for conflict in conflicts] == expected_conflicts


@pytest.mark.parametrize("member", [TRAINER, REPLICA])
def test_readmission_undoes_the_revocation_that_another_branch_inherited(member):
    branches = Branches()
    revoked = branches.append_edits(branches.root, add_member(member), revoke_member)
    branches.start_epoch(revoked, 1000)
    readmitted = branches.append_edits(revoked, add_member(member))
    assert not branches.tree.is_revoked(member.fingerprints[0])
    branches.append_edits(readmitted, revoke_member)
    assert branches.tree.is_revoked(member.fingerprints[0])


def test_readmission_undoes_the_same_revocation_of_an_earlier_epoch_and_no_other():
    branches = Branches()
    fork = branches.append_edits(branches.root, add_member(TRAINER))
    lost = branches.append_edits(fork, revoke_member)
    branches.start_epoch(fork, 1000, revoke_member)
    branches.append_edits(branches.start_epoch(fork, 2000, revoke_member), add_member(TRAINER))
    assert not branches.tree.is_revoked("trainer")
    branches.append_edits(lost, add_member(TRAINER), revoke_member)
    assert branches.tree.is_revoked("trainer")


def test_lost_readmission_undoes_no_later_revocation():
    branches = Branches()
    fork = branches.append_edits(branches.root, add_member(TRAINER))
    branches.append_edits(fork, revoke_member, add_member(TRAINER))
    current = branches.append_edits(branches.start_epoch(fork, 1000), revoke_member)
    assert MEMBER_ID not in branches.tree.merge_branches(current)[0].members
    assert not branches.tree.has_own_revocation(current)


def test_lost_revocation_after_a_lost_readmission_is_recorded_only_by_its_branch():
    branches = Branches()
    fork = branches.append_edits(branches.root, add_member(TRAINER), revoke_member)
    branches.append_edits(fork, add_member(TRAINER), revoke_member)
    assert branches.tree.has_own_revocation(branches.start_epoch(fork, 1000))


@pytest.mark.parametrize(("lost_count", "later_count", "expected_count"), [(12, 12, 2), (16, 12, 3), (12, 0, 1)])
def test_merged_additions_raise_the_byzantine_count_once(lost_count, later_count, expected_count):
    branches = Branches()
    fork = branches.append_edits(branches.root, add_trainers("first", 4))
    branches.append_edits(fork, add_trainers("lost", lost_count))
    current = branches.append_edits(branches.start_epoch(fork, 1000), add_trainers("later", later_count))
    merged, conflicts = branches.tree.merge_branches(current)
    parameters = merged.parameters
    assert (parameters.buffer_size, parameters.max_byzantine_count) == (4 * expected_count, expected_count)
    assert conflicts == []
    if expected_count > 1:
        assert parameters.minimum == MinimumParameters(4, 1)
        assert merged.enrolments == (frozenset(key for key in merged.members if key.startswith("lost")),)
    current = branches.append_edits(current, lambda _: merged)
    assert branches.tree.merge_branches(current) == (branches.rosters[current], [])
