"""Decides whether a roster may replace a trusted one, for clients, replicas, storage nodes and `volary verify`.

Invariant: a roster descends from the trusted one only through consecutive numbers, where each roster names the one
before it by hash and is signed by one of its admins. A later epoch starts from the authority's signature instead.
"""

from collections.abc import Awaitable, Callable
from typing import TypeAlias

import msgspec

from volary.identity.certificates import read_fingerprint
from volary.identity.roster import compute_roster_hash, validate_roster_change
from volary.identity.signatures import SignatureError, Verifier
from volary.protocol.encoding import decode_object
from volary.protocol.errors import RefusalError
from volary.protocol.quorum import Quorum
from volary.protocol.roster import Role, Roster, Signed, decode_roster

ReadRoster: TypeAlias = Callable[[str], Awaitable[bytes]]
"""Returns the blob that it has verified to have the given hash."""


class TrustedRoster(msgspec.Struct, frozen=True):
    """The part of a roster that decides what a member accepts."""

    number: int
    quorum: Quorum
    admin_fingerprints: frozenset[str]
    hash: str = ""
    """Empty in a file of release 0.8.0."""

    @classmethod
    def from_roster(cls, roster: Roster, roster_hash: str = "") -> "TrustedRoster":
        admins = roster.select_members(Role.ADMIN).values()
        fingerprints = frozenset(fingerprint for member in admins for fingerprint in member.fingerprints)
        return cls(roster.number, Quorum.from_roster(roster), fingerprints, roster_hash)

    @classmethod
    def from_signed(cls, signed: Signed) -> "TrustedRoster":
        return cls.from_roster(decode_object(signed.body, Roster), compute_roster_hash(signed))

    def is_same_roster(self, signed: Signed) -> bool:
        other = self.from_signed(signed)
        return self in (other, msgspec.structs.replace(other, hash=""))

    def has_signer(self, signed: Signed) -> bool:
        return read_fingerprint(signed.certificate) in self.admin_fingerprints


async def verify_descent(
    trusted: TrustedRoster | None, signed: Signed, read_roster: ReadRoster, verifier: Verifier
) -> None:
    """Raise IntegrityError unless `signed` is `trusted` or descends from it; with None, from some first roster.

    Descent does not prove that the store has committed `signed`.
    """
    roster, _ = verifier.verify(signed, Roster, Role.ADMIN)
    if trusted is not None and roster.number <= trusted.number:
        if trusted.is_same_roster(signed):
            return None
        raise SignatureError(f"roster {roster.number} does not descend from the trusted roster {trusted.number}")
    while roster.parent is not None and not roster.is_epoch_start:
        if trusted is not None and roster.number == trusted.number + 1:
            return _check_child(trusted, signed, roster)
        parent_signed = decode_object(await read_roster(roster.parent), Signed)
        parent, _ = verifier.verify(parent_signed, Roster, Role.ADMIN)
        _check_child(TrustedRoster.from_roster(parent, roster.parent), signed, roster)
        signed, roster = parent_signed, parent
    try:
        validate_roster_change(None, None, signed, verifier)
    except RefusalError as error:
        raise SignatureError(error.message) from error


async def verify_ancestor(name: str, descendant: bytes, read_roster: ReadRoster) -> Roster:
    """Return the roster with the hash `name`. Raise IntegrityError unless it is `descendant` or precedes it."""
    signed = decode_object(descendant, Signed)
    roster, own_name = decode_object(signed.body, Roster), compute_roster_hash(signed)
    if name == own_name:
        return roster
    ancestor = decode_roster(await read_roster(name))
    while roster.parent not in (None, name) and roster.number > ancestor.number:
        roster = decode_roster(await read_roster(roster.parent or ""))
    if roster.parent != name:
        raise SignatureError(f"roster {ancestor.number} with hash {name} does not precede the current roster")
    return ancestor


def _check_child(parent: TrustedRoster, signed: Signed, roster: Roster) -> None:
    if roster.number != parent.number + 1 or parent.hash not in ("", roster.parent):
        raise SignatureError(f"roster {roster.number} is not the child of roster {parent.number}")
    if not parent.has_signer(signed):
        raise SignatureError(f"roster {roster.number} is not signed by an admin of the roster before it")
