"""Roster changes on a running store."""

from collections.abc import Callable, Sequence
from pathlib import Path

from cryptography import x509
from msgspec.structs import replace

from volary.client.store_client import StoreClient
from volary.files import write_file_atomically
from volary.identity.certificates import extend_certificate, read_fingerprint
from volary.identity.pem import encode_pem, load_authority, load_certificate
from volary.identity.roster import check_roster, compute_roster_hash
from volary.identity.signatures import Signer
from volary.operations.admin_log import AdminLog
from volary.operations.lost_pins import merge_lost_pins
from volary.operations.lost_rosters import check_no_change_is_lost, find_lost_changes
from volary.operations.node_files import PUBLIC_FILE_MODE
from volary.protocol.errors import InputError, Reason, RefusalError, UnavailableError
from volary.protocol.roster import Roster
from volary.retry import Backoff
from volary.store.recovery.roster_fields import list_differences


async def change_roster(
    client: StoreClient, signer: Signer, edit: Callable[[Roster], Roster], log: AdminLog | None = None
) -> Roster:
    """Apply `edit` to the current roster, again after each lost race, and return the roster that the store accepted."""
    backoff = Backoff(client.timeout)
    while True:
        if log is not None:
            await check_no_change_is_lost(client, log)
        current, signed = await client.get_roster()
        roster = replace(edit(current), number=current.number + 1, parent=compute_roster_hash(signed))
        check_roster(roster, current)
        _check_own_certificate(roster, signer)
        signed = signer.sign(roster, signed.chain_id)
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
        if log is not None:
            log.save_roster(signed)
        return roster


async def merge_lost_changes(
    client: StoreClient, signer: Signer, log: AdminLog, other_logs: Sequence[AdminLog]
) -> list[str]:
    """Repeat the roster changes and pins in the logs that the store lacks. Return a line for each loss."""
    changes = await find_lost_changes(client, log, other_logs)

    def replace_members(current: Roster) -> Roster:
        if current != changes.current:
            raise UnavailableError("another roster change is in progress; run this command again")
        return changes.merged

    if lines := [f"Roster  {line}" for line in list_differences(changes.current, changes.merged)]:
        await change_roster(client, signer, replace_members)
    changes.update_log(log)
    await check_no_change_is_lost(client, log)
    lines += [f"Repeat  {step}" for step in changes.manual_steps]
    return [*lines, *await merge_lost_pins(client, [log, *other_logs])]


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
