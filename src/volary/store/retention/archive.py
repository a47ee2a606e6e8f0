"""Brings the local snapshots and deltas in line with the retention plan, and manages pins."""

import dataclasses
import functools
from collections.abc import Awaitable, Callable

from volary.codec.layout import FloatArray
from volary.concurrency import RETRYABLE_ERRORS
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Snapshot
from volary.protocol.durability import VersionRange
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.roster import Signed
from volary.store.chain.index import ChainIndex
from volary.store.config import RetentionConfig
from volary.store.ledger.transactions import Ledger
from volary.store.peers.calls import Peers
from volary.store.peers.replication import ReplicatedBlobs
from volary.store.retention.copies import (
    CopyStatus,
    check_copy_count,
    create_copy_status,
    fetch_copy_statuses,
    select_last_pinning_head,
)
from volary.store.retention.deletion import ArchiveCollector, SpaceShortage
from volary.store.retention.expiry import ExpiryBoundary
from volary.store.retention.local_versions import LocalVersions
from volary.store.retention.plan import RetentionPlan
from volary.store.retention.snapshots import Snapshots

MAX_PIN_COUNT = 1024


class Archive:
    def __init__(
        self,
        config: RetentionConfig,
        ledger: Ledger,
        chain: ChainIndex,
        blobs: ReplicatedBlobs,
        snapshots: Snapshots,
        expiry: ExpiryBoundary,
        peers: Peers,
    ) -> None:
        self._config = config
        self._ledger = ledger
        self._chain = chain
        self._blobs = blobs
        self._snapshots = snapshots
        self._expiry = expiry
        self._peers = peers
        self._collector = ArchiveCollector(chain, blobs, snapshots)
        self._applied_plan: RetentionPlan | None = None
        """The plan of the latest retention pass, which may still be deleting."""
        self.lacks_space_for_rollback = False
        """No client can download a rollback's version, or a later one, from a snapshot before it."""

    def get_plan(self) -> RetentionPlan:
        view = self._ledger.view
        pins = {*view.saved_pins, *(candidate.version for candidate in view.evaluation.candidates)}
        return RetentionPlan(
            self._config,
            view.head.version,
            sorted(pins),
            view.control.rollbacks,
            tuple(self._snapshots.by_version),
            self._expiry.min_version,
            view.get_lost_versions(),
        )

    async def update_plan(self) -> RetentionPlan:
        """Compare the plan with what has expired, and index the chain up to its head."""
        plan = self.get_plan()
        await self._expiry.update_boundary(plan, await self.list_local_versions())
        return dataclasses.replace(plan, min_version=self._expiry.min_version)

    def list_required_ranges(self) -> list[VersionRange]:
        """Return the versions whose manifests retention reads. That of version 0 is always known."""
        plan = self.get_plan()
        snapshot_ranges = [(version, version) for version in plan.existing_snapshots if version]
        return [*plan.list_version_ranges()[1:], plan.get_parent_range(), *snapshot_ranges]

    async def list_local_versions(self) -> LocalVersions:
        await self._chain.catch_up()
        await self._chain.load_manifests(self.list_required_ranges())
        snapshot_versions = await self._snapshots.list_intact_versions()
        delta_names = await self._blobs.list_local_names(BlobKind.DELTA)
        return LocalVersions(self._chain, snapshot_versions, delta_names, self._ledger.view.control.rollbacks)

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
        if snapshot := await self._snapshots.find_snapshot(plan.get_snapshot_version(version)):
            return snapshot
        await self._chain.catch_up()
        if (snapshot := await self._snapshots.find_peer_snapshot(version)) and snapshot.version >= rollback_version:
            return snapshot
        snapshot = await self._snapshots.find_intact_snapshot(version)
        if snapshot.version < rollback_version or not (await self.list_local_versions()).can_rebuild(version):
            raise UnavailableError(f"no reachable replica has a snapshot for version {version} yet")
        return snapshot

    async def read_copy_status(self, version: int) -> CopyStatus:
        await self._ledger.refresh(barrier=False)
        local = await self.list_local_versions()
        has_later_snapshot = any(other > version for other in self._snapshots.by_version)
        return create_copy_status(self.get_plan(), version, local.can_rebuild(version), has_later_snapshot)

    async def check_replicated(self, version: int) -> int | None:
        """Raise unless enough replicas keep `version` at the ledger's view on return. Return the highest head at which
        enough do, or None if pins retain it."""
        statuses = [await self.read_copy_status(version)]
        plan = self.get_plan()
        statuses += await fetch_copy_statuses(self._peers, version, self._chain.get_hash(version) or "")
        await self._ledger.refresh(barrier=False)
        check_copy_count(version, statuses, replica_count := 1 + len(self._peers.list_peers()))
        last_head = select_last_pinning_head(statuses, replica_count)
        current_plan = self.get_plan()
        if set(plan.pins) - set(current_plan.pins) or (last_head is not None and current_plan.head_version > last_head):
            raise UnavailableError(f"the retained versions changed while the copies of version {version} were counted")
        return last_head

    async def pin_version(self, version: int, signed: Signed | None = None) -> None:
        """`signed` is as in `Ledger.change_pin`."""
        if version in (await self._ledger.refresh()).pins:
            return
        self.check_retained(version)
        if not (await self.list_local_versions()).can_rebuild(version):
            raise UnavailableError(f"version {version} cannot be pinned while this replica cannot rebuild it")
        while version not in self._ledger.view.pins and version > 0:
            last_head = await self.check_replicated(version)
            if version in (pins := self._ledger.view.pins):
                return
            self._ledger.view.check_not_lost(version)
            self.check_retained(version)
            if len(pins) >= MAX_PIN_COUNT:
                raise RefusalError(Reason.BAD_REQUEST, f"at most {MAX_PIN_COUNT} versions can be pinned")
            heads = [head for head in (last_head, self.get_plan().get_last_pinning_head(version)) if head is not None]
            await self._ledger.change_pin(version, True, signed, min(heads, default=None))

    async def unpin_version(self, version: int, signed: Signed | None = None) -> None:
        await self._ledger.refresh()
        while version in self._ledger.view.saved_pins:
            await self._ledger.change_pin(version, False, signed)

    async def list_missing_versions(self, plan: RetentionPlan) -> list[int]:
        """Return the retained versions that this replica cannot rebuild from its own disk."""
        local = await self.list_local_versions()
        return [
            version for versions in plan.list_version_ranges() for version in local.list_missing_versions(*versions)
        ]

    async def has_unreadable_files(self) -> bool:
        return (
            self._blobs.directory.has_unreadable_files(BlobKind.DELTA) or await self._snapshots.has_unreadable_files()
        )

    async def can_confirm_copy(self, version: int) -> bool:
        """Return whether a peer may delete its copy of `version` because of this replica's. The deletion in progress is
        tested before the disk is listed: in the other order, one that ends in between would be missed."""
        plan = self._applied_plan
        if self._collector.is_relying_on_peers or plan is None or not plan.is_retained(version):
            return False
        return not await self.list_missing_versions(plan)

    async def repair_deltas(self) -> None:
        """A delta that only audits need may be gone from every replica, which is no error."""
        plan = await self.update_plan()
        names = self._chain.collect_delta_hashes(plan.list_delta_ranges())
        await self._blobs.repair_blobs(BlobKind.DELTA, names)
        if parent_names := self._chain.collect_delta_hashes([plan.get_parent_range()]) - names:
            await self._blobs.fetch_missing(BlobKind.DELTA, parent_names)

    async def _copy_pinned_snapshots(self, plan: RetentionPlan) -> None:
        """A peer with another `snapshot_interval` may keep a pin from a later snapshot, and no delta before that."""
        local = await self.list_local_versions()
        for first, pin in plan.list_version_ranges()[1:-1]:
            snapshot = None if local.can_rebuild(pin) else await self._snapshots.find_peer_snapshot(pin)
            if snapshot is not None and snapshot.version > first:
                await self._snapshots.copy_snapshot(snapshot)

    async def apply_retention(self) -> None:
        """A failed repair is raised last: after a full disk, the deletions make room."""
        local_deltas = await self._blobs.list_file_names(BlobKind.DELTA)
        await self._ledger.refresh()
        is_sealed = self._ledger.view.is_sealed
        self._applied_plan = self.get_plan()
        plan = await self.update_plan()
        versions = set(plan.list_snapshot_versions()) - await self._snapshots.list_intact_versions()
        if is_full := self._blobs.directory.is_full():
            # Only these snapshots let older ones be deleted, or cannot be replaced by deltas.
            versions &= {*plan.rollbacks, *(first for first, _ in plan.list_version_ranges())}
        repairs: list[Callable[[], Awaitable[None]]] = [
            self._snapshots.replace_outvoted_snapshots,
            functools.partial(self._copy_pinned_snapshots, plan),
            self.repair_deltas,
        ]
        repairs += [functools.partial(self._snapshots.create_snapshot, version, plan) for version in sorted(versions)]
        errors: list[Exception] = []
        for repair in repairs:
            try:
                await repair()
            except RETRYABLE_ERRORS as error:
                errors.append(error)
        plan = dataclasses.replace(plan, existing_snapshots=tuple(self._snapshots.by_version))
        is_full |= any(isinstance(error, RefusalError) and error.reason is Reason.DISK_FULL for error in errors)
        shortage = SpaceShortage(await self.list_local_versions(), is_sealed) if is_full else None
        await self._collector.delete_expired(plan, local_deltas, shortage)
        missing_versions = versions.intersection(plan.rollbacks).difference(plan.existing_snapshots)
        self.lacks_space_for_rollback = await self._needs_space_for_snapshots(missing_versions)
        if errors:
            raise errors[0]

    async def _needs_space_for_snapshots(self, missing_versions: set[int]) -> bool:
        """Return whether a snapshot does not fit that no peer can serve instead."""
        for version in () if self._snapshots.has_space_for_snapshot() else missing_versions:
            if (snapshot := await self._snapshots.find_peer_snapshot(version)) is None or snapshot.version < version:
                return True
        return False


def _create_not_retained_error(plan: RetentionPlan, version: int) -> RefusalError:
    retained = f"versions {plan.oldest_version} to {plan.head_version}, version 0 and pins {list(plan.pins)}"
    return RefusalError(Reason.NOT_RETAINED, f"version {version} is not retained; the store has {retained}")
