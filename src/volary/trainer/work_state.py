"""The age of a trainer's unsent work, and the rules that discard it. Every transition returns a new state.

Invariant: an update declares the version on which its oldest part began, and holds nothing from before a rollback or
a sequence conflict. `WorkAccumulator` holds the values. Its `has_work_in_residual` is the argument `is_mixed`: the
residual then holds unsubmitted work too, and the two can only be kept or dropped together.
"""

from dataclasses import dataclass, replace
from typing import NamedTuple, Self

from volary.codec.sparse import DEFAULT_DENSITY
from volary.protocol.messages import Outcome
from volary.protocol.monitoring import DiscardReason


class StoreStatus(NamedTuple):
    """What one trainer knows of the store."""

    head_version: int
    max_staleness: int
    is_work_requested: bool
    last_outcome: Outcome | None
    rollback_version: int = 0
    density: float = DEFAULT_DENSITY
    """Of an update that is submitted now."""
    is_outdated: bool = False
    """The store is unreachable, so the head may be any number of versions later."""
    upload_version_count: int = 0
    """The versions that are expected to commit during an upload."""
    conflict_count: int = 0
    """The updates of this process whose sequence number another process had used."""
    is_update_due: bool = False
    """The submit interval has passed since the last update."""

    @property
    def submit_staleness(self) -> int:
        """The staleness at which work must be submitted, so that it arrives within S."""
        upload_margin = self.upload_version_count + max(1, self.upload_version_count // 4)
        return max(1, self.max_staleness - max(2, self.max_staleness // 4, upload_margin))


class Discard(NamedTuple):
    reason: DiscardReason
    cause: str | None = None
    """For the warning. None: the program or the admin has asked for it."""
    is_for_late_upload: bool = False


@dataclass(frozen=True, slots=True)
class WorkState:
    version: int | None = None
    """The version that the parameters are on."""
    base_version: int = 0
    """The version on which the unsubmitted work began."""
    residual_version: int | None = None
    """The same for the oldest part of what earlier updates omitted. None: there is no such part."""
    rollback_version: int = 0
    conflict_count: int = 0
    """With `rollback_version`: the values of `StoreStatus` when the work began."""
    submit_head_version: int | None = None
    """The head at this process's last submit."""
    has_discarded_late_work: bool = False
    """Whether work was discarded for a late upload after that submit."""
    is_submit_deferred: bool = False

    def get_work_version(self, is_mixed: bool) -> int:
        """Return the version on which the oldest unsubmitted work began."""
        return self.oldest_version if is_mixed else self.base_version

    @property
    def oldest_version(self) -> int:
        """The base of an update that carries the work and the residual."""
        return self.base_version if self.residual_version is None else min(self.base_version, self.residual_version)

    def should_submit(self, status: StoreStatus, is_mixed: bool, downloaded_version: int) -> bool:
        if self.version is None:
            return False
        if status.is_update_due or status.is_work_requested or status.rollback_version > self.rollback_version:
            return True
        if status.head_version - self.get_work_version(is_mixed) >= status.submit_staleness:
            return True
        outcome_version = (status.last_outcome and status.last_outcome.version) or 0
        return self.is_submit_deferred and downloaded_version >= outcome_version

    def find_invalidation(self, status: StoreStatus) -> Discard | None:
        """Return why the work must not be sent, whatever its age."""
        if status.rollback_version > self.rollback_version:
            return Discard(DiscardReason.ROLLBACK)
        if status.conflict_count > self.conflict_count:
            cause = "another process with this certificate has submitted an update, which may hold the same work"
            return Discard(DiscardReason.SEQUENCE_CONFLICT, cause)
        return None

    def find_staleness(self, status: StoreStatus, is_mixed: bool) -> Discard | None:
        if status.head_version - (version := self.get_work_version(is_mixed)) <= status.max_staleness:
            return None
        cause = f"it began on version {version}, the head is {status.head_version}"
        return Discard(DiscardReason.STALE, f"{cause} and max_staleness is {status.max_staleness}")

    def find_late_upload(self, status: StoreStatus, is_mixed: bool) -> Discard | None:
        """Return a discard if the store would refuse the work at the end of its upload.

        Newer work would age during that upload, and be refused in turn. It happens only once between two uploads,
        since only an upload corrects the estimate, and not while the head stands still for lack of updates.
        If an upload takes over S versions, newer work would be late too, so nothing is discarded.
        """
        version, upload_count = self.get_work_version(is_mixed), status.upload_version_count
        is_late = upload_count <= status.max_staleness < status.head_version + upload_count - version
        if not is_late or status.is_work_requested or self.has_discarded_late_work:
            return None
        cause = f"it began on version {version}, an upload takes {upload_count} versions"
        return Discard(DiscardReason.STALE, f"{cause} and max_staleness is {status.max_staleness}", True)

    def can_carry(self, status: StoreStatus, version: int) -> bool:
        """Return whether an update may carry over work from earlier updates that began on `version`.

        That version becomes the update's base, so it leaves S/2 versions for the upload, or twice the last one's count.
        """
        end_version = (status.last_outcome and status.last_outcome.version) or status.head_version
        delay = 0 if self.submit_head_version is None else end_version - 1 - self.submit_head_version
        max_age = min(status.submit_staleness, status.max_staleness - max(status.max_staleness // 2, 2 * delay))
        return not status.is_outdated and version >= status.head_version - max(0, max_age)

    def is_residual_expired(self, status: StoreStatus) -> bool:
        return self.residual_version is not None and not self.can_carry(status, self.residual_version)

    def would_residual_age_work(self, status: StoreStatus) -> bool:
        """Return whether mixing the two would age the work by more than S/8 versions."""
        return self.oldest_version < self.base_version - status.max_staleness // 8

    def record_load(self, version: int, has_work: bool) -> Self:
        return replace(self, version=version, base_version=self.base_version if has_work else version)

    def record_submit_call(self, is_deferred: bool) -> Self:
        return replace(self, is_submit_deferred=is_deferred)

    def record_update(self, status: StoreStatus) -> Self:
        """What the update omits joins the residual."""
        version, head_version = self.oldest_version, status.head_version
        return replace(self, residual_version=version, submit_head_version=head_version, has_discarded_late_work=False)

    def record_restored_work(self, version: int) -> Self:
        """An update whose work began on `version` has returned to the residual."""
        residual_version = version if self.residual_version is None else min(self.residual_version, version)
        return replace(self, residual_version=residual_version, base_version=min(self.base_version, version))

    def record_residual_discard(self) -> Self:
        return replace(self, residual_version=None)

    def record_discard(self, discard: Discard, status: StoreStatus) -> Self:
        """The residual goes with the work. The next load waits for a version from after `status`'s rollback."""
        return replace(
            self,
            version=None if discard.reason is DiscardReason.REQUESTED else self.version,
            residual_version=None,
            rollback_version=max(self.rollback_version, status.rollback_version),
            conflict_count=status.conflict_count,
            has_discarded_late_work=self.has_discarded_late_work or discard.is_for_late_upload,
            is_submit_deferred=False,
        )
