"""The decisions of a restore. No I/O.

Invariant: an epoch starts only if each of its replicas has installed it with an unused nonce, its number exceeds that
of every version and roster before it, and its roster lists no certificate that any known roster has revoked, unless it
was added again later. An epoch's first roster is signed before the epoch starts, which it may never do, so no setting
is taken from it in another branch.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from volary.identity.roster import MAX_FINGERPRINT_COUNT
from volary.protocol.errors import InputError
from volary.protocol.roster import Epoch, Member, Role, Roster, get_bank
from volary.store.recovery.roster_fields import (
    BUFFER_KEY,
    copy_settings,
    list_setting_keys,
    merge_additions,
    merge_policies,
)
from volary.store.recovery.setting_merge import SettingMerge

VERSIONS_PER_SECOND = 1000
"""More than any store commits, since each version needs two fsynced transactions and a step."""
MAX_CLOCK_DIFFERENCE_SECONDS = 300.0


def choose_epoch_number(
    unix_time: float, prepare_times: Iterable[float], known_numbers: Iterable[int], requested_number: int | None = None
) -> int:
    """Return the admin's clock in milliseconds.

    A lost history continued beyond every backup, and another restore may have used the same backup. No number that is
    derived from the surviving data can exceed theirs, but the clock does.
    """
    prepare_time = max(prepare_times)
    if prepare_time > unix_time + MAX_CLOCK_DIFFERENCE_SECONDS:
        raise InputError(
            f"a replica's clock was {prepare_time - unix_time:.0f} s ahead of this machine's; correct the wrong one, "
            "and run `volary store restore prepare` again if it is the replica's"
        )
    clock_number = int(max(unix_time, prepare_time) * VERSIONS_PER_SECOND)
    number, known_number = max(clock_number, requested_number or 0), max(known_numbers)
    if number <= known_number:
        raise InputError(
            f"the number {known_number} is already used, but the clock gives {clock_number}; correct the clock, or, if "
            "it was ahead in an earlier restore, pass a --first-version above every version since"
        )
    return number


def check_installation(epoch: Epoch, member_id: str, nonce: str | None, unix_time: float) -> None:
    """Raise InputError unless the replica `member_id`, whose unused nonce is `nonce`, may install `epoch`."""
    if nonce is None or epoch.nonces.get(member_id) != nonce:
        raise InputError(
            f"epoch {epoch.number} was not signed for the current `volary store restore prepare` of {member_id}; "
            "an epoch can be installed only once, so prepare and sign a new one"
        )
    if epoch.unix_time > unix_time + MAX_CLOCK_DIFFERENCE_SECONDS:
        raise InputError(
            f"the admin's clock was {epoch.unix_time - unix_time:.0f} s ahead of this machine's; correct the wrong "
            "one, and sign a new epoch if it is the admin's"
        )


class _Revocation(NamedTuple):
    key: str
    generation: int
    """The number of earlier revocations of `key` in its branch."""
    roster_name: str


class RosterTree:
    """Every known roster. A restore from older data starts a branch, and the lost branch may hold revocations."""

    def __init__(self, rosters: Mapping[str, Roster]) -> None:
        """`rosters` is by hash. One whose parent is unknown counts as a child of the last known one of its epoch."""
        self.rosters = dict(sorted(rosters.items(), key=lambda item: (item[1].number, item[0])))
        self._parents: dict[str, str] = {}
        self._origins: dict[str, str] = {}
        """By fingerprint: that of the certificate with which its member was added."""
        self._revocations: set[_Revocation] = set()
        """Those that no readmission has undone."""
        self._overridden_revocations: set[_Revocation] = set()
        """Those that a later epoch has undone, although its admin may not have known them."""
        readmissions: list[tuple[_Revocation, Roster]] = []
        # By roster hash, then by key: the last revocation in that roster's branch.
        last_revocations: dict[str, dict[str, _Revocation]] = {}
        revoked_keys: dict[str, set[str]] = {}
        for name, roster in self.rosters.items():
            if parent_name := self._find_parent(roster):
                self._parents[name] = parent_name
            parent = self.rosters[parent_name] if parent_name else replace(roster, members={})
            for member_id, member in roster.members.items():
                # A renewal keeps a certificate. A merged roster may instead have those of a later addition.
                kept = [
                    item for item in parent.members.get(member_id, member).fingerprints if item in member.fingerprints
                ]
                origin = (kept or member.fingerprints)[0]
                for fingerprint in member.fingerprints:
                    self._origins.setdefault(fingerprint, self._origins.get(origin, origin))
            # An epoch drops the replicas that did not take part, and revokes none.
            previous = [
                item for item in parent.members.values() if item.role is not Role.REPLICA or not roster.is_epoch_start
            ]
            inherited = last_revocations.get(parent_name or "", {})
            inherited_keys = revoked_keys.get(parent_name or "", set())
            readmitted_keys = self._list_readmitted_keys(roster, inherited_keys)
            removed_keys = self._list_keys(previous) - self._list_keys(roster.members.values()) - readmitted_keys
            added = {
                key: _Revocation(key, inherited[key].generation + 1 if key in inherited else 0, name)
                for key in removed_keys
            }
            self._revocations.update(added.values())
            readmissions += [(inherited[key], roster) for key in inherited_keys & readmitted_keys]
            last_revocations[name] = inherited | added if added else inherited
            revoked_keys[name] = (inherited_keys | removed_keys) - readmitted_keys
        for revocation, roster in readmissions:
            self._undo_revocation(revocation, roster)
        parent_names = set(self._parents.values())
        self.leaf_names = [name for name in self.rosters if name not in parent_names]
        """Oldest first."""
        self._revoked_keys = {item.key for item in self._revocations}

    def _undo_revocation(self, revocation: _Revocation, readmitting_roster: Roster) -> None:
        """It is undone in every branch that inherited it. So are its counterparts in the branches of earlier epochs."""
        self._revocations.discard(revocation)
        if not readmitting_roster.is_epoch_start:
            counterparts = self._revocations.intersection(
                revocation._replace(roster_name=name)
                for name, roster in self.rosters.items()
                if roster.epoch_number < readmitting_roster.epoch_number
            )
            self._revocations -= counterparts
            # The revocations of an epoch's first roster are copies of those that `sign` was given.
            if not self.rosters[revocation.roster_name].is_epoch_start:
                self._overridden_revocations |= counterparts

    def list_overridden_member_ids(self, name: str, revoking_names: Collection[str]) -> list[str]:
        """Return the members of `name` whose revocation in a diverged one of `revoking_names` a later epoch undid."""
        names = {item for item in self.list_diverged_names(name) if not self.rosters[item].is_epoch_start}
        names.intersection_update(revoking_names)
        keys = {item.key for item in self._overridden_revocations if item.roster_name in names}
        return [key for key, member in self.rosters[name].members.items() if keys & self._list_keys([member])]

    def _find_parent(self, roster: Roster) -> str | None:
        if roster.parent is None or self.rosters.get(roster.parent, roster).number < roster.number:
            return roster.parent
        earlier = [(name, item) for name, item in self.rosters.items() if item.number < roster.number]
        names = [name for name, item in earlier if item.epoch == roster.epoch]
        return names[-1] if names else None

    def _list_keys(self, members: Iterable[Member]) -> set[str]:
        """A certificate has two keys: its own, and one that it shares with its renewals."""
        fingerprints = {fingerprint for member in members for fingerprint in member.fingerprints}
        return fingerprints | {f"member {self._origins[fingerprint]}" for fingerprint in fingerprints}

    def _list_readmitted_keys(self, roster: Roster, revoked_keys: set[str]) -> set[str]:
        """A renewed certificate undoes its member's revocation only if it is in `revoked_keys`, those of its branch.

        Otherwise a restore may have listed it without knowing its origin.
        """
        fingerprints = {item for member in roster.members.values() for item in member.fingerprints}
        replica_keys = self._list_keys(roster.select_members(Role.REPLICA).values())
        origins = fingerprints | {self._origins[item] for item in fingerprints & revoked_keys}
        return fingerprints | {f"member {item}" for item in origins} | replica_keys

    def is_revoked(self, fingerprint: str) -> bool:
        """Return whether any branch has revoked the certificate, or its member."""
        return not self._revoked_keys.isdisjoint([fingerprint, f"member {self._origins.get(fingerprint)}"])

    def has_own_revocation(self, name: str) -> bool:
        """Return whether another branch has a revocation that the chain of `name` has not repeated since their fork."""
        ancestors = set(self.list_ancestors(name))
        for other_name in {item.roster_name for item in self._revocations} - ancestors:
            later_names = ancestors.difference(self.list_ancestors(other_name))
            keys = {item.key for item in self._revocations if item.roster_name == other_name}
            if keys - {item.key for item in self._revocations if item.roster_name in later_names}:
                return True
        return False

    def list_ancestors(self, name: str) -> list[str]:
        """Return `name` and its ancestors, newest first."""
        names = [name]
        while parent_name := self._parents.get(names[-1]):
            names.append(parent_name)
        return names

    def find_base(self, name: str) -> str:
        """Return the newest roster that a store has confirmed, and that is `name` or descends from it."""
        names = (other for other in reversed(self.rosters) if other == name or not self.rosters[other].is_epoch_start)
        return next(other for other in names if name in self.list_ancestors(other))

    def merge_branches(self, base_name: str, reported_names: Collection[str] = ()) -> tuple[Roster, list[str]]:
        """Return the roster `base_name` with every branch's changes, and the settings that conflict with that result.

        Its replicas stay as they are. The conflicts of the rosters `reported_names` are omitted.
        """
        base, branch_names = self.rosters[base_name], self._list_branches(base_name)
        leaves, branches = ([self.rosters[name] for name in names] for names in (self.leaf_names, branch_names))
        members: dict[str, Member] = {}
        for roster in (*sorted(leaves, key=lambda leaf: not leaf.is_epoch_start), base):
            for member_id, member in roster.members.items():
                if member.role is not Role.REPLICA and (merged := self._merge_member(members.get(member_id), member)):
                    members[member_id] = merged
        settings, conflicts = SettingMerge(self.rosters, self.list_ancestors, base_name), list[str]()
        for name, branch in zip(branch_names, branches, strict=True):
            shared_ids = sorted(branch.members.keys() & members.keys())
            member_ids = [key for key in shared_ids if branch.members[key].role is members[key].role]
            branch_conflicts = settings.add_branch(name, list(list_setting_keys(branch, member_ids)))
            conflicts += [] if name in reported_names else branch_conflicts
        sources = {key: self.rosters[name] for key, name in settings.source_names.items()}
        roster = copy_settings(replace(base, members=members), sources)
        trainer_ids = set(roster.select_members(Role.TRAINER))
        limit = max([roster.parameters.max_trainers_per_bank, *Counter(map(get_bank, trainer_ids)).values()])
        roster = merge_additions(roster, sources.get(BUFFER_KEY, base), branches, trainer_ids - base.members.keys())
        roster = replace(
            roster,
            parameters=replace(roster.parameters, max_trainers_per_bank=limit),
            members=roster.members | base.select_members(Role.REPLICA),
        )
        if policies := [item.privacy for item in (base, *branches, *leaves) if item.privacy]:
            roster = replace(roster, privacy=(merged_policy := merge_policies(policies)))
            conflicts += [
                f"the schedule of the privacy policy in roster {item.number}, {item.privacy}"
                for name, item in zip(branch_names, branches, strict=True)
                if name not in reported_names and item.privacy and not merged_policy.can_replace(item.privacy)
            ]
        if any(leaf.requires_certificates for leaf in leaves):
            roster = replace(roster, requires_certificates=True)
        return roster, conflicts

    def _list_branches(self, base_name: str) -> list[str]:
        """Return the last confirmed roster of each branch that does not lead to `base_name`, newest first."""
        names = {
            next((name for name in self.list_ancestors(leaf) if not self.rosters[name].is_epoch_start), base_name)
            for leaf in self.leaf_names
        }
        return [name for name in reversed(self.list_diverged_names(base_name)) if name in names]

    def list_diverged_names(self, name: str) -> list[str]:
        """Return the rosters that share an ancestor with `name` and do not lead to it, oldest first."""
        ancestors = self.list_ancestors(name)
        related_names = dict.fromkeys(ancestors, False)
        for other in self.rosters:
            if other not in related_names and self._parents.get(other) in related_names:
                related_names[other] = True
        return [other for other, is_diverged in related_names.items() if is_diverged]

    def _merge_member(self, other: Member | None, member: Member) -> Member | None:
        others = other.fingerprints if other and other.role is member.role else ()
        origins = {self._origins[item] for item in member.fingerprints}
        # The last ones stay: the renewals of `member`, in preference to the certificates of a separate addition.
        separate = [item for item in others if self._origins[item] not in origins]
        fingerprints = [*separate, *member.fingerprints, *others]
        accepted = [item for item in dict.fromkeys(fingerprints) if not self.is_revoked(item)]
        return replace(member, fingerprints=tuple(accepted[-MAX_FINGERPRINT_COUNT:])) if accepted else None

    def find_replica(self, base_name: str, member_id: str, fingerprint: str) -> Member | None:
        """Prefer an entry with `fingerprint` to others, and `base_name` to the newest confirmed roster."""
        confirmed = [roster for roster in reversed(self.rosters.values()) if not roster.is_epoch_start]
        entries = (roster.members.get(member_id) for roster in (self.rosters[base_name], *confirmed))
        replicas = [member for member in entries if member and member.role is Role.REPLICA]
        return min(replicas, key=lambda member: fingerprint not in member.fingerprints, default=None)


def select_members(tree: RosterTree, base_name: str, admin: tuple[str, str], replicas: Mapping[str, str]) -> Roster:
    """Return the merged roster with exactly `replicas`, and with `admin`. Each is a member ID with a fingerprint.

    Their certificates count even if their renewal is lost, since the authority's holder presents them.
    """
    for member_id, fingerprint in (admin, *replicas.items()):
        if tree.is_revoked(fingerprint):
            raise InputError(f"this certificate of {member_id} was revoked, so it cannot take part in a restore")
    roster, _ = tree.merge_branches(base_name)
    members = {key: member for key, member in roster.members.items() if member.role is not Role.REPLICA}
    members[admin[0]] = _add_fingerprint(members.get(admin[0], Member(Role.ADMIN, ())), admin[1])
    for member_id, fingerprint in replicas.items():
        if (member := tree.find_replica(base_name, member_id, fingerprint)) is None:
            raise InputError(f"no roster lists the replica {member_id}; add the `.changes` directory of its admin")
        accepted = tuple(item for item in member.fingerprints if not tree.is_revoked(item))
        members[member_id] = _add_fingerprint(replace(member, fingerprints=accepted), fingerprint)
    return replace(roster, members=members)


def _add_fingerprint(member: Member, fingerprint: str) -> Member:
    if fingerprint in member.fingerprints:
        return member
    return replace(member, fingerprints=(*member.fingerprints, fingerprint)[-MAX_FINGERPRINT_COUNT:])
