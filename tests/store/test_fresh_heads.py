"""A head with a nonce must be as new as the signer's when it first saw that nonce, and need not be newer."""

import pytest
from msgspec.structs import replace

from tests.support.cluster import Cluster, wait_until
from volary.protocol.encoding import encode_object
from volary.store.quorum.verdicts import Verdict

pytestmark = pytest.mark.integration


async def test_second_attempt_of_a_slow_replica_is_signed_although_another_version_has_committed(tmp_path):
    async with Cluster(tmp_path) as cluster:
        replica, heads = cluster.replicas[0], {}

        async def commit_version():
            version = (await cluster.commit_versions()).head.version
            await wait_until(lambda: replica.publisher.publication.head.version == version)
            heads[version] = replica.publisher.publication.statement

        async def request_signature(version, nonce):
            body = encode_object(replace(heads[version], nonce=nonce))
            return (await replica.confirmations.answer_statements([body])).answers[0]

        await commit_version()
        await commit_version()
        assert await request_signature(1, "1" * 32) is Verdict.REFUTED
        await commit_version()
        assert isinstance(await request_signature(2, "1" * 32), bytes)
        assert await request_signature(1, "1" * 32) is Verdict.REFUTED
        assert await request_signature(2, "2" * 32) is Verdict.REFUTED
