"""A replica's one signature on a batch holds for exactly the bodies of that batch."""

import pytest
from msgspec.structs import replace

from tests.support.cluster import Cluster
from volary.identity.signatures import SignatureError, Signer, Verifier
from volary.protocol.encoding import encode_object
from volary.protocol.merkle import NODE_SIZE
from volary.protocol.roster import Role, Signed


@pytest.fixture
async def cluster(tmp_path):
    yield (cluster := Cluster(tmp_path))
    await cluster.aclose()


def sign_numbers(credentials, count):
    signer, bodies = Signer(credentials), list(map(encode_object, range(count)))
    signatures = signer.sign_bodies(bodies)
    return [Signed(body, signer.certificate, signature) for body, signature in zip(bodies, signatures, strict=True)]


@pytest.mark.parametrize("count", [0, 1, 2, 3, 11, 1024])
async def test_every_body_verifies(cluster, count):
    verifier = Verifier((credentials := cluster.configs[0].credentials).authority_certificate)
    numbers = [verifier.verify(signed, int, Role.REPLICA)[0] for signed in sign_numbers(credentials, count)]
    assert numbers == list(range(count))


async def test_any_change_is_refused_after_the_batch_has_verified(cluster):
    credentials = cluster.configs[0].credentials
    verifier, (signed, other, *_) = Verifier(credentials.authority_certificate), sign_numbers(credentials, 5)
    verifier.verify(signed, int, Role.REPLICA)
    data = signed.signature
    signatures = [data[:size] for size in range(len(data))] + [data + b"\0", other.signature]
    signatures += [data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :] for index in range(len(data))]
    changes = [{"signature": item} for item in signatures] + [{"body": encode_object(5)}, {"chain_id": "successor"}]
    for change in changes:
        with pytest.raises(SignatureError, match="invalid signature"):
            verifier.verify(replace(signed, **change), int, Role.REPLICA)


async def test_only_a_replica_may_sign_a_batch(cluster):
    credentials = cluster.consortium.credentials[cluster.admin_id]
    with pytest.raises(SignatureError, match="invalid signature"):
        Verifier(credentials.authority_certificate).verify(sign_numbers(credentials, 2)[0], int, Role.ADMIN)


async def test_path_cannot_be_computed_from_the_bodies(cluster):
    """Otherwise its holder could test which trainer the other acknowledgements of the batch name."""

    def collect_nodes():
        paths = [item.signature[2 + item.signature[1] :] for item in sign_numbers(cluster.configs[0].credentials, 5)]
        assert all(paths)
        return {path[start : start + NODE_SIZE] for path in paths for start in range(0, len(path), NODE_SIZE)}

    assert collect_nodes().isdisjoint(collect_nodes())
