"""Offline verification of a quorum certificate."""

from volary.identity.signatures import Verifier
from volary.protocol.quorum import Quorum
from volary.protocol.roster import Role, Roster
from volary.protocol.statements import ModelCertificate, ModelStatement


def verify_model_certificate(verifier: Verifier, certificate: ModelCertificate) -> tuple[ModelStatement, Roster]:
    """Return the statement and the admin-signed roster whose quorum has signed it, or raise IntegrityError."""
    roster, _ = verifier.verify(certificate.roster, Roster, Role.ADMIN)
    return verifier.verify_quorum(certificate.statement, ModelStatement, Quorum.from_roster(roster)), roster
