"""Reductions over slices, for a step that runs on several nodes (journal/sliced-step.md).

Every participant runs the same step on the slices that it holds, which may be none or all of them.

Invariant: a partial result depends on one slice only, and partial results are combined in slice order. So no result
depends on which participant holds which slices.
"""

import itertools
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from volary.protocol.encoding import decode_object, encode_object

Arrays: TypeAlias = Sequence[NDArray[Any]]
_EncodedArrays: TypeAlias = list[list[tuple[str, tuple[int, ...], memoryview] | int]]
"""By reduction. An integer is the index of an equal array among all that precede it."""


class Exchange(Protocol):
    """One participant's connection to the others. All make the same number of calls, in the same order."""

    @property
    def held_slices(self) -> Sequence[int]: ...

    def combine_partials(
        self, partials: Mapping[int, bytes], combine: Callable[[Sequence[bytes]], bytes], is_last: bool
    ) -> bytes:
        """Block until `combine` of every slice's partial result, in slice order, is known here or elsewhere.

        `partials` has those of `held_slices`. An exception ends the step. `is_last` says that no participant
        needs the result for a further call. A wrong value only costs time.
        """
        ...


class Reduction(NamedTuple):
    partials: Sequence[Arrays]
    """One for each held slice."""
    combine: Callable[[Sequence[Arrays]], Arrays]
    """Receives one for each slice of the layout. It may run on another participant only, so it has no side effects.
    Its arrays are read-only."""


class Collective:
    """Sends all reductions that were submitted since the last exchange in one round trip."""

    def __init__(self, slice_count: int, exchange: Exchange | None = None, is_condensed: bool = False) -> None:
        """Without `exchange`, this participant holds every slice. With `is_condensed`, equal arrays are sent once."""
        self.held_slices = sorted(exchange.held_slices) if exchange else list(range(slice_count))
        self._exchange, self._is_condensed = exchange, is_condensed
        self._is_last = False
        self._pending: list[tuple[Reduction, list[NDArray[Any]]]] = []

    @property
    def is_local(self) -> bool:
        return self._exchange is None

    def submit_reduction(self, reduction: Reduction) -> Callable[[], Arrays]:
        """Return a function that returns the combined arrays, after an exchange if they are still pending."""
        result: list[NDArray[Any]] = []
        self._pending.append((reduction, result))

        def get_result() -> Arrays:
            if not result:
                self._complete_pending()
            return result

        return get_result

    def run_reduction(self, reduction: Reduction, is_last: bool = False) -> Arrays:
        """`is_last` is as in `Exchange.combine_partials`."""
        self._is_last = is_last
        return self.submit_reduction(reduction)()

    def _complete_pending(self) -> None:
        pending, self._pending = self._pending, []
        reductions = [reduction for reduction, _ in pending]
        if self._exchange is None:
            combined = [reduction.combine(reduction.partials) for reduction in reductions]
        else:
            combined = self._exchange_partials(self._exchange, reductions)
        for (_, result), arrays in zip(pending, combined, strict=True):
            result.extend(arrays)

    def _exchange_partials(self, exchange: Exchange, reductions: Sequence[Reduction]) -> list[Arrays]:
        def combine(encoded_partials: Sequence[bytes]) -> bytes:
            by_reduction = zip(reductions, zip(*map(_decode_arrays, encoded_partials), strict=True), strict=True)
            return self._encode_arrays([reduction.combine(partials) for reduction, partials in by_reduction])

        partials = {
            slice_index: self._encode_arrays([reduction.partials[position] for reduction in reductions])
            for position, slice_index in enumerate(self.held_slices)
        }
        combined = exchange.combine_partials(partials, combine, self._is_last)
        return [list(map(np.array, group)) for group in _decode_arrays(combined)]

    def _encode_arrays(self, groups: Sequence[Arrays]) -> bytes:
        first_indices: dict[tuple[str, tuple[int, ...], bytes], int] = {}
        indices = itertools.count()

        def encode_array(array: NDArray[Any]) -> object:
            encoded, index = (array.dtype.str, array.shape, _encode_values(array)), next(indices)
            first_index = first_indices.setdefault(encoded, index) if self._is_condensed else index
            return encoded if first_index == index else first_index

        return encode_object([list(map(encode_array, group)) for group in groups])


def _encode_values(array: NDArray[Any]) -> bytes:
    """The sign of a zero may depend on the BLAS build, and holders of one slice must send equal bytes."""
    return (array + 0.0 if array.dtype.kind == "f" else array).tobytes()


def _decode_arrays(data: bytes) -> list[Arrays]:
    """The arrays are read-only views of `data`, at any alignment."""
    groups, arrays = decode_object(data, _EncodedArrays), list[NDArray[Any]]()
    for item in itertools.chain.from_iterable(groups):
        arrays.append(arrays[item] if isinstance(item, int) else np.frombuffer(item[2], item[0]).reshape(item[1]))
    remaining = iter(arrays)
    return [list(itertools.islice(remaining, len(group))) for group in groups]
