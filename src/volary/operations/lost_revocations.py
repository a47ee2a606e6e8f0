"""Revocations in rosters that a recovery could not restore, which later recoveries repeat in a new roster."""

import contextlib
import itertools
from collections import Counter
from collections.abc import Iterable, Sequence

import msgspec
from msgspec.structs import replace

from volary.operations.change_log import ChangeLog
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import InputError
from volary.protocol.roster import Role, Roster

_ENTRY_KIND = "lost-revocations"


class LostRevocation(msgspec.Struct, frozen=True):
    member_id: str
    fingerprint: str
    revocation_count: int
    """Of `fingerprint` in the lost history. `add` can list a revoked certificate again."""
    remaining_fingerprints: tuple[str, ...]
    """Of the member in the last lost roster. Empty if the member was revoked."""


def save_lost_revocations(change_log: ChangeLog, first_lost_number: int) -> None:
    """Call before the rosters from `first_lost_number` on are deleted from `change_log`."""
    rosters = _read_rosters(change_log)
    counts = _count_revocations(rosters)
    common_counts = _count_revocations(roster for roster in rosters if roster.number < first_lost_number)
    revocations = []
    for member_id, fingerprint in counts - common_counts:
        member = rosters[-1].members.get(member_id)
        if fingerprint not in (fingerprints := member.fingerprints if member else ()):
            revocations.append(LostRevocation(member_id, fingerprint, counts[member_id, fingerprint], fingerprints))
    if revocations:
        entry_number = max(change_log.list_numbers(_ENTRY_KIND), default=0) + 1
        change_log.save_entry(_ENTRY_KIND, entry_number, encode_object(revocations))


def read_lost_revocations(change_log: ChangeLog) -> list[LostRevocation]:
    return [
        revocation
        for number in change_log.list_numbers(_ENTRY_KIND)
        for revocation in change_log.read_entry(_ENTRY_KIND, number, list[LostRevocation])
    ]


def cancel_lost_revocations(change_log: ChangeLog, parent: Roster, roster: Roster) -> None:
    """Delete those whose certificate this admin has added again in `roster`, which the store has accepted."""
    added_ids = roster.members.keys() - parent.members.keys()
    fingerprints = {fingerprint for key in added_ids for fingerprint in roster.members[key].fingerprints}
    with contextlib.suppress(InputError, OSError):  # The next recovery reports a damaged or unreadable file.
        for number in change_log.list_numbers(_ENTRY_KIND):
            revocations = change_log.read_entry(_ENTRY_KIND, number, list[LostRevocation])
            if (remaining := [item for item in revocations if item.fingerprint not in fingerprints]) != revocations:
                change_log.save_entry(_ENTRY_KIND, number, encode_object(remaining))


def select_missing_revocations(change_log: ChangeLog, revocations: Iterable[LostRevocation]) -> list[LostRevocation]:
    """Return the `revocations` that no roster in `change_log` has repeated."""
    counts = _count_revocations(_read_rosters(change_log))
    return [item for item in revocations if counts[item.member_id, item.fingerprint] < item.revocation_count]


def apply_revocations(roster: Roster, revocations: Sequence[LostRevocation]) -> Roster:
    """A member that has only revoked fingerprints gets those of its lost renewal, or is removed."""
    revoked_fingerprints = {item.fingerprint for item in revocations}
    members = dict(roster.members)
    for member_id, remaining in {item.member_id: item.remaining_fingerprints for item in revocations}.items():
        if (member := members.get(member_id)) is None or revoked_fingerprints.isdisjoint(member.fingerprints):
            continue
        # A member that was revoked as a whole also loses any later renewal.
        for candidates in (member.fingerprints, remaining) if remaining else ():
            if fingerprints := tuple(item for item in candidates if item not in revoked_fingerprints):
                members[member_id] = replace(member, fingerprints=fingerprints)
                break
        else:
            del members[member_id]
    return replace(roster, members=members)


def _read_rosters(change_log: ChangeLog) -> list[Roster]:
    return [decode_object(change_log.read_roster(number).body, Roster) for number in change_log.list_numbers("roster")]


def _count_revocations(rosters: Iterable[Roster]) -> Counter[tuple[str, str]]:
    """Count by member ID and fingerprint. Replicas are omitted, since the restored store may need them for a quorum."""
    return Counter(
        (member_id, fingerprint)
        for parent, roster in itertools.pairwise(rosters)
        for member_id, member in parent.members.items()
        if member.role is not Role.REPLICA
        for fingerprint in member.fingerprints
        if member_id not in roster.members or fingerprint not in roster.members[member_id].fingerprints
    )
