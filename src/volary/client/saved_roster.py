"""The roster that a member trusted last, in a file beside its certificate. The admin writes the first one."""

from pathlib import Path

import msgspec

from volary.files import read_file_if_readable, write_file_atomically
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import InputError, IntegrityError
from volary.protocol.quorum import Quorum
from volary.protocol.roster import Role, Roster

_PUBLIC_FILE_MODE = 0o644


class TrustedRoster(msgspec.Struct, frozen=True):
    """The part of a roster that decides what a client accepts."""

    number: int
    quorum: Quorum
    admin_fingerprints: frozenset[str]

    @classmethod
    def from_roster(cls, roster: Roster) -> "TrustedRoster":
        admins = roster.select_members(Role.ADMIN).values()
        fingerprints = frozenset(fingerprint for member in admins for fingerprint in member.fingerprints)
        return cls(roster.number, Quorum.from_roster(roster), fingerprints)


def get_roster_path(certificate_path: Path, chain_id: str) -> Path:
    suffix = f"-{chain_id.partition('.')[0]}" if chain_id else ""
    return certificate_path.with_name(f"{certificate_path.stem}{suffix}.roster")


def read_trusted_roster(path: Path) -> TrustedRoster | None:
    try:
        return None if (data := read_file_if_readable(path)) is None else decode_object(data, TrustedRoster)
    except IntegrityError as error:
        raise InputError(f"{path}: {error}; copy another member's file, or delete it") from error


def read_newest_roster(directory: Path, chain_id: str) -> TrustedRoster | None:
    """Return the newest saved roster of the members whose certificates are in `directory`."""
    rosters = (read_trusted_roster(get_roster_path(path, chain_id)) for path in sorted(directory.glob("*.crt")))
    return max(filter(None, rosters), key=lambda roster: roster.number, default=None)


def write_trusted_roster(path: Path, roster: TrustedRoster) -> None:
    write_file_atomically(path, encode_object(roster), _PUBLIC_FILE_MODE)
