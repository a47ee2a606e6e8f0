"""Creation of a successor model: a new chain with the current members, their certificates and the parameters.

It runs beside its predecessor, on other ports, and its `chain_id` keeps the signatures of the two apart.
"""

import re
import secrets
import tempfile
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from volary.configuration import Credentials
from volary.files import create_directory
from volary.identity.certificates import compute_fingerprint, parse_member_id
from volary.identity.genesis import write_genesis_directory
from volary.identity.pem import load_certificate
from volary.identity.roster import check_roster, parse_url
from volary.identity.signatures import Signer
from volary.operations.model_files import InitialModel
from volary.operations.node_files import get_genesis_name, write_node_config
from volary.protocol.errors import InputError
from volary.protocol.roster import Role, Roster

_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_-]{0,31}")


@dataclass(frozen=True)
class SuccessorPlan:
    name: str
    port_offset: int
    """Added to every port of every replica."""
    output_directory: Path
    """Receives one directory per bank, whose content belongs beside that bank's keys."""


def create_successor(plan: SuccessorPlan, admin: Credentials, current: Roster, model: InitialModel) -> dict[str, Path]:
    """Write version 0 beside the admin's authority certificate. Return the new configuration file of each member."""
    if not _NAME_PATTERN.fullmatch(plan.name):
        raise InputError(f"NAME is {plan.name!r}, expected 1 to 32 ASCII letters, digits, '_' and '-'")
    chain_id, admin_directory = f"{plan.name}.{secrets.token_hex(16)}", admin.authority_certificate.parent
    genesis_directory = admin_directory / get_genesis_name(chain_id)
    for directory in (genesis_directory, plan.output_directory):
        if directory.exists() and any(directory.iterdir()):
            raise InputError(f"{directory} is not empty; an existing model is never overwritten")
    roster = _create_first_roster(current, plan.port_offset)
    with tempfile.TemporaryDirectory(dir=admin_directory) as temporary_directory:
        staging = Path(temporary_directory) / "genesis"
        signed_roster = Signer(admin, chain_id).sign(roster)
        write_genesis_directory(staging, chain_id, model.tensors, signed_roster, model.application)
        create_directory(plan.output_directory)
        staging.replace(genesis_directory)
    paths = {}
    for member_id, member in roster.members.items():
        bank, name = parse_member_id(member_id)
        certificate_path = admin_directory / f"{name}.crt"
        fingerprint = compute_fingerprint(load_certificate(certificate_path)) if certificate_path.exists() else None
        directory = admin_directory if fingerprint in member.fingerprints else plan.output_directory / bank
        create_directory(directory)
        paths[member_id] = write_node_config(directory, name, member, roster, genesis_directory)
    return paths


def transfer_tensors(exported: InitialModel, model: InitialModel) -> list[str]:
    """Replace each tensor of `model` with the exported one of equal name and shape. Return the names of the others."""
    shapes = {name: tensor.shape for name, tensor in model.tensors.items()}
    matches = {name: tensor for name, tensor in exported.tensors.items() if shapes.get(name) == tensor.shape}
    if not matches:
        raise InputError("no tensor of --model has the name and shape of a tensor of the export")
    model.tensors.update(matches)
    return [name for name in model.tensors if name not in matches]


def _create_first_roster(current: Roster, port_offset: int) -> Roster:
    replicas = current.select_members(Role.REPLICA)
    used_addresses = {parse_url(url) for member in replicas.values() for url in (member.url, member.peer_url) if url}

    def shift_port(url: str | None) -> str | None:
        if url is None:
            return None
        shifted = f"{url.rpartition(':')[0]}:{parse_url(url)[1] + port_offset}"
        if parse_url(shifted) in used_addresses:
            raise InputError(f"the current model uses {shifted}; choose another --port-offset than {port_offset}")
        return shifted

    moved = {
        member_id: replace(member, url=shift_port(member.url), peer_url=shift_port(member.peer_url))
        for member_id, member in replicas.items()
    }
    roster = replace(current, number=0, parent=None, members=current.members | moved)
    check_roster(roster)
    return roster
