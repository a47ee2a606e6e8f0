"""The conditions under which an acknowledged update may be merged."""

from volary.protocol.roster import Role, Roster
from volary.protocol.update import BufferEntry


def get_rejection_reason(entry: BufferEntry, parent_version: int, max_staleness: int, roster: Roster) -> str | None:
    """Return why `entry` cannot be merged onto `parent_version`, or None if it can."""
    member = roster.members.get(entry.trainer)
    if member is None or member.role is not Role.TRAINER:
        return "revoked"
    if not 0 <= parent_version - entry.base_version <= max_staleness:
        return "stale"
    return None
