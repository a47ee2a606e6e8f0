"""The metadata store on etcd. A batch is one etcd transaction with one nested transaction per element."""

import contextlib
from collections.abc import AsyncGenerator, Callable, Sequence

import msgspec

from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.store.metadata.batches import check_batch, compute_key_ranges
from volary.store.metadata.gateway import EtcdGateway, Header, KeyValue
from volary.store.metadata.interface import Consistency, Entry, ReadResult, RevisionEquals, Transaction, ValueCompare
from volary.store.metadata.watch import watch_prefix

MAX_VALUE_BYTES = 1_500_000
"""Of one request. etcd's limit is 1.5 MiB with keys, and from 2 MiB on its error code is that of an overload."""

_COMPARE_RESULTS = {"<": "LESS", ">": "GREATER"}


class RangeResponse(msgspec.Struct):
    kvs: tuple[KeyValue, ...] = ()


class _RangeOperation(msgspec.Struct):
    response_range: RangeResponse


class _ReadResponse(msgspec.Struct):
    header: Header
    responses: tuple[_RangeOperation, ...] = ()


class _NestedResponse(msgspec.Struct, gc=False):
    succeeded: bool = False


class _NestedOperation(msgspec.Struct, gc=False):
    response_txn: _NestedResponse


class _BatchResponse(msgspec.Struct):
    header: Header
    responses: tuple[_NestedOperation, ...] = ()


class EtcdMetadataStore:
    """A call raises UnavailableError at once unless `is_available()`, and a write also unless `is_writable()`."""

    def __init__(
        self,
        gateway: EtcdGateway,
        is_available: Callable[[], bool] = lambda: True,
        is_writable: Callable[[], bool] = lambda: True,
    ) -> None:
        self._gateway = gateway
        self._is_available = is_available
        self._is_writable = is_writable

    async def transact(self, transactions: Sequence[Transaction]) -> list[int | None]:
        check_batch(transactions)
        if (size := sum(len(value) for item in transactions for _, value in item.puts)) > MAX_VALUE_BYTES:
            raise RefusalError(Reason.BAD_REQUEST, f"the values have {size} bytes, the limit is {MAX_VALUE_BYTES}")
        self._check_available()
        if not self._is_writable():
            raise UnavailableError("a majority of the replicas has not yet joined this replica's etcd")
        request = {"success": [_encode_transaction(transaction) for transaction in transactions]}
        response = await self._gateway.call("kv/txn", request, _BatchResponse)
        return [response.header.revision if item.response_txn.succeeded else None for item in response.responses]

    async def read(self, prefixes: Sequence[str], *, after_revision: int = 0, barrier: bool = False) -> ReadResult:
        """The barrier is a request of its own, because a range scan inside a write would delay every later write."""
        self._check_available()
        barrier_revision = await self._gateway.commit_barrier() if barrier else 0
        if barrier and barrier_revision <= after_revision:
            return ReadResult(barrier_revision, [])
        result = await self._read_ranges(prefixes, after_revision, is_local=barrier)
        if result.revision < barrier_revision:
            raise UnavailableError(f"etcd restarted at revision {result.revision} < {barrier_revision}")
        return result

    async def read_locally(self, prefixes: Sequence[str], *, after_revision: int = 0) -> ReadResult:
        self._check_available()
        return await self._read_ranges(prefixes, after_revision, is_local=True)

    async def read_revision(self, consistency: Consistency) -> int:
        self._check_available()
        if consistency == "barrier":
            return await self._gateway.commit_barrier()
        return (await self._read_ranges([], 0, is_local=consistency == "local")).revision

    async def watch_prefix(self, prefix: str, after_revision: int) -> AsyncGenerator[ReadResult, None]:
        self._check_available()
        async with contextlib.aclosing(watch_prefix(self._gateway, prefix, after_revision)) as stream:
            async for changes in stream:
                self._check_available()
                yield changes

    async def _read_ranges(self, prefixes: Sequence[str], after_revision: int, is_local: bool) -> ReadResult:
        options = {"min_mod_revision": after_revision + 1, "serializable": is_local}
        ranges = [{"key": start, "range_end": end, **options} for start, end in compute_key_ranges(prefixes)]
        # Without any operation etcd would answer without contacting a quorum.
        request = {"success": [{"request_range": item} for item in ranges or [{"key": b"\0", **options}]]}
        response = await self._gateway.call("kv/txn", request, _ReadResponse)
        entries = [
            Entry(item.key.decode(), item.value, item.mod_revision)
            for operation in response.responses
            for item in operation.response_range.kvs
        ]
        return ReadResult(response.header.revision, entries)

    async def close(self) -> None:
        await self._gateway.close()

    def _check_available(self) -> None:
        if not self._is_available():
            raise UnavailableError("this replica's etcd is not a voting member with a confirmed ledger")


def _encode_transaction(transaction: Transaction) -> object:
    comparisons = [_encode_comparison(comparison) for comparison in transaction.comparisons]
    puts = [{"request_put": {"key": key.encode(), "value": value}} for key, value in transaction.puts]
    return {"request_txn": {"compare": comparisons, "success": puts}}


def _encode_comparison(comparison: RevisionEquals | ValueCompare) -> object:
    key = comparison.key.encode()
    if isinstance(comparison, RevisionEquals):
        return {"key": key, "target": "MOD", "mod_revision": comparison.revision}
    return {"key": key, "target": "VALUE", "result": _COMPARE_RESULTS[comparison.operator], "value": comparison.value}
