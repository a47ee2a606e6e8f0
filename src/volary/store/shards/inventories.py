"""Follows the inventory of each storage node with a long poll, which is also its heartbeat.

While the inventory changes, the response stays open and reports each write, so an acknowledgement waits for no poll.

Invariant: a replica removes an update from its holdings before it releases it. A node deletes only what a majority
of the replicas has released, so no majority can acknowledge an update by copies that are deleted.
The others may still acknowledge it, so the holdings prove its absence only after `confirm_holdings`.
"""

import asyncio
import logging
import math
import time
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field

from msgspec.structs import replace

from volary.concurrency import cancel_tasks
from volary.protocol.errors import UnavailableError
from volary.protocol.monitoring import StorageNodeHealth
from volary.protocol.storage import INVENTORY_PATH, InventoryChanges, InventoryQuery
from volary.store.ledger.membership import Membership
from volary.store.shards.calls import STALL_SECONDS, StorageCalls
from volary.store.shards.holdings import Holdings

PAGE_SIZE = 8192

_MAX_ENTRY_BYTES = 80
_SECONDS_PER_ENTRY = 25e-6
"""Delays the next poll, so that a node which invents updates takes a bounded share of the event loop."""
_PADDING = bytes(16384)
"""More than a jumbo frame."""
_MIN_POLL_SECONDS = 0.08
"""Lets changes form batches at a node that sends no interim answers."""
_RETRY_SECONDS = 0.5
_OVERDUE_SECONDS = 1.2
_ANSWER_TIMEOUT_SECONDS = 3 * STALL_SECONDS

logger = logging.getLogger(__name__)


@dataclass
class _Follower:
    log_id: str = ""
    cursor: int = 0
    releases: list[tuple[str, int]] = field(default_factory=list)
    recalled_ids: frozenset[str] = frozenset()
    state: str = "starting"
    free_disk_bytes: int | None = None
    is_gateway_stalled: bool = False
    has_unreadable_records: bool = False
    is_partial: bool = False
    needs_padding: bool = False
    poll_time: float = -math.inf
    """When the last poll that has been answered or has failed began."""
    answer_time: float = -math.inf
    entry_count: int = 0
    """Of the current poll's answers, whether or not it then fails."""


class Inventories:
    def __init__(self, membership: Membership, calls: StorageCalls, holdings: Holdings, version_count: int) -> None:
        """A node holds the updates of at most `version_count` versions."""
        self._version_count = version_count
        self._membership = membership
        self._calls = calls
        self._holdings = holdings
        self._followers: dict[str, _Follower] = {}
        self._failure_count = 0
        """Of polls. A failed one drops its recalls."""
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._waiters: dict[asyncio.Future[None], Callable[[], bool]] = {}
        """Each with its condition. Waking every task for every answer would cost more than the answers."""

    async def close(self) -> None:
        await cancel_tasks(self._tasks.values())

    async def follow_roster(self) -> None:
        """Start polling each new storage node, and forget the revoked ones."""
        for node_id in self._membership.storage_nodes.keys() - self._tasks.keys():
            follower = self._followers[node_id] = _Follower()
            self._tasks[node_id] = asyncio.create_task(self._follow_node(node_id, follower))
        for node_id, task in list(self._tasks.items()):
            if task.done():
                task.result()
            if node_id not in self._membership.storage_nodes:
                await cancel_tasks([task])
                del self._tasks[node_id], self._followers[node_id]
                self._holdings.remove_node(node_id)

    def select_nodes(self, *states: str) -> frozenset[str]:
        return frozenset(node_id for node_id in self._membership.storage_nodes if self._get_state(node_id) in states)

    def select_incomplete_nodes(self) -> set[str]:
        """Return the nodes that may hold more than the holdings show, although they have answered."""
        node_ids = {key for key, item in self._followers.items() if item.has_unreadable_records or item.is_partial}
        return node_ids | self._holdings.truncated_ids | self._holdings.failing_ids

    def is_overdue(self, node_id: str) -> bool:
        """Return whether the node's heartbeat is late. That shows a failure seconds before it is `unreachable`."""
        return time.monotonic() - self._followers.get(node_id, _Follower()).answer_time > _OVERDUE_SECONDS

    def _get_state(self, node_id: str) -> str:
        return self._followers[node_id].state if node_id in self._followers else "starting"

    def _get_reported_state(self, node_id: str) -> str:
        """Read errors and a stalled gateway change no placement, since the node still stores and computes slices."""
        state, follower = self._get_state(node_id), self._followers.get(node_id, _Follower())
        if state == "disk_full" and node_id in self._holdings.failing_ids:
            return "disk_failing"
        if state == "ready" and follower.has_unreadable_records:
            return "read_errors"
        return "gateway_stalled" if state == "ready" and follower.is_gateway_stalled else state

    def list_health(self) -> list[StorageNodeHealth]:
        return [
            StorageNodeHealth(
                node_id,
                str(member.url),
                self._get_reported_state(node_id),
                len(self._holdings.masks.get(node_id, ())),
                self._followers.get(node_id, _Follower()).free_disk_bytes,
            )
            for node_id, member in self._membership.storage_nodes.items()
        ]

    def request_route_check(self, node_id: str) -> None:
        """Pad the polls until one succeeds. A node whose route drops only large packets then becomes `unreachable`."""
        if (follower := self._followers.get(node_id)) is not None:
            follower.needs_padding = True

    def release_updates(self, update_ids: Iterable[str]) -> None:
        for update_id in update_ids:
            for follower in map(self._followers.__getitem__, self._holdings.remove_update(update_id)):
                follower.releases.append((update_id, follower.cursor))

    def recall_updates(self, update_ids: Collection[str]) -> None:
        """Have the next polls report these updates, although this replica may have released them."""
        for node_id, follower in self._followers.items():
            if follower.state != "unreachable":
                follower.recalled_ids |= {name for name in update_ids if not self._holdings.get_mask(node_id, name)}

    async def wait_until(self, condition: Callable[[], bool], timeout: float) -> bool:
        """Evaluate `condition` after each answer. Return False on timeout."""
        deadline = time.monotonic() + timeout
        while not condition():
            if time.monotonic() >= deadline:
                return False
            self._waiters[waiter := asyncio.get_running_loop().create_future()] = condition
            try:
                await asyncio.wait([waiter], timeout=deadline - time.monotonic())
            finally:
                del self._waiters[waiter]
        return True

    def _wake_waiters(self) -> None:
        for waiter, condition in self._waiters.items():
            if not waiter.done() and condition():
                waiter.set_result(None)

    async def wait_for_first_polls(self) -> None:
        """Until a node's first poll has ended, the holdings lack everything that it holds."""
        await self.wait_until(lambda: not self.select_nodes("starting"), _ANSWER_TIMEOUT_SECONDS)

    async def refresh(self, is_sufficient: Callable[[], bool] = bool) -> bool:
        """Wait for a new answer of each reachable node, or until `is_sufficient()`. Return whether all answered."""
        start_time = time.monotonic()

        def select_outdated() -> set[str]:
            current_ids = {key for key, follower in self._followers.items() if follower.poll_time >= start_time}
            return self._membership.storage_nodes.keys() - current_ids

        await self.wait_until(
            lambda: is_sufficient() or select_outdated() <= self.select_nodes("unreachable"), _ANSWER_TIMEOUT_SECONDS
        )
        return not select_outdated() and not self.select_nodes("unreachable")

    async def confirm_holdings(self, update_ids: Collection[str]) -> bool:
        """Return whether every node has just reported all that it holds of these updates."""
        failure_count = self._failure_count
        self.recall_updates(update_ids)
        return await self.refresh() and self._failure_count == failure_count

    async def _follow_node(self, node_id: str, follower: _Follower) -> None:
        while True:
            start_time, interval, follower.entry_count = time.monotonic(), _MIN_POLL_SECONDS, 0
            try:
                await self._poll_node(node_id, follower)
            except UnavailableError as error:
                if follower.state != "unreachable":
                    logger.info("storage node is unreachable", extra={"node": node_id, "error": str(error)})
                follower.state, follower.poll_time, interval = "unreachable", start_time, _RETRY_SECONDS
                self._failure_count += 1
                self._wake_waiters()
            interval = max(interval, _SECONDS_PER_ENTRY * follower.entry_count)
            await asyncio.sleep(start_time + interval - time.monotonic())

    async def _poll_node(self, node_id: str, follower: _Follower) -> None:
        start_time = time.monotonic()

        def apply_answer(changes: InventoryChanges) -> None:
            follower.entry_count += len(changes.masks)
            self._apply_changes(node_id, follower, changes)
            follower.poll_time, follower.answer_time = start_time, time.monotonic()
            self._wake_waiters()

        releases, denied_fingerprints = follower.releases[:PAGE_SIZE], self._membership.denied_fingerprints
        recalled_ids, follower.recalled_ids = follower.recalled_ids, frozenset()
        query = InventoryQuery(
            follower.log_id, follower.cursor, releases, denied_fingerprints, PAGE_SIZE, recalled_ids, True
        )
        if follower.needs_padding:
            query = replace(query, padding=_PADDING)
        # A node of release 0.8.0 ignores `max_count` and `padding`.
        max_size = _MAX_ENTRY_BYTES * max(2 * PAGE_SIZE, len(self._membership.roster.members) * self._version_count)
        changes = await self._calls.call_node(
            node_id, INVENTORY_PATH, query, InventoryChanges, STALL_SECONDS, max_size, apply_answer
        )
        del follower.releases[: len(query.releases)]
        if query.padding:
            follower.needs_padding = False
        apply_answer(changes)

    def _apply_changes(self, node_id: str, follower: _Follower, changes: InventoryChanges) -> None:
        if changes.log_id != follower.log_id:
            follower.releases.clear()
            self._holdings.remove_node(node_id)
        self._holdings.apply_changes(node_id, changes.masks, time.monotonic())
        follower.log_id, follower.cursor = changes.log_id, changes.cursor
        follower.is_partial = changes.is_partial
        follower.state = "starting" if changes.is_partial else "disk_full" if changes.is_disk_full else "ready"
        follower.free_disk_bytes, follower.is_gateway_stalled = changes.free_disk_bytes, changes.is_gateway_stalled
        failing_ids = self._holdings.failing_ids
        (failing_ids.add if changes.is_disk_failing else failing_ids.discard)(node_id)
        follower.has_unreadable_records = changes.has_unreadable_records
