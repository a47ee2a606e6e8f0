"""Two storage nodes return the same false results of the step."""

import os

import pytest

from tests.storage.test_distributed_step import intercept_step
from tests.support.cluster import AGGREGATOR_ID
from tests.support.storage import ShardedCluster
from volary.aggregator.recomputation import fetch_encoded_manifest, find_mismatch
from volary.protocol.storage import StepProgress
from volary.storage import step_sessions
from volary.storage.step_process import StepChild

pytestmark = pytest.mark.integration


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the replicas accept any two equal outputs")
async def test_two_colluding_nodes_forge_no_version(tmp_path, monkeypatch, request):
    """The result of node 2 is discarded, so only those of nodes 0 and 1 reach the replica."""

    async def withhold_outputs(call, progress):
        return StepProgress(progress.input_count, [], [])

    monkeypatch.setenv("PYTHONPATH", str(request.config.rootpath), prepend=os.pathsep)
    monkeypatch.setattr(step_sessions, "start_child", lambda: StepChild.start("tests.support.false_step_process"))
    async with ShardedCluster(tmp_path, 3) as cluster:
        intercept_step(cluster.nodes[2], withhold_outputs)
        outcomes = await cluster.wait_for_outcomes(await cluster.submit_updates(cluster.trainer_ids[:3]))
        assert {outcome.version for outcome in outcomes} == {1}
        client = await cluster.get_client(AGGREGATOR_ID)
        if mismatch := await find_mismatch(client, await fetch_encoded_manifest(client, 1), 1):
            pytest.fail(f"version 1 differs from its recomputation: {mismatch}")
