"""Locates the version at which a lost history and the current one diverged.

A loss of committed versions needs a start or a lost quorum. A replica's first commit after either records a random
ID, and every signed head lists the recorded IDs. A commit whose ID a head does not list is not its ancestor.
A head lists only the newest IDs. Before those, the recorded times decide: no clock can make an ancestor look later.
"""

import secrets
import time
from collections.abc import Sequence

import msgspec

from volary.protocol.messages import Head, TracedHead, VersionHashes

MAX_BRANCH_POINT_COUNT = 64
_ID_SIZE = 4


class BranchPoint(msgspec.Struct, frozen=True, array_like=True):
    version: int
    id: bytes
    is_listed_by_all_replicas: bool
    """The chain left release 0.6.0 at this version, as after a restore of its backup, and no commit has seen it since.

    No other point has this flag: a backup cannot show that a replica of 0.6.0 signed heads after it was taken.
    """
    unix_time: float = 0.0
    """Never below that of an earlier point."""


def append_branch_point(points: Sequence[BranchPoint], version: int, has_old_replica: bool) -> list[BranchPoint]:
    follows_release_0_6_0 = not points and version > 1
    unix_time = max(time.time(), points[-1].unix_time if points else 0.0)
    point = BranchPoint(
        version, secrets.token_bytes(_ID_SIZE), follows_release_0_6_0 and not has_old_replica, unix_time
    )
    return [*points, point][-MAX_BRANCH_POINT_COUNT:]


def clear_listing_flags(points: Sequence[BranchPoint]) -> list[BranchPoint]:
    return [msgspec.structs.replace(point, is_listed_by_all_replicas=False) for point in points]


def create_traced_head(
    head: Head, points: Sequence[BranchPoint], roster_number: int, version_hashes: VersionHashes = ()
) -> TracedHead:
    branch_ids = b"".join(point.id for point in points)
    branch_time = points[0].unix_time if len(points) >= MAX_BRANCH_POINT_COUNT else None
    return TracedHead(
        head.epoch, head.version, head.hash, 0, "", branch_ids, roster_number, branch_time, version_hashes
    )


def find_divergent_version(points: Sequence[BranchPoint], head: TracedHead) -> int | None:
    """Return the first version of `points` that is no ancestor of `head`, as far as `head` shows."""
    if (branch_ids := head.branch_ids) is None:
        return min((point.version for point in points if point.is_listed_by_all_replicas), default=None)
    listed_ids = {branch_ids[offset : offset + _ID_SIZE] for offset in range(0, len(branch_ids), _ID_SIZE)}
    common_index = max((index for index, point in enumerate(points) if point.id in listed_ids), default=-1)
    if common_index < 0 and head.branch_time is not None:
        # The head may have dropped the ID of any point up to that time.
        return min((point.version for point in points if point.unix_time > head.branch_time), default=None)
    return min((point.version for point in points[common_index + 1 :]), default=None)
