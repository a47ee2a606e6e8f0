"""Faults at storage nodes that are processes of their own, with a buffer large enough for them to preload."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys

import psutil
import pytest

from tests.support.cluster import wait_until
from tests.support.storage import ShardedCluster
from volary.configuration import save_config
from volary.identity.roster import parse_url
from volary.protocol.roster import Parameters
from volary.storage.config import StorageConfig
from volary.storage.step_sessions import _MIN_BUSY_BUFFER_SIZE

pytestmark = pytest.mark.integration

BUFFER_SIZE = _MIN_BUSY_BUFFER_SIZE


class ProcessCluster(ShardedCluster):
    async def start_nodes(self, *indices):
        for index in indices:
            spec, path = self.storage_specs[index], self.directory / f"storage{index}.toml"
            config = StorageConfig(
                credentials=self.consortium.credentials[spec.member_id],
                replica_urls=self.urls,
                slice_directory=self.get_slice_directory(index),
                listen_host="127.0.0.1",
                listen_port=parse_url(spec.url)[1],
                step_thread_count=1,
            )
            save_config(path, config)
            command = [sys.executable, "-m", "volary", "storage", "run", path]
            self.nodes[index] = process = self.enter_context(subprocess.Popen(command, start_new_session=True))
            self.callback(kill_process_group, process)
        node_ids = set(map(self.get_node_id, indices))
        await wait_until(lambda: node_ids <= self.replicas[0].storage.reachable_ids, 180)
        await wait_until(lambda: all(map(self.list_step_processes, indices)), 180)

    def list_step_processes(self, index):
        with contextlib.suppress(psutil.NoSuchProcess):
            children = psutil.Process(self.nodes[index].pid).children()
            return [child for child in children if "volary.storage.step_process" in child.cmdline()]
        return []


def kill_process_group(process):
    if process.returncode is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


@pytest.mark.timeout(600)
async def test_versions_are_recomputable_after_faults_between_the_preload_and_the_step(tmp_path):
    trainer_ids = [f"bank{index}/trainer" for index in range(BUFFER_SIZE)]
    parameters = Parameters(BUFFER_SIZE, max_byzantine_count=0)
    async with ProcessCluster(tmp_path, 4, trainer_ids=trainer_ids, parameters=parameters) as cluster:
        update_ids = await cluster.submit_updates(trainer_ids[:-1])
        log_paths = list(cluster.get_slice_directory(0).glob("slices/*.log"))
        assert any(path.stat().st_size > 2000 for path in log_paths)
        for path in log_paths:
            with path.open("r+b") as file:
                for offset in range(1000, path.stat().st_size - 8, 10_000):
                    os.pwrite(file.fileno(), bytes(8), offset)
        for child in await wait_until(lambda: cluster.list_step_processes(1)):
            child.kill()
        await cluster.check_merged([*update_ids, await cluster.submit_update(trainer_ids[-1])])

        update_ids = await cluster.submit_updates(trainer_ids[: BUFFER_SIZE // 2])
        kill_process_group(cluster.nodes[2])
        shutil.rmtree(cluster.get_slice_directory(2))
        await cluster.start_nodes(2)
        await cluster.check_merged([*update_ids, *await cluster.submit_updates(trainer_ids[BUFFER_SIZE // 2 :])])
