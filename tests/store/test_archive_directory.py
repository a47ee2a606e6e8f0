"""An `archive_directory` that is shared, misconfigured, or loses a file before the hot copies are deleted."""

import pytest
from msgspec.structs import replace

from tests.storage.test_unknown_holders import raise_read_error
from tests.support.archiving import is_hot, read_history, shorten_segments, wait_until_archived
from tests.support.cluster import wait_until
from tests.support.retention import ModelCluster, create_retention
from volary.protocol.errors import InputError, UnavailableError
from volary.store.retention.archiving import Archiver
from volary.store.segments.catalog import Segment
from volary.store.segments.directory import ArchiveDirectory, link_archive_directory
from volary.store.segments.repair import SegmentRepair

pytestmark = pytest.mark.integration

SEGMENT = Segment(0, 3, None, "ab" * 32)


async def skip_task(*_):
    pass


@pytest.mark.parametrize("damage", ["deleted", "truncated", "unreadable"])
async def test_hot_copies_outlast_a_segment_that_is_lost_after_its_checkpoint(tmp_path, monkeypatch, damage):
    shorten_segments(monkeypatch)
    monkeypatch.setattr("volary.store.retention.archiving._SWEEP_INTERVAL_SECONDS", 0.5)
    trim_hot_set, rewrite_segment = Archiver._trim_hot_set, SegmentRepair._rewrite_segment
    monkeypatch.setattr(Archiver, "_trim_hot_set", skip_task)
    monkeypatch.setattr(SegmentRepair, "_rewrite_segment", skip_task)
    async with ModelCluster(tmp_path, create_retention(2, 2)) as cluster:
        await cluster.advance_head(7)
        history, replica = await read_history(cluster.admin, 7), cluster.replicas[0]
        await wait_until(lambda: replica.segments.catalog.segments)
        await replica.segments.read_manifests(replica.segments.catalog.segments[0])
        [path] = cluster.configs[0].data_directory.glob("archive/*.segment")
        with monkeypatch.context() as patch:
            if damage == "unreadable":
                patch.setattr("volary.store.segments.files.read_file_range", raise_read_error)
            else:
                path.unlink() if damage == "deleted" else path.write_bytes(path.read_bytes()[:-1])
            await replica.archiver._delete_archived_blobs(replica.segments.catalog)
        assert all(is_hot(replica, manifest) for manifest, *_ in history.values())
        monkeypatch.setattr(Archiver, "_trim_hot_set", trim_hot_set)
        monkeypatch.setattr(SegmentRepair, "_rewrite_segment", rewrite_segment)
        await wait_until_archived(cluster, history[3][0])
        await cluster.restart_replica(0, cluster.configs[0].retention)
        assert await read_history(cluster.admin, 7) == history


async def test_second_model_keeps_its_versions_hot_until_the_directory_is_released(tmp_path, monkeypatch):
    shorten_segments(monkeypatch)
    first, second = (ModelCluster(tmp_path / name, create_retention(2, 2)) for name in ("first", "second"))
    for cluster in (first, second):
        cluster.configs[0] = replace(cluster.configs[0], archive_directory=tmp_path / "cold")
    async with first:
        await first.advance_head(7)
        await wait_until_archived(first, *await first.admin.get_manifests(3, 3))
    paths = set((tmp_path / "cold").iterdir())
    async with second:
        await second.advance_head(7)
        with pytest.raises(UnavailableError, match="belongs to another replica or model"):
            await second.replicas[0].archiver.archive_versions()
        assert set((tmp_path / "cold").iterdir()) == paths
        next((tmp_path / "cold").glob("*.owner")).unlink()
        await wait_until_archived(second, *await second.admin.get_manifests(3, 3))


async def test_listing_deletes_only_the_temporary_files_of_the_archive(tmp_path):
    for name in ("report.tmp", f"{SEGMENT.file_name}.01234567.tmp", f"0+1.{SEGMENT.hash}.index.01234567.tmp"):
        (tmp_path / name).touch()
    (tmp_path / "backup.01234567.tmp").mkdir()
    directory = ArchiveDirectory(tmp_path, 0, "store0/replica")
    await directory.list_files()
    await directory.close()
    assert sorted(path.name for path in tmp_path.iterdir()) == ["backup.01234567.tmp", "report.tmp"]


def test_link_never_points_to_itself(tmp_path):
    (directory := tmp_path / "data").mkdir()
    (alias := tmp_path / "alias").symlink_to(directory)
    link_archive_directory(alias, directory / "archive")
    link_archive_directory(directory, alias / "archive")
    with pytest.raises(InputError, match="is inside"):
        link_archive_directory(alias, directory / "archive" / "cold")
    assert list(directory.iterdir()) == []
