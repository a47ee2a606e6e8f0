"""Compares the store's rosters with an admin's log, and with those that clients have presented after a restore."""

from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from volary.client.store_client import StoreClient
from volary.identity.roster import compute_roster_hash
from volary.operations.admin_log import AdminLog
from volary.operations.roster_sources import collect_rosters
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import InputError, Reason, RefusalError
from volary.protocol.roster import Role, Roster, Signed
from volary.store.recovery.epochs import list_differences


@dataclass(frozen=True)
class LostChanges:
    current: Roster
    merged: Roster
    """`current` with the lost additions, renewals, revocations and parameters."""
    manual_steps: list[str]
    """Lost revocations of replicas, and lost parameters that conflict with later ones."""
    unsaved_rosters: list[Signed]
    lost_numbers: list[int]

    def update_log(self, log: AdminLog) -> None:
        """Call once the store has `merged`."""
        for number in self.lost_numbers:
            log.delete_roster(number)
        for signed in self.unsaved_rosters:
            log.save_roster(signed)


async def find_lost_changes(client: StoreClient, log: AdminLog, other_logs: Sequence[AdminLog] = ()) -> LostChanges:
    # The files are read first: a roster that another command saves meanwhile is not lost.
    saved = {compute_roster_hash(signed): signed for signed in log.read_rosters()}
    current, current_signed = await client.get_roster()
    unsaved_rosters, common_number = await _fetch_unsaved_rosters(client, current_signed, saved)
    unsaved_rosters.reverse()
    saved_rosters = [decode_object(signed.body, Roster) for signed in saved.values()]
    lost_rosters = [roster for roster in saved_rosters if roster.number > common_number]
    presented = [await client.get_blob(BlobKind.CHAIN, name) for name in (await client.get_status()).lost_roster_hashes]
    if not (lost_rosters or other_logs or presented):
        return LostChanges(current, current, [], unsaved_rosters, [])
    others = [signed for other in other_logs for signed in other.read_rosters()]
    blobs = [*map(encode_object, [*saved.values(), *unsaved_rosters, *others]), *presented]
    tree = collect_rosters(blobs, lambda _: None, client.verifier).tree
    if (name := compute_roster_hash(current_signed)) not in tree.rosters:
        raise InputError(f"the store's roster {current.number} does not follow from the rosters in {log.directory}")
    steps = [
        f"revoke {member_id}" + ("" if all(map(tree.is_revoked, member.fingerprints)) else " --old-certificates")
        for member_id, member in current.select_members(Role.REPLICA).items()
        if any(map(tree.is_revoked, member.fingerprints))
    ]
    ancestors, merged = set(tree.list_ancestors(name)), tree.merge_branches(name)
    for leaf_name in (other for other in tree.leaf_names if other not in ancestors):
        leaf = tree.rosters[leaf_name]
        base = next((tree.rosters[other] for other in tree.list_ancestors(leaf_name) if other in ancestors), leaf)
        if base.parameters == merged.parameters:
            merged = replace(merged, parameters=leaf.parameters)
        elif leaf.parameters not in (base.parameters, merged.parameters):
            steps.append(f"set the parameters of the lost roster {leaf.number}, {leaf.parameters}")
    # The roster of an epoch that never started stays, since the next epoch must have a higher number.
    lost_numbers = [roster.number for roster in lost_rosters if not roster.is_epoch_start]
    return LostChanges(current, merged, steps, unsaved_rosters, lost_numbers)


async def _fetch_unsaved_rosters(
    client: StoreClient, signed: Signed, saved: dict[str, Signed]
) -> tuple[list[Signed], int]:
    """Return `signed` and its ancestors, newest first, up to one in `saved`, and the number of that one."""
    rosters = []
    while compute_roster_hash(signed) not in saved:
        rosters.append(signed)
        if (roster := decode_object(signed.body, Roster)).parent is None:
            return rosters, -1
        try:
            signed = saved.get(roster.parent) or decode_object(
                await client.get_blob(BlobKind.CHAIN, roster.parent), Signed
            )
        except RefusalError as error:
            if error.reason is not Reason.NOT_FOUND:
                raise
            return rosters, roster.number - 1  # A destroyed old roster must not block a revocation.
    return rosters, decode_object(signed.body, Roster).number


async def check_no_change_is_lost(client: StoreClient, log: AdminLog) -> None:
    """Also saves the store's rosters in `log`, back to the first, since a backup may be older than this admin."""
    changes = await find_lost_changes(client, log)
    if differences := [*list_differences(changes.current, changes.merged), *changes.manual_steps]:
        raise InputError(
            f"the store lacks roster changes that {log.directory} or a client holds ({'; '.join(differences)}); "
            "run `volary store restore merge`"
        )
    changes.update_log(log)
