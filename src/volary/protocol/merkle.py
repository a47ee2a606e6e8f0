"""A Merkle tree whose children are sorted, so that a path needs no directions."""

from collections.abc import Iterable

from blake3 import blake3

NODE_SIZE = 32

_LEAF_PREFIX, _NODE_PREFIX = b"\0", b"\1"


def _hash_leaf(leaf: bytes) -> bytes:
    return blake3(_LEAF_PREFIX + leaf).digest()


def _hash_node(first: bytes, second: bytes) -> bytes:
    return blake3(_NODE_PREFIX + (first + second if first < second else second + first)).digest()


def compute_root(leaf: bytes, siblings: Iterable[bytes]) -> bytes:
    """Return the root of the only tree in which `siblings` is the path of `leaf`."""
    node = _hash_leaf(leaf)
    for sibling in siblings:
        node = _hash_node(node, sibling)
    return node


class MerkleTree:
    def __init__(self, leaves: Iterable[bytes]) -> None:
        self._levels = [list(map(_hash_leaf, leaves))]
        while len(nodes := self._levels[-1]) > 1:
            unpaired = nodes[len(nodes) // 2 * 2 :]
            self._levels.append([*map(_hash_node, nodes[::2], nodes[1::2]), *unpaired])
        self.root = nodes[0] if nodes else b""

    def list_siblings(self, leaf_index: int) -> list[bytes]:
        return [
            nodes[sibling_index]
            for depth, nodes in enumerate(self._levels)
            if (sibling_index := (leaf_index >> depth) ^ 1) < len(nodes)
        ]
