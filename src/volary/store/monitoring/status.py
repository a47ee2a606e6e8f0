"""Describes a replica's state, and names what the next version is waiting for."""

import math
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from volary.identity.expiry import WARNING_PERIOD
from volary.protocol.attribution import AttributionScope
from volary.protocol.durability import VersionCopies, VersionRange, count_copies
from volary.protocol.health import assess_health
from volary.protocol.messages import ReplicaHealth, Status
from volary.protocol.monitoring import ExpiringCertificates, StorageStatus, TrainerList
from volary.protocol.roster import Role
from volary.protocol.version_ranges import subtract_ranges
from volary.store.chain.outcomes import Outcomes
from volary.store.chain.verifications import Verifications
from volary.store.commit.pacing import Pacing
from volary.store.commit.publisher import Publisher
from volary.store.ledger.membership import Membership
from volary.store.ledger.transactions import Ledger
from volary.store.monitoring.activity import ActivityTracker, compute_rates
from volary.store.monitoring.contacts import Contacts
from volary.store.retention.archive import Archive
from volary.store.supervisor import EtcdSupervisor

_ALL_BANKS = AttributionScope()


def _show_signing_error(health: ReplicaHealth) -> ReplicaHealth:
    """To its peers the replica stays `ready`: it holds its copies, and must compute a step to end the error."""
    return replace(health, state="cannot_sign") if health.state == "ready" and health.signing_error else health


@dataclass(frozen=True)
class StatusReporter:
    member_id: str
    authority_expiry_time: float
    membership: Membership
    ledger: Ledger
    contacts: Contacts
    activity: ActivityTracker
    outcomes: Outcomes
    archive: Archive
    verifications: Verifications
    pacing: Pacing
    publisher: Publisher
    supervisor: EtcdSupervisor | None
    list_replica_health: Callable[[], list[ReplicaHealth]]
    get_storage_status: Callable[[], StorageStatus | None]

    async def read_status(self, scope: AttributionScope) -> Status:
        """If the result `is_current`, its head is at least as new as any that was committed before the call."""
        await self.publisher.refresh_publication()
        return self.get_status(scope)

    def get_status(self, scope: AttributionScope = _ALL_BANKS) -> Status:
        status = replace(self._describe_store(), expiring_certificates=self._find_expiring_certificates(scope))
        if status.is_current:
            versions = self.publisher.commit_times.get_recent_versions()
            seconds_since_commit = self.pacing.get_seconds_since_commit()
            status = replace(
                status,
                rates=compute_rates(versions, seconds_since_commit),
                activity=self.activity.get_activity(scope, status),
                overdue_versions=self.verifications.find_overdue_versions(versions, seconds_since_commit),
            )
        return replace(status, health=assess_health(status))

    def list_trainers(self, scope: AttributionScope, status: Status) -> TrainerList:
        return self.activity.list_trainers(scope, status)

    def _find_expiring_certificates(self, scope: AttributionScope) -> ExpiringCertificates | None:
        members, max_time = self.membership.roster.members, time.time() + WARNING_PERIOD.total_seconds()
        times = self.contacts.get_expiry_times()
        member_ids = sorted((key for key in times if key in members and times[key] < max_time), key=times.__getitem__)
        visible_ids = tuple(key for key in member_ids if key in self.membership.replicas or scope.includes_trainer(key))
        return ExpiringCertificates(len(member_ids), times[member_ids[0]], visible_ids) if member_ids else None

    def _describe_store(self) -> Status:
        age_seconds = time.monotonic() - self.ledger.refresh_time
        replicas = self.list_replica_health()
        publication, roster = self.publisher.publication, self.membership.roster
        head = publication.head if publication else None
        trainer_count = len(roster.select_members(Role.TRAINER))
        waiting_for, explanation = self._find_outage(replicas) or self._describe_progress(trainer_count)
        under_replicated_versions, unrecoverable_versions = self._count_copies(replicas)
        return Status(
            replica=self.member_id,
            head=self.ledger.view.get_head() if self.publisher.is_lagging else head,
            seconds_since_commit=self.pacing.get_seconds_since_commit() if publication else None,
            pending_count=len(self.ledger.view.pending),
            mergeable_count=self.ledger.view.count_mergeable_updates() if waiting_for == "updates" else None,
            parameters=self.ledger.view.parameters if self.ledger.view.is_initialized else roster.parameters,
            trainer_count=trainer_count,
            waiting_enrolments=self.ledger.view.participation.waiting if self.ledger.view.is_initialized else (),
            replicas=tuple(sorted(map(_show_signing_error, replicas), key=lambda health: health.member_id)),
            pinned_versions=self.ledger.view.pins,
            lost_roster_hashes=self.ledger.view.list_unmerged_rosters(),
            withdrawn_pins=tuple(filter(self.ledger.view.is_version_lost, self.ledger.view.saved_pins)),
            unpin_counts=self.ledger.view.unpin_counts,
            refused_proposals={},
            waiting_for=waiting_for,
            explanation=explanation,
            age_seconds=age_seconds if math.isfinite(age_seconds) else None,
            evaluation=self.ledger.view.evaluation.get_status(),
            under_replicated_versions=under_replicated_versions,
            unrecoverable_versions=unrecoverable_versions,
            mismatched_versions=self.verifications.get_alarms(),
            authority_expiry_time=self.authority_expiry_time,
            storage=self.get_storage_status(),
            accepts_unsigned_updates=not roster.requires_certificates,
            unverified_versions=self.verifications.get_unverified_versions(),
        )

    def _count_copies(
        self, replicas: Sequence[ReplicaHealth]
    ) -> tuple[tuple[VersionCopies, ...], tuple[VersionRange, ...]]:
        """Return the under-replicated and the unrecoverable versions."""
        if not self.publisher.is_caught_up:
            return (), ()
        plan = self.archive.get_plan()
        retained_ranges = subtract_ranges(plan.list_version_ranges(), plan.lost_versions)
        all_copies = count_copies(
            [health.inventory.missing_versions if health.inventory else retained_ranges for health in replicas]
        )
        if not all(health.inventory for health in replicas):
            return tuple(all_copies), ()
        unrecoverable_ranges = tuple((copies.first, copies.last) for copies in all_copies if copies.copy_count == 0)
        return tuple(copies for copies in all_copies if copies.copy_count > 0), unrecoverable_ranges

    def _find_outage(self, replicas: Sequence[ReplicaHealth]) -> tuple[str, str] | None:
        majority_size = self.membership.majority_size
        reachable_count = sum(health.state != "unreachable" for health in replicas)
        full_replicas = [health.member_id for health in replicas if health.state == "disk_full"]
        wait_reason = f": {reason}" if (reason := self.supervisor and self.supervisor.wait_reason) else ""
        if self.ledger.view.control.is_halted:
            return "recovery", "confirmed data was lost; an admin must run `volary store restore`"
        if reachable_count < majority_size:
            cause = f"{reachable_count} of {len(replicas)} replicas are reachable, {majority_size} are needed"
            return "quorum", cause + wait_reason
        if not self.publisher.is_caught_up:
            return "catch_up", f"{self.member_id} is catching up{wait_reason}"
        if not self.publisher.is_ready:
            return "quorum", f"the etcd member of {self.member_id} has no contact with a majority{wait_reason}"
        if self.publisher.is_lagging and self.member_id not in full_replicas:
            return "catch_up", f"{self.member_id} cannot index version {self.ledger.view.head.version}"
        if reachable_count - len(full_replicas) < majority_size:
            cause = "free disk space is below min_free_disk_bytes, or too small for the snapshot of a rollback"
            return "disk_space", f"{cause}, at {', '.join(full_replicas)}"
        return None

    def _describe_progress(self, trainer_count: int) -> tuple[str, str]:
        view = self.ledger.view
        version, buffer_size = view.head.version + 1, view.parameters.buffer_size
        if view.is_sealed and (missing_count := len(self.outcomes.missing_since)):
            return "payloads", f"version {version} waits for trainers to upload {missing_count} lost payloads again"
        if view.is_sealed or view.can_seal():
            return "step", f"version {version} is being computed"
        explanation = (
            f"version {version} has {view.count_mergeable_updates()} of the {buffer_size} updates that it needs"
        )
        if view.unreachable_ids:
            explanation += f"; {len(view.unreachable_ids)} more wait for an unreachable replica that holds them"
        if trainer_count < buffer_size:
            explanation += f"; the roster has only {trainer_count} trainers, so add trainers or lower buffer_size"
        elif (policy := self.membership.roster.privacy) and (pause := policy.describe_pause(time.time())):
            explanation += f"; {pause}"
        elif self.pacing.is_starving:
            explanation += "; any trainer that is running is asked for its partial work"
        return "updates", explanation
