"""The other models of a consortium, as far as an admin's files know them. No two models share an address."""

from pathlib import Path

from volary.configuration import Credentials
from volary.identity.genesis import read_initial_roster
from volary.operations.admin_log import AdminLog
from volary.operations.node_files import GENESIS_DIRECTORY_NAME, list_replica_addresses
from volary.protocol.encoding import decode_object
from volary.protocol.errors import InputError
from volary.protocol.roster import Roster


def read_sibling_rosters(admin: Credentials, chain_id: str) -> dict[Path, Roster]:
    """Return the newest known roster of every chain but `chain_id`, by its genesis directory."""
    rosters = {}
    for path in sorted(admin.authority_certificate.parent.glob(f"{GENESIS_DIRECTORY_NAME}*/roster.bin")):
        if (signed := read_initial_roster(path.parent)).chain_id != chain_id:
            saved = [signed, *AdminLog.open_chain(admin, signed.chain_id).read_rosters()]
            # An epoch's first roster is saved before the epoch starts, which it may never do.
            known = (decode_object(item.body, Roster) for item in reversed(saved))
            rosters[path.parent] = next(roster for roster in known if not roster.is_epoch_start)
    return rosters


def check_addresses_unused(addresses: set[tuple[str, int]], sibling_rosters: dict[Path, Roster], remedy: str) -> None:
    for directory, roster in sibling_rosters.items():
        for host, port in sorted(addresses & list_replica_addresses(roster)):
            raise InputError(
                f"the model of {directory} uses port {port} of {host}; {remedy}, "
                "or move that directory away if its model will never run again"
            )
