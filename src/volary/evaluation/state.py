"""The evaluation's value in the ledger, and what the store publishes from it. Every field has a bounded size."""

from collections.abc import Mapping

import msgspec
from msgspec.structs import asdict, replace

from volary.protocol.encoding import decode_object
from volary.protocol.evaluation import Alarm, AlarmKind, EvaluationReceipt, EvaluationStatus, VersionQuality

_RECEIPT_ROLLBACK_COUNT = 32


class EvaluationState(msgspec.Struct, frozen=True, kw_only=True):
    reset_version: int = 0
    version: int = 0
    """Reports on this version and on earlier ones are no longer used."""
    suspect_counts: dict[AlarmKind, int] = {}
    versions: tuple[VersionQuality, ...] = ()
    """Each as it was first measured."""
    candidates: tuple[VersionQuality, ...] = ()
    """The best version comes last, after those that would replace it. Each as last measured. Retention keeps all."""
    unconfirmed_fall: float = 0.0
    """How far the best version can be below an earlier one, if the f most favourable reports were always false."""
    drift: float = 0.0
    """The moving average of the falls from the best version that were no regression."""
    alarms: tuple[Alarm, ...] = ()
    recent_times: tuple[tuple[int, float], ...] = ()
    minority_versions: tuple[int, ...] = ()
    """Recent versions in which more than f trainers found a trigger, but too few for an alarm."""

    def get_status(self) -> EvaluationStatus:
        best = self.candidates[-1] if self.candidates else None
        has_few_frauds = any(item.has_few_frauds for item in self.versions[-1:] + self.candidates[-1:])
        return EvaluationStatus(self.versions, best, self.alarms, self.recent_times, has_few_frauds)

    def create_receipt(self, rollbacks: Mapping[int, int] = {}, needs_pairs: bool = False) -> EvaluationReceipt:
        """`rollbacks` maps each rollback's own version to the version that it restores."""
        status = self.get_status()
        start_versions = {alarm.kind: alarm.version for alarm in status.active_alarms}
        backdoor_version = start_versions.get(AlarmKind.BACKDOOR)
        return EvaluationReceipt(
            best_version=status.best.version if status.best else None,
            alarms=tuple(start_versions),
            reset_version=max([self.reset_version, *rollbacks]),
            max_reference_version=None if backdoor_version is None else backdoor_version - 1,
            evaluated_version=self.version,
            needs_pairs=needs_pairs,
            rollbacks=tuple(sorted(rollbacks.items())[-_RECEIPT_ROLLBACK_COUNT:]),
        )


class _StoredState(EvaluationState, frozen=True, kw_only=True):
    has_few_frauds: bool = False


def decode_state(data: bytes) -> EvaluationState:
    """Up to release 0.7.0, figures could lie outside [0, 1] and shared one `has_few_frauds`. 0.6.0 has no times."""
    stored = decode_object(data, _StoredState)
    fields = asdict(stored)
    has_few_frauds = fields.pop("has_few_frauds")
    for name in ("versions", "candidates"):
        fields[name] = tuple(
            replace(item, auprc=min(max(item.auprc, 0.0), 1.0), has_few_frauds=item.has_few_frauds or has_few_frauds)
            for item in fields[name]
        )
    fields["recent_times"] = stored.recent_times or tuple((item.version, item.time) for item in stored.versions)
    return EvaluationState(**fields)
