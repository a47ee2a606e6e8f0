"""Exhaustive, bounded models of restores. They call the decisions of `volary.store.recovery.epochs`.

Each model also runs with one rule removed, and must then find a violation.
"""

import functools
import itertools
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from volary.identity.roster import renew_member, revoke_members, revoke_old_certificates
from volary.operations.roster_sources import KnownRosters
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import InputError
from volary.protocol.roster import Epoch, Member, Parameters, Role, Roster
from volary.store.recovery.epochs import RosterTree, check_installation, choose_epoch_number, select_members

pytestmark = pytest.mark.simulation

START_TIME = 1_800_000_000
DAY = 86_400
PARTICIPANT_SETS = ((0,), (1,), (0, 1))


def explore(initial, list_successors):
    """Return the number of states, and the first violation that a successor raises as AssertionError."""
    visited, pending = {initial}, [initial]
    try:
        while pending:
            for state in list_successors(pending.pop()):
                if state not in visited:
                    visited.add(state)
                    pending.append(state)
    except AssertionError as error:
        return len(visited), str(error).splitlines()[0]
    return len(visited), None


class Disk(NamedTuple):
    epoch: int | None = 0
    """An index into `World.epochs`. None: the disk is empty."""
    version: int = 0
    nonce: int | None = None
    is_installed: bool = False
    """It holds an unused initial ledger."""


class SignedEpoch(NamedTuple):
    number: int
    unix_time: int
    nonces: tuple[tuple[int, int], ...]


class World(NamedTuple):
    """Two replicas, one backup of version 0, and two admins that share no file. Time advances with each `sign`."""

    disks: tuple[Disk, ...] = (Disk(), Disk())
    epochs: tuple[SignedEpoch, ...] = (SignedEpoch(0, 0, ((0, 0), (1, 0))),)
    published: frozenset[tuple[int, int]] = frozenset({(0, 0)})
    """(number, epoch)"""
    nonce_count: int = 0
    loss_count: int = 0


class NumberModel:
    def __init__(self, admin_offsets=(0,), replica_offset_by_epoch=(0, 0), choose_number=None, checks_nonce=True):
        self._admin_offsets = admin_offsets
        self._replica_offsets = replica_offset_by_epoch
        self._choose_number = choose_number or choose_epoch_number
        self._checks_nonce = checks_nonce

    def list_successors(self, world):
        for index, disk in enumerate(world.disks):
            replace_disk = functools.partial(self._replace_disk, world, index)
            if disk.epoch is not None and world.loss_count < 2:
                yield replace_disk(Disk(None))._replace(loss_count=world.loss_count + 1)
            if disk.nonce is None and world.nonce_count < 3:
                yield replace_disk(disk._replace(nonce=world.nonce_count + 1))._replace(
                    nonce_count=world.nonce_count + 1
                )
            if disk.nonce is not None:
                yield replace_disk(disk._replace(nonce=None))  # cancel
                yield replace_disk(Disk(None, nonce=disk.nonce))  # An interrupted `install`.
                yield from map(replace_disk, self._install(world, index))
        yield from self._sign(world)
        yield from self._commit(world)

    def _replace_disk(self, world, index, disk):
        return world._replace(disks=(*world.disks[:index], disk, *world.disks[index + 1 :]))

    def _get_clocks(self, world):
        """Return the true time, and that of the replicas."""
        true_time = START_TIME + len(world.epochs)
        return true_time, true_time + self._replica_offsets[min(len(world.epochs), 2) - 1]

    def _sign(self, world):
        true_time, replica_time = self._get_clocks(world)
        for indices, offset in (
            itertools.product(PARTICIPANT_SETS, self._admin_offsets) if len(world.epochs) < 3 else ()
        ):
            disks = [world.disks[index] for index in indices]
            if all(disk.nonce is not None for disk in disks):
                try:
                    number = self._choose_number(
                        true_time + offset, [replica_time], [0, *(disk.version for disk in disks)]
                    )
                except InputError:
                    continue
                nonces = tuple((index, disk.nonce) for index, disk in zip(indices, disks, strict=True))
                yield world._replace(epochs=(*world.epochs, SignedEpoch(number, true_time + offset, nonces)))

    def _install(self, world, index):
        for epoch_index, epoch in list(enumerate(world.epochs))[1:]:
            nonces = {str(key): str(nonce) for key, nonce in epoch.nonces}
            nonce = str(world.disks[index].nonce) if self._checks_nonce else nonces.get(str(index))
            replica_time = START_TIME + len(world.epochs) + self._replica_offsets[epoch_index - 1]
            try:
                check_installation(
                    Epoch(epoch.number, epoch.unix_time, "", "", "", nonces), str(index), nonce, replica_time
                )
            except InputError:
                continue
            yield Disk(epoch_index, epoch.number - 1, is_installed=True)

    def _commit(self, world):
        """An epoch starts only with all of its replicas. An old one may keep running beside it."""
        for epoch_index, epoch in enumerate(world.epochs):
            indices = [index for index, _ in epoch.nonces]
            disks = [world.disks[index] for index in indices]
            if any(disk.epoch != epoch_index or disk.nonce is not None for disk in disks):
                continue
            if len({disk.is_installed for disk in disks}) > 1 or (version := disks[0].version + 1) > epoch.number + 1:
                continue
            assert all(number != version for number, _ in world.published), "two models share a number"
            shared_epochs = {key for key, other in enumerate(world.epochs) if set(dict(other.nonces)) & set(indices)}
            earlier = [number for number, key in world.published if key in shared_epochs]
            assert version > max(earlier), "a replica published a lower number"
            new_disks = [
                Disk(epoch_index, version) if index in indices else disk for index, disk in enumerate(world.disks)
            ]
            yield world._replace(disks=tuple(new_disks), published=world.published | {(version, epoch_index)})


def test_no_number_is_reused_although_a_backup_is_restored_twice_by_admins_with_wrong_clocks():
    state_count, violation = explore(World(), NumberModel(admin_offsets=(-DAY, 0, DAY)).list_successors)
    assert violation is None and state_count > 10_000


@pytest.mark.parametrize(
    "options",
    [
        {"choose_number": lambda unix_time, prepare_times, known_numbers: max(known_numbers) + 10**6},
        {"checks_nonce": False},
        # The documented limit: every clock was ahead in the first restore, and the second has none of its data.
        {"admin_offsets": (0, DAY), "replica_offset_by_epoch": (DAY, 0)},
    ],
    ids=["fixed increment", "no nonce", "all clocks wrong"],
)
def test_number_model_finds_the_violation(options):
    assert explore(World(), NumberModel(**options).list_successors)[1] is not None


TRAINER_ID = "bank/trainer"
REPLICAS = {"bank/store": "store"}
FIRST_ROSTER = Roster(
    0,
    None,
    Parameters(1, 0),
    {
        "a/admin": Member(Role.ADMIN, ("a",)),
        "bank/store": Member(Role.REPLICA, ("store",), "https://store:1"),
        TRAINER_ID: Member(Role.TRAINER, ("0",)),
    },
)


class Consortium(NamedTuple):
    """Rosters are hashes. A log holds the ancestors of its rosters too."""

    current: str
    backup: str
    logs: tuple[frozenset[str], ...] = (frozenset(), frozenset())
    revoked: frozenset[str] = frozenset()
    """What the admins have revoked, as they would state it: a member's revocation covers its later renewals."""
    families: tuple[frozenset[str], ...] = (frozenset({"0"}),)
    revoked_families: frozenset[int] = frozenset()
    step_count: int = 0


class RosterModel:
    def __init__(self, max_step_count, merges_branches=True):
        self._max_step_count = max_step_count
        self._merges_branches = merges_branches
        self._rosters = {}
        self.initial = Consortium(*[self._add_roster(FIRST_ROSTER)] * 2)

    def _add_roster(self, roster):
        self._rosters[name := compute_hash(encode_object(roster))] = roster
        return name

    def _create_tree(self, names):
        pending, rosters = list(names), {}
        for name in pending:
            if name and name not in rosters:
                rosters[name] = self._rosters[name]
                pending.append(rosters[name].parent)
        return RosterTree(rosters)

    def _save_roster(self, state, admin, roster, parent, number=None):
        name = self._add_roster(replace(roster, number=number or self._rosters[parent].number + 1, parent=parent))
        return state._replace(
            current=name, logs=tuple(log | {name} if key == admin else log for key, log in enumerate(state.logs))
        )

    def list_successors(self, state):
        self._check_merge(state)
        if state.step_count < self._max_step_count:
            state = state._replace(step_count=state.step_count + 1)
            yield state._replace(backup=state.current)
            for admin in (0, 1):
                yield self._restore(state, admin)
                yield from self._change_member(state, admin)

    def _restore(self, state, admin):
        """The other admin's log is missing."""
        tree = self._create_tree([state.backup, *state.logs[admin]])
        roster, number = (
            select_members(tree, tree.find_base(state.backup), ("a/admin", "a"), REPLICAS),
            1000 * state.step_count,
        )
        parent = KnownRosters(tree, {}, set(tree.rosters)).find_newest_descendant(state.backup)
        return self._save_roster(state, admin, replace(roster, epoch=Epoch(number, 0, "", "", "", {})), parent, number)

    def _change_member(self, state, admin):
        roster, fingerprint = self._rosters[state.current], str(state.step_count)
        save_roster = functools.partial(self._save_roster, admin=admin, parent=state.current)
        merged, _ = self._create_tree([state.current, *state.logs[admin]]).merge_branches(state.current)
        if merged.members != roster.members:  # Roster commands refuse to run before `merge`.
            yield save_roster(state, roster=merged)
        elif (member := roster.members.get(TRAINER_ID)) is None:
            added = replace(roster, members=roster.members | {TRAINER_ID: Member(Role.TRAINER, (fingerprint,))})
            yield save_roster(state._replace(families=(*state.families, frozenset({fingerprint}))), roster=added)
        else:
            keys = {key for key, family in enumerate(state.families) if family & set(member.fingerprints)}
            yield save_roster(
                state._replace(revoked_families=state.revoked_families | keys),
                roster=revoke_members(roster, [TRAINER_ID]),
            )
            if len(member.fingerprints) > 1:
                revoked = state.revoked | set(member.fingerprints[:-1])
                yield save_roster(state._replace(revoked=revoked), roster=revoke_old_certificates(roster, [TRAINER_ID]))
            else:
                families = tuple(
                    family | {fingerprint} if key in keys else family for key, family in enumerate(state.families)
                )
                yield save_roster(
                    state._replace(families=families), roster=renew_member(roster, TRAINER_ID, fingerprint)
                )

    def _check_merge(self, state):
        """With both logs, a restore and a `merge` list no revoked certificate, and lose no member."""
        names = [*state.logs[0], *state.logs[1]] if self._merges_branches else []
        tree = self._create_tree([state.backup, *names])
        restored = select_members(tree, tree.find_base(state.backup), ("a/admin", "a"), REPLICAS)
        merged, _ = self._create_tree([state.current, *names]).merge_branches(state.current)
        revoked = state.revoked.union(*(state.families[key] for key in state.revoked_families))
        for roster in (restored, merged):
            member = roster.members.get(TRAINER_ID)
            assert revoked.isdisjoint(member.fingerprints if member else ()), "a revoked certificate is listed"
            assert member or revoked >= frozenset().union(*state.families), "a member is lost"


def test_no_revocation_or_member_is_lost_by_two_admins_and_repeated_restores():
    model = RosterModel(max_step_count=5)
    state_count, violation = explore(model.initial, model.list_successors)
    assert violation is None and state_count > 5_000


def test_roster_model_finds_the_violation_without_the_admins_logs():
    model = RosterModel(max_step_count=2, merges_branches=False)
    assert explore(model.initial, model.list_successors)[1] == "a revoked certificate is listed"
