"""The version chain. A version's hash is the hash of its manifest, which names every other part by hash.

The manifest is small, so that a reader verifies a long chain cheaply. The list of updates is in the record.
"""

import re
from collections.abc import Iterable

import msgspec
from blake3 import blake3

from volary.protocol.encoding import Hash, compute_hash

CHUNK_VALUE_COUNT = 262_144
"""float32 values per snapshot chunk (1 MiB); the last chunk may be shorter."""
ENROLMENT_ID_PREFIX = "enrolment:"
_ENROLMENT_ID_PATTERN = re.compile(ENROLMENT_ID_PREFIX + "([0-9]{1,9})")


class Snapshot(msgspec.Struct, frozen=True):
    """The flat model at `version`."""

    version: int
    chunk_hashes: tuple[Hash, ...]

    @property
    def model_hash(self) -> str:
        return compute_hash("".join(self.chunk_hashes).encode())


class Genesis(msgspec.Struct, frozen=True):
    """What never changes in a consortium."""

    name: str
    tensor_shapes: tuple[tuple[str, tuple[int, ...]], ...]
    """(name, shape) in flat order; `Layout(tensor_shapes)` interprets it."""
    snapshot: Snapshot
    application: bytes = b""
    """Opaque to the store. The reference model keeps its specification and feature schema here."""


class Rollback(msgspec.Struct, frozen=True):
    """Gives a new version the parameters and the rule state of the earlier `version`."""

    version: int
    record_hash: Hash
    model_hash: Hash
    admin: str


class Seal(msgspec.Struct, frozen=True):
    """Fixes every input of the step that produces `version`.

    It can get no further field: with 16, msgspec writes a longer map header even if one is unset, which changes hashes.
    """

    version: int
    cut: int
    """The buffer is every inbox entry with a revision in (the parent's cut, `cut`]."""
    seed: bytes
    delta_byte_budget: int
    roster_hash: Hash
    buffer_size: int
    max_byzantine_count: int
    max_staleness: int
    rule: str
    rule_version: int
    time: float
    """Unix time at the sealing replica. Informational."""
    unavailable_ids: tuple[str, ...] = ()
    """Updates whose payload was destroyed; the step rejects them as `payload_unavailable`."""
    is_discarded: bool = False
    """Stale updates keep the buffer below K. The step rejects the others as `buffer_discarded`, which lets all of
    their trainers submit again."""
    deferred_ids: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    """Updates that were moved to a later buffer, since only an unreachable replica can hold their payload, and
    the `waiting_enrolments`, each as `ENROLMENT_ID_PREFIX` and its index: trainers of 0.7.0 decode only strings.
    An unset field is not encoded, so a seal from before its introduction keeps its bytes."""
    rollback: Rollback | msgspec.UnsetType = msgspec.UNSET
    """The step rejects the whole buffer as `rolled_back`."""

    @property
    def waiting_enrolments(self) -> tuple[int, ...]:
        """Indices into the roster's `enrolments`. The step rejects their trainers' updates as `enrolment_waiting`."""
        matches = map(_ENROLMENT_ID_PATTERN.fullmatch, self.deferred_ids or ())
        return tuple(int(match[1]) for match in matches if match)


class MergedUpdate(msgspec.Struct, frozen=True, array_like=True):
    update_id: str
    trainer: str
    base_version: int
    weight: float
    """In (0, 1]."""


class RejectedUpdate(msgspec.Struct, frozen=True, array_like=True):
    update_id: str
    trainer: str
    base_version: int
    reason: str
    """`stale`, `revoked`, `payload_unavailable`, `payload_malformed`, `buffer_discarded`, `empty`, `zero_scale`, or a
    reason of the rule."""


class VersionRecord(msgspec.Struct, frozen=True):
    """The outcome of every update in the buffer, and the state that the rule passes to the next step."""

    merged: tuple[MergedUpdate, ...] = ()
    rejected: tuple[RejectedUpdate, ...] = ()
    rule_state: bytes = b""
    salt: str | msgspec.UnsetType = msgspec.UNSET
    """Keeps a member that knows the update IDs from testing guesses of their trainers against the record's hash."""
    scales: tuple[float, ...] | msgspec.UnsetType = msgspec.UNSET
    """The factor of each update in `merged`, besides its weight. Unset before rule version 6."""


class Manifest(msgspec.Struct, frozen=True):
    """Version 0 has no parent, seal or delta."""

    version: int
    parent: Hash | None
    genesis_hash: Hash
    record_hash: Hash
    seal: Seal | None = None
    delta_hash: Hash | None = None
    delta_size: int = 0
    lookahead: float | msgspec.UnsetType = msgspec.UNSET
    """Trainers work at this version plus `lookahead` times its delta. 0 is unset, and so is not encoded."""

    @property
    def rollback(self) -> Rollback | None:
        return (self.seal.rollback or None) if self.seal else None

    def can_have_number(self, next_version: int) -> bool:
        """Return whether this version may follow a parent with the number `next_version - 1`.

        The first version of an epoch is a rollback, and skips every number that a lost history may have used.
        """
        return self.version == next_version or (self.version > next_version and self.rollback is not None)


def encode_rollback_delta(version: int) -> bytes:
    """Return a delta of format version 2, which a reader that does not know rollbacks refuses instead of applying."""
    return b"\x02" + f"version {version} is a rollback; see its seal".encode()


def rank_candidates(candidates: Iterable[str], key: str) -> list[str]:
    """Order `candidates` by rendezvous hash of `key`: every node computes the same order."""
    return sorted(candidates, key=lambda candidate: blake3(f"{key}\0{candidate}".encode()).digest())
