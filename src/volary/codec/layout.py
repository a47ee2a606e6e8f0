"""The mapping between named tensors and one flat float32 vector, and its division into blocks."""

import math
from collections.abc import Iterable, Mapping, Sequence
from itertools import accumulate
from typing import Self, TypeAlias

import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike, NDArray

from volary.protocol.encoding import encode_object
from volary.protocol.errors import InputError

FloatArray: TypeAlias = NDArray[np.float32]

BLOCK_SIZE = 32_768
"""Coordinates per block. A block lies within one tensor and is the unit of encoding and of the merge."""
MAX_BLOCK_COUNT = 65_535
FINGERPRINT_SIZE = 8
STATE_SUFFIX = ":state"
STATISTIC_NAMES = ("running_mean", "running_var", "running_log_var")


def is_state_tensor(name: str) -> bool:
    """Return whether `name` denotes a running statistic or other state that no gradient trains."""
    return name.endswith(STATE_SUFFIX) or name.rpartition(".")[2] in STATISTIC_NAMES


class Layout:
    """Tensors in flat order. Tensor `i` occupies `offsets[i]:offsets[i + 1]`, in row-major order."""

    def __init__(self, tensor_shapes: Iterable[tuple[str, Sequence[int]]]) -> None:
        self.tensor_shapes = tuple((name, tuple(map(int, shape))) for name, shape in tensor_shapes)
        self.names = tuple(name for name, _ in self.tensor_shapes)
        self.is_state = np.array([is_state_tensor(name) for name in self.names], np.bool_)
        _check_tensor_shapes(self.tensor_shapes)
        self.offsets = (0, *accumulate(math.prod(shape) for _, shape in self.tensor_shapes))
        self.size = self.offsets[-1]
        self.slices = tuple(map(slice, self.offsets, self.offsets[1:]))
        self.fingerprint = blake3(encode_object(self.tensor_shapes)).digest(FINGERPRINT_SIZE)
        starts = [np.arange(part.start, part.stop, BLOCK_SIZE) for part in self.slices]
        self.block_offsets = np.concatenate([*starts, [self.size]]).astype(np.uint32)
        self.block_tensors = np.repeat(np.arange(len(starts), dtype=np.uint32), [len(part) for part in starts])
        self.block_count = len(self.block_tensors)

    @classmethod
    def from_tensors(cls, tensors: Mapping[str, ArrayLike]) -> Self:
        """Return the layout of `tensors`, in the mapping's order."""
        return cls((name, np.shape(tensor)) for name, tensor in tensors.items())

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Layout) and self.tensor_shapes == other.tensor_shapes

    def __hash__(self) -> int:
        return hash(self.fingerprint)

    def __repr__(self) -> str:
        return f"Layout({self.tensor_shapes!r})"

    def check_tensors(self, tensors: Mapping[str, ArrayLike]) -> None:
        """Raise InputError unless `tensors` has exactly this layout's names and shapes, in any order."""
        for name, shape in self.tensor_shapes:
            if name not in tensors:
                raise InputError(f"tensor {name!r} with shape {shape} is missing")
            if (actual_shape := tuple(np.shape(tensors[name]))) != shape:
                raise InputError(f"tensor {name!r} has shape {actual_shape}, expected {shape}")
        if unexpected_names := tensors.keys() - set(self.names):
            raise InputError(f"tensor {min(unexpected_names)!r} is not in the layout")

    def check_flat(self, flat: FloatArray) -> None:
        """Raise InputError unless `flat` is a contiguous float32 vector of `size` values."""
        if flat.shape != (self.size,) or flat.dtype != np.float32 or not flat.flags.c_contiguous:
            raise InputError(
                f"expected a contiguous float32 array of shape ({self.size},), "
                f"got {flat.dtype} of shape {flat.shape} with strides {flat.strides}"
            )

    def flatten(self, tensors: Mapping[str, ArrayLike]) -> FloatArray:
        """Return a flat float32 copy of `tensors`."""
        self.check_tensors(tensors)
        flat = np.empty(self.size, np.float32)
        for name, view in self.split(flat).items():
            view[...] = tensors[name]
        return flat

    def split(self, flat: FloatArray) -> dict[str, FloatArray]:
        """Return each tensor as a view of `flat`."""
        if flat.shape != (self.size,):
            raise InputError(f"flat model has shape {flat.shape}, expected ({self.size},)")
        return {
            name: flat[part].reshape(shape) for (name, shape), part in zip(self.tensor_shapes, self.slices, strict=True)
        }


def _check_tensor_shapes(tensor_shapes: Sequence[tuple[str, tuple[int, ...]]]) -> None:
    names: set[str] = set()
    for name, shape in tensor_shapes:
        if name in names:
            raise InputError(f"tensor {name!r} occurs twice")
        if any(extent < 0 for extent in shape):
            raise InputError(f"tensor {name!r} has a negative extent in shape {shape}")
        names.add(name)
    block_count = sum(-(-math.prod(shape) // BLOCK_SIZE) for _, shape in tensor_shapes)
    if not 1 <= block_count <= MAX_BLOCK_COUNT:
        raise InputError(
            f"the tensors occupy {block_count} blocks of {BLOCK_SIZE} values, expected 1 to {MAX_BLOCK_COUNT}"
        )
