"""A reverted disk beside a replica that ran without the last writes, and the return of their only holder."""

import asyncio
import dataclasses
from unittest.mock import AsyncMock, Mock

import psutil
import pytest
from msgspec.structs import replace

from tests.store.test_reverted_disk import revert_directory
from tests.store.test_supervisor_access import TunnelledCluster
from tests.support.cluster import wait_until
from tests.support.etcd import EtcdCluster
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.store.supervisor.decisions import PeerRestriction, is_unvouched_start
from volary.store.supervisor.messages import CompareLog, DirectoryState, EntryDigest, Report

pytestmark = pytest.mark.integration


def block_peer_connections(replica, peer):
    """In a `TunnelledCluster`, the two etcd members then cannot connect in either direction."""
    replica.roster = replica.roster | {
        peer.member_id: replace(replica.roster[peer.member_id], fingerprints=("0" * 64,))
    }


async def test_start_waits_for_the_holder_although_an_isolated_replica_kept_running(tmp_path):
    settings = {"unvouched_start_seconds": 600, "stall_timeout": 600, "max_unanswered_polls": 10_000}
    async with EtcdCluster(tmp_path, **settings) as cluster:
        reverted, intact, isolated = await cluster.start()
        backup = reverted.copy_directory()
        for _ in range(2):
            await isolated.read_keys()
        process = psutil.Process(isolated.supervisor.pid or -1)
        process.suspend()
        await intact.put("saved")
        await asyncio.gather(reverted.kill(), intact.kill())
        process.resume()
        await wait_until(lambda: not isolated.supervisor._create_report().is_serving)
        revert_directory(reverted.directory, backup)
        reverted.start()
        await wait_until(lambda: "whose log may be newer" in (reverted.supervisor.wait_reason or ""))
        intact.start()
        for replica in cluster:
            assert await replica.read_keys() == {"saved"}


async def test_start_waits_for_a_holder_that_was_absent_from_the_last_quorum_of_the_running_replica(tmp_path):
    async with EtcdCluster(tmp_path, unvouched_start_seconds=600) as cluster:
        reverted, running, holder = await cluster.start()
        backup = reverted.copy_directory()
        # The holder answers no supervisor, as if it were paused, and its etcd votes without another start.
        holder.is_silent = True
        for _ in range(2):
            digest = running.supervisor._member.ledger_check.confirmed_digest
            await wait_until(lambda old=digest: running.supervisor._member.ledger_check.confirmed_digest is not old)
        process = psutil.Process(running.supervisor.pid or -1)
        process.suspend()
        await reverted.put("saved")
        await asyncio.gather(reverted.kill(), holder.kill())
        process.kill()
        revert_directory(reverted.directory, backup)
        reverted.start()
        await wait_until(
            lambda: reverted.supervisor.pid or "whose log may be newer" in (reverted.supervisor.wait_reason or "")
        )
        assert reverted.supervisor.pid is None
        holder.is_silent = False
        holder.start()
        for replica in cluster:
            assert await replica.read_keys() == {"saved"}


@pytest.mark.parametrize("is_stopped_replica_restarted", [False, True])
async def test_restart_beside_a_running_replica_serves_after_its_wait(tmp_path, is_stopped_replica_restarted):
    async with EtcdCluster(tmp_path, unvouched_start_seconds=600 if is_stopped_replica_restarted else 2) as cluster:
        restarted, running, stopped = await cluster.start()
        await stopped.kill()
        await running.put("saved")
        await restarted.kill()
        await wait_until(lambda: not running.supervisor._create_report().is_serving)
        restarted.start()
        if is_stopped_replica_restarted:
            await wait_until(lambda: "whose log may be newer" in (restarted.supervisor.wait_reason or ""))
            stopped.start()
        assert await restarted.read_keys() == {"saved"}


@pytest.mark.parametrize(("lost_count", "later_count"), [(60, 1), (1, 60)])
async def test_holder_at_a_cold_start_adds_no_entry_and_reports_the_loss(tmp_path, lost_count, later_count):
    async with EtcdCluster(tmp_path, rejoin_delay=0, max_cold_start_seconds=1) as cluster:
        reverted, intact, outdated = await cluster.start()
        await wait_until(lambda: all(replica.supervisor._create_report().was_confirmed for replica in cluster))
        await outdated.kill()
        backup = reverted.copy_directory()
        for _ in range(lost_count):
            await intact.put("lost")
        for _ in range(2):
            await intact.read_keys()
        await asyncio.gather(reverted.kill(), intact.kill())
        revert_directory(reverted.directory, backup)
        reverted.start()
        outdated.start()
        for _ in range(later_count):
            await reverted.put("later")
        await outdated.read_keys()
        await wait_until(lambda: reverted.supervisor._create_report().was_confirmed)
        await asyncio.gather(reverted.kill(), outdated.kill())

        loss_reporter = Mock(
            report_lost_write=AsyncMock(), get_indexed_version=lambda: 0, sample_version_hashes=lambda _: ()
        )
        for replica in (reverted, intact):
            replica.start()
            replica.supervisor.set_loss_reporter(loss_reporter)
        await wait_until(
            lambda: all("entries differ" in (item.supervisor.wait_reason or "") for item in (reverted, intact))
        )
        outdated.start()
        outdated.supervisor.set_loss_reporter(loss_reporter)
        for replica in cluster:
            assert await replica.read_keys() == {"later"}
        loss_reporter.report_lost_write.assert_awaited()


def test_only_a_serving_majority_ends_the_wait_for_a_silent_replica():
    replica_ids = ["own", "second", "third", "fourth", "silent"]
    stopped = Report(directory_state=DirectoryState.TRUSTED)
    serving = Report(directory_state=DirectoryState.TRUSTED, is_serving=True)
    reports = {"own": stopped, "second": serving, "third": serving, "fourth": stopped}
    assert is_unvouched_start("own", replica_ids, reports)
    assert not is_unvouched_start("own", replica_ids, reports | {"fourth": serving})


async def test_start_waits_for_the_holder_although_no_other_replica_answers(tmp_path):
    async with EtcdCluster(tmp_path, unvouched_start_seconds=600, cold_start_seconds=0) as cluster:
        reverted, holder, outdated = await cluster.start()
        await outdated.kill()
        backup = reverted.copy_directory()
        await holder.put("saved")
        await asyncio.gather(reverted.kill(), holder.kill())
        revert_directory(reverted.directory, backup)
        reverted.start()
        await wait_until(lambda: reverted.supervisor.pid or reverted.supervisor.wait_reason)
        assert reverted.supervisor.pid is None
        outdated.start()
        holder.start()
        for replica in cluster:
            assert await replica.read_keys() == {"saved"}


@pytest.mark.parametrize("is_holder_reachable", [True, False])
async def test_overdue_start_beside_a_cut_link_prefers_the_holder_of_the_newest_log(tmp_path, is_holder_reachable):
    stall_timeout = 600 if is_holder_reachable else 4
    async with TunnelledCluster(tmp_path, max_cold_start_seconds=1, stall_timeout=stall_timeout) as cluster:
        reverted, holder, outdated = await cluster.start()
        await outdated.kill()
        backup = reverted.copy_directory()
        await holder.put("saved")
        await asyncio.gather(reverted.kill(), holder.kill())
        revert_directory(reverted.directory, backup)
        block_peer_connections(holder, outdated)
        if not is_holder_reachable:
            block_peer_connections(holder, reverted)
        settings = cluster.settings
        # The two outdated members would win every race for the election.
        cluster.settings = dataclasses.replace(settings, election_timeout=5)
        holder.start()
        cluster.settings = settings
        outdated.start()
        await wait_until(lambda: holder.supervisor.pid and outdated.supervisor.pid)
        reverted.start()
        assert await reverted.read_keys() == ({"saved"} if is_holder_reachable else set())


@pytest.mark.parametrize(("is_reverted_started_last", "is_report_stale"), [(True, False), (False, False), (True, True)])
async def test_no_outdated_log_is_elected_while_the_holder_waits_at_its_gate(
    tmp_path, is_reverted_started_last, is_report_stale
):
    async with TunnelledCluster(tmp_path, max_cold_start_seconds=1, stall_timeout=600) as cluster:
        reverted, holder, outdated = await cluster.start()
        await outdated.kill()
        backup = reverted.copy_directory()
        await holder.put("saved")
        await asyncio.gather(reverted.kill(), holder.kill())
        revert_directory(reverted.directory, backup)
        block_peer_connections(holder, outdated)
        holder.unreachable_ids, outdated.unreachable_ids = {outdated.member_id}, {holder.member_id, reverted.member_id}
        settings = cluster.settings
        cluster.settings = dataclasses.replace(settings, unvouched_start_seconds=600)
        holder.start()
        cluster.settings = settings
        await wait_until(lambda: holder.supervisor.wait_reason)
        for replica in (outdated, reverted) if is_reverted_started_last else (reverted, outdated):
            replica.start()
            await wait_until(lambda replica=replica: replica.supervisor.pid)
            if is_report_stale and replica is outdated:
                # As just after a pause, when etcd still names its old leader.
                create_report = outdated.supervisor._create_report
                outdated.supervisor._create_report = lambda create=create_report: replace(create(), is_serving=True)
        vars(outdated.supervisor).pop("_create_report", None)
        outdated.unreachable_ids = {holder.member_id}
        with pytest.raises(UnavailableError):
            await reverted.read_keys(timeout=3)
        assert holder.supervisor.pid is None
        holder.unreachable_ids = ()
        assert await reverted.read_keys() == {"saved"}


async def test_wait_for_the_newest_log_runs_during_the_wait_for_a_silent_replica(tmp_path):
    async with EtcdCluster(tmp_path, unvouched_start_seconds=600, max_cold_start_seconds=2) as cluster:
        outdated, newest, silent = await cluster.start()
        await outdated.kill()
        await newest.put("saved")
        await asyncio.gather(newest.kill(), silent.kill())
        newest.unreachable_ids = silent.unreachable_ids = set(cluster.replicas)
        newest.start()
        outdated.start()
        await wait_until(lambda: f"for {silent.member_id}, whose" in (outdated.supervisor.wait_reason or ""))
        await asyncio.sleep(cluster.settings.max_cold_start_seconds)
        silent.wipe()
        silent.start()
        await wait_until(lambda: outdated.supervisor.pid)
        member_ids = frozenset({outdated.member_id, newest.member_id})
        assert outdated.supervisor._restriction == PeerRestriction(member_ids, cluster.settings.stall_timeout)


async def test_member_that_is_restarted_as_stalled_does_not_wait_again_for_an_unreachable_newest_log(tmp_path):
    async with TunnelledCluster(tmp_path, max_cold_start_seconds=0, stall_timeout=600) as cluster:
        stalled, newest, outdated = await cluster.start()
        await outdated.kill()
        backup = stalled.copy_directory()
        await newest.put("lost")
        await asyncio.gather(stalled.kill(), newest.kill())
        revert_directory(stalled.directory, backup)
        for replica, peer in ((newest, stalled), (newest, outdated), (outdated, stalled)):
            block_peer_connections(replica, peer)
        outdated.unreachable_ids = {newest.member_id, stalled.member_id}
        for replica in (newest, outdated):
            replica.start()
        await wait_until(lambda: newest.supervisor.pid and outdated.supervisor.pid)
        settings = cluster.settings
        cluster.settings = dataclasses.replace(settings, stall_timeout=1)
        stalled.start()
        await wait_until(lambda: stalled.supervisor.pid or stalled.supervisor._stall_count)
        # These apply from the next start. A second delay or restriction would outlast the test.
        stalled.supervisor._settings = dataclasses.replace(settings, max_cold_start_seconds=600)
        await wait_until(lambda: stalled.supervisor._stall_count)
        outdated.roster, outdated.unreachable_ids = cluster.roster, ()
        await stalled.put("saved")


async def test_holder_that_reaches_one_serving_replica_reports_the_loss_and_keeps_its_log(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        reverted, holder, outdated = await cluster.start()
        await wait_until(lambda: all(replica.supervisor._create_report().was_confirmed for replica in cluster))
        await outdated.kill()
        backup = reverted.copy_directory()
        await holder.put("lost")
        for _ in range(2):
            await holder.read_keys()
        await asyncio.gather(reverted.kill(), holder.kill())
        revert_directory(reverted.directory, backup)
        loss_reporter = Mock(
            report_lost_write=AsyncMock(), get_indexed_version=lambda: 0, sample_version_hashes=lambda _: ()
        )
        for replica in (reverted, outdated):
            replica.start()
            replica.supervisor.set_loss_reporter(loss_reporter)
        for _ in range(60):
            await reverted.put("later")
        await wait_until(lambda: reverted.supervisor._create_report().was_confirmed)
        holder.unreachable_ids = {outdated.member_id}
        holder.start()
        await wait_until(lambda: loss_reporter.report_lost_write.await_count, 30)
        assert holder.supervisor._create_report().directory_state is DirectoryState.TRUSTED


async def test_log_is_not_discarded_on_the_answer_of_one_peer(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        first, second, third = await cluster.start()
        for replica in (second, third):
            replica.supervisor._log_check.compare_peer_log = AsyncMock(return_value=replica is second)
        serving = Report(directory_state=DirectoryState.TRUSTED, is_serving=True, instance_id="instance")
        reports = dict.fromkeys((second.member_id, third.member_id), serving)
        request = CompareLog(EntryDigest(1, ""), None, 0)
        assert not any([await first.supervisor._peers.compare_log(reports, request) for _ in range(30)])
        third.supervisor._log_check.compare_peer_log.return_value = True
        assert await first.supervisor._peers.compare_log(reports, request)


@pytest.mark.parametrize("race", ["database write", "confirmation"])
async def test_isolated_member_notes_its_last_write_despite_a_race(tmp_path, race):
    async with EtcdCluster(tmp_path, 1, checkpoint_seconds=600, stall_timeout=600) as cluster:
        (replica,) = await cluster.start()
        log_check, member = replica.supervisor._log_check, replica.supervisor._member
        await replica.read_keys()
        if race == "confirmation":
            log_check.read_own_entries()
        else:
            replica.supervisor._directory.read_applied_index = Mock(side_effect=IntegrityError("invalid database"))
        await replica.put("saved")
        for _ in range(2):
            await replica.read_keys()
        member._settings = dataclasses.replace(cluster.settings, stall_timeout=0)
        member.ledger_check.compare_ledgers = AsyncMock()
        await wait_until(lambda: log_check._own_entries and log_check._own_entries.last_write, 20)


async def start_reverted_and_revoked_replica(cluster):
    """Return the reverted, the intact and the revoked replica. The first two are partitioned from each other."""
    reverted, intact, revoked = await cluster.start()
    await revoked.kill()
    backup, old_roster = reverted.copy_directory(), dict(cluster.roster)
    del cluster.roster[revoked.member_id]
    (replacement := cluster.add_replica()).start()
    await replacement.wait_until_voter()

    async def has_three_members():
        return len(await intact.list_members()) == 3

    await wait_until(has_three_members)
    await reverted.kill()
    revert_directory(reverted.directory, backup)
    intact.unreachable_ids = replacement.unreachable_ids = {reverted.member_id}
    for replica in (reverted, revoked):
        replica.roster, replica.unreachable_ids = old_roster, {intact.member_id}
        block_peer_connections(replica, intact)
        replica.start()
    return reverted, intact, revoked


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the two are a majority of their outdated roster")
async def test_reverted_and_revoked_replica_form_no_second_store(tmp_path):
    async with TunnelledCluster(tmp_path, rejoin_delay=0) as cluster:
        reverted, intact, _ = await start_reverted_and_revoked_replica(cluster)
        await reverted.put("lost")
        assert await reverted.read_keys() == await intact.read_keys()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is a majority of its outdated roster")
async def test_founder_reverted_to_before_the_store_grew_forms_no_second_store(tmp_path):
    async with TunnelledCluster(tmp_path, 1) as cluster:
        (founder,) = await cluster.start()
        backup, old_roster = founder.copy_directory(), dict(cluster.roster)
        for _ in range(2):
            (added := cluster.add_replica()).start()
            await added.wait_until_voter()
        await founder.kill()
        revert_directory(founder.directory, backup)
        founder.roster = old_roster
        founder.start()
        await founder.put("lost")
        assert await founder.read_keys() == await added.read_keys()


async def test_member_of_a_second_store_reports_its_writes_before_it_rejoins(tmp_path):
    async with TunnelledCluster(tmp_path, rejoin_delay=0, stall_timeout=600) as cluster:
        reverted, intact, revoked = await start_reverted_and_revoked_replica(cluster)
        loss_reporter = Mock(
            report_lost_write=AsyncMock(), get_indexed_version=lambda: 0, sample_version_hashes=lambda _: ()
        )
        intact.supervisor.set_loss_reporter(loss_reporter)
        await reverted.put("lost")
        for _ in range(2):
            await reverted.read_keys()
        reverted.unreachable_ids, intact.unreachable_ids = {revoked.member_id}, ()
        ledger_check = reverted.supervisor._member.ledger_check
        ledger_check.compare_ledgers = AsyncMock(side_effect=IntegrityError("its ledger differs"))
        await wait_until(lambda: reverted.supervisor.rejoin_count)
        loss_reporter.report_lost_write.assert_awaited()
