"""Additions and revocations of replicas keep a quorum, and a replaced machine changes nothing."""

import asyncio
import functools
import shutil
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from tests.support.cluster import Cluster, wait_until
from tests.support.etcd import EtcdCluster, SupervisedReplica, revert_directory
from volary.identity.roster import add_members, renew_member, revoke_members, revoke_old_certificates
from volary.identity.signatures import Signer
from volary.operations.administration import change_roster
from volary.protocol.errors import UnavailableError
from volary.protocol.roster import Member, Role
from volary.retry import retry_operation
from volary.store.commit import publisher
from volary.store.supervisor.cluster_api import apply_operation, list_members
from volary.store.supervisor.decisions import merge_claims
from volary.store.supervisor.ledger_check import LedgerCheck
from volary.store.supervisor.messages import AddLearner, DirectoryState, LedgerState, Report
from volary.store.supervisor.voters import Voters

pytestmark = pytest.mark.integration

UNUSED_FINGERPRINT = "0" * 64


async def edit_roster(cluster, edit, replica_index=None, **options):
    admin = await cluster.connect(cluster.admin_id, replica_index, **options)
    return await change_roster(admin, Signer(cluster.consortium.credentials[cluster.admin_id]), edit)


async def stop_and_fail_over(cluster, index):
    await cluster.stop_replica(index)
    await cluster.commit_versions()
    await wait_until(lambda: all(item.get_health().state == "ready" for item in cluster.replicas.values()))


@pytest.mark.parametrize("is_one_down", [False, True])
async def test_revoked_replica_can_be_stopped_as_soon_as_the_request_returns(tmp_path, is_one_down):
    async with Cluster(tmp_path, replica_count=4) as cluster:
        if is_one_down:
            await stop_and_fail_over(cluster, 3)
        await edit_roster(cluster, lambda roster: revoke_members(roster, [cluster.replica_ids[0]]))
        # Only the replica that answered is certain to have applied the removal.
        gateways = [replica.supervisor._gateway for index, replica in cluster.replicas.items() if index != 0]
        member_lists = await asyncio.gather(*map(list_members, gateways))
        expected_urls = {spec.peer_url for spec in cluster.replica_specs[1:]}
        assert expected_urls in [{member.peer_url for member in members} for members in member_lists]
        await cluster.stop_replica(0)
        await cluster.commit_versions()


async def test_replica_that_was_revoked_while_stopped_reports_the_refusal_and_blames_no_peer(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await stop_and_fail_over(cluster, 2)
        await edit_roster(cluster, lambda roster: revoke_members(roster, [cluster.replica_ids[2]]))
        await cluster.start_replicas(2, wait=False)
        supervisor = (await wait_until(lambda: cluster.replicas.get(2))).supervisor
        refusal = f"refuses: the roster does not list this certificate of {cluster.replica_ids[2]}"
        expected_refusals = {f"{member_id} {refusal}" for member_id in cluster.replica_ids[:2]}
        await wait_until(lambda: set((supervisor.wait_reason or "").split("; ")) == expected_refusals)
        assert supervisor.pid is None


async def test_one_crash_just_after_the_roster_change_of_a_revocation_leaves_a_quorum(tmp_path, monkeypatch):
    async with Cluster(tmp_path, replica_count=4) as cluster:
        # Nothing removes a member after the roster change, as if the crash had come first.
        monkeypatch.setattr(Voters, "remove_unlisted_members", AsyncMock())
        monkeypatch.setattr(Voters, "remove_if_confirmed", AsyncMock())
        await edit_roster(cluster, lambda roster: revoke_members(roster, [cluster.replica_ids[0]]))
        await asyncio.gather(cluster.stop_replica(0), cluster.stop_replica(1))
        await cluster.commit_versions()


async def test_running_and_stopped_replica_can_be_revoked_together_while_a_third_is_down(tmp_path):
    async with EtcdCluster(tmp_path, 5) as cluster:
        first, second, *others = await cluster.start()
        members = [member.peer_url for member in await first.list_members()]
        # etcd lists the running replica before the stopped one.
        running, stopped, down = sorted(others, key=lambda item: members.index(cluster.roster[item.member_id].peer_url))
        await asyncio.gather(stopped.kill(), down.kill())
        replicas = {item.member_id: cluster.roster[item.member_id] for item in (first, second, down)}
        await retry_operation(lambda: first.supervisor.prepare_roster_change(replicas, AsyncMock()), 60)
        await running.kill()
        await first.put("saved")


async def test_removal_of_a_voter_during_a_comparison_keeps_the_ledger_confirmed():
    before = LedgerState(1, "hash", 1, frozenset({1, 2, 3, 4}), was_confirmed=True)
    peers = Mock(member_id="own", get_peer_urls=lambda: dict.fromkeys(("own", "kept", "removed", "down"), ""))
    peers.collect_reports = AsyncMock(return_value={})
    check = LedgerCheck(AsyncMock(), peers)
    check.is_confirmed = True
    check.read_state = AsyncMock(side_effect=[before, replace(before, etcd_ids=frozenset({1, 2, 4}))])
    states = {"kept": replace(before, etcd_id=2), "removed": replace(before, etcd_id=3)}
    check._collect_states = AsyncMock(return_value=states)
    await check.compare_ledgers()
    assert check.is_confirmed


async def test_ready_replica_asks_for_a_newer_roster_if_a_peer_has_another_ledger(tmp_path, monkeypatch):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        outdated, peer = cluster.replicas[0], cluster.replicas[1]
        old_data, old_number = outdated.membership.data, outdated.membership.roster.number
        await edit_roster(cluster, lambda roster: revoke_members(roster, [cluster.trainer_ids[0]]))
        await wait_until(lambda: all(item.ledger.view.roster.number > old_number for item in cluster.replicas.values()))
        monkeypatch.setattr(publisher, "MAX_VIEW_AGE_SECONDS", 600)
        outdated.membership.adopt_roster(old_data)
        fetch_ledger_state = outdated.supervisor._peers.fetch_ledger_state

        async def fetch_conflicting_state(peer_id, revision):
            state = await fetch_ledger_state(peer_id, revision)
            return replace(state, hash="other") if peer_id == peer.member_id else state

        monkeypatch.setattr(outdated.supervisor._peers, "fetch_ledger_state", fetch_conflicting_state)
        await wait_until(lambda: outdated.membership.roster.number > old_number, 30)


async def test_second_revocation_removes_no_voter_while_the_first_is_in_progress(tmp_path, monkeypatch):
    async with Cluster(tmp_path, replica_count=4) as cluster:
        await stop_and_fail_over(cluster, 3)
        remove_member, removed_urls, may_remove = Voters._remove_member, set(), asyncio.Event()

        async def delay_removal(voters, member):
            removed_urls.add(member.peer_url)
            if len(removed_urls) > 1:
                raise UnavailableError("a second voter would be removed")
            await may_remove.wait()
            await remove_member(voters, member)

        def revoke_replica(index, **options):
            return edit_roster(cluster, lambda roster: revoke_members(roster, [cluster.replica_ids[index]]), **options)

        monkeypatch.setattr(Voters, "_remove_member", delay_removal)
        first_revocation = asyncio.create_task(revoke_replica(1, replica_index=0))
        await wait_until(lambda: removed_urls)
        with pytest.raises(UnavailableError):
            await revoke_replica(0, replica_index=2, timeout=2)
        may_remove.set()
        await first_revocation
        assert removed_urls == {cluster.replica_specs[1].peer_url}
        await cluster.stop_replica(1)
        await cluster.commit_versions()


async def test_second_revocation_with_outdated_reports_is_refused_after_a_voter_removal(tmp_path, monkeypatch):
    async with Cluster(tmp_path, replica_count=4) as cluster:
        await stop_and_fail_over(cluster, 3)
        ledger, supervisor = cluster.replicas[2].ledger, cluster.replicas[2].supervisor
        claim_removal = functools.partial(ledger.claim_voter_removal, ledger.view.roster_hash)

        def prepare_revocation(index):
            roster = revoke_members(ledger.view.roster, [cluster.replica_ids[index]])
            return supervisor.prepare_roster_change(roster.select_members(Role.REPLICA), claim_removal)

        await retry_operation(lambda: prepare_revocation(1), 60)
        outdated_reports = {
            key: Report(directory_state=DirectoryState.TRUSTED, is_serving=True, fingerprint=member.fingerprints[0])
            for key, member in ledger.view.roster.members.items()
            if key in cluster.replica_ids[:3]
        }
        monkeypatch.setattr(Voters, "_collect_reports", AsyncMock(return_value=outdated_reports))
        with pytest.raises(UnavailableError, match="has begun"):
            await prepare_revocation(0)
        del outdated_reports[cluster.replica_ids[0]]
        with pytest.raises(UnavailableError, match="has begun"):
            await prepare_revocation(0)


@pytest.mark.parametrize("replica_count", [3, 4])
async def test_failed_replica_can_be_revoked_after_an_interrupted_revocation(tmp_path, replica_count):
    async with Cluster(tmp_path, replica_count=replica_count) as cluster:
        ledger, supervisor = cluster.replicas[0].ledger, cluster.replicas[0].supervisor
        replicas = revoke_members(ledger.view.roster, [cluster.replica_ids[1]]).select_members(Role.REPLICA)

        async def claim_and_fail(claim):
            await ledger.claim_voter_removal(ledger.view.roster_hash, claim)
            raise InterruptedError

        with pytest.raises(InterruptedError):
            await retry_operation(lambda: supervisor.prepare_roster_change(replicas, claim_and_fail), 60)
        await cluster.stop_replica(2)
        await edit_roster(cluster, lambda roster: revoke_members(roster, [cluster.replica_ids[2]]))
        await cluster.commit_versions()


def test_claims_are_merged_only_if_both_revocations_leave_a_quorum():
    assert merge_claims("a", "b", "acd", 4) == {"a", "b"}
    assert merge_claims("ab", "a", "cd", 4) == {"a", "b"}
    assert merge_claims("a", "b", "ac", 4) is None
    assert merge_claims("a", "b", "ac", 3) == {"b"}
    assert merge_claims("ab", "c", "ab", 3) is None
    assert merge_claims("c", "ab", "c", 3) is None
    assert merge_claims("a", "ab", "cd", 5) is None
    assert merge_claims("ab", "ab", "cd", 5) == {"a", "b"}


async def test_change_that_would_end_the_quorum_is_refused(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        new_replica = Member(Role.REPLICA, (UNUSED_FINGERPRINT,), cluster.reserve_url(), cluster.reserve_url())
        running_id = cluster.replica_ids[1]
        await edit_roster(cluster, lambda roster: renew_member(roster, running_id, UNUSED_FINGERPRINT))
        await stop_and_fail_over(cluster, 2)
        for edit, message in (
            (lambda roster: add_members(roster, {"new/replica": new_replica}), "2 of 4 replicas would serve"),
            (lambda roster: revoke_old_certificates(roster, [running_id]), "1 of 3 replicas would serve"),
        ):
            with pytest.raises(UnavailableError, match=message):
                await edit_roster(cluster, edit, replica_index=0, timeout=2)
        await edit_roster(cluster, lambda roster: revoke_members(roster, [cluster.replica_ids[2]]))
        await edit_roster(cluster, lambda roster: add_members(roster, {"new/replica": new_replica}))
        await cluster.commit_versions()


@pytest.mark.parametrize(("is_restarted", "is_learner"), [(False, False), (True, False), (True, True)])
async def test_second_replica_that_never_ran_can_be_revoked(tmp_path, is_restarted, is_learner):
    async with Cluster(tmp_path, replica_count=2) as cluster:
        await edit_roster(cluster, lambda roster: revoke_members(roster, [cluster.replica_ids[1]]), replica_index=0)
        await cluster.stop_replica(1)
        new_replica = Member(Role.REPLICA, (UNUSED_FINGERPRINT,), cluster.reserve_url(), cluster.reserve_url())
        await edit_roster(cluster, lambda roster: add_members(roster, {"new/replica": new_replica}), replica_index=0)
        if is_learner:
            await apply_operation(cluster.replicas[0].supervisor._gateway, AddLearner(new_replica.peer_url))
            await cluster.replicas[0].supervisor._member.save_members()
        if is_restarted:
            await cluster.stop_replica(0)
            await cluster.start_replicas(0)
            with pytest.raises(UnavailableError, match="has not yet joined"):
                await cluster.replicas[0].ledger.change_pin(1, True)
        await edit_roster(cluster, lambda roster: revoke_members(roster, ["new/replica"]), replica_index=0)
        await cluster.commit_versions()


async def test_old_machine_of_a_replaced_replica_removes_no_member(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        first, second, replacement = await cluster.start()
        await replacement.kill()
        old_directory = tmp_path / "old"
        replacement.config.data_directory.rename(old_directory)
        replacement.start()
        await replacement.wait_until_voter()
        await first.kill()
        members = await replacement.list_members()

        urls = {key: f"https://127.0.0.1:{cluster._network.reserve_port()}" for key in ("client", "peer")}
        etcd_config = replace(replacement.config.etcd, listen_client_url=urls["client"], listen_peer_url=urls["peer"])
        old_config = replace(replacement.config, data_directory=old_directory, etcd=etcd_config)
        old_machine = SupervisedReplica(cluster, replacement.member_id, old_config)
        cluster.callback(shutil.rmtree, old_directory)
        cluster.push_async_callback(old_machine.kill)
        old_machine.start()
        await wait_until(lambda: "another process answers" in (old_machine.supervisor.wait_reason or ""), 30)
        await asyncio.gather(second.put("saved"), replacement.put("saved"))
        assert await replacement.list_members() == members


async def test_clone_of_a_running_replica_starts_no_etcd_and_keeps_none(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        *_, original = await cluster.start()
        await original.kill()
        backup = original.copy_directory()
        original.start()
        await original.wait_until_voter()

        urls = {key: f"https://127.0.0.1:{cluster._network.reserve_port()}" for key in ("client", "peer")}
        etcd_config = replace(original.config.etcd, listen_client_url=urls["client"], listen_peer_url=urls["peer"])
        config = replace(original.config, data_directory=tmp_path / "clone", etcd=etcd_config)
        clone = SupervisedReplica(cluster, original.member_id, config)
        shutil.copytree(backup, clone.directory)
        revert_directory(clone.directory, backup)
        cluster.push_async_callback(clone.kill)
        clone.start()
        await wait_until(lambda: clone.supervisor.pid or "another process" in (clone.supervisor.wait_reason or ""), 60)
        assert clone.supervisor.pid is None

        # With equal memory, only the process that the peers reach at the replica's URL keeps its etcd.
        clone.supervisor._peers.instance_id = original.supervisor._peers.instance_id
        clone.unreachable_ids = tuple(cluster.replicas)
        cluster.push_async_callback(original.kill)
        cluster.replicas[original.member_id] = clone
        await original.wait_for_reason("it is a clone")
        assert original.supervisor.pid is None
