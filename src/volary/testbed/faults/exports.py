"""Pins versions during an audited run, and ends it by exporting the head and every pin from each replica's own disk."""

import asyncio
import contextlib
import random
from collections.abc import Iterable

from msgspec.structs import replace

from volary.client.download import download_version
from volary.client.responses import MAX_RESPONSE_SIZE
from volary.client.store_client import StoreClient
from volary.client.transport import Request
from volary.codec.snapshot import describe_snapshot
from volary.protocol.blobs import BlobKind, verify_blob
from volary.protocol.errors import VolaryError
from volary.testbed.checking.history import ExportEvent, PinEvent
from volary.testbed.cluster.cluster import Cluster

_PIN_COUNT = 3
_RETRY_SECONDS = 0.5


class LocalBlobClient(StoreClient):
    """Reads blobs as a peer does. For any other member, a replica fetches what it lacks from the other replicas."""

    async def get_blob(self, kind: BlobKind, name: str, received: bytearray | None = None) -> bytes:
        data = await self._call(Request("GET", f"/v1/peer/blobs/{kind}/{name}", max_size=MAX_RESPONSE_SIZE))
        verify_blob(kind, name, data)
        return data


async def pin_versions(cluster: Cluster) -> None:
    """Pin the head at random times in the first half of the run."""
    scenario = cluster.scenario
    rng = random.Random(f"pins {scenario.seed}")
    async with StoreClient(cluster.create_client_config(cluster.consortium.admin_id)) as client:
        for _ in range(_PIN_COUNT):
            await asyncio.sleep(rng.uniform(0.5, 1) * scenario.duration_seconds / (2 * _PIN_COUNT))
            with contextlib.suppress(VolaryError):
                await client.pin_version(version := (await client.poll_head()).head.version)
                cluster.history.record_event(PinEvent(version))


async def export_versions(cluster: Cluster, member_ids: Iterable[str], head_version: int, timeout: float) -> None:
    """Record an ExportEvent for each version and each replica of `member_ids`."""
    await asyncio.gather(*(_export_from_replica(cluster, name, head_version, timeout) for name in member_ids))


async def _export_from_replica(cluster: Cluster, member_id: str, head_version: int, timeout: float) -> None:
    config = replace(cluster.create_client_config(member_id), replica_urls=(cluster.replica_urls[member_id],))
    deadline, version = asyncio.get_running_loop().time() + timeout, head_version
    async with LocalBlobClient(config, timeout=0) as client:
        while True:
            try:
                for version in sorted({0, *(await client.get_status()).pinned_versions, head_version}):
                    *_, model = await download_version(client, version)
                    model_hash = describe_snapshot(version, model).model_hash
                    cluster.history.record_event(ExportEvent(member_id, version, model_hash))
                return
            except VolaryError as error:
                if asyncio.get_running_loop().time() > deadline:
                    cluster.history.record_event(ExportEvent(member_id, version, None, str(error)))
                    return
            await asyncio.sleep(_RETRY_SECONDS)
