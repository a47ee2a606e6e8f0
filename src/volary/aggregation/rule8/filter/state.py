"""The state of rule version 7, extended so that either rule version can continue from the other's record."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.aggregation.interface import RuleInput
from volary.aggregation.rule8.filter.reversal import Progress
from volary.aggregation.state import HISTORY_TYPE, RuleState, decode_state, find_keys, read_histories
from volary.protocol.encoding import decode_object
from volary.protocol.roster import get_bank

ROW_TYPE = np.dtype(
    [(name, "<f2") for name in ("evidence", "baseline", "response_deficit", "reversal_ratio", "record_weight")]
)
"""`response_deficit` is 1 minus the mean ratio to the expected response. The last two are of the last update."""
MAX_IDLE_ROUNDS = 4.0


class _Extension(msgspec.Struct, frozen=True):
    evidence_rows: bytes = b""
    direction_rows: bytes = b""
    progress: Progress = Progress()


class FilterState(RuleState, frozen=True):
    """`direction_penalty` of `trainer_rows` holds the penalty for reversal, turn and dominance."""

    evidence_rows: bytes = b""
    """Of ROW_TYPE, in the order of `trainer_rows`, or empty for zeros."""
    direction_rows: bytes = b""
    """Likewise, of DIRECTION_TYPE."""
    progress: Progress = Progress()


def decode_filter_state(data: bytes, trainer_count: int, byzantine_count: int) -> FilterState:
    state = decode_state(data, trainer_count, byzantine_count)
    extension = decode_object(data, _Extension) if data else _Extension()
    return FilterState(**msgspec.structs.asdict(state), **msgspec.structs.asdict(extension))


def read_rows(
    state: FilterState, data: bytes, row_type: np.dtype[np.void], keys: NDArray[np.uint64]
) -> NDArray[np.void]:
    """Return a writable row of `data`, a field of `state`, for each of `keys`. A trainer without one has zeros."""
    stored, rows = np.frombuffer(data, row_type), np.zeros(len(keys), row_type)
    stored_keys = np.frombuffer(state.trainer_rows, HISTORY_TYPE)["key"][: len(stored)]
    is_known, positions = find_keys(stored_keys, keys)
    rows[is_known] = stored[positions]
    return rows


def read_peer_evidence(state: FilterState, inputs: RuleInput) -> tuple[NDArray[np.void], NDArray[np.intp]]:
    """Return the rows of active trainers outside the buffer, and a bank index for each update and then each row."""
    others = sorted({*inputs.roster_trainers} - {*inputs.trainers})
    histories = read_histories(state, others)
    (active,) = np.nonzero(histories["clock"] > max(state.clock - MAX_IDLE_ROUNDS * state.round_length, 0))
    banks = [get_bank(trainer) for trainer in (*inputs.trainers, *(others[index] for index in active))]
    rows = read_rows(state, state.evidence_rows, ROW_TYPE, histories["key"][active])
    return rows, np.unique(banks, return_inverse=True)[1]


def encode_rows(
    state: FilterState, data: bytes, keys: NDArray[np.uint64], rows: NDArray[np.void], trainer_rows: bytes
) -> bytes:
    """Return the rows of `data` in the order of the new `trainer_rows`, with `rows` in place of those of `keys`."""
    new_keys = np.frombuffer(trainer_rows, HISTORY_TYPE)["key"]
    new_rows, (is_retained, positions) = read_rows(state, data, rows.dtype, new_keys), find_keys(new_keys, keys)
    new_rows[positions] = rows[is_retained]
    return np.asarray(new_rows.view("<f2") + np.float16(0), "<f2").tobytes()  # Replaces -0.0, like `encode_histories`.
