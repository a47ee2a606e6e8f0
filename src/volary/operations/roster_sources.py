"""Verifies rosters from backups, disks and admins' logs, which may be incomplete and may have branches."""

import contextlib
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass

from volary.identity.certificates import read_fingerprint
from volary.identity.roster import validate_roster_change
from volary.identity.signatures import Verifier
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import IntegrityError, RefusalError
from volary.protocol.roster import Role, Roster, Signed
from volary.store.recovery.epochs import RosterTree


@dataclass(frozen=True)
class KnownRosters:
    tree: RosterTree
    signed_rosters: dict[str, Signed]
    """By hash."""
    rooted_names: set[str]
    """Those with every ancestor."""

    def find_newest_descendant(self, name: str) -> str:
        """Return the rooted roster with the highest number that is `name`, or descends from it in its epoch."""
        if name not in self.rooted_names:
            raise IntegrityError(f"roster {name} does not descend from this consortium's first roster")
        return next(other for other in reversed(self.tree.rosters) if self.is_descendant(other, name))

    def is_descendant(self, name: str, ancestor_name: str) -> bool:
        """Return whether `name` is rooted, and is `ancestor_name` or descends from it in its epoch."""
        return (
            name in self.rooted_names
            and ancestor_name in self.tree.list_ancestors(name)
            and self.tree.rosters[name].epoch == self.tree.rosters[ancestor_name].epoch
        )


def list_admin_fingerprints(roster: Roster) -> set[str]:
    return {fingerprint for admin in roster.select_members(Role.ADMIN).values() for fingerprint in admin.fingerprints}


def collect_rosters(
    blobs: Iterable[bytes],
    read_blob: Callable[[str], bytes | None],
    verifier: Verifier,
    admin_fingerprints: Collection[str] = (),
) -> KnownRosters:
    """Return those of `blobs` and their ancestors that are authorized. A damaged or foreign one is left out.

    `admin_fingerprints` are the current admins, from whom a store accepts a lost roster without its parent.
    """
    candidates: dict[str, tuple[Roster, Signed]] = {}
    pending = list(blobs)
    while pending:
        if (name := compute_hash(data := pending.pop())) not in candidates:
            with contextlib.suppress(IntegrityError):
                signed = decode_object(data, Signed)
                roster, _ = verifier.verify(signed, Roster, Role.ADMIN)
                candidates[name] = roster, signed
                pending += filter(None, [read_blob(roster.parent)]) if roster.parent else ()
    rosters: dict[str, Roster] = {}
    rooted_names: set[str] = set()
    for name, (roster, signed) in sorted(candidates.items(), key=lambda item: item[1][0].number):
        if _is_authorized(roster, signed, rosters, roster.parent in candidates, verifier, admin_fingerprints):
            rosters[name] = roster
            if roster.parent is None or roster.parent in rooted_names:
                rooted_names.add(name)
    return KnownRosters(RosterTree(rosters), {name: candidates[name][1] for name in rosters}, rooted_names)


def _is_authorized(
    roster: Roster,
    signed: Signed,
    earlier: dict[str, Roster],
    has_parent: bool,
    verifier: Verifier,
    admin_fingerprints: Collection[str],
) -> bool:
    """Without its parent, a roster needs a current admin, or one of the last known roster of its epoch."""
    if roster.parent is None or has_parent or roster.is_epoch_start:
        try:
            validate_roster_change(earlier.get(roster.parent or ""), roster.parent, signed, verifier)
        except RefusalError:
            return False
        return True
    previous = [item for item in earlier.values() if item.epoch == roster.epoch and item.number < roster.number][-1:]
    fingerprint = read_fingerprint(signed.certificate)
    return any(fingerprint in admin_fingerprints or fingerprint in list_admin_fingerprints(item) for item in previous)
