"""Only reports that f covers count, and a trainer downloads only a best version that its head includes."""

import asyncio
import functools
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tests.evaluation.test_continuity import GOOD, Bank
from tests.operations.test_participation import add_members, change_roster, create_trainers, revoke_members
from tests.support.cluster import Cluster, wait_until
from volary.identity.signatures import Signer
from volary.protocol.evaluation import EvaluationReceipt, EvaluationReport
from volary.protocol.roster import Parameters

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("has_submitted", [False, True])
async def test_reports_of_a_waiting_enrolment_do_not_count(tmp_path, has_submitted):
    trainer_ids = list(create_trainers(44))
    async with Cluster(tmp_path, trainer_ids=trainer_ids, parameters=Parameters(4, 1, rule="mean")) as cluster:
        members, view = cluster.consortium.roster.members, cluster.replicas[0].ledger.view
        await change_roster(cluster, functools.partial(revoke_members, member_ids=trainer_ids[4:]))
        await change_roster(cluster, lambda roster: add_members(roster, {key: members[key] for key in trainer_ids[4:]}))
        version = (await cluster.commit_versions()).head.version
        for index, trainer in reversed(list(enumerate(trainer_ids[:8]))):
            client = await cluster.connect(trainer)
            if has_submitted and index >= 4:
                await client.submit_update(*cluster.create_update(trainer, 1, version))
            report = EvaluationReport(version, 0, 500, 0.5 if index < 4 else 1.0)
            await client.send_evaluation_report(Signer(cluster.consortium.credentials[trainer]).sign(report))
        await wait_until(lambda: view.evaluation.versions)
        assert view.evaluation.versions[0].auprc == 0.5 and view.evaluation.versions[0].reporter_count <= 4


@pytest.mark.parametrize(("head_version", "download_count"), [(9, 0), (10, 1)])
async def test_best_version_above_the_trainers_head_is_not_downloaded(tmp_path, head_version, download_count):
    (bank := Bank(tmp_path / "bank", 0)).score_version(5, GOOD)
    bank.reporter._receipt, bank.reporter._download_version = (
        EvaluationReceipt(10, (), 0, needs_pairs=True),
        AsyncMock(),
    )
    head = SimpleNamespace(head=SimpleNamespace(version=head_version))
    shared = SimpleNamespace(head=head, wait_until=AsyncMock(side_effect=[None, asyncio.CancelledError]))
    with pytest.raises(asyncio.CancelledError):
        await bank.reporter._download_best_versions(shared, None)
    assert bank.reporter._download_version.await_count == download_count
