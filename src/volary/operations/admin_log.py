"""An admin's own copy of the rosters, pins and rollbacks that the store confirmed. A backup may be older than they are.

Each change is one file, so concurrent commands need no lock.
"""

import contextlib
import logging
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Self, TypeVar

from volary.client.store_client import StoreClient
from volary.configuration import Credentials
from volary.files import create_directory, list_files, write_file_atomically
from volary.identity.pem import load_certificate
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import InputError, IntegrityError, UnavailableError
from volary.protocol.messages import Witness
from volary.protocol.roster import Roster, Signed

T = TypeVar("T")

_SUFFIX = ".changes"

logger = logging.getLogger(__name__)


def is_admin_log(path: Path) -> bool:
    return path.suffix == _SUFFIX


def _get_chain_path(credentials: Credentials, chain_id: str) -> Path:
    authority_hash = compute_hash(load_certificate(credentials.authority_certificate).tbs_certificate_bytes)
    return Path(authority_hash[:16], compute_hash(chain_id.encode())[:16])


class AdminLog:
    """The changes of one chain, in the files `NUMBER.roster`, `VERSION.pin` and `VERSION.rollback`.

    A second roster with the same number is `NUMBER.HASH.roster`. `VERSION.hash` names the manifest of a pin.
    `0.witness` is the head after the last pin or rollback.
    """

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    @classmethod
    def open_chain(cls, credentials: Credentials, chain_id: str) -> Self:
        return cls(credentials.private_key.with_suffix(_SUFFIX) / _get_chain_path(credentials, chain_id))

    @classmethod
    def open_copy(cls, path: Path, credentials: Credentials, chain_id: str) -> Self:
        """`path` is another admin's `.changes` directory."""
        if not (directory := path / _get_chain_path(credentials, chain_id)).is_dir():
            raise InputError(f"{path} holds no change of this model")
        return cls(directory)

    def read_rosters(self) -> list[Signed]:
        """Return them in ascending order of number."""
        return [_read_file(path, Signed) for _, path in self._list_entries("roster")]

    def read_unmerged_rosters(self) -> list[Signed]:
        """Return the lost rosters whose manual steps `merge` has printed. Their other changes still count."""
        return [_read_file(path, Signed) for _, path in self._list_entries("unmerged")]

    def save_roster(self, signed: Signed) -> None:
        """It never replaces another roster, which may be the only copy of a lost change."""
        path, other_path = self._get_roster_paths(signed)
        data = encode_object(signed)
        with _log_write_error(path):
            is_taken = other_path.exists() or (path.exists() and path.read_bytes() != data)
            _write_file(other_path if is_taken else path, data)

    def delete_roster(self, signed: Signed, keeps_copy: bool = False) -> None:
        """With `keeps_copy`, the file is renamed to `NUMBER.HASH.unmerged`."""
        paths = self._get_roster_paths(signed)
        for path in paths:
            with _log_deletion_error(path):
                if path.read_bytes() == encode_object(signed):
                    path.replace(paths[1].with_suffix(".unmerged")) if keeps_copy else path.unlink()

    def _get_roster_paths(self, signed: Signed) -> tuple[Path, Path]:
        number, name = decode_object(signed.body, Roster).number, compute_hash(encode_object(signed))
        return self._get_path("roster", number), self.directory / f"{number}.{name[:16]}.roster"

    def list_pins(self, unpin_counts: Mapping[int, int] | None = None) -> list[int]:
        """Omit those that any admin has unpinned since, according to the ledger's `unpin_counts`."""
        return [
            version
            for version in self._list_numbers("pin")
            if not self._get_path("pin", version).stat().st_size
            or (unpin_counts or {}).get(version, 0) <= self._read_entry("pin", version, int)
        ]

    def save_pin(self, version: int, unpin_count: int | None = None) -> None:
        """`unpin_count` was read after the pin. It tells a later unpin from the loss of this pin."""
        self._save_entry("pin", version, b"" if unpin_count is None else encode_object(unpin_count))

    def read_pin_hash(self, version: int) -> str | None:
        """Release 0.8.0 saved none."""
        return self._read_entry("hash", version, str) if self._get_path("hash", version).exists() else None

    def save_pin_hash(self, version: int, manifest_hash: str) -> None:
        self._save_entry("hash", version, encode_object(manifest_hash))

    def delete_pin(self, version: int) -> None:
        for path in (self._get_path("pin", version), self._get_path("hash", version)):
            with _log_deletion_error(path):
                path.unlink()

    def read_rollbacks(self) -> dict[int, int]:
        """Return the restored version by the rollback's own."""
        return {version: self._read_entry("rollback", version, int) for version in self._list_numbers("rollback")}

    def save_rollback(self, version: int, restored_version: int) -> None:
        self._save_entry("rollback", version, encode_object(restored_version))

    def read_witness(self) -> Witness | None:
        return self._read_entry("witness", 0, Witness) if self._list_numbers("witness") else None

    def save_witness(self, witness: Witness) -> None:
        self._save_entry("witness", 0, encode_object(witness))

    def _get_path(self, kind: str, number: int) -> Path:
        return self.directory / f"{number}.{kind}"

    def _list_numbers(self, kind: str) -> list[int]:
        return [number for number, _ in self._list_entries(kind)]

    def _list_entries(self, kind: str) -> list[tuple[int, Path]]:
        """An unreadable directory is an error, since it may hold a change that the store has lost."""
        try:
            paths = list_files(self.directory, f"*.{kind}")
        except OSError as error:
            raise InputError(f"cannot read the admin's saved changes in {self.directory}: {error.strerror}") from error
        return sorted((int(prefix), path) for path in paths if (prefix := path.name.partition(".")[0]).isdecimal())

    def _read_entry(self, kind: str, number: int, value_type: type[T]) -> T:
        return _read_file(self._get_path(kind, number), value_type)

    def _save_entry(self, kind: str, number: int, data: bytes) -> None:
        with _log_write_error(path := self._get_path(kind, number)):
            _write_file(path, data)


def _read_file(path: Path, value_type: type[T]) -> T:
    try:
        return decode_object(path.read_bytes(), value_type)
    except IntegrityError as error:
        raise InputError(f"{path} is damaged; delete it: {error}") from error


def _write_file(path: Path, data: bytes) -> None:
    create_directory(path.parent)
    write_file_atomically(path, data)


@contextlib.contextmanager
def _log_write_error(path: Path) -> Iterator[None]:
    """The store has already accepted the change, so a failure here does not fail the command."""
    try:
        yield
    except OSError as error:
        logger.warning("a restore may lose %s %s, since a write failed: %s", path.suffix[1:], path.stem, error)


@contextlib.contextmanager
def _log_deletion_error(path: Path) -> Iterator[None]:
    try:
        with contextlib.suppress(FileNotFoundError):
            yield
    except OSError as error:
        logger.warning("a restore will repeat %s %s until you delete its file: %s", path.suffix[1:], path.stem, error)


async def open_admin_log(client: StoreClient, credentials: Credentials) -> AdminLog:
    """Also verifies that the store accepts the client's certificate, serves its chain, and has the saved head."""
    _, signed = await client.get_roster()
    log = AdminLog.open_chain(credentials, signed.chain_id)
    if (witness := log.read_witness()) is not None:
        await client.present_witness(witness)
    return log


async def save_head(client: StoreClient, log: AdminLog) -> None:
    """Keep the proof of the versions that a confirmed change names. No trainer may have seen them."""
    with contextlib.suppress(UnavailableError):
        await client.poll_head()
    if client.witness.head is not None:
        log.save_witness(client.witness)
