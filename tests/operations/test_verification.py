"""A wrong version raises an alarm that outlasts its payloads, and no audit passes a version that nobody recomputed."""

import asyncio
import dataclasses
import json

import pytest
from msgspec.structs import replace

from tests.support.cluster import AGGREGATOR_ID, wait_until
from tests.support.trainers import revoke_member
from volary.aggregation.registry import RULES
from volary.aggregator.remote import RemoteAggregator
from volary.aggregator.reports import VersionResult, publish_results
from volary.concurrency import cancel_tasks
from volary.configuration import save_config
from volary.identity.signatures import Signer
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError
from volary.protocol.verification import VerificationReport
from volary.store.commit.step_process import StepProcess
from volary.store.config import RetentionConfig

pytestmark = pytest.mark.integration

SHORT_RETENTION = pytest.mark.parametrize("cluster", [{"retention": RetentionConfig(update_versions=4)}], indirect=True)


def drop_delta(manifest, delta):
    return replace(manifest, delta_hash=compute_hash(b""), delta_size=0), b""


def name_removed_rule_version(manifest, delta):
    return replace(manifest, seal=replace(manifest.seal, rule_version=min(RULES) - 1)), delta


def alter_versions(monkeypatch, versions, alter):
    """Make the replica commit `alter(manifest, delta)` for each of `versions`."""
    run_step = StepProcess.run_step

    async def run_altered_step(process, buffer):
        response = await run_step(process, buffer)
        if buffer.seal.version not in versions or (result := response.result) is None:
            return response
        manifest, delta = alter(decode_object(result.manifest, Manifest), result.delta)
        return replace(response, result=dataclasses.replace(result, manifest=encode_object(manifest), delta=delta))

    monkeypatch.setattr(StepProcess, "run_step", run_altered_step)


def connect_aggregator(cluster):
    return cluster.call(cluster.connect(AGGREGATOR_ID)), Signer(cluster.consortium.credentials[AGGREGATOR_ID])


@SHORT_RETENTION
def test_aggregator_finds_every_wrong_version_and_its_alarm_lasts(cluster, run_volary, monkeypatch):
    async def commit_while_verifying(aggregator):
        await cluster.commit_versions(3)
        task, verifications = asyncio.create_task(aggregator.run_forever()), cluster.replicas[0].verifications
        await wait_until(verifications.get_alarms)
        await cluster.commit_versions(3)
        await wait_until(lambda: verifications.get_unverified_versions() == ((2, 2), (4, 5)))
        await cancel_tasks([task])
        await cluster.stop_replica(0)
        await cluster.start_replicas(0)

    alter_versions(monkeypatch, {2, 4, 5}, drop_delta)
    cluster.call(commit_while_verifying(RemoteAggregator(*connect_aggregator(cluster), 1)))
    alarm = f"{AGGREGATOR_ID} reports that its recomputation differs from versions 2, 4 to 5"
    assert alarm in run_volary("status observer.toml").splitlines()[0]
    for config in ("observer.toml", "aggregator.toml"):
        assert alarm in run_volary(f"audit {config}", exit_code=1)


@SHORT_RETENTION
def test_audit_names_the_versions_that_nobody_verified(cluster, run_volary, monkeypatch):
    alter_versions(monkeypatch, {2}, drop_delta)
    alter_versions(monkeypatch, {5}, name_removed_rule_version)
    cluster.call(cluster.commit_versions(1))
    assert "nobody has verified version 1." in run_volary("audit observer.toml", exit_code=3)
    assert run_volary("audit aggregator.toml").endswith("Audit passed.\n")
    cluster.call(cluster.commit_versions(6))
    report = json.loads(run_volary("audit aggregator.toml --json", exit_code=3))
    assert (report["verdict"], report["recomputed_versions"]) == ("incomplete", [7, 6, 4])
    deleted, other_rule = report["unverified_ranges"]
    assert "retention" in deleted["reason"] and f"rule version {min(RULES) - 1}" in other_rule["reason"]
    assert run_volary("audit observer.toml", exit_code=3).endswith("nobody has verified versions 2 to 3, 5.\n")
    assert "not_verified: version 5" in run_volary("audit observer.toml --require-verified-from 5", exit_code=1)
    run_volary("audit observer.toml --require-verified-from 6")


def test_false_alarm_names_its_source_stops_nothing_and_ends_with_revocation(cluster, run_volary, tmp_path):
    save_config(tmp_path / "replica.toml", cluster.get_client_config(cluster.replica_ids[0]))
    head = cluster.call(cluster.commit_versions()).head
    cluster.call(publish_results(*connect_aggregator(cluster), {1: VersionResult(head.hash, is_equal=False)}))
    assert cluster.call(cluster.commit_versions()).head.version == 2
    assert f"check or revoke {AGGREGATOR_ID}" in run_volary("audit replica.toml", exit_code=1)
    cluster.call(revoke_member(cluster, AGGREGATOR_ID))
    assert json.loads(run_volary("status observer.toml --json"))["mismatched_versions"] == {}
    assert run_volary("audit admin.toml").endswith("Audit passed.\n")


def test_invalid_report_is_refused(cluster):
    client, signer = connect_aggregator(cluster)
    report = VerificationReport(1, 1, cluster.call(cluster.commit_versions()).head.hash, ((1, 1),), ())
    fields = decode_object(encode_object(report), dict)
    cases = [
        (Signer(cluster.consortium.credentials[cluster.replica_ids[0]]).sign(report), Reason.SIGNATURE_INVALID),
        (signer.sign(report, "another chain"), Reason.SIGNATURE_INVALID),
        (signer.sign(fields | {"matched": [[1, 2]]}), Reason.SIGNATURE_INVALID),
        (signer.sign(fields | {"padding": bytes(20_000)}), Reason.BAD_REQUEST),
        (signer.sign(replace(report, head_hash="0" * 64)), Reason.BAD_REQUEST),
        (signer.sign(replace(report, number=2)), Reason.REPORT_CONFLICT),
    ]
    for signed, expected_reason in cases:
        with pytest.raises(RefusalError) as raised:
            cluster.call(client.put_verification_report(signed))
        assert raised.value.reason is expected_reason
    with pytest.raises(IntegrityError, match="not in its chain"):
        cluster.call(publish_results(client, signer, {1: VersionResult("0" * 64, is_equal=True)}))
    assert cluster.call(client.get_verification_reports()).reports == {}
