"""Pins a version, and tells a version that is lost from an outage."""

import contextlib

from volary.client.store_client import StoreClient
from volary.operations.admin_log import AdminLog
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.version_ranges import subtract_ranges


async def pin_and_save(client: StoreClient, log: AdminLog, version: int) -> None:
    await pin_recoverable_version(client, version)
    if version > 0:  # The store always retains version 0, and does not list it as a pin.
        log.save_pin(version)
        with contextlib.suppress(UnavailableError):
            for data in await client.get_manifests(version, version):
                log.save_pin_hash(version, compute_hash(data))
            log.save_pin(version, dict((await client.get_status()).unpin_counts).get(version, 0))


async def pin_recoverable_version(client: StoreClient, version: int) -> None:
    """Raise `not_retained` if the pin times out because no replica can rebuild `version`."""
    try:
        await client.pin_version(version)
    except UnavailableError as error:
        status = await client.get_status()
        if subtract_ranges([(version, version)], status.unrecoverable_versions):
            raise
        if member_ids := [
            item.member_id for item in status.replicas if item.inventory and item.inventory.has_unreadable_files
        ]:
            raise UnavailableError(
                f"version {version} may need files that {', '.join(member_ids)} could not read; their paths are in the "
                "replica's log. Repair them, or delete them to accept the loss, and run this command again"
            ) from error
        raise RefusalError(Reason.NOT_RETAINED, f"no replica can rebuild version {version}") from error
