"""Assembles a replica from its parts, and runs its background tasks.

Invariant: a replica answers clients only after it has caught up, at start and after its etcd member was replaced.
"""

import asyncio
import contextlib
import functools
import logging
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn

from volary.aggregation.step import RULE_NAMES
from volary.codec.layout import Layout
from volary.concurrency import RETRYABLE_ERRORS, cancel_tasks, run_periodically
from volary.identity.genesis import read_genesis_directory, read_initial_roster
from volary.identity.roster import validate_roster_change
from volary.identity.signatures import Signer, Verifier
from volary.identity.tls import create_client_context
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import InputError, Reason, RefusalError, UnavailableError
from volary.protocol.messages import ReplicaHealth, Status
from volary.protocol.roster import Role, Roster, Signed, decode_roster
from volary.store.archive import Archive
from volary.store.blobs import Blob, BlobDirectory
from volary.store.chain_index import ChainIndex
from volary.store.collection import PayloadCollector
from volary.store.committer import Committer
from volary.store.config import StoreConfig
from volary.store.ledger import Ledger
from volary.store.membership import Membership
from volary.store.metadata.sqlite import SqliteMetadataStore
from volary.store.outcomes import Outcomes, WitnessChecker
from volary.store.pacing import Pacing
from volary.store.payload_repair import PayloadRepair
from volary.store.peers import HEARTBEAT_INTERVAL, Peers
from volary.store.publisher import Publisher
from volary.store.replication import ReplicatedBlobs
from volary.store.scrubbing import repair_rosters, scrub_blobs
from volary.store.snapshots import Snapshots
from volary.store.status import describe_status
from volary.store.step_process import StepProcess
from volary.store.submission import Submissions
from volary.store.supervisor import EtcdSupervisor
from volary.store.turns import Turns
from volary.store.uploads import RateLimiter, Uploads

SQLITE_FILE_NAME = "metadata.sqlite"
POLL_INTERVAL = 0.1
REPAIR_INTERVAL = 2.0
RETENTION_INTERVAL = 3.0
SCRUB_INTERVAL = 600.0

logger = logging.getLogger(__name__)


class Replica:
    def __init__(self, config: StoreConfig) -> None:
        self.config = config
        self.signer = Signer(config.credentials)
        self.member_id = self.signer.identity.member_id
        self._verifier = Verifier(config.credentials.authority_certificate)
        genesis = read_genesis_directory(config.genesis_directory).genesis
        self._genesis_data = encode_object(genesis)
        self._create_storage()
        self._create_services(Layout(genesis.tensor_shapes))
        self._caught_up_rejoin_count = -1
        self.free_disk_bytes = self.blobs.directory.get_free_bytes()

    def _create_storage(self) -> None:
        config, root = self.config, self.config.data_directory
        self.membership = Membership(root / "roster", read_initial_roster(config.genesis_directory))
        if config.etcd is None and list(self.membership.replicas) != [self.member_id]:
            raise InputError(f"without an [etcd] table, the roster's only replica must be {self.member_id}")
        directory = BlobDirectory(root / "blobs")
        self.peers = Peers(self.member_id, self.membership, create_client_context(config.credentials))
        self.blobs = ReplicatedBlobs(self.member_id, directory, self.membership, self.peers)
        self.supervisor: EtcdSupervisor | None = None
        if config.etcd is not None:
            self.supervisor = EtcdSupervisor(
                config, self.member_id, lambda: self.membership.replicas, self.peers.call_supervisor
            )
        self._metadata = self.supervisor.metadata if self.supervisor else SqliteMetadataStore(root / SQLITE_FILE_NAME)
        self.ledger = Ledger(self._metadata, self._load_roster)
        genesis_hash = compute_hash(self._genesis_data)
        self.chain = ChainIndex(root / "index.sqlite", genesis_hash, self.ledger, self.blobs, self.peers)

    def _create_services(self, layout: Layout) -> None:
        config, ledger, chain, blobs = self.config, self.ledger, self.chain, self.blobs
        self.outcomes = Outcomes(ledger, chain)
        self.witnesses = WitnessChecker(ledger, chain, self.outcomes, self._verifier)
        self.submissions = Submissions(layout, ledger, self.outcomes, blobs)
        self.uploads = Uploads()
        self.rate_limiter = RateLimiter()
        self.pacing = Pacing(ledger)
        self.publisher = Publisher(self.signer, ledger, chain, self.pacing)
        self.snapshots = Snapshots(config.data_directory / "snapshots", layout, chain, blobs, self.peers)
        self.archive = Archive(config.retention, ledger, chain, blobs, self.snapshots)
        self._repair = PayloadRepair(ledger, self.outcomes, blobs)
        self._collector = PayloadCollector(config.retention.update_versions, ledger, chain, self.outcomes, blobs)
        self._step_process = StepProcess(blobs.directory, config.step_thread_count)
        self.committer = Committer(ledger, chain, blobs, self._repair, self.pacing, self._step_process)
        self._turns = Turns(ledger, self.committer, self.list_replica_health)

    async def close(self) -> None:
        for part in (self.submissions, self.committer, self.chain, self.ledger, self.blobs, self.peers, self._metadata):
            await part.close()

    async def run(self) -> NoReturn:
        """Run until cancelled. An unexpected error in any task ends the replica, which then restarts cleanly."""
        await self._step_process.start()
        loops: list[Awaitable[None]] = [
            run_periodically(self._follow_ledger, 0.0),
            run_periodically(self._check_resources, 0.25),
            run_periodically(self.peers.send_heartbeats, HEARTBEAT_INTERVAL),
            run_periodically(self._discover_roster, 1.0),
            run_periodically(self._when_ready(self.publisher.publish_head), POLL_INTERVAL, self.ledger.changed),
            run_periodically(self._when_ready(self._turns.take_turn), POLL_INTERVAL, self.ledger.changed),
            run_periodically(self._when_ready(self._repair.repair_pending_payloads), REPAIR_INTERVAL),
            run_periodically(self._when_ready(self._collector.collect_payloads), RETENTION_INTERVAL),
            run_periodically(self._when_ready(self.archive.apply_retention), RETENTION_INTERVAL),
            run_periodically(self._when_ready(self._scrub_blobs), SCRUB_INTERVAL),
            *([self.supervisor.run()] if self.supervisor else []),
        ]
        tasks = list(map(asyncio.ensure_future, loops))
        try:
            await asyncio.gather(*tasks)
        finally:
            await cancel_tasks(tasks)
        raise AssertionError("a background task returned")

    def _when_ready(self, action: Callable[[], Awaitable[None]]) -> Callable[[], Awaitable[None]]:
        @functools.wraps(action)
        async def run_when_ready() -> None:
            while not self.publisher.is_ready:
                await asyncio.sleep(POLL_INTERVAL)
            await action()

        return run_when_ready

    async def _load_roster(self, roster_hash: str) -> Roster:
        data = await self.blobs.read_blob(BlobKind.CHAIN, roster_hash)
        self.membership.adopt_roster(data)
        return decode_roster(data)

    async def _discover_roster(self) -> None:
        if not self.publisher.is_ready:
            await self.peers.discover_roster(self.config.seed_urls, self._verifier)

    async def _follow_ledger(self) -> None:
        await asyncio.sleep(max(0.0, POLL_INTERVAL - (time.monotonic() - self.ledger.refresh_time)))
        rejoin_count = self.supervisor.rejoin_count if self.supervisor else 0
        try:
            if rejoin_count != self._caught_up_rejoin_count:
                self.publisher.is_caught_up = False
                await self._catch_up()
                self._caught_up_rejoin_count = rejoin_count
                self.publisher.is_caught_up = True
                logger.info("ready", extra={"version": self.ledger.view.head.version})
            await self.ledger.refresh(barrier=False)
        except RETRYABLE_ERRORS:
            await asyncio.sleep(POLL_INTERVAL)
            raise

    async def _catch_up(self) -> None:
        roster_data = encode_object(read_initial_roster(self.config.genesis_directory))
        record_data = encode_object(VersionRecord())
        manifest_data = encode_object(Manifest(0, None, compute_hash(self._genesis_data), compute_hash(record_data)))
        for data in (self._genesis_data, roster_data, record_data, manifest_data):
            if await self.blobs.read_locally(BlobKind.CHAIN, compute_hash(data)) is None:
                await self.blobs.store_locally(Blob(BlobKind.CHAIN, compute_hash(data), memoryview(data)))
        if not (await self.ledger.reload()).is_initialized:
            await self.ledger.create_chain(compute_hash(manifest_data), compute_hash(roster_data))
        await self.chain.catch_up()
        self.snapshots.load_snapshots()
        if 0 not in self.snapshots.by_version:
            bundle = await asyncio.to_thread(read_genesis_directory, self.config.genesis_directory)
            await self.snapshots.store_model(0, bundle.model)
        await self._repair.fetch_payloads(list(self.ledger.view.pending))
        # Blobs that no reachable replica holds must not keep this replica from forming a majority.
        with contextlib.suppress(UnavailableError):
            await repair_rosters(self.blobs, self.ledger.view.roster_hash)
        with contextlib.suppress(UnavailableError):
            await self.archive.repair_deltas()
        await self.ledger.refresh()
        await self.publisher.publish_head()

    async def _check_resources(self) -> None:
        self.publisher.wake_polls()
        self.uploads.discard_expired()
        self.free_disk_bytes = self.blobs.directory.get_free_bytes()

    async def _scrub_blobs(self) -> None:
        await scrub_blobs(self.chain, self.blobs, self.ledger.view.head.version, self.ledger.view.roster_hash)

    @property
    def is_disk_full(self) -> bool:
        return self.free_disk_bytes < self.config.min_free_disk_bytes

    async def change_roster(self, signed: Signed) -> None:
        data = encode_object(signed)
        roster_hash = compute_hash(data)
        view = await self.ledger.refresh()
        while view.roster_hash != roster_hash:
            view.check_writable()
            parent_hash = view.roster_hash
            roster = validate_roster_change(view.roster, parent_hash, signed, self._verifier)
            if roster.parameters.rule not in RULE_NAMES:
                raise RefusalError(Reason.ROSTER_INVALID, f"rule {roster.parameters.rule!r} is not in {RULE_NAMES}")
            if self.supervisor is None and list(roster.select_members(Role.REPLICA)) != [self.member_id]:
                raise RefusalError(Reason.ROSTER_INVALID, "an embedded store has exactly one replica")
            await self.blobs.store_on_majority(Blob(BlobKind.CHAIN, roster_hash, memoryview(data)))
            if await self.ledger.replace_roster(parent_hash, roster_hash):
                logger.info("roster changed", extra={"number": roster.number, "hash": roster_hash})
                return
            view = self.ledger.view

    def get_health(self) -> ReplicaHealth:
        state = "starting" if not self.publisher.is_ready else "disk_full" if self.is_disk_full else "ready"
        member, publication = self.membership.replicas.get(self.member_id), self.publisher.publication
        return ReplicaHealth(
            member_id=self.member_id,
            url=(member and member.url) or "",
            state=state,
            head_version=publication.head.version if publication else None,
            is_metadata_leader=self.supervisor.is_leader if self.supervisor else True,
            free_disk_bytes=self.free_disk_bytes,
        )

    def list_replica_health(self) -> list[ReplicaHealth]:
        """This replica comes first."""
        return [self.get_health(), *map(self.peers.get_health, self.peers.list_peers())]

    async def get_status(self) -> Status:
        return describe_status(self)
