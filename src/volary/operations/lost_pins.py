"""Compares the pins and rollbacks in ledgers and admins' logs with those of a restored history.

Invariant: a pin is kept only for the version that was pinned, never for another one with its number.
"""

from collections.abc import Collection, Iterator, Sequence

from volary.client.store_client import StoreClient
from volary.operations.admin_log import AdminLog
from volary.operations.pins import pin_recoverable_version
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import RefusalError
from volary.store.recovery.history import History


def select_pins(history: History, logs: Sequence[AdminLog]) -> tuple[list[int], list[str]]:
    """Return the pins that survive, and a message for each other one."""
    unpin_counts = dict(history.ledger.unpin_counts)
    pins, lost_pins = set[int](), set[int]()
    for ledger in history.sources.ledgers:
        common_version, own_counts = history.find_common_version(ledger.head), dict(ledger.unpin_counts)
        for version in ledger.saved_pins:
            if unpin_counts.get(version, 0) <= own_counts.get(version, 0):
                (pins if version <= common_version else lost_pins).add(version)
    ledger_pins = pins.copy()
    for log in logs:
        for version in log.list_pins(unpin_counts):
            if (name := log.read_pin_hash(version)) is not None:
                is_same_version = history.hashes.get(version) == name
            else:
                is_same_version = version in ledger_pins or not history.is_lost(version)
            (pins if is_same_version else lost_pins).add(version)
    lost_pins |= pins - history.complete_versions
    return sorted(pins & history.complete_versions), [f"the pin of version {version}" for version in sorted(lost_pins)]


def describe_lost_rollbacks(history: History, logs: Sequence[AdminLog], epochs: Collection[int]) -> Iterator[str]:
    """The first version of one of `epochs` is a rollback that no admin has requested."""
    rollbacks = {pair for ledger in history.sources.ledgers for pair in ledger.control.rollbacks.items()}
    rollbacks.update(pair for log in logs for pair in log.read_rollbacks().items())
    for version, restored_version in sorted(rollbacks):
        is_kept = history.rollbacks.get(version) == restored_version and not history.is_lost(version)
        if not is_kept and version not in epochs:
            yield f"the rollback to version {restored_version} in version {version}; repeat it if it is still needed"


async def merge_lost_pins(client: StoreClient, logs: Sequence[AdminLog]) -> list[str]:
    """Repeat the pins in `logs` that the store lacks. Return a line for each, and for each lost rollback."""
    status, lines = await client.get_status(), []

    async def fetch_manifests(version: int) -> list[bytes]:
        return await client.get_manifests(version, version) if status.head and version <= status.head.version else []

    pins = {
        (version, log.read_pin_hash(version)) for log in logs for version in log.list_pins(dict(status.unpin_counts))
    }
    pinned_versions = set(status.pinned_versions)
    for version, name in sorted(pins, key=lambda pin: pin[0]):
        if name is not None and any(compute_hash(data) != name for data in await fetch_manifests(version)):
            lines.append(f"Lost    the pin of version {version}: the store has another version with that number")
        elif version not in pinned_versions:
            try:
                await pin_recoverable_version(client, version)
                pinned_versions.add(version)
                lines.append(f"Pinned  version {version}")
            except RefusalError as error:
                lines.append(f"Lost    the pin of version {version}: {error.message}")
    for version, restored_version in sorted({pair for log in logs for pair in log.read_rollbacks().items()}):
        rollbacks = [decode_object(data, Manifest).rollback for data in await fetch_manifests(version)]
        if not any(rollback and rollback.version == restored_version for rollback in rollbacks):
            lines.append(f"Lost    the rollback to version {restored_version} in version {version}")
    return lines
