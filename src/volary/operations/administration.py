"""Roster changes on a running store.

A certificate is saved as STEM.pending before the roster lists it, and becomes STEM.crt afterwards. A command that
was interrupted can therefore be repeated, and never replaces a certificate in use with one that is not accepted.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path

from cryptography import x509
from msgspec.structs import replace

from volary.client.store_client import StoreClient
from volary.files import sync_directory, write_file_atomically
from volary.identity.certificates import (
    DEFAULT_VALIDITY_DAYS,
    compute_fingerprint,
    extend_certificate,
    is_issued_by,
    issue_certificate,
)
from volary.identity.pem import encode_pem, load_authority, load_certificate
from volary.identity.provisioning import MemberSpec
from volary.identity.roster import add_members, check_roster, compute_roster_hash, get_member, renew_member
from volary.identity.signatures import Signer
from volary.operations.change_log import ChangeLog
from volary.operations.node_files import (
    PUBLIC_FILE_MODE,
    Applicant,
    get_genesis_name,
    load_applicant,
    write_node_files,
)
from volary.protocol.errors import InputError, Reason, RefusalError
from volary.protocol.roster import Role, Roster, get_bank
from volary.retry import Backoff

_PENDING_SUFFIX = ".pending"
_REUSE_PERIOD = timedelta(days=7)


@dataclass(frozen=True)
class Grant:
    """What the admin decides about signing requests. A request chooses only its name within `bank`."""

    bank: str
    role: Role
    url: str | None = None
    peer_url: str | None = None
    validity_days: int = DEFAULT_VALIDITY_DAYS


async def change_roster(
    client: StoreClient, signer: Signer, edit: Callable[[Roster], Roster], change_log: ChangeLog | None = None
) -> Roster:
    """Apply `edit` to the current roster, again after each lost race, and return the roster that the store accepted."""
    backoff = Backoff(client.timeout)
    while True:
        if change_log is not None and await change_log.find_lost_rosters(client):
            raise InputError(f"the store lacks rosters that are in {change_log.directory}; run `volary store recover`")
        current, signed = await client.get_roster()
        roster = replace(edit(current), number=current.number + 1, parent=compute_roster_hash(signed))
        check_roster(roster, current)
        signed = signer.sign(roster, signed.chain_id)
        try:
            await client.put_roster(signed)
        except RefusalError as error:
            if error.reason is not Reason.ROSTER_CONFLICT or backoff.is_expired:
                raise
            await backoff.wait()
        else:
            if change_log is not None:
                change_log.save_roster(signed)
            return roster


def extend_certificate_file(authority_directory: Path, path: Path, validity_days: int) -> x509.Certificate:
    """Replace the certificate at `path` with one that is valid for `validity_days` from now. Needs no store."""
    authority, certificate = load_authority(authority_directory), load_certificate(path)
    try:
        extended = extend_certificate(authority, certificate, validity_days)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
    write_file_atomically(path, encode_pem(extended), PUBLIC_FILE_MODE)
    return extended


class Enrollment:
    """Turns signing requests into members. `directory` holds the authority's key and the genesis directory."""

    def __init__(self, directory: Path, request_paths: Sequence[Path], grant: Grant) -> None:
        self._directory = directory
        self._authority = load_authority(directory)
        self._grant = grant
        self._unsaved: dict[Path, bytes] = {}
        self.applicants: dict[str, Applicant] = {}
        for path in request_paths:
            applicant = load_applicant(path, self._authority)
            if get_bank(applicant.member_id) != grant.bank:
                raise InputError(f"{path} requests member ID {applicant.member_id}, which is not of bank {grant.bank}")
            if self.applicants.setdefault(applicant.member_id, applicant) is not applicant:
                raise InputError(f"{path}: member ID {applicant.member_id} occurs twice")

    def add_applicants(self, roster: Roster) -> Roster:
        members = {}
        for applicant in self._select_unlisted(roster):
            spec = MemberSpec(applicant.member_id, self._grant.role, self._grant.url, self._grant.peer_url)
            members[spec.member_id] = spec.create_member(self._issue_certificate(applicant, spec, roster))
        return self._save_certificates(add_members(roster, members))

    def renew_applicants(self, roster: Roster) -> Roster:
        for applicant in self._select_unlisted(roster):
            member = get_member(roster, applicant.member_id)
            if member.role is not self._grant.role:
                raise InputError(f"{applicant.member_id} has role {member.role}, but --role is {self._grant.role}")
            spec = MemberSpec(applicant.member_id, member.role, member.url, member.peer_url)
            roster = renew_member(roster, spec.member_id, self._issue_certificate(applicant, spec, roster))
        return self._save_certificates(roster)

    def write_files(self, roster: Roster, chain_id: str) -> dict[str, Path]:
        """Call once the store has accepted `roster`. Return each applicant's configuration file."""
        paths, genesis_directory = {}, self._directory / get_genesis_name(chain_id)
        for applicant in self.applicants.values():
            paths[applicant.member_id] = write_node_files(applicant, roster, self._authority, genesis_directory)
            applicant.get_path(_PENDING_SUFFIX).replace(applicant.get_path(".crt"))
            sync_directory(applicant.path.parent)
        return paths

    def _select_unlisted(self, roster: Roster) -> list[Applicant]:
        def is_listed(applicant: Applicant) -> bool:
            path, member = applicant.get_path(_PENDING_SUFFIX), roster.members.get(applicant.member_id)
            if member is None or not path.exists():
                return False
            certificate = load_certificate(path)
            is_same_grant = member.role is self._grant.role and certificate.public_key() == applicant.public_key
            return is_same_grant and compute_fingerprint(certificate) in member.fingerprints

        return [applicant for applicant in self.applicants.values() if not is_listed(applicant)]

    def _issue_certificate(self, applicant: Applicant, spec: MemberSpec, roster: Roster) -> str:
        certificate = issue_certificate(
            self._authority, spec.identity, applicant.public_key, spec.hosts, self._grant.validity_days
        )
        certificate = self._find_reusable_certificate(applicant, certificate, roster) or certificate
        self._unsaved[applicant.get_path(_PENDING_SUFFIX)] = encode_pem(certificate)
        return compute_fingerprint(certificate)

    def _find_reusable_certificate(
        self, applicant: Applicant, issued: x509.Certificate, roster: Roster
    ) -> x509.Certificate | None:
        """Return the equivalent of `issued` that another model's roster was just given, so that both list one file."""
        path, member = applicant.get_path(".crt"), roster.members.get(applicant.member_id)
        if not path.exists():
            return None
        existing = load_certificate(path)
        is_equivalent = (
            (existing.subject, existing.public_key()) == (issued.subject, issued.public_key())
            and list(existing.extensions) == list(issued.extensions)
            and is_issued_by(existing, self._authority.certificate)
        )
        max_age = min(_REUSE_PERIOD, timedelta(days=self._grant.validity_days) / 10)
        is_recent = timedelta(0) <= issued.not_valid_after_utc - existing.not_valid_after_utc < max_age
        is_listed = member is not None and compute_fingerprint(existing) in member.fingerprints
        return existing if is_equivalent and is_recent and not is_listed else None

    def _save_certificates(self, roster: Roster) -> Roster:
        """Save the issued certificates only if `roster`, which lists them, is valid."""
        check_roster(roster)
        while self._unsaved:
            write_file_atomically(*self._unsaved.popitem(), PUBLIC_FILE_MODE)
        return roster
