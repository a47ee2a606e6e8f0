"""Creation of a successor model: a new chain with the current members, their certificates and the parameters.

It runs beside its predecessor, on other ports, and its `chain_id` keeps the signatures of the two apart.
"""

import re
import secrets
from dataclasses import dataclass
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from volary.client.lineage import RESPLIT_MARKER, append_rule_version
from volary.configuration import Credentials
from volary.files import create_directory, lock_directories, sync_directory
from volary.identity.certificates import compute_fingerprint, parse_member_id
from volary.identity.genesis import write_genesis_directory
from volary.identity.pem import load_certificate
from volary.identity.roster import check_roster, parse_url
from volary.identity.signatures import Signer
from volary.operations.model_files import InitialModel
from volary.operations.node_files import (
    Chain,
    copy_genesis_directory,
    get_config_path,
    get_genesis_name,
    list_replica_addresses,
    write_node_config,
    write_roster_file,
)
from volary.operations.sibling_chains import check_addresses_unused, read_sibling_rosters
from volary.protocol.chain import Seal
from volary.protocol.errors import InputError
from volary.protocol.roster import MinimumParameters, Role, Roster

_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_-]{0,31}")


@dataclass(frozen=True)
class SuccessorPlan:
    name: str
    port_offset: int
    """Added to every port of every replica."""
    output_directory: Path
    """Receives one directory per bank, whose content belongs beside that bank's keys."""
    first_rule_version: int | None = None
    """The predecessor's result of `fetch_first_rule_version`."""
    has_other_split: bool = False
    """Whether a trainer without its predecessor's split would hold out records that version 0 has trained on."""


def create_successor(
    plan: SuccessorPlan, admin: Credentials, current: Roster, current_chain_id: str, model: InitialModel
) -> dict[str, Path]:
    """Write version 0 beside the admin's authority certificate. Return the new configuration file of each member.

    The genesis directory gets its name last. Until then, a repeated call replaces every file of the interrupted one.
    """
    if not _NAME_PATTERN.fullmatch(plan.name):
        raise InputError(f"NAME is {plan.name!r}, expected 1 to 32 ASCII letters, digits, '_' and '-'")
    if current.privacy and not current.privacy.is_closed:
        raise InputError(
            "two models would spend each record's privacy budget twice: first end the current model's training with"
            " `volary consortium require-privacy ADMIN.toml --close`"
        )
    marker = RESPLIT_MARKER if plan.has_other_split else ""
    chain_id = append_rule_version(f"{plan.name}.{secrets.token_hex(16)}{marker}", plan.first_rule_version)
    admin_directory = admin.authority_certificate.parent
    genesis_directory = admin_directory / get_genesis_name(chain_id)
    pending_directory = admin_directory / f"pending-{genesis_directory.name}"
    with lock_directories([admin_directory]):
        locations = {key: _locate_member_files(key, current, plan, admin_directory) for key in current.members}
        paths = {member_id: get_config_path(*location, chain_id) for member_id, location in locations.items()}
        _check_unused([genesis_directory])
        if not pending_directory.exists():
            _check_unused([plan.output_directory, *paths.values()])
        roster = _create_first_roster(current, plan.port_offset)
        remedy = f"choose another --port-offset than {plan.port_offset}"
        for host, port in sorted((addresses := list_replica_addresses(roster)) & list_replica_addresses(current)):
            raise InputError(f"the current model uses port {port} of {host}; {remedy}")
        check_addresses_unused(addresses, read_sibling_rosters(admin, current_chain_id), remedy)
        signed_roster = Signer(admin, chain_id).sign(roster)
        write_genesis_directory(pending_directory, chain_id, model.tensors, signed_roster, model.application)
        create_directory(plan.output_directory)
        chain = Chain(chain_id, roster, pending_directory)
        for member_id, (directory, stem) in locations.items():
            create_directory(directory)
            copy_genesis_directory(directory, member_id, chain)
            write_roster_file(directory, stem, chain)
            write_node_config(directory, stem, member_id, chain)
        pending_directory.replace(genesis_directory)
        sync_directory(admin_directory)
    return paths


def _locate_member_files(
    member_id: str, roster: Roster, plan: SuccessorPlan, admin_directory: Path
) -> tuple[Path, str]:
    """Return the directory and the stem."""
    bank, name = parse_member_id(member_id)
    certificate_path = admin_directory / f"{name}.crt"
    fingerprint = compute_fingerprint(load_certificate(certificate_path)) if certificate_path.exists() else None
    is_local = fingerprint in roster.members[member_id].fingerprints
    return admin_directory if is_local else plan.output_directory / bank, name


def _check_unused(paths: list[Path]) -> None:
    for path in paths:
        if any(path.iterdir()) if path.is_dir() else path.exists():
            raise InputError(f"{path} exists; an existing model is never overwritten")


def raise_minimum(roster: Roster, seal: Seal | None) -> Roster:
    """Keep the K and f that the predecessor has reached. A successor's ledger begins without any started trainer."""
    parameters = roster.parameters
    if seal is None or (minimum := parameters.minimum) is UNSET:
        return roster
    buffer_size = min(max(minimum.buffer_size, seal.buffer_size), parameters.buffer_size)
    byzantine_count = min(max(minimum.max_byzantine_count, seal.max_byzantine_count), parameters.max_byzantine_count)
    return replace(roster, parameters=replace(parameters, minimum=MinimumParameters(buffer_size, byzantine_count)))


def transfer_tensors(exported: InitialModel, model: InitialModel) -> list[str]:
    """Replace each tensor of `model` with the exported one of equal name and shape. Return the names of the others."""
    shapes = {name: tensor.shape for name, tensor in model.tensors.items()}
    matches = {name: tensor for name, tensor in exported.tensors.items() if shapes.get(name) == tensor.shape}
    if not matches:
        raise InputError("no tensor of --model has the name and shape of a tensor of the export")
    model.tensors.update(matches)
    return [name for name in model.tensors if name not in matches]


def _create_first_roster(current: Roster, port_offset: int) -> Roster:
    servers = current.select_members(Role.REPLICA) | current.select_members(Role.STORAGE)

    def shift_port(url: str | None) -> str | None:
        return None if url is None else f"{url.rpartition(':')[0]}:{parse_url(url)[1] + port_offset}"

    moved = {
        member_id: replace(member, url=shift_port(member.url), peer_url=shift_port(member.peer_url))
        for member_id, member in servers.items()
    }
    members = current.members | moved
    roster = replace(current, number=0, parent=None, members=members, requires_certificates=True, epoch=UNSET)
    if roster.privacy:
        roster = replace(roster, privacy=replace(roster.privacy, is_closed=False))
    check_roster(roster)
    return roster
