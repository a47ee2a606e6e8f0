"""Restarts, failover, membership, space and TLS, with real etcd members."""

import asyncio
import os
import resource
import signal
import ssl
import sys
import tempfile

import aiohttp
import msgspec
import psutil
import pytest

from tests.support.cluster import find_etcd, wait_until
from tests.support.etcd import TIMEOUT, TRAINER_ID, DelayProxies, EtcdCluster
from volary.identity.tls import create_client_context
from volary.protocol.errors import InputError, RefusalError, UnavailableError
from volary.retry import retry_operation
from volary.store.config import EtcdConfig
from volary.store.metadata import gateway
from volary.store.metadata.etcd import MAX_VALUE_BYTES
from volary.store.metadata.interface import Transaction
from volary.store.supervisor import cluster_api, initialize_member, running
from volary.store.supervisor.binary import find_binary
from volary.store.supervisor.messages import AddLearner
from volary.store.supervisor.settings import SupervisorSettings

pytestmark = pytest.mark.integration


async def test_power_loss_needs_no_operator_and_a_repeated_init_changes_nothing(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        first, second, third = await cluster.start()
        await first.put("saved")
        await asyncio.gather(*(replica.kill() for replica in cluster))
        for replica in cluster:
            initialize_member(replica.config)
            replica.start()
        assert await second.read_keys() == {"saved"}
        assert second.supervisor.rejoin_count == third.supervisor.rejoin_count == 0


async def test_leader_change_aborts_a_request_and_the_unresponsive_leader_is_restarted(tmp_path, monkeypatch):
    monkeypatch.setitem(gateway.EtcdGateway.call.__kwdefaults__, "timeout_seconds", 600)
    async with EtcdCluster(tmp_path, max_unanswered_polls=1) as cluster:
        await cluster.start()
        leader = await cluster.find_leader()
        follower = next(replica for replica in cluster if replica is not leader)
        await follower.put("before")
        paused_pid = leader.supervisor.pid
        os.kill(paused_pid, signal.SIGSTOP)
        await wait_until(lambda: psutil.Process(paused_pid).status() == psutil.STATUS_STOPPED)
        with pytest.raises(UnavailableError, match="leader change"):
            await follower.supervisor.metadata.transact([Transaction([], [("unknown", b"")])])
        await follower.put("after")
        assert await leader.read_keys() >= {"before", "after"}
        assert leader.supervisor.pid != paused_pid


async def test_etcd_is_restarted_while_writes_to_disk_fail_and_keeps_its_directory(tmp_path):
    is_full_path, starts_path, wrapper = tmp_path / "is_full", tmp_path / "starts", tmp_path / "etcd"
    binary = find_etcd()
    wrapper.write_text(
        f'#!/bin/sh\nif [ -e "{is_full_path}" ]; then echo >> "{starts_path}"; ulimit -f 0; fi\nexec "{binary}" "$@"\n'
    )
    wrapper.chmod(0o755)
    starts_path.touch()
    async with EtcdCluster(tmp_path) as cluster:
        first, second, _ = cluster
        etcd_config = msgspec.structs.replace(second.config.etcd, binary=wrapper)
        second.config = msgspec.structs.replace(second.config, etcd=etcd_config)
        await cluster.start()
        is_full_path.touch()
        resource.prlimit(second.supervisor.pid, resource.RLIMIT_FSIZE, (0, 0))
        await first.put("saved")
        await wait_until(lambda: len(starts_path.read_text()) >= 4)
        is_full_path.unlink()
        assert await second.read_keys() == {"saved"}
        assert second.supervisor.rejoin_count == 0


async def test_replica_is_replaced_and_an_old_roster_removes_nobody(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.start()
        leader = await cluster.find_leader()
        first, second = (replica for replica in cluster if replica is not leader)
        await leader.put("saved")
        old_roster = dict(cluster.roster)
        new_replica = cluster.add_replica()
        new_replica.roster = old_roster
        new_replica.start()
        assert await new_replica.read_keys() == {"saved"}
        leader.roster = old_roster
        await asyncio.sleep(4 * cluster.settings.removal_delay)
        assert len(await first.list_members()) == 4
        assert new_replica.supervisor.rejoin_count == 1

        new_replica.roster = cluster.roster
        del cluster.roster[leader.member_id]
        await wait_until(lambda: "roster does not list" in (leader.supervisor.wait_reason or ""))
        await second.kill()
        await first.put("after")
        expected_urls = {member.peer_url for member in cluster.roster.values()}
        assert {member.peer_url for member in await first.list_members()} == expected_urls


async def test_replaced_voter_is_removed_before_its_successor_votes(tmp_path):
    async with EtcdCluster(tmp_path, removal_delay=600) as cluster:
        first, second, third = await cluster.start()
        await third.kill()
        del cluster.roster[third.member_id]
        await first.put("saved")
        await second.read_keys()
        successor = cluster.add_replica()
        successor.start()
        await successor.wait_until_voter()
        await first.kill()
        assert await successor.read_keys() == {"saved"}


async def test_space_alarm_is_disarmed_and_the_file_shrinks(tmp_path):
    """The writes are plain puts, because etcd does not count a nested transaction against its quota."""
    quota_bytes = 4 * 2**20
    settings = {"quota_bytes": quota_bytes, "compaction_seconds": 1, "min_defragment_bytes": 2**19}
    async with EtcdCluster(tmp_path, 1, **settings) as cluster:
        (replica,) = await cluster.start()

        async def put_value(value):
            await replica.supervisor._gateway.call("kv/put", {"key": b"key", "value": value}, gateway.Response)

        with pytest.raises(UnavailableError, match="space exceeded"):
            for _ in range(200):
                await put_value(bytes(2**19))
        assert await replica.read_keys() == {"key"}
        await retry_operation(lambda: put_value(b""), TIMEOUT, max_delay=0.1)

        async def has_small_database():
            """The quota applies to `db_size`. The file's length also includes what each write may preallocate."""
            status = await retry_operation(lambda: cluster_api.get_status(replica.supervisor._gateway), TIMEOUT)
            return 0 < status.db_size < quota_bytes / 2

        await wait_until(has_small_database)


async def test_defragmentation_may_outlast_the_stall_timeout(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path, 1, stall_timeout=2, fence_timeout=6, max_unanswered_polls=3) as cluster:
        (replica,) = await cluster.start()
        outcomes = asyncio.Queue()

        async def defragment_slowly(_):
            """Like a real defragmentation, the pause blocks every write."""
            process = psutil.Process(replica.supervisor.pid or -1)
            process.suspend()
            try:
                await asyncio.sleep(15)
            except asyncio.CancelledError:
                outcomes.put_nowait("stopped")
                raise
            finally:
                process.resume()
            outcomes.put_nowait("finished")

        monkeypatch.setattr(cluster_api, "defragment_database", defragment_slowly)
        monkeypatch.setattr(running, "should_defragment", lambda *_: True)
        outcome = await asyncio.wait_for(outcomes.get(), TIMEOUT)
        monkeypatch.undo()
        assert outcome == "finished"
        await replica.put("saved")


@pytest.mark.filterwarnings("ignore:Sending a large body:ResourceWarning")
async def test_request_that_can_never_succeed_is_not_retried(tmp_path):
    async with EtcdCluster(tmp_path, 1) as cluster:
        (replica,) = await cluster.start()
        await replica.put("largest", bytes(MAX_VALUE_BYTES))
        for size in (MAX_VALUE_BYTES + 1, 2**22):
            with pytest.raises(RefusalError, match=f"{size} bytes"):
                await replica.put("key", bytes(size))
        call = replica.supervisor._gateway.call
        with pytest.raises(RefusalError, match="gRPC code 3"):
            await retry_operation(lambda: call("kv/put", {"key": b""}, gateway.Response), TIMEOUT)
        with pytest.raises(gateway.RevisionRangeError):
            await retry_operation(lambda: call("kv/range", {"key": b"key", "revision": 99}, gateway.Response), TIMEOUT)


async def test_replica_runs_without_a_writable_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", "/proc")
    async with EtcdCluster(tmp_path, 2) as cluster:
        first, second = await cluster.start()
        await first.put("saved")
        assert await second.read_keys() == {"saved"}


async def test_rejoin_and_failover_at_80_ms_round_trips(tmp_path):
    async with (
        DelayProxies(0.08) as proxies,
        EtcdCluster(tmp_path, 3, SupervisorSettings(), proxies.add_proxy) as cluster,
    ):
        await cluster.start()
        leader = await cluster.find_leader()
        await leader.put("saved")
        await leader.kill()
        leader.wipe()
        leader.start()
        assert await leader.read_keys() == {"saved"}


async def test_only_replicas_reach_the_peer_port_and_only_the_owner_the_client_port(tmp_path):
    async def is_admitted(url, context):
        async with aiohttp.ClientSession() as session:
            try:
                async with session.get(f"{url}/version", ssl=context) as response:
                    return response.status == 200
            except aiohttp.ClientConnectionError:
                return False

    async with EtcdCluster(tmp_path, 1) as cluster:
        (replica,) = await cluster.start()
        credentials = cluster.consortium.credentials
        peer_url = replica.config.etcd.listen_peer_url
        learner = cluster.add_replica()
        await cluster_api.apply_operation(
            replica.supervisor._gateway, AddLearner(cluster.roster[learner.member_id].peer_url)
        )
        contexts = {
            "owner": create_client_context(replica.config.credentials),
            "replica": create_client_context(learner.config.credentials),
            "trainer": create_client_context(credentials[TRAINER_ID]),
            "admin": create_client_context(credentials[cluster.consortium.admin_id]),
            "anonymous": ssl.create_default_context(cafile=replica.config.credentials.authority_certificate),
        }
        await wait_until(lambda: is_admitted(peer_url, contexts["replica"]))
        for url, expected in (
            (peer_url, {"owner", "replica"}),
            (replica.config.etcd.listen_client_url, {"owner"}),
        ):
            assert {name for name, context in contexts.items() if await is_admitted(url, context)} == expected


async def test_child_dies_when_its_parent_is_killed():
    program = """if True:
        import asyncio
        from volary.store.supervisor.process import run_process

        async def main():
            async with run_process(["/bin/sleep", "600"]) as process:
                print(process.pid, flush=True)
                await process.wait_for_exit()

        asyncio.run(main())
    """
    parent = await asyncio.create_subprocess_exec(sys.executable, "-c", program, stdout=asyncio.subprocess.PIPE)
    child = psutil.Process(int(await parent.stdout.readline()))
    parent.kill()
    await parent.communicate()

    def has_exited():
        try:
            return child.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    await wait_until(has_exited)


@pytest.mark.parametrize(
    ("version", "is_supported"),
    [
        *((version, False) for version in ("3.4.45", "3.5.6", "3.5.27", "3.6.8", "3.7.1", "")),
        ("3.5.28", True),
        ("3.6.9", True),
    ],
)
def test_version_check(tmp_path, version, is_supported):
    config = EtcdConfig(binary=tmp_path / "etcd")
    with pytest.raises(InputError, match="cannot run"):
        find_binary(config)
    config.binary.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    config.binary.chmod(0o755)
    if is_supported:
        assert ".".join(map(str, find_binary(config).version)) == version
    else:
        with pytest.raises(InputError, match=r"install etcd 3\.5\.28"):
            find_binary(config)
