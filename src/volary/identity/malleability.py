"""Anybody can change the unsigned bytes of a certificate, and with them its fingerprint, so that it still verifies."""

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec, utils

from volary.identity.certificates import read_fingerprint

_ECDSA_WITH_SHA256 = bytes.fromhex("300a06082a8648ce3d040302")
_SEQUENCE_HEADER = b"\x30\x82"
"""A DER sequence with a length of two bytes."""
_BIT_STRING_TAG = 3


def list_issued_fingerprints(der: bytes) -> set[str]:
    """Return the fingerprints that the verified certificate `der` may have had when the authority issued it.

    The signatures (r, s) and (r, -s) are both valid. A list of refused certificates must be checked for both.
    """
    certificate = x509.load_der_x509_certificate(der)
    r, s = utils.decode_dss_signature(certificate.signature)
    fingerprints = {read_fingerprint(der)}
    for signature in (utils.encode_dss_signature(r, value % ec.SECP256R1().group_order) for value in (s, -s)):
        bit_string = bytes([_BIT_STRING_TAG, len(signature) + 1, 0]) + signature
        content = certificate.tbs_certificate_bytes + _ECDSA_WITH_SHA256 + bit_string
        fingerprints.add(read_fingerprint(_SEQUENCE_HEADER + len(content).to_bytes(2) + content))
    return fingerprints
