"""What the rosters that a client has seen say about the replicas. No I/O."""

from collections.abc import Set

import msgspec

from volary.identity.roster import parse_url
from volary.identity.roster_descent import TrustedRoster
from volary.protocol.errors import InputError
from volary.protocol.roster import Role, Roster


class ReplicaList(msgspec.Struct, frozen=True):
    """A trainer saves it, so that a restart brings back neither a removed replica nor an older roster."""

    roster_number: int = -1
    urls: frozenset[str] = frozenset()
    fingerprints: frozenset[str] = frozenset()
    removed_urls: frozenset[str] = frozenset()
    trusted_roster: TrustedRoster | None = None
    omitted_urls: frozenset[str] = frozenset()
    """A restore has left them out without revoking them, so a later one may serve there."""

    def apply_roster(self, roster: Roster) -> "ReplicaList":
        if roster.number < self.roster_number:
            return self
        replicas = roster.select_members(Role.REPLICA).values()
        urls = frozenset(member.url for member in replicas if member.url)
        fingerprints = frozenset(fingerprint for member in replicas for fingerprint in member.fingerprints)
        removed_urls, omitted_urls = self.removed_urls | self.urls, self.omitted_urls
        if roster.epoch_number > max(0, self.roster_number):
            removed_urls, omitted_urls = self.removed_urls, self.omitted_urls | self.urls
        return ReplicaList(
            roster.number, urls, fingerprints, removed_urls - urls, self.trusted_roster, omitted_urls - urls
        )

    def select_urls(self, configured_urls: Set[str]) -> tuple[Set[str], Set[str]]:
        """Return the preferred URLs and the fallback URLs. A configured URL is dropped only if a roster listed it.

        If no roster listed any configured URL, those are taken to be forwarders, and are preferred.
        """
        unlisted_urls = configured_urls - self.urls - self.removed_urls - self.omitted_urls
        if unlisted_urls == configured_urls:
            return unlisted_urls, self.urls | self.omitted_urls
        return unlisted_urls | self.urls, self.omitted_urls


def check_replica_url(url: str) -> str:
    """Return `url` without a trailing slash, or raise InputError. It may omit port 443."""
    url = url.rstrip("/")
    if not url.startswith("https://"):
        raise InputError(f"replica_urls: {url!r} does not start with https://")
    has_port = ":" in url.removeprefix("https://").rpartition("]")[2]
    try:
        parse_url(url if has_port else f"{url}:443")
    except InputError as error:
        raise InputError(f"replica_urls: {error}") from error
    return url
