"""The first of three replicas, which combines the holdout reports, lies. It holds only its own key."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from tests.support.cluster import OBSERVER_ID, Cluster, wait_until
from tests.support.evaluation import evaluate_next_version
from tests.support.faulty_replica import FaultyReplica
from volary.evaluation.state import EvaluationState
from volary.evaluation.tracking import apply_reports
from volary.identity.signatures import Signer
from volary.operations.status import confirm_evaluation
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.protocol.evaluation import EvaluationReport, EvaluationReset, EvaluationStatus, VersionQuality
from volary.protocol.statements import EvaluationStatement
from volary.store.ledger.evaluation_verifier import EvaluationCertificate
from volary.store.ledger.view import EVALUATION_CERTIFICATE_KEY, EVALUATION_KEY
from volary.store.metadata.interface import Transaction
from volary.store.monitoring import evaluation
from volary.store.monitoring.evaluation import Combination, Reset

pytestmark = pytest.mark.integration

FORGED_FIGURES = (VersionQuality(2, 1.0, 0.99, 4),)
FORGED_VALUE = encode_object(EvaluationState(version=2, versions=FORGED_FIGURES, candidates=FORGED_FIGURES))


@pytest.fixture
async def cluster(tmp_path):
    """Version 1 is the best, and version 2 has no reports."""
    async with Cluster(tmp_path, replica_count=3) as cluster:
        cluster.expected = await evaluate_next_version(cluster, 0.8)
        await cluster.commit_versions()
        await asyncio.gather(*(replica.ledger.refresh() for replica in cluster.replicas.values()))
        yield cluster


@pytest.fixture
def adversary(cluster, monkeypatch):
    adversary = FaultyReplica(cluster.replicas[0], monkeypatch)
    adversary.replace_method("evaluations._commit_proposal", lambda _: asyncio.sleep(0, False))
    adversary.replace_method("evaluations._maintain_verified_value", lambda: asyncio.sleep(0))
    return adversary


def sign_report(cluster, trainer, version, auprc):
    return Signer(cluster.consortium.credentials[trainer]).sign(EvaluationReport(version, 0, 500, auprc))


async def send_reports(cluster, version, auprcs):
    """The honest replicas share the reports. Return them by trainer."""
    reports = {}
    for index, (trainer, auprc) in enumerate(zip(cluster.trainer_ids, auprcs, strict=True)):
        reports[trainer] = sign_report(cluster, trainer, version, auprc)
        await (await cluster.connect(trainer, 1 + index % 2)).send_evaluation_report(reports[trainer])
    return reports


async def write_value(adversary, value, certificate):
    puts = [(EVALUATION_KEY, value), (EVALUATION_CERTIFICATE_KEY, certificate)]
    await adversary.replica.supervisor.metadata.transact([Transaction([], puts)])


async def propose_value(cluster, proposal, value, proposer=None):
    """Return whether an honest replica signs `value` as the result of `proposal`."""
    replica = cluster.replicas[0]
    replica.evaluations.proposal_data = encode_object(proposal)
    statement = EvaluationStatement(0, 2, compute_hash(value), proposer or replica.member_id)
    verdicts = [await cluster.replicas[index].evaluations.check_statement(statement) for index in (1, 2)]
    return any(verdict.name == "CONFIRMED" for verdict in verdicts)


async def read_evaluation(cluster):
    return (await (await cluster.connect(OBSERVER_ID, 1)).get_state()).evaluation


async def test_honest_replicas_sign_only_the_combination_of_all_signed_reports(cluster, adversary, monkeypatch):
    monkeypatch.setattr(evaluation, "TAKEOVER_SECONDS", 1e6)
    evaluations = cluster.replicas[0].evaluations
    best_reports = [sign_report(cluster, trainer, 1, 0.8) for trainer in cluster.trainer_ids[:3]]
    with monkeypatch.context() as context:  # No version is due before its last report has arrived.
        context.setattr(evaluation, "has_quorum", lambda *_: False)
        reports = list((await send_reports(cluster, 2, [0.9, 0.9, 0.9, 0.1])).values())
        await cluster.commit_versions()
        later_reports = list((await send_reports(cluster, 3, [0.9] * 4)).values())
        await wait_until(
            lambda: all(len(item.evaluations.pool.list_reports()) == 11 for item in cluster.replicas.values())
        )

    async def is_signed(version, signed_reports, time=5.0):
        proposal = Combination(version, 5.0, signed_reports)
        verified = await evaluations._verify_reports(signed_reports)
        state = evaluations._compute_state(replace(proposal, time=time), verified)
        return await propose_value(cluster, proposal, encode_object(state))

    assert await is_signed(2, reports + best_reports)
    assert not await is_signed(2, reports + best_reports, time=6.0)
    assert not await is_signed(2, reports[:3] + best_reports), "an unfavourable report is omitted"
    assert not await is_signed(2, reports), "the pairs are omitted"
    assert not await is_signed(3, later_reports + best_reports), "version 2 is skipped"
    assert not await propose_value(cluster, Combination(2, 5.0, reports + best_reports), FORGED_VALUE)
    assert not await propose_value(cluster, Combination(2, 5.0, []), FORGED_VALUE, cluster.replica_ids[1])
    invented = EvaluationReport(2, 0, 500, 0.9, None, ((1, 0.8),))
    state = apply_reports(
        adversary.replica.ledger.view.evaluation, dict.fromkeys(cluster.trainer_ids, invented), 0, 5.0
    )
    forged_reports = [replace(signed, body=encode_object(invented)) for signed in reports]
    assert not await propose_value(cluster, Combination(2, 5.0, forged_reports + best_reports), encode_object(state))


async def test_next_replica_combines_if_the_first_does_not(cluster, adversary):
    await send_reports(cluster, 2, [0.9] * 4)
    await wait_until(lambda: cluster.replicas[1].ledger.view.evaluation.version == 2)
    assert (await read_evaluation(cluster)).best.version == 2


async def test_reset_needs_an_admin_and_cannot_be_replayed(cluster, adversary):
    value = encode_object(EvaluationState(reset_version=2, version=2, recent_times=cluster.expected.recent_times))
    request = Signer(cluster.consortium.credentials[cluster.admin_id]).sign(EvaluationReset(2))
    assert await propose_value(cluster, Reset(request), value)
    assert not await propose_value(cluster, Reset(adversary.replica.signer.sign(EvaluationReset(2))), value)
    evaluations = cluster.replicas[1].evaluations
    with pytest.raises(IntegrityError, match="above the head"):
        admin = Signer(cluster.consortium.credentials[cluster.admin_id])
        await evaluations.apply_change(Reset(admin.sign(EvaluationReset(10**6))))
    await evaluations.apply_change(Reset(request))
    expected = await evaluate_next_version(cluster, 0.7)
    await evaluations.apply_change(Reset(request))
    assert expected.best.version == 3 and await read_evaluation(cluster) == expected


@pytest.mark.parametrize("certificate_kind", ["none", "own signature", "of another value", "earlier value"])
async def test_value_that_a_replica_writes_to_the_ledger_is_ignored(cluster, adversary, certificate_kind):
    earlier = adversary.replica.evaluation_verifier.verified
    await send_reports(cluster, 2, [0.5] * 4)
    await wait_until(lambda: all(item.ledger.view.evaluation.version == 2 for item in cluster.replicas.values()))
    expected, verified = await read_evaluation(cluster), adversary.replica.evaluation_verifier.verified
    assert expected.best.version == 1 and len(expected.versions) == 2
    signed = adversary.sign_alone(EvaluationStatement(0, 3, compute_hash(FORGED_VALUE), adversary.replica.member_id))
    value, certificate = {
        "none": (FORGED_VALUE, b""),
        "own signature": (
            FORGED_VALUE,
            encode_object(EvaluationCertificate(signed, adversary.replica.membership.hash)),
        ),
        "of another value": (FORGED_VALUE, verified.certificate),
        "earlier value": (earlier.value, earlier.certificate),
    }[certificate_kind]
    await cluster.replicas[1].evaluation_verifier.save_if_changed()
    await cluster.stop_replica(1)
    cluster.replicas[2].evaluations._maintain_verified_value = lambda: asyncio.sleep(0)
    await wait_until(lambda: is_written(adversary, value, certificate))
    await cluster.start_replicas(1)
    assert await read_evaluation(cluster) == expected
    assert (await cluster.replicas[2].ledger.refresh()).evaluation.get_status() == expected

    async def is_repaired():
        [entry, _] = (await adversary.replica.supervisor.metadata.read([EVALUATION_KEY], barrier=True)).entries
        return entry.value == verified.value

    await wait_until(is_repaired)


async def is_written(adversary, value, certificate):
    """The stopped replica may have been etcd's leader."""
    with contextlib.suppress(UnavailableError):
        await write_value(adversary, value, certificate)
        return True
    return False


async def test_status_shows_the_evaluation_of_the_quorum(cluster):
    client = await cluster.connect(OBSERVER_ID)
    true_status = await wait_until(lambda: read_current_status(client))
    forged = replace(true_status, evaluation=EvaluationStatus(FORGED_FIGURES, FORGED_FIGURES[0]))
    status = await confirm_evaluation(client, forged)
    assert status.is_evaluation_confirmed and status.evaluation == cluster.expected
    await asyncio.gather(cluster.stop_replica(1), cluster.stop_replica(2))
    assert not (await confirm_evaluation(client, replace(forged, is_evaluation_confirmed=True))).is_evaluation_confirmed


async def read_current_status(client):
    return status if (status := await client.get_status()).is_current else None
