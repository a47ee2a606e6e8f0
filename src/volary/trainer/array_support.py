"""Keeps single frauds out of the lookup tables of a model whose reads the SDK cannot observe.

Invariant: once the loop has shown categories, an update has a row of a table only if the caller names it as supported.
"""

import contextlib
import itertools
import logging
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from volary.codec.layout import FloatArray, Layout
from volary.evaluation.holdout import NAN_SCORE, Holdout
from volary.protocol.errors import InputError
from volary.trainer.parameters import ArrayParameters

logger = logging.getLogger(__name__)

MIN_TABLE_ROW_COUNT = 512
MIN_ROWS_PER_COLUMN = 8
"""A matrix that is at least this tall counts as a table until the caller says otherwise."""
_MIN_PROBED_ROW_COUNT, _PROBED_ROW_STEP, _PROBED_RECORD_COUNT = 100, 8, 256
_ROUNDING_TOLERANCE = 1e-5


class GuardedArrayParameters(ArrayParameters):
    def __init__(self, arrays: Mapping[str, NDArray[Any]]) -> None:
        super().__init__(arrays)
        self._is_supported: dict[str, NDArray[np.bool_]] = {}
        self._warned_names: set[str] = set()
        self._is_looked_up: dict[str, bool] = {}
        self.has_categories = False
        """Whether the records are known to have categories. Without them, a tall matrix only causes a warning."""

    def set_supported_rows(self, name: str, rows: ArrayLike | None) -> None:
        if not (shape := self.tensor_shapes.get(name)):
            raise InputError(f"name is {name!r}, expected that of a tensor with rows")
        is_supported = np.zeros(shape[0], np.bool_)
        try:
            is_supported[slice(None) if rows is None else np.asarray(rows, None if np.size(rows) else np.intp)] = True
        except IndexError as error:
            raise InputError(f"rows must be indices or a mask of the {shape[0]} rows of {name!r}: {error}") from error
        self._is_supported[name] = is_supported

    def probe_tables(self, holdout: Holdout) -> None:
        """Call it inside `preserve_values`. NaN in two sets of a table's rows reaches different records' scores."""

        def find_nan_scores(name: str, first_row: int) -> NDArray[np.bool_]:
            values = self.read_tensor(name).copy()
            try:
                self._arrays[name][first_row::_PROBED_ROW_STEP] = np.nan
                with np.errstate(all="ignore"):
                    return np.asarray(holdout.score_rows(matrix) == NAN_SCORE)
            finally:
                self.write_tensor(name, values)

        matrix = holdout.matrix[:: 1 + len(holdout.matrix) // _PROBED_RECORD_COUNT]
        known_names = {*self._list_table_names(), *self._is_looked_up}
        for name, shape in self.tensor_shapes.items():
            if holdout.is_categorical.any() and name not in known_names and shape[:1] >= (_MIN_PROBED_ROW_COUNT,):
                self._is_looked_up[name] = False
                with contextlib.suppress(ArithmeticError, AssertionError, ValueError):  # The model may refuse NaN.
                    # Every record may read some rows, such as an intercept or that of the padding.
                    masks = [find_nan_scores(name, first_row) for first_row in range(_PROBED_ROW_STEP)]
                    pairs = itertools.combinations(masks, 2)
                    self._is_looked_up[name] = any((a & ~b).any() and (b & ~a).any() for a, b in pairs)

    def _list_table_names(self) -> list[str]:
        return [
            name
            for name, shape in self.tensor_shapes.items()
            if name in self._is_supported or is_tall(shape) or self._is_looked_up.get(name)
        ]

    def filter_update(self, layout: Layout, values: FloatArray) -> None:
        update = layout.split(values)
        for name in self._list_table_names():
            self._filter_tensor(name, update[name])

    def _filter_tensor(self, name: str, values: FloatArray) -> None:
        if name in self._is_supported:
            values[~self._is_supported[name]] = 0
            return
        if self.has_categories:
            clear_rounding_errors(values, self._arrays[name])
        if (self.has_categories or name not in self._warned_names) and values.any():
            message = (
                f"tensor {name!r} of shape {values.shape} counts as a lookup table, whose rows would reveal single"
                f" frauds: {self._describe_remedy(name)} (docs/privacy.md#lookup-tables-in-other-loops)"
            )
            if self.has_categories:
                raise InputError(message)
            self._warned_names.add(name)
            logger.warning("%s", message)

    def _describe_remedy(self, name: str) -> str:
        return (
            f"call `trainer.set_supported_rows({name!r}, rows)` with the rows that"
            " volary.privacy.support.find_supported_entries selects, or with None if it is no table"
        )


def clear_rounding_errors(values: FloatArray, tensor: Any) -> None:
    """Zero the work `values` of an array or tensor if it is only what a large model's addition of deltas leaves."""
    largest_change = max(values.max(), -values.min())
    if largest_change and largest_change <= _ROUNDING_TOLERANCE * max(float(tensor.max()), -float(tensor.min())):
        values.fill(0)


def is_tall(shape: tuple[int, ...]) -> bool:
    return len(shape) == 2 and shape[0] >= max(MIN_TABLE_ROW_COUNT, MIN_ROWS_PER_COLUMN * shape[1])
