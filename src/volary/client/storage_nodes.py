"""Sends uploads and downloads to the roster's storage nodes. Whatever they do not serve goes to the replicas.

No answer of a storage node is final: an acknowledgement needs a quorum's signatures, a blob its hash, and a refusal
only sends the client to the replicas. Each call has one deadline over all nodes, whatever they answer.
"""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import TypeVar

from volary.client.failover import ReplicaSet
from volary.client.transfer_meter import TransferMeter, current_meter
from volary.client.transport import HandshakeRefusedError
from volary.concurrency import cancel_tasks
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.messages import HeadResponse
from volary.protocol.placement import COPY_COUNT, remove_fingerprints
from volary.protocol.roster import Member, Role, Roster
from volary.retry import add_jitter

T = TypeVar("T")

DEADLINE_SECONDS = 12.0
"""A call without a result then goes to the replicas. The time that its bytes need on a slow link does not count."""
OVERLOAD_DEADLINE_SECONDS = 45.0
"""Applies instead while nodes are busy and versions commit, since the replicas have even less capacity."""

_MIN_BYTES_PER_SECOND = 32_000
"""Below the share of one of six trainers at 2 Mbps."""
_SAMPLE_SECONDS = 0.25
"""Samples are counted instead of seconds, so a process that was itself suspended blames no node."""
_OUTAGE_SECONDS = 15.0
"""Without a head for this long, the store was unavailable, and the nodes failed for that reason."""
_TIMEOUT_SECONDS = 5.0
_BUSY_SECONDS = 20.0
"""A client stays at a busy node for half to all of this. Under overload, moving only costs the next one a handshake."""
_MIN_BYPASS_SECONDS = 20.0
_MAX_BYPASS_SECONDS = 60.0
_MAX_BLOCKED_BYPASS_SECONDS = 1800.0
"""Applies until any node has answered. A bank's firewall may block the storage nodes for good."""
_AVOIDANCE_SECONDS = 60.0
"""A node that a head has listed as unreachable is asked last for half to all of this."""
_SAVE_SECONDS = 3.0
"""An admitted upload is usually saved within this time, also under overload."""

logger = logging.getLogger(__name__)


class Admissions:
    """Of one update. Its concurrent attempts wait at several busy nodes, which admit them at nearly the same time."""

    def __init__(self) -> None:
        self._url: str | None = None
        self._start_time = time.monotonic()
        """Of the first attempt, and then of the last admission."""

    def get_waited_seconds(self) -> int:
        return round(time.monotonic() - self._start_time)

    def accept_admission(self, url: str) -> None:
        """Raise RefusalError `rate_limited` if the upload would duplicate one that has just begun."""
        if self._url not in (None, url) and time.monotonic() - self._start_time < _SAVE_SECONDS:
            raise RefusalError(Reason.RATE_LIMITED, f"{self._url} has just admitted the update")
        self._url, self._start_time = url, time.monotonic()

    def record_failure(self, url: str) -> None:
        if url == self._url:
            self._url = None


@dataclass
class _Call:
    meters: set[TransferMeter] = field(default_factory=set)
    busy_urls: set[str] = field(default_factory=set)
    """Of the current pass."""
    was_busy: bool = False
    tried_urls: set[str] = field(default_factory=set)
    unavailable_urls: set[str] = field(default_factory=set)
    """These nodes have answered that they cannot serve the call."""


class StorageEndpoints:
    def __init__(self) -> None:
        self.fingerprints: frozenset[str] = frozenset()
        self.nodes = ReplicaSet(())
        self._members: dict[str, Member] = {}
        self._denied_fingerprints: tuple[str, ...] = ()
        self._is_active = True
        self._has_node_answered = False
        self._head_version, self._head_time = -1, math.inf
        self._bypass_seconds = self._bypass_end = 0.0
        self._skip_time = math.inf
        """From then on, a node that is still busy is skipped once."""
        self._skipped_urls: frozenset[str] = frozenset()
        """The node that has stayed busy. It may lie, so the next pass asks only the others."""

    @property
    def is_listed(self) -> bool:
        """Whether the roster has enough storage nodes to use them."""
        return bool(self.nodes.urls)

    @property
    def is_used(self) -> bool:
        return self.is_listed and self._is_active and time.monotonic() >= self._bypass_end

    def apply_roster(self, roster: Roster) -> None:
        self._members = roster.select_members(Role.STORAGE)
        self._select_nodes()

    def record_head(self, version: int, response: HeadResponse) -> None:
        """Follow the replica's hints. A false one only changes whom this client asks first."""
        now = time.monotonic()
        if not response.is_storage_active or now - self._head_time > _OUTAGE_SECONDS:
            self._bypass_seconds = self._bypass_end = 0.0
        self._is_active, self._head_version, self._head_time = response.is_storage_active, version, now
        if response.denied_storage_fingerprints != self._denied_fingerprints:
            self._denied_fingerprints = response.denied_storage_fingerprints
            self._select_nodes()
        if 0 < len(response.unreachable_storage_ids) < COPY_COUNT:  # With more, the replica is the likelier cause.
            urls = {self._members[key].url for key in response.unreachable_storage_ids if key in self._members}
            for endpoint in self.nodes.rank_endpoints():
                if endpoint.url in urls:
                    endpoint.slowness_end = max(endpoint.slowness_end, now + add_jitter(_AVOIDANCE_SECONDS))

    def _select_nodes(self) -> None:
        nodes = remove_fingerprints(self._members, self._denied_fingerprints).values()
        self.nodes.replace_urls([str(node.url) for node in nodes] if len(nodes) >= COPY_COUNT else ())
        self.fingerprints = frozenset(fingerprint for node in nodes for fingerprint in node.fingerprints)

    async def call_any(
        self,
        attempt: Callable[[str, float], Awaitable[T]],
        timeout: float,
        get_progress: Callable[[], int],
        send_padding: Callable[[str, int], Awaitable[None]] | None = None,
        upload_size: int = 0,
    ) -> T | None:
        """Like `ReplicaSet.call_any`; an upload has `send_padding`. Return None if the caller should ask the replicas.

        With a `timeout` below DEADLINE_SECONDS, nodes that are busy for that long raise UnavailableError.
        """
        if not self.is_used:
            return None
        call = _Call()

        def count_useful_bytes() -> int:
            return min(upload_size, sum(meter.get_size() for meter in call.meters)) if upload_size else get_progress()

        task = asyncio.create_task(self._call_nodes(call, attempt, timeout, get_progress, send_padding))
        try:
            return task.result() if await self._wait_for_call(task, call, count_useful_bytes) else None
        finally:
            await cancel_tasks([task])

    async def _wait_for_call(self, task: asyncio.Task[T], call: _Call, count_useful_bytes: Callable[[], int]) -> bool:
        """Return False at the deadline, or once the nodes are no longer used."""
        total_seconds = stalled_seconds = 0.0
        size, version = count_useful_bytes(), self._head_version
        while not (await asyncio.wait([task], timeout=_SAMPLE_SECONDS))[0]:
            gain = max(0, count_useful_bytes() - size)
            size, seconds = size + gain, _SAMPLE_SECONDS - gain / _MIN_BYTES_PER_SECOND
            is_overload = call.was_busy and self._head_version > version
            total_seconds = max(0.0, total_seconds + seconds)
            stalled_seconds = 0.0 if is_overload else max(0.0, stalled_seconds + seconds)
            version = self._head_version
            remaining_count = len(self.nodes.urls) - len(call.unavailable_urls)
            if len(call.unavailable_urls) > 1 and remaining_count == 1:  # One node alone cannot save an upload.
                self._start_bypass(f"{len(call.unavailable_urls)} nodes refuse the call")
                return False
            if stalled_seconds >= DEADLINE_SECONDS:
                for endpoint in self.nodes.rank_endpoints():
                    if endpoint.url in call.tried_urls - call.unavailable_urls:
                        endpoint.record_slowness()
                self._start_bypass(f"no result within {DEADLINE_SECONDS} s")
                return False
            if total_seconds >= OVERLOAD_DEADLINE_SECONDS or not (gain or self.is_used):
                return False
        return True

    async def _call_nodes(
        self,
        call: _Call,
        attempt: Callable[[str, float], Awaitable[T]],
        timeout: float,
        get_progress: Callable[[], int],
        send_padding: Callable[[str, int], Awaitable[None]] | None,
    ) -> T | None:
        start_time = time.monotonic()

        async def call_node(url: str, stall_timeout: float) -> T:
            if url in self._skipped_urls:
                raise UnavailableError("it was busy")
            call.meters.add(current_meter.get())
            call.tried_urls.add(url)
            call.unavailable_urls.discard(url)
            try:
                return await attempt(url, stall_timeout)
            except (RefusalError, HandshakeRefusedError) as error:
                self._has_node_answered |= isinstance(error, RefusalError)
                if send_padding and isinstance(error, RefusalError) and error.reason is Reason.UNAVAILABLE:
                    call.unavailable_urls.add(url)
                if not isinstance(error, RefusalError) or error.reason is Reason.RATE_LIMITED:
                    call.busy_urls.add(url)
                    call.was_busy = True
                raise

        while self.is_used:
            call.busy_urls.clear()
            try:
                result = await self.nodes.call_any(
                    call_node,
                    min(timeout, _TIMEOUT_SECONDS),
                    get_progress,
                    bool(send_padding),
                    send_padding=send_padding,
                )
            except (RefusalError, IntegrityError):
                break
            except UnavailableError as error:
                self._record_busy_nodes(call.busy_urls)
                if not call.busy_urls:
                    self._start_bypass(str(error))
                elif timeout < DEADLINE_SECONDS and time.monotonic() - start_time >= timeout:
                    raise
            else:
                self._has_node_answered, self._skipped_urls, self._skip_time = True, frozenset(), math.inf
                if send_padding:  # Downloads also succeed at nodes that cannot save an upload.
                    self._bypass_seconds = 0.0
                return result
        return None

    def _record_busy_nodes(self, busy_urls: set[str]) -> None:
        self._skip_time = min(self._skip_time, time.monotonic() + add_jitter(_BUSY_SECONDS)) if busy_urls else math.inf
        is_due = len(busy_urls) == 1 and time.monotonic() >= self._skip_time
        self._skipped_urls = frozenset(busy_urls if is_due else ())
        if is_due:
            self._skip_time = math.inf

    def _start_bypass(self, cause: str) -> None:
        if time.monotonic() >= self._bypass_end:
            logger.warning("no storage node is available; using the replicas: %s", cause)
            max_seconds = _MAX_BYPASS_SECONDS if self._has_node_answered else _MAX_BLOCKED_BYPASS_SECONDS
            self._bypass_seconds = min(2 * self._bypass_seconds or _MIN_BYPASS_SECONDS, max_seconds)
            self._bypass_end = time.monotonic() + add_jitter(self._bypass_seconds)
