"""One life of a replica: the store's own classes, wired as `volary.store.server.replica.Replica` wires them."""

import asyncio
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from tests.support.interleaving.infrastructure import InlineStepProcess, Membership, NullSignatures, ScheduledPeers
from tests.support.interleaving.invariants import RETAINED_DELTA_VERSIONS, RETAINED_PAYLOAD_VERSIONS
from tests.support.interleaving.loop import Process
from tests.support.no_storage import NoStorageNodes
from volary.aggregation.registry import RULE_VERSION
from volary.codec.layout import Layout
from volary.codec.snapshot import describe_snapshot
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Genesis, Manifest, VersionRecord
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import ReplicaHealth
from volary.protocol.roster import decode_roster
from volary.store.chain.index import ChainIndex
from volary.store.chain.outcomes import Outcomes
from volary.store.commit.committer import Committer
from volary.store.commit.pacing import Pacing
from volary.store.commit.publisher import Publisher
from volary.store.commit.rollbacks import Rollbacks
from volary.store.commit.roster_changes import RosterChanges
from volary.store.commit.sharded_step import ShardedStep
from volary.store.config import RetentionConfig
from volary.store.ledger.transactions import Ledger
from volary.store.peers.replication import ReplicatedBlobs
from volary.store.recovery.halt import WitnessChecker
from volary.store.retention.archive import Archive
from volary.store.retention.collection import PayloadCollector
from volary.store.segments.catalog import Catalog
from volary.store.submit.payload_repair import PayloadRepair
from volary.store.submit.submission import Submissions

LAYOUT = Layout((("weight", (16,)),))
SIGNATURES = NullSignatures()
GENESIS = encode_object(Genesis("test", LAYOUT.tensor_shapes, describe_snapshot(0, np.zeros(16, np.float32))))
FIRST_RECORD = encode_object(VersionRecord())
FIRST_MANIFEST = encode_object(Manifest(0, None, compute_hash(GENESIS), compute_hash(FIRST_RECORD)))

_RETENTION = RetentionConfig(delta_versions=RETAINED_DELTA_VERSIONS, snapshot_interval=1)


async def _skip_model_hash(seal):
    return False


async def _skip_copy_count(version):
    """The simulated replicas have equal retention settings and store no snapshots."""


async def _skip_evaluation(version):
    """The simulated trainers send no holdout reports."""


class SimulatedReplica:
    def __init__(self, member_id, schedule):
        """It opens one of two chain indexes, so a restart may find an old or empty one."""
        disk = schedule.disks[member_id]
        self.member_id = member_id
        self.process = Process()
        self.running_actions = set()
        peers = ScheduledPeers(member_id, schedule.network, schedule.disks, schedule.is_running)
        self.blobs = blobs = ReplicatedBlobs(
            member_id, disk, Membership(list(schedule.disks)), peers, lambda _: None, NoStorageNodes()
        )
        self.ledger = ledger = Ledger(schedule.metadata, self._load_roster)
        index_path = Path(member_id, schedule.rng.choice(["index", "other index"]))
        segments = SimpleNamespace(catalog=Catalog())
        self.chain = chain = ChainIndex(index_path, compute_hash(GENESIS), ledger, blobs, peers, segments)
        self.outcomes = Outcomes(ledger, chain)
        self.witnesses = WitnessChecker(ledger, chain, self.outcomes, SIGNATURES, b"")
        self.submissions = Submissions(LAYOUT, ledger, self.outcomes, blobs)
        self.roster_changes = RosterChanges(ledger, blobs, SIGNATURES, embedded_replica_id=None, list_health=list)
        pacing = Pacing(ledger, schedule.loop.time)
        self.publisher = Publisher(SIGNATURES, ledger, chain, pacing)
        self.archive = Archive(
            _RETENTION, ledger, chain, blobs, SimpleNamespace(by_version={}), SimpleNamespace(min_version=0), peers
        )
        self.archive.list_local_versions = lambda: asyncio.sleep(0, SimpleNamespace(can_rebuild=lambda _: True))
        self.archive.check_replicated = _skip_copy_count
        self.archive.build_model = lambda _: asyncio.sleep(
            schedule.loop.draw_delay(), np.zeros(LAYOUT.size, np.float32)
        )
        self.rollbacks = Rollbacks(ledger, chain, self.archive, _skip_evaluation, self._list_health)
        self.repair = PayloadRepair(ledger, self.outcomes, blobs)
        self.collector = PayloadCollector(RETAINED_PAYLOAD_VERSIONS, ledger, chain, self.outcomes, blobs)
        step_process = InlineStepProcess(disk, schedule.step_results, member_id.encode() * schedule.has_faulty_steps)
        self.committer = Committer(
            ledger,
            chain,
            blobs,
            self.repair,
            pacing,
            step_process,
            self._list_health,
            None,
            None,
            ShardedStep(blobs, ledger, None, None),
            _skip_model_hash,
        )

    def _list_health(self):
        return [ReplicaHealth(self.member_id, "", "repairing", rule_version=RULE_VERSION)]

    async def _load_roster(self, roster_hash):
        return decode_roster(await self.blobs.read_blob(BlobKind.CHAIN, roster_hash))

    async def catch_up(self, first_roster_hash):
        while not self.publisher.is_caught_up:
            try:
                if not (await self.ledger.reload()).is_initialized:
                    await self.ledger.create_chain(compute_hash(FIRST_MANIFEST), first_roster_hash)
                await self.publisher.publish_head()
                self.publisher.is_caught_up = True
            except UnavailableError:
                continue

    async def advance_chain(self):
        """Without the ranking of `CommitScheduler`, so that replicas race."""
        if buffer := await self.committer.seal_buffer():
            await self.committer.commit_sealed_buffer(buffer.seal)
