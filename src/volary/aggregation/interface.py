"""What an aggregation rule receives and returns. A rule is pure, total and bit-exact, like the step that calls it."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.kernels import Table, UpdateBatch
from volary.protocol.chain import Seal, rank_candidates

MAX_VOTER_COUNT = 256
"""Each update is compared with at most this many others, so the cost is linear in the buffer size."""


@dataclass(frozen=True)
class RuleInput:
    """At least one update. Every update is admissible and well-formed, and they are ordered by trainer."""

    batch: UpdateBatch
    trainers: Sequence[str]
    staleness: Table
    """Versions since the work was last moved onto a version, by its trainer's own account."""
    seal: Seal
    roster_trainers: Sequence[str]
    state: bytes
    """`rule_state` of the parent's record."""
    record_counts: Mapping[str, int]
    """By trainer of the whole roster. A trainer without a declared count is absent."""
    parent_lookahead: float
    parent_delta: bytes
    is_private: bool = False
    """Whether the roster requires differential privacy."""
    is_upgrading: bool = False
    """Whether the roster still admits trainers of release 0.7.0."""
    lookahead_share: float = 1.0
    """The share of all but f updates that name a rebased version. The others were trained without lookahead."""

    @property
    def byzantine_count(self) -> int:
        """f, lowered to a minority if rejections left 2f updates or fewer."""
        return min(self.seal.max_byzantine_count, (len(self.trainers) - 1) // 2)

    @property
    def missing_count(self) -> int:
        """The number of updates that the buffer lacks for an honest majority. Rejected updates may have been honest."""
        return max(0, 2 * self.seal.max_byzantine_count + 1 - len(self.trainers))

    def select_voters(self) -> NDArray[np.intp]:
        """Return the increasing indices of a sample that no trainer can predict before the seal."""
        voters = set(rank_candidates(self.trainers, self.seal.seed.hex())[:MAX_VOTER_COUNT])
        return np.flatnonzero([trainer in voters for trainer in self.trainers])


@dataclass(frozen=True)
class RuleOutput:
    delta: bytes
    weights: Table
    """One value in [0, 1] per update."""
    state: bytes
    rejection_reasons: Mapping[int, str] = field(default_factory=dict)
    """By index, for exactly the updates whose weight is 0."""
    lookahead: float = 0.0
    """Trainers work at the version plus this multiple of `delta`."""
    scales: Table | None = None
    """The factor of each update in the merge, besides its weight. None means 1."""


class Rule(Protocol):
    def aggregate_updates(self, inputs: RuleInput) -> RuleOutput: ...


class SlicedRule:
    """Marks a rule that runs on any subset of the layout's slices. Any other rule sees the layout as one slice.

    Such a rule reads coordinates only through `batch.shard`, and branches only on values that all participants have.
    Its shard is compact, so what it does to a lookup table's values is elementwise and leaves a 0 unchanged.
    """
