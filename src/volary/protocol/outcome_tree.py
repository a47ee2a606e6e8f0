"""A Merkle tree of one version's outcomes. The signed head holds its root, so an outcome needs no signature of its own.

Each leaf has a salt that derives from the record's, so a path reveals nothing about another bank's outcome.
"""

import itertools

from blake3 import blake3

from volary.protocol.chain import VersionRecord
from volary.protocol.encoding import encode_object
from volary.protocol.merkle import MerkleTree, compute_root
from volary.protocol.messages import Outcome, OutcomeProof, UpdateState

_SALT_PREFIX = b"\2"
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


def compute_outcome_root(outcome: Outcome, proof: OutcomeProof) -> str:
    """Return the root of the only tree in which `proof` is the path of `outcome`."""
    return compute_root(encode_object((proof.salt, outcome)), proof.siblings).hex()


class OutcomeTree:
    """A record without a salt, which only an early release wrote, gives an empty tree."""

    def __init__(self, version: int, record: VersionRecord) -> None:
        self._salt = record.salt or ""
        table = create_outcome_table(version, record) if self._salt else {}
        self._outcomes = [table[update_id] for update_id in sorted(table)]
        self._indices = {outcome.update_id: index for index, outcome in enumerate(self._outcomes)}
        self._tree = MerkleTree(encode_object((self._compute_salt(outcome), outcome)) for outcome in self._outcomes)
        self.root = self._tree.root.hex()

    def _compute_salt(self, outcome: Outcome) -> bytes:
        return blake3(_SALT_PREFIX + (self._salt + outcome.update_id).encode()).digest(_SALT_SIZE)

    def find_outcome(self, update_id: str) -> Outcome | None:
        return self._outcomes[self._indices[update_id]] if update_id in self._indices else None

    def find_proof(self, outcome: Outcome) -> OutcomeProof | None:
        """Return None unless `outcome` is a leaf, which a redacted one is not."""
        if (index := self._indices.get(outcome.update_id)) is None or self._outcomes[index] != outcome:
            return None
        return OutcomeProof(self._compute_salt(outcome), tuple(self._tree.list_siblings(index)))
