"""The check of a trainer's signature, which every update passes before it reaches this replica's disk."""

from collections.abc import Callable
from dataclasses import dataclass, field

from volary.identity.signatures import SignatureError, Verifier
from volary.protocol.roster import Signature
from volary.protocol.update import decode_envelope, read_envelope_signature
from volary.store.blobs.directory import Blob
from volary.store.chain.index import ChainIndex


@dataclass(frozen=True)
class UpdateSignatures:
    verifier: Verifier
    chain: ChainIndex
    is_required: Callable[[], bool]
    _signing_trainers: set[str] = field(default_factory=set, init=False)
    """Those that have signed an update since the start. An unsigned one in their name is forged."""

    def verify_signature(self, update_id: str, trainer: str, signature: Signature | None) -> None:
        """Raise IntegrityError. An update with an outcome may predate the requirement, and enters no further step."""
        if signature is not None:
            self.verifier.verify_update(update_id, trainer, signature)
            self._signing_trainers.add(trainer)
        elif (self.is_required() or trainer in self._signing_trainers) and self.chain.get_outcome(update_id) is None:
            raise SignatureError(f"update {update_id} has no signature; {trainer} needs release 0.8.0 or later")

    def verify_blob(self, blob: Blob) -> None:
        self.verify_signature(blob.name, decode_envelope(blob.data)[0].trainer, read_envelope_signature(blob.data))
