"""The seal and commit procedures.

Invariant: a replica commits only a version that its own step process computed from the current seal, and only after
the manifest, record and delta are on a majority. If the roster requires it, a quorum has computed it too.
"""

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import Awaitable, Callable, Sequence

import msgspec

from volary.aggregation.step import StepResult
from volary.aggregator.recomputation import list_entries
from volary.concurrency import RETRYABLE_ERRORS, Batcher, Notifier, cancel_tasks, map_concurrently
from volary.protocol.admission import list_required_updates
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, Seal, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import RefusalError, UnavailableError
from volary.protocol.messages import ReplicaHealth, SealedBuffer
from volary.protocol.quorum import Quorum
from volary.protocol.roster import decode_roster
from volary.protocol.statements import StepStatement
from volary.store.blobs.directory import Blob
from volary.store.chain.index import ChainIndex
from volary.store.commit.pacing import Pacing
from volary.store.commit.rule_adoption import require_rule_version
from volary.store.commit.sharded_step import ShardedStep
from volary.store.commit.step_process import StepProcess, StepResponse
from volary.store.ledger.transactions import Ledger
from volary.store.ledger.view import StepCertificate
from volary.store.peers.replication import BlobDestroyedError, BlobMissingError, ReplicatedBlobs
from volary.store.quorum.certifier import Certifier
from volary.store.quorum.chain_verifier import ChainVerifier
from volary.store.submit.payload_repair import PayloadRepair

ASSEMBLY_DELAY_SECONDS = 5.0

_SEAL_POLL_SECONDS = 0.1
_MAX_STEP_ATTEMPTS = 5
"""An attempt can find corrupt blobs in each of the step's four rounds of reads."""
_MAX_SHARDED_ATTEMPTS = 2
"""The replica then fetches the whole payloads, and computes the step itself."""

logger = logging.getLogger(__name__)


def _list_blobs(result: StepResult) -> list[Blob]:
    """The manifest comes last."""
    parts = [(BlobKind.DELTA, result.delta), (BlobKind.CHAIN, result.record), (BlobKind.CHAIN, result.manifest)]
    return [Blob(kind, compute_hash(data), memoryview(data)) for kind, data in parts]


class Committer:
    def __init__(
        self,
        ledger: Ledger,
        chain: ChainIndex,
        blobs: ReplicatedBlobs,
        repair: PayloadRepair,
        pacing: Pacing,
        step_process: StepProcess,
        list_health: Callable[[], Sequence[ReplicaHealth]],
        chain_verifier: ChainVerifier,
        certifier: Certifier,
        sharded_step: ShardedStep,
        correct_model_hash: Callable[[Seal], Awaitable[bool]],
    ) -> None:
        """`correct_model_hash` is as in `RollbackVerifier`."""
        self._correct_model_hash = correct_model_hash
        self._sharded_step = sharded_step
        self._chain_verifier = chain_verifier
        self._certifier = certifier
        self._ledger = ledger
        self._chain = chain
        self._blobs = blobs
        self._repair = repair
        self._pacing = pacing
        self._step_process = step_process
        self._list_health = list_health
        self._commits = Batcher(self._commit_batch, concurrency=1, max_batch_size=2**31)
        self._steps = Batcher(self._compute_batch, concurrency=1, max_batch_size=2**31)
        self._step_ended = Notifier()
        self._computed: tuple[SealedBuffer, StepResult] | None = None
        self._local_write: tuple[StepResult, asyncio.Task[None]] | None = None
        self.requested_version = 0
        """The last sealed version for whose signature a replica has asked."""
        self._assembly_wait: tuple[int, float] | None = None
        """A version, and the monotonic time from which peers are asked to assemble its updates."""
        self.is_fetching_payloads = False
        self._step_seconds = 0.0
        self._compared_version = 0
        self.result_error: str | None = None
        """Set while this replica's last compared step has another result than the committed one."""

    async def seal_buffer(self, must_reject_revoked: bool = False) -> SealedBuffer | None:
        """Return the buffer that awaits its step, sealing it first if it is full. None: it is not full.

        With `must_reject_revoked`, the updates of revoked trainers are sealed even if the buffer is not full.
        """
        self._ledger.view.check_writable()
        if (is_full := self._ledger.view.can_seal()) or must_reject_revoked:
            rule_version = require_rule_version(self._ledger.view, self._list_health())
            write_seal = self._ledger.seal_buffer if is_full else self._ledger.seal_revoked_updates
            await write_seal(
                seed=secrets.token_bytes(32),
                delta_byte_budget=self._pacing.get_delta_byte_budget(),
                rule_version=rule_version,
                unix_time=time.time(),
            )
        return self._ledger.view.get_sealed_buffer()

    async def withdraw_rollback(self) -> None:
        """As `Ledger.withdraw_rollback`."""
        rule_version = require_rule_version(self._ledger.view, self._list_health())
        seed, delta_byte_budget = secrets.token_bytes(32), self._pacing.get_delta_byte_budget()
        if await self._ledger.withdraw_rollback(seed, delta_byte_budget, rule_version, time.time()):
            logger.warning("withdrew a rollback that was sealed without the admin's signature")

    async def close(self) -> None:
        await self._commits.close()
        await self._steps.close()
        await self._step_process.close()
        await self._sharded_step.close()
        await cancel_tasks([self._local_write[1]] if self._local_write else [])

    async def commit_sealed_buffer(self, seal: Seal) -> None:
        """Compute and commit the version of `seal` if it is the current one. Cancelling the call stops no step."""
        await self._commits.enqueue(seal)

    async def compute_sealed_buffer(self, seal: Seal) -> None:
        """Like `commit_sealed_buffer`, but only so that this replica can sign another one's result."""
        await self._steps.enqueue(seal)

    async def wait_for_step(self, version: int) -> str | None:
        """Return the manifest hash of `version` once this replica has computed it, or None if it is not sealed."""
        while (buffer := self._ledger.view.get_sealed_buffer()) and buffer.seal.version == version:
            self.requested_version = version
            if (computed := self._computed) is not None and computed[0] == buffer:
                await asyncio.shield(self._start_local_write(computed[1]))
                await self._chain_verifier.verify_buffer(buffer)
                return compute_hash(computed[1].manifest)
            await self._step_ended.wait(_SEAL_POLL_SECONDS)
        return None

    def compare_result(self) -> None:
        """Update `result_error` once the last computed version is committed, unless that has an amended seal."""
        if self._computed is None or (seal := self._computed[0].seal).version == self._compared_version:
            return
        with contextlib.suppress(*RETRYABLE_ERRORS):
            for data in self._chain.get_manifests(seal.version, seal.version):
                self._compared_version = seal.version
                if data == self._computed[1].manifest:
                    self.result_error = None
                elif decode_object(data, Manifest).seal == seal:
                    self.result_error = f"its result for version {seal.version} differs from the committed one"
                    logger.error("the step's result differs from the committed one", extra={"version": seal.version})

    def _start_local_write(self, result: StepResult) -> asyncio.Task[None]:
        """A signer stores what it signs, so that no committer can withhold a certified version."""

        async def store_blobs() -> None:
            with contextlib.suppress(RefusalError):
                await self._blobs.store_locally(*_list_blobs(result))
                self._chain.prepare_version(result.manifest, result.record)

        def forget_failure(task: asyncio.Task[None]) -> None:
            if (task.cancelled() or task.exception()) and self._local_write == (result, task):
                self._local_write = None

        if self._local_write is None or self._local_write[0] is not result:
            self._local_write = result, asyncio.create_task(store_blobs())
            self._local_write[1].add_done_callback(forget_failure)
        return self._local_write[1]

    async def _compute_batch(self, seals: list[Seal]) -> list[None]:
        buffer = self._ledger.view.get_sealed_buffer()
        if buffer is not None and buffer.seal in seals and (self._computed is None or self._computed[0] != buffer):
            verification = asyncio.create_task(self._verify_buffer(buffer))
            try:
                await self._compute_version(buffer)
            finally:
                verification.cancel()
            self._step_ended.notify_all()
        return [None] * len(seals)

    async def _verify_buffer(self, buffer: SealedBuffer) -> None:
        """Check beside the step what its signature needs. `wait_for_step` repeats a check that has not passed."""
        if self._ledger.view.roster.requires_certificates:
            with contextlib.suppress(*RETRYABLE_ERRORS):
                await self._chain_verifier.verify_buffer(buffer)

    async def _commit_batch(self, seals: list[Seal]) -> list[None]:
        if (seal := self._ledger.view.seal) in seals:
            await self._steps.enqueue(seal)
            if self._computed is not None and self._computed[0] == self._ledger.view.get_sealed_buffer():
                await self._commit_result(*self._computed)
        return [None] * len(seals)

    async def _commit_result(self, buffer: SealedBuffer, result: StepResult) -> None:
        seal, blobs = buffer.seal, _list_blobs(result)
        manifest_hash = blobs[-1].name
        replication = asyncio.create_task(map_concurrently(self._blobs.store_on_majority, blobs, len(blobs)))
        try:
            certificate = await self._certify_step(seal, manifest_hash)
            await replication
        finally:
            await cancel_tasks([replication])
        if await self._ledger.commit_version(seal, manifest_hash, certificate):
            fields = {"version": seal.version, "hash": manifest_hash, "update_count": len(buffer.entries)}
            logger.info("committed", extra={**fields, "step_seconds": self._step_seconds, "seal_time": seal.time})

    async def _certify_step(self, seal: Seal, manifest_hash: str) -> StepCertificate | msgspec.UnsetType:
        view = self._ledger.view
        if not view.roster.requires_certificates:
            return msgspec.UNSET
        roster_hash, statement = view.roster_hash, StepStatement(view.control.epoch, seal.version, manifest_hash)
        signed = await self._certifier.certify(statement, quorum=Quorum.from_roster(view.roster))
        return StepCertificate(signed, roster_hash)

    async def _compute_version(self, buffer: SealedBuffer) -> None:
        """Set `_computed`, unless the seal had to be amended or has been replaced."""
        view = self._ledger.view
        is_current = buffer.seal.roster_hash == view.roster_hash
        roster = view.roster if is_current else decode_roster(await self._read_chain_blob(buffer.seal.roster_hash))
        if await self._readmit_found_payloads(buffer) or await self._correct_model_hash(buffer.seal):
            return
        update_ids = list_required_updates(buffer, roster)
        for attempt_index in range(_MAX_SHARDED_ATTEMPTS + _MAX_STEP_ATTEMPTS):
            is_sharded = attempt_index < _MAX_SHARDED_ATTEMPTS and self._sharded_step.is_preferred(buffer, update_ids)
            if missing_ids := await self._fetch_payloads(buffer.seal, update_ids, needs_local_copy=not is_sharded):
                await self._exclude_payloads(buffer.seal, missing_ids, len(update_ids))
                return
            if 0 < len(update_ids) < buffer.seal.buffer_size:  # The version then only rejects the other entries.
                await self._defer_updates(buffer.seal, update_ids, keeps_cut=True)
                return
            start_time = time.monotonic()
            if is_sharded:
                if (response := await self._run_sharded_step(buffer, update_ids)) is None:
                    return
            else:
                response = await self._step_process.run_step(buffer)
            self._step_seconds = time.monotonic() - start_time
            fields = {"version": buffer.seal.version, "seconds": self._step_seconds}
            logger.info("step ended", extra={**fields, "is_sharded": is_sharded})
            if response.result is not None:
                self.compare_result()
                self._computed = (buffer, response.result)
                if view.roster.requires_certificates:
                    self._start_local_write(response.result)
                return
            for kind, name in response.missing_blobs:
                if kind is BlobKind.UPDATE:
                    # A local read drops a corrupt payload from the index, and the next attempt fetches it.
                    await self._blobs.read_locally(kind, name)
                else:
                    await self._restore_input(buffer, kind, name)
        raise UnavailableError(f"the inputs of version {buffer.seal.version} cannot be kept on the local disk")

    async def _readmit_found_payloads(self, buffer: SealedBuffer) -> bool:
        """Return whether the seal marks a payload as destroyed that this replica can read. Any replica can write it."""
        update_ids = {entry.update_id for entry in buffer.entries}.intersection(buffer.seal.unavailable_ids)
        if update_ids and (found_ids := await self._repair.select_obtainable(update_ids)):
            fields = {"version": buffer.seal.version, "update_ids": sorted(found_ids)}
            logger.warning("payloads were found after the seal had marked them as destroyed", extra=fields)
            await self._ledger.amend_seal(buffer.seal, (), found_ids)
            return True
        return False

    async def _fetch_payloads(self, seal: Seal, update_ids: Sequence[str], needs_local_copy: bool) -> list[str]:
        remote_ids = self._blobs.directory.select_missing(BlobKind.UPDATE, update_ids)
        if not remote_ids or (not needs_local_copy and self._blobs.storage.select_readable(remote_ids) == remote_ids):
            return []
        self.is_fetching_payloads = True
        try:
            if needs_local_copy and self._blobs.storage.reachable_ids:
                missing_ids = await self._fetch_with_bypass(seal, update_ids)
            else:
                missing_ids = await self._repair.fetch_payloads(update_ids, needs_local_copy)
            if missing_ids and self._blobs.list_assembling_peers(missing_ids):
                return await self._fetch_through_peers(seal, missing_ids)
            return missing_ids
        finally:
            self.is_fetching_payloads = False

    async def _fetch_with_bypass(self, seal: Seal, update_ids: Sequence[str]) -> list[str]:
        fetches = [
            asyncio.create_task(self._repair.fetch_payloads(update_ids, needs_local_copy=True)),
            asyncio.create_task(self._bypass_failing_reads(seal, update_ids)),
        ]
        try:
            return await next(asyncio.as_completed(fetches))
        finally:
            await cancel_tasks(fetches)

    async def _bypass_failing_reads(self, seal: Seal, update_ids: Sequence[str]) -> list[str]:
        """Return only once every payload is local. Over a slow route, the own reads take minutes to fail."""

        def select_missing(names: Sequence[str]) -> set[str]:
            return self._blobs.directory.select_missing(BlobKind.UPDATE, names)

        async def fetch_update(update_id: str) -> None:
            if self._ledger.view.head.version < seal.version and select_missing([update_id]):
                await self._blobs.fetch_assembled_update(update_id)

        while True:
            await asyncio.sleep(ASSEMBLY_DELAY_SECONDS)
            if self._blobs.storage.has_failing_reads:
                await map_concurrently(fetch_update, reversed(update_ids))
                if not select_missing(update_ids):
                    return []

    async def _fetch_through_peers(self, seal: Seal, update_ids: list[str]) -> list[str]:
        """Return those that no peer could assemble. It loads the peers' links, so they first get time to commit."""
        if self._assembly_wait is None or self._assembly_wait[0] != seal.version:
            self._assembly_wait = seal.version, time.monotonic() + ASSEMBLY_DELAY_SECONDS
        due_time = self._assembly_wait[1]

        async def fetch_update(update_id: str) -> bool:
            if time.monotonic() < due_time or self._ledger.view.head.version >= seal.version:
                raise UnavailableError(f"version {seal.version} is left to the replicas that reach the storage nodes")
            return await self._blobs.fetch_assembled_update(update_id)

        results = await map_concurrently(fetch_update, update_ids)
        return [update_id for update_id, is_fetched in zip(update_ids, results, strict=True) if not is_fetched]

    async def _run_sharded_step(self, buffer: SealedBuffer, update_ids: Sequence[str]) -> StepResponse | None:
        """Return None if `buffer` no longer awaits its step."""

        def is_sealed() -> bool:
            return self._ledger.view.is_sealed and self._ledger.view.seal == buffer.seal

        try:
            return StepResponse(await self._sharded_step.run_step(buffer, update_ids, is_sealed))
        except UnavailableError as error:
            if not is_sealed():
                return None
            logger.warning("the step failed on the storage nodes", extra={"error": str(error)})
            return StepResponse()

    async def _restore_input(self, buffer: SealedBuffer, kind: BlobKind, name: str) -> None:
        try:
            data = await self._blobs.read_blob(kind, name)
        except BlobMissingError as read_error:
            if kind is not BlobKind.DELTA:
                raise
            try:
                data = await self._recompute_delta(buffer.parent_hash)
            except BlobDestroyedError as input_error:
                # Only `read_error` tells whether the delta itself is destroyed, or in an unreadable file.
                raise read_error from input_error
        # The step process reads neither packs nor the cache of deltas.
        if kind is not BlobKind.UPDATE:
            await self._blobs.store_locally(Blob(kind, name, memoryview(data)))

    async def _recompute_delta(self, manifest_hash: str) -> bytes:
        """Repeat the step of a committed version whose delta no reachable replica holds."""
        manifest = decode_object(await self._read_chain_blob(manifest_hash), Manifest)
        record = decode_object(await self._read_chain_blob(manifest.record_hash), VersionRecord)
        assert manifest.parent is not None and manifest.seal is not None
        buffer = SealedBuffer(manifest.parent, manifest.seal, tuple(list_entries(record)))
        for _ in range(_MAX_STEP_ATTEMPTS):
            response = await self._step_process.run_step(buffer)
            if response.result is not None and compute_hash(response.result.delta) == manifest.delta_hash:
                logger.warning("recomputed a lost delta", extra={"version": manifest.version})
                return response.result.delta
            for kind, name in response.missing_blobs:
                await self._restore_input(buffer, kind, name)
        raise UnavailableError(f"the lost delta of version {manifest.version} cannot be recomputed")

    async def _read_chain_blob(self, name: str) -> bytes:
        return await self._blobs.read_blob(BlobKind.CHAIN, name)

    async def _defer_updates(self, seal: Seal, update_ids: list[str], keeps_cut: bool) -> None:
        """A transaction takes only some. The next follows at once, unless another replica has amended `seal`."""
        while await self._ledger.defer_updates(seal, update_ids, seed := secrets.token_bytes(32), keeps_cut):
            seal = self._ledger.view.seal
            deferred_ids = set(seal.deferred_ids or ()).intersection(update_ids)
            logger.warning("deferred updates", extra={"version": seal.version, "update_ids": sorted(deferred_ids)})
            update_ids = [update_id for update_id in update_ids if update_id not in deferred_ids]
            if not (update_ids and keeps_cut and seal.seed == seed):
                return

    async def _exclude_payloads(self, seal: Seal, missing_ids: list[str], update_count: int) -> None:
        view, deferred_ids = self._ledger.view, self._repair.select_unreachable(missing_ids)
        is_full = update_count + len(seal.unavailable_ids) - len(deferred_ids) >= seal.buffer_size
        # An empty version makes every update staler, so it waits until the next buffer is full. With S = 0, no update
        # can arrive before the commit.
        is_next_full = len(view.pending.keys() - set(missing_ids)) >= seal.buffer_size
        if deferred_ids and (is_full or is_next_full or view.roster.parameters.max_staleness == 0):
            await self._defer_updates(seal, deferred_ids, is_full)
        elif destroyed_ids := self._repair.select_destroyed(missing_ids):
            if await self._ledger.amend_seal(seal, destroyed_ids):
                logger.error("payloads were destroyed", extra={"version": seal.version, "update_ids": destroyed_ids})
        else:
            raise UnavailableError(f"version {seal.version} waits for {len(missing_ids)} payloads")
