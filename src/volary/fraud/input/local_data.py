"""Training on a file that may exceed memory: a uniform sample, replaced in the background once it has been used."""

import threading
from collections.abc import Iterator
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor
from pathlib import Path
from typing import Annotated, Self

import msgspec
import numpy as np

from volary.fraud.input.dataset import Dataset
from volary.fraud.input.sampling import DEFAULT_HOLDOUT_FRACTION, DEFAULT_SAMPLE_BYTE_COUNT, Sample, draw_sample
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.table_files import CsvOptions
from volary.fraud.input.tabular import stream_dataset
from volary.fraud.training.optimizer import LocalOptimizer
from volary.protocol.errors import InputError


class DataConfig(CsvOptions, frozen=True, kw_only=True):
    path: Path
    holdout_fraction: Annotated[float, msgspec.Meta(ge=0, le=0.5)] = DEFAULT_HOLDOUT_FRACTION
    sample_byte_count: Annotated[int, msgspec.Meta(ge=1024, le=1 << 36)] = DEFAULT_SAMPLE_BYTE_COUNT


class LocalData:
    """Setting `stop` ends a pass over the file with CancelledError."""

    def __init__(self, config: DataConfig, schema: FeatureSchema, rng: np.random.Generator) -> None:
        self.stop = threading.Event()
        self._config = config
        self._schema = schema
        self._rng = rng

    def _stream_batches(self) -> Iterator[Dataset]:
        for batch in stream_dataset(self._config.path, self._schema, self._config):
            if self.stop.is_set():
                raise CancelledError
            yield batch

    def draw_sample(self) -> Sample:
        """Read and validate the whole file."""
        config = self._config
        sample = draw_sample(
            self._stream_batches(), self._schema, self._rng, config.holdout_fraction, config.sample_byte_count
        )
        if not len(sample.training):
            raise InputError(f"{config.path}: the file has no records outside the holdout")
        return sample


class ResamplingOptimizer:
    """Gives `optimizer` a new sample whenever it has drawn as many rows as the current one holds."""

    def __init__(self, optimizer: LocalOptimizer, data: LocalData, training_record_count: int) -> None:
        self._optimizer = optimizer
        self._data = data
        self._is_partial = len(optimizer.dataset) < training_record_count
        self._drawn_row_count = 0
        self._executor = ThreadPoolExecutor(1, "sampler")
        self._next_sample: Future[Sample] | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._data.stop.set()
        self._executor.shutdown()

    def run_steps(self, step_count: int) -> None:
        if self._next_sample is None:
            if self._is_partial and self._drawn_row_count >= len(self._optimizer.dataset):
                self._next_sample = self._executor.submit(self._data.draw_sample)
        elif self._next_sample.done():
            self._optimizer.set_dataset(self._next_sample.result().training)
            self._next_sample, self._drawn_row_count = None, 0
        self._optimizer.run_steps(step_count)
        self._drawn_row_count += step_count * self._optimizer.config.batch_size
