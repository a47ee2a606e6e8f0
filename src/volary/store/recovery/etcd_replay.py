"""Applies the end of a stopped etcd member's log to its database, in memory. Every call blocks.

etcd syncs its log before it confirms a write, but commits its database only in batches. The log holds the transactions
of `EtcdStore`: nested ones that compare revisions and values, and put keys. Field numbers are those of `rpc.proto`.
"""

import contextlib
import operator
from collections.abc import Iterator
from pathlib import Path

from volary.protocol.errors import IntegrityError
from volary.store.supervisor.database import KeyValue, check_database, read_current_values
from volary.store.supervisor.protobuf import parse_message
from volary.store.supervisor.wal import WriteAheadLog
from volary.store.supervisor.wal_search import WalSearch

_REQUEST_TRANSACTION = 6
_TRANSACTION_COMPARISON, _TRANSACTION_SUCCESS, _TRANSACTION_FAILURE = 1, 2, 3
_OPERATION_PUT, _OPERATION_TRANSACTION = 2, 4
_PUT_KEY, _PUT_VALUE = 1, 2
_COMPARISON_RESULT, _COMPARISON_TARGET, _COMPARISON_KEY, _COMPARISON_REVISION, _COMPARISON_VALUE = 1, 2, 3, 6, 7
_REVISION_TARGET, _VALUE_TARGET = 2, 3
_OPERATORS = {0: operator.eq, 1: operator.gt, 2: operator.lt, 3: operator.ne}
_EMPTY_REVISION = 1


def read_etcd_states(member_directory: Path) -> list[list[KeyValue]]:
    """Return every key as of the commit index, and then as of the end of the log, if that changes any.

    A member learns the commit index after the leader has confirmed a write, and saves it later still.
    Raise IntegrityError if the database is damaged. The entries of a damaged log are not applied.
    """
    database_path, log_directory = member_directory / "snap" / "db", member_directory / "wal"
    values = {item.key: item for item in read_current_values(database_path)}
    states, applied_index = [[*values.values()]], check_database(database_path, None)
    revision = max((item.revision for item in values.values()), default=_EMPTY_REVISION)
    with contextlib.suppress(IntegrityError):
        summary = WriteAheadLog(log_directory).read_summary()
        entries = WalSearch(log_directory).read_entries(applied_index + 1, summary.position.last_index)
        for log_index, entry in enumerate(entries, applied_index + 1):
            if entry.log_index != log_index:
                break
            if puts := dict(_list_puts(parse_message(entry.data)[1].get(_REQUEST_TRANSACTION, b""), values)):
                revision += 1
                values |= {key: KeyValue(key, value, revision) for key, value in puts.items()}
                states[int(log_index > summary.commit_index) :] = [[*values.values()]]
    return states


def _list_puts(transaction: bytes, values: dict[bytes, KeyValue]) -> Iterator[tuple[bytes, bytes]]:
    """As in etcd, each nested comparison sees the state before the whole transaction."""
    fields: list[tuple[int, bytes]] = []
    parse_message(transaction, fields)
    is_true = all(_compare_key(data, values) for number, data in fields if number == _TRANSACTION_COMPARISON)
    branch = _TRANSACTION_SUCCESS if is_true else _TRANSACTION_FAILURE
    for operation in (parse_message(data)[1] for number, data in fields if number == branch):
        if _OPERATION_PUT in operation:
            put = parse_message(operation[_OPERATION_PUT])[1]
            yield put.get(_PUT_KEY, b""), put.get(_PUT_VALUE, b"")
        elif _OPERATION_TRANSACTION in operation:
            yield from _list_puts(operation[_OPERATION_TRANSACTION], values)


def _compare_key(comparison: bytes, values: dict[bytes, KeyValue]) -> bool:
    integers, strings = parse_message(comparison)
    item, target = values.get(strings.get(_COMPARISON_KEY, b"")), integers.get(_COMPARISON_TARGET)
    compare = _OPERATORS.get(integers.get(_COMPARISON_RESULT, 0))
    if compare and target == _REVISION_TARGET:
        return bool(compare(item.revision if item else 0, integers.get(_COMPARISON_REVISION, 0)))
    if compare and target == _VALUE_TARGET:
        return item is not None and bool(compare(item.value, strings.get(_COMPARISON_VALUE, b"")))
    raise IntegrityError(f"the log has a comparison with target {target}, which no replica sends")
