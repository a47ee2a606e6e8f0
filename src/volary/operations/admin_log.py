"""An admin's own copy of the rosters, pins and rollbacks that the store confirmed. A backup may be older than they are.

Each change is one file, so concurrent commands need no lock.
"""

import contextlib
import logging
from collections.abc import Mapping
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
        return [self._read_entry("roster", number, Signed) for number in self._list_numbers("roster")]

    def save_roster(self, signed: Signed) -> None:
        self._save_entry("roster", decode_object(signed.body, Roster).number, encode_object(signed))

    def delete_roster(self, number: int) -> None:
        self._delete_entry("roster", number)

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

    def delete_pin(self, version: int) -> None:
        self._delete_entry("pin", version)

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
        """An unreadable directory is an error, since it may hold a change that the store has lost."""
        try:
            return sorted(int(path.stem) for path in list_files(self.directory, f"*.{kind}") if path.stem.isdecimal())
        except OSError as error:
            raise InputError(f"cannot read the admin's saved changes in {self.directory}: {error.strerror}") from error

    def _read_entry(self, kind: str, number: int, value_type: type[T]) -> T:
        try:
            return decode_object(self._get_path(kind, number).read_bytes(), value_type)
        except IntegrityError as error:
            raise InputError(f"{self._get_path(kind, number)} is damaged; delete it: {error}") from error

    def _save_entry(self, kind: str, number: int, data: bytes) -> None:
        """The store has already accepted the change, so a failure here does not fail the command."""
        try:
            create_directory(self.directory)
            write_file_atomically(self._get_path(kind, number), data)
        except OSError as error:
            logger.warning("a restore may lose %s %d, since a write failed: %s", kind, number, error)

    def _delete_entry(self, kind: str, number: int) -> None:
        try:
            self._get_path(kind, number).unlink(missing_ok=True)
        except OSError as error:
            logger.warning("a restore will repeat %s %d until you delete its file: %s", kind, number, error)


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
