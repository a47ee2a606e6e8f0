"""The check of an update's origin, which every update passes before it reaches this replica's disk.

A trainer of release 0.7.0 cannot sign, so only its connection proves the origin. A replica whose peers refuse its
copy answers with a transient error, and the trainer sends the update to the next one, until a majority has it.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

from volary.identity.signatures import SignatureError, Verifier
from volary.protocol.roster import Signature
from volary.protocol.update import decode_envelope, read_envelope_signature
from volary.store.blobs.directory import Blob
from volary.store.chain.index import ChainIndex
from volary.store.peers.replication import UnreceivedUpdateError


@dataclass(frozen=True)
class UpdateSignatures:
    verifier: Verifier
    chain: ChainIndex
    is_required: Callable[[], bool]
    _received_ids: dict[str, str] = field(default_factory=dict, init=False)
    """By trainer: the last unsigned update that it has sent to this replica."""

    def verify_signature(self, update_id: str, trainer: str, signature: Signature | None) -> None:
        """For a request on the trainer's own connection. Raise IntegrityError."""
        if self._needs_receipt(update_id, trainer, signature):
            self._received_ids[trainer] = update_id

    def verify_blob(self, blob: Blob) -> None:
        """For a peer's copy. Raise IntegrityError."""
        trainer = decode_envelope(blob.data)[0].trainer
        needs_receipt = self._needs_receipt(blob.name, trainer, read_envelope_signature(blob.data))
        if needs_receipt and self._received_ids.get(trainer) != blob.name:
            raise UnreceivedUpdateError(f"update {blob.name} has no signature, and {trainer} has not sent it here")

    def _needs_receipt(self, update_id: str, trainer: str, signature: Signature | None) -> bool:
        """An update with an outcome may predate the requirement of signatures, and enters no further step."""
        if signature is not None:
            self.verifier.verify_update(update_id, trainer, signature)
        elif self.chain.get_outcome(update_id) is None:
            if self.is_required():
                raise SignatureError(f"update {update_id} has no signature; {trainer} needs release 0.8.0 or later")
            return True
        return False
