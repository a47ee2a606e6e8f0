"""Creation of a consortium: its authority, first admin, first roster and version 0."""

import tempfile
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from cryptography import x509

from volary.files import create_directory, sync_directory, write_file_atomically
from volary.identity.certificates import (
    Authority,
    compute_fingerprint,
    create_authority,
    encode_certificate,
    issue_certificate,
)
from volary.identity.genesis import write_genesis_directory
from volary.identity.pem import AUTHORITY_KEY_NAME, encode_pem, load_private_key
from volary.identity.provisioning import DEFAULT_ADMIN_ID, MemberSpec
from volary.identity.roster import check_roster, compute_roster_hash
from volary.identity.signatures import sign_object
from volary.operations.model_files import InitialModel
from volary.operations.node_files import (
    GENESIS_DIRECTORY_NAME,
    PUBLIC_FILE_MODE,
    Applicant,
    Chain,
    get_request_path,
    load_applicant,
    write_node_files,
    write_signing_request,
)
from volary.protocol.errors import InputError
from volary.protocol.roster import Parameters, Role, Roster

EMBEDDED_REPLICA_ID = "consortium/store"


@dataclass(frozen=True)
class ReplicaRequest:
    request_path: Path | None
    """None: the replica's key is generated in the consortium's directory."""
    url: str
    peer_url: str | None = None


def create_consortium(
    directory: Path, model: InitialModel, replicas: Sequence[ReplicaRequest], parameters: Parameters
) -> list[Path]:
    """Create `directory` and return the configuration files of the admin and of each replica.

    The directory is built under a temporary name, so invalid input leaves nothing behind.
    """
    if directory.exists() and any(directory.iterdir()):
        raise InputError(f"{directory} is not empty; an existing consortium is never overwritten")
    if directory.is_mount():
        raise InputError(f"{directory} is a mount point, which cannot be replaced in one step; name a directory in it")
    authority = create_authority()
    create_directory(directory.absolute().parent)
    with tempfile.TemporaryDirectory(dir=directory.absolute().parent) as temporary_directory:
        staging = Path(temporary_directory) / "consortium"
        specs = _list_founders(staging, authority, replicas)
        certificates = {
            spec.member_id: issue_certificate(authority, spec.identity, applicant.public_key, spec.hosts)
            for applicant, spec in specs
        }
        members = {
            spec.member_id: spec.create_member(compute_fingerprint(certificates[spec.member_id])) for _, spec in specs
        }
        roster = Roster(0, None, parameters, members, requires_certificates=True)
        check_roster(roster)
        roster_hash = _write_genesis(staging, directory.resolve().name, model, roster, certificates[DEFAULT_ADMIN_ID])
        write_file_atomically(staging / AUTHORITY_KEY_NAME, encode_pem(authority.private_key))
        for applicant, spec in specs:
            write_file_atomically(
                applicant.get_path(".crt"), encode_pem(certificates[spec.member_id]), PUBLIC_FILE_MODE
            )
            write_node_files(applicant, authority, Chain("", roster, staging / GENESIS_DIRECTORY_NAME, roster_hash))
        staging.replace(directory)
    sync_directory(directory.absolute().parent)
    paths = [applicant.get_path(".toml") for applicant, _ in specs]
    return [directory / path.name if path.parent == staging else path for path in paths]


def _list_founders(
    staging: Path, authority: Authority, replicas: Sequence[ReplicaRequest]
) -> list[tuple[Applicant, MemberSpec]]:
    def generate_request(member_id: str) -> Path:
        path = get_request_path(staging, member_id)
        write_signing_request(path, member_id)
        return path

    admin = load_applicant(generate_request(DEFAULT_ADMIN_ID), authority)
    founders = {admin.member_id: (admin, MemberSpec(admin.member_id, Role.ADMIN))}
    for replica in replicas:
        applicant = load_applicant(replica.request_path or generate_request(EMBEDDED_REPLICA_ID), authority)
        if applicant.member_id in founders:
            raise InputError(f"{applicant.path}: member ID {applicant.member_id} occurs twice")
        spec = MemberSpec(applicant.member_id, Role.REPLICA, replica.url, replica.peer_url)
        founders[spec.member_id] = (applicant, spec)
    return list(founders.values())


def _write_genesis(
    directory: Path, name: str, model: InitialModel, roster: Roster, admin_certificate: x509.Certificate
) -> str:
    """Return the hash of the first roster."""
    admin_key = load_private_key(directory / "admin.key", admin_certificate)
    signed_roster = sign_object(roster, encode_certificate(admin_certificate), admin_key)
    write_genesis_directory(directory / GENESIS_DIRECTORY_NAME, name, model.tensors, signed_roster, model.application)
    return compute_roster_hash(signed_roster)
