"""Evaluation reports for a `Cluster`."""

import itertools

from tests.support.cluster import wait_until
from volary.client.store_client import StoreClient
from volary.identity.signatures import Signer
from volary.protocol.evaluation import EvaluationReport


async def evaluate_next_version(cluster, auprc, fraud_count=500):
    """Commit a version, spread three reports on it over the running replicas, and return the EvaluationStatus."""
    version = (await cluster.commit_versions()).head.version
    for trainer, index in zip(cluster.trainer_ids[:3], itertools.cycle(cluster.replicas)):
        signed = Signer(cluster.consortium.credentials[trainer]).sign(EvaluationReport(version, 0, fraud_count, auprc))
        async with StoreClient(cluster.get_client_config(trainer, index)) as client:
            await client.send_evaluation_report(signed)
    ledger = cluster.replicas[index].ledger
    await wait_until(lambda: ledger.view.evaluation.version == version)
    return ledger.view.evaluation.get_status()
