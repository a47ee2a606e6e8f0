"""A step process that hangs is replaced long before the step's timeout."""

import signal

import pytest

from tests.support.cluster import Cluster
from volary.store.commit import child_process, step_process

pytestmark = pytest.mark.integration


def test_a_hang_is_detected_within_a_third_of_the_commit_bound():
    assert (child_process.MAX_IDLE_SAMPLE_COUNT + 1) * child_process.SAMPLE_SECONDS <= 20


async def test_a_version_commits_after_the_step_process_was_stopped(tmp_path, monkeypatch):
    monkeypatch.setattr(step_process, "STEP_TIMEOUT", 3600.0)
    monkeypatch.setattr(child_process, "SAMPLE_SECONDS", 0.2)
    async with Cluster(tmp_path) as cluster:
        await cluster.commit_versions()
        child = cluster.replicas[0].step_process._child
        child._process.send_signal(signal.SIGSTOP)
        assert (await cluster.commit_versions()).head.version == 2
        assert child.has_exited
