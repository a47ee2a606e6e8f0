"""A trainer whose holdout has no fraud reports its false alerts, and nothing else."""

import numpy as np

from tests.evaluation.test_foreign_categories import BANK_COUNT, Bank, evaluate_versions
from tests.support.cluster import Cluster, wait_until
from volary.client.store_client import StoreClient
from volary.evaluation.false_alerts import can_report
from volary.evaluation.holdout import Holdout
from volary.evaluation.tracking import EvaluationState
from volary.identity.signatures import Signer
from volary.protocol.encoding import decode_object
from volary.protocol.evaluation import EvaluationReport
from volary.store.evaluation import PEER_PATH


def test_report_without_fraud_changes_no_figure():
    def list_figures(extra_banks):
        banks = [*map(Bank, range(BANK_COUNT)), *extra_banks]
        state = evaluate_versions(banks, EvaluationState(version=100), 2, [])
        return evaluate_versions(banks, state, 2, [], signal=2.0).versions

    assert list_figures([Bank(index, fraud_count=0) for index in range(5, 12)]) == list_figures([])


def test_holdout_needs_enough_legitimate_records_or_both_classes():
    labels_by_case = [[0] * 17, [0, 1], [0] * 16, [1] * 100]
    holdouts = [Holdout(np.zeros(len(labels)), labels, np.ravel) for labels in labels_by_case]
    assert list(map(can_report, holdouts)) == [True, True, False, False]


async def test_claim_reaches_the_combining_replica_but_completes_no_quorum(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:

        async def send_report(trainer, report, replica_index):
            async with StoreClient(cluster.get_client_config(trainer, replica_index)) as client:
                await client.send_evaluation_report(Signer(cluster.consortium.credentials[trainer]).sign(report))

        claimant, *others = cluster.trainer_ids[:4]
        version, replica = (await cluster.commit_versions()).head.version, cluster.replicas[0]
        report = EvaluationReport(version, 0, 500, 0.5, alert_threshold=2.0, foreign_alert_rate=0.0)
        claim = EvaluationReport(version, 0, 0, 0.0, false_alert_score=9.0)
        await send_report(claimant, claim, 2)
        assert await wait_until(replica.evaluations._collect_reports) == {version: {claimant: claim}}
        await send_report(claimant, claim, 0)  # The combination then needs no peer.
        for trainer in others[:2]:
            await send_report(trainer, report, 0)
        await replica.evaluations.combine_reports()
        assert not replica.ledger.view.evaluation.version
        peer = cluster.replicas[2].member_id
        assert not decode_object(await replica.peers.fetch_resource(peer, PEER_PATH), list)
        await send_report(others[2], report, 0)
        await wait_until(lambda: replica.ledger.view.evaluation.version == version)
        state = replica.ledger.view.evaluation
        assert (state.false_alerts.claimants, state.versions[0].reporter_count) == ((claimant,), 3)
