"""Locates the version at which a lost history and the current one diverged, without a clock.

A loss of committed versions needs a start or a lost quorum. A replica's first commit after either records a random
ID, and every signed head lists the recorded IDs. A commit whose ID a head does not list is not its ancestor.
"""

import secrets
from collections.abc import Sequence

import msgspec

MAX_BRANCH_POINT_COUNT = 64
_ID_SIZE = 4


class BranchPoint(msgspec.Struct, frozen=True, array_like=True):
    version: int
    id: bytes
    is_listed_by_all_replicas: bool
    """All replicas left release 0.6.0 at this version, as after a restore of its backup, and none has returned to it.

    No other point has this flag: a backup cannot show that a replica of 0.6.0 signed heads after it was taken.
    """


def append_branch_point(points: Sequence[BranchPoint], version: int, is_upgraded: bool) -> list[BranchPoint]:
    follows_release_0_6_0 = not points and version > 1
    point = BranchPoint(version, secrets.token_bytes(_ID_SIZE), is_upgraded and follows_release_0_6_0)
    return [*points, point][-MAX_BRANCH_POINT_COUNT:]


def clear_listing_flags(points: Sequence[BranchPoint]) -> list[BranchPoint]:
    return [msgspec.structs.replace(point, is_listed_by_all_replicas=False) for point in points]


def encode_branch_ids(points: Sequence[BranchPoint]) -> bytes:
    return b"".join(point.id for point in points)


def find_divergent_version(points: Sequence[BranchPoint], branch_ids: bytes | None) -> int | None:
    """Return the first version of `points` that is provably no ancestor of a head that lists `branch_ids`."""
    if branch_ids is None:
        return min((point.version for point in points if point.is_listed_by_all_replicas), default=None)
    listed_ids = {branch_ids[offset : offset + _ID_SIZE] for offset in range(0, len(branch_ids), _ID_SIZE)}
    common_index = max((index for index, point in enumerate(points) if point.id in listed_ids), default=-1)
    if common_index < 0 and len(listed_ids) >= MAX_BRANCH_POINT_COUNT:
        return None  # The head may have dropped the IDs of any of `points`.
    return min((point.version for point in points[common_index + 1 :]), default=None)
