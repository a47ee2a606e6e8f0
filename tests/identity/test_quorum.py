import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec, utils
from msgspec.structs import replace

from tests.identity.conftest import TENSORS
from volary.identity.pem import load_authority
from volary.identity.provisioning import MemberSpec, provision_consortium, provision_member
from volary.identity.quorum import verify_model_certificate
from volary.identity.roster import renew_member, revoke_members
from volary.identity.signatures import MissingQuorumError, SignatureError, Signer, Verifier
from volary.protocol.errors import IntegrityError
from volary.protocol.quorum import Quorum
from volary.protocol.roster import Role, Signature
from volary.protocol.statements import ModelCertificate, ModelStatement, StepStatement

REPLICAS = [
    MemberSpec(f"bank{index}/store", Role.REPLICA, f"https://host{index}:1", f"https://host{index}:2")
    for index in range(5)
]
STATEMENT = ModelStatement(0, "0" * 64, 7, "1" * 64, "2" * 64)


@pytest.fixture
def consortium(tmp_path):
    return provision_consortium(tmp_path / "own", [*REPLICAS, MemberSpec("bank0/trainer", Role.TRAINER)], TENSORS)


@pytest.fixture
def signers(consortium):
    return [Signer(consortium.credentials[spec.member_id]) for spec in REPLICAS]


def create_verifier(consortium):
    return Verifier(consortium.credentials[consortium.admin_id].authority_certificate)


def sign_together(first, *others):
    signed = first.sign(STATEMENT)
    return replace(signed, cosignatures=tuple(Signature(s.certificate, s.sign_body(signed.body)) for s in others))


def verify_statement(consortium, signed, roster=None, body_type=ModelStatement):
    return create_verifier(consortium).verify_quorum(signed, body_type, Quorum.from_roster(roster or consortium.roster))


def test_majority_of_the_replicas_certifies_a_statement(consortium, signers):
    assert verify_statement(consortium, sign_together(*signers[2:])) == STATEMENT
    with pytest.raises(MissingQuorumError, match="2 of the roster's 5 replicas, expected 3"):
        verify_statement(consortium, sign_together(*signers[:2]))


def test_replica_counts_once_with_any_number_of_signatures_and_keys(consortium, signers):
    credentials, member = provision_member(consortium.directory, load_authority(consortium.directory), REPLICAS[0])
    roster = renew_member(consortium.roster, REPLICAS[0].member_id, *member.fingerprints)
    assert verify_statement(consortium, sign_together(Signer(credentials), *signers[1:3]), roster) == STATEMENT
    with pytest.raises(MissingQuorumError):
        verify_statement(consortium, sign_together(signers[0], Signer(credentials), signers[0], signers[1]), roster)


def test_only_valid_signatures_of_listed_replicas_count(consortium, signers):
    unlisted_credentials, _ = provision_member(consortium.directory, load_authority(consortium.directory), REPLICAS[2])
    signed = sign_together(*signers[:2])
    invalid_signatures = [
        Signature(signer.certificate, signer.sign_body(body))
        for signer, body in [
            (Signer(unlisted_credentials), signed.body),
            (Signer(consortium.credentials["bank0/trainer"]), signed.body),
            (Signer(consortium.credentials["bank2/store"], "successor"), signed.body),
            (signers[2], signed.body + b"\0"),
        ]
    ]
    cosignatures = (*signed.cosignatures, *invalid_signatures, Signature(b"junk", b""))
    with pytest.raises(MissingQuorumError):
        verify_statement(consortium, replace(signed, cosignatures=cosignatures))
    valid_signature = Signature(signers[3].certificate, signers[3].sign_body(signed.body))
    assert verify_statement(consortium, replace(signed, cosignatures=(*cosignatures, valid_signature))) == STATEMENT


def negate_signature(der):
    signature = x509.load_der_x509_certificate(der).signature
    r, s = utils.decode_dss_signature(signature)
    negated = utils.encode_dss_signature(r, ec.SECP256R1().group_order - s)
    content = der[4 : -len(signature) - 2] + bytes([len(negated) + 1, 0]) + negated
    return der[:2] + len(content).to_bytes(2) + content


def test_revoked_replica_counts_under_no_encoding_of_its_certificate(consortium, signers):
    roster = revoke_members(consortium.roster, [REPLICAS[0].member_id])
    signed = sign_together(*signers[:3])
    malleated = replace(signed, certificate=negate_signature(signed.certificate))
    assert create_verifier(consortium).verify(malleated, ModelStatement, Role.REPLICA)[0] == STATEMENT
    for candidate in (signed, malleated):
        with pytest.raises(MissingQuorumError, match="2 of the roster's 4 replicas, expected 3"):
            verify_statement(consortium, candidate, roster)


def test_certificate_holds_for_one_type_of_statement(consortium, signers):
    with pytest.raises(IntegrityError, match="invalid StepStatement"):
        verify_statement(consortium, sign_together(*signers), body_type=StepStatement)


def test_model_certificate_needs_a_roster_that_an_admin_signed(consortium, signers):
    signed_roster = Signer(consortium.credentials[consortium.admin_id]).sign(consortium.roster)
    certificate = ModelCertificate(sign_together(*signers[:3]), signed_roster)
    assert verify_model_certificate(create_verifier(consortium), certificate) == (STATEMENT, consortium.roster)
    own_roster = replace(consortium.roster, members={"bank0/store": consortium.roster.members["bank0/store"]})
    with pytest.raises(SignatureError, match="expected admin"):
        forged = ModelCertificate(sign_together(signers[0]), signers[0].sign(own_roster))
        verify_model_certificate(create_verifier(consortium), forged)
