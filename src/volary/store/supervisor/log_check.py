"""Compares a stopped member's committed log entries with those of the running cluster.

If a majority elected a leader without them, because one of its disks was reverted, Raft does not notice: the returning
member keeps its entries and applies the new ones on top. Terms do not reveal it, since both histories can use one term.
"""

import asyncio
import contextlib
import logging
import threading
from collections.abc import Mapping
from typing import NamedTuple, Protocol

from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.protocol.messages import VersionHashes
from volary.retry import retry_operation
from volary.store.metadata.gateway import EtcdGateway
from volary.store.supervisor import cluster_api
from volary.store.supervisor.decisions import get_majority
from volary.store.supervisor.directory import MemberDirectory
from volary.store.supervisor.messages import CompareLog, DirectoryState, EntryDigest, Report
from volary.store.supervisor.peers import SupervisorPeers
from volary.store.supervisor.protobuf import parse_message
from volary.store.supervisor.wal import LogEntry
from volary.store.supervisor.wal_search import WalSearch

logger = logging.getLogger(__name__)

_TRANSACTION_FIELD, _SUCCESS_FIELD = 6, 2
_BARRIER_DATA = b"\x32\x07\x1a\x05\x1a\x03\x0a\x01\x00"
"""The transaction of `commit_barrier`, as protobuf. An idle store fills whole segments with it."""
_READ_TIMEOUT = 2.0
"""A read of a running member's log can meet a record that is being written."""
_PRESENTATION_TIMEOUT = 5.0
"""Covers an election at the peer."""


class CommittedEntries(NamedTuple):
    last_entry: EntryDigest
    last_write: EntryDigest | None
    """Barriers, elections and compactions change no key."""


class LossReporter(Protocol):
    def get_indexed_version(self) -> int: ...

    def sample_version_hashes(self, head_version: int) -> VersionHashes: ...

    async def report_lost_write(self, head_version: int, version_hashes: VersionHashes) -> None:
        """A replica whose head is `head_version` has a committed write that the cluster lacks."""


class LogCheck:
    def __init__(self, gateway: EtcdGateway, directory: MemberDirectory, peers: SupervisorPeers) -> None:
        self.loss_reporter: LossReporter | None = None
        self._gateway = gateway
        self._directory = directory
        self._peers = peers
        self._own_entries: CommittedEntries | None = None
        self._are_entries_presented = False
        self._read_lock = threading.Lock()
        self._digests: dict[int, asyncio.Task[EntryDigest | None]] = {}
        self._conflicts: dict[str, tuple[int, bool]] = {}
        """By peer: the compared log index, and whether the entries differ."""
        self._searches: dict[CommittedEntries, asyncio.Task[EntryDigest | None]] = {}

    def read_own_entries(self, was_confirmed: bool = False) -> None:
        """Call with an intact log that has no quorum. Earlier entries are kept until a majority has confirmed them.

        `was_confirmed` means that it has. A read that outlasted that confirmation may have left outdated entries.
        """
        with self._read_lock:
            if self._own_entries is None or was_confirmed:
                self._directory.refresh_summary()
                # etcd itself exits on a damaged segment that it needs, and that leads to a rejoin.
                with contextlib.suppress(IntegrityError, OSError):
                    self._own_entries = _read_committed_entries(self._directory)

    def _wait_for_own_entries(self) -> CommittedEntries | None:
        """A read that began after an isolation can outlast the etcd process."""
        with self._read_lock:
            return self._own_entries

    def discard_own_entries(self) -> None:
        self._own_entries, self._are_entries_presented = None, False
        self._conflicts.clear()
        self._digests.clear()

    async def compare_own_log(self, reports: Mapping[str, Report], may_wait: bool) -> None:
        """Distrust a log whose committed entries a serving majority lacks, after that majority has seen the proof."""
        serving_count = sum(report.is_serving for report in reports.values())
        if (entries := await asyncio.to_thread(self._wait_for_own_entries)) is None:
            return
        if serving_count < get_majority(len(self._peers.get_peer_urls())):
            if serving_count and may_wait:
                raise UnavailableError("waiting for a serving majority to compare this log with")
            return
        if await self._peers.compare_log(reports, self._create_request(entries)):
            logger.error("the running cluster lacks committed entries of this log", extra={"entries": repr(entries)})
            await asyncio.to_thread(self._directory.distrust)
            await asyncio.to_thread(self._directory.inspect)
        self.discard_own_entries()

    async def check_common_history(self, reports: Mapping[str, Report]) -> frozenset[str]:
        """Return the peers with other committed entries. Raise UnavailableError if the rest is no majority.

        If one of the two led the other, Raft would append the entries of one history to the other.
        """
        member_id, majority = self._peers.member_id, get_majority(len(self._peers.get_peer_urls()))
        if not reports[member_id].was_confirmed or sum(report.is_serving for report in reports.values()) >= majority:
            return frozenset()
        names = await self.list_conflicting_peers(reports)
        trusted_count = sum(report.directory_state is DirectoryState.TRUSTED for report in reports.values())
        if not names:
            return frozenset()
        await self.present_own_entries({key: reports[key] for key in names})
        if trusted_count - len(names) < majority:
            raise UnavailableError(
                f"its committed log entries differ from those of {', '.join(sorted(names))}, so a disk was reverted; "
                'start the absent replicas, or see "Lost majority" in the manual'
            )
        return frozenset(names)

    async def list_conflicting_peers(self, reports: Mapping[str, Report]) -> list[str]:
        peer_ids = [key for key, report in reports.items() if report.was_confirmed and key != self._peers.member_id]
        results = await asyncio.gather(*(self._has_conflict(key, reports[key].commit_index) for key in peer_ids))
        return [key for key, has_conflict in zip(peer_ids, results, strict=True) if has_conflict]

    async def is_conflict_resolved(self, peer_id: str) -> bool:
        """Return whether a peer that `check_common_history` returned has since discarded its log."""
        if (report := await self._peers.fetch_report(peer_id)) is None:
            return False
        return not report.was_confirmed or await self._has_conflict(peer_id, report.commit_index) is False

    async def present_own_entries(self, reports: Mapping[str, Report]) -> None:
        """Let a store with another history halt, although this member reaches no majority of it. The log is kept."""
        entries = await asyncio.to_thread(self._wait_for_own_entries)
        if any(item.is_serving for item in reports.values()) and entries and not self._are_entries_presented:
            request = self._create_request(entries)
            # A sole survivor cannot record a loss, and needs this member to rejoin.
            with contextlib.suppress(UnavailableError):
                await retry_operation(lambda: self._peers.compare_log(reports, request), _PRESENTATION_TIMEOUT)
                self._are_entries_presented = True

    def _create_request(self, entries: CommittedEntries) -> CompareLog:
        if self.loss_reporter is None:
            return CompareLog(*entries, 0)
        head_version = self.loss_reporter.get_indexed_version()
        return CompareLog(*entries, head_version, self.loss_reporter.sample_version_hashes(head_version))

    async def _has_conflict(self, peer_id: str, peer_commit_index: int) -> bool | None:
        """Return None if either log cannot return the entry, which proves nothing."""
        log_index = min(peer_commit_index, self._directory.summary.commit_index)
        if self._conflicts.get(peer_id, (None,))[0] != log_index:
            try:
                digests = await asyncio.gather(
                    self.read_entry_digest(log_index), self._peers.fetch_entry_digest(peer_id, log_index)
                )
            except UnavailableError:
                return None
            if None in digests:
                return None
            self._conflicts[peer_id] = log_index, digests[0] != digests[1]
        return self._conflicts[peer_id][1]

    async def read_entry_digest(self, log_index: int) -> EntryDigest | None:
        """The entry is committed. At a cold start the peers mostly ask for the same one, and share its search."""
        if log_index not in self._digests:
            self._digests[log_index] = asyncio.create_task(asyncio.to_thread(_read_digest, self._directory, log_index))
        return await asyncio.shield(self._digests[log_index])

    async def compare_peer_log(self, request: CompareLog) -> bool:
        """Return whether the running cluster lacks the peer's entries. A lost write is reported first."""
        # After the second barrier, the first is in the file. Every committed entry precedes it.
        await self._gateway.commit_barrier()
        applied_index = (await cluster_api.get_status(self._gateway)).raft_applied_index
        await self._gateway.commit_barrier()
        entries = CommittedEntries(request.last_entry, request.last_write)
        # A retry after the peer's timeout waits for the running search.
        if (search := self._searches.get(entries)) is None:
            search = self._searches[entries] = asyncio.create_task(self._search_log(entries, applied_index))
            search.add_done_callback(lambda _: self._searches.pop(entries))
        if (lost_entry := await asyncio.shield(search)) is None:
            return False
        if lost_entry == request.last_write and self.loss_reporter is not None:
            await self.loss_reporter.report_lost_write(request.head_version, request.version_hashes)
        return True

    async def _search_log(self, entries: CommittedEntries, applied_index: int) -> EntryDigest | None:
        try:
            return await retry_operation(
                lambda: asyncio.to_thread(_find_lost_entry, self._directory, entries, applied_index),
                _READ_TIMEOUT,
                is_retryable=lambda error: isinstance(error, IntegrityError | OSError),
            )
        except (IntegrityError, OSError) as error:
            logger.error("cannot search this member's WAL for a peer's entries", extra={"error": str(error)})
            return None


def _read_committed_entries(directory: MemberDirectory) -> CommittedEntries | None:
    # etcd writes the commit index to its log only with the next entry, and to its database within 100 ms.
    commit_index = directory.summary.commit_index
    with contextlib.suppress(IntegrityError):  # A running etcd can overwrite the pages that are being read.
        commit_index = max(commit_index, directory.read_applied_index())

    def is_committed(entry: LogEntry) -> bool:
        return entry.is_request and entry.log_index <= commit_index

    search = WalSearch(directory.wal_path)
    if (last_entry := search.find_last_entry(is_committed)) is None:
        return None
    last_write = search.find_last_entry(lambda entry: is_committed(entry) and _is_write(entry), _BARRIER_DATA)
    return CommittedEntries(_compute_digest(last_entry), last_write and _compute_digest(last_write))


def _find_lost_entry(directory: MemberDirectory, entries: CommittedEntries, applied_index: int) -> EntryDigest | None:
    """Return the first of `last_write` and `last_entry` that the running member's log proves its cluster to lack.

    An entry before all segments proves nothing. Its holder gets a snapshot, which replaces its keys.
    """
    if (last_index := directory.read_last_index()) < applied_index:
        # etcd keeps writing to a segment that was deleted, truncated or replaced.
        raise IntegrityError(f"etcd has applied index {applied_index}, but the WAL ends at {last_index}")
    search = WalSearch(directory.wal_path)
    for digest in filter(None, (entries.last_write, entries.last_entry)):
        if digest.log_index > last_index:
            return digest
        if (entry := search.read_entry(digest.log_index)) is not None and _compute_digest(entry) != digest:
            return digest
    return None


def _read_digest(directory: MemberDirectory, log_index: int) -> EntryDigest | None:
    try:
        entry = WalSearch(directory.wal_path).read_entry(log_index)
    except (IntegrityError, OSError):
        return None
    return entry and _compute_digest(entry)


def _compute_digest(entry: LogEntry) -> EntryDigest:
    return EntryDigest(entry.log_index, compute_hash(encode_object((entry.term, entry.data))))


def _is_write(entry: LogEntry) -> bool:
    """`data` is etcd's InternalRaftRequest. The ledger writes only in a transaction's success branch."""
    transaction = parse_message(entry.data)[1].get(_TRANSACTION_FIELD, b"")
    return _SUCCESS_FIELD in parse_message(transaction)[1]
