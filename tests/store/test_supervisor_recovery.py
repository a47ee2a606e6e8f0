"""Recovery from empty, old and damaged directories, with real etcd members."""

import asyncio
import os
import subprocess

import pytest

from tests.support.cluster import wait_until
from tests.support.etcd import EtcdCluster
from volary.protocol.encoding import decode_object
from volary.protocol.errors import UnavailableError
from volary.store.supervisor import initialize_member
from volary.store.supervisor.directory import Marker, MemberDirectory
from volary.store.supervisor.messages import AddLearner, PromoteLearner, RemoveMember, Request
from volary.store.supervisor.wal import WriteAheadLog

pytestmark = pytest.mark.integration


@pytest.fixture
async def cluster(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        yield cluster


def bypass_gate(replica):
    """Make an old directory indistinguishable from a current one, as a block-level rollback does."""
    MemberDirectory(replica.directory).write_marker(Marker())


async def assert_all_vote(cluster, expected_keys):
    await cluster.wait_until_voters()
    for replica in cluster:
        assert await replica.read_keys() == expected_keys
        members = await replica.list_members()
        assert sorted(member.peer_url for member in members if not member.is_learner) == sorted(
            member.peer_url for member in cluster.roster.values()
        )


async def write_to_bare_majority(cluster):
    """Stop all members, with the key "saved" only on `first` and `second`. The backup of `second` lacks it."""
    first, second, third = await cluster.start()
    await first.put("old")
    await second.read_keys()
    backup = second.copy_directory()
    await third.kill()
    await first.put("saved")
    await asyncio.gather(first.kill(), second.kill())
    return first, second, third, backup


async def test_without_the_gate_an_old_disk_loses_an_acknowledged_write(cluster):
    _, second, third, backup = await write_to_bare_majority(cluster)
    second.restore_directory(backup)
    bypass_gate(second)
    second.start(skips_gate=True)
    third.start(skips_gate=True)
    assert await third.read_keys() == {"old"}


@pytest.mark.parametrize("fault", ["old disk", "wipe and init"])
async def test_with_the_gate_the_write_survives(cluster, fault):
    first, second, third, backup = await write_to_bare_majority(cluster)
    if fault == "old disk":
        second.restore_directory(backup)
    else:
        second.wipe()
        initialize_member(second.config)
    second.start()
    third.start()
    await third.wait_for_reason(f"waiting for {first.member_id}")
    with pytest.raises(UnavailableError):
        await third.read_keys(timeout=1.5)
    assert second.supervisor.pid is None
    first.start()
    await assert_all_vote(cluster, {"old", "saved"})
    assert [replica.supervisor.rejoin_count for replica in cluster] == [0, 1, 0]


async def test_tocommit_panic_and_corrupt_files_lead_to_a_rejoin(cluster):
    await cluster.start()
    leader = await cluster.find_leader()
    follower = next(replica for replica in cluster if replica is not leader)

    def roll_back():
        follower.restore_directory(backup)
        bypass_gate(follower)

    def corrupt_database():
        (follower.directory / "member/snap/db").write_bytes(b"\xff" * 65536)

    def corrupt_log():
        with min(follower.directory.glob("member/wal/*.wal")).open("r+b") as file:
            file.seek(200)
            file.write(b"corrupt")

    await follower.kill()
    backup = follower.copy_directory()
    follower.start()
    keys = set()
    for damage_directory in (roll_back, corrupt_database, corrupt_log):
        keys.add(damage_directory.__name__)
        await follower.put(damage_directory.__name__)
        await follower.read_keys()
        await follower.kill()
        damage_directory()
        follower.start()
        await assert_all_vote(cluster, keys)
        assert follower.supervisor.rejoin_count == 1, damage_directory.__name__


@pytest.mark.parametrize("is_wiped", [False, True])
async def test_rejoin_continues_after_a_crash_at_every_step(cluster, is_wiped):
    first, second, third = await cluster.start()
    await first.put("saved")
    await second.kill()
    MemberDirectory(second.directory).distrust()
    summary = WriteAheadLog(second.directory / "member/wal").read_summary()
    if is_wiped:
        second.wipe()
    for operation_type in (RemoveMember, AddLearner, PromoteLearner):
        is_applied = asyncio.Event()

        async def drop_reply(body, operation_type=operation_type, is_applied=is_applied):
            if isinstance(decode_object(body, Request).operation, operation_type):
                is_applied.set()
                await asyncio.Future()

        second.intercept_reply = drop_reply
        second.start()
        await wait_until(is_applied.is_set)
        await second.kill()
    assert is_wiped or WriteAheadLog(second.directory / "retired/wal").read_summary() == summary
    await asyncio.gather(first.kill(), third.kill())
    second.intercept_reply = None
    first.wipe()
    for replica in cluster:
        replica.start()
    assert await second.read_keys() == {"saved"}


async def test_five_members_rejoin_with_one_down_two_at_once_and_past_a_stopped_learner(tmp_path):
    async with EtcdCluster(tmp_path, 5) as cluster:
        first, second, third, *_ = await cluster.start()
        await first.put("saved")
        await asyncio.gather(second.kill(), third.kill())
        second.wipe()
        third.wipe()
        second.start()
        await wait_until(lambda: second.supervisor.pid)
        await second.kill()
        assert sum(member.is_learner for member in await first.list_members()) == 1
        third.start()
        assert await third.read_keys() == {"saved"}
        await third.kill()
        third.wipe()
        second.start()
        third.start()
        await assert_all_vote(cluster, {"saved"})


async def test_first_start_waits_for_every_init_and_a_wipe_while_running_is_repaired(cluster):
    first, second, _ = cluster
    for replica in cluster:
        initialize_member(replica.config)
    second.wipe()
    for replica in cluster:
        replica.start()
    await first.wait_for_reason(f"{second.member_id}: empty")
    await second.kill()
    initialize_member(second.config)
    second.start()
    await first.put("saved")
    await assert_all_vote(cluster, {"saved"})
    first.directory.rename(first.directory.with_name("detached"))
    await wait_until(lambda: first.supervisor.rejoin_count)
    await assert_all_vote(cluster, {"saved"})


async def test_rejoin_keeps_the_replaced_log(cluster):
    first, second, _ = await cluster.start()
    await second.put("saved")
    await first.kill()
    first.restore_directory(first.copy_directory())
    summary = WriteAheadLog(first.directory / "member/wal").read_summary()
    first.start()
    await assert_all_vote(cluster, {"saved"})
    assert WriteAheadLog(first.directory / "previous/wal").read_summary() == summary


async def test_majority_that_is_restored_from_files_does_not_serve(cluster):
    first, second, third = await cluster.start()
    await first.put("saved")
    await asyncio.gather(*(replica.kill() for replica in cluster))
    for replica in (first, second):
        replica.restore_directory(replica.copy_directory())
    for replica in cluster:
        replica.start()
    await third.wait_for_reason(f"{first.member_id}: suspect, {second.member_id}: suspect")
    assert '"Restore"' in third.supervisor.wait_reason
    assert first.supervisor.pid is second.supervisor.pid is None


async def test_store_serves_after_a_change_of_all_owners_and_modes(cluster):
    first, *_ = await cluster.start()
    await first.put("saved")
    await asyncio.gather(*(replica.kill() for replica in cluster))
    for replica in cluster:
        for command in (["chmod", "-R", "g+rwX"], ["chown", "-R", str(os.getuid())]):
            subprocess.run([*command, replica.config.data_directory], check=True)
        replica.start()
    await assert_all_vote(cluster, {"saved"})
    assert [replica.supervisor.rejoin_count for replica in cluster] == [0, 0, 0]
