"""Accepts a statement only from a quorum of the roster that this client trusts, and follows that roster.

Invariant: the trusted roster is signed by an admin. It is replaced only by one with a higher number whose signer it
lists as an admin, directly or through the rosters in between, or by the authority's first roster of an epoch. So no
replica and no revoked admin can replace it. The first trusted roster is the saved one. Only without that file is it
a replica's.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection
from pathlib import Path
from typing import TypeAlias, TypeVar

from volary.client.responses import decode_json
from volary.client.saved_roster import TrustedRoster, get_roster_path, read_trusted_roster, write_trusted_roster
from volary.client.transfer_meter import exclude_from_race
from volary.identity.certificates import read_fingerprint
from volary.identity.roster import compute_roster_hash, validate_roster_change
from volary.identity.signatures import MissingQuorumError, SignatureError, Verifier
from volary.protocol.blobs import BlobKind, verify_blob
from volary.protocol.encoding import decode_object
from volary.protocol.errors import IntegrityError, RefusalError, UnavailableError, VolaryError
from volary.protocol.quorum import Quorum
from volary.protocol.roster import Role, Roster, Signed

T = TypeVar("T")

FetchBlob: TypeAlias = Callable[[BlobKind, str], Awaitable[bytes]]


class RosterTrust:
    def __init__(
        self,
        verifier: Verifier,
        read_path: Callable[[str, str], Awaitable[bytes]],
        list_urls: Callable[[], Collection[str]],
        certificate_path: Path,
    ) -> None:
        """`read_path(url, path)` sends one GET request to one replica. `certificate_path` locates the saved roster."""
        self.trusted: TrustedRoster | None = None
        self.signed_roster: Signed | None = None
        """Of `trusted`, unless that was loaded from a file without it."""
        self.superseded_roster: Signed | None = None
        """The last one of the previous epoch, if the restore may have lost it."""
        self._verifier = verifier
        self._read_path = read_path
        self._list_urls = list_urls
        self._certificate_path = certificate_path
        self._committed: TrustedRoster | None = None

    def record_commit(self, signed: Signed) -> None:
        """The store has accepted this client's own roster `signed`, whose new replica may not have started yet."""
        self._committed = TrustedRoster.from_roster(decode_object(signed.body, Roster))

    def save_roster(self) -> None:
        """Replace the saved roster if a later one is known. The directory may be read-only."""
        known = [item for item in (self.trusted, self._committed) if item is not None]
        if known and self._verifier.chain_id is not None:
            newest = max(known, key=lambda item: item.number)
            with contextlib.suppress(OSError):
                if (saved := read_trusted_roster(path := self._get_path())) is None or saved.number < newest.number:
                    write_trusted_roster(path, newest)

    def _get_path(self) -> Path:
        return get_roster_path(self._certificate_path, self._verifier.chain_id or "")

    async def verify_statement(self, signed: Signed, body_type: type[T], url: str) -> T:
        """Return the body of the quorum certificate `signed`. The replica at `url` sent it, and may have a new roster.

        Too few signatures are an UnavailableError: that replica may be behind, or run release 0.7.0.
        """
        if self.trusted is not None:
            with contextlib.suppress(MissingQuorumError):
                return self._verifier.verify_quorum(signed, body_type, self.trusted.quorum)
        else:
            self._verifier.verify(signed, body_type, Role.REPLICA)
        await self.fetch_roster(url)
        assert self.trusted is not None
        try:
            return self._verifier.verify_quorum(signed, body_type, self.trusted.quorum)
        except MissingQuorumError as error:
            raise UnavailableError(f"{error}; upgrade the replicas before their clients") from error

    async def fetch_roster(self, url: str) -> tuple[Roster, Signed]:
        """Return the current roster of the replica at `url`, and trust it if it is newer."""
        signed = decode_json(await self._read_path(url, "/v1/roster"), Signed)
        roster, _ = self._verifier.verify(signed, Roster, Role.ADMIN)
        if self.trusted is None and Quorum.from_roster(roster).threshold == 1:
            # A store that has grown once had a roster under which this replica alone was a quorum.
            with exclude_from_race():
                await asyncio.gather(*map(self._try_other_replica, set(self._list_urls()) - {url}))
        return await self.adopt_roster(signed, self.create_blob_reader(url)), signed

    async def _try_other_replica(self, url: str) -> None:
        with contextlib.suppress(VolaryError):
            signed = decode_json(await self._read_path(url, "/v1/roster"), Signed)
            await self.adopt_roster(signed, self.create_blob_reader(url))

    def load_roster(self, signed: Signed) -> None:
        """Accept a saved copy of `trusted`, or of an earlier roster that may not have been presented yet."""
        with contextlib.suppress(IntegrityError):
            roster, _ = self._verifier.verify(signed, Roster, Role.ADMIN)
            if TrustedRoster.from_roster(roster) == self.trusted:
                self.signed_roster = signed
            else:
                self.superseded_roster = signed

    def create_blob_reader(self, url: str) -> FetchBlob:
        async def fetch_blob(kind: BlobKind, name: str) -> bytes:
            verify_blob(kind, name, data := await self._read_path(url, f"/v1/blobs/{kind}/{name}"))
            return data

        return fetch_blob

    async def adopt_roster(self, signed: Signed, fetch_blob: FetchBlob) -> Roster:
        """Return the body of `signed`, and trust it unless it is older. Raise IntegrityError if it is unauthorized."""
        roster, _ = self._verifier.verify(signed, Roster, Role.ADMIN)
        self.trusted = self.trusted or read_trusted_roster(self._get_path())
        if self.trusted is not None and roster.number > self.trusted.number:
            await self._verify_succession(self.trusted, signed, roster, fetch_blob)
        candidate = TrustedRoster.from_roster(roster)
        if self.trusted is None or candidate.number > self.trusted.number or candidate == self.trusted:
            if (previous := self.signed_roster) and self.trusted and self.trusted.number < roster.epoch_number:
                self.superseded_roster = None if compute_roster_hash(previous) == roster.parent else previous
            self.trusted, self.signed_roster = candidate, signed
        return roster

    async def _verify_succession(
        self, trusted: TrustedRoster, signed: Signed, roster: Roster, fetch_blob: FetchBlob
    ) -> None:
        while (fingerprint := read_fingerprint(signed.certificate)) not in trusted.admin_fingerprints:
            if roster.is_epoch_start:
                self._verify_epoch_start(signed)
                return
            error = SignatureError(f"roster {roster.number} is not signed by an admin of the roster before it")
            if roster.parent is None or roster.number <= trusted.number + 1:
                raise error
            signed = decode_object(await fetch_blob(BlobKind.CHAIN, roster.parent), Signed)
            parent, _ = self._verifier.verify(signed, Roster, Role.ADMIN)
            is_authorized = fingerprint in TrustedRoster.from_roster(parent).admin_fingerprints
            if not is_authorized or parent.number >= roster.number:
                raise error
            roster = parent

    def _verify_epoch_start(self, signed: Signed) -> None:
        try:
            validate_roster_change(None, None, signed, self._verifier)
        except RefusalError as error:
            raise SignatureError(error.message) from error
