import os
import signal
import subprocess
import sys

import pytest

from tests.support.cluster import run_cluster
from tests.support.trainers import RecordedTrainer
from volary.configuration import save_config
from volary.trainer.config import RelayConfig

pytestmark = pytest.mark.integration

PROGRAM = """
import os, signal, sys
import numpy as np, volary

with volary.Trainer(sys.argv[1], {"bias": np.zeros(8), "weight": np.zeros((40, 8))}):
    if os.fork() == 0:
        os.kill(os.getppid(), signal.SIGKILL)
    signal.pause()
"""


def test_orphaned_worker_keeps_neither_the_lock_nor_the_relay_port(tmp_path):
    with run_cluster(tmp_path) as cluster:
        trainer = RecordedTrainer(cluster, relay=RelayConfig(url=cluster.reserve_url(), peer_urls=()))
        save_config(tmp_path / "trainer.toml", trainer.config)
        command = [sys.executable, "-c", PROGRAM, tmp_path / "trainer.toml"]
        with subprocess.Popen(command, start_new_session=True) as process:
            try:
                assert process.wait(60) == -signal.SIGKILL
                with trainer:
                    assert trainer.synchronize() == 0
            finally:
                os.killpg(process.pid, signal.SIGKILL)
