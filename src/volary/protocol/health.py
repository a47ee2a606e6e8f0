"""Derives the overall health from a status. `volary status`, the dashboard and the metrics all show this result."""

import itertools
import statistics
import time
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime

from volary.protocol.evaluation import MAX_CANDIDATE_FALL, AlarmKind
from volary.protocol.messages import Status
from volary.protocol.monitoring import Health, Problem, ProblemCode, Severity
from volary.protocol.placement import COPY_COUNT
from volary.protocol.rejections import DATA_PROBLEM_DESCRIPTIONS
from volary.protocol.verification import describe_alarm
from volary.protocol.version_ranges import format_ranges, merge_ranges

MAX_COMMIT_GAP_SECONDS = 60
"""The longest gap between commits that promise 5 allows."""
AUTHORITY_WARNING_SECONDS = 180 * 86400
"""Longer than for a member's certificate, since every bank must enrol again."""

_MIN_EVALUATION_GAP_SECONDS = 600.0
_EVALUATION_GAP_FACTOR = 4
"""Times the longest of the recent gaps, since trainers with a large holdout evaluate less often."""
_EVALUATION_GAP_COUNT = 8
_UNCOMPARED_VERSION_COUNT = 2
_DRIFTED_VERSION_COUNT = 8
_MAX_NAME_COUNT = 24
_OUTAGE_TITLES = {
    "recovery": "the store is halted",
    "quorum": "{replica} has no quorum",
    "catch_up": "{replica} has not caught up",
    "disk_space": "too few replicas have free disk space",
}
_REPLICA_STATES = {
    "unreachable": "is unreachable",
    "starting": "is starting",
    "repairing": "is fetching data that it lacks",
    "no_quorum": "has no quorum",
    "disk_full": "has a full disk",
    "disk_failing": "stores no slices, since its writes fail or hang",
    "read_errors": "cannot read some of its slices",
    "lagging": "cannot index the newest version",
    "cannot_sign": "cannot sign new versions",
    "gateway_stalled": "serves no member, since its gateway process does not answer",
}
_QUALITY_ALARM_CAUSES = {
    AlarmKind.REGRESSION: "AUPRC on the banks' holdouts has fallen",
    AlarmKind.BACKDOOR: "a few feature values hide fraud that an earlier version detected",
}


def assess_health(status: Status) -> Health:
    """Invariant: a status is healthy only if it is current, and the state of every trainer and replica is known."""
    problems = [*_find_outage(status), *_find_alarms(status), *_find_replica_problems(status)]
    if status.is_current:
        problems += [
            *_find_progress_problems(status),
            *_find_trainer_problems(status),
            *_find_missing_copies(status),
            *_find_archive_backlogs(status),
            *_find_storage_problems(status),
            *_find_overdue_versions(status),
            *_find_evaluation_gap(status),
            *_find_missing_comparisons(status),
            *_find_drift(status),
        ]
    problems += _find_expiring_certificates(status)
    if problems:
        problems.sort(key=lambda problem: -problem.severity.level)
        return Health(problems[0].severity, "; ".join(problem.title for problem in problems), tuple(problems))
    assert status.activity is not None
    summary = f"{len(status.replicas)} of {len(status.replicas)} replicas ready"
    summary += f"; {status.activity.active_count:,} of {status.trainer_count:,} trainers active"
    return Health(Severity.HEALTHY, summary, ())


def describe_inactive_trainers(status: Status) -> str:
    if (activity := status.activity) is None:
        return ""
    groups = {"silent": activity.silent_trainers, "connected but sending no update": activity.idle_trainers}
    parts = [f"{label}: {_format_names(names, len(names))}" for label, names in groups.items() if names]
    if hidden_count := status.trainer_count - activity.active_count - sum(map(len, groups.values())):
        parts.append(f"{hidden_count:,} inactive at other banks, whose names an admin can see")
    return "; ".join(parts)


def format_duration(seconds: float) -> str:
    for unit, unit_seconds in (("d", 86400), ("h", 3600), ("min", 60)):
        if seconds >= 2 * unit_seconds:
            return f"{seconds // unit_seconds:.0f} {unit}"
    return f"{max(0, int(seconds))} s"


def _format_names(names: Sequence[str], total_count: int) -> str:
    if not names:
        return "members whose names an admin can see"
    shown = names[:_MAX_NAME_COUNT]
    return ", ".join(shown) + (f" and {total_count - len(shown):,} more" if total_count > len(shown) else "")


def _find_outage(status: Status) -> Iterator[Problem]:
    if title := _OUTAGE_TITLES.get(status.waiting_for):
        caveat = "" if status.is_current else "; it cannot tell whether other replicas commit"
        title = title.format(replica=status.replica)
        yield Problem(ProblemCode.OUTAGE, Severity.CRITICAL, title, status.explanation + caveat)


def _find_alarms(status: Status) -> Iterator[Problem]:
    if status.accepts_unsigned_updates:
        title, detail = "one replica can forge updates", "end the upgrade with `volary consortium require-certificates`"
        yield Problem(ProblemCode.CERTIFICATES_NOT_REQUIRED, Severity.WARNING, title, detail)
    if status.lost_roster_hashes:
        detail = "the store refuses those certificates; an admin must run `volary store restore merge`"
        yield Problem(ProblemCode.LOST_REVOCATIONS, Severity.WARNING, "a restore has lost revocations", detail)
    for member_id, versions in status.mismatched_versions.items():
        detail = "either that member or the store is wrong; run `volary audit` as another aggregator or replica"
        yield Problem(ProblemCode.MISMATCH, Severity.CRITICAL, describe_alarm(member_id, versions), detail)
    best = status.evaluation.best
    remedy = f"; `volary rollback --best` restores version {best.version}" if best else ""
    for alarm in status.evaluation.active_alarms:
        title = f"quality alarm: {alarm.kind} since version {alarm.version}"
        yield Problem(ProblemCode.QUALITY, Severity.CRITICAL, title, _QUALITY_ALARM_CAUSES[alarm.kind] + remedy)


def _find_evaluation_gap(status: Status) -> Iterator[Problem]:
    """The gap must be long in versions too, so that neither a stall nor a wrong clock is taken for it."""
    recent = status.evaluation.recent_times[-_EVALUATION_GAP_COUNT - 1 :]
    if not recent or status.head is None:
        return
    pairs, (last_version, last_time) = list(itertools.pairwise(recent)), recent[-1]
    max_count = _EVALUATION_GAP_FACTOR * max((new - old for (old, _), (new, _) in pairs), default=1)
    max_seconds = _EVALUATION_GAP_FACTOR * max((new - old for (_, old), (_, new) in pairs), default=0.0)
    age = time.time() - last_time
    if status.head.version - last_version > max_count and age > max(_MIN_EVALUATION_GAP_SECONDS, max_seconds):
        title = f"no version evaluated for {format_duration(age)}"
        detail = f"too few trainers have reported since version {last_version}, so no alarm can start or end"
        yield Problem(ProblemCode.EVALUATION_STOPPED, Severity.WARNING, title, detail)


def _find_missing_comparisons(status: Status) -> Iterator[Problem]:
    best, recent = status.evaluation.best, status.evaluation.versions[-_UNCOMPARED_VERSION_COUNT:]
    if best and recent and all(item.version > best.version and item.change is None for item in recent):
        title = "new versions are not compared with the best one"
        detail = f"too few trainers hold version {best.version}; until they have downloaded it, no fall raises an alarm"
        yield Problem(ProblemCode.NOT_COMPARED, Severity.WARNING, title, detail)


def _find_drift(status: Status) -> Iterator[Problem]:
    """A slow fall raises no alarm until it is large, but it keeps `volary follow` at an old version."""
    best, recent = status.evaluation.best, status.evaluation.versions[-_DRIFTED_VERSION_COUNT:]
    if best is None or status.evaluation.active_alarms:
        return
    falls = [-item.change for item in recent if item.baseline_version == best.version and item.change is not None]
    if len(falls) == _DRIFTED_VERSION_COUNT and min(falls) >= MAX_CANDIDATE_FALL:
        title = f"recent versions are {100 * statistics.fmean(falls):.1f} points of AUPRC below version {best.version}"
        detail = "`volary follow` skips them; if they overfit, declare the trainers' record counts"
        yield Problem(ProblemCode.BELOW_BEST, Severity.WARNING, title, detail)


def _find_replica_problems(status: Status) -> Iterator[Problem]:
    states, count = [replica.state for replica in status.replicas], len(status.replicas)
    counts = f"{states.count('ready')} of {count} replicas ready"
    if repairing_count := states.count("repairing"):
        counts += f", and {repairing_count} more serving during a repair"
    for replica in status.replicas:
        if replica.state != "ready" and (status.is_current or replica.member_id != status.replica):
            title = f"{replica.member_id} {_REPLICA_STATES.get(replica.state, f'is {replica.state}')}"
            detail = replica.etcd_error or replica.signing_error or f"{counts}; commits need {count // 2 + 1}"
            yield Problem(ProblemCode.REPLICA_NOT_READY, Severity.WARNING, title, detail)


def _find_archive_backlogs(status: Status) -> Iterator[Problem]:
    for replica in status.replicas:
        if count := replica.inventory and replica.inventory.unarchived_count:
            title = f"{replica.member_id} has not archived {count:,} old versions"
            detail = "check the archive directories, and after an upgrade run `volary consortium require-certificates`"
            yield Problem(ProblemCode.ARCHIVE_BACKLOG, Severity.WARNING, title, detail)


def _find_storage_problems(status: Status) -> Iterator[Problem]:
    if (storage := status.storage) is None:
        return
    ready_count = sum(node.state == "ready" for node in storage.nodes)
    detail = f"{ready_count} of {len(storage.nodes)} storage nodes ready"
    if not storage.is_active:
        title = "the replicas do the work of the storage nodes"
        yield Problem(ProblemCode.STORAGE_NODE_NOT_READY, Severity.WARNING, title, f"{detail}; {COPY_COUNT} are needed")
    for node in storage.nodes:
        if node.state != "ready":
            title = f"{node.member_id} {_REPLICA_STATES.get(node.state, f'is {node.state}')}"
            yield Problem(ProblemCode.STORAGE_NODE_NOT_READY, Severity.WARNING, title, detail)
    if count := storage.under_replicated_count:
        title = f"the slices of {count:,} updates have fewer than {COPY_COUNT} copies"
        yield Problem(ProblemCode.UNDER_REPLICATED, Severity.WARNING, title, "wait before you remove a storage node")


def _find_progress_problems(status: Status) -> Iterator[Problem]:
    if (age := status.seconds_since_commit or 0.0) > MAX_COMMIT_GAP_SECONDS:
        title = f"no update merged for {format_duration(age)}"
        yield Problem(ProblemCode.STALLED, Severity.CRITICAL, title, status.explanation)
    if status.activity is None or status.parameters is None or status.seconds_since_commit is None:
        detail = f"{status.replica} waits for the trainers to reconnect, or for the other replicas' contacts"
        yield Problem(ProblemCode.UNKNOWN, Severity.WARNING, "trainer activity is unknown", detail)
        return
    active_count, buffer_size = status.activity.active_count, status.parameters.buffer_size
    if active_count < max(buffer_size, status.trainer_count / 2):
        severity = Severity.CRITICAL if active_count < buffer_size else Severity.WARNING
        title = f"{active_count:,} of {status.trainer_count:,} trainers active, {buffer_size:,} needed"
        yield Problem(
            ProblemCode.TOO_FEW_TRAINERS, severity, title, describe_inactive_trainers(status) or status.explanation
        )
    elif count := status.activity.inactive_bank_count:
        title = f"{count:,} {'bank has' if count == 1 else 'banks have'} no active trainer"
        detail = f"the model does not learn from {_format_names(status.activity.inactive_banks, count)}"
        yield Problem(ProblemCode.INACTIVE_BANK, Severity.WARNING, title, detail)


def _find_trainer_problems(status: Status) -> Iterator[Problem]:
    if (activity := status.activity) is None:
        return
    if count := activity.failing_count:
        title = f"the work of {_format_trainer_count(count)} is not merged"
        names = [f"{name} ({', '.join(reasons)})" for name, reasons in activity.failing_trainers.items()]
        detail = f"all recent work was discarded or rejected at {_format_names(names, count)}"
        yield Problem(ProblemCode.WORK_NOT_MERGED, Severity.WARNING, title, detail)
    if count := activity.data_problem_count:
        names = [
            f"{name} ({DATA_PROBLEM_DESCRIPTIONS.get(code, code)})" for name, code in activity.data_problems.items()
        ]
        detail = f"the cause is in the log of {_format_names(names, count)}"
        title = f"data problem at {_format_trainer_count(count)}"
        yield Problem(ProblemCode.DATA_PROBLEM, Severity.WARNING, title, detail)


def _format_trainer_count(count: int) -> str:
    return f"{count:,} {'trainer' if count == 1 else 'trainers'}"


def _find_missing_copies(status: Status) -> Iterator[Problem]:
    if status.unrecoverable_versions:
        detail = f"no replica holds {format_ranges(status.unrecoverable_versions)}"
        yield Problem(ProblemCode.UNRECOVERABLE, Severity.CRITICAL, "versions are unrecoverable", detail)
    if all_copies := status.under_replicated_versions:
        min_count, replica_count = min(copies.copy_count for copies in all_copies), len(status.replicas)
        severity = Severity.WARNING if 2 * min_count > replica_count else Severity.CRITICAL
        versions = format_ranges(merge_ranges((copies.first, copies.last) for copies in all_copies))
        detail = f"as few as {min_count} of {replica_count} replicas are known to hold {versions}"
        yield Problem(ProblemCode.UNDER_REPLICATED, severity, "versions are under-replicated", detail)


def _find_overdue_versions(status: Status) -> Iterator[Problem]:
    if status.overdue_versions:
        detail = f"nobody has recomputed {format_ranges(status.overdue_versions)}; check `volary aggregate`"
        yield Problem(
            ProblemCode.VERIFICATION_BEHIND, Severity.WARNING, "verification is behind or has stopped", detail
        )


def _find_expiring_certificates(status: Status) -> Iterator[Problem]:
    if (expiring := status.expiring_certificates) is not None:
        title = f"certificate expiry on {datetime.fromtimestamp(expiring.first_expiry_time, UTC):%Y-%m-%d}"
        detail = f"run `volary consortium extend` for {_format_names(expiring.member_ids, expiring.count)}"
        yield Problem(ProblemCode.CERTIFICATE_EXPIRY, Severity.WARNING, title, detail)
    if (expiry_time := status.authority_expiry_time) and expiry_time - time.time() < AUTHORITY_WARNING_SECONDS:
        title = f"authority certificate expiry on {datetime.fromtimestamp(expiry_time, UTC):%Y-%m-%d}"
        detail = "no member can connect after that day; create a new consortium from `volary export` before it"
        yield Problem(ProblemCode.AUTHORITY_EXPIRY, Severity.WARNING, title, detail)
