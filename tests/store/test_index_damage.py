"""A damaged chain index gives the right answer or none, and is rebuilt."""

import contextlib
import random
import re
import sqlite3

import numpy as np
import pytest

from tests.support.cluster import Cluster, wait_until
from tests.support.retention import ModelCluster, create_retention
from volary.client.download import download_version
from volary.protocol.chain import Manifest, MergedUpdate, VersionRecord
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import InputError, UnavailableError
from volary.protocol.update import compute_update_id
from volary.store.chain.index_database import IndexDatabase
from volary.store.config import RetentionConfig

pytestmark = pytest.mark.integration

PAGE_SIZE = 4096
VERSION_COUNT = 60
DOWNGRADE_TO_0_6_0 = "DROP TABLE bucket_checksums; DROP TABLE totals; PRAGMA user_version = 2;"


def list_update_ids(version):
    return [compute_hash(f"{version} {index}".encode()) for index in range(8)]


def create_chain():
    versions, parent = [], None
    for version in range(VERSION_COUNT + 1):
        record = encode_object(
            VersionRecord(tuple(MergedUpdate(name, "a/b", 0, 1) for name in list_update_ids(version)))
        )
        versions.append((encode_object(Manifest(version, parent, "0" * 64, compute_hash(record))), record))
        parent = compute_hash(versions[-1][0])
    return versions


CHAIN = create_chain()


def append_versions(path, versions):
    """Return the content of the file."""
    with contextlib.closing(IndexDatabase(path)) as database:
        for version in versions:
            database.stage_versions([CHAIN[version]], is_first=True, is_last=True)
    return path.read_bytes()


def check_answers(database):
    version_count = database.count_versions()
    assert database.get_manifests(0, VERSION_COUNT) == [manifest for manifest, _ in CHAIN[:version_count]]
    for version in range(VERSION_COUNT + 1):
        expected = [version] if version < version_count else []
        assert all(database.list_candidate_versions(name) == expected for name in list_update_ids(version))


def run_script(path, script):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.executescript(script)


def damage_content(kind, content, old_content, rng):
    data, start = bytearray(content), rng.randrange(0, len(old_content), PAGE_SIZE)
    if kind == "flipped":
        data[rng.choice([offset for offset in range(start, start + PAGE_SIZE) if data[offset]] or [0])] ^= (
            1 << rng.randrange(8)
        )
    elif kind == "zeroed":
        offset = start + rng.randrange(0, PAGE_SIZE, 512)
        data[offset : offset + 512] = bytes(512)
    elif kind == "truncated":
        del data[rng.randrange(len(data)) :]
    else:
        for offset in rng.sample(range(0, len(old_content), PAGE_SIZE), rng.randint(1, 4)):
            data[offset : offset + PAGE_SIZE] = old_content[offset : offset + PAGE_SIZE]
    return data


@pytest.mark.parametrize("kind", ["flipped", "zeroed", "truncated", "old"])
def test_damaged_file_never_gives_a_wrong_answer(tmp_path, kind):
    path, rng, detection_count = tmp_path / "index.sqlite", random.Random(0), 0
    old_content = append_versions(path, range(VERSION_COUNT - 2))
    content = append_versions(path, range(VERSION_COUNT - 2, VERSION_COUNT))
    for attempt in range(150):
        path = tmp_path / f"{attempt}.sqlite"
        path.write_bytes(damage_content(kind, content, old_content, rng))
        with contextlib.closing(IndexDatabase(path)) as database:
            with contextlib.suppress(UnavailableError):
                if not database.is_damaged:
                    check_answers(database)
                    database.stage_versions(CHAIN[database.count_versions() :], is_first=True, is_last=True)
                    assert database.count_versions() == VERSION_COUNT + 1
                    check_answers(database)
            if database.is_damaged:
                detection_count += 1
                database.recreate()
                assert database.count_versions() == 0
    assert detection_count > 20


def test_checksums_follow_a_migration_and_a_deletion(tmp_path):
    path = tmp_path / "index.sqlite"
    append_versions(path, range(VERSION_COUNT))
    run_script(path, DOWNGRADE_TO_0_6_0)
    for first_deleted_version, version_count in ((40, VERSION_COUNT), (0, 40)):
        with contextlib.closing(IndexDatabase(path)) as database:
            assert (database.is_damaged, database.count_versions()) == (False, version_count)
            check_answers(database)
            database.delete_versions(first_deleted_version)
            check_answers(database)


def test_sqlite_below_the_minimum_is_refused_and_not_taken_for_damage(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite3, "sqlite_version_info", (3, 22, 0))
    with pytest.raises(InputError, match=r"SQLite 3\.24"):
        IndexDatabase(tmp_path / "index.sqlite")


def test_statements_use_neither_filter_nor_update_from(tmp_path):
    """They need SQLite 3.30 and 3.33."""
    path, statements = tmp_path / "index.sqlite", []
    append_versions(path, range(VERSION_COUNT))
    with contextlib.closing(IndexDatabase(path)) as database:
        for connection in (database._reader, database._writer):
            connection.set_trace_callback(statements.append)
        check_answers(database)
        database.delete_versions(40)
        database.set_archived_version(10)
        database.delete_archived_outcomes(0)
    outer_statements = [re.sub(r"(?s)\(SELECT.*\)", "", statement) for statement in statements]
    assert statements and not [text for text in statements if "FILTER" in text]
    assert not [text for text in outer_statements if re.match(r"(?s)UPDATE.*FROM", text)]


@pytest.mark.parametrize("prefix", ["", DOWNGRADE_TO_0_6_0], ids=["current", "migrated"])
async def test_missing_version_row_is_not_skipped_in_a_snapshot(tmp_path, monkeypatch, prefix):
    monkeypatch.setattr("volary.store.server.tasks.RETENTION_INTERVAL", 0.05)
    monkeypatch.setattr("volary.store.chain.index.RECENT_VERSION_COUNT", 1)
    async with Cluster(tmp_path, retention=RetentionConfig(snapshot_interval=4)) as cluster:
        admin = await cluster.connect(cluster.admin_id)
        await cluster.commit_versions(4)
        *_, expected = await download_version(admin, 4)
        await cluster.stop_replica(0)
        directory = cluster.configs[0].data_directory
        for path in directory.glob("snapshots/4.*"):
            path.unlink()
        run_script(directory / "index.sqlite", f"{prefix} DELETE FROM versions WHERE version = 2")
        await cluster.start_replicas(0)
        replica = cluster.replicas[0]
        await wait_until(lambda: 4 in replica.snapshots.by_version)
        assert np.array_equal(await replica.archive.build_model(4), expected)


async def test_wrong_snapshots_of_one_replica_are_replaced_by_the_majority(tmp_path, monkeypatch):
    monkeypatch.setattr("volary.store.server.tasks.RETENTION_INTERVAL", 0.05)
    async with ModelCluster(tmp_path, create_retention(100, 2), replica_count=3) as cluster:
        await cluster.advance_head(4)
        await cluster.wait_for_retention()
        snapshots, expected = cluster.replicas[0].snapshots, dict(cluster.replicas[1].snapshots.by_version)
        for version in (2, 4):
            await snapshots.store_model(version, cluster.models[version] + 1)
        await wait_until(lambda: snapshots.by_version == expected)
        await cluster.advance_head(2)
        await cluster.check_versions(range(7))


@pytest.mark.parametrize("is_migrated", [False, True])
async def test_changed_outcome_row_does_not_make_an_update_unknown(tmp_path, is_migrated):
    async with Cluster(tmp_path) as cluster:
        admin = await cluster.connect(cluster.admin_id)
        await cluster.commit_versions(2)
        update_id = compute_update_id(cluster.create_update(cluster.trainer_ids[0])[0])
        await cluster.stop_replica(0)
        damage = "UPDATE outcomes SET id_prefix = id_prefix + 1 WHERE version = 1;"
        run_script(cluster.configs[0].data_directory / "index.sqlite", damage + DOWNGRADE_TO_0_6_0 * is_migrated)
        await cluster.start_replicas(0)

        async def get_outcome_version():
            return (await admin.get_outcome(update_id)).version

        assert await (wait_until(get_outcome_version, 20) if is_migrated else get_outcome_version()) == 1
