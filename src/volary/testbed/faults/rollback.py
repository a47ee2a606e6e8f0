"""An admin's rollback, during which the replica that receives the request crashes."""

import asyncio
import contextlib

from msgspec.structs import replace

from volary.client.store_client import StoreClient
from volary.operations.rollback import commit_rollback, roll_back
from volary.protocol.errors import UnavailableError, VolaryError
from volary.protocol.messages import RollbackRequest
from volary.testbed.faults.fault import RECOVERY_TIMEOUT_SECONDS, Fault, FaultError

_MAX_UNDONE_VERSION_COUNT = 12
_MAX_CRASH_DELAY_SECONDS = 0.1


async def roll_back_model(fault: Fault) -> str:
    """Restore a recent or a pinned version. Without `duration_seconds`, nothing crashes."""
    config = fault.cluster.create_client_config(fault.cluster.consortium.admin_id)
    fault.record_start()
    try:
        async with StoreClient(config, RECOVERY_TIMEOUT_SECONDS) as client:
            pins, head_version = (await client.get_status()).pinned_versions, (await client.poll_head()).head.version
            recent_version = max(0, head_version - fault.rng.randint(1, _MAX_UNDONE_VERSION_COUNT))
            request = RollbackRequest(fault.rng.choice([recent_version, *pins[-1:]]), head_version)
            if fault.spec.duration_seconds is None:
                version = await roll_back(client, request.version)
            else:
                await _crash_during_request(fault, request)
                version, _ = await asyncio.gather(commit_rollback(client, request), _restart_replica(fault))
    except VolaryError as error:
        raise FaultError(f"the rollback failed: {error}") from error
    return f"version {version} restored version {request.version}"


async def _crash_during_request(fault: Fault, request: RollbackRequest) -> None:
    config = fault.cluster.create_client_config(fault.cluster.consortium.admin_id)
    async with StoreClient(replace(config, replica_urls=(fault.cluster.replica_urls[fault.node.member_id],))) as client:
        with contextlib.suppress(TimeoutError, UnavailableError):
            await asyncio.wait_for(client.request_rollback(request), fault.rng.uniform(0, _MAX_CRASH_DELAY_SECONDS))
        await fault.node.kill_process()


async def _restart_replica(fault: Fault) -> None:
    await fault.wait_for_end()
    fault.node.start_process()
