"""What a model file's metadata states about its origin.

Invariant: a command uses or copies a file's `version` and `hash` only after it has found that the file's parameters
and `application` are that version's. A derived file names its parent. An adapted model contains the version,
but is not that version, so its keys are `parent_version` and `parent_hash`.
"""

import base64
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import safetensors
from blake3 import blake3
from numpy.typing import NDArray

from volary.codec.layout import FloatArray, Layout
from volary.codec.snapshot import describe_snapshot
from volary.protocol.chain import Genesis, Manifest
from volary.protocol.encoding import Hash, compute_hash, decode_object, encode_object
from volary.protocol.errors import InputError, IntegrityError
from volary.protocol.statements import ModelCertificate
from volary.tensor_files import APPLICATION_KEY, VERSION_KEY, encode_tensors, select_prefixed

ADAPTATION_KEY = "adaptation"
ADAPTATION_HASH_KEY = "adaptation_hash"
CONSORTIUM_KEY = "consortium"
HASH_KEY = "hash"
ORIGIN_KEY = "origin"
PARENT_FILE_HASH_KEY = "parent_file_hash"
SHARED_PREFIX = "shared/"
"""Of the tensors of the version in an adapted model."""


class Origin(msgspec.Struct, frozen=True):
    """The version from which a file's parameters come."""

    manifest: bytes
    genesis: bytes
    model_hash: Hash
    certificate: ModelCertificate | None = None
    """None in an export from a backup."""


@dataclass(frozen=True)
class ModelFile:
    tensors: dict[str, NDArray[Any]]
    metadata: dict[str, str]
    origin: Origin | None
    """None if the file is not an export, or is one from before release 0.8.0."""


def create_origin(
    manifest: Manifest, genesis: Genesis, model: FloatArray, certificate: ModelCertificate | None
) -> Origin:
    return Origin(encode_object(manifest), encode_object(genesis), describe_snapshot(0, model).model_hash, certificate)


def describe_origin(origin: Origin) -> dict[str, str]:
    """Return the metadata that follows from `origin`."""
    manifest, genesis = decode_object(origin.manifest, Manifest), decode_object(origin.genesis, Genesis)
    if compute_hash(origin.genesis) != manifest.genesis_hash:
        raise IntegrityError("its genesis is not the one that its manifest names")
    try:
        application = genesis.application.decode()
    except UnicodeDecodeError as error:
        raise InputError(f"the consortium's `application` is not UTF-8 text: {error}") from error
    return {
        CONSORTIUM_KEY: genesis.name,
        VERSION_KEY: str(manifest.version),
        HASH_KEY: compute_hash(origin.manifest),
        APPLICATION_KEY: application,
        ORIGIN_KEY: base64.b64encode(encode_object(origin)).decode(),
    }


def read_model_file(path: Path) -> ModelFile:
    """Raise InputError if the file is unreadable, or differs from the version that it names."""
    if path.is_dir():
        raise InputError(f"{path} is a directory, expected a safetensors file written by `volary export`")
    try:
        with safetensors.safe_open(path, "numpy") as file:
            tensors = {name: file.get_tensor(name) for name in file.keys()}  # noqa: SIM118 (not a mapping)
            metadata = file.metadata() or {}
        origin = _check_origin(tensors, metadata) if ORIGIN_KEY in metadata else None
        if ADAPTATION_KEY in metadata and metadata.get(ADAPTATION_HASH_KEY) != _hash_adaptation(tensors, metadata):
            raise InputError(f"the bank's own parts do not match `{ADAPTATION_HASH_KEY}`; adapt the model again")
        return ModelFile(tensors, metadata, origin)
    except safetensors.SafetensorError as error:
        raise InputError(f"{path}: expected a safetensors file written by `volary export`: {error}") from error
    except (OSError, TypeError, InputError) as error:
        raise InputError(f"{path}: {error}") from error


def read_checked_metadata(path: Path) -> dict[str, str]:
    """Like `read_model_file`, for a valid safetensors file that may have types which numpy lacks."""
    with safetensors.safe_open(path, "numpy") as file:
        metadata: dict[str, str] = file.metadata() or {}
    return read_model_file(path).metadata if ORIGIN_KEY in metadata else metadata


def derive_metadata(parent_path: Path, metadata: Mapping[str, str]) -> dict[str, str]:
    """Return the metadata of a file that has the parameters of the file at `parent_path`, whose metadata is given."""
    derived = _prefix_version_keys(metadata, "" if ORIGIN_KEY in metadata else "unverified_")
    return derived | {PARENT_FILE_HASH_KEY: blake3().update_mmap(parent_path).hexdigest()}


def derive_adapted_metadata(parent_path: Path, metadata: Mapping[str, str]) -> dict[str, str]:
    return _prefix_version_keys(derive_metadata(parent_path, metadata), "parent_")


def encode_adapted_file(tensors: Mapping[str, NDArray[Any]], metadata: Mapping[str, str]) -> bytes:
    """Add a checksum of the parts that no signature covers. It detects damage, and is no proof against a forger."""
    return encode_tensors(tensors, {**metadata, ADAPTATION_HASH_KEY: _hash_adaptation(tensors, metadata)})


def _hash_adaptation(tensors: Mapping[str, NDArray[Any]], metadata: Mapping[str, str]) -> str:
    hasher = blake3(metadata[ADAPTATION_KEY].encode())
    for name in sorted(name for name in tensors if not name.startswith(SHARED_PREFIX)):
        hasher.update(tensors[name].ravel().view(np.uint8).data)
    return hasher.hexdigest()


def check_not_adapted(path: Path, metadata: Mapping[str, str]) -> None:
    if ADAPTATION_KEY in metadata:
        raise InputError(f"{path} is adapted to one bank's records, which it can reveal; use a file of `volary export`")


def _prefix_version_keys(metadata: Mapping[str, str], prefix: str) -> dict[str, str]:
    return {prefix + key if key in (VERSION_KEY, HASH_KEY) else key: value for key, value in metadata.items()}


def _check_origin(tensors: Mapping[str, NDArray[Any]], metadata: Mapping[str, str]) -> Origin:
    try:
        origin = decode_object(base64.b64decode(metadata[ORIGIN_KEY], validate=True), Origin)
        expected_metadata = describe_origin(origin)
    except (ValueError, IntegrityError) as error:
        raise InputError(f"the metadata `{ORIGIN_KEY}` is invalid: {error}") from error
    version = expected_metadata[VERSION_KEY]
    remedy = f"Export it again, or save a changed model with no metadata but `{APPLICATION_KEY}`"
    if ADAPTATION_KEY in metadata:
        tensors = select_prefixed(tensors, SHARED_PREFIX)
        expected_metadata = _prefix_version_keys(expected_metadata, "parent_")
    for key in sorted({*expected_metadata, VERSION_KEY, HASH_KEY} - {ORIGIN_KEY}):
        if metadata.get(key) != expected_metadata.get(key):
            raise InputError(f"the metadata `{key}` is not that of version {version}, which it names. {remedy}")
    tensor_shapes = decode_object(origin.genesis, Genesis).tensor_shapes
    if describe_snapshot(0, Layout(tensor_shapes).flatten(tensors)).model_hash != origin.model_hash:
        raise InputError(f"the parameters are not those of version {version}, which the metadata names. {remedy}")
    return origin
