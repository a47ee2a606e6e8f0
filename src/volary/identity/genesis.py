"""The genesis directory: version 0 and the first roster, from which every replica starts."""

from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import Layout
from volary.codec.snapshot import describe_snapshot
from volary.files import create_directory, write_file_atomically
from volary.protocol.chain import Genesis
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import InputError, IntegrityError
from volary.protocol.roster import Signed

T = TypeVar("T")

_GENESIS_NAME = "genesis.bin"
_ROSTER_NAME = "roster.bin"
_MODEL_NAME = "model.bin"
"""Little-endian float32 values in flat order; the genesis holds their format version and hashes."""


@dataclass(frozen=True)
class GenesisBundle:
    genesis: Genesis
    signed_roster: Signed
    model: NDArray[np.float32]


def write_genesis_directory(
    directory: Path, name: str, tensors: Mapping[str, NDArray[Any]], signed_roster: Signed, application: bytes = b""
) -> None:
    layout = Layout.from_tensors(tensors)
    model = layout.flatten(tensors)
    for tensor_name, values in layout.split(model).items():
        if not np.isfinite(values).all():
            raise InputError(f"tensor {tensor_name!r} of the initial model holds NaN or infinity")
    genesis = Genesis(name, layout.tensor_shapes, describe_snapshot(0, model), application)
    create_directory(directory)
    write_file_atomically(directory / _MODEL_NAME, model.data.cast("B"), mode=0o644)
    write_file_atomically(directory / _ROSTER_NAME, encode_object(signed_roster), mode=0o644)
    write_file_atomically(directory / _GENESIS_NAME, encode_object(genesis), mode=0o644)


def read_genesis_directory(directory: Path) -> GenesisBundle:
    genesis = _read_object(directory / _GENESIS_NAME, Genesis)
    try:
        model = np.fromfile(directory / _MODEL_NAME, dtype=np.float32)
    except OSError as error:
        raise InputError(f"genesis_directory: {error}") from error
    if describe_snapshot(0, model) != genesis.snapshot:
        raise InputError(f"{directory / _MODEL_NAME} does not match the hashes in {_GENESIS_NAME}")
    return GenesisBundle(genesis, read_initial_roster(directory), model)


def read_initial_roster(directory: Path) -> Signed:
    return _read_object(directory / _ROSTER_NAME, Signed)


def _read_object(path: Path, object_type: type[T]) -> T:
    try:
        return decode_object(path.read_bytes(), object_type)
    except (OSError, IntegrityError) as error:
        raise InputError(f"genesis_directory: {path}: {error}") from error
