"""Decides which of the ledger's evaluation values this replica uses. Any replica can write to the ledger.

Invariant: once the roster `requires_certificates`, a value replaces the verified one only with a certificate that has
no lower sequence number, from the quorum of a roster that this replica has not seen superseded. That holds across a
restart. A replica without a saved value starts from the ledger's.
"""

import asyncio
import dataclasses
import logging
from collections.abc import Awaitable, Callable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from volary.evaluation.state import EvaluationState
from volary.files import read_checksummed_file, write_checksummed_file
from volary.identity.signatures import Verifier
from volary.protocol.encoding import Hash, compute_hash, decode_object, encode_object
from volary.protocol.errors import IntegrityError
from volary.protocol.quorum import Quorum
from volary.protocol.roster import Roster, Signed
from volary.protocol.statements import EvaluationStatement
from volary.store.ledger.view import EVALUATION_CERTIFICATE_KEY, EVALUATION_KEY, LedgerView
from volary.store.metadata.interface import ReadResult

logger = logging.getLogger(__name__)


class EvaluationCertificate(msgspec.Struct, frozen=True):
    statement: Signed
    """An `EvaluationStatement`, signed by the quorum of the roster `roster_hash`."""
    roster_hash: Hash


class VerifiedEvaluation(msgspec.Struct, frozen=True):
    value: bytes = encode_object(EvaluationState())
    certificate: bytes = b""
    sequence: int = 0
    min_roster_number: int = 0
    requires_certificates: bool = False


class EvaluationVerifier:
    def __init__(
        self, path: Path, epoch: int, verifier: Verifier, read_roster: Callable[[str], Awaitable[Roster]]
    ) -> None:
        self._path = path
        self._epoch = epoch
        self._verifier = verifier
        self._read_roster = read_roster
        data = read_checksummed_file(path)
        self.verified = self._saved = decode_object(data, VerifiedEvaluation) if data else VerifiedEvaluation()
        self.is_ledger_invalid = False
        """The ledger's value was refused, and the view holds `verified.value` instead."""

    async def filter_changes(self, changes: ReadResult) -> ReadResult:
        """Return `changes` with the verified value in place of the ledger's."""
        values = {item.key: item.value for item in changes.entries if item.key.startswith(EVALUATION_KEY)}
        if (value := values.get(EVALUATION_KEY)) is None:
            return changes
        self.is_ledger_invalid = False
        try:
            self.verified = await self._verify_value(value, values.get(EVALUATION_CERTIFICATE_KEY, b""))
        except IntegrityError as error:
            if not self.verified.requires_certificates:
                self.verified = replace(self.verified, value=value, certificate=b"", sequence=0)
            elif value != self.verified.value:
                logger.warning("the ledger's evaluation is invalid: %s", error)
                self.is_ledger_invalid = True
        entries = [
            dataclasses.replace(item, value=self.verified.value) if item.key == EVALUATION_KEY else item
            for item in changes.entries
        ]
        return ReadResult(changes.revision, entries)

    def observe_view(self, view: LedgerView) -> None:
        """A write of the evaluation compares the roster, so no later one has the certificate of an earlier roster."""
        if view.is_initialized:
            self.verified = replace(
                self.verified,
                min_roster_number=max(self.verified.min_roster_number, view.roster.number),
                requires_certificates=self.verified.requires_certificates or bool(view.roster.requires_certificates),
            )

    async def save_if_changed(self) -> None:
        if (verified := self.verified) != self._saved:
            await asyncio.to_thread(write_checksummed_file, self._path, encode_object(verified))
            self._saved = verified

    async def _verify_value(self, value: bytes, certificate_data: bytes) -> VerifiedEvaluation:
        if not certificate_data:
            raise IntegrityError("it has no quorum certificate")
        certificate = decode_object(certificate_data, EvaluationCertificate)
        roster = await self._read_roster(certificate.roster_hash)
        statement = self._verifier.verify_quorum(certificate.statement, EvaluationStatement, Quorum.from_roster(roster))
        if (statement.epoch, statement.value_hash) != (self._epoch, compute_hash(value)):
            raise IntegrityError(f"its certificate is for the value {statement.value_hash} in epoch {statement.epoch}")
        if statement.sequence < self.verified.sequence or roster.number < self.verified.min_roster_number:
            raise IntegrityError(
                f"it has sequence number {statement.sequence} and roster {roster.number}, expected at least "
                f"{self.verified.sequence} and {self.verified.min_roster_number}"
            )
        return replace(self.verified, value=value, certificate=certificate_data, sequence=statement.sequence)
