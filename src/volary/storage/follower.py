"""What each process of a storage node knows of the store. It learns the roster and the layout like any client."""

import contextlib
import functools
import logging
import math
import time
from collections.abc import AsyncIterator, Iterable
from contextlib import AbstractAsyncContextManager

from aiohttp import web
from prometheus_client import Counter

from volary.client.store_client import StoreClient
from volary.codec.layout import Layout
from volary.identity.signatures import Signer
from volary.identity.tls import create_server_context
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Genesis, Manifest
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.roster import Signed
from volary.retry import retry_operation
from volary.storage.config import StorageConfig
from volary.store.api.access import AccessControl
from volary.store.api.connections import Acceptor, Connections
from volary.store.api.routes import Route
from volary.store.api.server import serve_application
from volary.store.ledger.membership import Membership

MAX_ROSTER_AGE_SECONDS = 10.0
"""A node that has not reached the replicas for this long serves no member, who may have been revoked since."""
FOLLOW_INTERVAL = 0.1

_ROSTER_POLL_SECONDS = 1.0
_CLIENT_TIMEOUT_SECONDS = 5.0

logger = logging.getLogger(__name__)


class StoreFollower:
    def __init__(self, config: StorageConfig, client: StoreClient, layout: Layout, membership: Membership) -> None:
        self.config = config
        self.member_id = Signer(config.credentials).identity.member_id
        self.client = client
        self.layout = layout
        self.membership = membership
        self.manifest: Manifest | None = None
        """Of the certified head."""
        self._poll_time = -math.inf

    @property
    def is_ready(self) -> bool:
        return time.monotonic() - self._poll_time < MAX_ROSTER_AGE_SECONDS

    async def follow_store(self) -> None:
        head = await self.client.poll_head(self.manifest.version if self.manifest else -1, _ROSTER_POLL_SECONDS)
        await self.client.follow_roster(head.response.roster_hash)
        signed = self.client.signed_roster
        if signed and self.client.roster and self.client.roster.number >= self.membership.roster.number:
            self.membership.adopt_roster(encode_object(signed))
        self.manifest, self._poll_time = head.manifest, time.monotonic()

    def serve_routes(
        self, routes: Iterable[Route], refusals: Counter, accept_connections: Acceptor, max_roster_age: float
    ) -> AbstractAsyncContextManager[None]:
        """Serve the members of the roster until the block ends."""
        access = AccessControl(
            self.client.verifier.chain_id or "",
            self.membership,
            check_ready=functools.partial(self._check_roster_age, max_roster_age),
            refresh_roster=self._refuse_until_listed,
            refusals=refusals,
        )
        app = web.Application(middlewares=[access.handle_request])
        app.add_routes(map(access.guard_route, routes))
        context = create_server_context(self.config.credentials)
        connections = Connections(context, self.membership, self.config.link_bytes_per_second)
        return serve_application(app, connections, accept_connections)

    def _check_roster_age(self, max_seconds: float) -> None:
        if time.monotonic() - self._poll_time >= max_seconds:
            raise UnavailableError(f"{self.member_id} has no contact with a quorum of the replicas")

    async def _refuse_until_listed(self, *_: object) -> None:
        """The refusal is transient, since this node's roster may be a poll behind. Only a replica's is final."""
        raise UnavailableError(f"the roster of {self.member_id} does not list this certificate")


async def _fetch_layout_and_roster(client: StoreClient) -> tuple[Layout, Signed]:
    try:
        head = await client.poll_head()
        genesis = decode_object(await client.get_blob(BlobKind.CHAIN, head.manifest.genesis_hash), Genesis)
        return Layout(genesis.tensor_shapes), (await client.get_roster())[1]
    except UnavailableError as error:
        logger.warning("waiting for the store", extra={"error": str(error)})
        raise


@contextlib.asynccontextmanager
async def open_follower(config: StorageConfig, roster_name: str) -> AsyncIterator[StoreFollower]:
    """Wait for the store. `roster_name` is the file in `slice_directory` in which this process saves the roster."""
    async with StoreClient(config, _CLIENT_TIMEOUT_SECONDS) as client:
        layout, signed_roster = await retry_operation(lambda: _fetch_layout_and_roster(client))
        membership = Membership(config.slice_directory / roster_name, signed_roster, client.verifier)
        yield StoreFollower(config, client, layout, membership)
