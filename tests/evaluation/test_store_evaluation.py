import asyncio

import msgspec
import pytest

from tests.support.cluster import OBSERVER_ID, Cluster, wait_until
from tests.support.evaluation import evaluate_next_version
from volary.client.download import download_version
from volary.identity.signatures import Signer
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.evaluation import EvaluationReport
from volary.store.config import RetentionConfig

pytestmark = pytest.mark.integration


async def test_best_version_and_alarm_survive_retention_failover_and_restart(tmp_path):
    retention = RetentionConfig(delta_versions=2, snapshot_interval=2)
    async with Cluster(tmp_path, replica_count=3, retention=retention) as cluster:
        await evaluate_next_version(cluster, 0.8)
        observer = await cluster.connect(OBSERVER_ID)
        expected_model = (await download_version(observer, 1))[2]
        await cluster.stop_replica(0)
        await cluster.commit_versions(4)
        for _ in range(3):
            expected = await evaluate_next_version(cluster, 0.5, earlier_auprcs=((1, 0.8),))
        assert (expected.best.version, len(expected.active_alarms)) == (1, 1)
        await asyncio.gather(cluster.stop_replica(1), cluster.stop_replica(2))
        await cluster.start_replicas(0, 1, 2)
        await wait_until(lambda: cluster.replicas[0].ledger.view.evaluation.get_status() == expected)
        assert ((await download_version(observer, 1))[2] == expected_model).all()
        with pytest.raises(RefusalError, match=Reason.NOT_RETAINED):
            await download_version(observer, 3)


async def test_invalid_and_unauthorized_requests_are_refused(tmp_path):
    async with Cluster(tmp_path) as cluster:
        first, second = cluster.trainer_ids[:2]
        report = EvaluationReport(1, 0, 10, 0.5)
        for sender, signer, changes, reason in [
            (first, second, {}, Reason.SIGNATURE_INVALID),
            (OBSERVER_ID, first, {}, Reason.ROLE_FORBIDDEN),
            (first, first, {"auprc": float("nan")}, Reason.BAD_REQUEST),
            (first, first, {"trigger_loss": 2.0}, Reason.BAD_REQUEST),
            (first, first, {"fraud_count": 0}, Reason.BAD_REQUEST),
        ]:
            signed = Signer(cluster.consortium.credentials[signer]).sign(msgspec.structs.replace(report, **changes))
            with pytest.raises(RefusalError, match=reason):
                await (await cluster.connect(sender)).send_evaluation_report(signed)
        with pytest.raises(RefusalError, match=Reason.ROLE_FORBIDDEN):
            await (await cluster.connect(first)).reset_evaluation()


async def test_report_with_a_wrong_signature_is_signature_invalid(tmp_path):
    async with Cluster(tmp_path) as cluster:
        trainer = cluster.trainer_ids[0]
        signed = Signer(cluster.consortium.credentials[trainer]).sign(EvaluationReport(1, 0, 10, 0.5))
        forged = msgspec.structs.replace(signed, body=signed.body[:-1] + b"\1")
        with pytest.raises(RefusalError, match=Reason.SIGNATURE_INVALID):
            await (await cluster.connect(trainer)).send_evaluation_report(forged)
