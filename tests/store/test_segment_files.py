"""Segments and runs return exactly what was written, or report damage."""

import contextlib
import itertools
import random

import msgspec
import numpy as np
import pytest
import zstandard

from volary.protocol.chain import Manifest, MergedUpdate, RejectedUpdate, VersionRecord
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import IntegrityError
from volary.store.segments import runs
from volary.store.segments.catalog import Segment, derive_catalog, parse_segment_name
from volary.store.segments.directory import ArchiveDirectory
from volary.store.segments.encoding import (
    decode_block,
    decode_manifests,
    describe_manifests,
    encode_block,
    encode_manifests,
)
from volary.store.segments.files import iterate_parts, read_part, write_segment_file
from volary.store.segments.runs import Run, create_entries, find_locations, iterate_entries, write_run

UPDATE_ID = "0123456789abcdef" * 4


def create_record(rng, update_count):
    merged = [MergedUpdate(rng.randbytes(32).hex(), f"bank{index}/a", 7, rng.random()) for index in range(update_count)]
    rejected = (RejectedUpdate(rng.randbytes(32).hex(), "bank/b", 2**40, "stale"),)
    return VersionRecord(tuple(merged), rejected, rng.randbytes(50), "salt", tuple(rng.random() for _ in merged))


def create_manifests(records, first_version=0, parent=None):
    encoded = []
    for version, record in enumerate(records, first_version):
        encoded.append(encode_object(Manifest(version, parent, "0" * 64, compute_hash(record))))
        parent = compute_hash(encoded[-1])
    return describe_manifests(encoded)


def test_records_of_any_shape_keep_their_bytes():
    weights = [1, 0.5, float("nan"), -0.0, 5e-324]
    records = [
        encode_object(VersionRecord()),
        encode_object(create_record(random.Random(0), 20)),
        *(encode_object(VersionRecord((MergedUpdate(UPDATE_ID, "a/é", 0, weight),))) for weight in weights),
        encode_object(VersionRecord(tuple(MergedUpdate(UPDATE_ID, "a/b", 0, weight) for weight in weights[::-1]))),
        *(encode_object(VersionRecord((MergedUpdate(name, "a/b", 0, 1.0),))) for name in ("", "x", UPDATE_ID.upper())),
        encode_object({"merged": [[UPDATE_ID, "a/b", 0, 0.5, b"new"]], "rejected": [], "new": {"key": [1.5]}}),
        encode_object({"merged": [], "rejected": [], "new": msgspec.msgpack.Ext(1, bytes(8))}),
        encode_object([1, 2]),
    ]
    assert decode_block(encode_block(records), create_manifests(records), 0) == records


def test_outcome_takes_under_half_of_its_bytes_in_a_record():
    rng = random.Random(0)
    records = [encode_object(create_record(rng, 500)) for _ in range(32)]
    assert len(encode_block(records)) < 0.5 * sum(map(len, records))


def test_parts_of_another_segment_are_refused():
    rng = random.Random(0)
    records = [encode_object(create_record(rng, 2)) for _ in range(4)]
    manifests, other = create_manifests(records), create_manifests(records[::-1])
    oversized = zstandard.compress(b"\0")[:4] + b"\xe0" + (2**40).to_bytes(8, "little")
    for part in (encode_manifests(other), encode_block(records[::-1]), encode_block(records[:3]), oversized, b"x"):
        with pytest.raises(IntegrityError):
            decode_manifests(part, manifests.segment)
        with pytest.raises(IntegrityError):
            decode_block(part, manifests, 0)


def test_every_flipped_byte_and_truncation_of_a_segment_is_detected(tmp_path):
    records = [encode_object(create_record(random.Random(seed), 1)) for seed in range(3)]
    manifests, path = create_manifests(records), tmp_path / "segment"
    write_segment_file(path, parts := [encode_manifests(manifests), encode_block(records)])
    assert list(iterate_parts(path, manifests.segment)) == parts
    content = path.read_bytes()
    for offset, value in enumerate(content):
        for damaged in (content[:offset], content[:offset] + bytes([value ^ 0x82]) + content[offset + 1 :]):
            path.write_bytes(damaged)
            for index, part in enumerate(parts):
                with contextlib.suppress(IntegrityError):
                    assert read_part(path, index) == part
            if damaged[1:2] != bytes([len(parts) ^ 0x82]):  # A higher number of parts changes none.
                with pytest.raises(IntegrityError):
                    list(iterate_parts(path, manifests.segment))


def test_damaged_run_never_omits_an_entry(tmp_path):
    rng = random.Random(0)
    record = create_record(rng, 1500)
    manifests = create_manifests([encode_object(record)])
    run = Run(4097, 1, manifests.segment.hash)
    write_run(path := tmp_path / run.file_name, [create_entries(run.start, manifests, 0, encode_object(record))])
    content, names = path.read_bytes(), [update.update_id for update in record.merged[:20]]
    assert all(find_locations(tmp_path, run, name) == [(4097, 0)] for name in names)
    for offset in [*range(50), *rng.sample(range(len(content)), 100)]:
        flipped = content[:offset] + bytes([content[offset] ^ 1 << rng.randrange(8)]) + content[offset + 1 :]
        for damaged in (flipped, content[:offset], content[:offset].ljust(len(content), b"\0")):
            path.write_bytes(damaged)
            for name in names:
                with contextlib.suppress(IntegrityError):
                    assert find_locations(tmp_path, run, name) == [(4097, 0)]
            with pytest.raises(IntegrityError):
                list(iterate_entries(path))


async def test_merged_runs_find_every_name_and_stay_few(tmp_path, monkeypatch):
    monkeypatch.setattr(runs, "_SLICE_ENTRY_BITS", 7)
    monkeypatch.setattr(runs, "_BUCKET_ENTRY_BITS", 4)
    rng, directory, segments, expected = random.Random(0), ArchiveDirectory(tmp_path, 0, "store0/replica"), [], {}
    for ordinal in range(75):
        records = [create_record(rng, rng.randrange(10)) for _ in range(2)]
        encoded = list(map(encode_object, records))
        manifests = create_manifests(encoded, 2 * ordinal, segments[-1].hash if segments else None)
        segments.append(manifests.segment)
        for position, record in enumerate(records):
            names = [update.update_id for update in record.merged + record.rejected]
            names += [compute_hash(manifests.encoded[position]), compute_hash(encoded[position])]
            expected |= dict.fromkeys(names, [(ordinal, position)])  # noqa: RUF024
        entries = [create_entries(ordinal, manifests, *item) for item in enumerate(encoded)]
        await directory.write_run(Run.from_segments(segments, ordinal, 1), entries)
        await directory.merge_runs(segments)
    selected, uncovered = directory.select_runs(segments)
    assert ([run.size for run in selected], uncovered) == ([1, 1, 1, 8, 64], [])
    assert len(list(tmp_path.iterdir())) == len(selected)
    assert {name: directory.search_runs(selected, name) for name in expected} == expected
    assert directory.search_runs(selected, UPDATE_ID) == []
    entries = np.concatenate(list(iterate_entries(tmp_path / selected[-1].file_name)))
    assert all(left <= right for left, right in itertools.pairwise(entries))
    await directory.close()


def test_catalog_is_derived_only_from_a_complete_lineage():
    names = [compute_hash(bytes([index])) for index in range(4)]
    segments = [Segment(0, 3, None, names[0]), Segment(4, 99, names[0], names[1]), Segment(100, 103, *names[1:3])]
    assert [parse_segment_name(segment.file_name) for segment in segments] == segments
    fork = Segment(4, 7, names[0], names[3])
    assert derive_catalog([fork, *segments], names[2]).segments == tuple(segments)
    assert derive_catalog([fork, segments[0], segments[2]], names[2]) is None
