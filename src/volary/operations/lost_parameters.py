"""Versions that need a blob that is on no disk: the rollback that ends `store recover`, and the refusal of a pin."""

import contextlib

from volary.client.download import download_version
from volary.client.store_client import StoreClient, VerifiedHead
from volary.operations.client_retries import disable_retries
from volary.operations.rollback import commit_rollback
from volary.protocol.errors import InputError, Reason, RefusalError, UnavailableError
from volary.protocol.messages import RollbackRequest, Status
from volary.protocol.version_ranges import format_ranges, subtract_ranges

_MISSING_SNAPSHOT_MESSAGE = "no reachable replica has a snapshot"
"""From `Archive.find_base_snapshot`. Its reason code, `unavailable`, is also that of an outage."""


class UnreadableFilesError(UnavailableError):
    """A version may be intact although no replica can rebuild it now."""


def _check_files_readable(status: Status, version: int) -> None:
    if member_ids := [
        item.member_id for item in status.replicas if item.inventory and item.inventory.has_unreadable_files
    ]:
        raise UnreadableFilesError(
            f"version {version} may need files that {', '.join(member_ids)} could not read; their paths are in the "
            "replica's log. Repair them, or delete them to accept the loss, and run this command again"
        )


async def restore_lost_parameters(client: StoreClient) -> str | None:
    """Return what was lost and restored, or None if the head can be downloaded."""
    status = await client.get_status()
    if not status.unrecoverable_versions and all(health.inventory for health in status.replicas):
        return None
    head = await _wait_for_head(client)
    if not status.unrecoverable_versions:
        with contextlib.suppress(UnavailableError):
            if await _can_download_head(client):
                return None
        # A replica that had only just started may have reported by now.
        if not (status := await client.get_status()).unrecoverable_versions:
            absent_ids = ", ".join(health.member_id for health in status.replicas if health.state == "unreachable")
            advice = f"start or revoke {absent_ids}" if absent_ids else "wait until every replica serves"
            raise UnavailableError(f"the head cannot be downloaded; {advice}, and run this command again")
    earlier_ranges = subtract_ranges([(0, status.unrecoverable_versions[-1][0] - 1)], head.response.lost_versions)
    # A pin keeps further commits from moving the version out of the retained range.
    versions = [*(last for _, last in earlier_ranges[-1:]), *sorted(status.pinned_versions, reverse=True)]
    for version in versions:
        if subtract_ranges([(version, version)], status.unrecoverable_versions) and await _try_pin(client, version):
            break
    else:
        version = 0
    message = None
    try:
        can_download = not await _is_head_snapshot_missing(client, status) and await _can_download_head(client)
        if not can_download:
            for checked_status in (status, await client.get_status()):
                _check_files_readable(checked_status, head.head.version)
    except UnavailableError as error:
        if version in versions and version not in status.pinned_versions:
            raise UnavailableError(
                f"{error}. Version {version} stays pinned for a rollback; unpin it once the head can be exported"
            ) from error
        raise
    if not can_download:
        message = f"No replica can rebuild {format_ranges(status.unrecoverable_versions)}"
        if version not in versions:
            raise InputError(f"{message}, or any pin. Select an earlier version for `volary rollback`")
        head = await client.poll_head()
        new_version = await commit_rollback(client, RollbackRequest(version, head.head.version))
        message += f". Version {new_version} has the parameters of version {version}."
    if version not in status.pinned_versions:
        await client.unpin_version(version)
    return message


async def pin_recoverable_version(client: StoreClient, version: int) -> None:
    """Raise `not_retained` if the pin times out because no replica can rebuild `version`."""
    try:
        await client.pin_version(version)
    except UnavailableError as error:
        status = await client.get_status()
        if subtract_ranges([(version, version)], status.unrecoverable_versions):
            raise
        _check_files_readable(status, version)
        raise RefusalError(Reason.NOT_RETAINED, f"no replica can rebuild version {version}") from error


async def _wait_for_head(client: StoreClient) -> VerifiedHead:
    """Skipping the lost numbers can take longer than the client's timeout, so wait for as long as it advances."""
    while True:
        previous_head = (await client.get_status()).head
        try:
            return await client.poll_head()
        except UnavailableError:
            if (await client.get_status()).head == previous_head:
                raise


async def _try_pin(client: StoreClient, version: int) -> bool:
    try:
        await client.pin_version(version)
    except RefusalError as error:
        if error.reason is not Reason.NOT_RETAINED:
            raise
        return False
    return True


async def _is_head_snapshot_missing(client: StoreClient, status: Status) -> bool:
    """Return whether a delta before the retained range is missing, so that no snapshot in that range was built."""
    oldest_version = max(health.inventory.oldest_version for health in status.replicas if health.inventory)
    if subtract_ranges([(oldest_version, oldest_version)], status.unrecoverable_versions):
        return False
    head = await client.poll_head()
    if head.response.rollback_version >= oldest_version:  # The rollback's snapshot may not be built yet.
        return False
    try:
        with disable_retries(client):
            snapshot = await client.get_snapshot(head.head.version)
    except UnavailableError as error:
        return _MISSING_SNAPSHOT_MESSAGE in str(error)
    # With several replicas, the answer is a peer's expired snapshot. The download reports its gap as `not_retained`.
    try:
        return snapshot.version < oldest_version and not await _can_download_head(client)
    except RefusalError as error:
        if error.reason is not Reason.NOT_RETAINED:
            raise
        return (await client.get_snapshot((await client.poll_head()).head.version)).version < oldest_version


async def _can_download_head(client: StoreClient) -> bool:
    """Status compares each disk alone, so it also lists a version whose parts the replicas are still exchanging."""
    try:
        await download_version(client)
    except RefusalError as error:
        if error.reason is not Reason.NOT_FOUND:
            raise
        return False
    return True
