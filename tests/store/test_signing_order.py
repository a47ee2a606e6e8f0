"""What a replica does beside its step still precedes its signature."""

import asyncio
import errno
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tests.support.cluster import Cluster, wait_until
from volary.protocol.blobs import BlobKind
from volary.protocol.errors import UnavailableError
from volary.store.commit.committer import Committer

pytestmark = pytest.mark.integration


async def compute_first_version(cluster):
    """Return the replica. The caller has disabled its commits."""
    replica = cluster.replicas[0]
    for trainer in cluster.trainer_ids[:3]:
        await (await cluster.connect(trainer)).submit_update(*cluster.create_update(trainer))
    await wait_until(lambda: replica.committer._computed)
    return replica


async def test_a_replica_signs_a_step_only_after_a_write_of_its_result_has_succeeded(tmp_path, monkeypatch):
    monkeypatch.setattr(Committer, "commit_sealed_buffer", AsyncMock())
    async with Cluster(tmp_path) as cluster:
        blobs, may_fail = cluster.replicas[0].blobs, asyncio.Event()
        store_locally = blobs.store_locally

        async def fail_write(*_):
            await may_fail.wait()
            raise OSError(errno.EIO, "injected")

        blobs.store_locally = fail_write
        replica = await compute_first_version(cluster)
        signature = asyncio.create_task(replica.committer.wait_for_step(1))
        await wait_until(lambda: replica.committer.requested_version == 1)
        may_fail.set()
        with pytest.raises(OSError, match="injected"):
            await signature
        blobs.store_locally = store_locally
        assert await blobs.read_locally(BlobKind.CHAIN, await replica.committer.wait_for_step(1))


async def test_the_check_of_a_buffer_does_not_cover_its_amended_seal(tmp_path, monkeypatch):
    monkeypatch.setattr(Committer, "commit_sealed_buffer", AsyncMock())
    async with Cluster(tmp_path) as cluster:
        replica = await compute_first_version(cluster)
        view, buffer = replica.ledger.view, replica.ledger.view.get_sealed_buffer()
        await replica.chain_verifier.verify_buffer(buffer)
        view.seal = replace(view.seal, max_staleness=view.seal.max_staleness + 1)
        with pytest.raises(UnavailableError, match="no longer current"):
            await replica.chain_verifier.verify_buffer(buffer)
        with pytest.raises(UnavailableError, match="is invalid"):
            await replica.chain_verifier.verify_buffer(view.get_sealed_buffer())
