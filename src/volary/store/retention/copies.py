"""Decides whether enough replicas keep a version for a pin or a rollback, whatever their retention settings."""

import contextlib
import dataclasses
import math
from collections.abc import Sequence

import msgspec

from volary.client.responses import decode_json
from volary.concurrency import map_concurrently
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.store.peers.calls import Peers
from volary.store.peers.limits import MESSAGE_LIMITS
from volary.store.retention.plan import RetentionPlan


class CopyStatus(msgspec.Struct, frozen=True):
    """The state of one version at one replica."""

    is_intact: bool
    """The replica can rebuild the version from its own disk, and its settings keep the files."""
    is_retained: bool
    is_behind: bool
    """The replica retains the version and has no later snapshot, so retention cannot have deleted its copy."""
    last_pinning_head: int | None
    """As in `RetentionPlan.get_last_pinning_head`."""


def create_copy_status(plan: RetentionPlan, version: int, can_rebuild: bool, has_later_snapshot: bool) -> CopyStatus:
    # `min_version` never causes a deletion.
    is_intact = can_rebuild and dataclasses.replace(plan, min_version=0).is_retained(version)
    is_behind = plan.is_retained(version) and not has_later_snapshot
    return CopyStatus(is_intact, plan.is_retained(version), is_behind, plan.get_last_pinning_head(version))


async def fetch_copy_statuses(peers: Peers, version: int, manifest_hash: str) -> list[CopyStatus]:
    """Return the status at each peer that answers."""

    async def fetch_status(peer: str) -> CopyStatus | None:
        with contextlib.suppress(UnavailableError, IntegrityError):
            if body := await peers.fetch_resource(
                peer, f"/v1/peer/retention/{manifest_hash}/{version}", MESSAGE_LIMITS
            ):
                return decode_json(body, CopyStatus)
        return None

    return list(filter(None, await map_concurrently(fetch_status, peers.list_reachable_peers())))


def select_last_pinning_head(statuses: Sequence[CopyStatus], replica_count: int) -> int | None:
    """Return the highest head at which `check_copy_count`, which has passed, still holds. None: at every head."""
    intact_statuses = [status for status in statuses if status.is_intact]
    has_majority = len(intact_statuses) > replica_count // 2
    heads = [status.last_pinning_head for status in (intact_statuses if has_majority else statuses)]
    heads.sort(key=lambda head: math.inf if head is None else head, reverse=True)
    return heads[replica_count // 2 if has_majority else -1]


def check_copy_count(version: int, statuses: Sequence[CopyStatus], replica_count: int) -> None:
    """Require a majority of intact copies, unless every replica without one is behind. That means a lost majority,
    whose recovery must not wait for a repair that can take minutes."""
    majority_size = replica_count // 2 + 1
    copy_count = sum(status.is_intact for status in statuses)
    if copy_count >= majority_size or sum(status.is_intact or status.is_behind for status in statuses) == replica_count:
        return
    expired_count = sum(not (status.is_intact or status.is_retained) for status in statuses)
    requirement = f"of {replica_count} replicas, and a pin or a rollback needs {majority_size} copies"
    if replica_count - expired_count < majority_size:
        raise RefusalError(Reason.NOT_RETAINED, f"version {version} has expired at {expired_count} {requirement}")
    raise UnavailableError(f"version {version} is confirmed by {copy_count} {requirement}")
