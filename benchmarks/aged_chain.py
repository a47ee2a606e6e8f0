"""Writes a synthetic chain into a data directory, as segments or in the packs of release 0.7.0."""

import contextlib
import itertools
import random
import time
from dataclasses import dataclass, field

import numpy as np

from volary.aggregation.state import HISTORY_TYPE
from volary.codec.snapshot import split_chunks
from volary.files import create_directory
from volary.identity.genesis import read_genesis_directory, read_initial_roster
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, MergedUpdate, Seal, Snapshot, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.roster import Role, Roster
from volary.store.blobs.packs import ChainPacks
from volary.store.recovery.backup import create_layout
from volary.store.recovery.epoch_directory import write_blob, write_snapshot
from volary.store.segments.catalog import SEGMENT_VERSION_COUNT, Segment
from volary.store.segments.encoding import BLOCK_VERSION_COUNT, describe_manifests, encode_block, encode_manifests
from volary.store.segments.files import write_segment_file
from volary.store.segments.runs import Run, create_entries, list_merged_runs, write_run

RETAINED_VERSION_COUNT = 544
"""These have an empty delta. The deltas of the earlier ones have expired."""
PACK_BYTES = 8 * 2**20
SAMPLE_COUNT = 100


@dataclass
class AgedChain:
    """`placeholder_count` segments exist only by name. `small_count` versions with one rejected update follow them, and
    then `full_count` with K merged updates and the rule's state for every trainer."""

    genesis_directory: object
    placeholder_count: int
    small_count: int
    full_count: int
    samples: dict = field(default_factory=dict)
    """The version of some updates, by ID."""
    manifests: dict = field(default_factory=dict)
    """By version: the newest ones, and the last one of the placeholders' successor."""

    def __post_init__(self):
        self.bundle, signed = (
            read_genesis_directory(self.genesis_directory),
            read_initial_roster(self.genesis_directory),
        )
        self.roster, self.roster_hash = decode_object(signed.body, Roster), compute_hash(encode_object(signed))
        self.genesis_hash = compute_hash(encode_object(self.bundle.genesis))
        self.trainers = sorted(self.roster.select_members(Role.TRAINER))
        self.first_version = self.placeholder_count * SEGMENT_VERSION_COUNT
        self.head_version = self.first_version + self.small_count + self.full_count - 1
        self._rng, self._random = np.random.default_rng(0), random.Random(0)
        self._rows = np.zeros(len(self.trainers), HISTORY_TYPE)
        self._rows["key"] = self._rng.integers(2**63, size=len(self.trainers))

    def _create_record(self, version):
        """Every float is random, so real records compress at least as well."""
        rng, count = self._rng, self.roster.parameters.buffer_size
        if version <= self.head_version - self.full_count:
            rejected = [(self._random.randbytes(32).hex(), self.trainers[0], version - 1, "empty")]
            return VersionRecord((), rejected, b"", self._random.randbytes(32).hex(), ())
        indices = np.sort(rng.choice(len(self.trainers), count, replace=False))
        self._rows["clock"][indices] = version * count
        for name in ("direction_penalty", "response_penalty", "reference_cosine"):
            self._rows[name][indices] = rng.random(count)
        columns = (
            rng.bytes(32 * count).hex(" ", 32).split(),
            map(self.trainers.__getitem__, indices.tolist()),
            np.maximum(0, version - 1 - rng.integers(4, size=count)).tolist(),
            (1 - rng.random(count)).tolist(),
        )
        merged, scales = list(map(MergedUpdate, *columns)), rng.random(count).tolist()
        return VersionRecord(merged, (), self._rows.tobytes(), rng.bytes(32).hex(), scales)

    def _iterate_versions(self, parent):
        parameters, stride = self.roster.parameters, max(1, (self.head_version - self.first_version) // SAMPLE_COUNT)
        limits = parameters.buffer_size, parameters.max_byzantine_count, parameters.max_staleness, parameters.rule
        for version in range(self.first_version, self.head_version + 1):
            record = self._create_record(version) if version else VersionRecord()
            fields = version, parent, self.genesis_hash, compute_hash(data := encode_object(record))
            seal = Seal(version, 0, self._random.randbytes(32), 0, self.roster_hash, *limits, 0, time.time())
            is_retained = version > self.head_version - RETAINED_VERSION_COUNT
            delta = (compute_hash(b""), 0) if is_retained else (self._random.randbytes(32).hex(), 1)
            manifest = encode_object(Manifest(*fields, seal, *delta) if version else Manifest(*fields))
            if version and version % stride == 0:
                self.samples[record.merged[0].update_id if record.merged else record.rejected[0][0]] = version
            if is_retained or version == self.first_version:
                self.manifests[version] = manifest
            parent = compute_hash(manifest)
            yield manifest, data

    def write_directory(self, directory, has_segments):
        create_layout(directory)
        create_directory(archive := directory / "archive")
        segments = self._write_placeholders(archive)
        versions = self._iterate_versions(segments[-1].hash if segments else None)
        segment_count = (self.head_version + 1) // SEGMENT_VERSION_COUNT - 1 if has_segments else 0
        for ordinal in range(len(segments), segment_count):
            _write_segment(archive, ordinal, list(itertools.islice(versions, SEGMENT_VERSION_COUNT)))
        with contextlib.closing(ChainPacks(directory / "blobs/packs")) as packs:
            blobs, size = [], 0
            for version in versions:
                blobs += version
                if (size := size + sum(map(len, version))) >= PACK_BYTES:
                    packs.write_pack(blobs)
                    blobs, size = [], 0
            packs.write_pack(blobs)
        write_blob(directory, BlobKind.DELTA, b"")
        for version, manifest in self.manifests.items():
            if version % 16 == 0 and version != self.first_version:
                snapshot = Snapshot(version, self.bundle.genesis.snapshot.chunk_hashes)
                write_snapshot(directory, compute_hash(manifest), snapshot, split_chunks(self.bundle.model))

    def _write_placeholders(self, archive):
        segments = []
        for first in range(0, self.first_version, SEGMENT_VERSION_COUNT):
            parent = segments[-1].hash if segments else None
            segments.append(Segment(first, first + SEGMENT_VERSION_COUNT - 1, parent, self._random.randbytes(32).hex()))
            (archive / segments[-1].file_name).touch()
        for run in list_merged_runs(segments):
            write_run(archive / run.file_name, [np.zeros(0, np.uint64)])
        return segments


def _write_segment(archive, ordinal, versions):
    encoded, records = zip(*versions, strict=True)
    manifests = describe_manifests(encoded)
    blocks = [records[start : start + BLOCK_VERSION_COUNT] for start in range(0, len(records), BLOCK_VERSION_COUNT)]
    write_segment_file(archive / manifests.segment.file_name, [encode_manifests(manifests), *map(encode_block, blocks)])
    entries = [create_entries(ordinal, manifests, *item) for item in enumerate(records)]
    write_run(archive / Run(ordinal, 1, manifests.segment.hash).file_name, entries)
