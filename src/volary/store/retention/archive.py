"""Brings the local snapshots and deltas in line with the retention plan, and manages pins.

Invariant: nothing is deleted until the snapshot that replaces it exists on this replica.
"""

import contextlib

from volary.concurrency import RETRYABLE_ERRORS
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Snapshot
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.store.blobs.replication import ReplicatedBlobs
from volary.store.chain.index import ChainIndex
from volary.store.config import RetentionConfig
from volary.store.ledger.transactions import Ledger
from volary.store.retention.plan import RetentionPlan
from volary.store.retention.snapshots import Snapshots

MAX_PIN_COUNT = 1024


class Archive:
    def __init__(
        self, config: RetentionConfig, ledger: Ledger, chain: ChainIndex, blobs: ReplicatedBlobs, snapshots: Snapshots
    ) -> None:
        self._config = config
        self._ledger = ledger
        self._chain = chain
        self._blobs = blobs
        self._snapshots = snapshots
        self._unreferenced_deltas: dict[tuple[str, int], int] = {}
        """(name, modification time) to the head version at which it was first seen unreferenced."""

    def get_plan(self) -> RetentionPlan:
        return RetentionPlan(self._config, self._ledger.view.head.version, self._ledger.view.pins)

    async def find_base_snapshot(self, version: int) -> Snapshot:
        """Return the newest snapshot from which `version` can be rebuilt."""
        if version > self._ledger.view.head.version or not self.get_plan().is_retained(version):
            await self._ledger.refresh()
        plan = self.get_plan()
        if not plan.is_retained(version):
            raise _create_not_retained_error(plan, version)
        local_version = self._snapshots.get_newest_version(version)
        if local_version >= min(plan.oldest_version, plan.get_snapshot_version(version)):
            return self._snapshots.by_version[local_version]
        snapshot = await self._snapshots.find_snapshot(plan.get_snapshot_version(version))
        if snapshot is None:
            raise UnavailableError(f"no reachable replica has a snapshot for version {version} yet")
        return snapshot

    async def pin_version(self, version: int) -> None:
        await self._ledger.refresh()
        while version not in (plan := self.get_plan()).pins and version > 0:
            if not plan.oldest_version <= version <= plan.head_version:
                raise _create_not_retained_error(plan, version)
            if len(plan.pins) >= MAX_PIN_COUNT:
                raise RefusalError(Reason.BAD_REQUEST, f"at most {MAX_PIN_COUNT} versions can be pinned")
            await self._ledger.replace_pins([*plan.pins, version], plan.get_last_retaining_head(version))

    async def unpin_version(self, version: int) -> None:
        await self._ledger.refresh()
        while version in (pins := self._ledger.view.pins):
            await self._ledger.replace_pins([pin for pin in pins if pin != version])

    def _list_required_deltas(self, plan: RetentionPlan) -> set[str]:
        return {name for first, last in plan.list_delta_ranges() for name in self._chain.list_delta_hashes(first, last)}

    async def repair_deltas(self) -> None:
        await self._blobs.repair_blobs(BlobKind.DELTA, self._list_required_deltas(self.get_plan()))

    async def apply_retention(self) -> None:
        local_deltas = await self._blobs.list_local_names(BlobKind.DELTA)
        await self._ledger.refresh()
        plan = self.get_plan()
        await self._chain.catch_up()
        errors = await self._create_snapshots(plan)
        required_deltas = self._list_required_deltas(plan)
        if plan.oldest_version in self._snapshots.by_version:
            self._snapshots.delete_snapshots(list(self._snapshots.by_version.keys() - plan.list_snapshot_versions()))
            await self._delete_deltas(local_deltas - required_deltas, plan.head_version)
        required_chunks = {name for snapshot in self._snapshots.by_version.values() for name in snapshot.chunk_hashes}
        unused_chunks = await self._blobs.list_local_names(BlobKind.CHUNK) - required_chunks
        await self._blobs.delete_locally(BlobKind.CHUNK, unused_chunks)
        await self._blobs.repair_blobs(BlobKind.DELTA, required_deltas)
        await self._blobs.repair_blobs(BlobKind.CHUNK, required_chunks)
        if errors:
            raise errors[0]

    async def _create_snapshots(self, plan: RetentionPlan) -> list[Exception]:
        """Return the errors: after a full disk, the deletions that follow make room."""
        errors: list[Exception] = []
        for version in plan.list_snapshot_versions():
            try:
                if version not in self._snapshots.by_version:
                    await self._snapshots.create_snapshot(version, self._config.snapshot_interval)
            except RETRYABLE_ERRORS as error:
                errors.append(error)
        return errors

    async def _delete_deltas(self, unreferenced_names: set[str], head_version: int) -> None:
        """A delta is stored before its commit, which may land late. One that is still unreferenced after the next
        version can no longer be committed, unless it was stored again, which changes its modification time."""
        first_seen: dict[tuple[str, int], int] = {}
        for name in unreferenced_names:
            with contextlib.suppress(FileNotFoundError):
                key = (name, (self._blobs.directory.root / BlobKind.DELTA / name).stat().st_mtime_ns)
                first_seen[key] = self._unreferenced_deltas.get(key, head_version)
        self._unreferenced_deltas = first_seen
        expired_names = [name for (name, _), version in first_seen.items() if head_version > version + 1]
        await self._blobs.delete_locally(BlobKind.DELTA, expired_names)


def _create_not_retained_error(plan: RetentionPlan, version: int) -> RefusalError:
    retained = f"versions {plan.oldest_version} to {plan.head_version}, version 0 and pins {list(plan.pins)}"
    return RefusalError(Reason.NOT_RETAINED, f"version {version} is not retained; the store has {retained}")
