"""Compares the store's rosters with an admin's log, and with those that clients have presented after a restore."""

from collections.abc import Sequence
from dataclasses import dataclass

from volary.client.store_client import StoreClient
from volary.identity.roster import compute_roster_hash
from volary.operations.admin_log import AdminLog
from volary.operations.roster_sources import collect_rosters, list_admin_fingerprints
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import InputError, Reason, RefusalError
from volary.protocol.roster import Role, Roster, Signed
from volary.store.recovery.roster_fields import list_differences


@dataclass(frozen=True)
class LostChanges:
    current: Roster
    merged: Roster
    """`current` with the lost additions, renewals, revocations and settings."""
    replica_steps: list[str]
    """Lost revocations of replicas."""
    setting_steps: list[str]
    """Lost settings that conflict with later ones, and lost revocations of members that were added again."""
    unsaved_rosters: list[Signed]
    lost_rosters: list[Signed]

    @property
    def manual_steps(self) -> list[str]:
        return [*self.replica_steps, *self.setting_steps]

    def update_log(self, log: AdminLog) -> None:
        """Call once the store has `merged`, and the admin has been given `manual_steps`."""
        for signed in self.lost_rosters:
            log.delete_roster(signed, keeps_copy=bool(self.manual_steps))
        for signed in self.unsaved_rosters:
            log.save_roster(signed)


async def find_lost_changes(client: StoreClient, log: AdminLog, other_logs: Sequence[AdminLog] = ()) -> LostChanges:
    # The files are read first: a roster that another command saves meanwhile is not lost.
    saved = {compute_roster_hash(signed): signed for signed in log.read_rosters()}
    unmerged = {compute_roster_hash(signed): signed for signed in log.read_unmerged_rosters()}
    current, current_signed = await client.get_roster()
    unsaved_rosters, common_number = await _fetch_unsaved_rosters(client, current_signed, saved)
    unsaved_rosters.reverse()
    numbers = [decode_object(signed.body, Roster).number for signed in saved.values()]
    has_branch = any(number > common_number for number in numbers) or not _is_one_chain(saved)
    presented = [await client.get_blob(BlobKind.CHAIN, name) for name in (await client.get_status()).lost_roster_hashes]
    if not (has_branch or unmerged or other_logs or presented):
        return LostChanges(current, current, [], [], unsaved_rosters, [])
    others = [signed for other in other_logs for signed in (*other.read_rosters(), *other.read_unmerged_rosters())]
    blobs = [*map(encode_object, [*saved.values(), *unmerged.values(), *unsaved_rosters, *others]), *presented]
    tree = collect_rosters(blobs, lambda _: None, client.verifier, list_admin_fingerprints(current)).tree
    if (name := compute_roster_hash(current_signed)) not in tree.rosters:
        raise InputError(f"the store's roster {current.number} does not follow from the rosters in {log.directory}")
    replica_steps = [
        f"revoke {member_id}" + ("" if all(map(tree.is_revoked, member.fingerprints)) else " --old-certificates")
        for member_id, member in current.select_members(Role.REPLICA).items()
        if any(map(tree.is_revoked, member.fingerprints))
    ]
    merged, conflicts = tree.merge_branches(name, unmerged.keys() - saved.keys())
    setting_steps = [f"set {conflict}, if it is still needed" for conflict in conflicts]
    setting_steps += [
        f"revoke {member_id}, which was added again after the restore, if it is still needed"
        for member_id in tree.list_overridden_member_ids(name, {*saved, *map(compute_roster_hash, others)})
    ]
    # The roster of an epoch that never started stays, since the next epoch must have a higher number.
    lost_names = [other for other in tree.list_diverged_names(name) if not tree.rosters[other].is_epoch_start]
    if not (replica_steps or setting_steps):
        # A lost epoch's rosters show which values of older branches, which backups still hold, were replaced there.
        epochs = {tree.rosters[other].epoch_number for other in tree.list_ancestors(name)}
        lost_names = [other for other in lost_names if tree.rosters[other].epoch_number in epochs]
        lost_names = [] if tree.has_own_revocation(name) else lost_names
    lost_rosters = [saved[item] for item in lost_names if item in saved]
    return LostChanges(current, merged, replica_steps, setting_steps, unsaved_rosters, lost_rosters)


def _is_one_chain(rosters: dict[str, Signed]) -> bool:
    parents = [decode_object(signed.body, Roster).parent for signed in rosters.values()]
    return len(set(parents)) == len(parents) and len(rosters.keys() - parents) <= 1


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
    # Only a roster command can revoke a replica, so that step blocks commands only until `merge` has printed it.
    steps = changes.manual_steps if changes.lost_rosters else changes.setting_steps
    if differences := [*list_differences(changes.current, changes.merged), *steps]:
        raise InputError(
            f"the store lacks roster changes that {log.directory} or a client holds ({'; '.join(differences)}); "
            "run `volary store restore merge`"
        )
    changes.update_log(log)
