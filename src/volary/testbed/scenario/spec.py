"""The scenario file. docs/testbed.md describes every key."""

import math
from pathlib import Path
from typing import Annotated, Literal, TypeAlias

import msgspec

from volary.aggregation.registry import RULE_NAMES
from volary.configuration import Section
from volary.fraud.model.network import DEFAULT_PARAMETER_COUNT, MAX_PARAMETER_COUNT
from volary.fraud.training.optimizer import DEFAULT_STEP_COUNT, OptimizerConfig
from volary.protocol.encoding import Count, PositiveCount
from volary.protocol.placement import COPY_COUNT
from volary.protocol.roster import Role
from volary.store.config import RetentionConfig
from volary.testbed.attacks import Placement
from volary.testbed.models import REFERENCE_MODEL
from volary.testbed.scenario.faults import NAMESPACE_KINDS, FaultSpec, RandomFaults, Target, needs_unsharded_store
from volary.testbed.synthetic import DEFAULT_MEAN_RECORD_COUNT, GENERATORS

DEMO_SCENARIO_PATH = Path(__file__).with_name("demo.toml")
MAX_TRAINER_COUNT = 10_000

Duration: TypeAlias = Annotated[float, msgspec.Meta(gt=0, le=1e7)]
LinkRate: TypeAlias = Annotated[float, msgspec.Meta(ge=0.1, le=100_000)]
NodeCount: TypeAlias = Annotated[int, msgspec.Meta(ge=1, le=MAX_TRAINER_COUNT)]
RowCount: TypeAlias = Annotated[int, msgspec.Meta(ge=100, le=40_000_000)]


class StoreSection(Section, frozen=True, kw_only=True):
    backend: Literal["etcd", "embedded"] = "etcd"
    replica_count: Literal[1, 3, 5] = 3
    aggregator_count: Annotated[int, msgspec.Meta(ge=0, le=100)] = 2
    """Besides the aggregator built into each replica."""
    storage_node_count: Annotated[int, msgspec.Meta(ge=0, le=100)] = 0
    retention: RetentionConfig = RetentionConfig()

    def __post_init__(self) -> None:
        if self.backend == "embedded" and self.replica_count != 1:
            raise ValueError(f"`replica_count` is {self.replica_count}, expected 1 with the embedded backend")

    @property
    def uses_storage_nodes(self) -> bool:
        return self.storage_node_count >= COPY_COUNT

    def get_tolerated_failure_count(self, role: Role) -> int | None:
        """Return how many nodes of `role` may lose their disks at once, or None if the role holds no saved update."""
        return {Role.REPLICA: self.replica_count // 2, Role.STORAGE: COPY_COUNT - 1}.get(role)


class BankSection(Section, frozen=True, kw_only=True):
    """A data directory replaces both counts."""

    count: NodeCount = 10
    trainer_count: NodeCount = 30
    """In all banks together."""
    has_relays: bool = True

    def __post_init__(self) -> None:
        if self.trainer_count < self.count:
            raise ValueError(f"`trainer_count` is {self.trainer_count}, expected at least `count` = {self.count}")


class LinkSection(Section, frozen=True, kw_only=True):
    """Banks' rates are spaced logarithmically from `min_mbps` to `max_mbps`."""

    min_mbps: LinkRate = 2
    max_mbps: LinkRate = 1000
    store_mbps: LinkRate | None = None
    """Of each replica, storage node and aggregator. None: no limit."""

    def __post_init__(self) -> None:
        if self.max_mbps < self.min_mbps:
            raise ValueError(f"`max_mbps` is {self.max_mbps}, expected at least `min_mbps` = {self.min_mbps}")


class PeriodRange(Section, frozen=True, kw_only=True):
    """`share` of the trainers have work periods spaced logarithmically from `min_seconds` to `max_seconds`."""

    share: Annotated[float, msgspec.Meta(gt=0, le=1)] = 1.0
    min_seconds: Duration
    max_seconds: Duration

    def __post_init__(self) -> None:
        if self.max_seconds < self.min_seconds:
            raise ValueError(f"`max_seconds` is {self.max_seconds}, expected at least {self.min_seconds}")


class WorkSection(Section, frozen=True, kw_only=True):
    periods: tuple[PeriodRange, ...] = (PeriodRange(min_seconds=2, max_seconds=8),)
    step_count: PositiveCount = DEFAULT_STEP_COUNT
    """Local steps in one work period."""
    min_submit_interval_seconds: Duration | None = None
    """Of the SDK. With a value above the periods, trainers send partial work only if the store lacks updates."""
    optimizer: OptimizerConfig = OptimizerConfig()
    checkpoint_interval_seconds: Duration | None = None
    """None: the SDK's default."""
    checkpoint_interval_spread: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.0
    """Each trainer's interval differs by up to this share, so that trainers on one disk do not all write at once."""

    def __post_init__(self) -> None:
        if not math.isclose(total_share := sum(period.share for period in self.periods), 1):
            raise ValueError(f"the `share` values of `periods` sum to {total_share}, expected 1")


class ModelSection(Section, frozen=True, kw_only=True):
    name: str = REFERENCE_MODEL
    parameter_count: Annotated[int, msgspec.Meta(ge=1000, le=MAX_PARAMETER_COUNT)] = DEFAULT_PARAMETER_COUNT


class DataSection(Section, frozen=True, kw_only=True):
    """Synthetic data, unless the run has a data directory."""

    generator: str = "clusters"
    stream: Literal["skewed", "uneven"] | None = None
    """Trainers declare 1 to 40 million records, and hold weighted samples of `mean_record_count` rows on average."""
    mean_record_count: RowCount = DEFAULT_MEAN_RECORD_COUNT
    test_record_count: RowCount = 100_000
    late_pattern_seconds: Duration | None = None
    """When a new fraud pattern appears at ten banks."""

    def __post_init__(self) -> None:
        if self.generator not in GENERATORS:
            raise ValueError(f"`generator` is {self.generator!r}, expected one of {sorted(GENERATORS)}")
        if self.stream and self.late_pattern_seconds:
            raise ValueError("`stream` and `late_pattern_seconds` are both set, expected at most one")


class ParameterSection(Section, frozen=True, kw_only=True):
    """Fields of the roster's `Parameters`. None: the product's default for the number of trainers."""

    buffer_size: PositiveCount | None = None
    max_byzantine_count: Count | None = None
    max_staleness: Count | None = None
    rule: str | None = None
    downlink_bytes_per_second: PositiveCount | None = None

    def __post_init__(self) -> None:
        if self.rule is not None and self.rule not in RULE_NAMES:
            raise ValueError(f"`rule` is {self.rule!r}, expected one of {sorted(RULE_NAMES)}")


class AttackSection(Section, frozen=True, kw_only=True):
    name: str = "none"
    share: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.1
    """Of the trainers; rounded down, but to at least one if it is not 0."""
    start: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0
    """The attackers are honest in this first share of the run."""
    placement: Placement = Placement.EVERY_BUFFER
    coalition_size: PositiveCount = 32
    """Attackers share their updates in groups of at most this size."""

    def __post_init__(self) -> None:
        if self.placement is Placement.BURSTS:
            raise ValueError("`placement` is 'bursts', which only the simulator supports")


class Scenario(Section, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    seed: Count = 0
    duration_seconds: Duration
    store: StoreSection = StoreSection()
    banks: BankSection = BankSection()
    links: LinkSection | None = None
    """None: unshaped loopback."""
    work: WorkSection = WorkSection()
    model: ModelSection = ModelSection()
    data: DataSection = DataSection()
    parameters: ParameterSection = ParameterSection()
    attack: AttackSection = AttackSection()
    faults: tuple[FaultSpec, ...] = ()
    random_faults: RandomFaults | None = None
    is_evaluated: bool = True
    """False: trainers hold out no records and send no reports, which shows the cost of federated evaluation."""
    is_audited: bool = False
    """Recompute every version, probe each replica, and audit the chain at the end."""

    def __post_init__(self) -> None:
        for index, fault in enumerate(self.faults):
            if fault.at_seconds >= self.duration_seconds:
                raise ValueError(f"`faults[{index}].at_seconds` is {fault.at_seconds}, after `duration_seconds`")
            if fault.target is Target.STORAGE and not self.store.storage_node_count:
                raise ValueError(f"`faults[{index}].target` is storage, and `store.storage_node_count` is 0")
            if self.store.uses_storage_nodes and needs_unsharded_store(fault.kind, fault.target):
                raise ValueError(f"`faults[{index}]` is {fault.kind} at {fault.target}, which needs no storage nodes")
        kinds = {fault.kind for fault in self.faults}.union(self.random_faults.kinds if self.random_faults else ())
        if self.links is None and (namespace_kinds := sorted(kinds.intersection(NAMESPACE_KINDS))):
            raise ValueError(f"faults of kind {', '.join(namespace_kinds)} need a `links` table")
        if self.random_faults is not None and self.store.replica_count == 1:
            raise ValueError("`store.replica_count` is 1, expected 3 or 5 with `random_faults`")
