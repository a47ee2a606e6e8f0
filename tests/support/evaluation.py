"""Evaluation reports, with and without a `Cluster`."""

import itertools

from msgspec.structs import replace

from tests.support.cluster import wait_until
from volary.client.store_client import StoreClient
from volary.evaluation.pairing import ReportPairing
from volary.evaluation.state import EvaluationState, decode_state
from volary.evaluation.tracking import apply_reports
from volary.identity.signatures import Signer
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.evaluation import EvaluationReport
from volary.protocol.roster import Signature
from volary.protocol.statements import EvaluationStatement
from volary.store.ledger.evaluation_verifier import EvaluationCertificate


class Combiner:
    """The store's side of the evaluation. The state is stored and read again after each version."""

    def __init__(self, max_byzantine_count):
        self.state, self.pairing, self.max_byzantine_count = EvaluationState(), ReportPairing(), max_byzantine_count

    def apply_reports(self, reports, time=0.0):
        reports = self.pairing.complete_reports(self.state, reports)
        self.state = decode_state(encode_object(apply_reports(self.state, reports, self.max_byzantine_count, time)))
        return self.state.get_status()


async def evaluate_next_version(cluster, auprc, fraud_count=500, earlier_auprcs=()):
    """Commit a version, spread three reports on it over the running replicas, and return the EvaluationStatus."""
    version = (await cluster.commit_versions()).head.version
    for trainer, index in zip(cluster.trainer_ids[:3], itertools.cycle(cluster.replicas)):
        signed = Signer(cluster.consortium.credentials[trainer]).sign(
            EvaluationReport(version, 0, fraud_count, auprc, None, earlier_auprcs)
        )
        async with StoreClient(cluster.get_client_config(trainer, index)) as client:
            await client.send_evaluation_report(signed)
    ledger = cluster.replicas[index].ledger
    await wait_until(lambda: ledger.view.evaluation.version == version)
    return ledger.view.evaluation.get_status()


async def write_evaluation(cluster, state):
    """Put `state` into the ledger, with the signatures of all running replicas."""
    replicas, value = list(cluster.replicas.values()), encode_object(state)
    view = await replicas[0].ledger.refresh()
    sequence = replicas[0].evaluation_verifier.verified.sequence + 1
    statement = EvaluationStatement(view.control.epoch, sequence, compute_hash(value), replicas[0].member_id)
    first, *others = (replica.signer.sign(statement) for replica in replicas)
    signed = replace(first, cosignatures=tuple(Signature(item.certificate, item.signature) for item in others))
    certificate = encode_object(EvaluationCertificate(signed, view.roster_hash))
    while not await replicas[0].ledger.replace_evaluation(value, certificate):
        pass
