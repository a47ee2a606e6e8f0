"""The state of rule version 7, extended so that either rule version can continue from the other's record."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.aggregation.rule8.filter.persistence import ROW_TYPE
from volary.aggregation.state import HISTORY_TYPE, RuleState, decode_state
from volary.protocol.encoding import decode_object


class _Extension(msgspec.Struct, frozen=True):
    persistence_rows: bytes = b""


class FilterState(RuleState, frozen=True):
    """`direction_penalty` of `trainer_rows` holds the conflict penalty."""

    persistence_rows: bytes = b""
    """Of ROW_TYPE, in the order of `trainer_rows`."""


def decode_filter_state(data: bytes, trainer_count: int, byzantine_count: int) -> FilterState:
    state = decode_state(data, trainer_count, byzantine_count)
    rows = decode_object(data, _Extension).persistence_rows if data else b""
    row_count = len(state.trainer_rows) // HISTORY_TYPE.itemsize
    return FilterState(**msgspec.structs.asdict(state), persistence_rows=rows or bytes(row_count * ROW_TYPE.itemsize))


def read_persistence(state: FilterState, keys: NDArray[np.uint64]) -> NDArray[np.uint16]:
    """Return a writable row for each of `keys`. A trainer without a history has zeros."""
    stored_keys, rows = (
        np.frombuffer(state.trainer_rows, HISTORY_TYPE)["key"],
        np.zeros((len(keys), *ROW_TYPE.shape), np.uint16),
    )
    is_known = np.isin(keys, stored_keys)
    rows[is_known] = np.frombuffer(state.persistence_rows, ROW_TYPE)[np.searchsorted(stored_keys, keys[is_known])]
    return rows


def encode_persistence(
    state: FilterState, keys: NDArray[np.uint64], rows: NDArray[np.uint16], trainer_rows: bytes
) -> bytes:
    """Return the rows of `state` in the order of the new `trainer_rows`, with `rows` in place of those of `keys`."""
    new_keys = np.frombuffer(trainer_rows, HISTORY_TYPE)["key"]
    new_rows, is_retained = read_persistence(state, new_keys), np.isin(keys, new_keys)
    new_rows[np.searchsorted(new_keys, keys[is_retained])] = rows[is_retained]
    return new_rows.tobytes()
