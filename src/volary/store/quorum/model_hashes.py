"""The `model_hash` of a version, from this replica's own snapshots and deltas."""

import asyncio

from volary.codec.snapshot import describe_snapshot
from volary.concurrency import cancel_tasks, retrieve_exception
from volary.protocol.errors import UnavailableError
from volary.store.retention.archive import Archive
from volary.store.retention.snapshots import Snapshots

_CACHED_HASH_COUNT = 4096


class ModelHashes:
    def __init__(self, snapshots: Snapshots, archive: Archive) -> None:
        self._snapshots = snapshots
        self._archive = archive
        self._builds: dict[str, asyncio.Task[str]] = {}
        self._built_hashes: dict[str, str] = {}
        """By manifest hash, like `_builds`."""
        self._lock = asyncio.Lock()
        """A build holds a whole model in memory."""

    async def close(self) -> None:
        await cancel_tasks(self._builds.values())

    async def compute_model_hash(self, version: int, manifest_hash: str) -> str:
        """Raise UnavailableError if the local disk cannot rebuild `version`. Cancelling the call stops no build."""
        if snapshot := self._snapshots.by_version.get(version):
            return snapshot.model_hash
        if model_hash := self._built_hashes.get(manifest_hash):
            return model_hash
        if manifest_hash not in self._builds:
            task = self._builds[manifest_hash] = asyncio.create_task(self._build_hash(version, manifest_hash))
            task.add_done_callback(lambda _: retrieve_exception(self._builds.pop(manifest_hash)))
        return await asyncio.shield(self._builds[manifest_hash])

    async def _build_hash(self, version: int, manifest_hash: str) -> str:
        async with self._lock:
            plan = self._archive.get_plan()
            if version < plan.oldest_version and not (await self._archive.list_local_versions()).can_rebuild(version):
                raise UnavailableError(f"this replica cannot rebuild version {version}")
            base = await self._snapshots.find_intact_snapshot(version)
            model = await self._snapshots.build_model(base, version, plan.rollbacks)
            model_hash = (await asyncio.to_thread(describe_snapshot, version, model)).model_hash
        self._built_hashes[manifest_hash] = model_hash
        if len(self._built_hashes) > _CACHED_HASH_COUNT:
            del self._built_hashes[next(iter(self._built_hashes))]
        return model_hash
