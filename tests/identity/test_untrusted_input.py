"""Certificates, signing requests and URLs that nobody has verified yet."""

import base64
from datetime import UTC, datetime

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ed25519
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import replace

from tests.support.cluster import OBSERVER_ID, Cluster
from volary.identity.certificates import compute_fingerprint, create_private_key, read_signing_request
from volary.identity.provisioning import MemberSpec, provision_consortium
from volary.identity.roster import check_roster, parse_url
from volary.identity.signatures import Signer
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import InputError, Reason, RefusalError
from volary.protocol.messages import Witness
from volary.protocol.roster import Role

pytestmark = pytest.mark.integration

SUBJECT = x509.Name.from_rfc4514_string("CN=north/store")
ED25519_OID, UNKNOWN_OID = bytes.fromhex("06032b6570"), bytes.fromhex("06032b657f")
"""Loading a key with the unknown OID raises, which shows each attempt to load it."""


def create_certificate(public_key, names):
    now = datetime.now(UTC)
    builder = x509.CertificateBuilder(SUBJECT, SUBJECT, public_key, 1, now, now)
    builder = builder.add_extension(x509.SubjectAlternativeName(names), critical=False)
    return builder.sign(create_private_key(), hashes.SHA256()).public_bytes(Encoding.DER)


def test_fingerprint_loads_no_embedded_key_of_another_algorithm():
    embedded = create_certificate(ed25519.Ed25519PrivateKey.generate().public_key(), [x509.DNSName("a")])
    uri = "data:application/pkix-cert;base64," + base64.b64encode(embedded.replace(ED25519_OID, UNKNOWN_OID)).decode()
    der = create_certificate(create_private_key().public_key(), [x509.UniformResourceIdentifier(uri)])
    assert compute_fingerprint(x509.load_der_x509_certificate(der)) == compute_hash(der)


def test_signing_request_with_a_key_of_another_algorithm_is_refused_before_loading():
    request = x509.CertificateSigningRequestBuilder(SUBJECT).sign(ed25519.Ed25519PrivateKey.generate(), None)
    der = request.public_bytes(Encoding.DER).replace(ED25519_OID, UNKNOWN_OID)
    with pytest.raises(InputError, match="P-256"):
        read_signing_request(x509.load_der_x509_csr(der))


async def test_witness_of_another_authority_is_refused(tmp_path, other_consortium):
    async with Cluster(tmp_path) as cluster:
        head = (await (await cluster.connect(OBSERVER_ID)).poll_head(-1, timeout=0)).head
        signed = Signer(other_consortium.credentials["north/store"]).sign(head)
        with pytest.raises(RefusalError) as refusal:
            await cluster.replicas[0].witnesses.check_witness(Witness(signed, None))
        assert refusal.value.reason is Reason.SIGNATURE_INVALID


@pytest.mark.parametrize("host", ["store..example", ".example", "a" * 64 + ".example"])
def test_unresolvable_host_is_refused_but_a_stored_roster_with_it_stays_valid(tmp_path, consortium, host):
    url, roster = f"https://{host}:7443", consortium.roster
    with pytest.raises(InputError, match="label"):
        parse_url(url)
    with pytest.raises(InputError, match="label"):
        provision_consortium(tmp_path / "new", [MemberSpec("north/store", Role.REPLICA, url)], {})
    member = replace(roster.members["north/store"], url=url)
    check_roster(replace(roster, members={**roster.members, "north/store": member}), roster)
