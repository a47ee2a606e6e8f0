"""The roster that a member trusted last, in a file beside its certificate. The admin writes the first one."""

from pathlib import Path

from volary.files import read_file_if_readable, write_file_atomically
from volary.identity.roster_descent import TrustedRoster
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import InputError, IntegrityError

_PUBLIC_FILE_MODE = 0o644


def get_roster_path(certificate_path: Path, chain_id: str) -> Path:
    suffix = f"-{chain_id.partition('.')[0]}" if chain_id else ""
    return certificate_path.with_name(f"{certificate_path.stem}{suffix}.roster")


def read_trusted_roster(path: Path) -> TrustedRoster | None:
    try:
        return None if (data := read_file_if_readable(path)) is None else decode_object(data, TrustedRoster)
    except IntegrityError as error:
        raise InputError(f"{path}: {error}; copy another member's file") from error


def read_newest_roster(directory: Path, chain_id: str) -> TrustedRoster | None:
    """Return the newest saved roster of the members whose certificates are in `directory`."""
    rosters = (read_trusted_roster(get_roster_path(path, chain_id)) for path in sorted(directory.glob("*.crt")))
    return max(filter(None, rosters), key=lambda roster: roster.number, default=None)


def write_trusted_roster(path: Path, roster: TrustedRoster) -> None:
    write_file_atomically(path, encode_object(roster), _PUBLIC_FILE_MODE)
