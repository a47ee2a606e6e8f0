"""Decides which of the ledger's pins and rollbacks this replica uses. Any replica can write to the ledger.

Invariant: once the ledger has SIGNING_RULE_VERSION, the pins change only by a merge with an admin's list whose number
is not lower. Each new rollback has an admin's unused approval, and is removed only if the chain refutes it. The admin
is listed in a roster that this replica has not seen superseded. That holds across a restart. A replica without a saved
state starts from the ledger's, whose uncommitted rollback can still be withdrawn.
"""

import asyncio
import contextlib
import dataclasses
import logging
from collections.abc import Awaitable, Callable, Mapping
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
from msgspec.structs import replace

from volary.files import read_checksummed_file, write_checksummed_file
from volary.identity.roster_descent import TrustedRoster
from volary.identity.signatures import SignatureError, Verifier
from volary.protocol.admin_changes import PinList, RollbackApproval, merge_pin_lists
from volary.protocol.chain import Rollback, Seal
from volary.protocol.encoding import Hash, decode_object, encode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.roster import Role, Roster, Signed
from volary.store.ledger.view import (
    CONTROL_KEY,
    HEAD_KEY,
    PIN_LIST_KEY,
    PINS_KEY,
    ROLLBACK_PREFIX,
    ROSTER_KEY,
    UNPINS_KEY,
    Control,
    LedgerView,
    decode_head,
)
from volary.store.metadata.interface import ReadResult

SIGNING_RULE_VERSION = 9
"""A seal has it only once every replica runs a release that writes the admins' signatures."""

_MAX_MERGED_LIST_COUNT = 64

T = TypeVar("T")

logger = logging.getLogger(__name__)


class AdminProof(msgspec.Struct, frozen=True):
    signed: Signed
    roster_hash: Hash
    """The ledger's roster at the time of the write."""
    merged_lists: Annotated[tuple[Signed, ...], msgspec.Meta(max_length=_MAX_MERGED_LIST_COUNT)] = ()
    """Other pin lists, for `merge_pin_lists`."""

    def list_signed(self) -> tuple[Signed, ...]:
        return self.signed, *self.merged_lists


class VerifiedChanges(msgspec.Struct, frozen=True):
    pin_list: PinList
    pin_proof: bytes = b""
    rollback_pairs: tuple[tuple[int, int], ...] = ()
    last_admin_id: str = ""
    """The signer of the last rollback, if this replica has checked it."""
    min_roster_number: int = 0
    requires_signatures: bool = False
    unconfirmed_pairs: tuple[tuple[int, int], ...] = ()
    """The approved rollbacks that have not been compared with their manifests yet."""
    adopted_pair: tuple[int, int] | None = None
    """A rollback that this replica started with, before its commit. It may be unsigned, and then is withdrawn."""


def encode_pin_values(pin_list: PinList, proof: bytes) -> dict[str, bytes]:
    """Return the ledger's values by key."""
    values = {PINS_KEY: encode_object(pin_list.pins), UNPINS_KEY: encode_object(pin_list.unpin_counts)}
    return values | {PIN_LIST_KEY: proof}


class AdminVerifier:
    def __init__(
        self,
        path: Path,
        epoch: int,
        verifier: Verifier,
        read_roster: Callable[[str], Awaitable[Roster]],
        has_rollback: Callable[[int, int], bool | None],
    ) -> None:
        """`read_roster` raises IntegrityError for a roster that the store has not committed.

        `has_rollback` is as in `ChainVerifier`.
        """
        self._has_rollback = has_rollback
        self._path = path
        self._verifier = verifier
        self._read_roster = read_roster
        self._roster_hash = ""
        data = read_checksummed_file(path)
        self.verified = self._saved = decode_object(data, VerifiedChanges) if data else VerifiedChanges(PinList(epoch))
        self.invalid_pin_keys: set[str] = set()
        """The view holds the verified values instead of the ledger's."""
        self.has_removed_rollback = False
        """The view keeps it until the next write of CONTROL_KEY."""

    async def filter_changes(self, changes: ReadResult, head_version: int) -> ReadResult:
        """Return `changes` with the verified pins and rollbacks. `head_version` is the view's before them."""
        values = {entry.key: entry.value for entry in changes.entries}
        if ROSTER_KEY in values:
            self._roster_hash = decode_object(values[ROSTER_KEY], str)
        if values.keys().isdisjoint((PINS_KEY, UNPINS_KEY, PIN_LIST_KEY, CONTROL_KEY)):
            return changes
        values |= await self._filter_pins(values)
        if CONTROL_KEY in values and self.verified.requires_signatures:
            head_versions = [decode_head(entry).version for entry in changes.entries if entry.key == HEAD_KEY]
            values[CONTROL_KEY] = await self._filter_control(values, max([head_version, *head_versions]))
            self.has_removed_rollback = False
        entries = [dataclasses.replace(entry, value=values[entry.key]) for entry in changes.entries]
        return ReadResult(changes.revision, entries)

    async def observe_view(self, view: LedgerView) -> None:
        """Each write compares the roster, so no later one has the proof of an earlier roster."""
        if not view.is_initialized:
            return
        if not (verified := self.verified).requires_signatures:
            pin_list = replace(verified.pin_list, pins=view.saved_pins, unpin_counts=view.unpin_counts)
            is_required = view.saved_rule_version >= SIGNING_RULE_VERSION
            pairs = view.control.rollback_pairs
            verified = replace(verified, pin_list=pin_list, rollback_pairs=pairs, requires_signatures=is_required)
            verified = replace(verified, adopted_pair=max(pairs, default=None))
        if verified.adopted_pair and verified.adopted_pair[0] <= view.head.version:
            verified = replace(verified, adopted_pair=None)
        self.verified = verified = replace(
            verified, min_roster_number=max(verified.min_roster_number, view.roster.number)
        )
        if verified.requires_signatures and verified != self._saved:
            self._saved = verified
            try:
                await asyncio.to_thread(write_checksummed_file, self._path, encode_object(verified))
            except OSError as error:  # An unpin must be able to free a full disk.
                logger.warning("cannot save the verified pins", extra={"path": self._path, "error": str(error)})

    def remove_refuted_rollbacks(self) -> None:
        verified = self.verified
        verdicts = {pair: self._has_rollback(*pair) for pair in verified.unconfirmed_pairs}
        pairs = tuple(pair for pair in verified.rollback_pairs if verdicts.get(pair) is not False)
        if pairs != verified.rollback_pairs:
            logger.error("the chain refutes the ledger's rollbacks %s", set(verified.rollback_pairs) - set(pairs))
            self.has_removed_rollback = True
        unconfirmed_pairs = tuple(pair for pair, verdict in verdicts.items() if verdict is None)
        self.verified = replace(verified, rollback_pairs=pairs, unconfirmed_pairs=unconfirmed_pairs)

    def create_pin_proof(self, signed: Signed | None, expected: PinList, view: LedgerView) -> bytes:
        """Return the value of PIN_LIST_KEY for the change to `expected`."""
        pin_list, _, proof = self._verify_request(signed, PinList, view)
        if pin_list != expected:
            raise UnavailableError(f"pin list {pin_list.number} is not the expected change of the current one")
        return proof

    def create_rollback_proof(self, signed: Signed | None, rollback: Rollback, view: LedgerView) -> bytes:
        """Return the value under ROLLBACK_PREFIX for `rollback` as the next version."""
        approval, admin_id, proof = self._verify_request(signed, RollbackApproval, view)
        try:
            self._check_approval(approval, view.head.version + 1, rollback.version)
            if admin_id != rollback.admin:
                raise IntegrityError(f"the approval is signed by {admin_id}, expected {rollback.admin}")
        except IntegrityError as error:
            raise RefusalError(Reason.BAD_REQUEST, str(error)) from error
        return proof

    def check_seal(self, seal: Seal) -> None:
        """Raise IntegrityError unless `seal` is a rollback exactly if an admin has approved one as its version."""
        verified, actual = self.verified, seal.rollback.version if seal.rollback else None
        if verified.requires_signatures and actual != (expected := dict(verified.rollback_pairs).get(seal.version)):
            raise IntegrityError(f"its restored version is {actual}, but the admins' approvals give {expected}")
        if seal.rollback and verified.last_admin_id not in ("", seal.rollback.admin):
            raise IntegrityError(f"it names admin {seal.rollback.admin}, but {verified.last_admin_id} has approved it")

    def _verify_request(self, signed: Signed | None, body_type: type[T], view: LedgerView) -> tuple[T, str, bytes]:
        """Return the body, its signer and its encoded proof, or raise RefusalError."""
        if signed is None:
            raise RefusalError(Reason.BAD_REQUEST, "this change needs the admin's signature; upgrade `volary`")
        try:
            body, admin_id = self._verify_signature(signed, body_type, view.roster)
        except IntegrityError as error:
            raise RefusalError(Reason.SIGNATURE_INVALID, str(error)) from error
        return body, admin_id, encode_object(AdminProof(signed, view.roster_hash))

    def _verify_signature(self, signed: Signed, body_type: type[T], roster: Roster) -> tuple[T, str]:
        body, signer = self._verifier.verify(signed, body_type, Role.ADMIN)
        if not TrustedRoster.from_roster(roster).has_signer(signed):
            raise SignatureError(f"roster {roster.number} does not list this certificate of {signer.member_id}")
        return body, signer.member_id

    async def _verify_proof(self, proof: AdminProof, body_type: type[T]) -> tuple[T, str]:
        min_number = self.verified.min_roster_number
        if not self.verified.requires_signatures:  # The walk to an old roster would delay a first start.
            body, signer = self._verifier.verify(proof.signed, body_type, Role.ADMIN)
            return body, signer.member_id
        if (roster := await self._read_roster(proof.roster_hash)).number < min_number:
            raise IntegrityError(f"its proof names roster {roster.number}, expected at least {min_number}")
        return self._verify_signature(proof.signed, body_type, roster)

    async def _filter_pins(self, values: Mapping[str, bytes]) -> dict[str, bytes]:
        """Return the values that replace the ledger's."""
        if PINS_KEY in values and (proof := values.get(PIN_LIST_KEY, b"")) not in (b"", self.verified.pin_proof):
            try:
                await self._accept_pin_list(proof)
            except IntegrityError as error:
                logger.error("the ledger's pin list is invalid: %s", error)
        if not (self.verified.requires_signatures or self.verified.pin_proof):
            return {}
        expected = encode_pin_values(self.verified.pin_list, self.verified.pin_proof)
        self.invalid_pin_keys -= values.keys()
        self.invalid_pin_keys |= {key for key, value in expected.items() if values.get(key, value) != value}
        return expected

    async def _accept_pin_list(self, data: bytes) -> None:
        proof, current = decode_object(data, AdminProof), self.verified.pin_list
        pin_lists = [await self._verify_pin_list(signed, proof.roster_hash) for signed in proof.list_signed()]
        if (pin_list := merge_pin_lists(pin_lists)).number < (min_number := max(1, current.number)):
            raise IntegrityError(f"it has number {pin_list.number}, expected at least {min_number}")
        if self.verified.pin_proof and (merged := merge_pin_lists([pin_list, current])) != pin_list:
            if merged != current and (merged_proof := await self._prove_merge(merged, proof)):
                pin_list, data = merged, encode_object(merged_proof)
            elif pin_list.number == current.number:
                return
        self.verified = replace(self.verified, pin_list=pin_list, pin_proof=data)

    async def _verify_pin_list(self, signed: Signed, roster_hash: str) -> PinList:
        pin_list, _ = await self._verify_proof(AdminProof(signed, roster_hash), PinList)
        if pin_list.epoch != self.verified.pin_list.epoch:
            raise IntegrityError(f"it has epoch {pin_list.epoch}, expected {self.verified.pin_list.epoch}")
        return pin_list

    async def _prove_merge(self, merged: PinList, proof: AdminProof) -> AdminProof | None:
        """Combine `proof` with the verified one, which has changes that were hidden from its admin.

        Return None unless the other replicas would derive `merged` from it: they accept only current admins.
        """
        signed_lists: list[Signed] = []
        pin_lists: list[PinList] = []
        for signed in (*proof.list_signed(), *decode_object(self.verified.pin_proof, AdminProof).list_signed()):
            with contextlib.suppress(IntegrityError):
                pin_list = await self._verify_pin_list(signed, self._roster_hash)
                if not pin_lists or merge_pin_lists([*pin_lists, pin_list]) != merge_pin_lists(pin_lists):
                    signed_lists.append(signed)
                    pin_lists.append(pin_list)
        if not 0 < len(pin_lists) <= 1 + _MAX_MERGED_LIST_COUNT or merge_pin_lists(pin_lists) != merged:
            return None
        return AdminProof(signed_lists[0], self._roster_hash, tuple(signed_lists[1:]))

    async def _filter_control(self, values: Mapping[str, bytes], head_version: int) -> bytes:
        control = decode_object(values[CONTROL_KEY], Control)
        if (adopted_pair := self.verified.adopted_pair) and adopted_pair not in control.rollback_pairs:
            pairs = tuple(pair for pair in self.verified.rollback_pairs if pair != adopted_pair)
            self.verified = replace(self.verified, rollback_pairs=pairs, adopted_pair=None)
        for version, restored_version in sorted(set(control.rollback_pairs) - set(self.verified.rollback_pairs)):
            try:
                if not (data := values.get(f"{ROLLBACK_PREFIX}{version}")):
                    raise IntegrityError("no admin has signed it")
                if not max(restored_version, self.verified.pin_list.epoch) < version <= head_version + 1:
                    raise IntegrityError(f"it cannot restore version {restored_version} at head {head_version}")
                if self._has_rollback(version, restored_version) is False:
                    raise IntegrityError(f"the committed version does not restore version {restored_version}")
                approval, admin_id = await self._verify_proof(decode_object(data, AdminProof), RollbackApproval)
                self._check_approval(approval, version, restored_version)
            except IntegrityError as error:
                logger.error("the ledger's rollback in version %d is invalid: %s", version, error)
                break
            self.verified = replace(
                self.verified,
                rollback_pairs=(*self.verified.rollback_pairs, (version, restored_version)),
                unconfirmed_pairs=(*self.verified.unconfirmed_pairs, (version, restored_version)),
                last_admin_id=admin_id,
            )
        if control.rollback_pairs == self.verified.rollback_pairs:
            return values[CONTROL_KEY]
        return encode_object(replace(control, rollback_pairs=self.verified.rollback_pairs))

    def _check_approval(self, approval: RollbackApproval, version: int, restored_version: int) -> None:
        if approval.version != restored_version or not approval.is_valid_for(version):
            raise IntegrityError(
                f"the approval of a rollback to version {approval.version} at head {approval.head_version} does not "
                f"let version {version} restore version {restored_version}; repeat the command"
            )
        for earlier, earlier_restored in self.verified.rollback_pairs:
            if earlier >= version or (earlier > approval.head_version and earlier_restored == restored_version):
                raise IntegrityError(f"the rollback in version {earlier} has used or superseded the approval")
