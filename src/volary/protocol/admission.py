"""The conditions under which an acknowledged update may be merged."""

from collections.abc import Collection

from volary.protocol.chain import Seal
from volary.protocol.messages import SealedBuffer
from volary.protocol.participation import is_trainer_waiting
from volary.protocol.roster import Role, Roster
from volary.protocol.update import BufferEntry

UNREAD_PAYLOAD_REASONS = frozenset(
    {"revoked", "stale", "payload_unavailable", "buffer_discarded", "rolled_back", "enrolment_waiting"}
)
"""The step gives these without reading the payload."""


def get_rejection_reason(
    entry: BufferEntry,
    parent_version: int,
    max_staleness: int,
    roster: Roster,
    waiting_enrolments: Collection[int] = (),
) -> str | None:
    """Return why `entry` cannot be merged onto `parent_version`, or None if it can."""
    member = roster.members.get(entry.trainer)
    if member is None or member.role is not Role.TRAINER:
        return "revoked"
    if is_trainer_waiting(entry.trainer, roster, waiting_enrolments):
        return "enrolment_waiting"
    if not 0 <= parent_version - entry.base_version <= max_staleness:
        return "stale"
    return None


def get_sealed_rejection_reason(entry: BufferEntry, seal: Seal, roster: Roster) -> str | None:
    """Return why the step of `seal` rejects `entry` without reading its payload, or None."""
    if reason := get_rejection_reason(entry, seal.version - 1, seal.max_staleness, roster, seal.waiting_enrolments):
        return reason
    if seal.rollback:
        return "rolled_back"
    if entry.update_id in seal.unavailable_ids:
        return "payload_unavailable"
    return "buffer_discarded" if seal.is_discarded else None


def list_required_updates(buffer: SealedBuffer, roster: Roster) -> list[str]:
    """Return the IDs whose payloads the step reads. `roster` is the one that the seal names."""
    return [entry.update_id for entry in buffer.entries if not get_sealed_rejection_reason(entry, buffer.seal, roster)]
