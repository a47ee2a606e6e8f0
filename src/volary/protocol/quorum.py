"""Whose signatures make a statement true."""

from collections.abc import Mapping
from dataclasses import dataclass

from volary.protocol.roster import Role, Roster


@dataclass(frozen=True)
class Quorum:
    """Any `threshold` of a set of signers. With a threshold above 1, no single signer can forge a statement."""

    fingerprints: Mapping[str, tuple[str, ...]]
    """The accepted certificates, by member ID."""
    threshold: int
    role: Role = Role.REPLICA

    @classmethod
    def from_roster(cls, roster: Roster) -> "Quorum":
        """Return the quorum of a majority of the replicas."""
        replicas = roster.select_members(Role.REPLICA)
        return cls({key: member.fingerprints for key, member in replicas.items()}, len(replicas) // 2 + 1)

    def find_signer(self, fingerprint: str) -> str | None:
        return next((key for key, fingerprints in self.fingerprints.items() if fingerprint in fingerprints), None)
