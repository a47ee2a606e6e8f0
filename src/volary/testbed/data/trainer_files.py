"""The trainers that a data directory defines."""

import os
import re
import unicodedata
from pathlib import Path

from volary.identity.certificates import MAX_MEMBER_ID_LENGTH, NAME_PATTERN
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import InputError

_RESERVED_BANK_PATTERN = re.compile(r"consortium|testbed|volary-(store|compute)-\d+")
"""The banks of the admin, the monitor, the auditor, the replicas and the aggregators."""
_MAX_BANK_LENGTH = 40
_HASH_LENGTH = 8


def find_trainer_files(directory: Path) -> dict[str, Path]:
    """Return each <bank>/<trainer>.parquet by member ID. A name that is invalid in a member ID is replaced."""
    paths = {}
    for path in sorted(directory.glob("[!.]*/[!.]*.parquet")):
        is_reserved = bool(_RESERVED_BANK_PATTERN.fullmatch(path.parent.name))
        bank = _convert_name(path.parent.name, _MAX_BANK_LENGTH, is_reserved)
        paths[f"{bank}/{_convert_name(path.stem, MAX_MEMBER_ID_LENGTH - len(bank) - 1)}"] = path
    if not paths:
        raise InputError(f"{directory} has no <bank>/<trainer>.parquet files")
    return paths


def _convert_name(name: str, max_length: int, is_reserved: bool = False) -> str:
    """Return `name` if it is valid, else its ASCII words and a hash that keeps similar names distinct."""
    if re.fullmatch(NAME_PATTERN, name) and len(name) <= max_length and not is_reserved:
        return name
    words = re.findall(r"[A-Za-z0-9]+", unicodedata.normalize("NFKD", name).encode("ascii", "ignore").decode())
    prefix = "-".join(words)[: max_length - _HASH_LENGTH - 1]
    return f"{prefix}-{compute_hash(os.fsencode(name))[:_HASH_LENGTH]}".lstrip("-")
