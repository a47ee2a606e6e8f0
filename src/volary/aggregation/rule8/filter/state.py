"""The state of rule version 7, extended so that either rule version can continue from the other's record."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.aggregation.interface import RuleInput
from volary.aggregation.rule8.filter.reversal import Progress
from volary.aggregation.state import HISTORY_TYPE, RuleState, decode_state, read_histories
from volary.protocol.encoding import decode_object
from volary.protocol.roster import get_bank

ROW_TYPE = np.dtype([(name, "<f2") for name in ("evidence", "baseline", "reversal_ratio", "record_weight")])
"""The last two are those of the trainer's last update."""
MAX_IDLE_ROUNDS = 4.0


class _Extension(msgspec.Struct, frozen=True):
    evidence_rows: bytes = b""
    progress: Progress = Progress()


class FilterState(RuleState, frozen=True):
    """`direction_penalty` of `trainer_rows` holds the penalty for reversal and dominance."""

    evidence_rows: bytes = b""
    """Of ROW_TYPE, in the order of `trainer_rows`."""
    progress: Progress = Progress()


def decode_filter_state(data: bytes, trainer_count: int, byzantine_count: int) -> FilterState:
    state = decode_state(data, trainer_count, byzantine_count)
    extension = decode_object(data, _Extension) if data else _Extension()
    rows = extension.evidence_rows or bytes(len(state.trainer_rows) // HISTORY_TYPE.itemsize * ROW_TYPE.itemsize)
    return FilterState(**msgspec.structs.asdict(state), evidence_rows=rows, progress=extension.progress)


def read_evidence(state: FilterState, keys: NDArray[np.uint64]) -> NDArray[np.void]:
    """Return a writable row for each of `keys`. A trainer without a history has zeros."""
    stored_keys, rows = np.frombuffer(state.trainer_rows, HISTORY_TYPE)["key"], np.zeros(len(keys), ROW_TYPE)
    is_known = np.isin(keys, stored_keys)
    rows[is_known] = np.frombuffer(state.evidence_rows, ROW_TYPE)[np.searchsorted(stored_keys, keys[is_known])]
    return rows


def read_peer_evidence(state: FilterState, inputs: RuleInput) -> tuple[NDArray[np.void], NDArray[np.intp]]:
    """Return the rows of active trainers outside the buffer, and a bank index for each update and then each row."""
    others = sorted({*inputs.roster_trainers} - {*inputs.trainers})
    histories = read_histories(state, others)
    (active,) = np.nonzero(histories["clock"] > max(state.clock - MAX_IDLE_ROUNDS * state.round_length, 0))
    banks = [get_bank(trainer) for trainer in (*inputs.trainers, *(others[index] for index in active))]
    return read_evidence(state, histories["key"][active]), np.unique(banks, return_inverse=True)[1]


def encode_evidence(state: FilterState, keys: NDArray[np.uint64], rows: NDArray[np.void], trainer_rows: bytes) -> bytes:
    """Return the rows of `state` in the order of the new `trainer_rows`, with `rows` in place of those of `keys`."""
    new_keys = np.frombuffer(trainer_rows, HISTORY_TYPE)["key"]
    new_rows, is_retained = read_evidence(state, new_keys), np.isin(keys, new_keys)
    new_rows[np.searchsorted(new_keys, keys[is_retained])] = rows[is_retained]
    return np.asarray(new_rows.view("<f2") + np.float16(0), "<f2").tobytes()  # Replaces -0.0, like `encode_histories`.
