"""A fault that interrupts a step must select a replica that is about to compute one."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from volary.protocol.chain import rank_candidates
from volary.protocol.messages import ReplicaHealth
from volary.testbed.cluster.probe import ReplicaProbe
from volary.testbed.faults.injection import _Injector
from volary.testbed.scenario.faults import FaultSpec

pytestmark = pytest.mark.integration

MEMBER_IDS = [f"store{index}/replica" for index in range(5)]


@pytest.mark.parametrize(
    ("kind", "target"), [("kill_mid_step", "replica"), ("pause_mid_step", "replica"), ("kill", "step")]
)
def test_step_fault_selects_replica_of_upcoming_version(monkeypatch, kind, target):
    states = ["repairing", "ready", "ready", "ready", "ready"]
    replicas = [ReplicaHealth(member_id, "", state) for member_id, state in zip(MEMBER_IDS, states, strict=True)]
    status = SimpleNamespace(head=SimpleNamespace(version=0), replicas=replicas)

    async def get_status(*_):
        return status

    monkeypatch.setattr(ReplicaProbe, "_get_json", get_status)
    nodes = [SimpleNamespace(member_id=member_id, is_up=True) for member_id in MEMBER_IDS]
    cluster = SimpleNamespace(scenario=SimpleNamespace(seed=0), select_nodes=lambda role: nodes)
    probes = {member_id: ReplicaProbe(member_id, "", None, None) for member_id in MEMBER_IDS}
    injector = _Injector(cluster, probes, None)
    spec = msgspec.convert({"at_seconds": 1, "kind": kind, "target": target, "duration_seconds": 1}, FaultSpec)
    for version in range(20):
        status.head.version = version
        [node] = asyncio.run(injector._select_nodes(spec))
        assert node.member_id == rank_candidates(MEMBER_IDS[1:], str(version + 2))[0]
    assert len(asyncio.run(injector._select_nodes(msgspec.structs.replace(spec, count=2)))) == 2
