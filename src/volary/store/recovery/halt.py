"""Halts the store when a client proves that a head or an acknowledgement is gone. Only a restore ends a halt.

Invariant: a halt needs a statement that a majority of the roster's replicas has signed, and that this replica's
verified chain lacks after a read from the ledger's quorum. It withdraws only numbers that the store has used again.
"""

import contextlib
import itertools
import logging
import time
from collections.abc import Iterable, Iterator

from volary.identity.certificates import is_renewal_of, read_fingerprint
from volary.identity.signatures import MissingQuorumError, Verifier
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError
from volary.protocol.messages import Acknowledgement, Head, UpdateState, Witness
from volary.protocol.quorum import Quorum
from volary.protocol.roster import Role, Signature, Signed
from volary.protocol.version_ranges import VersionRanges, collect_ranges, subtract_ranges
from volary.store.chain.index import ChainIndex
from volary.store.chain.outcomes import Outcomes
from volary.store.ledger.transactions import Ledger
from volary.store.recovery.epochs import MAX_CLOCK_DIFFERENCE_SECONDS

logger = logging.getLogger(__name__)


def find_reused_versions(
    head: Head, lost_data: bytes, manifests: Iterable[bytes], unix_time: float, margin_seconds: float = 0.0
) -> Iterator[int]:
    """Yield the versions of `manifests`, newest first, that are no ancestors of `head`, the manifest `lost_data`.

    Hashes decide for the head and its parent. An earlier version is reused if it was sealed after the head, since a
    revert follows every commit that it loses. A seal time in the future is that of a wrong clock, and proves nothing.
    Nor does one within `margin_seconds` after the head's.
    """
    if compute_hash(lost_data) != head.hash or (lost := decode_object(lost_data, Manifest)).seal is None:
        return
    lost_hashes, lost_time = {head.version: head.hash, head.version - 1: lost.parent}, lost.seal.time + margin_seconds
    for data in manifests:
        manifest = decode_object(data, Manifest)
        if manifest.version in lost_hashes:
            if lost_hashes[manifest.version] == compute_hash(data):
                return
        elif manifest.seal is None or not lost_time < manifest.seal.time < unix_time + MAX_CLOCK_DIFFERENCE_SECONDS:
            return
        yield manifest.version


class WitnessChecker:
    def __init__(
        self, ledger: Ledger, chain: ChainIndex, outcomes: Outcomes, verifier: Verifier, own_certificate: bytes
    ) -> None:
        self._ledger = ledger
        self._chain = chain
        self._outcomes = outcomes
        self._verifier = verifier
        self._own_certificate = own_certificate

    async def check_witness(self, witness: Witness) -> None:
        """Raise RefusalError `halted` if the store has lost a part of `witness`, or was halted before."""
        try:
            if (signed := witness.head) is not None:
                head, _ = self._verifier.verify(signed, Head, Role.REPLICA)
                await self._chain.load_manifests([(head.version, head.version)])
                if not self._is_known_head(head) and self._has_quorum(signed, Head):
                    await self._check_head(head, witness.manifest)
                elif self._list_earlier_reuses(head, witness.manifest) and self._has_quorum(signed, Head):
                    await self._chain.verify_entries(head.version - 1)
                    logger.warning("a client holds proof of a reused number", extra={"version": head.version})
                    await self._ledger.withdraw_versions(self._list_earlier_reuses(head, witness.manifest))
            if (signed := witness.acknowledgement) is not None:
                acknowledgement, _ = self._verifier.verify(signed, Acknowledgement, Role.REPLICA)
                if not self._is_known_update(acknowledgement) and self._has_quorum(signed, Acknowledgement):
                    await self._check_acknowledgement(acknowledgement)
        except IntegrityError as error:
            raise RefusalError(Reason.SIGNATURE_INVALID, str(error)) from error
        self._ledger.view.check_writable()

    def _has_quorum(self, signed: Signed, body_type: type[Head | Acknowledgement]) -> bool:
        quorum = Quorum.from_roster(self._ledger.view.roster)
        try:
            self._verifier.verify_quorum(signed, body_type, quorum)
        except MissingQuorumError:
            return self._has_renewed_quorum(signed, quorum)
        return True

    def _has_renewed_quorum(self, signed: Signed, quorum: Quorum) -> bool:
        """A roster that was reverted to before a renewal lacks the signers' certificates. This replica's own signature
        under such a certificate shows that revert, and the other signers then count by member ID."""
        signer_ids, is_reverted = set(), False
        for signature in (Signature(signed.certificate, signed.signature), *signed.cosignatures):
            with contextlib.suppress(IntegrityError):
                signer_ids.add(self._verifier.verify_signature(signed, signature, quorum.role).member_id)
                is_reverted |= self._is_own_lost_certificate(signature.certificate, quorum)
        return is_reverted and len(signer_ids & quorum.fingerprints.keys()) >= quorum.threshold

    def _is_own_lost_certificate(self, certificate: bytes, quorum: Quorum) -> bool:
        """It is the certificate in use if only the data was reverted, and a later one if the key was reverted too."""
        fingerprint = read_fingerprint(certificate)
        is_in_use = fingerprint == read_fingerprint(self._own_certificate)
        return not quorum.find_signer(fingerprint) and (is_in_use or is_renewal_of(certificate, self._own_certificate))

    def _is_known_head(self, head: Head) -> bool:
        """The admin has accepted the loss of an earlier epoch's versions, unless this epoch can reuse their numbers."""
        view = self._ledger.view
        if head.epoch < view.control.epoch and head.version < max(view.roster.epoch_number, view.control.min_version):
            return True
        return head.epoch <= view.control.epoch and self._chain.get_hash(head.version) == head.hash

    def _is_known_update(self, acknowledgement: Acknowledgement) -> bool:
        if acknowledgement.epoch < self._ledger.view.control.epoch:
            return True
        return self._outcomes.get_cached_outcome(acknowledgement.update_id).state is not UpdateState.UNKNOWN

    async def _check_head(self, head: Head, manifest: bytes) -> None:
        await self._ledger.refresh()
        await self._chain.catch_up()
        if not self._is_known_head(head):
            await self._chain.verify_entries(head.version)  # A damaged index at one replica must not halt the store.
            if await self._ledger.halt_store(head.version):
                fields = {"version": head.version, "hash": head.hash}
                logger.critical("a client holds proof of a lost version", extra=fields)
            if head.epoch == self._ledger.view.control.epoch:
                versions = find_reused_versions(head, manifest, self._iterate_manifests(head.version), time.time())
                await self._ledger.withdraw_versions(collect_ranges(versions))

    def _list_earlier_reuses(self, head: Head, manifest: bytes) -> VersionRanges:
        """Return the numbers that `head`, of an earlier epoch, shows to name two models. The admin has accepted the
        loss, so they are withdrawn without a halt. Most lost heads follow the last version, so unless a hash shows a
        revert, the seal times must differ by more than the clocks may.
        """
        view = self._ledger.view
        if head.epoch >= view.control.epoch:
            return ()
        last_version, margin_seconds = head.version - 1, 0.0
        if self._chain.get_hash(last_version) is None:
            gap_starts = (first for first, last in view.get_lost_versions() if first <= last_version <= last)
            last_version, margin_seconds = next(gap_starts, 1) - 1, MAX_CLOCK_DIFFERENCE_SECONDS
        pages = (self._chain.get_manifests(version, version) for version in range(last_version, 0, -1))
        earlier = itertools.chain.from_iterable(itertools.takewhile(bool, pages))
        manifests = itertools.chain(self._chain.get_manifests(head.version, head.version), earlier)
        reused = collect_ranges(find_reused_versions(head, manifest, manifests, time.time(), margin_seconds))
        return subtract_ranges(reused, view.get_lost_versions())

    def _iterate_manifests(self, max_version: int) -> Iterator[bytes]:
        """Yield those after the epoch's first version, newest first."""
        view = self._ledger.view
        for version in range(min(max_version, view.head.version), view.roster.epoch_number, -1):
            yield from self._chain.get_manifests(version, version)

    async def _check_acknowledgement(self, acknowledgement: Acknowledgement) -> None:
        """`base_version` only shortens a successful search: a signer of release 0.8.0 may not have checked it."""
        update_id, base_version = acknowledgement.update_id, acknowledgement.base_version
        for min_version in (base_version + 1, 0):
            if (await self._outcomes.find_outcome(update_id, min_version)).state is not UpdateState.UNKNOWN:
                return
        await self._chain.verify_entries(0, update_id)
        if await self._ledger.halt_store(base_version):
            logger.critical("a client holds proof of a lost update", extra={"update_id": update_id})
