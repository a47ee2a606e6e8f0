"""The format in which `Genesis.application` stores a PyTorch module's constant buffers. It does not need PyTorch."""

from typing import Literal

import msgspec

from volary.protocol.errors import InputError

MAX_APPLICATION_SIZE = 7 * 2**20
"""Keeps the genesis object below the 8 MiB in which replicas and relays transfer blobs."""


class Constant(msgspec.Struct, frozen=True):
    dtype: str
    shape: tuple[int, ...]
    data: bytes
    """Row-major values, compressed with zlib."""


class _Application(msgspec.Struct, frozen=True):
    pytorch_format_version: Literal[1]
    constants: dict[str, Constant]


def encode_application(constants: dict[str, Constant]) -> bytes:
    application = msgspec.json.encode(_Application(1, constants), order="deterministic") if constants else b""
    if len(application) > MAX_APPLICATION_SIZE:
        raise InputError(
            f"the constant buffers need {len(application)} bytes, the limit is {MAX_APPLICATION_SIZE}: register "
            f"{max(constants, key=lambda name: len(constants[name].data))!r} with persistent=False, and give it "
            "equal values in every module"
        )
    return application


def decode_application(application: bytes) -> dict[str, Constant]:
    """Any other kind of `application` has no constants."""
    if not application.startswith(b'{"pytorch_format_version":'):
        return {}
    try:
        return msgspec.json.decode(application, type=_Application).constants
    except msgspec.DecodeError as error:
        raise InputError(f"`application` holds invalid constant buffers: {error}") from error


def transfer_constants(exported: bytes, application: bytes) -> tuple[bytes, list[str]]:
    """Return `application` with each constant of `exported` of equal name and shape, and the names of the others."""
    constants = decode_application(application)
    matches = {
        name: constant
        for name, constant in decode_application(exported).items()
        if name in constants and constants[name].shape == constant.shape
    }
    return encode_application(constants | matches) if matches else application, sorted(constants.keys() - matches)
