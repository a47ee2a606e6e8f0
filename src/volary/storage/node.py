"""Assembly and life cycle of a storage node. Its main process holds the slices, and serves replicas and other nodes."""

import asyncio
import contextlib
import functools
import logging
import os
import socket
from collections.abc import Callable, Coroutine
from typing import NoReturn

from prometheus_client import Counter

from volary.concurrency import cancel_tasks, run_periodically, run_until_error
from volary.files import create_directory, lock_directory
from volary.identity.expiry import ExpiryMonitor
from volary.identity.tls import create_client_context
from volary.limits import raise_descriptor_limit
from volary.protocol.encoding import compute_hash
from volary.protocol.monitoring import StorageNodeHealth
from volary.storage.api import SliceApi
from volary.storage.config import StorageConfig
from volary.storage.copies import SliceCopies
from volary.storage.denials import Denials
from volary.storage.disk import PROBE_INTERVAL
from volary.storage.dispatch import GatewayMonitor, create_channel, dispatch_connections, get_local_url, open_listeners
from volary.storage.follower import FOLLOW_INTERVAL, StoreFollower, open_follower
from volary.storage.gateway import GatewaySettings, run_gateway_process
from volary.storage.slice_log import SCRUB_INTERVAL, SliceLog
from volary.storage.step_sessions import PRELOAD_INTERVAL, StepSessions
from volary.store.ledger.membership import ROSTER_NAME
from volary.store.server.heap import collect_garbage_periodically
from volary.store.server.mount_points import check_mount_points
from volary.store.shards.calls import StorageCalls

MAX_SERVER_ROSTER_AGE_SECONDS = 30.0
"""With an older roster, the node serves no replica or storage node, since it may have been revoked."""

_MAINTENANCE_INTERVAL = 0.5
_READ_RETRY_INTERVAL = 2.0
_EXPIRY_INTERVAL = 60.0

logger = logging.getLogger(__name__)


class StorageNode:
    def __init__(self, follower: StoreFollower, channel: socket.socket) -> None:
        config, layout, membership = follower.config, follower.layout, follower.membership
        self.follower = follower
        self.gateway_monitor = GatewayMonitor(channel)
        create_directory(log_directory := config.slice_directory / "slices")
        self.log = SliceLog(log_directory, layout, config.min_free_disk_bytes)
        context = create_client_context(config.credentials)
        self.calls = StorageCalls(layout, membership, context, follower.client.verifier)
        self.copies = SliceCopies(self.log, self.calls)
        self.sessions = StepSessions(layout, self.log, config.step_thread_count)
        self.api = SliceApi(
            membership=membership,
            log=self.log,
            calls=self.calls,
            copies=self.copies,
            sessions=self.sessions,
            denials=Denials(membership),
            is_gateway_stalled=self.gateway_monitor.is_stalled,
        )

    async def close(self) -> None:
        for part in (self.sessions, self.copies, self.calls, self.log):
            await part.close()

    def get_health(self) -> StorageNodeHealth:
        member_id = self.follower.member_id
        member = self.follower.membership.storage_nodes.get(member_id)
        url = (member and member.url) or ""
        return StorageNodeHealth(member_id, url, self._get_state(), len(self.log), self.log.disk.free_bytes)

    def _get_state(self) -> str:
        if not self.follower.is_ready:
            return "no_quorum"
        if not self.log.disk.is_writable:
            return "disk_failing" if self.log.disk.is_failing else "disk_full"
        return "read_errors" if self.log.has_unreadable_records else "ready"

    async def follow_store(self) -> None:
        await self.follower.follow_store()
        if manifest := self.follower.manifest:
            self.sessions.end_committed_sessions(manifest.version)

    async def preload_updates(self) -> None:
        await self.sessions.preload_updates(self.follower.membership.roster.parameters.buffer_size)

    async def maintain_resources(self) -> None:
        self.gateway_monitor.send_health(self.get_health(), self.follower.membership.denied_fingerprints)
        await self.sessions.end_idle_sessions()
        await self.sessions.start_spare_child(self.follower.membership.roster.parameters.buffer_size)


async def _supervise_gateway(
    start_gateway: Callable[[], Coroutine[None, None, NoReturn]], monitor: GatewayMonitor
) -> NoReturn:
    """Replace a gateway that hangs. The error of one that ends is raised."""
    while True:
        tasks: list[asyncio.Task[None]] = [*map(asyncio.create_task, (monitor.wait_for_hang(), start_gateway()))]
        try:
            for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
                task.result()
        finally:
            await cancel_tasks(tasks)
        logger.warning("restarting the gateway process, which does not answer")


def _check_mount_point(config: StorageConfig) -> None:
    """An empty node states that it lacks every slice. Successors share the key, so each directory has its record."""
    directory = config.slice_directory
    name = compute_hash(os.fsencode(os.path.abspath(directory)))[:16]
    record_path = config.credentials.private_key.with_suffix(".mounts") / name
    check_mount_points(record_path, "slice_directory", [directory])


async def run_storage_node(
    config: StorageConfig,
    on_start: Callable[[StorageNode], None],
    run_gateway: Callable[[GatewaySettings, socket.socket], Coroutine[None, None, NoReturn]] = run_gateway_process,
) -> NoReturn:
    """Wait for the store, and serve until cancelled."""
    _check_mount_point(config)
    raise_descriptor_limit()
    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(lock_directory(config.slice_directory, "slice_directory"))
        follower = await stack.enter_async_context(open_follower(config, ROSTER_NAME))
        channel, gateway_channel = map(stack.enter_context, create_channel())
        node = StorageNode(follower, channel)
        stack.push_async_callback(node.close)
        listeners = stack.enter_context(open_listeners(config.listen_host, config.listen_port))
        refusals = Counter("volary_slice_refusals", "The callers log them.", ["reason"], registry=None)
        accept = functools.partial(dispatch_connections, listeners, channel)
        await stack.enter_async_context(
            follower.serve_routes(node.api.list_routes(), refusals, accept, MAX_SERVER_ROSTER_AGE_SECONDS)
        )
        logger.info("serving", extra={"update_count": len(node.log)})
        on_start(node)

        def start_gateway() -> Coroutine[None, None, NoReturn]:
            return run_gateway(GatewaySettings(config, get_local_url(listeners[0]), node.get_health()), gateway_channel)

        await run_until_error(
            _supervise_gateway(start_gateway, node.gateway_monitor),
            run_periodically(node.follow_store, FOLLOW_INTERVAL),
            run_periodically(node.preload_updates, PRELOAD_INTERVAL),
            run_periodically(node.maintain_resources, _MAINTENANCE_INTERVAL),
            run_periodically(node.log.disk.probe_disk, PROBE_INTERVAL),
            run_periodically(node.log.retry_unreadable_records, _READ_RETRY_INTERVAL),
            run_periodically(node.log.scrub_records, SCRUB_INTERVAL),
            collect_garbage_periodically(),
            run_periodically(ExpiryMonitor(config.credentials).log_expiry, _EXPIRY_INTERVAL),
        )
