"""Decides which part of the ledger's chain this replica vouches for. Any replica can write to the ledger.

Invariant: each verified head descends from the previous one, also across a restart. From the first
roster that `requires_certificates`, it has a quorum's signatures on its step, and its roster never gets older.
Its signers had verified its parent, so the certificate covers every ancestor. An epoch's first version has the
authority's signature instead.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path

import msgspec

from volary.files import read_checksummed_file, write_checksummed_file
from volary.identity.signatures import Verifier
from volary.protocol.admission import list_required_updates
from volary.protocol.chain import Manifest
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.protocol.messages import Outcome, SealedBuffer
from volary.protocol.participation import find_seal_errors
from volary.protocol.quorum import Quorum
from volary.protocol.roster import Roster
from volary.protocol.statements import StepStatement
from volary.store.chain.index import ChainIndex
from volary.store.ledger.transactions import Ledger
from volary.store.ledger.view import LedgerHead

logger = logging.getLogger(__name__)


class VerifiedHead(msgspec.Struct, frozen=True):
    epoch: int = 0
    version: int = -1
    hash: str = ""
    roster_number: int = 0
    requires_certificates: bool = False


def _load_head(path: Path) -> VerifiedHead | None:
    return decode_object(data, VerifiedHead) if (data := read_checksummed_file(path)) else None


class ChainVerifier:
    def __init__(
        self,
        path: Path,
        initial_roster: Roster,
        verifier: Verifier,
        ledger: Ledger,
        chain: ChainIndex,
        read_roster: Callable[[str], Awaitable[Roster]],
    ) -> None:
        """`read_roster` raises IntegrityError for a roster that the store has not committed."""
        self._path = path
        self._verifier = verifier
        self._ledger = ledger
        self._chain = chain
        self._read_roster = read_roster
        self._lock = asyncio.Lock()
        self._last_roster: tuple[str, Roster] | None = None
        self._verified_buffer: SealedBuffer | None = None
        self.head = _load_head(path) or VerifiedHead(requires_certificates=bool(initial_roster.requires_certificates))
        self._errors: dict[str, str] = {}
        """By `head` or `seal`: why the last one that was checked is invalid."""

    @property
    def error(self) -> str | None:
        return next(iter(self._errors.values()), None)

    @contextlib.contextmanager
    def _report_invalid_ledger(self, key: str, version: int) -> Iterator[None]:
        """To a client this is an outage: the replica signs nothing that depends on the ledger's `key`."""
        try:
            yield
        except IntegrityError as error:
            self._errors[key] = f"the ledger's {key} of version {version} is invalid: {error}"
            raise UnavailableError(self._errors[key]) from error
        self._errors.pop(key, None)

    def get_verified_hash(self, version: int) -> str | None:
        """Return the hash of `version`, or None unless it is the verified head or an ancestor."""
        is_covered = version <= self.head.version and self._chain.get_hash(self.head.version) == self.head.hash
        return self._chain.get_hash(version) if is_covered else None

    def has_rollback(self, version: int, restored_version: int) -> bool | None:
        """Return whether `version` restores `restored_version`, or None while its manifest is not verified or read."""
        try:
            if self.get_verified_hash(version) is None:
                return None
            rollback = self._get_manifest(version).rollback
        except (UnavailableError, IntegrityError):
            return None
        return rollback is not None and rollback.version == restored_version

    async def verify_head(self) -> None:
        """Index and verify the head of the ledger's view, or raise UnavailableError."""
        async with self._lock:
            view, previous = self._ledger.view, self.head
            head, epoch = view.head, view.control.epoch
            await self._chain.catch_up()
            if (previous.epoch, previous.hash) == (epoch, head.hash):
                self._errors.pop("head", None)
                return
            with self._report_invalid_ledger("head", head.version):
                if previous.hash and epoch != previous.epoch:
                    raise IntegrityError(
                        f"it has epoch {epoch}, but this replica was not restored since epoch {previous.epoch}"
                    )
                self.head = await self._verify_successor(msgspec.structs.replace(previous, epoch=epoch), head)
            try:
                await asyncio.to_thread(write_checksummed_file, self._path, encode_object(self.head))
            except OSError as error:  # The commits that let retention free a full disk need this replica's signature.
                logger.warning("cannot save the verified head", extra={"path": self._path, "error": str(error)})

    async def _verify_successor(self, previous: VerifiedHead, head: LedgerHead) -> VerifiedHead:
        if self._chain.get_hash(head.version) != head.hash:
            raise IntegrityError(f"the chain has no version with hash {head.hash}")
        if previous.hash and (head.version < previous.version or self.get_verified_hash(previous.version) is None):
            raise IntegrityError(f"it does not descend from version {previous.version}, which this replica verified")
        seal = self._get_manifest(head.version).seal
        if (seal is None) != (head.version == 0):
            raise IntegrityError("exactly version 0 must lack a seal")
        verified = msgspec.structs.replace(previous, version=head.version, hash=head.hash)
        if seal is None:
            return verified
        if not (certificate := head.certificate):
            roster = self._ledger.view.roster
            if roster.epoch and not previous.hash and roster.epoch.is_first_version(self._get_manifest(head.version)):
                self._verifier.verify_epoch(roster.epoch, self._verifier.chain_id or "")
                is_required = previous.requires_certificates or bool(roster.requires_certificates)
                return msgspec.structs.replace(verified, roster_number=head.version, requires_certificates=is_required)
            if previous.requires_certificates:
                raise IntegrityError("it has no quorum certificate")
            return verified
        roster = await self._load_roster(certificate.roster_hash, previous.roster_number)
        statement = self._verifier.verify_quorum(certificate.statement, StepStatement, Quorum.from_roster(roster))
        if (statement.version, statement.hash) != (head.version, head.hash):
            raise IntegrityError(f"its certificate is for version {statement.version} with hash {statement.hash}")
        return msgspec.structs.replace(verified, roster_number=roster.number, requires_certificates=True)

    async def verify_buffer(self, buffer: SealedBuffer) -> None:
        """Raise UnavailableError unless this replica may sign the result of the step on `buffer`."""
        await self.verify_head()
        seal = buffer.seal
        if self.head.hash != buffer.parent_hash:
            raise UnavailableError(f"the parent of version {seal.version} is no longer the head")
        with self._report_invalid_ledger("seal", seal.version):
            roster = await self._load_roster(seal.roster_hash, self.head.roster_number)
            if self._ledger.view.get_sealed_buffer() != buffer:
                raise UnavailableError(f"the seal of version {seal.version} is no longer current")
            if buffer == self._verified_buffer:
                return
            can_merge = buffer.entries and not (seal.rollback or seal.is_discarded)
            if 0 < (count := len(list_required_updates(buffer, roster))) < seal.buffer_size:
                raise IntegrityError(f"it has {count} admissible updates, expected buffer_size {seal.buffer_size}")
            started_ids = self._ledger.view.list_started_trainers(seal.cut) if can_merge else ()
            for error in find_seal_errors(seal, roster, started_ids):
                raise IntegrityError(error)
            if seal.version != self.head.version + 1:
                raise IntegrityError(f"its parent is version {self.head.version}")
            if seal.rollback and seal.rollback.record_hash != self._get_manifest(seal.rollback.version).record_hash:
                raise IntegrityError(f"its rule state is not that of version {seal.rollback.version}")
            self._ledger.check_rollback(seal)
            for outcome in await self._find_outcomes(buffer):
                if outcome.version != seal.version:
                    raise IntegrityError(
                        f"update {outcome.update_id} already has an outcome in version {outcome.version}"
                    )
        self._verified_buffer = buffer

    async def _find_outcomes(self, buffer: SealedBuffer) -> list[Outcome]:
        """Return every outcome of the updates in the current `buffer`, or raise UnavailableError.

        Invariant: an outcome is later than the base version in the update's header. So only an update whose base
        version is archived, or whose inbox entry lacks the header, needs the archive.
        """
        pending, min_versions = self._ledger.view.pending, {}
        for entry in buffer.entries:
            if entry.base_version >= buffer.seal.version:
                raise IntegrityError(f"update {entry.update_id} has the later base_version {entry.base_version}")
            min_versions[entry.update_id] = entry.base_version + 1 if pending[entry.update_id].header else 0
        outcomes = list(self._chain.get_outcomes(min_versions).values())
        for update_id, min_version in min_versions.items():
            if outcome := await self._chain.find_archived_outcome(update_id, min_version):
                outcomes.append(outcome)
        return outcomes

    def _get_manifest(self, version: int) -> Manifest:
        for data in self._chain.get_manifests(version, version):
            return decode_object(data, Manifest)
        raise IntegrityError(f"version {version} is not in the chain")

    async def _load_roster(self, roster_hash: str, min_number: int) -> Roster:
        if self._last_roster is None or self._last_roster[0] != roster_hash:
            self._last_roster = roster_hash, await self._read_roster(roster_hash)
        if (roster := self._last_roster[1]).number < min_number:
            raise IntegrityError(f"it names roster {roster.number}, but an earlier version has roster {min_number}")
        return roster
