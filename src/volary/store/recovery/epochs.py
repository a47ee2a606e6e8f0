"""The decisions of a restore. No I/O.

Invariant: an epoch starts only if each of its replicas has installed it with an unused nonce, its number exceeds that
of every version and roster before it, and its roster lists no certificate that any known roster has revoked.
"""

from collections import Counter
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from volary.identity.roster import MAX_FINGERPRINT_COUNT
from volary.protocol.errors import InputError
from volary.protocol.roster import Epoch, Member, Role, Roster, get_bank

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


class RosterTree:
    """Every known roster. A restore from older data starts a branch, and the lost branch may hold revocations."""

    def __init__(self, rosters: Mapping[str, Roster]) -> None:
        """`rosters` is by hash. One whose parent is unknown counts as a child of the last known one of its epoch."""
        self.rosters = dict(sorted(rosters.items(), key=lambda item: (item[1].number, item[0])))
        self._parents: dict[str, str] = {}
        self._origins: dict[str, str] = {}
        """By fingerprint: that of the certificate with which its member was added."""
        revocations: dict[str, set[str]] = {}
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
            inherited = revocations.get(parent_name or "", set())
            removed = self._list_keys(previous) - self._list_keys(roster.members.values())
            revocations[name] = (inherited | removed) - self._list_readmitted_keys(roster)
        parent_names = set(self._parents.values())
        self.leaf_names = [name for name in self.rosters if name not in parent_names]
        """Oldest first."""
        self._revoked_keys = set[str]().union(*(revocations[name] for name in self.leaf_names))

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

    def _list_readmitted_keys(self, roster: Roster) -> set[str]:
        """A renewed certificate does not undo its member's revocation: a restore may not have known its origin."""
        fingerprints = {item for member in roster.members.values() for item in member.fingerprints}
        replica_keys = self._list_keys(roster.select_members(Role.REPLICA).values())
        return fingerprints | {f"member {item}" for item in fingerprints} | replica_keys

    def is_revoked(self, fingerprint: str) -> bool:
        """Return whether any branch has revoked the certificate, or its member."""
        return not self._revoked_keys.isdisjoint([fingerprint, f"member {self._origins.get(fingerprint)}"])

    def list_ancestors(self, name: str) -> list[str]:
        """Return `name` and its ancestors, newest first."""
        names = [name]
        while parent_name := self._parents.get(names[-1]):
            names.append(parent_name)
        return names

    def merge_branches(self, preferred_name: str | None = None) -> Roster:
        """Return the roster `preferred_name`, by default the newest, with every branch's members and revocations.

        Its replicas stay as they are.
        """
        leaves = [self.rosters[name] for name in self.leaf_names]
        base = self.rosters[preferred_name] if preferred_name else leaves[-1]
        members: dict[str, Member] = {}
        for roster in (*leaves, base):
            for member_id, member in roster.members.items():
                if member.role is not Role.REPLICA and (merged := self._merge_member(members.get(member_id), member)):
                    members[member_id] = merged
        trainer_ids = [key for key, member in members.items() if member.role is Role.TRAINER]
        limit = max([base.parameters.max_trainers_per_bank, *Counter(map(get_bank, trainer_ids)).values()])
        parameters = replace(base.parameters, max_trainers_per_bank=limit)
        merged_roster = replace(base, parameters=parameters, members=members | base.select_members(Role.REPLICA))
        if policies := [leaf.privacy for leaf in leaves if leaf.privacy]:
            policy = min(policies, key=lambda item: (not item.is_closed, item.epsilon, item.delta))
            merged_roster = replace(merged_roster, privacy=policy)
        if any(leaf.requires_certificates for leaf in leaves):
            return replace(merged_roster, requires_certificates=True)
        return merged_roster

    def _merge_member(self, other: Member | None, member: Member) -> Member | None:
        others = other.fingerprints if other and other.role is member.role else ()
        origins = {self._origins[item] for item in member.fingerprints}
        # The last ones stay: the renewals of `member`, in preference to the certificates of a separate addition.
        separate = [item for item in others if self._origins[item] not in origins]
        fingerprints = [*separate, *member.fingerprints, *others]
        accepted = [item for item in dict.fromkeys(fingerprints) if not self.is_revoked(item)]
        return replace(member, fingerprints=tuple(accepted[-MAX_FINGERPRINT_COUNT:])) if accepted else None

    def find_member(self, member_id: str, role: Role) -> Member | None:
        """Return the entry in the newest roster that has one."""
        members = (roster.select_members(role).get(member_id) for roster in reversed(self.rosters.values()))
        return next(filter(None, members), None)


def select_members(tree: RosterTree, admin: tuple[str, str], replicas: Mapping[str, str]) -> Roster:
    """Return the merged roster with exactly `replicas`, and with `admin`. Each is a member ID with a fingerprint.

    Their certificates count even if their renewal is lost, since the authority's holder presents them.
    """
    for member_id, fingerprint in (admin, *replicas.items()):
        if tree.is_revoked(fingerprint):
            raise InputError(f"this certificate of {member_id} was revoked, so it cannot take part in a restore")
    roster = tree.merge_branches()
    members = {key: member for key, member in roster.members.items() if member.role is not Role.REPLICA}
    members[admin[0]] = _add_fingerprint(members.get(admin[0], Member(Role.ADMIN, ())), admin[1])
    for member_id, fingerprint in replicas.items():
        if (member := tree.find_member(member_id, Role.REPLICA)) is None:
            raise InputError(f"no roster lists the replica {member_id}; add the `.changes` directory of its admin")
        accepted = tuple(item for item in member.fingerprints if not tree.is_revoked(item))
        members[member_id] = _add_fingerprint(replace(member, fingerprints=accepted), fingerprint)
    return replace(roster, members=members)


def _add_fingerprint(member: Member, fingerprint: str) -> Member:
    if fingerprint in member.fingerprints:
        return member
    return replace(member, fingerprints=(*member.fingerprints, fingerprint)[-MAX_FINGERPRINT_COUNT:])


def list_differences(old: Roster, new: Roster) -> list[str]:
    """Describe the changes of the members and the parameters."""
    lines = ["changed the parameters"] if old.parameters != new.parameters else []
    for member_id in sorted(old.members.keys() | new.members.keys()):
        before, after = old.members.get(member_id), new.members.get(member_id)
        if before is None or after is None:
            lines.append(f"{'added' if after else 'revoked'} {member_id}")
        elif set(before.fingerprints) != set(after.fingerprints):
            lines.append(f"changed the certificates of {member_id}")
    return lines
