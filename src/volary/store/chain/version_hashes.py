"""Bounds the version at which two histories diverged, from sampled manifest hashes of one of them.

A manifest contains its parent's hash. So an equal hash proves that all earlier versions are equal, and a different hash
that all later versions differ.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from volary.protocol.messages import VersionHashes
from volary.store.chain.index import ChainIndex
from volary.store.ledger.branch_points import BranchPoint

SAMPLED_BRANCH_POINT_COUNT = 16
HEAD_SAMPLE_DENSITY = 2
REPLICA_SAMPLE_DENSITY = 256
_HASH_PREFIX_LENGTH = 8


class DivergenceBounds(NamedTuple):
    last_common_version: int
    first_divergent_version: int


def sample_head_hashes(chain: ChainIndex, head_version: int, points: Sequence[BranchPoint]) -> VersionHashes:
    """A history diverges at a branch point, or one version later if both histories computed that from the same seal."""
    versions = [point.version - offset for point in points[::-1][:SAMPLED_BRANCH_POINT_COUNT] for offset in (0, 1)]
    return _read_hashes(chain, [*versions, *_list_sampled_versions(head_version, HEAD_SAMPLE_DENSITY)])


def sample_replica_hashes(chain: ChainIndex, head_version: int) -> VersionHashes:
    return _read_hashes(chain, _list_sampled_versions(head_version, REPLICA_SAMPLE_DENSITY))


def compute_divergence_bounds(chain: ChainIndex, head_version: int, hashes: VersionHashes) -> DivergenceBounds:
    """Compare `chain` with the history that ends at `head_version`. A version that `chain` lacks proves nothing."""
    own_hashes = set(_read_hashes(chain, (version for version, _ in hashes)))
    return DivergenceBounds(
        max((version for version, _ in own_hashes.intersection(hashes)), default=-1),
        min((version for version, _ in own_hashes.difference(hashes)), default=head_version + 1),
    )


def _list_sampled_versions(head_version: int, density: int) -> Iterator[int]:
    """The gap below a version is its distance from `head_version`, divided by `density`."""
    version = head_version
    while version > 0:
        yield version
        version -= max(1, (head_version - version) // density)


def _read_hashes(chain: ChainIndex, versions: Iterable[int]) -> VersionHashes:
    hashes = ((version, chain.get_hash(version)) for version in sorted(set(versions)))
    return tuple((version, int(name[:_HASH_PREFIX_LENGTH], 16)) for version, name in hashes if name is not None)
