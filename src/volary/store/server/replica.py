"""Assembles a replica from its parts. `volary.store.server.tasks` runs them."""

import contextlib
import time

from volary.aggregation.registry import RULE_VERSION
from volary.codec.layout import Layout
from volary.identity.genesis import read_genesis_directory, read_initial_roster
from volary.identity.pem import load_certificate
from volary.identity.roster_descent import verify_ancestor
from volary.identity.signatures import Signer, Verifier
from volary.identity.tls import create_client_context
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Snapshot
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import InputError, UnavailableError
from volary.protocol.messages import ReplicaHealth
from volary.protocol.roster import Role, Roster, decode_roster
from volary.store.blobs.directory import Blob, BlobDirectory
from volary.store.chain.index import ChainIndex
from volary.store.chain.outcomes import Outcomes
from volary.store.chain.verifications import Verifications
from volary.store.commit.committer import Committer
from volary.store.commit.fresh_heads import FreshHeads
from volary.store.commit.pacing import Pacing
from volary.store.commit.publisher import Publisher
from volary.store.commit.roster_changes import RosterChanges
from volary.store.commit.scheduler import CommitScheduler, rank_replicas
from volary.store.commit.sharded_step import ShardedStep
from volary.store.commit.step_driver import DriverLauncher
from volary.store.commit.step_process import StepProcess
from volary.store.config import StoreConfig
from volary.store.ledger.admin_verifier import AdminVerifier
from volary.store.ledger.evaluation_verifier import EvaluationVerifier
from volary.store.ledger.membership import ROSTER_NAME, Membership
from volary.store.ledger.roster_verifier import MissingRosterError, RosterVerifier
from volary.store.ledger.transactions import Ledger
from volary.store.metadata.sqlite import SQLITE_FILE_NAME, SqliteMetadataStore
from volary.store.monitoring.activity import ActivityTracker
from volary.store.monitoring.contacts import Contacts
from volary.store.monitoring.evaluation import Evaluations
from volary.store.monitoring.status import StatusReporter
from volary.store.peers.calls import Peers
from volary.store.peers.latency import ReadTimer, select_slow_replicas
from volary.store.peers.replication import BlobDestroyedError, ReplicatedBlobs
from volary.store.quorum.certifier import Certifier
from volary.store.quorum.chain_verifier import ChainVerifier
from volary.store.quorum.confirmation import Confirmations
from volary.store.quorum.model_hashes import ModelHashes
from volary.store.quorum.rollback_verifier import RollbackVerifier
from volary.store.recovery.halt import WitnessChecker
from volary.store.recovery.ledger_copy import LedgerCopier
from volary.store.recovery.lost_revocations import LostRosterReceiver
from volary.store.recovery.omitted_replicas import OmittedReplicas
from volary.store.retention.archive import Archive
from volary.store.retention.archiving import Archiver
from volary.store.retention.chain_repair import ChainRepair
from volary.store.retention.collection import PayloadCollector
from volary.store.retention.expiry import ExpiryBoundary
from volary.store.retention.inventory import InventoryChecker
from volary.store.retention.payloads import RetainedPayloads
from volary.store.retention.scrubbing import Scrubber
from volary.store.retention.slices import SliceMaintenance
from volary.store.retention.snapshots import Snapshots
from volary.store.retention.thinning import delete_redundant_snapshots
from volary.store.segments.directory import ArchiveDirectory, link_archive_directory
from volary.store.segments.files import ARCHIVE_DIRECTORY_NAME
from volary.store.segments.repair import SegmentRepair
from volary.store.segments.store import SegmentStore
from volary.store.server.ballast import Ballast
from volary.store.shards.nodes import StorageNodes
from volary.store.submit.payload_repair import PayloadRepair
from volary.store.submit.signatures import UpdateSignatures
from volary.store.submit.submission import Submissions
from volary.store.submit.uploads import Uploads
from volary.store.supervisor import EtcdSupervisor

_REPAIR_TURN_SECONDS = 10


class Replica:
    def __init__(self, config: StoreConfig) -> None:
        self.config = config
        chain_id = read_initial_roster(config.genesis_directory).chain_id
        self.signer = Signer(config.credentials, chain_id)
        self.member_id = self.signer.identity.member_id
        self.verifier = Verifier(config.credentials.authority_certificate, chain_id)
        genesis = read_genesis_directory(config.genesis_directory).genesis
        self.genesis_data = encode_object(genesis)
        self.ballast = Ballast(config.data_directory / "ballast")
        layout = Layout(genesis.tensor_shapes)
        self._create_storage(layout)
        self._create_services(layout)
        self._create_monitoring()
        self.free_disk_bytes = self.blobs.directory.get_free_bytes()

    def _create_storage(self, layout: Layout) -> None:
        config, root = self.config, self.config.data_directory
        initial_roster = read_initial_roster(config.genesis_directory)
        self.membership = Membership(root / ROSTER_NAME, initial_roster, self.verifier)
        self._ledger_roster_data = self.membership.data
        if config.etcd is None and list(self.membership.replicas) != [self.member_id]:
            raise InputError(f"without an [etcd] table, the roster's only replica must be {self.member_id}")
        link_archive_directory(root, config.archive_directory)
        directory = BlobDirectory(root / "blobs", config.min_free_disk_bytes)
        if not directory.has_space_for(0):
            with contextlib.suppress(UnavailableError):
                delete_redundant_snapshots(root / "snapshots", directory, config.retention)
        self.supervisor: EtcdSupervisor | None = None
        if config.etcd is not None:
            self.supervisor = EtcdSupervisor(
                config,
                self.member_id,
                lambda: self.membership.replicas,
                lambda member_id, body: self.peers.call_supervisor(member_id, body),
                announced_ids=self.membership.announced_urls.keys(),
                epoch=self.membership.roster.epoch_number,
            )
        # After the supervisor: if it refuses the configuration, no HTTP session is left open.
        context = create_client_context(config.credentials)
        self.peers: Peers = Peers(self.member_id, self.membership, context, self.signer.chain_id)
        storage_context, retained_count = create_client_context(config.credentials), config.retention.update_versions
        self.storage = StorageNodes(layout, self.membership, storage_context, self.verifier, retained_count)
        self.blobs = ReplicatedBlobs(
            self.member_id,
            directory,
            self.membership,
            self.peers,
            lambda blob: self.update_signatures.verify_blob(blob),
            self.storage,
        )
        self._metadata = self.supervisor.metadata if self.supervisor else SqliteMetadataStore(root / SQLITE_FILE_NAME)
        self.evaluation_verifier = EvaluationVerifier(
            root / "verified_evaluation",
            self.membership.roster.epoch_number,
            self.verifier,
            self._read_committed_roster,
        )
        roster_verifier = RosterVerifier(root / "verified_roster", self.verifier, self._read_roster)
        epoch = self.membership.roster.epoch_number
        admin_verifier = AdminVerifier(
            root / "verified_changes", epoch, self.verifier, self._read_committed_roster, self._has_committed_rollback
        )
        self.ledger = Ledger(
            self._metadata, self._load_roster, self.evaluation_verifier, roster_verifier, admin_verifier
        )
        self.ledger_copier = LedgerCopier(root, self.ledger)
        genesis_hash = compute_hash(self.genesis_data)
        owner = f"{self.member_id}.{compute_hash(encode_object(initial_roster))[:16]}"
        archive = ArchiveDirectory(root / ARCHIVE_DIRECTORY_NAME, config.min_free_disk_bytes, owner)
        self.segments = SegmentStore(root, archive, self.membership, self.peers, self.verifier)
        self.segment_repair = SegmentRepair(self.segments, lambda name: directory.read_blob(BlobKind.CHAIN, name))
        self.chain = ChainIndex(root / "index.sqlite", genesis_hash, self.ledger, self.blobs, self.peers, self.segments)

    def _create_services(self, layout: Layout) -> None:
        config, ledger, chain, blobs = self.config, self.ledger, self.chain, self.blobs
        self.outcomes = Outcomes(ledger, chain)
        initial_roster = decode_object(read_initial_roster(config.genesis_directory).body, Roster)
        self.chain_verifier = ChainVerifier(
            config.data_directory / "verified_head",
            initial_roster,
            self.verifier,
            ledger,
            chain,
            self._read_committed_roster,
        )
        self.update_signatures: UpdateSignatures = UpdateSignatures(self.verifier, chain, self._requires_certificates)
        self.certifier = Certifier(
            self.signer,
            self.verifier,
            self.membership,
            self.peers,
            lambda bodies: self.confirmations.answer_statements(bodies),
        )
        self.witnesses = WitnessChecker(ledger, chain, self.outcomes, self.verifier, self.signer.certificate)
        self.lost_rosters = LostRosterReceiver(ledger, blobs, self.membership, self.verifier)
        self.submissions = Submissions(layout, ledger, self.outcomes, blobs)
        self.uploads = Uploads()
        self.read_timer = ReadTimer()
        self.verifications = Verifications(config.retention.update_versions, ledger, chain, self.verifier)
        self.roster_changes = RosterChanges(
            ledger,
            blobs,
            self.verifier,
            None if self.supervisor else self.member_id,
            self.list_replica_health,
            self.supervisor,
        )
        self.pacing = Pacing(ledger)
        self.publisher = Publisher(self.signer, ledger, chain, self.pacing, self.certifier.start_certification)
        self.fresh_heads = FreshHeads(self.publisher, self.certifier)
        self.snapshots = Snapshots(
            config.data_directory / "snapshots", layout, chain, blobs, self.peers, self._is_snapshot_refuted
        )
        expiry = ExpiryBoundary(config.data_directory / "expiry", self.peers)
        self.archive = Archive(config.retention, ledger, chain, blobs, self.snapshots, expiry, self.peers)
        self.evaluations = Evaluations(
            ledger,
            self.evaluation_verifier,
            self.verifier,
            self.certifier,
            self.archive,
            self.peers,
            self.list_replica_health,
        )
        self.repair = PayloadRepair(ledger, self.outcomes, blobs)
        self.chain_repair = ChainRepair(ledger, chain, blobs)
        self.collector = PayloadCollector(
            config.retention.update_versions, ledger, chain, self.outcomes, blobs, self._is_store_full
        )
        self.retained_payloads = RetainedPayloads(
            config.retention.update_versions, chain, blobs, lambda: self.collector.last_evicted_version
        )
        self.scrubber = Scrubber(chain, blobs, self.chain_repair)
        self.inventory_checker = InventoryChecker(
            self.archive, self.chain_repair, self.retained_payloads, self.repair, self.scrubber, self.segment_repair
        )
        self.archiver = Archiver(
            ledger=ledger,
            chain=chain,
            blobs=blobs,
            repair=self.segment_repair,
            certify=self.certifier.certify,
            verify_head=self.chain_verifier.verify_head,
            get_verified_hash=self.chain_verifier.get_verified_hash,
            list_retained_ranges=self.archive.list_required_ranges,
            update_version_count=config.retention.update_versions,
        )
        self.slice_maintenance = SliceMaintenance(
            config.retention.update_versions, ledger, chain, self.storage, self._is_slice_repairer
        )
        self.step_process = StepProcess(blobs.directory, config.step_thread_count)
        launcher = DriverLauncher(
            blobs.directory.root, config.step_thread_count, self.signer.chain_id, config.credentials
        )
        self.sharded_step = ShardedStep(blobs, ledger, self.membership, launcher.start_driver)
        rollback_verifier = RollbackVerifier(
            ledger, self.archive, self.certifier, lambda snapshot: self.confirmations.describe_model(snapshot)
        )
        self.committer = Committer(
            ledger,
            chain,
            blobs,
            self.repair,
            self.pacing,
            self.step_process,
            self.list_replica_health,
            self.chain_verifier,
            self.certifier,
            self.sharded_step,
            rollback_verifier.correct_model_hash,
        )
        self.confirmations: Confirmations = Confirmations(
            signer=self.signer,
            genesis_hash=compute_hash(self.genesis_data),
            ledger=ledger,
            chain=chain,
            outcomes=self.outcomes,
            outcome_trees=self.publisher.outcome_trees,
            is_stored=self._is_update_stored,
            chain_verifier=self.chain_verifier,
            model_hashes=ModelHashes(self.snapshots, self.archive),
            find_catalog=self.archiver.find_catalog,
            wait_for_step=self.committer.wait_for_step,
            check_evaluation=self.evaluations.check_statement,
        )
        self.scheduler = CommitScheduler(ledger, self.committer, self.list_replica_health)

    def _create_monitoring(self) -> None:
        self.omitted_replicas = OmittedReplicas(
            membership=self.membership,
            peers=self.peers,
            blobs=self.blobs,
            publisher=self.publisher,
            certifier=self.certifier,
            verifier=self.verifier,
        )
        self.contacts = Contacts(self.peers, self.membership)
        self.contacts.record_certificate(self.member_id, load_certificate(self.config.credentials.certificate))
        self.activity = ActivityTracker(self.membership, self.ledger, self.publisher.commit_times, self.contacts)
        authority = load_certificate(self.config.credentials.authority_certificate)
        self.status_reporter = StatusReporter(
            member_id=self.member_id,
            authority_expiry_time=authority.not_valid_after_utc.timestamp(),
            membership=self.membership,
            ledger=self.ledger,
            contacts=self.contacts,
            activity=self.activity,
            outcomes=self.outcomes,
            archive=self.archive,
            verifications=self.verifications,
            pacing=self.pacing,
            publisher=self.publisher,
            supervisor=self.supervisor,
            list_replica_health=self.list_replica_health,
            get_storage_status=self.slice_maintenance.get_status,
        )

    async def close(self) -> None:
        await self.ledger_copier.copy_ledger()
        await self.scheduler.close()
        services = self.submissions, self.committer, self.evaluations, self.certifier, self.confirmations.model_hashes
        transports = self.storage, self.peers, self._metadata
        for part in (self.fresh_heads, *services, self.segments, self.chain, self.ledger, self.blobs, *transports):
            await part.close()
        self.blobs.directory.packs.close()

    def _is_update_stored(self, update_id: str) -> bool:
        return bool(self.blobs.directory.payloads.find_location(update_id)) or self.storage.holdings.is_durable(
            update_id
        )

    def _is_slice_repairer(self) -> bool:
        """Replicas take turns by time, so that one that does nothing cannot stop repair."""
        ranking = rank_replicas(self.list_replica_health(), int(time.time() // _REPAIR_TURN_SECONDS))
        return ranking[:1] in ([], [self.member_id])

    def _requires_certificates(self) -> bool:
        """Any replica can put an older roster into the ledger, so the verified head counts too."""
        return bool(self.membership.roster.requires_certificates) or self.chain_verifier.head.requires_certificates

    async def _is_snapshot_refuted(self, snapshot: Snapshot) -> bool:
        return await self.certifier.is_refuted(self.confirmations.describe_model(snapshot))

    async def _read_roster(self, roster_hash: str) -> bytes:
        if roster_hash == self.membership.hash:
            return self.membership.data
        try:
            return await self.blobs.read_blob(BlobKind.CHAIN, roster_hash)
        except BlobDestroyedError as error:
            raise MissingRosterError(f"no replica holds roster {roster_hash}") from error

    def _has_committed_rollback(self, version: int, restored_version: int) -> bool | None:
        return self.chain_verifier.has_rollback(version, restored_version)

    async def _read_committed_roster(self, roster_hash: str) -> Roster:
        """Raise IntegrityError unless it is the ledger's roster or an earlier one."""
        return await verify_ancestor(roster_hash, self._ledger_roster_data, self._read_roster)

    async def _load_roster(self, roster_hash: str) -> Roster:
        try:
            data = await self.blobs.read_blob(BlobKind.CHAIN, roster_hash)
        except BlobDestroyedError:
            if roster_hash != self.membership.hash:
                raise
            await self.blobs.store_locally(Blob(BlobKind.CHAIN, roster_hash, memoryview(data := self.membership.data)))
        self._ledger_roster_data = data
        self.membership.adopt_roster(data)
        return decode_roster(data)

    @property
    def is_disk_full(self) -> bool:
        return self.free_disk_bytes < self.config.min_free_disk_bytes or self.archive.lacks_space_for_rollback

    def _count_writable_peers(self) -> int:
        return sum(self.peers.get_health(peer).state != "disk_full" for peer in self.peers.list_reachable_peers())

    def _is_store_full(self) -> bool:
        return self._count_writable_peers() < self.membership.majority_size

    def has_writable_majority(self) -> bool:
        return self._count_writable_peers() + (not self.is_disk_full) >= self.membership.majority_size

    def is_slow(self) -> bool:
        return self.member_id in select_slow_replicas(self.list_replica_health())

    def _get_state(self) -> str:
        if not self.publisher.is_caught_up:
            return "starting"
        # Behind a one-way firewall etcd still works, but no blob can be stored, so steps must go to other replicas.
        if not self.publisher.is_ready or len(self.peers.list_reachable_peers()) + 1 < self.membership.majority_size:
            return "no_quorum"
        if self.is_disk_full:
            return "disk_full"
        if self.publisher.is_lagging:
            return "lagging"
        return "ready" if self.inventory_checker.is_complete else "repairing"

    def get_health(self) -> ReplicaHealth:
        member, publication = self.membership.replicas.get(self.member_id), self.publisher.publication
        return ReplicaHealth(
            member_id=self.member_id,
            url=(member and member.url) or "",
            state=self._get_state(),
            head_version=publication.head.version if publication else None,
            is_metadata_leader=self.supervisor.is_leader if self.supervisor else True,
            free_disk_bytes=self.free_disk_bytes,
            inventory=self.inventory_checker.inventory,
            heartbeat_seconds=self.peers.get_heartbeat_seconds(),
            etcd_error=self.supervisor.wait_reason if self.supervisor else None,
            rule_version=RULE_VERSION,
            is_fetching_payloads=self.committer.is_fetching_payloads,
            unreachable_storage_ids=tuple(sorted(self.storage.inventories.select_nodes("unreachable"))),
            save_seconds=self.submissions.pacer.save_seconds,
            ledger_read_seconds=self.read_timer.get_seconds(),
            signing_error=self.chain_verifier.error or self.committer.result_error,
        )

    async def update_submit_interval(self) -> None:
        view = self.ledger.view
        trainer_count = len(view.roster.select_members(Role.TRAINER))
        replicas = self.list_replica_health()
        self.submissions.pacer.update_interval(time.monotonic(), replicas, trainer_count, view.head.version)

    def list_replica_health(self) -> list[ReplicaHealth]:
        """This replica comes first."""
        return [self.get_health(), *map(self.peers.get_health, self.peers.list_peers())]
