"""Describes a replica's state, and names what the next version is waiting for."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from volary.protocol.messages import ReplicaHealth, Status
from volary.protocol.roster import Role

if TYPE_CHECKING:
    from volary.store.replica import Replica


def describe_status(replica: "Replica") -> Status:
    replicas = replica.list_replica_health()
    publication, roster = replica.publisher.publication, replica.membership.roster
    trainer_count = len(roster.select_members(Role.TRAINER))
    waiting_for, explanation = _find_outage(replica, replicas) or _describe_progress(replica, trainer_count)
    return Status(
        replica=replica.member_id,
        head=publication.head if publication else None,
        seconds_since_commit=replica.pacing.get_seconds_since_commit() if publication else None,
        pending_count=len(replica.ledger.view.pending),
        parameters=roster.parameters,
        trainer_count=trainer_count,
        replicas=tuple(sorted(replicas, key=lambda health: health.member_id)),
        pinned_versions=replica.ledger.view.pins,
        refused_proposals=dict(replica.committer.refused_proposals),
        waiting_for=waiting_for,
        explanation=explanation,
    )


def _find_outage(replica: "Replica", replicas: Sequence[ReplicaHealth]) -> tuple[str, str] | None:
    majority_size = replica.membership.majority_size
    reachable_count = sum(health.state != "unreachable" for health in replicas)
    full_replicas = [health.member_id for health in replicas if health.state == "disk_full"]
    if replica.ledger.view.control.is_halted:
        return "recovery", "a client proved that confirmed data was lost; an admin must run `volary store recover`"
    if reachable_count < majority_size:
        return "quorum", f"{reachable_count} of {len(replicas)} replicas are reachable, {majority_size} are needed"
    if not replica.publisher.is_caught_up:
        cause = replica.supervisor and replica.supervisor.wait_reason
        return "catch_up", f"{replica.member_id} is catching up" + (f": {cause}" if cause else "")
    if not replica.publisher.is_ready:
        return "quorum", f"the etcd member of {replica.member_id} has no contact with a majority"
    if replica.publisher.is_lagging and not replica.is_disk_full:
        return "catch_up", f"{replica.member_id} cannot index version {replica.ledger.view.head.version}"
    if reachable_count - len(full_replicas) < majority_size:
        return "disk_space", f"free disk space is below min_free_disk_bytes at {', '.join(full_replicas)}"
    return None


def _describe_progress(replica: "Replica", trainer_count: int) -> tuple[str, str]:
    view = replica.ledger.view
    version, buffer_size = view.head.version + 1, view.roster.parameters.buffer_size
    if view.is_sealed and (missing_count := len(replica.outcomes.missing_since)):
        return "payloads", f"version {version} waits for trainers to upload {missing_count} lost payloads again"
    if view.is_sealed or view.can_seal():
        return "step", f"version {version} is being computed"
    explanation = f"version {version} has {view.count_mergeable_updates()} of the {buffer_size} updates that it needs"
    if trainer_count < buffer_size:
        explanation += f"; the roster has only {trainer_count} trainers, so add trainers or lower buffer_size"
    elif replica.pacing.is_starving:
        explanation += "; any trainer that is running is asked for its partial work"
    return "updates", explanation
