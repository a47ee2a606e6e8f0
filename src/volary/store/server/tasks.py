"""A replica's background tasks.

Invariant: a replica answers clients only after it has caught up, at start and after its etcd member was replaced.
"""

import asyncio
import contextlib
import functools
import logging
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn

from volary.concurrency import RETRYABLE_ERRORS, Notifier, run_periodically, run_until_error
from volary.identity.expiry import ExpiryMonitor
from volary.identity.genesis import read_genesis_directory, read_initial_roster
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import UnavailableError
from volary.store.blobs.directory import Blob
from volary.store.monitoring.contacts import EXCHANGE_INTERVAL
from volary.store.peers.calls import HEARTBEAT_INTERVAL
from volary.store.peers.latency import LeaderPlacement
from volary.store.peers.replication import BlobDestroyedError
from volary.store.recovery.installation import start_installed_epoch
from volary.store.server.bootstrap import save_founding_record
from volary.store.server.heap import TRIM_INTERVAL, trim_heap
from volary.store.server.replica import Replica

POLL_INTERVAL = 0.1
QUORUM_READ_INTERVAL = 0.25
"""The read proves contact with a quorum. The watch brings the changes."""
WATCH_RESTART_INTERVAL = 0.025
REPAIR_INTERVAL = 2.0
EVALUATION_INTERVAL = 1.0
RETENTION_INTERVAL = 3.0
SCRUB_INTERVAL = 1.0
"""Besides the scrubber's own pause."""
INVENTORY_INTERVAL = 1.0
PACK_INTERVAL = 30.0
ARCHIVE_INTERVAL = 1.0
EXPIRY_INTERVAL = 60.0
_STARTUP_CHAIN_CHECK_SECONDS = 1.0
"""The check of a longer chain continues while the replica serves, so that a restart does not delay commits."""

logger = logging.getLogger(__name__)


class ReplicaTasks:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._caught_up_rejoin_count = -1
        self._repaired = Notifier()

    async def run(self) -> NoReturn:
        """Run until cancelled. An unexpected error in any task ends the replica, which then restarts cleanly."""
        replica = self._replica
        await replica.step_process.start()
        loops: list[Awaitable[None]] = [
            run_periodically(self._follow_ledger, 0.0),
            run_periodically(self._check_resources, 0.25),
            run_periodically(replica.peers.send_heartbeats, HEARTBEAT_INTERVAL),
            run_periodically(self._when_ready(replica.contacts.fetch_contacts), EXCHANGE_INTERVAL),
            run_periodically(replica.activity.follow_chain, 0.5),
            run_periodically(self._discover_roster, 1.0),
            run_periodically(replica.omitted_replicas.check_epochs, 1.0),
            run_periodically(replica.ledger_copier.copy_if_due, POLL_INTERVAL, replica.ledger.changed),
            run_periodically(trim_heap, TRIM_INTERVAL),
            run_periodically(ExpiryMonitor(replica.config.credentials).log_expiry, EXPIRY_INTERVAL),
            run_periodically(self._when_ready(replica.publisher.publish_head), POLL_INTERVAL, replica.ledger.changed),
            run_periodically(self._when_ready(replica.scheduler.advance_chain), POLL_INTERVAL, replica.ledger.changed),
            run_periodically(self._when_ready(replica.repair.repair_pending_payloads), REPAIR_INTERVAL),
            run_periodically(self._when_ready(replica.ledger.repair_pins), REPAIR_INTERVAL),
            run_periodically(self._when_ready(replica.ledger.repair_rollbacks), REPAIR_INTERVAL),
            run_periodically(replica.sharded_step.prepare_driver, 1.0),
            run_periodically(self._when_ready(replica.update_submit_interval), 0.25),
            run_periodically(replica.storage.inventories.follow_roster, POLL_INTERVAL),
            run_periodically(self._when_ready(replica.slice_maintenance.repair_pending_updates), INVENTORY_INTERVAL),
            run_periodically(self._when_ready(replica.slice_maintenance.repair_retained_updates), RETENTION_INTERVAL),
            run_periodically(self._when_ready(self._count_scarce_updates), INVENTORY_INTERVAL),
            run_periodically(self._when_ready(replica.slice_maintenance.release_updates), RETENTION_INTERVAL),
            run_periodically(self._when_ready(replica.collector.collect_payloads), RETENTION_INTERVAL),
            run_periodically(self._when_ready(replica.evaluations.combine_reports), EVALUATION_INTERVAL),
            run_periodically(self._when_ready(replica.archive.apply_retention), RETENTION_INTERVAL),
            run_periodically(self._when_ready(self._repair_retained_payloads), INVENTORY_INTERVAL),
            run_periodically(self._when_ready(replica.chain_repair.repair_chain), INVENTORY_INTERVAL),
            run_periodically(
                self._when_ready(replica.inventory_checker.update_inventory), INVENTORY_INTERVAL, self._repaired
            ),
            run_periodically(self._retry_unreadable_blobs, REPAIR_INTERVAL),
            run_periodically(self._when_ready(self._repair_unreadable_descriptions), REPAIR_INTERVAL),
            run_periodically(self._when_ready(self._pack_chain_blobs), PACK_INTERVAL),
            run_periodically(replica.chain.load_requested_manifests, 1.0, replica.chain.manifests_requested),
            run_periodically(replica.segment_repair.list_files_if_due, ARCHIVE_INTERVAL),
            run_periodically(self._when_ready(replica.archiver.archive_versions), ARCHIVE_INTERVAL),
            run_periodically(self._when_ready(replica.segment_repair.repair_segments), ARCHIVE_INTERVAL),
            run_periodically(self._when_ready(replica.segment_repair.scrub_archive), SCRUB_INTERVAL),
            run_periodically(self._when_ready(replica.scrubber.scrub_retained_blobs), SCRUB_INTERVAL),
            run_periodically(self._when_ready(self._scrub_history), SCRUB_INTERVAL),
        ]
        if replica.supervisor is not None:
            placement = LeaderPlacement(replica.list_replica_health, replica.supervisor.transfer_leadership)
            loops += [
                replica.supervisor.run(),
                run_periodically(placement.resign_if_slow, POLL_INTERVAL),
                run_periodically(self._when_ready(self._watch_ledger), WATCH_RESTART_INTERVAL),
            ]
        await run_until_error(*loops)

    def _when_ready(self, action: Callable[[], Awaitable[None]]) -> Callable[[], Awaitable[None]]:
        @functools.wraps(action)
        async def run_when_ready() -> None:
            while not self._replica.publisher.is_ready:
                await asyncio.sleep(POLL_INTERVAL)
            await action()

        return run_when_ready

    async def _discover_roster(self) -> None:
        """A ready replica whose peer has another ledger may owe its quorum to a replica that was since revoked."""
        replica = self._replica
        if not replica.publisher.is_ready or (replica.supervisor and replica.supervisor.has_conflicting_peer):
            await replica.peers.discover_roster(replica.config.seed_urls, replica.verifier)
        elif (
            replica.supervisor
            and len(replica.membership.replicas) == 1
            and replica.ledger.view.control.epoch == replica.membership.roster.epoch_number
            and await replica.peers.has_serving_announcer()
        ):
            # It is its own majority, also if its disk was reverted to before the store grew. After a recovery of
            # release 0.7.0, or with a diverged roster, the announcers may instead hold an abandoned history.
            await replica.peers.discover_roster((), replica.verifier, requires_descendant=True)

    async def _follow_ledger(self) -> None:
        replica = self._replica
        interval = QUORUM_READ_INTERVAL if replica.ledger.is_watching else POLL_INTERVAL
        await asyncio.sleep(max(0.0, interval - (time.monotonic() - replica.ledger.refresh_time)))
        rejoin_count = replica.supervisor.rejoin_count if replica.supervisor else 0
        try:
            if rejoin_count != self._caught_up_rejoin_count:
                replica.publisher.is_caught_up = False
                try:
                    await self._catch_up()
                except BlobDestroyedError as error:
                    raise UnavailableError(f"{error}; the store needs `volary store restore`") from error
                self._caught_up_rejoin_count = rejoin_count
                replica.publisher.is_caught_up = True
                logger.info("serving", extra={"version": replica.ledger.view.head.version})
            start_time = time.monotonic()
            await replica.ledger.refresh(barrier=False)
            replica.read_timer.record_read(start_time)
            replica.lost_rosters.apply_revocations()
        except RETRYABLE_ERRORS:
            await asyncio.sleep(POLL_INTERVAL)
            raise

    async def _watch_ledger(self) -> None:
        assert self._replica.supervisor is not None
        await self._replica.ledger.watch_changes(self._replica.supervisor.metadata)

    async def _catch_up(self) -> None:
        replica = self._replica
        roster_data = encode_object(read_initial_roster(replica.config.genesis_directory))
        record_data = encode_object(VersionRecord())
        manifest_data = encode_object(Manifest(0, None, compute_hash(replica.genesis_data), compute_hash(record_data)))
        for data in (replica.genesis_data, roster_data, record_data, manifest_data):
            if await replica.blobs.read_locally(BlobKind.CHAIN, compute_hash(data)) is None:
                await replica.blobs.store_locally(Blob(BlobKind.CHAIN, compute_hash(data), memoryview(data)))
        await replica.ledger.reload()
        if replica.membership.roster.epoch:
            await start_installed_epoch(replica.config.data_directory, replica.ledger)
        elif not replica.ledger.view.is_initialized:
            await replica.ledger.create_chain(compute_hash(manifest_data), compute_hash(roster_data))
        if replica.supervisor is not None:  # `volary store init` of release 0.6.0 saved no record.
            await asyncio.to_thread(save_founding_record, replica.config)
        await replica.chain.catch_up()
        replica.snapshots.load_snapshots()
        if 0 not in await replica.snapshots.list_intact_versions():
            bundle = await asyncio.to_thread(read_genesis_directory, replica.config.genesis_directory)
            await replica.snapshots.store_model(0, bundle.model)
        await replica.repair.fetch_pending_payloads()
        # Blobs that no reachable replica holds must not keep this replica from forming a majority.
        with contextlib.suppress(*RETRYABLE_ERRORS):
            async with asyncio.timeout(_STARTUP_CHAIN_CHECK_SECONDS):
                await replica.chain_repair.repair_chain()
        for repair in (replica.archive.repair_deltas, replica.inventory_checker.update_inventory):
            with contextlib.suppress(*RETRYABLE_ERRORS):
                await repair()
        await replica.ledger.refresh()
        replica.lost_rosters.apply_revocations()
        await replica.publisher.publish_head()

    async def _check_resources(self) -> None:
        replica = self._replica
        replica.publisher.wake_polls()
        if replica.publisher.is_ready:
            replica.repair.record_readiness()
            replica.committer.compare_result()
        replica.uploads.discard_expired()
        replica.free_disk_bytes = replica.blobs.directory.get_free_bytes()
        replica.ballast.allocate_space(replica.free_disk_bytes - replica.config.min_free_disk_bytes)

    async def _repair_retained_payloads(self) -> None:
        if not self._replica.is_disk_full:
            await self._replica.retained_payloads.repair_payloads()
        if not self._replica.inventory_checker.is_complete:
            self._repaired.notify_all()

    async def _count_scarce_updates(self) -> None:
        replica = self._replica
        if replica.membership.storage_nodes:
            missing_ids = replica.retained_payloads.absent_ids | replica.outcomes.missing_since.keys()
            local_ids = await replica.blobs.list_local_names(BlobKind.UPDATE)
            await replica.slice_maintenance.count_scarce_updates(missing_ids, local_ids)

    async def _retry_unreadable_blobs(self) -> None:
        """Also runs before the replica has caught up, which may need these blobs."""
        replica = self._replica
        await asyncio.to_thread(replica.blobs.directory.retry_unreadable_blobs)
        if replica.publisher.is_ready and replica.inventory_checker.is_complete:
            replica.blobs.directory.payloads.abandon_incomplete_scans(replica.ledger.view.pending)

    async def _repair_unreadable_descriptions(self) -> None:
        replica = self._replica
        if replica.inventory_checker.is_complete:
            replica.snapshots.delete_expired_descriptions(replica.archive.get_plan())
        await replica.snapshots.retry_unreadable_descriptions()

    async def _pack_chain_blobs(self) -> None:
        await asyncio.to_thread(self._replica.blobs.directory.pack_chain_blobs)

    async def _scrub_history(self) -> None:
        await self._replica.scrubber.scrub_history(self._replica.ledger.view.head.version)
