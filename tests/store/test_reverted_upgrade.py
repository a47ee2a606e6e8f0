"""A replica that is reverted to release 0.6.0, whose start does not wait for the holder of a newer log."""

import asyncio
from unittest.mock import Mock

import pytest

from tests.store.test_reverted_disk import revert_directory
from tests.store.test_supervisor_access import TunnelledCluster
from tests.support.cluster import wait_until
from volary.protocol.errors import UnavailableError
from volary.store.supervisor.downgrades import DowngradeDelays

pytestmark = pytest.mark.integration


async def start_downgraded_replica(cluster, is_upgrade_observed):
    """Return the reverted replica, the stopped holder of the key "saved", and the running outdated replica."""
    reverted, holder, outdated = await cluster.start()
    await outdated.kill()
    backup = reverted.copy_directory()
    await holder.put("saved")
    await asyncio.gather(reverted.kill(), holder.kill())
    outdated.start()
    await wait_until(lambda: outdated.supervisor.pid)
    if is_upgrade_observed:
        await reverted.supervisor._peers.fetch_report(outdated.member_id)
    revert_directory(reverted.directory, backup)
    reverted.start()
    reverted.supervisor._peers.instance_id = ""
    await wait_until(lambda: reverted.supervisor.pid)
    return reverted, holder, outdated


async def test_outdated_replica_refuses_a_downgraded_peer_until_the_holder_returns(tmp_path):
    async with TunnelledCluster(tmp_path, downgrade_delay=600) as cluster:
        _, holder, outdated = await start_downgraded_replica(cluster, is_upgrade_observed=True)
        with pytest.raises(UnavailableError):
            await outdated.read_keys(timeout=5)
        holder.start()
        for replica in cluster:
            assert await replica.read_keys() == {"saved"}


async def test_downgraded_peer_completes_a_majority_after_the_delay(tmp_path):
    async with TunnelledCluster(tmp_path, downgrade_delay=2) as cluster:
        _, _, outdated = await start_downgraded_replica(cluster, is_upgrade_observed=True)
        await outdated.put("later")
        assert "later" in await outdated.read_keys()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the peer looks like one that was never upgraded")
async def test_replica_that_restarted_in_isolation_refuses_a_downgraded_peer(tmp_path):
    async with TunnelledCluster(tmp_path, downgrade_delay=600, stall_timeout=600) as cluster:
        reverted, _, outdated = await start_downgraded_replica(cluster, is_upgrade_observed=False)
        assert reverted.member_id not in outdated.supervisor._member._select_peers()


@pytest.mark.parametrize(
    ("instance_ids_by_time", "is_delayed"),
    [
        pytest.param({0: "first", 10: ""}, True, id="downgraded"),
        pytest.param({0: "", 10: ""}, False, id="never upgraded"),
        pytest.param({0: "", 10: "first"}, False, id="upgraded"),
        pytest.param({0: "first", 9: "", 10: "second"}, False, id="upgraded again"),
        pytest.param({0: "first", 1: "", 9: "first", 10: ""}, False, id="clone"),
        pytest.param({0: "first", 1: "", 9: "second", 10: ""}, True, id="downgraded twice"),
    ],
)
def test_each_downgrade_delays_the_peer_once(monkeypatch, instance_ids_by_time, is_delayed):
    monkeypatch.setattr("volary.store.supervisor.downgrades.time", clock := Mock())
    delays = DowngradeDelays(15)
    for request_time, instance_id in instance_ids_by_time.items():
        clock.monotonic.return_value = request_time
        delays.record_request("peer", instance_id)
    clock.monotonic.return_value = 20
    assert delays.list_delayed_peers() == ({"peer"} if is_delayed else set())


@pytest.mark.parametrize("has_quorum", [False, True])
def test_quorum_or_report_of_the_upgraded_process_ends_the_delay(has_quorum):
    delays = DowngradeDelays(600)
    delays.record_report("peer", "first")
    delays.record_request("peer", "")
    delays.record_report("peer", "")
    assert delays.list_delayed_peers() == {"peer"}
    if has_quorum:
        delays.record_quorum()
    else:
        delays.record_report("peer", "first")
    delays.record_request("peer", "")
    assert not delays.list_delayed_peers()
