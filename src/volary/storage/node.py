"""Assembly and life cycle of a storage node. It learns the roster and the layout from the store, like any client."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable
from typing import NoReturn

from aiohttp import web

from volary.client.store_client import StoreClient
from volary.codec.layout import Layout
from volary.concurrency import cancel_tasks, run_periodically
from volary.files import create_directory, lock_directory
from volary.identity.expiry import ExpiryMonitor
from volary.identity.signatures import Signer
from volary.identity.tls import create_client_context, create_server_context
from volary.limits import raise_descriptor_limit
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Genesis
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.monitoring import StorageNodeHealth
from volary.protocol.roster import Signed
from volary.retry import retry_operation
from volary.storage.admission import UploadPacer
from volary.storage.api import MemberApi, SliceApi
from volary.storage.config import StorageConfig
from volary.storage.downloads import BlobCache
from volary.storage.metrics import StorageMetrics
from volary.storage.scatter import Scatter
from volary.storage.slice_log import SliceLog
from volary.storage.step_sessions import StepSessions
from volary.storage.submission import StorageSubmissions
from volary.store.api.access import AccessControl
from volary.store.api.connections import Connections
from volary.store.api.downloads import DownloadPacer
from volary.store.api.server import serve_application
from volary.store.ledger.membership import ROSTER_NAME, Membership
from volary.store.server.heap import TRIM_INTERVAL, trim_heap
from volary.store.shards.calls import StorageCalls
from volary.store.submit.uploads import Uploads

MAX_ROSTER_AGE_SECONDS = 10.0
"""A node that has not reached the replicas for this long serves no member, who may have been revoked since."""
_DOWNLOAD_SHARE = 1 / 3
_INITIAL_UPLOAD_SHARE = 1 / 4
"""Of the link. Each uploaded byte causes almost three more between the nodes."""
_ROSTER_POLL_SECONDS = 1.0
_CLIENT_TIMEOUT_SECONDS = 5.0
_MAINTENANCE_INTERVAL = 0.5
_EXPIRY_INTERVAL = 60.0

logger = logging.getLogger(__name__)


class StorageNode:
    def __init__(self, config: StorageConfig, client: StoreClient, layout: Layout, signed_roster: Signed) -> None:
        self.config = config
        self.member_id = Signer(config.credentials).identity.member_id
        self._client = client
        self._layout = layout
        self._head_version = -1
        self._poll_time = -math.inf
        self.membership = Membership(config.slice_directory / ROSTER_NAME, signed_roster, client.verifier)
        create_directory(log_directory := config.slice_directory / "slices")
        self.log = SliceLog(log_directory, layout, config.min_free_disk_bytes)
        self.calls = StorageCalls(layout, self.membership, create_client_context(config.credentials), client.verifier)
        self.scatter = Scatter(self.member_id, layout, self.membership, self.calls, self.log)
        pacer = UploadPacer(config.link_bytes_per_second * _INITIAL_UPLOAD_SHARE)
        self.submissions = StorageSubmissions(layout, client, self.scatter, pacer)
        self.sessions = StepSessions(layout, self.log, config.step_thread_count)
        self.uploads = Uploads()
        self.cache = BlobCache(client)
        self.metrics = StorageMetrics(self.get_health)

    async def close(self) -> None:
        for part in (self.submissions, self.sessions, self.cache, self.calls, self.log):
            await part.close()

    @property
    def is_ready(self) -> bool:
        return time.monotonic() - self._poll_time < MAX_ROSTER_AGE_SECONDS

    def check_ready(self) -> None:
        if not self.is_ready:
            raise UnavailableError(f"{self.member_id} has no contact with a quorum of the replicas")

    def get_health(self) -> StorageNodeHealth:
        member = self.membership.storage_nodes.get(self.member_id)
        state = "no_quorum" if not self.is_ready else "disk_full" if self.log.is_full else "ready"
        url = (member and member.url) or ""
        return StorageNodeHealth(self.member_id, url, state, len(self.log), self.log.free_bytes)

    def create_application(self) -> web.Application:
        access = AccessControl(
            self._client.verifier.chain_id or "",
            self.membership,
            check_ready=self.check_ready,
            refresh_roster=self._refuse_until_listed,
            refusals=self.metrics.refusals,
        )
        member_api = MemberApi(
            layout=self._layout,
            submissions=self.submissions,
            scatter=self.scatter,
            uploads=self.uploads,
            cache=self.cache,
            downloads=DownloadPacer(self.config.link_bytes_per_second * _DOWNLOAD_SHARE),
            metrics=self.metrics,
            get_health=self.get_health,
        )
        slice_api = SliceApi(membership=self.membership, log=self.log, calls=self.calls, sessions=self.sessions)
        app = web.Application(middlewares=[access.handle_request])
        app.add_routes(map(access.guard_route, [*member_api.list_routes(), *slice_api.list_routes()]))
        return app

    async def run_tasks(self) -> NoReturn:
        loops = [
            run_periodically(self._follow_store, _ROSTER_POLL_SECONDS / 10),
            run_periodically(self.scatter.probe_nodes, _MAINTENANCE_INTERVAL),
            run_periodically(self._maintain_resources, _MAINTENANCE_INTERVAL),
            run_periodically(trim_heap, TRIM_INTERVAL),
            run_periodically(ExpiryMonitor(self.config.credentials).log_expiry, _EXPIRY_INTERVAL),
        ]
        tasks = list(map(asyncio.create_task, loops))
        try:
            await asyncio.gather(*tasks)
        finally:
            await cancel_tasks(tasks)
        raise AssertionError("a background task returned")

    async def _refuse_until_listed(self, *_: object) -> None:
        """The refusal is transient, since this node's roster may be a poll behind. Only a replica's is final."""
        raise UnavailableError(f"the roster of {self.member_id} does not list this certificate")

    async def _follow_store(self) -> None:
        head = await self._client.poll_head(self._head_version, _ROSTER_POLL_SECONDS)
        await self._client.follow_roster(head.response.roster_hash)
        signed = self._client.signed_roster
        if signed and self._client.roster and self._client.roster.number >= self.membership.roster.number:
            self.membership.adopt_roster(encode_object(signed))
        self._head_version, self._poll_time = head.head.version, time.monotonic()

    async def _maintain_resources(self) -> None:
        self.uploads.discard_expired()
        self.log.measure_free_space()
        await self.sessions.end_idle_sessions()


async def _fetch_layout_and_roster(client: StoreClient) -> tuple[Layout, Signed]:
    try:
        head = await client.poll_head()
        genesis = decode_object(await client.get_blob(BlobKind.CHAIN, head.manifest.genesis_hash), Genesis)
        return Layout(genesis.tensor_shapes), (await client.get_roster())[1]
    except UnavailableError as error:
        logger.warning("waiting for the store", extra={"error": str(error)})
        raise


async def run_storage_node(config: StorageConfig, on_start: Callable[[StorageNode], None]) -> NoReturn:
    """Wait for the store, and serve until cancelled."""
    raise_descriptor_limit()
    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(lock_directory(config.slice_directory, "slice_directory"))
        client = await stack.enter_async_context(StoreClient(config, _CLIENT_TIMEOUT_SECONDS))
        node = StorageNode(config, client, *await retry_operation(lambda: _fetch_layout_and_roster(client)))
        stack.push_async_callback(node.close)
        context = create_server_context(config.credentials)
        connections = Connections(context, node.membership, config.link_bytes_per_second)
        server = serve_application(node.create_application(), connections, config.listen_host, config.listen_port)
        await stack.enter_async_context(server)
        logger.info("serving", extra={"update_count": len(node.log)})
        on_start(node)
        await node.run_tasks()
