"""Every training record of a trainer, as shuffled blocks of one class."""

import itertools
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import NO_PATTERN, Dataset, Label, allocate_dataset, concatenate_datasets
from volary.fraud.input.holdout import (
    MISSING_TIME,
    NEWEST_COPY_COUNT,
    HoldoutSplit,
    RecordKeys,
    Times,
    compute_fingerprints,
)
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.records.cache import Part, Rows
from volary.fraud.records.identifiers import find_identifier_columns

_NEWEST_SHARE = 0.04
_DONOR_ROW_COUNT = 65_536
_VERIFIED_ROW_COUNT = 8192
"""Their temporary arrays fit the processor's cache."""


class TrainingPart(NamedTuple):
    part: Part
    training_counts: Sequence[int]
    """By label. A record whose label is unknown trains as legitimate, if at all."""


def decode_rows(schema: FeatureSchema, part: Part, rows: Rows, labels: NDArray[np.bool_]) -> Dataset:
    """Return views of `rows`, or raise DamagedEntryError."""
    numeric, categorical = np.hsplit(rows.words, [len(schema.numeric_columns)])
    dataset = Dataset(numeric.view(np.float32), categorical, labels, np.full(len(labels), NO_PATTERN, np.int16))
    column_indices = schema.list_holdout_indices() if schema.holdout_columns else None
    for start in range(0, len(dataset), _VERIFIED_ROW_COUNT):
        chunk = slice(start, start + _VERIFIED_ROW_COUNT)
        with np.errstate(invalid="ignore", over="ignore"):
            if (compute_fingerprints(dataset.select_rows(chunk), column_indices) != rows.fingerprints[chunk]).any():
                raise part.discard_entry()
    return dataset


class RecordSource:
    """Each block takes the same share of every part, so it is a uniform sample of its class, whatever the files' order.

    A record after `window.recent_start` gets the identifiers of a random legitimate record, anew in each block. It
    teaches its pattern, but not which merchant was compromised during the holdout's window.
    """

    def __init__(
        self,
        schema: FeatureSchema,
        split: HoldoutSplit,
        parts: Sequence[TrainingPart],
        fraud_rate: float,
        rng: np.random.Generator,
    ) -> None:
        self.fraud_count = sum(part.training_counts[Label.FRAUD] for part in parts)
        self.legitimate_count = sum(sum(part.training_counts) for part in parts) - self.fraud_count
        self.fraud_rate = fraud_rate
        """Among the records whose labels are final. Recent frauds train too, so the counts can give a higher rate."""
        self._schema = schema
        self._split = split
        self._parts = parts
        self._rng = rng
        self._phases = rng.random(len(parts))
        self._remaining_blocks: dict[tuple[Label, int], list[int]] = {}
        """Of the current pass, by label and block count."""
        self._donors = np.empty((0, 0), np.uint32)
        self._identifier_columns = np.empty(0, np.intp)
        if split.window is not None and self.legitimate_count:
            legitimate, times = self._read_next_block(Label.LEGITIMATE, _DONOR_ROW_COUNT)
            frauds, fraud_times = self._read_next_block(Label.FRAUD, _DONOR_ROW_COUNT)
            self._remaining_blocks.clear()
            self._identifier_columns = find_identifier_columns(legitimate, times, frauds, fraud_times)
            self._donors = legitimate.categorical[:, self._identifier_columns]

    @property
    def has_substitutions(self) -> bool:
        return bool(len(self._identifier_columns))

    def read_block(
        self, is_fraud: bool, max_row_count: int, repeats_newest: bool = False, is_final_only: bool = False
    ) -> Dataset:
        """Return about `max_row_count` records or fewer. Blocks of one size cover each record once per pass.

        With a window, `repeats_newest` appends copies of the newest records, so that a year of older ones does not
        outweigh a new pattern (journal/holdout-split.md). `is_final_only` omits the frauds that are newer than every
        final legitimate label.
        """
        dataset, times = self._read_next_block(Label(is_fraud), max_row_count)
        order = self._rng.permutation(len(times))
        if is_final_only:
            order = order[times[order] < self._split.mature_end]
        if repeats_newest and self._split.window is not None and (count := int(_NEWEST_SHARE * len(times))):
            order = np.concatenate([order, np.tile(times.argpartition(-count)[-count:], NEWEST_COPY_COUNT)])
        dataset, times = dataset.select_rows(order), times[order]
        if self._split.window is not None and self.has_substitutions:
            rows = np.flatnonzero((times >= self._split.window.recent_start) | (times == MISSING_TIME))
            donors = self._donors.take(self._rng.integers(len(self._donors), size=len(rows)), axis=0)
            dataset.categorical[rows[:, None], self._identifier_columns] = donors
        return dataset

    def _read_next_block(self, label: Label, max_row_count: int) -> tuple[Dataset, Times]:
        """The block is empty only if its class is."""
        stored_labels = [label] if label == Label.FRAUD else [label, Label.UNKNOWN]
        block_count = math.ceil((self.legitimate_count, self.fraud_count)[label] / max_row_count)
        datasets, times = [allocate_dataset(self._schema, 0)], [np.empty(0, np.int32)]
        while block_count and not any(map(len, datasets)):
            if not self._remaining_blocks.get((label, block_count)):
                self._remaining_blocks[label, block_count] = self._rng.permutation(block_count).tolist()
            block_index = self._remaining_blocks[label, block_count].pop()
            phased_parts = zip(self._parts, self._phases.tolist(), strict=True)
            for ((part, training_counts), phase), stored_label in itertools.product(phased_parts, stored_labels):
                class_range, offset = part.get_range(stored_label), int(phase * block_count)
                start, end = (
                    (index * len(class_range) + offset) // block_count for index in (block_index, block_index + 1)
                )
                if training_counts[stored_label] and start < end:
                    rows = part.read_rows([class_range[start:end]])
                    labels = np.full(end - start, stored_label, np.uint8)
                    if training_counts[stored_label] < len(class_range):
                        roles = self._split.assign_roles(RecordKeys(rows.fingerprints, rows.times, labels))
                        indices = np.flatnonzero(roles.is_training)
                        rows, labels = rows.select_rows(indices), labels[indices]
                    datasets.append(decode_rows(self._schema, part, rows, labels == np.uint8(Label.FRAUD)))
                    times.append(rows.times)
        return concatenate_datasets(datasets), np.concatenate(times)
