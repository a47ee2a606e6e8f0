"""What the default rule carries from one version's record to the next."""

from collections.abc import Sequence

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from volary.protocol.encoding import decode_object

HISTORY_TYPE = np.dtype(
    [
        ("key", "<u8"),
        ("clock", "<i8"),
        ("norm_credit", "<f4"),
        ("trust", "<f4"),
        ("is_drifting", "?"),
        ("backlog", "<f4"),
        ("opposition", "<f4"),
        ("reversal", "<f4"),
        ("drift", "<f4"),
        ("similarity", "<f4"),
    ]
)
"""One row per trainer. `clock` is `RuleState.clock` after its last update, or 0 if it has sent none.
`is_drifting` tells whether it was drift that last lowered `trust`.
`backlog`, from 0 to 1, measures the rounds that it has missed and not yet made up for.
The last four fields are moving averages of the scores in `Evidence`."""


class Trend(msgspec.Struct, frozen=True):
    """The count sketch of a moving average of the deltas."""

    values: bytes = b""
    """Little-endian int16, in multiples of `unit`."""
    unit: float = 0.0
    mass: float = 0.0
    """Sum of the moving average's coefficients, which rises from 0 to 1."""


class RuleState(msgspec.Struct, frozen=True):
    clock: int
    """Updates that the rule has processed."""
    round_length: float
    """Updates between two updates of a typical trainer. Every time constant of the rule is in rounds."""
    learning_rate: float = 0.0
    """The server learning rate. The states of rule versions up to 5 lack it, and `elapsed_rounds`."""
    elapsed_rounds: float = 0.0
    coherence: float = 0.2
    """Moving average of the mean cosine between two updates of a buffer."""
    long_trend: Trend = Trend()
    """For the drift score."""
    histories: bytes = b""
    """Rows of HISTORY_TYPE, ordered by key."""


def decode_state(data: bytes, trainer_count: int, initial_learning_rate: float) -> RuleState:
    state = decode_object(data, RuleState) if data else RuleState(0, float(trainer_count))
    if state.learning_rate:
        return state
    elapsed_rounds = state.clock / state.round_length
    return msgspec.structs.replace(state, learning_rate=initial_learning_rate, elapsed_rounds=elapsed_rounds)


def read_histories(state: RuleState, trainers: Sequence[str]) -> NDArray[np.void]:
    """Return a writable row for each of `trainers`. A trainer without a history is fully trusted."""
    histories = np.zeros(len(trainers), HISTORY_TYPE)
    histories["key"], histories["trust"] = _compute_keys(trainers), 1
    stored = np.frombuffer(state.histories, HISTORY_TYPE)
    is_known = np.isin(histories["key"], stored["key"])
    histories[is_known] = stored[np.searchsorted(stored["key"], histories["key"][is_known])]
    return histories


def write_histories(state: RuleState, histories: NDArray[np.void], roster_trainers: Sequence[str]) -> RuleState:
    """Return `state` with `histories` in place of their earlier rows, and without the rows of revoked trainers."""
    rows = np.concatenate([histories, np.frombuffer(state.histories, HISTORY_TYPE)])
    keys, first_indices = np.unique(rows["key"], return_index=True)
    retained = rows[first_indices[np.isin(keys, _compute_keys(roster_trainers))]]
    return msgspec.structs.replace(state, histories=retained.tobytes())


def _compute_keys(trainers: Sequence[str]) -> NDArray[np.uint64]:
    return np.frombuffer(b"".join(blake3(trainer.encode()).digest(8) for trainer in trainers), "<u8")
