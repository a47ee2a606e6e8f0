"""The effect of rollbacks on the evaluation's state.

Invariant: no version that a rollback undid is the best or has a figure, and every other version keeps its figure.
Applying a rollback again changes nothing, so every replica derives the same state from the ledger, and no write has to
follow the rollback.
"""

from collections.abc import Callable, Mapping

from msgspec.structs import replace

from volary.evaluation.state import EvaluationState
from volary.protocol.version_ranges import VersionRanges


def apply_rollbacks(state: EvaluationState, rollbacks: Mapping[int, int]) -> EvaluationState:
    """`rollbacks` maps each rollback's own version to the version that it restores."""
    for rollback_version, restored_version in sorted(rollbacks.items()):
        state = _end_cured_alarms(state, rollback_version, restored_version)
        state = _remove_versions(state, range(restored_version + 1, rollback_version))
    return state


def add_surviving_candidate(
    state: EvaluationState, restored_version: int, is_retained: Callable[[int], bool]
) -> EvaluationState:
    """Prepare a rollback that would undo every candidate, by making a surviving version the first one.

    That is the last one that was the best, or else the one with the highest figure.
    """
    survivors = [item for item in state.versions if item.version <= restored_version and is_retained(item.version)]
    if not survivors or any(item.version <= restored_version for item in state.candidates):
        return state
    baseline_versions = {item.baseline_version for item in state.versions}
    survivor = max(survivors, key=lambda item: (item.version if item.version in baseline_versions else 0, item.auprc))
    return replace(state, candidates=(survivor, *state.candidates))


def remove_lost_versions(state: EvaluationState, lost_versions: VersionRanges) -> EvaluationState:
    """A number that a recovery has withdrawn names no model, so it is treated like an undone version."""
    for first, last in lost_versions:
        state = _remove_versions(state, range(first, last + 1))
    return state


def _end_cured_alarms(state: EvaluationState, rollback_version: int, restored_version: int) -> EvaluationState:
    """A version up to the best one precedes the harm. After a rollback to a later one, the reports decide."""
    if restored_version > (state.candidates[-1].version if state.candidates else 0):
        return state
    cured = [alarm for alarm in state.get_status().active_alarms if alarm.version < rollback_version]
    cured_kinds = state.suspect_counts if state.version < rollback_version else [alarm.kind for alarm in cured]
    return replace(
        state,
        alarms=tuple(replace(item, end_version=rollback_version) if item in cured else item for item in state.alarms),
        suspect_counts=state.suspect_counts | dict.fromkeys(cured_kinds, 0),
    )


def _remove_versions(state: EvaluationState, undone_versions: range) -> EvaluationState:
    candidates = tuple(item for item in state.candidates if item.version not in undone_versions)
    versions = tuple(item for item in state.versions if item.version not in undone_versions) or candidates
    if state.version < undone_versions.stop:
        state = replace(state, version=undone_versions.stop - 1, drift=0.0)
    return replace(state, versions=versions, candidates=candidates)
