"""Turns signing requests into certificates and roster entries.

Invariants, which make a command repeatable after an interruption and on each chain of a successor:
- A new certificate is saved as STEM.pending before the roster lists it, and becomes STEM.crt afterwards.
- A fitting certificate beside the request is used again. A later expiry date keeps its fingerprint.
  `add` replaces one that only rosters lost in a restore list, since their revocation of it still applies.
- No fingerprint leaves the roster unless its certificate is known to be unused.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path

from cryptography import x509
from msgspec.structs import replace

from volary.configuration import Credentials
from volary.files import write_file_atomically
from volary.identity.certificates import (
    DEFAULT_VALIDITY_DAYS,
    can_substitute,
    compute_fingerprint,
    extend_certificate,
    is_issued_by,
    issue_certificate,
)
from volary.identity.genesis import read_initial_roster
from volary.identity.pem import encode_pem, load_authority, load_certificate
from volary.identity.provisioning import MemberSpec
from volary.identity.roster import (
    MAX_FINGERPRINT_COUNT,
    add_members,
    check_roster,
    compute_roster_hash,
    get_member,
    renew_member,
)
from volary.operations.admin_log import AdminLog
from volary.operations.node_files import (
    PUBLIC_FILE_MODE,
    Applicant,
    Chain,
    check_request_key,
    get_genesis_name,
    list_replica_addresses,
    load_applicant,
    write_node_files,
)
from volary.operations.sibling_chains import check_addresses_unused, read_sibling_rosters
from volary.protocol.encoding import decode_object
from volary.protocol.errors import InputError
from volary.protocol.roster import Member, Role, Roster, get_bank
from volary.store.recovery.epochs import RosterTree

_CERTIFICATE_SUFFIX = ".crt"
_PENDING_SUFFIX = ".pending"
_EXPIRY_TOLERANCE = timedelta(hours=1)


@dataclass(frozen=True)
class Grant:
    """What the admin decides about signing requests. A request chooses only its name within `bank`."""

    bank: str | None
    """None: the name of each request's directory."""
    role: Role
    url: str | None = None
    peer_url: str | None = None
    validity_days: int = DEFAULT_VALIDITY_DAYS


def list_request_paths(paths: Sequence[Path]) -> list[Path]:
    """Replace each directory with the signing requests in it and in its subdirectories."""
    request_paths = []
    for path in paths:
        if not (found := sorted(path.rglob("*.csr")) if path.is_dir() else [path]):
            raise InputError(f"{path} contains no signing request (*.csr)")
        request_paths += found
    return request_paths


class Issuance:
    """The caller holds the lock of each request's directory.

    The directory of `admin.authority_certificate` holds the authority's key and the genesis directories.
    """

    def __init__(self, admin: Credentials, request_paths: Sequence[Path], grant: Grant) -> None:
        self._admin = admin
        self._directory = admin.authority_certificate.parent
        self._authority = load_authority(self._directory)
        self._grant = grant
        self._certificates: dict[str, x509.Certificate] = {}
        self.applicants: dict[str, Applicant] = {}
        for path in request_paths:
            applicant = load_applicant(path, self._authority)
            bank = grant.bank or path.absolute().parent.name
            if get_bank(applicant.member_id) != bank:
                remedy = "" if grant.bank else "; name the directory after its bank, or pass --bank"
                raise InputError(
                    f"{path} requests member ID {applicant.member_id}, which is not of bank {bank}{remedy}"
                )
            if self.applicants.setdefault(applicant.member_id, applicant) is not applicant:
                raise InputError(f"{path}: member ID {applicant.member_id} occurs twice")
            if applicant.get_path(_CERTIFICATE_SUFFIX).resolve() == admin.certificate.resolve():
                check_request_key(applicant, admin.private_key)

    def add_applicants(self, roster: Roster, chain_id: str) -> Roster:
        members, sibling_rosters = {}, read_sibling_rosters(self._admin, chain_id)
        lost_fingerprints = self._list_lost_fingerprints(roster, chain_id)
        lost_fingerprints -= _list_fingerprints(sibling_rosters.values())
        for member_id, applicant in self.applicants.items():
            spec = MemberSpec(member_id, self._grant.role, self._grant.url, self._grant.peer_url)
            issued = self._issue_certificate(applicant, spec)
            if (member := roster.members.get(member_id)) is not None:
                certificate = self._find_added_certificate(applicant, member, issued)
            else:
                saved = self._list_saved_certificates(applicant, issued)
                certificate = next((item for key, item in saved.items() if key not in lost_fingerprints), issued)
                members[member_id] = spec.create_member(compute_fingerprint(certificate))
                self._check_replaced_certificate(applicant, compute_fingerprint(certificate), sibling_rosters)
            self._certificates[member_id] = self._match_expiry(certificate, issued)
        extended = add_members(roster, members)
        check_roster(extended, roster)
        new_addresses = list_replica_addresses(extended) - list_replica_addresses(roster)
        check_addresses_unused(new_addresses, sibling_rosters, "give each model's replica its own ports")
        return self._save_new_certificates(extended, chain_id)

    def renew_applicants(self, roster: Roster, chain_id: str) -> Roster:
        for member_id, applicant in self.applicants.items():
            member = get_member(roster, member_id)
            if member.role is not self._grant.role:
                raise InputError(f"{member_id} has role {member.role}, but --role is {self._grant.role}")
            self._certificates[member_id] = self._select_renewed_certificate(applicant, member, chain_id)
            if (fingerprint := compute_fingerprint(self._certificates[member_id])) not in member.fingerprints:
                member = replace(member, fingerprints=(self._find_fingerprint_in_use(applicant, member),))
                roster = replace(roster, members={**roster.members, member_id: member})
                roster = renew_member(roster, member_id, fingerprint)
        check_roster(roster)
        return self._save_new_certificates(roster, chain_id)

    def write_files(self, roster: Roster, chain_id: str, roster_hash: str = "") -> dict[str, Path]:
        """Call once the store has accepted `roster`. Return each applicant's configuration file."""
        paths, chain = {}, Chain(chain_id, roster, self._directory / get_genesis_name(chain_id), roster_hash)
        for member_id, applicant in self.applicants.items():
            certificate = self._certificates[member_id]
            write_file_atomically(applicant.get_path(_CERTIFICATE_SUFFIX), encode_pem(certificate), PUBLIC_FILE_MODE)
            if _read_saved_fingerprint(applicant, _PENDING_SUFFIX) == compute_fingerprint(certificate):
                applicant.get_path(_PENDING_SUFFIX).unlink()
            paths[member_id] = write_node_files(applicant, self._authority, chain)
        return paths

    def _issue_certificate(self, applicant: Applicant, spec: MemberSpec) -> x509.Certificate:
        return issue_certificate(
            self._authority, spec.identity, applicant.public_key, spec.hosts, self._grant.validity_days
        )

    def _list_saved_certificates(self, applicant: Applicant, issued: x509.Certificate) -> dict[str, x509.Certificate]:
        """Return the certificates beside the request that can substitute `issued`, by fingerprint, STEM.crt first."""
        paths = map(applicant.get_path, (_CERTIFICATE_SUFFIX, _PENDING_SUFFIX))
        return {
            compute_fingerprint(certificate): certificate
            for certificate in (load_certificate(path) for path in paths if path.exists())
            if is_issued_by(certificate, self._authority.certificate) and can_substitute(certificate, issued)
        }

    def _list_lost_fingerprints(self, roster: Roster, chain_id: str) -> set[str]:
        """Return the fingerprints that the admin's log lists only in rosters that do not lead to `roster`."""
        if not roster.epoch_number:
            return set()
        log = AdminLog.open_chain(self._admin, chain_id)
        saved = [*log.read_rosters(), *log.read_unmerged_rosters()]
        tree = RosterTree({compute_roster_hash(signed): decode_object(signed.body, Roster) for signed in saved})
        if roster.parent is None or roster.parent not in tree.rosters:
            return set()
        ancestors = [roster, *(tree.rosters[name] for name in tree.list_ancestors(roster.parent))]
        return _list_fingerprints(tree.rosters.values()) - _list_fingerprints(ancestors)

    def _match_expiry(self, certificate: x509.Certificate, issued: x509.Certificate) -> x509.Certificate:
        if abs(certificate.not_valid_after_utc - issued.not_valid_after_utc) < _EXPIRY_TOLERANCE:
            return certificate
        return extend_certificate(self._authority, certificate, self._grant.validity_days)

    def _find_added_certificate(
        self, applicant: Applicant, member: Member, issued: x509.Certificate
    ) -> x509.Certificate:
        """Return the certificate that an earlier run of the same `add` gave to `member`."""
        if member.role is not self._grant.role:
            raise InputError(f"{applicant.member_id} is already a member, with role {member.role}")
        if (member.url, member.peer_url) != (self._grant.url, self._grant.peer_url):
            raise InputError(
                f"{applicant.member_id} is already a member, with --url {member.url} and --peer-url {member.peer_url}; "
                "to change them, revoke it and add it again"
            )
        for fingerprint, certificate in self._list_saved_certificates(applicant, issued).items():
            if fingerprint in member.fingerprints:
                return certificate
        raise InputError(f"{applicant.member_id} is already a member; renew its certificate instead")

    def _check_replaced_certificate(
        self, applicant: Applicant, fingerprint: str, sibling_rosters: dict[Path, Roster]
    ) -> None:
        saved_fingerprint = _read_saved_fingerprint(applicant, _CERTIFICATE_SUFFIX)
        for directory, roster in sibling_rosters.items():
            member = roster.members.get(applicant.member_id)
            if member and saved_fingerprint != fingerprint and saved_fingerprint in member.fingerprints:
                raise InputError(
                    f"the model of {directory} uses {applicant.get_path(_CERTIFICATE_SUFFIX)}, which has another key, "
                    f"role or host; revoke {applicant.member_id} there first, or move the request to another directory"
                )

    def _select_renewed_certificate(self, applicant: Applicant, member: Member, chain_id: str) -> x509.Certificate:
        issued = self._issue_certificate(
            applicant, MemberSpec(applicant.member_id, member.role, member.url, member.peer_url)
        )
        if can_substitute(own_certificate := load_certificate(self._admin.certificate), issued):
            # With a new fingerprint, no other chain would accept the admin, even to repeat this command.
            return extend_certificate(self._authority, own_certificate, self._grant.validity_days)
        saved = self._list_saved_certificates(applicant, issued)
        if len(member.fingerprints) > 1 and member.fingerprints[-1] in saved:
            return self._match_expiry(saved[member.fingerprints[-1]], issued)
        for fingerprint, certificate in saved.items():
            if fingerprint not in member.fingerprints:
                self._check_not_revoked(applicant, fingerprint, chain_id)
                return self._match_expiry(certificate, issued)
        for roster in read_sibling_rosters(self._admin, chain_id).values():
            # That chain can list no further fingerprint, and shares the certificate file.
            sibling = roster.members.get(applicant.member_id)
            if sibling is not None and len(sibling.fingerprints) > 1 and sibling.fingerprints[-1] in saved:
                return self._match_expiry(saved[sibling.fingerprints[-1]], issued)
        return issued

    def _check_not_revoked(self, applicant: Applicant, fingerprint: str, chain_id: str) -> None:
        for signed in AdminLog.open_chain(self._admin, chain_id).read_rosters():
            member = decode_object(signed.body, Roster).members.get(applicant.member_id)
            if member is not None and fingerprint in member.fingerprints:
                raise InputError(
                    f"the certificate beside {applicant.path} was revoked; use the request of the member's current "
                    "key, and move it to another directory if it is this one"
                )

    def _find_fingerprint_in_use(self, applicant: Applicant, member: Member) -> str:
        """Return the fingerprint that stays listed beside a new one."""
        if len(member.fingerprints) < MAX_FINGERPRINT_COUNT:
            return member.fingerprints[0]
        if (own_fingerprint := compute_fingerprint(load_certificate(self._admin.certificate))) in member.fingerprints:
            return own_fingerprint
        older, newer = member.fingerprints
        if (
            _read_saved_fingerprint(applicant, _PENDING_SUFFIX)
            == newer
            != _read_saved_fingerprint(applicant, _CERTIFICATE_SUFFIX)
        ):
            return older
        raise InputError(
            f"{applicant.member_id} already has {MAX_FINGERPRINT_COUNT} certificates, and either may be in use; "
            f"once it uses the newer one, run `revoke {applicant.member_id} --old-certificates` and repeat this command"
        )

    def _save_new_certificates(self, roster: Roster, chain_id: str) -> Roster:
        if self._grant.role is Role.REPLICA:
            genesis_directory = self._directory / get_genesis_name(chain_id)
            if read_initial_roster(genesis_directory).chain_id != chain_id:
                raise InputError(f"{genesis_directory} belongs to another model than that of chain_id {chain_id!r}")
        for member_id, certificate in self._certificates.items():
            applicant = self.applicants[member_id]
            if compute_fingerprint(certificate) != _read_saved_fingerprint(applicant, _CERTIFICATE_SUFFIX):
                write_file_atomically(applicant.get_path(_PENDING_SUFFIX), encode_pem(certificate), PUBLIC_FILE_MODE)
        return roster


def _list_fingerprints(rosters: Iterable[Roster]) -> set[str]:
    return {item for roster in rosters for member in roster.members.values() for item in member.fingerprints}


def _read_saved_fingerprint(applicant: Applicant, suffix: str) -> str | None:
    path = applicant.get_path(suffix)
    return compute_fingerprint(load_certificate(path)) if path.exists() else None
