"""What the default rule carries from one version's record to the next."""

from collections.abc import Sequence

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from volary.aggregation.trust import import_trusts
from volary.protocol.encoding import decode_object

HISTORY_TYPE = np.dtype([("key", "<u8"), ("clock", "<i8"), ("penalty", "<f4"), ("suspension_end", "<f4")])
"""One row per trainer. `clock` is `RuleState.clock` after its last update, or 0 if it has sent none.
`suspension_end` is a value of `RuleState.elapsed_rounds`."""
_VERSION_5_HISTORY_TYPE = np.dtype(
    {"names": ["key", "clock", "trust"], "formats": ["<u8", "<i8", "<f4"], "offsets": [0, 8, 20], "itemsize": 45}
)


class RuleState(msgspec.Struct, frozen=True):
    clock: int
    """Updates that the rule has processed."""
    round_length: float
    """Updates between two updates of a typical trainer. Every time constant of the rule is in rounds."""
    elapsed_rounds: float = 0.0
    history_rows: bytes = b""
    """Of HISTORY_TYPE, ordered by key."""


class _Version5State(msgspec.Struct, frozen=True):
    """The field that only the states of rule versions 1 to 5 have."""

    histories: bytes | None = None


def decode_state(data: bytes, trainer_count: int) -> RuleState:
    """Read the state of any rule version. `data` is empty at version 0."""
    if not data:
        return RuleState(0, float(trainer_count))
    state = decode_object(data, RuleState)
    if (histories := decode_object(data, _Version5State).histories) is None:
        return state
    stored = np.frombuffer(histories, _VERSION_5_HISTORY_TYPE)
    rows = np.empty(len(stored), HISTORY_TYPE)
    rows["key"], rows["clock"] = stored["key"], stored["clock"]
    elapsed_rounds = state.clock / state.round_length
    import_trusts(rows, stored["trust"].astype(np.float64), elapsed_rounds)
    return RuleState(state.clock, state.round_length, elapsed_rounds, rows.tobytes())


def read_histories(state: RuleState, trainers: Sequence[str]) -> NDArray[np.void]:
    """Return a writable row for each of `trainers`. A trainer without a history has no penalty."""
    histories = np.zeros(len(trainers), HISTORY_TYPE)
    histories["key"] = _compute_keys(trainers)
    stored = np.frombuffer(state.history_rows, HISTORY_TYPE)
    is_known = np.isin(histories["key"], stored["key"])
    histories[is_known] = stored[np.searchsorted(stored["key"], histories["key"][is_known])]
    return histories


def encode_histories(state: RuleState, histories: NDArray[np.void], roster_trainers: Sequence[str]) -> bytes:
    """Return the rows of `state` with `histories` in place of their earlier ones, and without revoked trainers."""
    rows = np.concatenate([histories, np.frombuffer(state.history_rows, HISTORY_TYPE)])
    keys, first_indices = np.unique(rows["key"], return_index=True)
    return rows[first_indices[np.isin(keys, _compute_keys(roster_trainers))]].tobytes()


def _compute_keys(trainers: Sequence[str]) -> NDArray[np.uint64]:
    return np.frombuffer(b"".join(blake3(trainer.encode()).digest(8) for trainer in trainers), "<u8")
