"""The process of a storage node that serves members: uploads, their scatter, downloads and monitoring.

It holds no slice, and writes this node's own ones through the main process like those of any other node. One event
loop for both was the limit of a node's throughput (journal/storage-throughput.md).
"""

import asyncio
import contextlib
import functools
import logging
import os
import pickle
import signal
import socket
import sys
import time
from collections.abc import Callable
from typing import NamedTuple, NoReturn

from msgspec.structs import replace

from volary.concurrency import run_periodically, run_until_error
from volary.event_loop import create_event_loop, tune_collector
from volary.identity.tls import create_client_context
from volary.logs import configure_logging
from volary.protocol.errors import UnavailableError
from volary.protocol.monitoring import StorageNodeHealth
from volary.protocol.placement import COPY_COUNT
from volary.storage.admission import UploadPacer
from volary.storage.api import MemberApi
from volary.storage.config import StorageConfig
from volary.storage.dispatch import receive_connections
from volary.storage.downloads import BlobCache
from volary.storage.follower import FOLLOW_INTERVAL, MAX_ROSTER_AGE_SECONDS, StoreFollower, open_follower
from volary.storage.metrics import StorageMetrics
from volary.storage.scatter import Scatter
from volary.storage.submission import StorageSubmissions
from volary.store.api.downloads import DownloadPacer
from volary.store.server.heap import collect_garbage_periodically
from volary.store.shards.calls import StorageCalls
from volary.store.submit.uploads import Uploads

MAX_HEALTH_AGE_SECONDS = 10.0
"""The main process then counts as stalled. Monitoring still reaches this one on an open connection."""

_ROSTER_NAME = "gateway-roster"
_MIN_DOWNLOAD_SHARE = 1 / 4
_MAX_SENDING_SHARE = 3 / 4
"""Of the link. Downloads get what the scatter leaves of it."""
_INITIAL_UPLOAD_SHARE = 1 / 4
"""Of the link. Each uploaded byte causes almost three more between the nodes."""
_MAINTENANCE_INTERVAL = 0.5
_CONGESTION_LOG_INTERVAL = 10.0

logger = logging.getLogger("volary.storage.gateway")


class GatewaySettings(NamedTuple):
    config: StorageConfig
    local_url: str
    """Of the main process."""
    health: StorageNodeHealth
    """Of the main process, until it reports again."""


class Gateway:
    def __init__(self, follower: StoreFollower, settings: GatewaySettings) -> None:
        config, client, layout = follower.config, follower.client, follower.layout
        self.follower = follower
        self.record_health(settings.health, frozenset())
        context, urls = create_client_context(config.credentials), {follower.member_id: settings.local_url}
        self.calls = StorageCalls(layout, follower.membership, context, client.verifier, urls)
        self.scatter = Scatter(layout, follower.membership, self.calls, follower.member_id)
        pacer = UploadPacer(config.link_bytes_per_second * _INITIAL_UPLOAD_SHARE)
        self.submissions = StorageSubmissions(layout, client, self.scatter, pacer)
        self.cache = BlobCache(client)
        self.metrics = StorageMetrics(self.get_health)
        self.api = MemberApi(
            layout=layout,
            submissions=self.submissions,
            scatter=self.scatter,
            uploads=Uploads(),
            cache=self.cache,
            downloads=DownloadPacer(config.link_bytes_per_second * _MIN_DOWNLOAD_SHARE),
            metrics=self.metrics,
            get_health=self.get_health,
            calls=self.calls,
            node_id=follower.member_id,
        )

    async def close(self) -> None:
        for part in (self.submissions, self.cache, self.calls):
            await part.close()

    def record_health(self, health: StorageNodeHealth, denied_fingerprints: frozenset[str]) -> None:
        self.follower.membership.deny_certificates(denied_fingerprints)
        self._main_health, self._main_health_time = health, time.monotonic()

    def get_health(self) -> StorageNodeHealth:
        if time.monotonic() - self._main_health_time > MAX_HEALTH_AGE_SECONDS:
            return replace(self._main_health, state="unreachable")
        return self._main_health if self.follower.is_ready else replace(self._main_health, state="no_quorum")

    async def follow_store(self) -> None:
        await self.follower.follow_store()
        if (manifest := self.follower.manifest) and manifest.delta_hash:
            self.cache.prefetch_delta(manifest.delta_hash)

    async def log_congestion(self) -> None:
        """The slowest node sets the rate of all, and only this names it."""
        if (pacer := self.submissions.pacer).is_congested:
            rates = {"admitted_rate": round(pacer.bytes_per_second), "stored_rate": round(pacer.get_throughput())}
            logger.info("uploads are queued", extra=rates | {"late_counts": dict(self.scatter.late_counts)})
        self.scatter.late_counts.clear()

    async def maintain_resources(self) -> None:
        self.api.uploads.discard_expired()
        link_rate = self.follower.config.link_bytes_per_second
        spare_rate = link_rate * _MAX_SENDING_SHARE - COPY_COUNT * self.submissions.pacer.get_throughput()
        self.api.downloads.fixed_rate = max(link_rate * _MIN_DOWNLOAD_SHARE, spare_rate)


async def run_gateway(
    settings: GatewaySettings, channel: socket.socket, on_start: Callable[[Gateway], None]
) -> NoReturn:
    """Serve the connections that arrive on `channel`, in this process."""
    async with open_follower(settings.config, _ROSTER_NAME) as follower, contextlib.AsyncExitStack() as stack:
        gateway = Gateway(follower, settings)
        stack.push_async_callback(gateway.close)
        accept = functools.partial(receive_connections, channel, gateway.record_health)
        await stack.enter_async_context(
            follower.serve_routes(gateway.api.list_routes(), gateway.metrics.refusals, accept, MAX_ROSTER_AGE_SECONDS)
        )
        on_start(gateway)
        await run_until_error(
            run_periodically(gateway.follow_store, FOLLOW_INTERVAL),
            run_periodically(gateway.scatter.probe_nodes, _MAINTENANCE_INTERVAL),
            run_periodically(gateway.maintain_resources, _MAINTENANCE_INTERVAL),
            run_periodically(gateway.log_congestion, _CONGESTION_LOG_INTERVAL),
            collect_garbage_periodically(),
        )


async def run_gateway_process(settings: GatewaySettings, channel: socket.socket) -> NoReturn:
    """Like `run_gateway`, in a child process. Raise UnavailableError if that exits, so that the node is restarted."""
    command = sys.executable, "-P", "-m", __name__, str(channel.fileno())
    process = await asyncio.create_subprocess_exec(*command, stdin=asyncio.subprocess.PIPE, pass_fds=[channel.fileno()])
    assert process.stdin is not None
    try:
        process.stdin.write(pickle.dumps(settings))
        raise UnavailableError(f"the node's gateway process exited with code {await process.wait()}")
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        process.stdin.close()
        await process.wait()


async def _serve_parent() -> NoReturn:
    """The standard input has the settings, and ends with the parent. The process has nothing to save."""
    settings = pickle.load(sys.stdin.buffer)
    asyncio.get_running_loop().add_reader(sys.stdin.fileno(), os._exit, 0)
    await run_gateway(settings, socket.socket(fileno=int(sys.argv[1])), tune_collector)


if __name__ == "__main__":
    for signal_number in (signal.SIGINT, signal.SIGTERM):  # The parent gets them too, and then ends this process.
        signal.signal(signal_number, signal.SIG_IGN)
    configure_logging()
    with asyncio.Runner(loop_factory=create_event_loop) as runner:
        runner.run(_serve_parent())
