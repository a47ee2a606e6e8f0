"""Loading of TOML configuration files, and the sections that every node shares."""

import os
from pathlib import Path
from typing import Annotated, Any, TypeVar

import msgspec

from volary.files import write_file_atomically
from volary.protocol.errors import InputError

T = TypeVar("T")


class Section(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """Base class of configuration tables: an unknown key is an error. Subclasses repeat frozen and kw_only."""


class Credentials(Section, frozen=True, kw_only=True):
    """PEM files."""

    authority_certificate: Path
    certificate: Path
    private_key: Path


class ClientConfig(Section, frozen=True, kw_only=True):
    """How a trainer, aggregator or operator reaches the store."""

    credentials: Credentials
    replica_urls: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    chain_id: Annotated[str, msgspec.Meta(max_length=128)] | None = None
    """The only chain to use: "" for a consortium's first model. None: that of the first signed response."""


def load_config(path: Path, config_type: type[T]) -> T:
    """Parse the TOML file at `path`. Relative paths in it are relative to its directory, and `~` is expanded."""

    def decode_path(field_type: type, value: Any) -> Path:
        if field_type is not Path or not isinstance(value, str):
            raise TypeError(f"Expected a path string, got `{type(value).__name__}`")
        return path.absolute().parent / os.path.expanduser(value)

    try:
        return msgspec.toml.decode(path.read_text("utf-8-sig"), type=config_type, dec_hook=decode_path)
    except OSError as error:
        raise InputError(f"{path}: cannot read the TOML file: {error.strerror}") from error
    except (UnicodeDecodeError, msgspec.DecodeError) as error:
        raise InputError(f"{path}: {error}") from error


def save_config(path: Path, config: Section, comment: str = "") -> None:
    """Write `config` as TOML, then `comment`. A field that is None must have None as its default."""
    write_file_atomically(path, msgspec.toml.encode(config, enc_hook=str) + comment.encode(), mode=0o644)
