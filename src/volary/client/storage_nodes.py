"""Sends uploads and downloads to the roster's storage nodes. Whatever they do not serve goes to the replicas.

No answer of a storage node is final: an acknowledgement needs a quorum's signatures, a blob its hash, and a refusal
only sends the client to the replicas.
"""

import logging
import math
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from volary.client.failover import ReplicaSet
from volary.client.transport import HandshakeRefusedError
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.placement import COPY_COUNT
from volary.protocol.roster import Role, Roster
from volary.retry import add_jitter

T = TypeVar("T")

_TIMEOUT_SECONDS = 5.0
_BUSY_SECONDS = 20.0
"""A client stays at a busy node for half to all of this. Under overload, moving only costs the next one a handshake."""
_MIN_BYPASS_SECONDS = 20.0
_MAX_BYPASS_SECONDS = 1800.0
"""A bank's firewall may block the storage nodes for good."""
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


class StorageEndpoints:
    def __init__(self) -> None:
        self.fingerprints: frozenset[str] = frozenset()
        self.nodes = ReplicaSet(())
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
        return self.is_listed and time.monotonic() >= self._bypass_end

    def apply_roster(self, roster: Roster) -> None:
        nodes = roster.select_members(Role.STORAGE).values()
        self.nodes.replace_urls([str(node.url) for node in nodes] if len(nodes) >= COPY_COUNT else ())
        self.fingerprints = frozenset(fingerprint for node in nodes for fingerprint in node.fingerprints)

    async def call_any(
        self,
        attempt: Callable[[str, float], Awaitable[T]],
        timeout: float,
        get_progress: Callable[[], int],
        send_padding: Callable[[str, int], Awaitable[None]] | None = None,
    ) -> T | None:
        """Like `ReplicaSet.call_any`; an upload has `send_padding`. Return None if the caller should ask the replicas.

        Busy nodes raise UnavailableError after `timeout`, since the replicas have even less capacity.
        """
        start_time, busy_urls = time.monotonic(), set[str]()

        async def call_node(url: str, stall_timeout: float) -> T:
            if url in self._skipped_urls:
                raise UnavailableError("it was busy")
            try:
                return await attempt(url, stall_timeout)
            except (RefusalError, HandshakeRefusedError) as error:
                if not isinstance(error, RefusalError) or error.reason is Reason.RATE_LIMITED:
                    busy_urls.add(url)
                raise

        while self.is_used:
            busy_urls.clear()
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
                self._record_busy_nodes(busy_urls)
                if not busy_urls:
                    self._start_bypass(error)
                elif time.monotonic() - start_time >= timeout:
                    raise
            else:
                self._bypass_seconds, self._skipped_urls, self._skip_time = 0.0, frozenset(), math.inf
                return result
        return None

    def _record_busy_nodes(self, busy_urls: set[str]) -> None:
        self._skip_time = min(self._skip_time, time.monotonic() + add_jitter(_BUSY_SECONDS)) if busy_urls else math.inf
        is_due = len(busy_urls) == 1 and time.monotonic() >= self._skip_time
        self._skipped_urls = frozenset(busy_urls if is_due else ())
        if is_due:
            self._skip_time = math.inf

    def _start_bypass(self, error: UnavailableError) -> None:
        if time.monotonic() >= self._bypass_end:
            logger.warning("no storage node is available; using the replicas: %s", error)
            self._bypass_seconds = min(2 * self._bypass_seconds or _MIN_BYPASS_SECONDS, _MAX_BYPASS_SECONDS)
            self._bypass_end = time.monotonic() + add_jitter(self._bypass_seconds)
