"""Fixes the time and the nodes of every fault before the run, since no machine sees another's faults. No I/O."""

import math
import random
from collections.abc import Mapping, Sequence

import msgspec
from msgspec.structs import replace

from volary.protocol.errors import InputError
from volary.protocol.roster import Role
from volary.testbed.faults.schedule import draw_faults, get_last_start_seconds
from volary.testbed.scenario.faults import SEQUENCE_KINDS, STATE_LOSS_KINDS, FaultSpec, Target
from volary.testbed.scenario.spec import Scenario

RECOVERY_SECONDS = 15.0
"""A node counts as affected for this long after its fault's duration."""


class PlannedFault(msgspec.Struct, frozen=True):
    number: int
    spec: FaultSpec
    member_ids: list[str]
    """If `is_at_leader`, the candidates."""

    @property
    def is_at_leader(self) -> bool:
        return self.spec.target in (Target.LEADER, Target.ETCD) and not self.spec.members

    @property
    def end_seconds(self) -> float:
        duration = self.spec.duration_seconds
        return math.inf if duration is None else self.spec.at_seconds + duration + RECOVERY_SECONDS


def needs_ready_majority(spec: FaultSpec) -> bool:
    return spec.kind in STATE_LOSS_KINDS and spec.target.role is Role.REPLICA and not spec.members


def needs_all_slices(spec: FaultSpec) -> bool:
    return spec.can_destroy_data and spec.target is Target.STORAGE and not spec.members


def plan_faults(scenario: Scenario, member_ids: Mapping[Role, Sequence[str]]) -> list[PlannedFault]:
    """As on one machine, random faults and disk faults at servers are postponed until the store tolerates them."""
    for index, spec in enumerate(scenario.faults):
        if spec.kind in SEQUENCE_KINDS:
            raise InputError(f"`faults[{index}].kind` is {spec.kind}, which needs every replica on one machine")
        spec.check_members(index, member_ids[spec.target.role])
    queue = [(spec, False) for spec in scenario.faults]
    queue += [(spec, True) for spec in draw_faults(scenario) if spec.kind not in SEQUENCE_KINDS]
    rng = random.Random(scenario.seed)
    faults: list[PlannedFault] = []
    for spec, is_random in sorted(queue, key=lambda item: item[0].at_seconds):
        seconds = spec.at_seconds
        tolerated_count = scenario.store.get_tolerated_failure_count(spec.target.role)
        if tolerated_count is not None and (is_random or (spec.can_destroy_data and not spec.members)):
            seconds = _find_start_seconds(spec, faults, tolerated_count)
        if is_random and seconds > get_last_start_seconds(scenario):
            continue
        if seconds >= scenario.duration_seconds:
            raise InputError(f"{spec.kind} at {spec.at_seconds} s spares a majority only after `duration_seconds`")
        candidates = list(spec.members or member_ids[spec.target.role])
        fault = PlannedFault(len(faults) + 1, replace(spec, at_seconds=seconds), candidates)
        faults.append(fault if spec.members or fault.is_at_leader else _draw_members(fault, faults, rng))
    return faults


def _find_start_seconds(spec: FaultSpec, faults: Sequence[PlannedFault], tolerated_count: int) -> float:
    end_times = sorted(
        fault.end_seconds
        for fault in faults
        if fault.spec.target.role is spec.target.role and fault.spec.duration_seconds is not None
        for _ in range(1 if fault.is_at_leader else len(fault.member_ids))
    )
    max_affected_count = max(0, tolerated_count - spec.count)
    return max([spec.at_seconds, *end_times[::-1][max_affected_count:]])


def _draw_members(fault: PlannedFault, earlier_faults: Sequence[PlannedFault], rng: random.Random) -> PlannedFault:
    """Prefer unaffected nodes, then those whose faults end first."""
    free_seconds = dict.fromkeys(rng.sample(fault.member_ids, len(fault.member_ids)), fault.spec.at_seconds)
    for earlier in earlier_faults:
        for member_id in () if earlier.is_at_leader else free_seconds.keys() & earlier.member_ids:
            free_seconds[member_id] = max(free_seconds[member_id], earlier.end_seconds)
    return replace(fault, member_ids=sorted(free_seconds, key=free_seconds.__getitem__)[: fault.spec.count])
