"""Calls to storage nodes, from a replica or from another storage node.

Invariant: a request is sent only to a server whose certificate the current roster lists for that node, so a response
is that node's own statement. A returned bundle is verified.
"""

import asyncio
import functools
import math
import ssl
import time
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from typing import TypeVar

from volary.client.transport import Request, Transport
from volary.codec.layout import Layout
from volary.codec.sparse import get_max_payload_size
from volary.concurrency import Batcher
from volary.identity.certificates import STORAGE_DNS_NAME
from volary.identity.signatures import Verifier
from volary.protocol.encoding import append_object, decode_object
from volary.protocol.errors import IntegrityError, UnavailableError, VolaryError
from volary.protocol.roster import Member
from volary.protocol.storage import BUNDLES_PATH, READS_PATH, SLICE_PROTOCOL, Bundle
from volary.store.ledger.membership import Membership
from volary.store.shards.bundles import check_update_limits, verify_pieces
from volary.store.shards.interim_answers import InterimReader

T = TypeVar("T")

STALL_SECONDS = 2.0
"""Every upload, and the step, waits this long for a node that has failed."""
CALL_TIMEOUT_SECONDS = 60.0
"""Ends a response that trickles."""

_MAX_ANSWER_BYTES = 64 * 1024
_ROUND_TRIP_GROWTH = 1.02
_PUSH_CONCURRENCY = 2
"""One connection sends while the other waits for its answer. With more, bundles would not form batches."""
_PUSH_INTERVAL = 0.03
"""A request costs both sides several times as much CPU time as a small bundle (journal/upload-path.md)."""
_MAX_PUSH_BYTES = 4 * 2**20
_MAX_BUNDLE_OVERHEAD_BYTES = 16 * 1024


def count_bundle_bytes(bundle: Bundle) -> int:
    return sum(len(piece) for _, piece in bundle.pieces)


class NodeCalls:
    def __init__(
        self,
        context: ssl.SSLContext,
        get_members: Callable[[], Mapping[str, Member]],
        get_chain_id: Callable[[], str | None],
        urls: Mapping[str, str] | None = None,
    ) -> None:
        """`context` is changed, and must have no other use. `urls` replaces those of the roster, by node."""
        context.set_alpn_protocols([SLICE_PROTOCOL])
        self._get_members = get_members
        self._urls = urls or {}
        self.round_trip_seconds: dict[str, float] = {}
        """By node: the duration of the shortest recent call."""
        self._transport = Transport(context, STORAGE_DNS_NAME, get_chain_id=get_chain_id)

    async def close(self) -> None:
        await self._transport.aclose()

    async def call_node(
        self,
        node_id: str,
        path: str,
        message: object,
        response_type: type[T],
        stall_timeout: float = STALL_SECONDS,
        max_size: int = _MAX_ANSWER_BYTES,
        on_interim_answer: Callable[[T], None] | None = None,
    ) -> T:
        """Raise UnavailableError for every failure. `max_size` limits the response, with its interim answers."""
        if (member := self._get_members().get(node_id)) is None:
            raise UnavailableError(f"{node_id} is not a storage node in the roster")
        url = self._urls.get(node_id) or str(member.url)
        data = append_object(bytearray(), message)
        request = Request("POST", path, data, max_size=max_size, server_fingerprints=member.fingerprints)
        reader = InterimReader(response_type, on_interim_answer) if on_interim_answer else None
        request.on_partial_body = reader.read_answers if reader else None
        start_time = time.monotonic()
        try:
            async with asyncio.timeout(CALL_TIMEOUT_SECONDS):
                body = await self._transport.send_request(url, request, stall_timeout)
            previous_seconds = self.round_trip_seconds.get(node_id, math.inf)
            self.round_trip_seconds[node_id] = min(time.monotonic() - start_time, _ROUND_TRIP_GROWTH * previous_seconds)
            return decode_object(body[reader.offset :] if reader else body, response_type)
        except (VolaryError, TimeoutError) as error:
            raise UnavailableError(f"{node_id} {path}: {str(error) or 'timeout'}") from error


class StorageCalls(NodeCalls):
    def __init__(
        self,
        layout: Layout,
        membership: Membership,
        context: ssl.SSLContext,
        verifier: Verifier,
        urls: Mapping[str, str] | None = None,
    ) -> None:
        super().__init__(context, lambda: membership.storage_nodes, lambda: verifier.chain_id, urls)
        self._layout = layout
        self._max_bundle_size = get_max_payload_size(layout) + _MAX_BUNDLE_OVERHEAD_BYTES
        self.max_push_size = 2 * _MAX_PUSH_BYTES + self._max_bundle_size
        """Of a request to BUNDLES_PATH. Its batch ends with the bundle whose pieces exceed _MAX_PUSH_BYTES."""
        self._verifier = verifier
        self._pushes: dict[str, Batcher[list[Bundle], bool]] = {}
        self._open_pushes: dict[str, set[asyncio.Future[bool]]] = defaultdict(set)

    async def close(self) -> None:
        for queue in self._pushes.values():
            await queue.close()
        await super().close()

    def verify_bundle(self, bundle: Bundle) -> str:
        """Return the update's ID, or raise IntegrityError."""
        update_id = verify_pieces(self._layout, bundle)
        check_update_limits(self._layout, bundle)
        self._verifier.verify_update(update_id, bundle.header.trainer, bundle.signature)
        return update_id

    def push_bundle(self, node_id: str, bundle: Bundle) -> asyncio.Future[bool]:
        """The future tells whether the node has fsynced `bundle`. Cancelling it saves a transfer that is queued."""
        if node_id not in self._pushes:
            self._pushes[node_id] = Batcher(
                functools.partial(self._send_bundles, node_id),
                concurrency=_PUSH_CONCURRENCY,
                max_batch_size=_MAX_PUSH_BYTES,
                get_size=lambda push: sum(map(count_bundle_bytes, push)),
                stagger_seconds=_PUSH_INTERVAL,
                staggers_if_idle=True,
            )
        future = self._pushes[node_id].enqueue(push := [bundle])
        self._open_pushes[node_id].add(future)
        future.add_done_callback(self._open_pushes[node_id].discard)
        future.add_done_callback(lambda _: push.clear())
        return future

    async def _send_bundles(self, node_id: str, pushes: list[list[Bundle]]) -> list[bool]:
        """A failure also ends the node's other pushes, each of which would wait for a stall timeout of its own."""
        if not (bundles := [bundle for push in pushes for bundle in push]):
            return [False] * len(pushes)
        try:
            return [await self.call_node(node_id, BUNDLES_PATH, bundles, bool)] * len(pushes)
        except UnavailableError:
            for future in self._open_pushes[node_id]:
                if not future.done():
                    future.set_result(False)
            return [False] * len(pushes)

    async def read_bundles(self, node_id: str, masks: Sequence[tuple[str, int]]) -> list[Bundle]:
        """`masks` pairs update IDs with slices. Return what the node holds of them."""
        max_size = _MAX_ANSWER_BYTES + len(masks) * self._max_bundle_size
        response = await self.call_node(node_id, READS_PATH, masks, list[Bundle | None], STALL_SECONDS, max_size)
        bundles = [bundle for bundle in response if bundle is not None]
        try:
            update_ids = set(map(self.verify_bundle, bundles))
        except IntegrityError as error:
            raise UnavailableError(f"{node_id} sent an invalid bundle: {error}") from error
        if not update_ids <= dict(masks).keys():
            raise UnavailableError(f"{node_id} sent a bundle of an update that was not requested")
        return bundles
