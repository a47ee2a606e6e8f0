"""Frequent statements go to a majority first. A failure of one of those signers costs time, never the certificate."""

import asyncio

import pytest

from tests.support.cluster import Cluster
from volary.protocol.messages import Acknowledgement
from volary.protocol.roster import Signature
from volary.store.quorum import certifier, signer_preference
from volary.store.quorum.signer_preference import SignerPreference
from volary.store.quorum.verdicts import Verdict


def test_a_plan_prefers_the_last_winners_while_they_are_reachable():
    preference = SignerPreference(3600.0)
    plan = preference.plan_requests("abcde", 3)
    assert (set(plan.first_ids), plan.get_timeout()) == (set("abcde"), None)
    preference.record_certificate(plan, "ace")
    plan = preference.plan_requests("abcde", 3)
    assert (set(plan.first_ids), plan.spare_ids) == (set("ace"), ["b", "d"])
    assert set(preference.plan_requests("abcd", 3).first_ids) == set("abcd")
    plan.take_spare_ids()
    preference.record_certificate(plan, "abc")
    assert set(preference.plan_requests("abcde", 3).first_ids) == set("abc")


@pytest.mark.integration
@pytest.mark.parametrize("fault", ["silent", "pending", "refuted", "invalid_signature"])
async def test_a_spare_replaces_a_preferred_signer(tmp_path, monkeypatch, fault):
    monkeypatch.setattr(certifier, "PROBE_INTERVAL", 3600.0)
    if fault != "silent":  # An answer without a valid signature must not wait for the delay.
        monkeypatch.setattr(signer_preference, "MIN_SPARE_DELAY_SECONDS", 3600.0)
        monkeypatch.setattr(signer_preference, "MAX_SPARE_DELAY_SECONDS", 3600.0)
    async with Cluster(tmp_path, replica_count=3) as cluster:
        replica = cluster.replicas[0]
        header, payload = cluster.create_update(cluster.trainer_ids[0])
        statement = await (await cluster.connect(header.trainer, 0)).submit_update(header, payload)
        signed = await replica.certifier.certify(statement)
        faulty_id = replica.verifier.verify(signed, Acknowledgement, replica.membership.quorum.role)[1].member_id
        ask_signer = replica.certifier._ask_signer
        answers = {"pending": Verdict.PENDING, "refuted": Verdict.REFUTED}
        answer = answers.get(fault, Signature(signed.certificate, signed.signature[::-1]))

        def ask_with_fault(member_id, *request):
            if member_id != faulty_id:
                return ask_signer(member_id, *request)
            return asyncio.create_task(asyncio.sleep(3600 if fault == "silent" else 0, answer))

        monkeypatch.setattr(replica.certifier, "_ask_signer", ask_with_fault)
        second = await replica.certifier.certify(statement)
        assert replica.verifier.verify_quorum(second, Acknowledgement, replica.membership.quorum) == statement
        assert second.certificate != signed.certificate
