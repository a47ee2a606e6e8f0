"""A revoked replica certificate stays revoked in every encoding that verifies."""

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec, utils
from msgspec.structs import replace

from tests.support.cluster import Cluster
from volary.client.replica_list import ReplicaList
from volary.identity.certificates import read_fingerprint
from volary.protocol.errors import IntegrityError
from volary.protocol.messages import Head

pytestmark = pytest.mark.integration


def negate_signature(der):
    signature = x509.load_der_x509_certificate(der).signature
    r, s = utils.decode_dss_signature(signature)
    negated = utils.encode_dss_signature(r, ec.SECP256R1().group_order - s)
    content = der[4 : -len(signature) - 2] + bytes([len(negated) + 1, 0]) + negated
    return der[:2] + len(content).to_bytes(2) + content


async def test_head_signed_under_a_malleated_revoked_certificate_is_refused(tmp_path):
    async with Cluster(tmp_path) as cluster:
        client = await cluster.connect(cluster.trainer_ids[0])
        signed = (await client.poll_head()).response.head
        malleated = replace(signed, certificate=negate_signature(signed.certificate))
        client.replica_list = ReplicaList(revoked_fingerprints=frozenset({"0" * 64}))
        assert client._verify_signed(malleated, Head).version == 0
        client.replica_list = ReplicaList(revoked_fingerprints=frozenset({read_fingerprint(signed.certificate)}))
        with pytest.raises(IntegrityError, match="revoked"):
            client._verify_signed(malleated, Head)
