"""Compares a stopped member's committed log entries with those of the running cluster.

If a majority elected a leader without them, because one of its disks was reverted, Raft does not notice: the returning
member keeps its entries and applies the new ones on top. Terms do not reveal it, since both histories can use one term.
"""

import asyncio
import contextlib
import logging
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple, Protocol

from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.retry import retry_operation
from volary.store.metadata.gateway import EtcdGateway
from volary.store.supervisor.decisions import get_majority
from volary.store.supervisor.directory import MemberDirectory
from volary.store.supervisor.messages import CompareLog, EntryDigest, Report
from volary.store.supervisor.peers import SupervisorPeers
from volary.store.supervisor.protobuf import parse_message
from volary.store.supervisor.wal import LogEntry, WriteAheadLog, get_first_index, list_segments

logger = logging.getLogger(__name__)

_TRANSACTION_FIELD, _SUCCESS_FIELD = 6, 2
_READ_TIMEOUT = 2.0
"""A read of a running member's log can meet a record that is being written."""


class CommittedEntries(NamedTuple):
    last_entry: EntryDigest
    last_write: EntryDigest | None
    """Barriers, elections and compactions change no key."""


class LossReporter(Protocol):
    def get_indexed_version(self) -> int: ...

    async def report_lost_write(self, head_version: int) -> None:
        """A replica whose head is `head_version` has a committed write that the cluster lacks."""


class LogCheck:
    def __init__(self, gateway: EtcdGateway, directory: MemberDirectory, peers: SupervisorPeers) -> None:
        self.loss_reporter: LossReporter | None = None
        self._gateway = gateway
        self._directory = directory
        self._peers = peers
        self._own_entries: CommittedEntries | None = None

    def read_own_entries(self) -> None:
        """Call with a trusted log that has no quorum. Earlier entries are kept until a majority has confirmed them."""
        if self._own_entries is None:
            self._directory.refresh_summary()
            # etcd itself exits on a damaged segment that it needs, and that leads to a rejoin.
            with contextlib.suppress(IntegrityError, OSError):
                self._own_entries = _read_committed_entries(self._directory)

    def discard_own_entries(self) -> None:
        self._own_entries = None

    async def compare_own_log(self, reports: Mapping[str, Report], may_wait: bool) -> None:
        """Distrust a log whose committed entries a serving majority lacks, after that majority has seen the proof."""
        serving_count = sum(report.is_serving for report in reports.values())
        if (entries := self._own_entries) is None:
            return
        if serving_count < get_majority(len(self._peers.get_peer_urls())):
            if serving_count and may_wait:
                raise UnavailableError("waiting for a serving majority to compare this log with")
            return
        head_version = self.loss_reporter.get_indexed_version() if self.loss_reporter else 0
        if await self._peers.compare_log(reports, CompareLog(*entries, head_version)):
            logger.error("the running cluster lacks committed entries of this log", extra={"entries": repr(entries)})
            await asyncio.to_thread(self._directory.distrust)
            await asyncio.to_thread(self._directory.inspect)
        self.discard_own_entries()

    async def compare_peer_log(self, request: CompareLog) -> bool:
        """Return whether the running cluster lacks the peer's entries. A lost write is reported first."""
        wal_path = self._directory.wal_path
        if request.last_write is not None and await _is_entry_lost(self._gateway, wal_path, request.last_write):
            if self.loss_reporter is not None:
                await self.loss_reporter.report_lost_write(request.head_version)
            return True
        return await _is_entry_lost(self._gateway, wal_path, request.last_entry)


def _read_committed_entries(directory: MemberDirectory) -> CommittedEntries | None:
    # etcd writes the commit index to its log only with the next entry, and to its database within 100 ms.
    commit_index = max(directory.summary.commit_index, directory.read_applied_index())
    last_entry = last_write = None
    for segment in reversed(list_segments(directory.wal_path)):
        entries = WriteAheadLog(directory.wal_path).read_entries(segment)
        committed = [entry for entry in reversed(entries) if entry.log_index <= commit_index and entry.is_request]
        last_entry = next(map(_compute_digest, committed), None)
        if last_write := next(map(_compute_digest, filter(_is_write, committed)), None):
            break
    return None if last_entry is None else CommittedEntries(last_entry, last_write)


async def _is_entry_lost(gateway: EtcdGateway, wal_path: Path, digest: EntryDigest) -> bool:
    """Return whether the running member's log proves that its cluster lacks the committed entry of `digest`."""
    # After the second barrier, the first is in the file. Every committed entry precedes it.
    for _ in range(2):
        await gateway.commit_barrier()
    try:
        return await retry_operation(
            lambda: asyncio.to_thread(_compare_entry, wal_path, digest),
            _READ_TIMEOUT,
            is_retryable=lambda error: isinstance(error, IntegrityError | OSError),
        )
    except (IntegrityError, OSError):
        return False


def _compare_entry(wal_path: Path, digest: EntryDigest) -> bool:
    """A member that is behind all segments gets a snapshot, which replaces its keys."""
    segments = [segment for segment in list_segments(wal_path) if get_first_index(segment) <= digest.log_index]
    if not segments:
        return False
    entries = WriteAheadLog(wal_path).read_entries(segments[-1])
    if not entries or digest.log_index < entries[0].log_index:
        return False
    offset = digest.log_index - entries[0].log_index
    return offset >= len(entries) or _compute_digest(entries[offset]) != digest


def _compute_digest(entry: LogEntry) -> EntryDigest:
    return EntryDigest(entry.log_index, compute_hash(encode_object((entry.term, entry.data))))


def _is_write(entry: LogEntry) -> bool:
    """`data` is etcd's InternalRaftRequest. The ledger writes only in a transaction's success branch."""
    transaction = parse_message(entry.data)[1].get(_TRANSACTION_FIELD, b"")
    return _SUCCESS_FIELD in parse_message(transaction)[1]
