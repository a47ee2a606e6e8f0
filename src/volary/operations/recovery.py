"""`store recover`: restores the lost changes that this admin has saved, resumes the store, and reports every loss.

Invariant: an entry leaves the change log only after its loss was reported, so the procedure can be repeated.
"""

import contextlib
import functools
import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass

from msgspec.structs import asdict

from volary.aggregator.recomputation import fetch_manifest
from volary.client.store_client import StoreClient
from volary.configuration import Credentials
from volary.identity.certificates import read_fingerprint, read_identity
from volary.identity.signatures import Signer
from volary.operations.administration import change_roster
from volary.operations.change_log import ChangeLog, open_change_log
from volary.operations.client_retries import disable_retries
from volary.operations.lost_parameters import pin_recoverable_version, restore_lost_parameters
from volary.operations.lost_revocations import (
    LostRevocation,
    apply_revocations,
    read_lost_revocations,
    save_lost_revocations,
    select_missing_revocations,
)
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import Reason, RefusalError, UnavailableError, VolaryError
from volary.protocol.messages import Loss, Witness
from volary.protocol.roster import Member, Role, Roster, Signed
from volary.protocol.version_ranges import format_ranges
from volary.retry import is_transient


@dataclass
class Recovery:
    client: StoreClient
    credentials: Credentials
    print_line: Callable[[str], None]
    _has_found_loss: bool = False

    async def recover_store(self) -> None:
        """Raise the store's refusal if it is not halted and has lost none of this admin's changes."""
        try:
            await self._recover_as_member()
        except RefusalError as error:
            if error.reason is Reason.NOT_A_MEMBER:
                self._report_unchecked_changes()
            raise

    def _report_unchecked_changes(self) -> None:
        """A revoked admin cannot read the store, and its changes may be in no other change log."""
        for change_log in ChangeLog.open_all_chains(self.credentials):
            changes = list(_list_own_roster_changes(change_log, Signer(self.credentials).identity.member_id))
            changes += [f"the pin of version {version}" for version in change_log.list_numbers("pin")]
            changes += [
                f"the rollback to version {change_log.read_entry('rollback', version, int)} in version {version}"
                for version in change_log.list_numbers("rollback")
            ]
            if changes:
                self.print_line(
                    f"Another admin must check these changes from {change_log.directory}, and repeat those that are "
                    f"lost: {'; '.join(changes)}."
                )

    async def _recover_as_member(self) -> None:
        change_log = await self._regain_membership()
        # A lost roster may revoke the signer of a saved head, or add it. So the heads are presented before and after.
        with contextlib.suppress(UnavailableError):
            await self._present_saved_heads(change_log)
        # Before the store resumes, so that a revoked member cannot write in between.
        await self._restore_rosters(change_log)
        await self._present_saved_heads(change_log)
        refusal = loss = None
        try:
            loss = await self.client.recover_store()
        except RefusalError as error:
            if error.reason is not Reason.BAD_REQUEST:
                raise
            refusal = error
        else:
            self._report_lost_versions(loss)
        pin_error = await self._restore_pins(change_log)
        await self._report_lost_rollbacks(change_log)
        await self._report_lost_rosters(change_log, loss)
        if revocations := read_lost_revocations(change_log):
            await self._repeat_revocations(change_log, revocations)
        if message := await restore_lost_parameters(self.client):
            self._report_loss(message)
        if pin_error is not None:
            raise pin_error
        if refusal is not None:
            if not self._has_found_loss:
                raise refusal
            self.print_line(f"Note: {refusal.message}.")  # It lists the losses that an interrupted run did not print.

    async def _present_saved_heads(self, change_log: ChangeLog) -> None:
        # A halted store answers with a transient refusal, which the client would otherwise retry until its timeout.
        with disable_retries(self.client):
            for signed in change_log.read_heads(self.client.verifier):
                try:
                    await self.client.present_witness(Witness(signed))
                except UnavailableError:
                    if (await self.client.get_status()).waiting_for != "recovery":
                        raise

    def _report_loss(self, message: str) -> None:
        self._has_found_loss = True
        self.print_line(message)

    def _report_lost_entry(self, change_log: ChangeLog, kind: str, version: int, message: str) -> None:
        """The entry is kept: this store may be a copy, or may be replaced by a newer backup that has `version`."""
        if version in change_log.list_numbers(f"reported-{kind}"):
            self.print_line(f"Reported before: {message}")
        else:
            self._report_loss(message)
            change_log.save_entry(f"reported-{kind}", version)

    async def _regain_membership(self) -> ChangeLog:
        """A store that has lost this admin's certificate accepts nothing from it but the child of its roster."""
        try:
            return await open_change_log(self.client, self.credentials)
        except RefusalError as error:
            if error.reason is not Reason.NOT_A_MEMBER:
                raise
        for change_log in ChangeLog.open_all_chains(self.credentials):
            numbers = change_log.list_numbers("roster")
            for index in reversed(range(len(numbers))):
                if await self._restore_as_unlisted_admin([change_log.read_roster(numbers[index])]):
                    await self._restore_as_unlisted_admin(map(change_log.read_roster, numbers[index + 1 :]))
                    break
        return await open_change_log(self.client, self.credentials)

    async def _restore_as_unlisted_admin(self, rosters: Iterable[Signed]) -> bool:
        with contextlib.suppress(RefusalError):
            for signed in rosters:
                await self._restore_roster(signed)
            return True
        return False

    async def _restore_roster(self, signed: Signed) -> None:
        await self.client.restore_roster(signed)
        self._report_loss(f"Restored the lost roster {decode_object(signed.body, Roster).number}.")

    async def _restore_rosters(self, change_log: ChangeLog) -> VolaryError | None:
        """Return why the store does not accept the next lost roster, if any remains."""
        for signed in await change_log.find_lost_rosters(self.client):
            try:
                await self._restore_roster(signed)
            except (RefusalError, UnavailableError) as error:
                # A change of the replicas can be refused as unavailable for as long as one of them is down.
                if not is_transient(error):
                    return error
                roster = decode_object(signed.body, Roster)
                replicas = roster.select_members(Role.REPLICA)
                current_replicas = (await self.client.get_roster())[0].select_members(Role.REPLICA)
                if replicas.keys() != current_replicas.keys():
                    return error
                if member_ids := [
                    key for key in replicas if _revokes_certificate(current_replicas[key], replicas[key])
                ]:
                    raise UnavailableError(
                        f"the lost roster {roster.number} revokes old certificates of {', '.join(member_ids)}; install "
                        f"their renewed keys and certificates, restart them, and run this command again: {error}"
                    ) from error
                raise
        return None

    async def _report_lost_rosters(self, change_log: ChangeLog, loss: Loss | None) -> None:
        reported_changes = {
            number: change_log.read_entry("reported-roster", number, list[str])
            for number in change_log.list_numbers("reported-roster")
        }
        for command in dict.fromkeys(itertools.chain.from_iterable(reported_changes.values())):
            self.print_line(f"Reported before as lost; check whether it is still needed: {command}.")
        error = await self._restore_rosters(change_log)
        lost_rosters = [
            decode_object(signed.body, Roster) for signed in await change_log.find_lost_rosters(self.client)
        ]
        current, _ = await self.client.get_roster()
        if lost_rosters:
            self._report_loss(f"Roster {lost_rosters[0].number} and its successors are lost: {error}")
            if (base_number := lost_rosters[0].number - 1) in change_log.list_numbers("roster"):
                base = decode_object(change_log.read_roster(base_number).body, Roster)
            else:
                base = lost_rosters[0]
                self.print_line(f"The change of roster {base.number} is unknown, since its parent was not saved.")
            commands = list(_list_lost_changes(base, lost_rosters, current))
            for command in commands:
                self.print_line(f"Repeat the lost roster change: {command}.")
            # The rosters would block other roster commands, but a later restore may lose their changes again.
            number = lost_rosters[0].number
            change_log.save_entry("reported-roster", number, encode_object(reported_changes.get(number, []) + commands))
            save_lost_revocations(change_log, number)
            # Oldest first: a repetition after an interruption needs the last roster, which may undo a revocation.
            for roster in lost_rosters:
                change_log.delete_entry("roster", roster.number)
        if loss is not None and loss.roster_number > max(roster.number for roster in (current, *lost_rosters)):
            self.print_line(
                f"A trainer has seen roster {loss.roster_number}, but the store has roster {current.number}: later "
                "revocations and other roster changes are lost. Run this command as the admin that made them, or "
                "repeat them."
            )

    async def _repeat_revocations(self, change_log: ChangeLog, revocations: Sequence[LostRevocation]) -> None:
        await change_log.check_no_roster_is_lost(self.client)  # This also saves the store's rosters.
        signer = Signer(self.credentials)
        missing_revocations = [
            revocation
            for revocation in select_missing_revocations(change_log, revocations)
            if revocation.fingerprint != read_fingerprint(signer.certificate)
        ]
        edit_roster = functools.partial(apply_revocations, revocations=missing_revocations)
        current, _ = await self.client.get_roster()
        members = edit_roster(current).members
        if member_ids := sorted(key for key, member in current.members.items() if member != members.get(key)):
            await change_roster(self.client, signer, edit_roster, change_log)
            self._report_loss(f"Repeated the lost revocation for {', '.join(member_ids)}. Do not repeat it.")

    def _report_lost_versions(self, loss: Loss | None) -> None:
        self.print_line("The store accepts writes.")
        if loss is not None and (versions := loss.version_ranges):
            self.print_line(f"Lost: {format_ranges(versions)}. These numbers name no model from now on.")
        self.print_line("Pins and rollbacks by release 0.6.0 were not saved: repeat any made after the backup.")
        self.print_line(
            "Next, run this command as every other admin, also one that was revoked after the backup, "
            "and `volary audit` with each trainer's file."
        )

    async def _restore_pins(self, change_log: ChangeLog) -> UnavailableError | None:
        """Return the error of a pin that needs unreadable files or more copies, so that the other steps run."""
        status, pin_error = await self.client.get_status(), None
        for version in change_log.list_numbers("pin"):
            if version in status.pinned_versions:
                change_log.save_pin(version, status)  # The store may have lost unpins too.
            elif change_log.is_unpinned(version, status):
                change_log.delete_entry("pin", version)
            else:
                try:
                    await pin_recoverable_version(self.client, version)
                except UnavailableError as error:
                    self.print_line(f"The pin of version {version} is not restored yet.")
                    pin_error = error
                except RefusalError as error:
                    message = f"The pin of version {version} is lost: {error.message}"
                    self._report_lost_entry(change_log, "pin", version, message)
                else:
                    self._report_loss(f"Restored the lost pin of version {version}.")
                    change_log.save_pin(version, status)
        return pin_error

    async def _report_lost_rollbacks(self, change_log: ChangeLog) -> None:
        for version in change_log.list_numbers("rollback"):
            restored_version, rollback = change_log.read_entry("rollback", version, int), None
            try:
                rollback = (await fetch_manifest(self.client, version)).rollback
            except RefusalError as error:
                if error.reason is not Reason.NOT_FOUND:
                    raise
            if rollback is None or rollback.version != restored_version:
                message = f"The rollback to version {restored_version} in version {version} is lost."
                self._report_lost_entry(change_log, "rollback", version, message)


def _revokes_certificate(previous: Member, member: Member) -> bool:
    return not set(previous.fingerprints) <= set(member.fingerprints)


def _list_own_roster_changes(change_log: ChangeLog, admin_id: str) -> Iterator[str]:
    for parent_signed, signed in itertools.pairwise(map(change_log.read_roster, change_log.list_numbers("roster"))):
        if read_identity(signed.certificate).member_id == admin_id:
            parent, roster = decode_object(parent_signed.body, Roster), decode_object(signed.body, Roster)
            yield from (
                f"{change} in roster {roster.number}" for change in _list_lost_changes(parent, [roster], parent)
            )


def _list_lost_changes(base: Roster, lost_rosters: Sequence[Roster], current: Roster) -> Iterator[str]:
    """Yield the changes of `lost_rosters`, the descendants of `base`, that `current` lacks."""
    lost = lost_rosters[-1]
    added_ids = {member_id for roster in lost_rosters for member_id in roster.members} - base.members.keys()
    for member_id in sorted(added_ids - lost.members.keys()):
        # Another admin's change log may end between the addition and the revocation.
        condition = "" if member_id in current.members else ", if another admin repeats its addition"
        yield f"revoke {member_id}{condition}"
    for member_id in sorted(base.members.keys() | lost.members.keys()):
        member = lost.members.get(member_id)
        if member in (base.members.get(member_id), current.members.get(member_id)):
            continue
        if member is None:
            yield f"revoke {member_id}"
        elif member_id in current.members:
            yield f"update the certificates, URLs or record count of {member_id}"
            if member_id in base.members and _revokes_certificate(base.members[member_id], member):
                yield f"revoke {member_id} --old-certificates"
        elif member_id not in base.members:
            yield f"add {member_id}"
    for member_id in sorted(base.members.keys() & lost.members.keys()):
        if any(member_id not in roster.members for roster in lost_rosters):
            # Another admin's change log may end between the revocation and the addition.
            condition = ", if another admin repeats its earlier revocation" if member_id in current.members else ""
            yield f"add {member_id}{condition}, unless it was revoked again on purpose"
    changes = {
        name: value
        for name, value in asdict(lost.parameters).items()
        if name != "minimum" and value not in (getattr(base.parameters, name), getattr(current.parameters, name))
    }
    if "max_byzantine_count" in changes:  # Without --buffer-size, `set` derives it from --max-byzantine-count.
        changes.setdefault("buffer_size", current.parameters.buffer_size)
    if changes:
        yield "set " + " ".join(f"--{name.replace('_', '-')} {value}" for name, value in changes.items())
