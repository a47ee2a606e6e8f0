"""An admin's own copy of the changes that the store confirmed, from which `store recover` restores lost ones.

Each change is one file, so concurrent commands need no lock.
"""

import logging
from fnmatch import fnmatch
from pathlib import Path
from typing import Self, TypeVar

from volary.client.store_client import StoreClient
from volary.configuration import Credentials
from volary.files import create_directory, list_files, write_file_atomically
from volary.identity.pem import load_certificate
from volary.identity.signatures import Verifier
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import InputError, IntegrityError, Reason, RefusalError, VolaryError
from volary.protocol.messages import Head, Status, TracedHead, Witness
from volary.protocol.roster import Role, Roster, Signed, decode_roster

T = TypeVar("T")

logger = logging.getLogger(__name__)


def _get_consortium_directory(credentials: Credentials) -> Path:
    authority_hash = compute_hash(load_certificate(credentials.authority_certificate).tbs_certificate_bytes)
    return credentials.private_key.with_suffix(".changes") / authority_hash[:16]


def _list_saved_files(directory: Path, pattern: str) -> list[Path]:
    """An unreadable directory is an error, since it may hold a change that the store has lost."""
    try:
        return sorted(list_files(directory, pattern))
    except OSError as error:
        raise InputError(f"cannot read the admin's saved changes in {directory}: {error.strerror}") from error


def _collect_fingerprints(roster: Roster, role: Role) -> set[str]:
    return {fingerprint for member in roster.select_members(role).values() for fingerprint in member.fingerprints}


class ChangeLog:
    """The changes of one chain, in the files `NUMBER.roster`, `VERSION.pin` and `VERSION.rollback`.

    `VERSION.SIGNER.head` is the newest saved head of one replica certificate: proof that those numbers were used.
    Every signer's is kept, since a restored store ignores the replicas that its roster does not list.
    `VERSION.reported-pin` and `VERSION.reported-rollback` mark the entries that a recovery has reported as lost.
    `NUMBER.reported-roster` lists the changes of the rosters that a recovery could not restore.
    `INDEX.lost-revocations` holds their revocations (`volary.operations.lost_revocations`).
    """

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    @classmethod
    def open_chain(cls, credentials: Credentials, chain_id: str) -> Self:
        return cls(_get_consortium_directory(credentials) / compute_hash(chain_id.encode())[:16])

    @classmethod
    def open_all_chains(cls, credentials: Credentials) -> list[Self]:
        return [cls(path) for path in _list_saved_files(_get_consortium_directory(credentials), "*") if path.is_dir()]

    def list_numbers(self, kind: str) -> list[int]:
        return [number for number, _ in self._list_entries(kind)]

    def _list_entries(self, pattern: str) -> list[tuple[int, str]]:
        """Return the number and the kind of each entry whose kind matches the glob `pattern`, in order."""
        names = (path.name.partition(".") for path in _list_saved_files(self.directory, f"*.{pattern}"))
        return sorted((int(number), kind) for number, _, kind in names if number.isdecimal() and fnmatch(kind, pattern))

    def save_entry(self, kind: str, number: int, data: bytes = b"") -> None:
        """The store has already accepted the change, so a failure here does not fail the command."""
        try:
            create_directory(self.directory)
            write_file_atomically(self._get_path(kind, number), data)
        except OSError as error:
            logger.warning(
                "`store recover` may be unable to restore %s %d, since a write failed: %s", kind, number, error
            )

    def read_entry(self, kind: str, number: int, value_type: type[T]) -> T:
        try:
            return decode_object(self._get_path(kind, number).read_bytes(), value_type)
        except IntegrityError as error:
            raise self._create_damage_error(kind, number, error) from error

    def _create_damage_error(self, kind: str, number: int, error: IntegrityError) -> InputError:
        return InputError(f"{self._get_path(kind, number)} is damaged; delete it: {error}")

    def delete_entry(self, kind: str, number: int) -> None:
        """As in `save_entry`, a failure does not fail the command."""
        try:
            self._get_path(kind, number).unlink(missing_ok=True)
        except OSError as error:
            logger.warning(
                "%s %d may count as lost until you delete its file, and a lost roster blocks roster commands: %s",
                kind,
                number,
                error,
            )

    def _get_path(self, kind: str, number: int) -> Path:
        return self.directory / f"{number}.{kind}"

    def save_roster(self, signed: Signed) -> None:
        self.save_entry("roster", decode_object(signed.body, Roster).number, encode_object(signed))

    def read_roster(self, number: int) -> Signed:
        return self.read_entry("roster", number, Signed)

    def save_pin(self, version: int, status: Status) -> None:
        """`status` was read after the pin. Its count of unpins tells a later unpin from the loss of this pin."""
        count = None if status.unpin_counts is None else dict(status.unpin_counts).get(version, 0)
        self.save_entry("pin", version, b"" if count is None else encode_object(count))

    def is_unpinned(self, version: int, status: Status) -> bool:
        """Return whether any admin has unpinned `version` since the saved pin. False if that is not known."""
        has_count = self._get_path("pin", version).stat().st_size > 0
        return has_count and dict(status.unpin_counts or ()).get(version, 0) > self.read_entry("pin", version, int)

    def read_heads(self, verifier: Verifier) -> list[Signed]:
        """Return the saved heads, highest version first."""
        heads: list[Signed] = []
        for version, kind in reversed(self._list_entries("*.head")):
            try:
                signed = self.read_entry(kind, version, Signed)
            except FileNotFoundError:  # A concurrent command has presented and replaced it.
                continue
            try:
                verifier.verify(signed, Head, Role.REPLICA)
            except IntegrityError as error:
                raise self._create_damage_error(kind, version, error) from error
            heads.append(signed)
        return heads

    async def present_saved_heads(self, client: StoreClient) -> None:
        """The store halts if it has lost one. This admin may have pinned a version that no trainer has seen."""
        for signed in self.read_heads(client.verifier):
            await client.present_witness(Witness(signed))

    async def check_head_roster(self, client: StoreClient) -> None:
        """Raise InputError if the store lacks the roster of the newest saved head, such as another admin's."""
        for signed in self.read_heads(client.verifier)[:1]:
            if (number := decode_object(signed.body, TracedHead).roster_number) > (await client.get_roster())[0].number:
                raise InputError(
                    f"the store has lost roster {number}; run `volary store recover` as every admin. If none restores "
                    "it, repeat the lost changes and then pin a version, which saves a newer head"
                )

    def save_head(self, signed: Signed) -> None:
        """Replaces the saved head of the same signer, so call `present_saved_heads` first."""
        kind = f"{compute_hash(signed.certificate)[:16]}.head"
        self.save_entry(kind, decode_object(signed.body, Head).version, encode_object(signed))
        for version in self.list_numbers(kind)[:-1]:
            self.delete_entry(kind, version)

    async def save_current_heads(self, client: StoreClient, roster: Roster, min_version: int) -> None:
        """Call `save_head` for each reachable replica of `roster`. The store has reached `min_version`."""
        heads = await client.fetch_replica_heads(roster, min_version)
        for signed in heads:
            self.save_head(signed)
        if all(decode_object(signed.body, Head).version < min_version for signed in heads):  # As on a slow link.
            head = await client.poll_head(server_fingerprints=_collect_fingerprints(roster, Role.REPLICA))
            self.save_head(head.response.head)

    async def save_revoked_evidence(self, client: StoreClient, parent: Roster, roster: Roster) -> None:
        """Replace what the certificates that `roster` revokes can no longer contribute to a recovery.

        The store ignores the heads that a revoked replica signed, and a revoked admin cannot restore its pins.
        As in `save_entry`, a failure does not fail the command.
        """
        replica_fingerprints = _collect_fingerprints(roster, Role.REPLICA)
        revokes_admin = not _collect_fingerprints(parent, Role.ADMIN) <= _collect_fingerprints(roster, Role.ADMIN)
        if not revokes_admin and _collect_fingerprints(parent, Role.REPLICA) <= replica_fingerprints:
            return
        try:
            await self.present_saved_heads(client)
            status = await client.get_status()
            await self.save_current_heads(client, roster, status.head.version if status.head else 0)
        except VolaryError as error:
            logger.warning("`store recover` may miss lost versions and pins, since the head was not saved: %s", error)
            return
        for version in status.pinned_versions if revokes_admin else ():
            self.save_pin(version, status)

    async def check_no_roster_is_lost(self, client: StoreClient) -> None:
        if await self.find_lost_rosters(client):
            raise InputError(f"the store lacks rosters that are in {self.directory}; run `volary store recover`")

    async def find_lost_rosters(self, client: StoreClient) -> list[Signed]:
        """Return the saved rosters that the store lacks, oldest first. If none is lost, save other admins' rosters.

        They are saved back to roster 0, since a backup may be older than this admin's first command.
        """
        # The files are listed first: a roster that another command saves meanwhile is not lost.
        numbers = self.list_numbers("roster")
        roster, signed = await client.get_roster()
        unsaved_rosters = []
        while roster.number not in numbers or self.read_roster(roster.number).body != signed.body:
            unsaved_rosters.append(signed)
            if roster.parent is None:
                common_number = roster.number - 1
                break
            try:
                data = await client.get_blob(BlobKind.CHAIN, roster.parent)
            except RefusalError as error:
                # A destroyed old roster must not block a revocation, unless it hides where the histories diverged.
                if error.reason is not Reason.NOT_FOUND or any(number >= roster.number for number in numbers):
                    raise
                common_number = roster.number - 1
                break
            roster, signed = decode_roster(data), decode_object(data, Signed)
        else:
            common_number = roster.number
        lost_rosters = [self.read_roster(number) for number in numbers if number > common_number]
        for signed in () if lost_rosters else reversed(unsaved_rosters):
            self.save_roster(signed)
        return lost_rosters


async def open_change_log(client: StoreClient, credentials: Credentials) -> ChangeLog:
    """Also verifies that the store accepts the client's certificate, and serves its chain."""
    _, signed = await client.get_roster()
    return ChangeLog.open_chain(credentials, signed.chain_id)
