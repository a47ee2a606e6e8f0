"""The first holdout of a successor's trainer, which must hold no record that a predecessor's trainer trained on.

A successor with other columns computes other fingerprints. Its trainer therefore reads its files once as each
predecessor did, and lists the records on either side by their new fingerprints.
See journal/bugs/successor-held-out-trained-records.md.
"""

import logging
from collections.abc import Sequence
from dataclasses import replace
from functools import reduce
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.discovery import describe_path, list_files
from volary.fraud.input.holdout import (
    SPLIT_FILE_NAME,
    HoldoutSplit,
    compute_fingerprints,
    has_started,
    load_split,
)
from volary.fraud.input.options import ReadOptions
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.tabular import stream_dataset
from volary.protocol.errors import InputError

logger = logging.getLogger(__name__)


def find_predecessor_splits(state_directory: Path, split: HoldoutSplit) -> list[HoldoutSplit]:
    """Return no split if the trainer has its own. Else return a copied one, or the member's in sibling directories."""
    if (stored := load_split(state_directory)) is not None:
        return [] if stored.schema in (None, split.schema) else [stored]
    if has_started(state_directory):
        return []
    splits = []
    for path in sorted(state_directory.absolute().parent.glob(f"*/{SPLIT_FILE_NAME}")):
        try:
            sibling = load_split(path.parent)
        except InputError as error:  # It may belong to another trainer, which must not stop this one.
            logger.warning("a holdout split beside `state_directory` is unreadable", extra={"error": str(error)})
            continue
        if sibling is not None and sibling.schema is not None and sibling.member_id == split.member_id:
            splits.append(sibling)
    if not splits:
        logger.warning(
            "no predecessor's holdout split is beside `state_directory`, so records that it trained on may be held out"
        )
    return splits


def inherit_split(
    split: HoldoutSplit, predecessors: Sequence[HoldoutSplit], path: Path, schema: FeatureSchema, options: ReadOptions
) -> HoldoutSplit:
    """Return `split` such that it holds out the present records that every one of `predecessors` held out."""
    split = replace(
        split,
        generation=1 + max(other.generation for other in predecessors),
        trained_fingerprints=np.unique(np.concatenate([other.trained_fingerprints for other in predecessors])),
    )
    definition = split.schema, split.decimal_categories, split.fraction
    if all((other.schema, other.decimal_categories, other.fraction) == definition for other in predecessors):
        held_out = reduce(np.intersect1d, (other.held_out_fingerprints for other in predecessors))
        return replace(split, held_out_fingerprints=held_out)

    held_out_parts, trained_parts = [], []
    for file in list_files(path):
        batches = stream_dataset(file.path, schema, options, digit_counts={})
        parts = [compute_fingerprints(batch, split.column_indices) for batch in batches]
        fingerprints = np.concatenate([np.empty(0, np.uint64), *parts])
        is_held_out = np.ones(len(fingerprints), np.bool_)
        for other in predecessors:
            if (was_held_out := _find_held_out_rows(other, file.path, schema.label_column, options)) is not None:
                if len(was_held_out) != len(is_held_out) or list_files(file.path) != [file]:
                    raise InputError(f"{describe_path(file.path)} changed while it was read; start the trainer again")
                is_held_out &= was_held_out
            elif other.generation + 1 == split.generation:  # The latest split covers the records of earlier ones.
                is_held_out[:] = False
        held_out_parts.append(fingerprints[is_held_out])
        trained_parts.append(fingerprints[~is_held_out])

    if split.fraction >= max(other.fraction for other in predecessors):
        split = replace(split, held_out_fingerprints=np.unique(np.concatenate(held_out_parts)))
    # Records that differ only in a removed column now share a fingerprint, which is held out only if all of them were.
    trained = [part[split.is_within_fraction(part)] for part in trained_parts]
    return replace(split, trained_fingerprints=np.unique(np.concatenate([split.trained_fingerprints, *trained])))


def _find_held_out_rows(
    split: HoldoutSplit, path: Path, label_column: str, options: ReadOptions
) -> NDArray[np.bool_] | None:
    """Return None if the file cannot be read with the columns of `split`."""
    assert split.schema is not None
    options = msgspec.structs.replace(options, decimal_categories=split.decimal_categories)
    try:
        schema = msgspec.structs.replace(split.schema, label_column=label_column)
        split = replace(split, column_indices=schema.list_holdout_indices())
        batches = stream_dataset(path, schema, options, digit_counts={})
        return np.concatenate([np.empty(0, np.bool_), *map(split.is_held_out, batches)])
    except (InputError, ValueError) as error:
        logger.warning(
            "a predecessor's holdout cannot be computed for a file, so its records may count as trained",
            extra={"error": str(error)},
        )
        return None
