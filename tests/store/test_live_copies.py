"""The fixtures that copy the directory of a running program."""

import shutil
import threading

import pytest

from tests.support.etcd import EtcdCluster
from tests.support.live_copies import copy_live_directory

pytestmark = pytest.mark.integration


async def test_copy_of_a_running_member_excludes_its_checkpoints(tmp_path, monkeypatch):
    copytree = shutil.copytree

    def copy_slowly(source, destination):
        monkeypatch.undo()
        paths = set(source.glob("member/volary-*"))
        checkpoint = threading.Thread(target=replica.supervisor._directory.write_checkpoint)
        checkpoints.append(checkpoint)
        checkpoint.start()
        checkpoint.join(timeout=0.5)
        assert set(source.glob("member/volary-*")) == paths
        return copytree(source, destination)

    checkpoints = []
    async with EtcdCluster(tmp_path, 1) as cluster:
        (replica,) = await cluster.start()
        monkeypatch.setattr(shutil, "copytree", copy_slowly)
        backup = replica.copy_directory()
        checkpoints[0].join()
        assert len(list(backup.glob("member/volary-token-*"))) == 1
        await replica.put("key")


def test_copy_that_overlaps_a_change_is_repeated(tmp_path, monkeypatch):
    source, copytree = tmp_path / "source", shutil.copytree
    source.mkdir()
    (source / "old").write_text("value")

    def copy_and_rename(*paths):
        monkeypatch.undo()
        copytree(*paths)
        (source / "old").rename(source / "new")

    monkeypatch.setattr(shutil, "copytree", copy_and_rename)
    assert [path.name for path in copy_live_directory(source, tmp_path / "copy").iterdir()] == ["new"]
