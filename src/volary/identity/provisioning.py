"""Creation of a whole consortium, every private key included, on one machine: for tests and simulations."""

import os
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from volary.configuration import Credentials
from volary.identity.certificates import (
    Authority,
    Identity,
    compute_fingerprint,
    create_authority,
    create_private_key,
    issue_certificate,
    parse_member_id,
)
from volary.identity.genesis import write_genesis_directory
from volary.identity.pem import AUTHORITY_CERTIFICATE_NAME, AUTHORITY_KEY_NAME, encode_pem
from volary.identity.roster import check_roster, derive_parameters, parse_url
from volary.identity.roster_descent import TrustedRoster
from volary.identity.signatures import Signer
from volary.protocol.encoding import encode_object
from volary.protocol.errors import InputError
from volary.protocol.roster import Member, Parameters, Role, Roster

DEFAULT_ADMIN_ID = "consortium/admin"


@dataclass(frozen=True)
class MemberSpec:
    member_id: str
    role: Role
    url: str | None = None
    peer_url: str | None = None
    record_count: int | None = None

    @property
    def identity(self) -> Identity:
        return Identity(*parse_member_id(self.member_id), Role(self.role))

    @property
    def hosts(self) -> list[str]:
        """A storage node's certificate has none, since a host name proves the replica role."""
        hosts = [parse_url(url)[0] for url in (self.url, self.peer_url) if url is not None]
        return [] if self.role == Role.STORAGE else hosts

    def create_member(self, fingerprint: str) -> Member:
        return Member(Role(self.role), (fingerprint,), self.url, self.peer_url, self.record_count)


@dataclass(frozen=True)
class Consortium:
    directory: Path
    """Holds the authority's certificate and key: `load_authority(directory)`."""
    credentials: dict[str, Credentials]
    genesis_directory: Path
    admin_id: str
    roster: Roster


def provision_consortium(
    directory: Path,
    members: Sequence[MemberSpec],
    tensors: Mapping[str, NDArray[Any]],
    parameters: Parameters | None = None,
    application: bytes = b"",
) -> Consortium:
    """Write the authority, all credentials and the genesis directory. An admin is added if `members` has none."""
    directory = directory.absolute()
    if not any(spec.role == Role.ADMIN for spec in members):
        members = [*members, MemberSpec(DEFAULT_ADMIN_ID, Role.ADMIN)]
    authority = create_authority()
    _write_private_file(directory / AUTHORITY_CERTIFICATE_NAME, encode_pem(authority.certificate))
    _write_private_file(directory / AUTHORITY_KEY_NAME, encode_pem(authority.private_key))
    credentials: dict[str, Credentials] = {}
    roster_members: dict[str, Member] = {}
    for spec in members:
        if spec.member_id in credentials:
            raise InputError(f"member ID {spec.member_id} occurs twice")
        credentials[spec.member_id], roster_members[spec.member_id] = provision_member(directory, authority, spec)
    trainer_count = sum(spec.role == Role.TRAINER for spec in members)
    roster = Roster(0, None, parameters or derive_parameters(trainer_count), roster_members, requires_certificates=True)
    check_roster(roster)
    admin_id = next(iter(roster.select_members(Role.ADMIN)))
    genesis_directory = directory / "genesis"
    signed_roster = Signer(credentials[admin_id]).sign(roster)
    write_genesis_directory(genesis_directory, "volary", tensors, signed_roster, application)
    # A member without a file of its own starts from the rosters beside the authority's certificate.
    roster_path = (directory / AUTHORITY_CERTIFICATE_NAME).with_suffix(".roster")
    _write_private_file(roster_path, encode_object(TrustedRoster.from_signed(signed_roster)))
    return Consortium(directory, credentials, genesis_directory, admin_id, roster)


def provision_member(directory: Path, authority: Authority, spec: MemberSpec) -> tuple[Credentials, Member]:
    """Write a new key and certificate for `spec` under the consortium's `directory`. No roster is changed."""
    private_key = create_private_key()
    certificate = issue_certificate(authority, spec.identity, private_key.public_key(), spec.hosts)
    fingerprint = compute_fingerprint(certificate)
    stem = f"{directory}/members/{spec.member_id}.{fingerprint[:8]}"
    credentials = Credentials(
        authority_certificate=directory / AUTHORITY_CERTIFICATE_NAME,
        certificate=Path(f"{stem}.crt"),
        private_key=Path(f"{stem}.key"),
    )
    _write_private_file(credentials.certificate, encode_pem(certificate))
    _write_private_file(credentials.private_key, encode_pem(private_key))
    return credentials, spec.create_member(fingerprint)


def _write_private_file(path: Path, data: bytes) -> None:
    """Write without fsync, which would dominate the time for thousands of members."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with open(path, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(data)
