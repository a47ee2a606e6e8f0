"""Roster changes on a running store."""

from collections.abc import Callable
from pathlib import Path

from cryptography import x509
from msgspec.structs import replace

from volary.client.store_client import StoreClient
from volary.files import write_file_atomically
from volary.identity.certificates import extend_certificate, read_fingerprint
from volary.identity.pem import encode_pem, load_authority, load_certificate
from volary.identity.roster import check_roster, compute_roster_hash
from volary.identity.signatures import Signer
from volary.operations.change_log import ChangeLog
from volary.operations.lost_revocations import cancel_lost_revocations
from volary.operations.node_files import PUBLIC_FILE_MODE
from volary.protocol.errors import InputError, Reason, RefusalError
from volary.protocol.roster import Roster
from volary.retry import Backoff


async def change_roster(
    client: StoreClient, signer: Signer, edit: Callable[[Roster], Roster], change_log: ChangeLog | None = None
) -> Roster:
    """Apply `edit` to the current roster, again after each lost race, and return the roster that the store accepted."""
    backoff, has_saved_evidence = Backoff(client.timeout), False
    while True:
        if change_log is not None:
            await change_log.check_no_roster_is_lost(client)
        current, signed = await client.get_roster()
        roster = replace(edit(current), number=current.number + 1, parent=compute_roster_hash(signed))
        check_roster(roster, current)
        _check_own_certificate(roster, signer)
        signed = signer.sign(roster, signed.chain_id)
        # The command may be interrupted once the store has accepted `roster`. The evidence is saved only before the
        # first attempt: a silent replica delays that, and every attempt would lose against frequent roster changes.
        if change_log is not None and not has_saved_evidence:
            await change_log.save_revoked_evidence(client, current, roster)
            has_saved_evidence = True
        try:
            await client.put_roster(signed)
        except RefusalError as error:
            if error.reason is not Reason.ROSTER_CONFLICT:
                raise
            # A request that was repeated after a lost response conflicts with the successors of its own roster.
            if not await client.is_roster_committed(signed):
                if backoff.is_expired:
                    raise
                await backoff.wait()
                continue
        if change_log is not None:
            change_log.save_roster(signed)
            cancel_lost_revocations(change_log, current, roster)
            await change_log.save_revoked_evidence(client, current, roster)
        return roster


def _check_own_certificate(roster: Roster, signer: Signer) -> None:
    member_id = signer.identity.member_id
    if member_id not in roster.members:
        raise InputError(f"{member_id} cannot revoke itself; run this command as another admin")
    if read_fingerprint(signer.certificate) not in roster.members[member_id].fingerprints:
        raise InputError(
            f"this would revoke the certificate of {member_id} that the command uses; "
            "install the renewed certificate and its key first"
        )


def extend_certificate_file(authority_directory: Path, path: Path, validity_days: int) -> x509.Certificate:
    """Replace the certificate at `path` with one that is valid for `validity_days` from now. Needs no store."""
    authority, certificate = load_authority(authority_directory), load_certificate(path)
    try:
        extended = extend_certificate(authority, certificate, validity_days)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
    write_file_atomically(path, encode_pem(extended), PUBLIC_FILE_MODE)
    return extended
