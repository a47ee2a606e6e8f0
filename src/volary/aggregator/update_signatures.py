"""Checks that trainers have signed the updates of a version. The signature is not part of an update's ID."""

from volary.client.store_client import StoreClient
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, Seal
from volary.protocol.encoding import decode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError
from volary.protocol.roster import decode_roster
from volary.protocol.update import decode_envelope, read_envelope_signature


class ForgedUpdateError(IntegrityError):
    """A majority of the replicas hold an update without its trainer's signature, and no other one shows it."""


async def verify_update_signature(client: StoreClient, seal: Seal, update_id: str, envelope: bytes) -> None:
    """A minority's copies prove nothing, so raise RefusalError `not_retained` if too few replicas have the update."""
    header, _ = decode_envelope(envelope)
    if read_envelope_signature(envelope) is None and not await _requires_signature(client, seal, header.base_version):
        return
    if _is_signed(client, update_id, header.trainer, envelope):
        return
    copies = await client.get_update_copies(update_id)
    if any(_is_signed(client, update_id, header.trainer, copy) for copy in copies if copy):
        return
    if 2 * sum(map(bool, copies)) <= len(copies):
        raise RefusalError(Reason.NOT_RETAINED, "no reachable replica has every update with its trainer's signature")
    raise ForgedUpdateError(f"update {update_id} has no valid signature of {header.trainer}")


def _is_signed(client: StoreClient, update_id: str, trainer: str, envelope: bytes) -> bool:
    try:
        if (signature := read_envelope_signature(envelope)) is not None:
            client.verifier.verify_update(update_id, trainer, signature)
    except IntegrityError:
        return False
    return signature is not None


async def _requires_signature(client: StoreClient, seal: Seal, base_version: int) -> bool:
    """An update may have been acknowledged before the requirement, unless its base version already had that."""
    roster = decode_roster(await client.get_blob(BlobKind.CHAIN, seal.roster_hash))
    if not roster.requires_certificates:
        return False
    for encoded in await client.get_manifests(base_version, base_version):
        if (base_seal := decode_object(encoded, Manifest).seal) is not None:
            return bool(
                decode_roster(await client.get_blob(BlobKind.CHAIN, base_seal.roster_hash)).requires_certificates
            )
    while roster.parent is not None:
        roster = decode_roster(await client.get_blob(BlobKind.CHAIN, roster.parent))
    return bool(roster.requires_certificates)
