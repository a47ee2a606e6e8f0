"""The transactional key-value interface that the ledger needs.

Every transaction is atomic and strictly serializable. A failed comparison is a returned value; an outage raises
UnavailableError, after which the transaction may still commit at any later time.
"""

from collections.abc import AsyncGenerator, Sequence
from dataclasses import dataclass
from typing import Literal, Protocol, TypeAlias

MAX_BATCH_SIZE = 32

Consistency: TypeAlias = Literal["local", "quorum", "barrier"]
"""That of `read_locally`, of `read`, and of `read` with `barrier`."""


@dataclass(frozen=True, slots=True)
class RevisionEquals:
    """Holds if `key` was last written at `revision`; 0 means that it is absent."""

    key: str
    revision: int


@dataclass(frozen=True, slots=True)
class ValueCompare:
    """Holds if `key` exists and its value sorts bytewise below (`<`) or above (`>`) `value`."""

    key: str
    operator: Literal["<", ">"]
    value: bytes


@dataclass(frozen=True, slots=True)
class Transaction:
    """If every comparison holds, write `puts` at one new revision."""

    comparisons: Sequence[RevisionEquals | ValueCompare]
    puts: Sequence[tuple[str, bytes]]


@dataclass(frozen=True, slots=True)
class Entry:
    key: str
    value: bytes
    revision: int


@dataclass(frozen=True, slots=True)
class ReadResult:
    revision: int
    """The revision of the store at which `entries` were read."""
    entries: Sequence[Entry]


class MetadataStore(Protocol):
    async def transact(self, transactions: Sequence[Transaction]) -> list[int | None]:
        """Run up to MAX_BATCH_SIZE transactions; return the revision that each wrote, or None if a comparison failed.

        No transaction may write a key that another in the batch compares or writes. They may share a revision.
        """

    async def read(self, prefixes: Sequence[str], *, after_revision: int = 0, barrier: bool = False) -> ReadResult:
        """Return, from one revision, every entry under `prefixes` that was written after `after_revision`.

        With `barrier` the read passes through the replicated log, so it reflects every write that completed before
        the call. Without it the result may be old, but it still requires contact with a quorum.
        """

    async def read_locally(self, prefixes: Sequence[str], *, after_revision: int = 0) -> ReadResult:
        """Like `read`, without a round trip to another member. Every entry is committed, but may be of any age."""

    async def close(self) -> None: ...


class ChangeFeed(Protocol):
    """Follows a store whose reads scan every key. All of its keys are under one prefix."""

    async def read_revision(self, consistency: Consistency) -> int: ...

    def watch_prefix(self, prefix: str, after_revision: int) -> AsyncGenerator[ReadResult, None]:
        """Each result is that of `read_locally` after the previous one's revision. It may end or raise at any time."""
