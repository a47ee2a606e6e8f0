"""Finds the etcd binary and checks its version."""

import re
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

from volary.protocol.errors import InputError
from volary.store.config import EtcdConfig

MIN_VERSIONS = ((3, 5, 28), (3, 6, 9))
"""Of each accepted minor version. Earlier releases can apply half a transaction, corrupt the database when a snapshot
arrives during a defragmentation, or serve a stale read after a pause. scripts/install-etcd.sh repeats the values."""


@dataclass(frozen=True)
class EtcdBinary:
    path: Path
    version: tuple[int, ...]


def format_version(version: tuple[int, ...]) -> str:
    return ".".join(map(str, version))


def find_binary(config: EtcdConfig) -> EtcdBinary:
    """Raise InputError unless the configured etcd runs and has a supported version."""
    versions = " or ".join(f"{format_version(version)}+" for version in MIN_VERSIONS)
    remedy = f"install etcd {versions}, or run `make install` in a clone and add its .tools/bin to PATH"
    path = config.binary or shutil.which("etcd")
    if path is None:
        raise InputError(f"etcd.binary is not set and etcd is not on PATH; {remedy}")
    try:
        output = subprocess.run([path, "--version"], capture_output=True, text=True, check=True, timeout=60).stdout
    except (OSError, subprocess.SubprocessError) as error:
        raise InputError(f"etcd.binary: cannot run {path}: {error}") from error
    match = re.search(r"^etcd Version: (\d+)\.(\d+)\.(\d+)", output, re.MULTILINE)
    version = tuple(map(int, match.groups())) if match else ()
    if not any(version[:2] == minimum[:2] and version >= minimum for minimum in MIN_VERSIONS):
        raise InputError(f"etcd.binary: {path} has version {format_version(version) or 'unknown'}; {remedy}")
    return EtcdBinary(Path(path).absolute(), version)
