"""A Merkle tree of one version's outcomes. The signed head holds its root, so an outcome needs no signature of its own.

Each leaf has a salt that derives from the record's, so a path reveals nothing about another bank's outcome.
"""

import itertools

from blake3 import blake3

from volary.protocol.chain import VersionRecord
from volary.protocol.encoding import encode_object
from volary.protocol.messages import Outcome, OutcomeProof, UpdateState

_LEAF_PREFIX, _NODE_PREFIX, _SALT_PREFIX = b"\0", b"\1", b"\2"
_SALT_SIZE = 16


def create_outcome_table(version: int, record: VersionRecord) -> dict[str, Outcome]:
    """Return the outcomes by update ID."""
    outcomes = [
        Outcome(merged.update_id, UpdateState.MERGED, merged.trainer, version, merged.weight, scale=scale)
        for merged, scale in zip(record.merged, record.scales or itertools.repeat(None), strict=False)
    ]
    outcomes += [
        Outcome(rejected.update_id, UpdateState.REJECTED, rejected.trainer, version, None, rejected.reason)
        for rejected in record.rejected
    ]
    return {outcome.update_id: outcome for outcome in outcomes}


def _hash_leaf(outcome: Outcome, salt: bytes) -> bytes:
    return blake3(_LEAF_PREFIX + encode_object((salt, outcome))).digest()


def _hash_node(first: bytes, second: bytes) -> bytes:
    """The children are sorted, so a path needs no directions."""
    return blake3(_NODE_PREFIX + min(first, second) + max(first, second)).digest()


def compute_outcome_root(outcome: Outcome, proof: OutcomeProof) -> str:
    """Return the root of the only tree in which `proof` is the path of `outcome`."""
    node = _hash_leaf(outcome, proof.salt)
    for sibling in proof.siblings:
        node = _hash_node(node, sibling)
    return node.hex()


class OutcomeTree:
    """A record without a salt, which only an early release wrote, gives an empty tree."""

    def __init__(self, version: int, record: VersionRecord) -> None:
        self._salt = record.salt or ""
        table = create_outcome_table(version, record) if self._salt else {}
        self._outcomes = [table[update_id] for update_id in sorted(table)]
        self._indices = {outcome.update_id: index for index, outcome in enumerate(self._outcomes)}
        self._levels = [[_hash_leaf(outcome, self._compute_salt(outcome)) for outcome in self._outcomes]]
        while len(nodes := self._levels[-1]) > 1:
            unpaired = nodes[len(nodes) // 2 * 2 :]
            self._levels.append([*map(_hash_node, nodes[::2], nodes[1::2]), *unpaired])
        self.root = nodes[0].hex() if nodes else ""

    def _compute_salt(self, outcome: Outcome) -> bytes:
        return blake3(_SALT_PREFIX + (self._salt + outcome.update_id).encode()).digest(_SALT_SIZE)

    def find_outcome(self, update_id: str) -> Outcome | None:
        return self._outcomes[self._indices[update_id]] if update_id in self._indices else None

    def find_proof(self, outcome: Outcome) -> OutcomeProof | None:
        """Return None unless `outcome` is a leaf, which a redacted one is not."""
        if (index := self._indices.get(outcome.update_id)) is None or self._outcomes[index] != outcome:
            return None
        siblings = [
            nodes[sibling_index]
            for depth, nodes in enumerate(self._levels)
            if (sibling_index := (index >> depth) ^ 1) < len(nodes)
        ]
        return OutcomeProof(self._compute_salt(outcome), tuple(siblings))
