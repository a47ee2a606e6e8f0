"""A trainer's held-out records, and the function that scores them with the user's model."""

import math
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple, TypeAlias, get_args

import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike, NDArray

from volary.evaluation.versions import Matrix
from volary.protocol.errors import InputError
from volary.protocol.evaluation import HoldoutSplit

ScoreFunction: TypeAlias = Callable[..., ArrayLike]

BATCH_ROW_COUNT = 4096
CHECKED_ROW_COUNT = 3
"""`set_holdout` checks a batch of this size. Smaller ones are padded, since `squeeze` breaks a batch of one."""
_ID_BYTE_COUNT = 6
_MAX_SCORE = float(np.finfo(np.float32).max)
NAN_SCORE = math.nextafter(-_MAX_SCORE, -math.inf)
"""Replaces NaN. It differs from the replacement of -inf, which a saturated but valid output can have."""


class Population(NamedTuple):
    """All legitimate held-out records, if those of a `Holdout` are a uniform sample of them."""

    stream_features: Callable[[], Iterable[tuple[NDArray[Any], ...]]]
    """Yields batches of matrices with the holdout's columns. It raises InputError if the records are unreadable."""
    row_count: int


class Holdout:
    """The arguments are those of `Trainer.set_holdout`. `matrix` has all features of a record in one row."""

    def __init__(
        self,
        features: ArrayLike | tuple[ArrayLike, ...],
        labels: ArrayLike,
        score: ScoreFunction,
        legitimate_weight: float = 1.0,
        split: HoldoutSplit = "random",
    ) -> None:
        if split not in get_args(HoldoutSplit):
            raise InputError(f"split is {split!r}, expected 'time' or 'random'")
        label_array = np.ravel(labels)
        if not np.isin(label_array, (0, 1)).all():
            raise InputError("the holdout's labels have a value other than 0 (legitimate) and 1 (fraud)")
        if not 0 < legitimate_weight < math.inf:
            raise InputError(f"legitimate_weight is {legitimate_weight}, expected a positive finite number")
        arrays = [np.asarray(array) for array in (features if isinstance(features, tuple) else (features,))]
        blocks = [_flatten_features(array, len(label_array)) for array in arrays]
        widths = [block.shape[1] for block in blocks]
        if not sum(widths):
            raise InputError("the holdout's features have no column")
        self.labels = label_array.astype(np.bool_)
        self.fraud_count = int(self.labels.sum())
        self.split: HoldoutSplit = split
        self.legitimate_weight = legitimate_weight
        self.population: Population | None = None
        self.matrix: Matrix = np.concatenate(blocks, axis=1, dtype=np.float64)
        self.is_categorical = np.repeat([array.dtype.kind != "f" for array in arrays], widths)
        is_hashed = np.repeat([array.dtype == np.uint32 for array in arrays], widths)
        self.min_categories: Matrix = np.where(is_hashed, 0, self.matrix.min(axis=0, initial=math.inf))
        """By column: the lowest category that is known to be valid."""
        content = self.matrix.tobytes() + self.labels.tobytes() + np.float64(legitimate_weight).tobytes()
        self.id = int.from_bytes(blake3(content).digest(_ID_BYTE_COUNT))
        self._max_values: Matrix = self.matrix.max(axis=0, initial=-math.inf)
        """By column. NaN if a value is missing."""
        self.score_function = score
        self._formats = [(array.dtype, array.shape[1:]) for array in arrays]
        self._boundaries = np.cumsum(widths)[:-1]

    @property
    def has_both_classes(self) -> bool:
        return 0 < self.fraud_count < len(self.labels)

    def accepts_values(self, columns: NDArray[np.intp], values: Matrix) -> bool:
        """Return whether each category is within its column's range, and each NaN is in a column that has one."""
        max_values = self._max_values[columns]
        is_in_range = (self.min_categories[columns] <= values) & (values <= max_values)
        return bool(np.where(self.is_categorical[columns], is_in_range, ~np.isnan(values) | np.isnan(max_values)).all())

    def score_rows(self, matrix: Matrix) -> Matrix:
        """Return one finite score per row of `matrix`, from the parameters that the model holds. NaN ranks lowest."""
        starts = range(0, len(matrix), BATCH_ROW_COUNT)
        batches = [self._score_batch(matrix[start : start + BATCH_ROW_COUNT]) for start in starts]
        scores: Matrix = np.fmax(np.concatenate(batches).clip(-_MAX_SCORE, _MAX_SCORE), NAN_SCORE)
        return scores

    def _score_batch(self, matrix: Matrix) -> Matrix:
        if (padding_count := CHECKED_ROW_COUNT - len(matrix)) > 0:
            padding = self.matrix.take(np.arange(padding_count), axis=0, mode="wrap")
            return self._score_batch(np.concatenate([matrix, padding]))[: len(matrix)]
        row_count, blocks = len(matrix), zip(np.hsplit(matrix, self._boundaries), self._formats, strict=True)
        arrays = [cast_features(block, dtype).reshape(row_count, *shape) for block, (dtype, shape) in blocks]
        scores: Matrix = convert_to_scores(np.asarray(self.score_function(*arrays), np.float64), row_count)
        return scores


def convert_to_scores(outputs: Any, row_count: int) -> Any:
    """Return one score per record, from an array or tensor of scores or of two class logits."""
    if outputs.shape == (row_count, 2):
        return outputs[:, 1] - outputs[:, 0]
    if outputs.shape not in ((row_count,), (row_count, 1)):
        raise InputError(
            f"the score function returned shape {tuple(outputs.shape)} for {row_count} records,"
            " expected one score or two class logits per record"
        )
    return outputs.ravel()


def cast_features(values: ArrayLike, dtype: np.dtype[Any]) -> NDArray[Any]:
    """A finite number stays finite. A search's outliers can exceed the range of `dtype`, such as float16's."""
    array = np.asarray(values)
    if dtype.kind == "f":
        array = np.where(np.isinf(array), array, array.clip(float(np.finfo(dtype).min), float(np.finfo(dtype).max)))
    return array.astype(dtype, order="C")


def _flatten_features(array: NDArray[Any], row_count: int) -> NDArray[Any]:
    if array.dtype.kind not in "fiub" or array.shape[:1] != (row_count,):
        raise InputError(
            f"the holdout's features have type {array.dtype} and shape {array.shape}, expected a numeric array,"
            f" or a tuple of them, with one row for each of the {row_count} labels"
        )
    if array.dtype.kind != "f" and np.abs(array.astype(np.float64)).max(initial=0) >= 2**53:
        raise InputError("the holdout's features have an integer of magnitude 2**53 or more; reduce hashes to 32 bits")
    return array.reshape(row_count, math.prod(array.shape[1:]))
