"""The certificates that the roster lists, but that the store refuses since a restore has lost their revocation.

Invariant: no single replica of several adds a certificate to the set, or keeps one out of it.
"""

from collections import Counter

from volary.store.ledger.membership import Membership

_MIN_REPLICA_COUNT = 2


class Denials:
    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._reports: dict[str, frozenset[str]] = {}
        """By replica."""

    @property
    def is_known(self) -> bool:
        """After a start, it is false until enough replicas have reported."""
        return len(self._reports) >= self._get_threshold()

    def record_report(self, replica_id: str, fingerprints: frozenset[str]) -> None:
        if self._reports.get(replica_id) != fingerprints:
            self._reports[replica_id] = fingerprints
            counts = Counter(item for key in self._membership.replicas for item in self._reports.get(key, ()))
            threshold = self._get_threshold()
            self._membership.deny_certificates(frozenset(item for item in counts if counts[item] >= threshold))

    def _get_threshold(self) -> int:
        return min(_MIN_REPLICA_COUNT, self._membership.majority_size)
