"""`volary.Scorer`: the scores of `volary score`, for records in memory."""

import os
from collections.abc import Callable, Collection, Iterable, Mapping
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias, get_args

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.categories import check_float_width, compute_category_key
from volary.fraud.input.columns import CellError
from volary.fraud.input.dataset import Dataset, allocate_dataset
from volary.fraud.input.numbers import convert_number
from volary.fraud.input.options import DecimalCategories
from volary.fraud.input.range_check import MIN_VALUE_COUNT, RangeCheck, summarize_columns
from volary.fraud.input.schema import compress_numbers, compute_column_salts, hash_salted_keys, normalize_column_name
from volary.fraud.input.ten_digit_dates import AMBIGUOUS_DIGITS, CallChecker
from volary.fraud.input.timestamps import check_timestamp_format, convert_timestamp
from volary.fraud.model.files import load_scoring_model
from volary.fraud.model.network import Floats
from volary.fraud.scoring.calibration import CALIBRATION_KEY, Calibration
from volary.fraud.scoring.stream_check import StreamRangeCheck
from volary.protocol.errors import InputError

Record: TypeAlias = Mapping[str, Any]

NUMBERS_INPUT = "numbers"
CATEGORIES_INPUT = "categories"


class Prediction(NamedTuple):
    score: float
    probability: float | None
    """None unless the model file was written by `volary calibrate`."""


class Scorer:
    """Scores records with a model file of the reference model. Threads may share one instance."""

    def __init__(
        self,
        model_path: str | os.PathLike[str],
        *,
        decimal_categories: DecimalCategories | None = None,
        timestamp_format: str | None = None,
        differing_columns: Collection[str] = (),
    ) -> None:
        """The keyword arguments are the keys of the same names in a trainer's `data` section."""
        if decimal_categories not in (None, *get_args(DecimalCategories)):
            raise InputError(f"decimal_categories is {decimal_categories!r}, expected 'text' or 'number'")
        if timestamp_format is not None:
            try:
                check_timestamp_format(timestamp_format)
            except (TypeError, ValueError) as error:
                raise InputError(str(error)) from None
        self._path = Path(model_path)
        self.model, self.metadata = load_scoring_model(self._path)
        self.schema = schema = self.model.specification.schema
        self.calibration: Calibration | None = None
        if CALIBRATION_KEY in self.metadata:
            try:
                self.calibration = msgspec.json.decode(self.metadata[CALIBRATION_KEY], type=Calibration)
            except msgspec.DecodeError as error:
                raise InputError(f"{self._path}: metadata `{CALIBRATION_KEY}`: {error}") from error
        self._digit_checkers = {} if timestamp_format else {name: CallChecker() for name in schema.timestamp_columns}
        self._range_check = RangeCheck(schema, differing_columns)
        self._stream_check = StreamRangeCheck(schema, self._range_check)
        self._offsets, self._units = schema.list_scalings()
        self._salts = compute_column_salts(schema.categorical_columns)

        def convert_category(value: object) -> int:
            check_float_width(value)
            return compute_category_key(value, schema, decimal_categories)

        self._converters: dict[str, Callable[[Any], float]] = {
            **dict.fromkeys(schema.numeric_columns, convert_number),
            **dict.fromkeys(schema.timestamp_columns, partial(convert_timestamp, timestamp_format=timestamp_format)),
            **dict.fromkeys(schema.categorical_columns, convert_category),
        }

    def score_record(self, record: Record) -> Prediction:
        """`record` maps every feature column to its raw value, which is None if it is missing."""
        return self.score_records([record])[0]

    def score_records(self, records: Iterable[Record]) -> list[Prediction]:
        scores = self.score_arrays(*self._convert_records(records))
        if self.calibration is None:
            return [Prediction(score, None) for score in scores.tolist()]
        return list(map(Prediction, scores.tolist(), self.calibration.compute_probabilities(scores).tolist()))

    def encode_records(self, records: Iterable[Record]) -> dict[str, NDArray[Any]]:
        """Return the inputs of the graph that `volary export-onnx` writes."""
        return name_inputs(*self._convert_records(records))

    def score_arrays(self, numbers: NDArray[np.float64], keys: NDArray[np.uint64]) -> Floats:
        dataset = allocate_dataset(self.schema, len(numbers))
        dataset.numeric[:] = compress_numbers(numbers, self._offsets, self._units)
        dataset.categorical[:] = hash_salted_keys(keys + self._salts)
        return self.score_dataset(dataset)

    def score_dataset(self, dataset: Dataset) -> Floats:
        scores = self.model.compute_scores(dataset)
        if not np.isfinite(scores).all():
            raise InputError(f"{self._path}: the weights give scores that are not finite")
        return scores

    def _convert_records(self, records: Iterable[Record]) -> tuple[NDArray[np.float64], NDArray[np.uint64]]:
        timestamps: dict[str, list[Any]] = {name: [] for name in self._digit_checkers}
        rows = [self._convert_record(record, index, timestamps) for index, record in enumerate(records)]
        for name, checker in self._digit_checkers.items():
            if not checker.accepts_values(timestamps[name]):
                raise InputError(f"column {name!r}: {AMBIGUOUS_DIGITS}")
        numeric_count = len(self._units)
        numbers = np.array([row[:numeric_count] for row in rows], np.float64).reshape(len(rows), numeric_count)
        if len(rows) >= MIN_VALUE_COUNT:
            sums = summarize_columns(self.schema, compress_numbers(numbers, self._offsets, self._units))
            self._range_check.check_sums(sums)
        else:
            self._stream_check.check_numbers(numbers)
        return numbers, np.array([row[numeric_count:] for row in rows], np.uint64).reshape(len(rows), len(self._salts))

    def _convert_record(self, record: Record, index: int, timestamps: dict[str, list[Any]]) -> list[float]:
        """Also append the record's raw value to each column of `timestamps`."""
        if not hasattr(record, "items"):
            raise InputError(f"record {index}: expected a mapping of columns to values, not {type(record).__name__}")
        items = [(normalize_column_name(name), value) for name, value in record.items() if isinstance(name, str)]
        if len(values := dict(items)) < len(items):
            raise InputError(f"record {index}: two column names differ only in case or surrounding spaces")
        row = []
        for name, convert in self._converters.items():
            if (key := normalize_column_name(name)) not in values:
                raise InputError(f"record {index}: column {name!r} is absent; pass None for a missing value")
            try:
                row.append(convert(values[key]))
            except CellError as error:
                raise InputError(f"record {index}: column {name!r}: {error.problem}") from None
            except Exception:  # A value may have any type. The exception's message may quote it.
                raise InputError(
                    f"record {index}: column {name!r}: invalid {type(values[key]).__name__} value"
                ) from None
            if name in timestamps:
                timestamps[name].append(values[key])
        return row


def name_inputs(numbers: NDArray[np.float64], keys: NDArray[np.uint64]) -> dict[str, NDArray[Any]]:
    """Keys become signed, since Java has no unsigned tensors. An input without columns is left out."""
    inputs: dict[str, NDArray[Any]] = {NUMBERS_INPUT: numbers, CATEGORIES_INPUT: keys.view(np.int64)}
    return {name: values for name, values in inputs.items() if values.shape[1]}
