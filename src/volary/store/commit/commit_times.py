"""Dates the recent versions by this replica's clock, since each seal carries that of the replica that wrote it."""

import time
from collections.abc import Sequence

from msgspec.structs import replace

from volary.protocol.chain import Manifest, Seal, VersionRecord
from volary.store.chain.index import RECENT_VERSION_COUNT, ChainIndex


class CommitTimes:
    def __init__(self, chain: ChainIndex) -> None:
        self._chain = chain
        self._times: dict[int, float] = {}
        """Unix time by version."""

    def observe_commits(self, seals: Sequence[Seal], max_age_seconds: float) -> None:
        """The versions of `seals`, oldest first, committed at most `max_age_seconds` ago. Their seals date them within
        that bound."""
        commit_time = now = time.time()
        for seal in reversed(seals):
            self._times[seal.version] = commit_time = min(commit_time, max(seal.time, now - max_age_seconds))
        if seals:
            last = seals[-1].version
            self._times = {key: value for key, value in self._times.items() if 0 <= last - key < RECENT_VERSION_COUNT}

    def get_recent_versions(self, count: int = RECENT_VERSION_COUNT) -> list[tuple[Manifest, VersionRecord]]:
        """Like `ChainIndex.get_recent_versions`, with each `seal.time` replaced. For display and health only."""
        return [(self._replace_time(manifest), record) for manifest, record in self._chain.get_recent_versions(count)]

    def _replace_time(self, manifest: Manifest) -> Manifest:
        if (seal := manifest.seal) is None:
            return manifest
        return replace(manifest, seal=replace(seal, time=self._times.get(seal.version, min(seal.time, time.time()))))
