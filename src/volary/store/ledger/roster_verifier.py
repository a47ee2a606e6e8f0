"""Decides which of the ledger's rosters this replica uses. Any replica can write to the ledger.

Invariant: a roster replaces the verified one only if it descends from it. That holds across a restart. A replica
without a saved one starts from the ledger's. A refused roster stays in the ledger until an admin's next change.
"""

import asyncio
import dataclasses
import logging
from pathlib import Path

from volary.files import read_checksummed_file, write_checksummed_file
from volary.identity.roster_descent import ReadRoster, TrustedRoster, verify_descent
from volary.identity.signatures import Verifier
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.protocol.roster import Role, Roster, Signed
from volary.store.ledger.view import ROSTER_KEY
from volary.store.metadata.interface import ReadResult

logger = logging.getLogger(__name__)


class MissingRosterError(IntegrityError):
    """No replica holds the blob."""


class RosterVerifier:
    def __init__(self, path: Path, verifier: Verifier, read_roster: ReadRoster) -> None:
        self._path = path
        self._verifier = verifier
        self._read_roster = read_roster
        self._verified = decode_object(data, TrustedRoster) if (data := read_checksummed_file(path)) else None

    async def filter_changes(self, changes: ReadResult) -> ReadResult:
        """Return `changes` with the verified roster in place of an invalid one."""
        entries = list(changes.entries)
        for index, entry in enumerate(entries):
            if entry.key == ROSTER_KEY:
                roster_hash = await self._select_roster(decode_object(entry.value, str))
                entries[index] = dataclasses.replace(entry, value=encode_object(roster_hash))
        return ReadResult(changes.revision, entries)

    async def _select_roster(self, roster_hash: str) -> str:
        """Return the ledger's `roster_hash` if it is valid, and otherwise that of the verified roster."""
        if (verified := self._verified) is not None and roster_hash == verified.hash:
            return roster_hash
        try:
            signed = decode_object(await self._read_roster(roster_hash), Signed)
            await self._verify_roster(signed)
        except MissingRosterError as error:  # It may hold a revocation, so the verified one cannot stand in.
            raise UnavailableError(f"{error}; the store needs `volary store restore`") from error
        except IntegrityError as error:
            if verified is None:
                raise
            logger.error("the ledger's roster is invalid: %s", error)
            return verified.hash
        self._verified = TrustedRoster.from_signed(signed)
        try:
            await asyncio.to_thread(write_checksummed_file, self._path, encode_object(self._verified))
        except OSError as error:  # A full disk must not keep a revocation from taking effect.
            logger.warning("cannot save the verified roster", extra={"path": self._path, "error": str(error)})
        return roster_hash

    async def _verify_roster(self, signed: Signed) -> None:
        self._verifier.verify(signed, Roster, Role.ADMIN)
        if self._verified is not None:
            try:
                await verify_descent(self._verified, signed, self._read_roster, self._verifier)
            except MissingRosterError as error:
                # A destroyed roster in between must not keep this replica from catching up.
                if not self._verified.has_signer(signed):
                    raise IntegrityError(f"{error}, and no known admin has signed the later one") from error
