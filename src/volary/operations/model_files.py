"""Models as safetensors files: the initial model of a consortium, and exported versions."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
import safetensors
from numpy.typing import NDArray

from volary.codec.layout import FloatArray, Layout
from volary.files import write_output_file
from volary.model_origin import (
    HASH_KEY,
    ORIGIN_KEY,
    check_not_adapted,
    create_origin,
    describe_origin,
    read_checked_metadata,
)
from volary.protocol.chain import Genesis, Manifest
from volary.protocol.errors import InputError
from volary.protocol.statements import ModelCertificate
from volary.tensor_files import APPLICATION_KEY, VERSION_KEY, encode_tensors

EXPORT_FORMAT_VERSION = 1

_WITHDRAWN_VERSION_KEY = "withdrawn_version"
_FLOAT_TYPES = {"F16": "<f2", "F32": "<f4", "F64": "<f8"}
_INTEGER_TYPE_PREFIXES = ("I", "U", "BOOL")


@dataclass(frozen=True)
class InitialModel:
    tensors: dict[str, FloatArray]
    application: bytes = b""
    skipped_names: list[str] = field(default_factory=list)
    """Integer and boolean tensors of the file. They are not trained, so each trainer keeps its own."""


def load_initial_model(path: Path) -> InitialModel:
    """Read the floating-point tensors of a safetensors file as float32, in the order of their names."""
    try:
        with safetensors.safe_open(path, "numpy") as file:
            metadata = file.metadata() or {}
        entries = dict(safetensors.deserialize(path.read_bytes()))  # type: ignore[no-untyped-call]
    except (OSError, safetensors.SafetensorError) as error:
        raise InputError(
            f"{path}: cannot read it as safetensors: {error}; "
            "for PyTorch, write it with volary.trainer.pytorch.save_initial_model"
        ) from error
    check_not_adapted(path, metadata)
    skipped_names = sorted(name for name, entry in entries.items() if entry["dtype"].startswith(_INTEGER_TYPE_PREFIXES))
    tensors = {name: _decode_tensor(name, entries[name]) for name in sorted(entries.keys() - skipped_names)}
    if not tensors:
        raise InputError(f"{path} holds no floating-point tensor")
    return InitialModel(tensors, metadata.get(APPLICATION_KEY, "").encode(), skipped_names)


def write_version(
    path: Path,
    manifest: Manifest,
    genesis: Genesis,
    model: FloatArray,
    is_withdrawn: bool = False,
    certificate: ModelCertificate | None = None,
) -> None:
    """With `is_withdrawn`, the metadata has no `version`, since that number names no model."""
    metadata = describe_origin(create_origin(manifest, genesis, model, certificate)) | {
        "format_version": str(EXPORT_FORMAT_VERSION)
    }
    if is_withdrawn:
        metadata[_WITHDRAWN_VERSION_KEY] = metadata.pop(VERSION_KEY)
        del metadata[ORIGIN_KEY]
    write_output_file(path, encode_tensors(Layout(genesis.tensor_shapes).split(model), metadata))


def read_exported_version(path: Path) -> tuple[int, str] | None:
    """Return the version and manifest hash that `write_version` recorded, or None if the file has no version."""
    metadata = read_checked_metadata(path)
    version = metadata.get(VERSION_KEY) or metadata.get(_WITHDRAWN_VERSION_KEY, "")
    return (int(version), metadata.get(HASH_KEY, "")) if version.isdecimal() else None


def _decode_tensor(name: str, entry: dict[str, Any]) -> FloatArray:
    values: NDArray[Any]
    if entry["dtype"] == "BF16":
        values = (np.frombuffer(entry["data"], "<u2").astype(np.uint32) << 16).view(np.float32)
    elif entry["dtype"] in _FLOAT_TYPES:
        values = np.frombuffer(entry["data"], _FLOAT_TYPES[entry["dtype"]])
    else:
        raise InputError(f"tensor {name!r} has type {entry['dtype']}, expected F16, BF16, F32, F64 or an integer type")
    with np.errstate(over="ignore"):
        return values.astype(np.float32, copy=False).reshape(entry["shape"])
