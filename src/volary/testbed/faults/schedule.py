"""The faults that a seed draws for a scenario. No I/O."""

import random
from collections.abc import Iterator

from volary.testbed.scenario.faults import (
    MAJORITY_KINDS,
    TARGETS_BY_KIND,
    FaultSpec,
    Kind,
    Target,
    needs_unsharded_store,
)
from volary.testbed.scenario.spec import Scenario

WARM_UP_SECONDS = 10.0
COOL_DOWN_SECONDS = 20.0
"""No random fault starts within this time plus `max_duration_seconds` of the end."""

_REPLICA_WEIGHT = 2


def list_choices(scenario: Scenario) -> list[tuple[Kind, Target, int]]:
    """Return each (kind, target, count) that the scenario's random faults include, repeated by its weight."""
    if (settings := scenario.random_faults) is None:
        return []
    replica_count, storage_node_count = scenario.store.replica_count, scenario.store.storage_node_count
    node_counts = {Target.AGGREGATOR: scenario.store.aggregator_count, Target.STORAGE: storage_node_count}
    targets = {target for target in settings.targets if node_counts.get(target, 1)}
    choices = []
    for kind in settings.kinds:
        if kind is Kind.UNREACHABLE_PAYLOAD and not (settings.has_majority_loss and Target.REPLICA in settings.targets):
            continue
        for target in TARGETS_BY_KIND[kind]:
            if target in targets and not (scenario.store.uses_storage_nodes and needs_unsharded_store(kind, target)):
                choices += [(kind, target, 1)] * (_REPLICA_WEIGHT if target is Target.REPLICA else 1)
        if settings.has_majority_loss and kind in MAJORITY_KINDS and Target.REPLICA in settings.targets:
            choices.append((kind, Target.REPLICA, replica_count // 2 + 1))
            choices += [(kind, Target.REPLICA, replica_count)] if kind is Kind.KILL else []
        if settings.has_majority_loss and kind in MAJORITY_KINDS and Target.STORAGE in targets:
            choices.append((kind, Target.STORAGE, storage_node_count))
    return choices


def get_last_start_seconds(scenario: Scenario) -> float:
    max_duration = scenario.random_faults.max_duration_seconds if scenario.random_faults else 0
    return scenario.duration_seconds - COOL_DOWN_SECONDS - max_duration


def draw_faults(scenario: Scenario) -> Iterator[FaultSpec]:
    """Yield faults in order of time. Every choice appears once before any appears again."""
    choices, settings = list_choices(scenario), scenario.random_faults
    rng, seconds = random.Random(f"random faults {scenario.seed}"), WARM_UP_SECONDS
    while choices and settings is not None:
        for kind, target, count in rng.sample(choices, len(choices)):
            seconds += rng.expovariate(1 / settings.mean_gap_seconds)
            if seconds > get_last_start_seconds(scenario):
                return
            duration = rng.uniform(1, settings.max_duration_seconds)
            yield FaultSpec(kind=kind, target=target, count=count, at_seconds=seconds, duration_seconds=duration)
