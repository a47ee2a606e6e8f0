"""A client of one replica, without the failover and the checks that would hide a wrong answer from the history."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Collection, Mapping
from typing import NoReturn, TypeVar

import msgspec

from volary.client.responses import MAX_RESPONSE_SIZE
from volary.client.transport import Request, Transport
from volary.configuration import Credentials
from volary.identity.certificates import REPLICA_DNS_NAME
from volary.identity.tls import create_client_context
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Snapshot
from volary.protocol.encoding import decode_object
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.messages import Head, HeadResponse, Outcome, Status
from volary.protocol.monitoring import StorageStatus
from volary.store.commit.scheduler import rank_replicas
from volary.testbed.checking.history import (
    HistoryWriter,
    ModelEvent,
    OutcomeEvent,
    ReadEvent,
    RefusalEvent,
)

_POLL_SECONDS = 0.5
_RETRY_SECONDS = 0.1

T = TypeVar("T")


class ReplicaProbe:
    def __init__(self, member_id: str, url: str, transport: Transport, history: HistoryWriter) -> None:
        self._member_id = member_id
        self._reader = f"probe of {member_id}"
        self._url = url
        self._transport = transport
        self._history = history
        self._head: Head | None = None
        self._snapshot_version = -1

    async def get_blob(self, kind: BlobKind, name: str) -> bytes:
        return await self._transport.send_request(
            self._url, Request("GET", f"/v1/blobs/{kind}/{name}", max_size=MAX_RESPONSE_SIZE)
        )

    async def is_leader(self) -> bool:
        with contextlib.suppress(RefusalError, UnavailableError):
            replicas = (await self._get_json("/v1/status", Status)).replicas
            return any(h.member_id == self._member_id and h.state == "ready" and h.is_metadata_leader for h in replicas)
        return False

    async def has_upcoming_step(self) -> bool:
        """Return whether the replica ranks first for version head + 2. The step of head + 1 may be nearly complete."""
        with contextlib.suppress(RefusalError, UnavailableError):
            status = await self._get_json("/v1/status", Status)
            if status.head is not None:
                return rank_replicas(status.replicas, status.head.version + 2)[:1] == [self._member_id]
        return False

    async def wait_for_recovery(self) -> None:
        """Return once the replica serves a read that needs a quorum, and holds all that the store retains."""
        await self.wait_for_outcome("0" * 64)
        while True:
            with contextlib.suppress(RefusalError, UnavailableError):
                replicas = (await self._get_json("/v1/status", Status)).replicas
                if any(health.member_id == self._member_id and health.state == "ready" for health in replicas):
                    return
            await asyncio.sleep(_RETRY_SECONDS)

    async def get_storage_status(self) -> StorageStatus | None:
        """Return None unless the replica is ready, since only then its inventories are current."""
        with contextlib.suppress(RefusalError, UnavailableError):
            status = await self._get_json("/v1/status", Status)
            if any(health.member_id == self._member_id and health.state == "ready" for health in status.replicas):
                return status.storage
        return None

    async def wait_for_outcome(self, update_id: str) -> Outcome:
        """Return the replica's first answer."""
        while True:
            with contextlib.suppress(RefusalError, UnavailableError):
                return await self._get_json(f"/v1/updates/{update_id}", Outcome)
            await asyncio.sleep(_RETRY_SECONDS)

    async def wait_for_head_version(self) -> int:
        """Return the replica's first answer."""
        while True:
            with contextlib.suppress(RefusalError, UnavailableError):
                return decode_object((await self._get_json("/v1/head", HeadResponse)).head.body, Head).version
            await asyncio.sleep(_RETRY_SECONDS)

    async def record_answers(self, get_acknowledged_id: Callable[[], str | None]) -> NoReturn:
        """Record the replica's head, its newest snapshot and the outcome of an acknowledged update, repeatedly."""
        while True:
            try:
                await self._record_head()
                if (update_id := get_acknowledged_id()) is not None:
                    outcome = await self._get_json(f"/v1/updates/{update_id}", Outcome)
                    self._history.record_event(OutcomeEvent(self._reader, update_id, outcome.state, outcome.version))
                await asyncio.sleep(_POLL_SECONDS)
            except (RefusalError, UnavailableError) as error:
                if isinstance(error, RefusalError) and error.reason is Reason.HALTED:
                    self._history.record_event(RefusalEvent(self._reader, "", error.reason))
                await asyncio.sleep(_RETRY_SECONDS)

    async def _record_head(self) -> None:
        response = await self._get_json("/v1/head", HeadResponse)
        if (head := decode_object(response.head.body, Head)) != self._head:
            self._head = head
            self._history.record_event(ReadEvent(self._reader, head.version, head.hash))
        if response.snapshot_version != self._snapshot_version:
            self._snapshot_version = response.snapshot_version
            snapshot = await self._get_json(f"/v1/snapshots/{response.snapshot_version}", Snapshot)
            self._history.record_event(ModelEvent(self._reader, snapshot.version, snapshot.model_hash))

    async def _get_json(self, path: str, response_type: type[T]) -> T:
        body = await self._transport.send_request(self._url, Request("GET", path, max_size=MAX_RESPONSE_SIZE))
        return msgspec.json.decode(body, type=response_type)


async def wait_for_slice_copies(probes: Collection[ReplicaProbe], ready_node_id: str | None = None) -> None:
    """Return once a replica sees `ready_node_id` ready and no slice that lacks a copy which could be made."""
    while True:
        for status in filter(None, await asyncio.gather(*(probe.get_storage_status() for probe in probes))):
            is_ready = all(node.state == "ready" for node in status.nodes if node.member_id == ready_node_id)
            if is_ready and not (status.is_active and status.under_replicated_count):
                return
        await asyncio.sleep(_POLL_SECONDS)


@contextlib.asynccontextmanager
async def open_probes(
    credentials: Credentials, replica_urls: Mapping[str, str], history: HistoryWriter
) -> AsyncIterator[dict[str, ReplicaProbe]]:
    async with contextlib.aclosing(Transport(create_client_context(credentials), REPLICA_DNS_NAME)) as transport:
        yield {member_id: ReplicaProbe(member_id, url, transport, history) for member_id, url in replica_urls.items()}
