"""What an attack sees and controls. Attacks do no I/O, so the simulator and the cluster run the same code."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import Layout
from volary.codec.selection import Segment, select_largest
from volary.codec.sparse import get_max_entry_count
from volary.fraud.input.dataset import Dataset
from volary.fraud.model.network import ModelSpecification

Vector: TypeAlias = NDArray[np.float32]
Mask: TypeAlias = NDArray[np.bool_]
AttackFunction: TypeAlias = Callable[[Vector, Sequence[Vector], Vector, np.random.Generator], Vector]
"""A user's attack: (own_update, colluder_updates, model, rng) -> the update to send."""


def count_sent_entries(size: int, share: float = 1.0) -> int:
    """Return `share` of the number of entries that an update of a model with `size` parameters may have."""
    return max(1, round(share * get_max_entry_count(Layout([("flat", (size,))]))))


def retain_largest(values: Vector, share: float = 1.0) -> Vector:
    """Return `values` with zeros outside the largest `share` of the entries that the encoder would send."""
    selection = select_largest([Segment(values)], count_sent_entries(len(values), share))
    retained = np.zeros_like(values)
    retained[selection.indices] = selection.values
    return retained


def compute_norm(values: Vector) -> float:
    return float(np.sqrt(np.einsum("i,i->", values, values, dtype=np.float64)))


def scale_to_norm(values: Vector, norm: float) -> Vector:
    """Return `values` with L2 norm `norm`; a zero vector stays zero."""
    return values * np.float32(min(norm / (compute_norm(values) or 1.0), 1e30))


class Coalition:
    """Updates that the attackers know, before any attack. Statistics are computed once and on demand."""

    def __init__(self, updates: Sequence[Vector], victim_updates: Sequence[Vector] = ()) -> None:
        """`victim_updates` are of the trainers that the attackers want ejected; by default a colluder stands in."""
        self.updates = updates
        self.victim_updates = victim_updates or updates[:1]

    @cached_property
    def victim_mean(self) -> Vector:
        return Coalition(self.victim_updates).mean

    @cached_property
    def sparse_updates(self) -> Vector:
        """One row per update, as an honest encoder would select it."""
        return np.stack([retain_largest(update) for update in self.updates])

    @cached_property
    def mean(self) -> Vector:
        return np.asarray(self.sparse_updates.mean(axis=0))

    @cached_property
    def deviation(self) -> Vector:
        return np.asarray(self.sparse_updates.std(axis=0))

    @cached_property
    def median_norm(self) -> float:
        return float(np.median([compute_norm(update) for update in self.sparse_updates]))

    def fit_update(self, direction: Vector, scale: float = 1.0, share: float = 1.0) -> Vector:
        """Return the largest entries of `direction`, at `scale` times the median norm of the known updates."""
        return scale_to_norm(retain_largest(direction, share), scale * self.median_norm)


@dataclass(frozen=True)
class AttackData:
    specification: ModelSpecification
    frauds: Dataset
    """Of all banks."""
    target_pattern: int


@dataclass(frozen=True)
class AttackInput:
    own_update: Vector
    coalition: Coalition
    model: Vector
    model_change: Vector
    """The model minus the previous different model that this attacker saw; zero at first."""
    rng: np.random.Generator
    shared_seed: int
    """Equal for all attackers of a run."""
    layout: Layout
    attacker_index: int
    attacker_count: int
    update_index: int
    """How many poisoned updates this attacker has sent."""
    strength: float
    published_weight: float | None = None
    """Of this attacker's newest update in a version record; 0 if it was rejected. Only the simulator sets it."""
    memory: dict[str, Any] = field(default_factory=dict)
    """Persists between the updates of one attacker."""
    data: AttackData | None = None
    """Set once `Attacker.create_optimizer` has run."""


@dataclass(frozen=True)
class Attack:
    """Each optional field that is None leaves that part of the trainer honest."""

    name: str
    craft_update: Callable[[AttackInput], Vector] | None = None
    strength: float = 1.0
    poison_labels: Callable[[Mask, Mask], Mask] | None = None
    """(is_fraud, is_target_pattern) -> labels to train on."""
    schedule: Callable[[float], bool] | None = None
    """Progress of the run in [0, 1] -> whether the attack is active."""
    start_progress: float = 0.0
    claimed_staleness: int | None = None
    """The base version that the attacker claims is the head minus this, kept within the staleness limit."""
    needs_target_rows: bool = False
    """The attackers obtain records of the target pattern if their own data has none."""
    needs_reference_model: bool = False
    needs_context: bool = True
    """False: `craft_update` reads neither `coalition` nor `model_change`, which saves several copies of the model."""
    is_entrywise: bool = False
    """`craft_update` maps each entry of `own_update` by itself, and 0 to 0, so it may receive only the nonzero ones.
    It requires `needs_context` to be False."""
    select_hidden_frauds: Callable[[Mask], Mask] | None = None
    """is_target_pattern of all banks' frauds -> those that the attackers obtain and train on with their own loss."""
    poison_dataset: Callable[[Dataset, Dataset, int, np.random.Generator], Dataset] | None = None
    """(own records, frauds of all banks, the run's seed, rng) -> records to train on."""
    has_leader: bool = False
    """Only attacker 0 trains on poisoned records. Its update is the first of a coalition of all attackers."""
    is_training_honest: bool = False
    """The attackers' local work is exactly an honest trainer's, as it is for all but a leader."""
