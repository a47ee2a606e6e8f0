"""The sparse format of updates and deltas (docs/formats.md).

Equal inputs give equal bytes on every machine. Every value of a valid payload has a magnitude in [2**-64, 2**32],
so no sequence of deltas makes a finite model non-finite.
"""

import math
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from volary.codec import _native
from volary.codec.layout import FINGERPRINT_SIZE, FloatArray, Layout
from volary.codec.selection import Segment, Selection, select_largest, select_update_entries
from volary.codec.state_blocks import encode_body, measure_body
from volary.protocol.encoding import Buffer
from volary.protocol.errors import InputError, IntegrityError, Reason, RefusalError

FORMAT_VERSION = 1
DEFAULT_DENSITY = 0.015
MIN_ENTRY_LIMIT = 4096
"""An update may have this many entries at any density, so a small model is sent densely."""

_HEADER_SIZE = 1 + FINGERPRINT_SIZE
_TRAILER_SIZE = 8
_EMPTY_SIZE = _HEADER_SIZE + _TRAILER_SIZE
_BLOCK_OVERHEAD = 16
"""A block's header, and the padding of its three bit streams."""
_BITS_PER_ENTRY = 12.5
_MAX_VALUE_WIDTH = 16
_STATUS_NOT_FINITE = 2


class _Precision(NamedTuple):
    """Bits per value; see Precision in native/codec.h."""

    min_width: int
    range_width: int


_NARROW_PRECISION = _Precision(3, 5)
"""Updates of large models. A block spans 7.5 octaves, and the residual keeps smaller entries."""
_WIDE_PRECISION = _Precision(3, 6)
"""Deltas, which have no residual, and updates of small models. A block spans 15.5 octaves."""
_DENSE_PRECISION = _Precision(8, 6)


def get_max_entry_count(layout: Layout, density: float = DEFAULT_DENSITY) -> int:
    if not 0 < density <= 1:
        raise InputError(f"density is {density}, expected a number in (0, 1]")
    return min(layout.size, max(MIN_ENTRY_LIMIT, math.ceil(density * layout.size)))


def get_max_payload_size(layout: Layout, density: float = DEFAULT_DENSITY) -> int:
    """Return the size limit of an update in bytes. `validate_payload` applies the limit of the default density."""
    entry_size = math.ceil(get_max_entry_count(layout, density) * _BITS_PER_ENTRY / 8)
    return _EMPTY_SIZE + _BLOCK_OVERHEAD * layout.block_count + entry_size


def encode_update(layout: Layout, values: ArrayLike, density: float = DEFAULT_DENSITY) -> bytes:
    """Encode the largest `density` of the flat `values`. Raise InputError if one is not finite."""
    return _encode_segments(layout, [Segment(_convert_flat(layout, values))], density)


def encode_with_feedback(
    layout: Layout,
    residual: FloatArray,
    parameters: Mapping[str, ArrayLike] | FloatArray | None = None,
    base: FloatArray | None = None,
    decay: float = 1.0,
    density: float = DEFAULT_DENSITY,
) -> bytes:
    """Encode decay * residual + (parameters - base), and leave in `residual` what the payload does not carry.

    Contiguous float32 inputs are not copied. After an InputError `residual` is unchanged.
    """
    segments = _split_segments(layout, residual, parameters, base, decay)
    payload = _encode_segments(layout, segments, density)
    if base is not None or decay != 1:
        for segment in segments:
            _native.update_residual(*segment)
    _native.add_payload(layout.block_offsets, payload, residual, -1.0)
    return payload


def encode_entries_with_feedback(layout: Layout, residual: Selection, density: float = DEFAULT_DENSITY) -> bytes:
    """Like `encode_with_feedback`, for a vector that is 0 outside of `residual`. `layout` has no state tensor."""
    positions, values = select_largest([Segment(residual.values)], get_max_entry_count(layout, density))
    payload = _encode_update_entries(layout, Selection(residual.indices[positions], values), density)
    sent_indices, sent_values = decode_sparse(layout, payload)
    residual.values[residual.indices.searchsorted(sent_indices)] -= sent_values
    return payload


def encode_delta(layout: Layout, values: ArrayLike, byte_budget: int) -> bytes:
    """Encode as many of the largest `values` as fit in `byte_budget`; if all fit, with more bits for each.

    A budget too small for a header gives b"", which `apply_delta` and `decode_sparse` read as no change.
    """
    flat = _convert_flat(layout, values)
    if byte_budget < _EMPTY_SIZE:
        return b""
    selection = select_largest([Segment(flat)], get_max_delta_entry_count(layout, byte_budget))
    return encode_selected_delta(layout, selection, byte_budget)


def get_max_delta_entry_count(layout: Layout, byte_budget: int) -> int:
    return min(layout.size, 8 * byte_budget // (_WIDE_PRECISION.min_width + 1))


def encode_candidates(layout: Layout, selection: Selection) -> bytes:
    """Encode entries with a delta's range and the finest precision, for a later `encode_selected_delta`."""
    return _encode_selection(layout, selection, _WIDE_PRECISION._replace(min_width=_MAX_VALUE_WIDTH))


def encode_selected_delta(layout: Layout, selection: Selection, byte_budget: int) -> bytes:
    """Like `encode_delta`, for the entries of `selection`, whose arrays this overwrites."""
    if byte_budget < _EMPTY_SIZE:
        return b""
    min_width = _WIDE_PRECISION.min_width
    size = _measure_selection(layout, selection, _WIDE_PRECISION)
    if size > byte_budget:
        return _encode_largest(layout, selection, _WIDE_PRECISION, size, byte_budget)
    spare_width = 8 * (byte_budget - size) // max(1, len(selection.indices))
    for width in range(min(_MAX_VALUE_WIDTH, _WIDE_PRECISION.range_width + spare_width), min_width, -1):
        if _measure_selection(layout, selection, precision := _WIDE_PRECISION._replace(min_width=width)) <= byte_budget:
            return _encode_selection(layout, selection, precision)
    return _encode_selection(layout, selection, _WIDE_PRECISION)


def validate_payload(layout: Layout, payload: Buffer) -> None:
    """Raise RefusalError unless `payload` is a well-formed update within the limits on size and entry count."""
    if len(payload) > (max_size := get_max_payload_size(layout)):
        check_header(layout, payload)
        raise RefusalError(Reason.PAYLOAD_TOO_LARGE, f"payload has {len(payload)} bytes, the limit is {max_size}")
    if (entry_count := count_entries(layout, payload)) > (max_count := get_max_entry_count(layout)):
        raise RefusalError(Reason.PAYLOAD_TOO_LARGE, f"payload has {entry_count} entries, the limit is {max_count}")


def count_entries(layout: Layout, data: Buffer) -> int:
    """Return the entry count of an update or delta of any size. Raise RefusalError unless it is well-formed."""
    check_header(layout, data)
    status, entry_count = _native.check_payload(layout.block_offsets, data)
    if status == _STATUS_NOT_FINITE:
        raise RefusalError(Reason.PAYLOAD_NOT_FINITE, f"the block after entry {entry_count} has a non-finite scale")
    if status or entry_count != int.from_bytes(data[-_TRAILER_SIZE:], "little"):
        raise RefusalError(Reason.PAYLOAD_MALFORMED, f"payload is truncated or invalid after entry {entry_count}")
    return entry_count


def decode_sparse(layout: Layout, data: Buffer) -> tuple[NDArray[np.uint32], FloatArray]:
    """Return the increasing flat indices and the values of an update or delta, or raise IntegrityError."""
    entry_count = _verify_delta(layout, data)
    indices, values = np.empty(entry_count, np.uint32), np.empty(entry_count, np.float32)
    _native.decode_payload(layout.block_offsets, data, indices, values)
    return indices, values


def create_payload(layout: Layout, encoded_blocks: Iterable[Buffer], entry_count: int) -> bytes:
    return _add_header(layout, *encoded_blocks, entry_count.to_bytes(_TRAILER_SIZE, "little"))


def apply_delta(layout: Layout, model: FloatArray, delta: Buffer) -> None:
    """Add `delta` to the flat `model` in place. After an IntegrityError `model` is unchanged."""
    layout.check_flat(model)
    _verify_delta(layout, delta)
    _native.add_payload(layout.block_offsets, delta, model, 1.0)


def _verify_delta(layout: Layout, data: Buffer) -> int:
    try:
        return count_entries(layout, data) if len(data) else 0
    except RefusalError as error:
        raise IntegrityError(str(error)) from error


def check_header(layout: Layout, data: Buffer) -> None:
    """Raise RefusalError unless `data` starts with this format's version and the fingerprint of `layout`."""
    if len(data) < _EMPTY_SIZE:
        raise RefusalError(Reason.PAYLOAD_MALFORMED, f"payload has {len(data)} bytes, the minimum is {_EMPTY_SIZE}")
    if data[0] != FORMAT_VERSION:
        raise RefusalError(Reason.PAYLOAD_MALFORMED, f"payload format version is {data[0]}, expected {FORMAT_VERSION}")
    if (fingerprint := bytes(data[1:_HEADER_SIZE])) != layout.fingerprint:
        message = f"payload is for layout {fingerprint.hex()}, expected {layout.fingerprint.hex()}"
        raise RefusalError(Reason.LAYOUT_MISMATCH, message)


def _convert_flat(layout: Layout, values: ArrayLike) -> FloatArray:
    flat = np.ascontiguousarray(values, np.float32)
    layout.check_flat(flat)
    return flat


def _split_segments(
    layout: Layout,
    residual: FloatArray,
    parameters: Mapping[str, ArrayLike] | FloatArray | None,
    base: FloatArray | None,
    decay: float,
) -> list[Segment]:
    layout.check_flat(residual)
    if parameters is None and base is None:
        return [Segment(residual, decay=decay)]
    if parameters is None or base is None:
        raise InputError("parameters and base must be given together")
    layout.check_flat(base)
    if not isinstance(parameters, Mapping):
        return [Segment(residual, _convert_flat(layout, parameters), base, decay)]
    layout.check_tensors(parameters)
    return [
        Segment(residual[part], np.ascontiguousarray(parameters[name], np.float32).reshape(-1), base[part], decay)
        for name, part in zip(layout.names, layout.slices, strict=True)
    ]


def _encode_segments(layout: Layout, segments: list[Segment], density: float) -> bytes:
    selection = select_update_entries(layout, segments, get_max_entry_count(layout, density))
    return _encode_update_entries(layout, selection, density)


def _encode_update_entries(layout: Layout, selection: Selection, density: float) -> bytes:
    limit = get_max_entry_count(layout, density)
    if limit == layout.size:
        precision = _DENSE_PRECISION
    else:
        precision = _WIDE_PRECISION if limit == MIN_ENTRY_LIMIT else _NARROW_PRECISION
    payload, max_size = _encode_selection(layout, selection, precision), get_max_payload_size(layout, density)
    return (
        payload if len(payload) <= max_size else _encode_largest(layout, selection, precision, len(payload), max_size)
    )


def _encode_selection(layout: Layout, selection: Selection, precision: _Precision) -> bytes:
    return _add_header(layout, encode_body(layout, selection, *precision))


def _measure_selection(layout: Layout, selection: Selection, precision: _Precision) -> int:
    return _HEADER_SIZE + measure_body(layout, selection, *precision)


def _add_header(layout: Layout, *parts: Buffer) -> bytes:
    return b"".join((bytes([FORMAT_VERSION]), layout.fingerprint, *parts))


def _encode_largest(layout: Layout, selection: Selection, precision: _Precision, size: int, byte_budget: int) -> bytes:
    """Drop the smallest entries of `selection`, whose encoding has `size` bytes, until it fits `byte_budget`.

    Each round aims twice as far below the budget as the last, which bounds the number of rounds for any input.
    """
    margin_divisor = 512
    while size > byte_budget:
        limit = len(selection.indices) * (byte_budget - _EMPTY_SIZE) // (size - _EMPTY_SIZE)
        selection = selection.retain_largest(limit - limit // margin_divisor)
        margin_divisor = max(2, margin_divisor // 2)
        size = _measure_selection(layout, selection, precision)
    return _encode_selection(layout, selection, precision)
