import contextlib
import ssl

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from volary.identity.certificates import (
    REPLICA_DNS_NAME,
    Identity,
    create_authority,
    create_private_key,
    encode_certificate,
    get_relay_dns_name,
    issue_certificate,
    parse_member_id,
    read_identity,
    read_signing_request,
)
from volary.identity.genesis import read_genesis_directory
from volary.identity.pem import encode_pem, load_authority, load_certificate
from volary.identity.signatures import Signer, Verifier
from volary.identity.tls import create_client_context, create_server_context
from volary.protocol.errors import InputError, IntegrityError
from volary.protocol.messages import Acknowledgement, Head
from volary.protocol.roster import Role

pytestmark = pytest.mark.integration

HEAD = Head(0, 3, "0" * 64)


def run_handshake(server_credentials, client_credentials, server_name):
    """Return the client certificate that the server accepted."""
    upstream, downstream = ssl.MemoryBIO(), ssl.MemoryBIO()
    server = create_server_context(server_credentials).wrap_bio(upstream, downstream, server_side=True)
    client = create_client_context(client_credentials).wrap_bio(downstream, upstream, server_hostname=server_name)
    for endpoint in (client, server, client, server):
        with contextlib.suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()
    return server.getpeercert(binary_form=True)


def list_accepted_servers(consortium, server_name):
    accepted = []
    for member_id, credentials in consortium.credentials.items():
        with contextlib.suppress(ssl.SSLCertVerificationError):
            certificate = run_handshake(credentials, consortium.credentials["south/observer"], server_name)
            assert read_identity(certificate) == Identity("south", "observer", Role.OBSERVER)
            accepted.append(member_id)
    return accepted


@pytest.mark.parametrize("name", [REPLICA_DNS_NAME, "localhost", "127.0.0.1", "store.north.example", "192.0.2.7"])
def test_only_a_replica_passes_host_name_verification(consortium, name):
    assert list_accepted_servers(consortium, name) == ["north/store"]


def test_only_a_trainer_of_the_bank_passes_as_its_relay(consortium):
    assert list_accepted_servers(consortium, get_relay_dns_name("north")) == ["north/trainer"]


def test_server_refuses_a_client_of_another_authority(consortium, other_consortium):
    replica = consortium.credentials["north/store"]
    client = replace(other_consortium.credentials["north/trainer"], authority_certificate=replica.authority_certificate)
    with pytest.raises(ssl.SSLCertVerificationError):
        run_handshake(replica, client, REPLICA_DNS_NAME)


@pytest.mark.parametrize(
    "member_id",
    ["", "bank", "a/b/c", "../x", "a/..", "a/.x", "a/-x", "a b/c", "a/b\n", "a/<b>", "ä/b", "a/" + "b" * 63, "a/b%2f"],
)
def test_unsafe_member_id_is_refused(member_id):
    with pytest.raises(InputError):
        parse_member_id(member_id)


@pytest.mark.parametrize(
    ("role", "host"),
    [(Role.TRAINER, "localhost"), (Role.REPLICA, "*.example"), (Role.REPLICA, get_relay_dns_name("north"))],
)
def test_host_that_would_grant_another_role_is_refused(role, host):
    with pytest.raises(InputError, match="host"):
        issue_certificate(create_authority(), Identity("a", "b", role), create_private_key().public_key(), [host])


def create_request(private_key):
    attributes = [(NameOID.COMMON_NAME, "north/new"), (NameOID.ORGANIZATIONAL_UNIT_NAME, "admin")]
    return (
        x509.CertificateSigningRequestBuilder()
        .subject_name(x509.Name([x509.NameAttribute(*attribute) for attribute in attributes]))
        .add_extension(x509.SubjectAlternativeName([x509.DNSName(REPLICA_DNS_NAME)]), critical=False)
        .sign(private_key, hashes.SHA256())
    )


def test_request_yields_only_its_member_id_and_key():
    private_key = create_private_key()
    assert read_signing_request(create_request(private_key)) == ("north/new", private_key.public_key())
    with pytest.raises(InputError, match="P-256"):
        read_signing_request(create_request(ec.generate_private_key(ec.SECP384R1())))


def test_signature_binds_body_type_role_and_authority(consortium, other_consortium):
    credentials = consortium.credentials["north/store"]
    signed, verifier = Signer(credentials).sign(HEAD), Verifier(credentials.authority_certificate)
    assert verifier.verify(signed, Head, Role.REPLICA) == (HEAD, Identity("north", "store", Role.REPLICA))
    invalid_cases = [
        (replace(signed, body=Signer(credentials).sign(replace(HEAD, version=4)).body), Head),
        (replace(signed, signature=b""), Head),
        (signed, Acknowledgement),
        (Signer(consortium.credentials["north/trainer"]).sign(HEAD), Head),
        (Signer(other_consortium.credentials["north/store"]).sign(HEAD), Head),
    ]
    for invalid, body_type in invalid_cases:
        with pytest.raises(IntegrityError):
            verifier.verify(invalid, body_type, Role.REPLICA)


@pytest.mark.filterwarnings("ignore:Parsed a serial number")
def test_every_corrupted_byte_that_the_authority_signed_is_an_integrity_error(consortium):
    credentials = consortium.credentials["north/store"]
    signed, verifier = Signer(credentials).sign(HEAD), Verifier(credentials.authority_certificate)
    signed_part = load_certificate(credentials.certificate).tbs_certificate_bytes
    for index in range(signed.certificate.index(signed_part) + len(signed_part)):
        for mask in (0x01, 0x10, 0x80):
            corrupted = bytearray(signed.certificate)
            corrupted[index] ^= mask
            with pytest.raises(IntegrityError):
                verifier.verify(replace(signed, certificate=bytes(corrupted)), Head, Role.REPLICA)


@settings(derandomize=True, max_examples=50, deadline=None)
@given(st.binary())
def test_arbitrary_bytes_are_no_identity(data):
    with pytest.raises(IntegrityError):
        read_identity(data)


def test_expired_certificate_cannot_connect_but_its_signatures_verify(consortium):
    credentials = consortium.credentials["north/store"]
    public_key = load_certificate(credentials.certificate).public_key()
    identity = Identity("north", "store", Role.REPLICA)
    expired = issue_certificate(load_authority(consortium.directory), identity, public_key, validity_days=0)
    credentials.certificate.write_bytes(encode_pem(expired))
    signed = Signer(credentials).sign(HEAD)
    assert signed.certificate == encode_certificate(expired)
    assert Verifier(credentials.authority_certificate).verify(signed, Head, Role.REPLICA)[0] == HEAD
    with pytest.raises(InputError, match="expired"):
        create_client_context(credentials)


@pytest.mark.parametrize("load", [Signer, create_client_context])
def test_key_of_another_certificate_is_named(consortium, load):
    wrong_key = consortium.credentials["south/trainer"].private_key
    with pytest.raises(InputError, match=wrong_key.name):
        load(replace(consortium.credentials["north/trainer"], private_key=wrong_key))


def test_genesis_round_trips_and_detects_a_truncated_model(consortium):
    bundle = read_genesis_directory(consortium.genesis_directory)
    assert (bundle.model.tolist(), bundle.genesis.application) == ([0, 1, 2, 3, 4, 5], b"text")
    (consortium.genesis_directory / "model.bin").write_bytes(bundle.model[:5].tobytes())
    with pytest.raises(InputError, match=r"model\.bin"):
        read_genesis_directory(consortium.genesis_directory)
