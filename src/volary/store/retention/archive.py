"""Brings the local snapshots and deltas in line with the retention plan, and manages pins."""

import functools
from collections.abc import Awaitable, Callable

from volary.codec.layout import FloatArray
from volary.concurrency import RETRYABLE_ERRORS
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Snapshot
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.store.blobs.replication import ReplicatedBlobs
from volary.store.chain.index import ChainIndex
from volary.store.config import RetentionConfig
from volary.store.ledger.transactions import Ledger
from volary.store.retention.deletion import ArchiveCollector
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
        self._collector = ArchiveCollector(chain, blobs, snapshots)

    def get_plan(self) -> RetentionPlan:
        view = self._ledger.view
        pins = {*view.pins, *(candidate.version for candidate in view.evaluation.candidates)}
        return RetentionPlan(self._config, view.head.version, sorted(pins), view.control.rollbacks)

    def check_retained(self, version: int) -> None:
        if not (plan := self.get_plan()).is_retained(version):
            raise _create_not_retained_error(plan, version)

    async def build_model(self, version: int) -> FloatArray:
        base = await self.find_base_snapshot(version)
        await self._chain.catch_up()
        return await self._snapshots.build_model(base, version, self.get_plan().rollbacks)

    async def find_base_snapshot(self, version: int) -> Snapshot:
        """Return the newest snapshot from which `version` can be rebuilt."""
        if version > self._ledger.view.head.version or not self.get_plan().is_retained(version):
            await self._ledger.refresh()
        self.check_retained(version)
        plan, rollback_version = self.get_plan(), self._ledger.view.control.get_rollback_version(version)
        local_version = self._snapshots.get_newest_version(version)
        if local_version >= max(rollback_version, min(plan.oldest_version, plan.get_snapshot_version(version))):
            return self._snapshots.by_version[local_version]
        snapshot = await self._snapshots.find_snapshot(plan.get_snapshot_version(version))
        if snapshot is None:
            raise UnavailableError(f"no reachable replica has a snapshot for version {version} yet")
        return snapshot

    async def pin_version(self, version: int) -> None:
        await self._ledger.refresh()
        while version not in (pins := self._ledger.view.pins) and version > 0:
            plan = self.get_plan()
            is_candidate = version in plan.pins
            if not (is_candidate or plan.oldest_version <= version <= plan.head_version):
                raise _create_not_retained_error(plan, version)
            if len(pins) >= MAX_PIN_COUNT:
                raise RefusalError(Reason.BAD_REQUEST, f"at most {MAX_PIN_COUNT} versions can be pinned")
            max_head_version = None if is_candidate else plan.get_last_retaining_head(version)
            await self._ledger.replace_pins([*pins, version], max_head_version)

    async def unpin_version(self, version: int) -> None:
        await self._ledger.refresh()
        while version in (pins := self._ledger.view.pins):
            await self._ledger.replace_pins([pin for pin in pins if pin != version])

    async def list_missing_versions(self, plan: RetentionPlan) -> list[int]:
        """Return the retained versions that this replica cannot rebuild from its own disk."""
        local_deltas = await self._blobs.list_local_names(BlobKind.DELTA)
        intact_versions = await self._snapshots.list_intact_versions()
        missing_versions = []
        for first, last in plan.list_version_ranges():
            bases = [version for version in intact_versions if first - len(local_deltas) <= version <= first]
            base_version, can_rebuild = max(bases, default=first), False
            for version, name in enumerate(["", *self._chain.list_delta_hashes(base_version + 1, last)], base_version):
                if (restored_version := plan.rollbacks.get(version)) is not None:
                    can_rebuild = plan.is_retained(restored_version) and restored_version not in missing_versions
                can_rebuild = version in intact_versions or (can_rebuild and name in local_deltas)
                if version >= first and not can_rebuild:
                    missing_versions.append(version)
        return missing_versions

    async def repair_deltas(self) -> None:
        """A delta that only audits need may be gone from every replica, which is no error."""
        plan = self.get_plan()
        await self._chain.catch_up()
        names = self._chain.collect_delta_hashes(plan.list_delta_ranges())
        await self._blobs.repair_blobs(BlobKind.DELTA, names)
        if parent_names := self._chain.collect_delta_hashes([plan.get_parent_range()]) - names:
            await self._blobs.fetch_missing(BlobKind.DELTA, parent_names)

    async def apply_retention(self) -> None:
        """A failed repair is raised last: after a full disk, the deletions make room."""
        local_deltas = await self._blobs.list_local_names(BlobKind.DELTA)
        await self._ledger.refresh()
        plan = self.get_plan()
        await self._chain.catch_up()
        versions = set(plan.list_snapshot_versions()) - await self._snapshots.list_intact_versions()
        repairs: list[Callable[[], Awaitable[None]]] = [self.repair_deltas]
        repairs += [functools.partial(self._snapshots.create_snapshot, version, plan) for version in sorted(versions)]
        errors: list[Exception] = []
        for repair in repairs:
            try:
                await repair()
            except RETRYABLE_ERRORS as error:
                errors.append(error)
        await self._collector.delete_expired(plan, local_deltas)
        if errors:
            raise errors[0]


def _create_not_retained_error(plan: RetentionPlan, version: int) -> RefusalError:
    retained = f"versions {plan.oldest_version} to {plan.head_version}, version 0 and pins {list(plan.pins)}"
    return RefusalError(Reason.NOT_RETAINED, f"version {version} is not retained; the store has {retained}")
