"""Whatever the store saves as a member sent it, every replica and client can decode again."""

import pytest
from msgspec.structs import replace

from tests.support.cluster import AGGREGATOR_ID, Cluster
from volary.aggregator.reports import VersionResult, publish_results
from volary.identity.roster import compute_roster_hash
from volary.identity.signatures import Signer
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.verification import VerificationReport

pytestmark = pytest.mark.integration


def sign_with_nested_field(signer, value, depth, monkeypatch):
    """The bytes are built directly, since the encoder has a recursion limit too."""
    body = encode_object(decode_object(encode_object(value), dict) | {"unknown": "placeholder"})
    with monkeypatch.context() as patch:
        nested_body = body.replace(b"\xabplaceholder", b"\x91" * depth + b"\0")
        patch.setattr("volary.identity.signatures.encode_object", lambda _: nested_body)
        return signer.sign(value)


async def test_nested_report_and_roster_are_refused(tmp_path, monkeypatch):
    async with Cluster(tmp_path) as cluster:
        aggregator, admin = await cluster.connect(AGGREGATOR_ID), await cluster.connect(cluster.admin_id)
        report = VerificationReport(1, 1, (await cluster.commit_versions()).head.hash, (), ())
        roster, signed_roster = await admin.get_roster()
        roster = replace(roster, number=1, parent=compute_roster_hash(signed_roster))
        for send, member_id, value, expected_reason in (
            (aggregator.put_verification_report, AGGREGATOR_ID, report, Reason.SIGNATURE_INVALID),
            (admin.put_roster, cluster.admin_id, roster, Reason.ROSTER_INVALID),
        ):
            signer = Signer(cluster.consortium.credentials[member_id])
            with pytest.raises(RefusalError, match="unknown field") as raised:
                await send(sign_with_nested_field(signer, value, 500, monkeypatch))
            assert raised.value.reason is expected_reason
            await send(signer.sign(value))


async def test_saved_nested_report_is_ignored_and_can_be_replaced(tmp_path, monkeypatch):
    async with Cluster(tmp_path) as cluster:
        client = await cluster.connect(AGGREGATOR_ID, timeout=10)
        signer = Signer(cluster.consortium.credentials[AGGREGATOR_ID])
        head_hash = (await cluster.commit_versions()).head.hash
        signed = sign_with_nested_field(signer, VerificationReport(1, 1, head_hash, (), ()), 5000, monkeypatch)
        assert await cluster.replicas[0].ledger.replace_verification_report(AGGREGATOR_ID, signed)
        await client.get_status()
        assert (await client.get_verification_reports()).reports == {}
        await publish_results(client, signer, {1: VersionResult(head_hash, is_equal=True)})
        assert list((await client.get_verification_reports()).reports) == [AGGREGATOR_ID]
