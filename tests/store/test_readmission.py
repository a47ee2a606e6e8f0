"""Nothing that a revoked member did counts for the next member with its ID."""

import asyncio

import pytest

from tests.support.cluster import AGGREGATOR_ID, OBSERVER_ID, Cluster, wait_until
from volary.aggregator.reports import VersionResult, publish_results
from volary.identity.pem import load_authority
from volary.identity.provisioning import MemberSpec, provision_member
from volary.identity.roster import add_members, revoke_members
from volary.identity.signatures import Signer
from volary.operations.administration import change_roster
from volary.operations.audit import AuditScope, audit_store
from volary.protocol.errors import RefusalError
from volary.protocol.evaluation import EvaluationReport
from volary.protocol.messages import SubmitQuery, UpdateState
from volary.protocol.update import compute_update_id

pytestmark = pytest.mark.integration


async def revoke_member(cluster, member_id):
    admin, signer = await cluster.connect(cluster.admin_id), Signer(cluster.consortium.credentials[cluster.admin_id])
    await change_roster(admin, signer, lambda roster: revoke_members(roster, [member_id]))


async def replace_member(cluster, member_id):
    """Revoke `member_id`, and add it again with a new key."""
    consortium, admin = cluster.consortium, await cluster.connect(cluster.admin_id)
    signer, spec = (
        Signer(consortium.credentials[cluster.admin_id]),
        MemberSpec(member_id, consortium.roster.members[member_id].role),
    )
    await revoke_member(cluster, member_id)
    credentials, member = provision_member(consortium.directory, load_authority(consortium.directory), spec)
    consortium.credentials[member_id] = credentials
    await change_roster(admin, signer, lambda roster: add_members(roster, {member_id: member}))


async def submit_update(cluster, trainer, sequence=1, base_version=0):
    client = await cluster.connect(trainer)
    return (await client.submit_update(*cluster.create_update(trainer, sequence, base_version))).update_id


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_pending_update_is_rejected_and_those_of_members_are_merged(tmp_path, replica_count):
    async with Cluster(tmp_path, replica_count=replica_count) as cluster:
        first, revoked, *others = cluster.trainer_ids
        observer = await cluster.connect(AGGREGATOR_ID)
        update_ids = [await submit_update(cluster, first)]
        revoked_id = await submit_update(cluster, revoked)
        await replace_member(cluster, revoked)
        assert (await observer.get_outcome(revoked_id)).reason == "revoked"
        update_ids += [await submit_update(cluster, revoked, 2), await submit_update(cluster, others[0])]
        await wait_until(lambda: cluster.replicas[0].ledger.view.head.version == 2)
        assert [(await observer.get_outcome(name)).state for name in update_ids] == [UpdateState.MERGED] * 3
        assert (await audit_store(observer, AuditScope(recomputed_versions=None))).verdict == "passed"


async def test_update_that_is_being_saved_does_not_enter_the_inbox(tmp_path):
    async with Cluster(tmp_path) as cluster:
        trainer, submissions = cluster.trainer_ids[0], cluster.replicas[0].submissions
        header, payload = cluster.create_update(trainer)
        store_payload, is_storing, may_store = submissions._store_payload, asyncio.Event(), asyncio.Event()

        async def store_payload_later(*arguments):
            is_storing.set()
            await may_store.wait()
            return await store_payload(*arguments)

        submissions._store_payload = store_payload_later
        query = SubmitQuery(1, 0, header.payload_hash, len(payload))
        task = asyncio.create_task(
            submissions.submit_update(compute_update_id(header), header, query, lambda: asyncio.sleep(0, payload))
        )
        await is_storing.wait()
        await replace_member(cluster, trainer)
        may_store.set()
        with pytest.raises(RefusalError):
            await task
        assert not (await cluster.replicas[0].ledger.refresh()).pending


async def test_alarm_stays_withdrawn_and_the_new_member_can_report(tmp_path):
    async with Cluster(tmp_path) as cluster:
        head, observer = (await cluster.commit_versions()).head, await cluster.connect(OBSERVER_ID)

        async def report_mismatch():
            signer = Signer(cluster.consortium.credentials[AGGREGATOR_ID])
            await publish_results(await cluster.connect(AGGREGATOR_ID), signer, {1: VersionResult(head.hash, False)})

        async def read_alarms_before_and_after_restart():
            alarms = (await observer.get_status()).mismatched_versions
            await cluster.stop_replica(0)
            await cluster.start_replicas(0)
            return [alarms, (await observer.get_status()).mismatched_versions]

        await report_mismatch()
        await replace_member(cluster, AGGREGATOR_ID)
        assert await read_alarms_before_and_after_restart() == [{}, {}]
        await report_mismatch()
        assert await read_alarms_before_and_after_restart() == [{AGGREGATOR_ID: ((1, 1),)}] * 2


async def test_holdout_reports_are_discarded(tmp_path):
    async with Cluster(tmp_path) as cluster:
        evaluations, trainer = cluster.replicas[0].evaluations, cluster.trainer_ids[0]
        signed = Signer(cluster.consortium.credentials[trainer]).sign(EvaluationReport(1, 0, 10, 0.5))
        await (await cluster.connect(trainer)).send_evaluation_report(signed)
        assert evaluations.pool.list_reports()
        await revoke_member(cluster, trainer)
        await wait_until(lambda: not evaluations.pool.list_reports(), timeout=30)
