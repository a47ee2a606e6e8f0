"""The `[[faults]]` and `[random_faults]` tables of a scenario. docs/faults.md lists every kind."""

from collections.abc import Iterable
from enum import StrEnum
from typing import Annotated

import msgspec

from volary.configuration import Section
from volary.protocol.encoding import PositiveCount
from volary.protocol.errors import InputError
from volary.protocol.roster import Role

Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e7)]


class Target(StrEnum):
    REPLICA = "replica"
    LEADER = "leader"
    """The replica whose etcd member leads."""
    ETCD = "etcd"
    """Only the etcd process of the leader."""
    STEP = "step"
    """Only the step process of a replica, while it computes a version."""
    AGGREGATOR = "aggregator"
    STORAGE = "storage"
    TRAINER = "trainer"
    """A trainer and the relay that it serves. A network fault affects its whole bank."""

    @property
    def role(self) -> Role:
        return Role(self) if self in (Target.AGGREGATOR, Target.STORAGE, Target.TRAINER) else Role.REPLICA


class Kind(StrEnum):
    KILL = "kill"
    KILL_MID_STEP = "kill_mid_step"
    PAUSE = "pause"
    PAUSE_MID_STEP = "pause_mid_step"
    CLOCK_SKEW = "clock_skew"
    PARTITION = "partition"
    PEER_PARTITION = "peer_partition"
    PARTIAL_PARTITION = "partial_partition"
    ONE_WAY_PARTITION = "one_way_partition"
    BLOCKED_INBOUND = "blocked_inbound"
    BLOCKED_OUTBOUND = "blocked_outbound"
    LOST_ACKNOWLEDGEMENT = "lost_acknowledgement"
    DROPPED_CONNECTIONS = "dropped_connections"
    WIPED_DISK = "wiped_disk"
    SEQUENTIAL_WIPES = "sequential_wipes"
    UNREACHABLE_PAYLOAD = "unreachable_payload"
    OLD_DISK = "old_disk"
    ROLLED_BACK_DISK = "rolled_back_disk"
    ROLLBACK = "rollback"
    CORRUPTED_BLOB = "corrupted_blob"
    FULL_DISK = "full_disk"
    ALTERING_RELAY = "altering_relay"
    WITHHOLDING_RELAY = "withholding_relay"
    FLOOD = "flood"
    REPLAY = "replay"
    FORGERY = "forgery"
    ABANDONED_UPLOADS = "abandoned_uploads"
    ANONYMOUS_FLOOD = "anonymous_flood"
    CHUNKED_BODIES = "chunked_bodies"
    PIPELINED_BODIES = "pipelined_bodies"
    HELD_DOWNLOADS = "held_downloads"
    REQUEST_FLOOD = "request_flood"
    SLOW_CONNECTIONS = "slow_connections"
    SLOW_LINK = "slow_link"
    CPU_SHORTAGE = "cpu_shortage"


_REPLICAS = (Target.REPLICA, Target.LEADER)
_NODES = (*_REPLICAS, Target.AGGREGATOR, Target.TRAINER, Target.STORAGE)
_REPLICA_NETWORK_KINDS = (
    Kind.PEER_PARTITION,
    Kind.PARTIAL_PARTITION,
    Kind.BLOCKED_INBOUND,
    Kind.BLOCKED_OUTBOUND,
    Kind.LOST_ACKNOWLEDGEMENT,
    Kind.SLOW_CONNECTIONS,
    Kind.SLOW_LINK,
)
_NODE_NETWORK_KINDS = (Kind.PARTITION, Kind.ONE_WAY_PARTITION, Kind.DROPPED_CONNECTIONS)

RELAY_KINDS = (Kind.ALTERING_RELAY, Kind.WITHHOLDING_RELAY)
DISHONEST_TRAINER_KINDS = (Kind.FLOOD, Kind.REPLAY, Kind.FORGERY, Kind.ABANDONED_UPLOADS)
MISUSE_KINDS = (
    Kind.ANONYMOUS_FLOOD,
    Kind.CHUNKED_BODIES,
    Kind.PIPELINED_BODIES,
    Kind.HELD_DOWNLOADS,
    Kind.REQUEST_FLOOD,
)
STATE_LOSS_KINDS = (Kind.WIPED_DISK, Kind.OLD_DISK, Kind.ROLLED_BACK_DISK)
SEQUENCE_KINDS = (Kind.SEQUENTIAL_WIPES, Kind.UNREACHABLE_PAYLOAD)
"""These involve every replica, so no other fault affects a replica meanwhile."""
NAMESPACE_KINDS = (*_REPLICA_NETWORK_KINDS, *_NODE_NETWORK_KINDS, Kind.FULL_DISK)
"""These need the private network and mount namespaces of a scenario with `[links]`."""
MAJORITY_KINDS = (Kind.KILL, Kind.PAUSE, Kind.PARTITION, Kind.FULL_DISK)
"""These destroy no data, so the random schedule also applies them to a majority of the replicas."""

TARGETS_BY_KIND: dict[Kind, tuple[Target, ...]] = {
    **dict.fromkeys((Kind.KILL, Kind.PAUSE), tuple(Target)),
    **dict.fromkeys((Kind.KILL_MID_STEP, Kind.PAUSE_MID_STEP), (*_REPLICAS, Target.AGGREGATOR, Target.STORAGE)),
    **dict.fromkeys((Kind.CLOCK_SKEW, *_NODE_NETWORK_KINDS), _NODES),
    **dict.fromkeys((*_REPLICA_NETWORK_KINDS, Kind.ROLLED_BACK_DISK), _REPLICAS),
    **dict.fromkeys((Kind.SLOW_LINK, Kind.CPU_SHORTAGE), (*_REPLICAS, Target.STORAGE)),
    **dict.fromkeys(
        (Kind.WIPED_DISK, Kind.OLD_DISK, Kind.CORRUPTED_BLOB), (*_REPLICAS, Target.TRAINER, Target.STORAGE)
    ),
    Kind.ROLLBACK: _REPLICAS,
    Kind.SEQUENTIAL_WIPES: (Target.REPLICA,),
    Kind.UNREACHABLE_PAYLOAD: (Target.TRAINER,),
    Kind.FULL_DISK: (Target.REPLICA, Target.TRAINER, Target.STORAGE),
    **dict.fromkeys((*RELAY_KINDS, *DISHONEST_TRAINER_KINDS, *MISUSE_KINDS), (Target.TRAINER,)),
}


def needs_unsharded_store(kind: Kind, target: Target) -> bool:
    """With storage nodes, trainers do not upload to the replicas, and a replica's step process is idle."""
    return kind in (Kind.LOST_ACKNOWLEDGEMENT, Kind.UNREACHABLE_PAYLOAD) or target is Target.STEP


class FaultSpec(Section, frozen=True, kw_only=True):
    kind: Kind
    target: Target
    count: PositiveCount = 1
    """The seed draws this many running nodes that no other fault affects."""
    members: tuple[str, ...] = ()
    """Member IDs, instead of a draw."""
    at_seconds: Seconds
    duration_seconds: Seconds | None = None
    """None: until the end of the run."""

    def __post_init__(self) -> None:
        if self.target not in (targets := TARGETS_BY_KIND[self.kind]):
            raise ValueError(f"`target` is {self.target}, expected one of {', '.join(targets)} for {self.kind}")
        if self.kind in SEQUENCE_KINDS and max(self.count, len(self.members)) > 1:
            raise ValueError(f"`count` and `members` must select one node for {self.kind}")
        if self.duration_seconds is None and self.kind in STATE_LOSS_KINDS:
            raise ValueError(f"`duration_seconds` is required for {self.kind}")

    @property
    def can_destroy_data(self) -> bool:
        is_corruption = self.kind is Kind.CORRUPTED_BLOB and self.target is Target.STORAGE
        return self.kind in STATE_LOSS_KINDS or is_corruption

    def check_members(self, index: int, member_ids: Iterable[str]) -> None:
        """`index` is that of this fault in the scenario, and `member_ids` are those with the target's role."""
        if unknown_ids := sorted(set(self.members).difference(member_ids)):
            raise InputError(f"`faults[{index}].members` names {unknown_ids}, expected IDs of {self.target.role}s")


class RandomFaults(Section, frozen=True, kw_only=True):
    """Faults that the seed draws. Disks are damaged at a minority of the replicas and two storage nodes at most."""

    mean_gap_seconds: Annotated[float, msgspec.Meta(ge=0.1, le=1e7)] = 5
    max_duration_seconds: Annotated[float, msgspec.Meta(ge=1, le=1e7)] = 10
    kinds: Annotated[tuple[Kind, ...], msgspec.Meta(min_length=1)] = tuple(Kind)
    targets: Annotated[tuple[Target, ...], msgspec.Meta(min_length=1)] = tuple(Target)
    has_majority_loss: bool = True
