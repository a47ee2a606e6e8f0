"""Loading of a node's configuration for a command that needs one role."""

from pathlib import Path
from typing import TypeVar

from volary.configuration import Credentials, Section, load_config
from volary.identity.signatures import Signer
from volary.protocol.errors import InputError
from volary.protocol.roster import Role

T = TypeVar("T")


class _CredentialsConfig(Section, frozen=True, kw_only=True, forbid_unknown_fields=False):
    credentials: Credentials


def load_node_config(path: Path, config_type: type[T], role: Role) -> T:
    """Check the certificate's role before the keys, so that another role's file is not reported as an unknown key."""
    identity = Signer(load_config(path, _CredentialsConfig).credentials).identity
    if identity.role is not role:
        raise InputError(f"{path}: {identity.member_id} has role {identity.role}; this needs role {role}")
    return load_config(path, config_type)
