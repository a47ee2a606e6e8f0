"""The seal and commit procedures.

Invariant: a replica commits only a version that its own step process computed from the current seal, and only after
the manifest, record and delta are on a majority. A remote proposal can prompt that work but never supplies bytes.
"""

import logging
import secrets
import time
from collections import Counter
from collections.abc import Callable, Sequence

from volary.aggregation.registry import RULE_VERSION
from volary.aggregation.step import StepResult
from volary.aggregator.recomputation import list_entries
from volary.concurrency import Batcher, map_concurrently
from volary.protocol.admission import list_required_updates
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, Seal, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.messages import Proposal, ReplicaHealth, SealedBuffer
from volary.protocol.roster import decode_roster
from volary.store.blobs.directory import Blob
from volary.store.chain.index import ChainIndex
from volary.store.commit.pacing import Pacing
from volary.store.commit.rule_adoption import check_rule_adopted, runs_earlier_release
from volary.store.commit.step_process import StepProcess
from volary.store.ledger.transactions import Ledger
from volary.store.peers.replication import BlobDestroyedError, BlobMissingError, ReplicatedBlobs
from volary.store.submit.payload_repair import PayloadRepair

_MAX_STEP_ATTEMPTS = 5
"""An attempt can find corrupt blobs in each of the step's four rounds of reads."""

logger = logging.getLogger(__name__)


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
    ) -> None:
        self._ledger = ledger
        self._chain = chain
        self._blobs = blobs
        self._repair = repair
        self._pacing = pacing
        self._step_process = step_process
        self._list_health = list_health
        self._commits = Batcher(self._commit_batch, concurrency=1, max_batch_size=2**31)
        self._computed: tuple[SealedBuffer, StepResult] | None = None
        self.refused_proposals: Counter[str] = Counter()

    async def seal_buffer(self, must_reject_revoked: bool = False) -> SealedBuffer | None:
        """Return the buffer that awaits its step, sealing it first if it is full. None: it is not full.

        With `must_reject_revoked`, the updates of revoked trainers are sealed even if the buffer is not full.
        """
        self._ledger.view.check_writable()
        if (is_full := self._ledger.view.can_seal()) or must_reject_revoked:
            check_rule_adopted(self._ledger.view, self._list_health())
            write_seal = self._ledger.seal_buffer if is_full else self._ledger.seal_revoked_updates
            await write_seal(
                seed=secrets.token_bytes(32),
                delta_byte_budget=self._pacing.get_delta_byte_budget(),
                rule_version=RULE_VERSION,
                unix_time=time.time(),
            )
        return self._ledger.view.get_sealed_buffer()

    async def close(self) -> None:
        await self._commits.close()
        await self._step_process.close()

    async def commit_sealed_buffer(self, seal: Seal) -> None:
        """Compute and commit the version of `seal` if it is the current one. Cancelling the call stops no step."""
        await self._commits.enqueue(seal)

    async def _commit_batch(self, seals: list[Seal]) -> list[None]:
        buffer = self._ledger.view.get_sealed_buffer()
        if buffer is not None and buffer.seal in seals:
            await self._commit_buffer(buffer)
        return [None] * len(seals)

    async def _commit_buffer(self, buffer: SealedBuffer) -> None:
        seal, start_time = buffer.seal, time.monotonic()
        result = await self._compute_version(buffer)
        if result is None or self._ledger.view.head.version >= seal.version:
            return
        step_seconds = time.monotonic() - start_time
        parts = [(BlobKind.DELTA, result.delta), (BlobKind.CHAIN, result.record), (BlobKind.CHAIN, result.manifest)]
        blobs = [Blob(kind, compute_hash(data), memoryview(data)) for kind, data in parts]
        await map_concurrently(self._blobs.store_on_majority, blobs, len(blobs))
        has_old_replica = any(map(runs_earlier_release, self._list_health()))
        if await self._ledger.commit_version(seal, blobs[-1].name, has_old_replica):
            fields = {"version": seal.version, "hash": blobs[-1].name, "update_count": len(buffer.entries)}
            logger.info("committed", extra={**fields, "step_seconds": step_seconds, "seal_time": seal.time})

    async def _compute_version(self, buffer: SealedBuffer) -> StepResult | None:
        """Return None if the seal had to be amended."""
        if self._computed is not None and self._computed[0] == buffer:
            return self._computed[1]
        view = self._ledger.view
        is_current = buffer.seal.roster_hash == view.roster_hash
        roster = view.roster if is_current else decode_roster(await self._read_chain_blob(buffer.seal.roster_hash))
        update_ids = list_required_updates(buffer, roster)
        for _ in range(_MAX_STEP_ATTEMPTS):
            if missing_ids := await self._repair.fetch_payloads(update_ids):
                await self._exclude_payloads(buffer.seal, missing_ids, len(update_ids))
                return None
            start_time = time.monotonic()
            response = await self._step_process.run_step(buffer)
            logger.info("step ended", extra={"version": buffer.seal.version, "seconds": time.monotonic() - start_time})
            if response.result is not None:
                self._computed = (buffer, response.result)
                return response.result
            for kind, name in response.missing_blobs:
                if kind is BlobKind.UPDATE:
                    # A local read drops a corrupt payload from the index, and the next attempt fetches it.
                    await self._blobs.read_locally(kind, name)
                    continue
                try:
                    await self._restore_input(buffer, kind, name)
                except BlobDestroyedError:
                    if kind is not BlobKind.DELTA or not self._ledger.view.is_skipping_versions:
                        raise
                    # No rollback can replace a seal during a recovery, and a step without updates reads no delta.
                    if await self._ledger.discard_sealed_buffer(buffer.seal):
                        logger.error("discarded a buffer: its parent's delta is lost", extra={"delta": name})
                    return None
        raise UnavailableError(f"the inputs of version {buffer.seal.version} cannot be kept on the local disk")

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

    async def _exclude_payloads(self, seal: Seal, missing_ids: list[str], update_count: int) -> None:
        view, deferred_ids = self._ledger.view, self._repair.select_unreachable(missing_ids)
        is_full = update_count + len(seal.unavailable_ids) - len(deferred_ids) >= seal.buffer_size
        # An empty version makes every update staler, so it waits until the next buffer is full. With S = 0, no update
        # can arrive before the commit.
        is_next_full = len(view.pending.keys() - set(missing_ids)) >= seal.buffer_size
        if deferred_ids and (is_full or is_next_full or view.roster.parameters.max_staleness == 0):
            if await self._ledger.defer_updates(seal, deferred_ids, secrets.token_bytes(32), is_full):
                logger.warning("deferred updates", extra={"version": seal.version, "update_ids": deferred_ids})
        elif destroyed_ids := self._repair.select_destroyed(missing_ids):
            if await self._ledger.amend_seal(seal, destroyed_ids):
                logger.error("payloads were destroyed", extra={"version": seal.version, "update_ids": destroyed_ids})
        else:
            raise UnavailableError(f"version {seal.version} waits for {len(missing_ids)} payloads")

    async def check_proposal(self, aggregator: str, proposal: Proposal) -> None:
        """Return once the proposed version is committed; raise and record a proposal that differs from it."""
        seal = proposal.seal
        if seal.version > self._ledger.view.head.version:
            await self._ledger.refresh()
            await self.commit_sealed_buffer(seal)
        await self._chain.catch_up()
        manifests = self._chain.get_manifests(seal.version, seal.version) if 0 <= seal.version < 2**53 else []
        if manifests and compute_hash(manifests[0]) == proposal.manifest_hash:
            return
        if not manifests and self._ledger.view.seal == seal:
            raise UnavailableError(f"version {seal.version} is not committed yet")
        if not manifests or decode_object(manifests[0], Manifest).seal != seal:
            raise RefusalError(Reason.PROPOSAL_MISMATCH, f"the proposed seal is not the seal of version {seal.version}")
        self.refused_proposals[aggregator] += 1
        logger.error("refused a proposal", extra={"aggregator": aggregator, "version": seal.version})
        raise RefusalError(Reason.PROPOSAL_MISMATCH, f"the proposal differs from recomputed version {seal.version}")
