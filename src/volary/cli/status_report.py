"""The output of `volary status`."""

import typer
from msgspec.structs import asdict

from volary.cli.common import (
    print_table,
)
from volary.cli.evaluation import describe_quality
from volary.protocol.health import assess_health, describe_inactive_trainers, format_duration
from volary.protocol.messages import Status
from volary.protocol.monitoring import ProblemCode, TrainerList, TrainerSummary
from volary.protocol.rejections import describe_rejection
from volary.protocol.version_ranges import format_ranges


def print_status(status: Status) -> None:
    health = status.health or assess_health(status)
    typer.echo(f"{health.severity.upper():<14} {health.summary}")
    for problem in health.problems:
        typer.echo(f"  - {problem.title}: {problem.detail}")
    lines = {"Answered by": status.replica}
    if not status.is_current:
        age = "of unknown age" if status.age_seconds is None else f"{format_duration(status.age_seconds)} old"
        lines["STALE"] = f"the figures below are {age}"
    if (head := status.head) is not None:
        age = "" if status.seconds_since_commit is None else f", {status.seconds_since_commit:.0f} s old"
        lines["Head"] = f"version {head.version}, hash {head.hash[:16]}, epoch {head.epoch}{age}"
    if (parameters := status.parameters) is not None:
        fill = status.pending_count if status.mergeable_count is None else status.mergeable_count
        lines["Buffer"] = f"{fill} of K = {parameters.buffer_size} updates"
        lines["Roster"] = (
            f"{status.trainer_count} trainers, f = {parameters.max_byzantine_count}, "
            f"S = {parameters.max_staleness}, rule {parameters.rule}"
        )
    lines["Enrolments"] = "; ".join(
        f"{item.started_count} of {item.trainer_count} trainers that were added together have started, and their "
        f"updates are rejected until {item.missing_count} more do (`--trainers` lists them)"
        for item in status.waiting_enrolments
    )
    lines["Waiting for"] = f"{status.waiting_for}: {status.explanation}"
    if (rates := status.rates) is not None:
        lines["Last minute"] = (
            f"{rates.commits_per_minute:.1f} commits/min, {rates.merged_updates_per_second:.1f} merged updates/s"
        )
    if status.activity is not None and all(problem.code != ProblemCode.TOO_FEW_TRAINERS for problem in health.problems):
        lines["Trainers"] = f"{status.activity.active_count} active; {describe_inactive_trainers(status)}".strip("; ")
    lines |= describe_quality(status)
    lines["Pinned"] = ", ".join(map(str, status.pinned_versions))
    lines["Withdrawn pins"] = ", ".join(map(str, status.withdrawn_pins))
    lines["Not verified"] = format_ranges(status.unverified_versions) if status.unverified_versions else ""
    for label, text in lines.items():
        if text:
            typer.echo(f"{label:<14} {text}")
    typer.echo()
    rows: list[list[object]] = [
        [
            replica.member_id,
            replica.url,
            replica.state + (" (leader)" if replica.is_metadata_leader else ""),
            replica.head_version,
            _format_gigabytes(replica.free_disk_bytes),
        ]
        for replica in status.replicas
    ]
    print_table(["Replica", "URL", "State", "Head", "Free disk"], rows)
    for replica in status.replicas:
        if replica.etcd_error is not None:
            typer.echo(f"\n{replica.member_id}: {replica.etcd_error}")
    if status.storage is not None:
        typer.echo()
        rows = [
            [node.member_id, node.url, node.state, node.update_count, _format_gigabytes(node.free_disk_bytes)]
            for node in status.storage.nodes
        ]
        print_table(["Storage node", "URL", "State", "Updates", "Free disk"], rows)


def _format_gigabytes(size: int | None) -> str | None:
    return None if size is None else f"{size / 1e9:.1f} GB"


def convert_trainers(trainer_list: TrainerList | None) -> dict[str, object]:
    """Return the trainers as JSON objects, which scripts read more easily than the store's arrays."""
    if trainer_list is None:
        return {}
    return {
        "trainers": [
            asdict(trainer) | {"last_outcome": trainer.last_outcome and asdict(trainer.last_outcome)}
            for trainer in trainer_list.trainers
        ]
    }


def print_trainers(trainer_list: TrainerList) -> None:
    def describe_last_contact(age: int | None) -> str:
        return "none since the replicas started" if age is None else f"{format_duration(age)} ago"

    def describe_last_outcome(trainer: TrainerSummary) -> str:
        if (outcome := trainer.last_outcome) is None:
            return f"none since version {trainer_list.first_version}"
        location = f"version {outcome.version}, {format_duration(trainer_list.time - outcome.time)} ago"
        if outcome.reason is None:
            return f"merged into {location}, with weight {outcome.weight:.2g}"
        return f"rejected in {location}: {describe_rejection(outcome.reason)}"

    def describe_state(trainer: TrainerSummary) -> str:
        remarks = ["update pending" if trainer.has_pending_update else None, trainer.data_problem]
        return ", ".join(filter(None, [trainer.state, *remarks]))

    def describe_counts(counts: dict[str, int]) -> str:
        return ", ".join(f"{count} {reason}" for reason, count in counts.items()) or "0"

    rows: list[list[object]] = [
        [
            trainer.member_id,
            describe_state(trainer),
            describe_last_contact(trainer.seconds_since_contact),
            describe_counts(trainer.discard_counts),
            describe_counts(trainer.rejection_counts),
            describe_last_outcome(trainer),
        ]
        for trainer in trainer_list.trainers
    ]
    typer.echo()
    print_table(["Trainer", "State", "Last contact", "Discarded", "Rejected", "Last outcome"], rows)
