"""The last step of `store recover`: a rollback, if the head's parameters need a blob that is on no disk."""

from volary.client.download import download_version
from volary.client.store_client import StoreClient
from volary.operations.rollback import commit_rollback
from volary.protocol.errors import InputError, Reason, RefusalError
from volary.protocol.messages import RollbackRequest
from volary.protocol.version_ranges import format_ranges, subtract_ranges


async def restore_lost_parameters(client: StoreClient) -> str | None:
    """Return what was lost and restored, or None if the head can be downloaded."""
    status = await client.get_status()
    if not status.unrecoverable_versions:
        return None
    # The lost numbers are being skipped, which can move this version out of the retained range.
    versions = [status.unrecoverable_versions[-1][0] - 1, *sorted(status.pinned_versions, reverse=True)]
    for version in versions:
        if subtract_ranges([(version, version)], status.unrecoverable_versions) and await _try_pin(client, version):
            break
    else:
        version = 0
    message = None
    if not await _can_download_head(client):
        message = f"No replica can rebuild {format_ranges(status.unrecoverable_versions)}"
        if version not in versions:
            raise InputError(f"{message}, or any pin. Select an earlier version for `volary rollback`")
        head = await client.poll_head()
        new_version = await commit_rollback(client, RollbackRequest(version, head.head.version))
        message += f". Version {new_version} has the parameters of version {version}."
    if version not in status.pinned_versions:
        await client.unpin_version(version)
    return message


async def _try_pin(client: StoreClient, version: int) -> bool:
    try:
        await client.pin_version(version)
    except RefusalError as error:
        if error.reason is not Reason.NOT_RETAINED:
            raise
        return False
    return True


async def _can_download_head(client: StoreClient) -> bool:
    """Status compares each disk alone, so it also lists a version whose parts the replicas are still exchanging."""
    try:
        await download_version(client)
    except RefusalError as error:
        if error.reason is not Reason.NOT_FOUND:
            raise
        return False
    return True
