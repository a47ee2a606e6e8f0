"""The outcome trees of the newest versions."""

from volary.protocol.chain import VersionRecord
from volary.protocol.outcome_tree import OutcomeTree
from volary.store.chain.index import RECENT_VERSION_COUNT, ChainIndex

_CACHED_TREE_COUNT = 4


class OutcomeTrees:
    def __init__(self, chain: ChainIndex) -> None:
        self._chain = chain
        self._trees: dict[tuple[int, str], OutcomeTree] = {}
        """By version and record hash."""

    def get_tree(self, version: int) -> OutcomeTree:
        """Return an empty tree unless `version` is among the recently indexed ones."""
        for manifest, record in reversed(self._chain.get_recent_versions(RECENT_VERSION_COUNT)):
            if manifest.version == version:
                if (tree := self._trees.get(key := (version, manifest.record_hash))) is None:
                    tree = self._trees[key] = OutcomeTree(version, record)
                    if len(self._trees) > _CACHED_TREE_COUNT:
                        del self._trees[min(self._trees)]
                return tree
        return OutcomeTree(version, VersionRecord())
