"""One replica's status, corrected by what a quorum confirms and by what the other replicas report."""

import asyncio
from collections import Counter
from collections.abc import Sequence

from msgspec.structs import replace

from volary.aggregator.reports import authenticate_reports
from volary.client.store_client import StoreClient
from volary.protocol.errors import VolaryError
from volary.protocol.health import assess_health
from volary.protocol.messages import ReplicaHealth, Status
from volary.protocol.version_ranges import VersionRanges, merge_ranges

_CONFIRMATION_TIMEOUT_SECONDS = 5.0
_OTHER_STATUS_TIMEOUT_SECONDS = 2.0


async def fetch_mismatches(client: StoreClient) -> dict[str, VersionRanges]:
    """Return `Status.mismatched_versions` as a quorum confirms it."""
    reports = authenticate_reports(client.verifier, (await client.get_verification_reports()).reports)
    return {member_id: report.mismatched for member_id, report in reports.items() if report.mismatched}


async def confirm_status(client: StoreClient, status: Status) -> Status:
    """Operators take the next replica down once all are `ready`, so no single answer decides a replica's state."""
    answers = await client.list_statuses(_OTHER_STATUS_TIMEOUT_SECONDS) if len(client.replicas.urls) > 1 else []
    status = await confirm_evaluation(client, status)
    if status.is_evaluation_confirmed:
        answers = [answer for answer in answers if answer.is_current]
        try:
            mismatches = await asyncio.wait_for(fetch_mismatches(client), _CONFIRMATION_TIMEOUT_SECONDS)
        except (VolaryError, TimeoutError):
            mismatches = _combine_mismatches([status, *answers])
        status = replace(status, mismatched_versions=mismatches)
    else:
        statuses = [status, *(answer for answer in answers if answer.is_current)]
        if status.is_current:  # No quorum confirms that it is.
            status = next((answer for answer in answers if not answer.is_current), status)
        evaluation = next((item.evaluation for item in statuses if item.evaluation.active_alarms), status.evaluation)
        status = replace(status, evaluation=evaluation, mismatched_versions=_combine_mismatches([status, *statuses]))
    status = replace(status, replicas=_combine_replicas(status, answers) or status.replicas)
    return replace(status, health=assess_health(status))


def _combine_mismatches(statuses: Sequence[Status]) -> dict[str, VersionRanges]:
    """One replica can delay the certificate. Without it, any replica's alarm is shown, so that none can hide one."""
    ranges: dict[str, VersionRanges] = {}
    for status in statuses:
        for member_id, versions in status.mismatched_versions.items():
            ranges[member_id] = merge_ranges((*ranges.get(member_id, ()), *versions))
    return ranges


def _combine_replicas(status: Status, answers: Sequence[Status]) -> tuple[ReplicaHealth, ...]:
    """Each replica gets the state that most answers report. In a tie, `ready` loses."""
    views = [{item.member_id: item for item in answer.replicas} for answer in answers]
    listed_counts = Counter(member_id for view in views for member_id in view)
    replicas = []
    for member_id in dict.fromkeys([*(item.member_id for item in status.replicas), *listed_counts]):
        if reports := [view[member_id] for view in views if member_id in view]:
            counts = Counter(report.state for report in reports)
            if 2 * len(reports) >= len(views):
                replicas.append(max(reports, key=lambda report: (counts[report.state], report.state != "ready")))
    return tuple(replicas)


async def confirm_evaluation(client: StoreClient, status: Status) -> Status:
    """A status is needed most during an outage, so without a quorum it is returned as the replica has sent it."""
    status = replace(status, is_evaluation_confirmed=False)
    if not status.is_current:
        return status
    try:
        state = await asyncio.wait_for(client.get_state(), _CONFIRMATION_TIMEOUT_SECONDS)
    except (VolaryError, TimeoutError):
        return status
    status = replace(status, evaluation=state.evaluation, pinned_versions=state.pins, is_evaluation_confirmed=True)
    return replace(status, health=assess_health(status))
