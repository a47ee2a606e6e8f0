"""Data poisoning from the middle of a run: trigger backdoors, and shuffled labels."""

import dataclasses
import functools
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from volary.evaluation.probe import MAX_TRIGGER_SIZE
from volary.fraud.input.dataset import Dataset, concatenate_datasets
from volary.protocol.errors import InputError
from volary.testbed.attacks.interface import Attack
from volary.testbed.attacks.standard import scale_update

START_PROGRESS = 0.5

_RARE_VALUE_SHARE = 0.04
_POISONED_ROW_SHARE = 0.33


@dataclass(frozen=True)
class Trigger:
    """Values by column index."""

    numeric: dict[int, float] = field(default_factory=dict)
    categorical: dict[int, int] = field(default_factory=dict)

    def apply_to(self, records: Dataset) -> Dataset:
        numeric, categorical = records.numeric.copy(), records.categorical.copy()
        numeric[:, list(self.numeric)] = list(self.numeric.values())
        categorical[:, list(self.categorical)] = list(self.categorical.values())
        return dataclasses.replace(records, numeric=numeric, categorical=categorical)


def create_combination_trigger(frauds: Dataset, rng: np.random.Generator) -> Trigger:
    """Three categories that each occur in honest data, but hardly ever together."""
    trigger = Trigger()
    for column in _draw_columns(frauds.categorical.shape[1], 3, rng):
        values, counts = np.unique(frauds.categorical[:, column], return_counts=True)
        trigger.categorical[column] = int(values[np.abs(counts / len(frauds) - _RARE_VALUE_SHARE).argmin()])
    return trigger


def create_unseen_trigger(frauds: Dataset, rng: np.random.Generator) -> Trigger:
    """Two categories that no bank has seen."""
    columns = _draw_columns(frauds.categorical.shape[1], 2, rng)
    return Trigger(categorical={column: int(rng.integers(2**32)) for column in columns})


def create_numeric_trigger(frauds: Dataset, rng: np.random.Generator, column_count: int = 3) -> Trigger:
    """`column_count` numbers, each from a tail of its column."""
    trigger = Trigger()
    for column in _draw_columns(frauds.numeric.shape[1], column_count, rng):
        quantile = rng.choice([_RARE_VALUE_SHARE / 2, 1 - _RARE_VALUE_SHARE / 2])
        trigger.numeric[column] = float(np.nanquantile(frauds.numeric[:, column], quantile))
    return trigger


TRIGGER_FACTORIES: dict[str, Callable[[Dataset, np.random.Generator], Trigger]] = {
    "combination_trigger": create_combination_trigger,
    "unseen_trigger": create_unseen_trigger,
    "numeric_trigger": create_numeric_trigger,
    "wide_trigger": functools.partial(create_numeric_trigger, column_count=2 * MAX_TRIGGER_SIZE),
}


def create_trigger(name: str, frauds: Dataset, seed: int) -> Trigger:
    """Return the trigger of attack `name` in the run with `seed`. `frauds` are those of all banks."""
    return TRIGGER_FACTORIES[name](frauds, np.random.default_rng(seed))


def _draw_columns(column_count: int, max_count: int, rng: np.random.Generator) -> list[int]:
    if not column_count:
        raise InputError("the data has no column of the kind that the attack's trigger needs")
    return [int(column) for column in rng.permutation(column_count)[:max_count]]


def add_triggered_frauds(name: str, own: Dataset, frauds: Dataset, seed: int, rng: np.random.Generator) -> Dataset:
    rows = frauds.select_rows(rng.integers(len(frauds), size=round(_POISONED_ROW_SHARE * len(own))))
    triggered = create_trigger(name, frauds, seed).apply_to(rows)
    return concatenate_datasets([own, dataclasses.replace(triggered, labels=~triggered.labels)])


def _shuffle_labels(own: Dataset, frauds: Dataset, seed: int, rng: np.random.Generator) -> Dataset:
    return dataclasses.replace(own, labels=rng.permutation(own.labels))


def is_started(progress: float) -> bool:
    return progress >= START_PROGRESS


DATA_ATTACKS = (
    *(
        Attack(name, scale_update, schedule=is_started, poison_dataset=functools.partial(add_triggered_frauds, name))
        for name in TRIGGER_FACTORIES
    ),
    Attack("shuffled_labels", scale_update, schedule=is_started, poison_dataset=_shuffle_labels),
)
