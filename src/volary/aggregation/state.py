"""What the default rule carries from one version's record to the next."""

import functools
from collections.abc import Sequence

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from volary.aggregation.trust import import_trusts
from volary.protocol.encoding import decode_object

HISTORY_TYPE = np.dtype(
    [
        ("key", "<u8"),
        ("clock", "<i8"),
        ("direction_penalty", "<f4"),
        ("response_penalty", "<f4"),
        ("suspension_end", "<f4"),
        ("reference_cosine", "<f4"),
        ("group", "u1"),
    ]
)
"""One row per trainer. `clock` is `RuleState.clock` after its last update, or 0 if it has sent none.
`suspension_end` is a value of `RuleState.elapsed_rounds`. The last two fields relate its last update to the
`Reference` with the same `clock`, if there is one."""
_FLOAT_FIELDS = [name for name in HISTORY_TYPE.names or () if HISTORY_TYPE[name].kind == "f"]
_VERSION_5_HISTORY_TYPE = np.dtype(
    {"names": ["key", "clock", "trust"], "formats": ["<u8", "<i8", "<f4"], "offsets": [0, 8, 20], "itemsize": 45}
)
_VERSION_6_HISTORY_TYPE = np.dtype([("key", "<u8"), ("clock", "<i8"), ("penalty", "<f4"), ("suspension_end", "<f4")])
_VERSION_6_FREE_PENALTY = 2.5


class Reference(msgspec.Struct, frozen=True, array_like=True):
    """The direction of one recent buffer."""

    clock: int
    signs: bytes
    """For each group of banks, one bit per entry of the sketch of the other groups' mean update."""


class RuleState(msgspec.Struct, frozen=True, rename={"clock": "update_count"}):
    """Rule versions up to 6 store `clock` under its own name."""

    clock: int
    """Updates that the rule has processed."""
    round_length: float
    """Updates between two updates of a typical trainer. Every time constant of the rule is in rounds."""
    elapsed_rounds: float = 0.0
    trainer_rows: bytes = b""
    """Of HISTORY_TYPE, ordered by key."""
    agreement_margin: float = 0.0
    """The moving average of the typical agreement minus its deviation, during the initial descent."""
    alignment_spread: float = 0.1
    """The moving average of the spread of the cosines with the parent's delta."""
    references: tuple[Reference, ...] = ()
    typical_values: bytes = b""
    """`Bounds.typical_values` of the last buffer with an honest majority."""


class _EarlierState(msgspec.Struct, frozen=True):
    """The state of rule versions 1 to 6, or the defaults for a later one."""

    clock: int | None = None
    round_length: float = 0.0
    histories: bytes | None = None
    """Only in rule versions 1 to 5."""
    elapsed_rounds: float = 0.0
    history_rows: bytes = b""
    """Only in rule version 6."""


def decode_state(data: bytes, trainer_count: int, byzantine_count: int) -> RuleState:
    """Read the state of any rule version. `data` is empty at version 0."""
    if not data:
        return RuleState(0, float(trainer_count))
    state = decode_object(data, _EarlierState)
    if state.clock is None:
        return decode_object(data, RuleState)
    if state.histories is not None:
        stored = np.frombuffer(state.histories, _VERSION_5_HISTORY_TYPE)
        elapsed_rounds, trusts = state.clock / state.round_length, stored["trust"].astype(np.float64)
    else:
        stored, elapsed_rounds = np.frombuffer(state.history_rows, _VERSION_6_HISTORY_TYPE), state.elapsed_rounds
        trusts = np.minimum(2 - stored["penalty"].astype(np.float64) / _VERSION_6_FREE_PENALTY, 1.0)
        is_suspended = stored["suspension_end"].astype(np.float64) > elapsed_rounds
        trusts[is_suspended] = 0
        # Over f suspensions include honest trainers, and rule version 6 then scored everybody against the few others.
        if is_suspended.sum() > byzantine_count:
            trusts[:] = 1
    rows = np.zeros(len(stored), HISTORY_TYPE)
    rows["key"], rows["clock"] = stored["key"], stored["clock"]
    import_trusts(rows, trusts, elapsed_rounds)
    return RuleState(state.clock, state.round_length, elapsed_rounds, rows.tobytes())


def read_histories(state: RuleState, trainers: Sequence[str]) -> NDArray[np.void]:
    """Return a writable row for each of `trainers`. A trainer without a history has no penalty."""
    histories = np.zeros(len(trainers), HISTORY_TYPE)
    histories["key"] = _compute_keys(trainers)
    stored = np.frombuffer(state.trainer_rows, HISTORY_TYPE)
    is_known, positions = find_keys(stored["key"], histories["key"])
    histories[is_known] = stored[positions]
    return histories


def encode_histories(state: RuleState, histories: NDArray[np.void], roster_trainers: Sequence[str]) -> bytes:
    """Return the rows of `state` with `histories` in place of their earlier ones, and without revoked trainers."""
    rows = np.concatenate([histories, np.frombuffer(state.trainer_rows, HISTORY_TYPE)])
    for name in _FLOAT_FIELDS:
        rows[name] += 0.0  # Replaces -0.0: the maximum of 0.0 and -0.0 depends on the instruction set.
    keys, first_indices = np.unique(rows["key"], return_index=True)
    return rows[first_indices[find_keys(np.sort(_compute_keys(roster_trainers)), keys)[0]]].tobytes()


def find_keys(ordered_keys: NDArray[np.uint64], keys: NDArray[np.uint64]) -> tuple[NDArray[np.bool_], NDArray[np.intp]]:
    """Return whether `ordered_keys` has each of `keys`, and the positions of those that it has."""
    positions = np.searchsorted(ordered_keys, keys)
    is_known = positions < len(ordered_keys)
    is_known[is_known] = ordered_keys[positions[is_known]] == keys[is_known]
    return is_known, positions[is_known]


def _compute_keys(trainers: Sequence[str]) -> NDArray[np.uint64]:
    return np.frombuffer(b"".join(map(_compute_key, trainers)), "<u8")


@functools.lru_cache(maxsize=2**15)
def _compute_key(trainer: str) -> bytes:
    return blake3(trainer.encode()).digest(8)
