"""Reads etcd's database file without starting etcd. The file is a bbolt B+ tree, which has no checksums for its data.

The bucket `key` maps each revision to a protobuf KeyValue. The bucket `meta` holds the last applied log index.
"""

import contextlib
import struct
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO, NamedTuple

from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import IntegrityError
from volary.store.supervisor.protobuf import parse_message
from volary.store.supervisor.wal import encode_put
from volary.store.supervisor.wal_search import WalSearch

_PAGE_HEADER = struct.Struct("=QHHI")
_META = struct.Struct("=IIIIQQQQQ")
_BRANCH_ELEMENT = struct.Struct("=IIQ")
_LEAF_ELEMENT = struct.Struct("=IIII")
_BUCKET_HEADER = struct.Struct("=QQ")
_CHECKSUM = struct.Struct("=Q")
_MAGIC = 0xED0CDAED
_BRANCH, _LEAF = 1, 2
_PAGE_SIZES = (2**12, 2**14, 2**16)
"""bbolt uses the page size of the machine that created the file."""
_REVISION_KEY_SIZE = 17
"""A deletion's key has one more byte."""


class KeyValue(NamedTuple):
    key: bytes
    value: bytes
    revision: int


class LedgerDigest(NamedTuple):
    """Of all keys as they were at `revision`."""

    revision: int
    hash: str


class LogAnchor(NamedTuple):
    """Every write after the revision of `digest` is in a log entry after `log_index`."""

    digest: LedgerDigest
    log_index: int


def compute_ledger_hash(entries: Iterable[KeyValue]) -> str:
    return compute_hash(encode_object(sorted(entries)))


def check_database(path: Path, expected: LedgerDigest | None) -> int:
    """Return the last log index that the database at `path` has applied. etcd must not be running.

    Raise IntegrityError if the file is malformed or contradicts `expected`. etcd builds an absent or old database
    from its log, or exits.
    """
    with _open_buckets(path) as (meta, revisions):
        actual = expected and _compute_digest(meta, revisions, expected.revision)
    if actual not in (None, expected):
        raise IntegrityError(f"{path}: its values differ from their recorded hash")
    return int.from_bytes(meta.get(b"consistent_index", b""), "big")


def check_recent_writes(path: Path, wal_path: Path, anchor: LogAnchor) -> None:
    """Raise IntegrityError if the database contradicts `anchor`, or has a later value that the WAL does not put."""
    applied_index = check_database(path, anchor.digest)
    with _open_buckets(path) as (_, revisions):
        writes = [
            (revision, *parse_message(data))
            for key, data in revisions.items()
            if (revision := _parse_revision(key)) > anchor.digest.revision and len(key) == _REVISION_KEY_SIZE
        ]
    if not writes:
        return
    entries = WalSearch(wal_path).read_entries(anchor.log_index + 1, applied_index)
    if len(entries) < applied_index - anchor.log_index:
        return  # A snapshot from the leader has replaced entries.
    log_data = b"".join(entry.data for entry in entries)
    for revision, integers, strings in writes:
        if integers.get(3) != revision or encode_put(strings.get(1, b""), strings.get(5, b"")) not in log_data:
            raise IntegrityError(f"{path}: a value of revision {revision} differs from the WAL")


@contextlib.contextmanager
def _open_buckets(path: Path) -> Iterator[tuple[dict[bytes, bytes], dict[bytes, bytes]]]:
    """Yield the buckets `meta` and `key`. A parse error in the block is reported as damage of `path`."""
    if not path.exists() or path.stat().st_size == 0:
        yield {}, {}
        return
    try:
        with path.open("rb") as file:
            tree = _Tree(file, path.stat().st_size)
            yield tree.read_bucket(b"meta"), tree.read_bucket(b"key")
    except (IntegrityError, struct.error) as error:
        raise IntegrityError(f"{path}: invalid database: {error}") from error


def read_current_values(path: Path) -> list[KeyValue]:
    """Return every key of the database at `path`, or raise IntegrityError. etcd must not be running."""
    with _open_buckets(path) as (_, revisions):
        return _list_values(revisions, max(map(_parse_revision, revisions), default=0))


def _compute_digest(meta: dict[bytes, bytes], revisions: dict[bytes, bytes], revision: int) -> LedgerDigest | None:
    """Return None if `revision` is compacted or not yet written."""
    compacted_revision = _parse_revision(meta.get(b"scheduledCompactRev", b""))
    if not compacted_revision <= revision <= max(map(_parse_revision, revisions), default=0):
        return None
    return LedgerDigest(revision, compute_ledger_hash(_list_values(revisions, revision)))


def _list_values(revisions: dict[bytes, bytes], revision: int) -> list[KeyValue]:
    entries: dict[bytes, KeyValue] = {}
    for revision_key, data in revisions.items():
        if _parse_revision(revision_key) <= revision:
            integers, strings = parse_message(data)
            key = strings.get(1, b"")
            entries[key] = KeyValue(key, strings.get(5, b""), integers.get(3, 0))
            if len(revision_key) > _REVISION_KEY_SIZE:
                del entries[key]
    return list(entries.values())


def _parse_revision(revision_key: bytes) -> int:
    return int.from_bytes(revision_key[:8], "big")


class _Tree:
    def __init__(self, file: BinaryIO, file_size: int) -> None:
        self._file = file
        self._file_size = file_size
        self._visited_page_ids: set[int] = set()
        metas = [meta for offset in (0, *_PAGE_SIZES) if (meta := self._read_meta(offset))]
        if not metas:
            raise IntegrityError("no valid meta page")
        _, self._page_size, root_page_id = max(metas)
        self._buckets = dict(self._iterate_entries(self._read_page(root_page_id)))

    def read_bucket(self, name: bytes) -> dict[bytes, bytes]:
        """The keys are in ascending order."""
        if (data := self._buckets.get(name)) is None:
            return {}
        root_page_id, _ = _BUCKET_HEADER.unpack_from(data)
        page = self._read_page(root_page_id) if root_page_id else data[_BUCKET_HEADER.size :]
        return dict(self._iterate_entries(page))

    def _read_meta(self, offset: int) -> tuple[int, int, int] | None:
        """Return the transaction ID, the page size and the root page ID, if a valid meta page is at `offset`."""
        self._file.seek(offset + _PAGE_HEADER.size)
        data = self._file.read(_META.size + _CHECKSUM.size).ljust(_META.size + _CHECKSUM.size, b"\0")
        magic, _, page_size, _, root_page_id, _, _, _, transaction_id = _META.unpack_from(data)
        is_intact = _CHECKSUM.pack(_compute_fnv1a(data[: _META.size])) == data[_META.size :]
        is_valid = magic == _MAGIC and is_intact and offset in (0, page_size)
        return (transaction_id, page_size, root_page_id) if is_valid else None

    def _read_page(self, page_id: int) -> bytes:
        offset = page_id * self._page_size
        if page_id in self._visited_page_ids or offset >= self._file_size:
            raise IntegrityError(f"page {page_id} is referenced twice, or is past the end")
        self._visited_page_ids.add(page_id)
        self._file.seek(offset)
        header = self._file.read(_PAGE_HEADER.size)
        stored_page_id, _, _, overflow_count = _PAGE_HEADER.unpack(header)
        size = (1 + overflow_count) * self._page_size
        if stored_page_id != page_id or offset + size > self._file_size:
            raise IntegrityError(f"page {page_id} has ID {stored_page_id} and {size} bytes")
        return header + self._file.read(size - len(header))

    def _iterate_entries(self, page: bytes) -> Iterator[tuple[bytes, bytes]]:
        page_id, flags, element_count, _ = _PAGE_HEADER.unpack_from(page)
        if flags not in (_BRANCH, _LEAF):
            raise IntegrityError(f"page {page_id} has flags {flags}")
        for index in range(element_count):
            offset = _PAGE_HEADER.size + index * _LEAF_ELEMENT.size
            if flags == _BRANCH:
                yield from self._iterate_entries(self._read_page(_BRANCH_ELEMENT.unpack_from(page, offset)[2]))
            else:
                _, key_offset, key_size, value_size = _LEAF_ELEMENT.unpack_from(page, offset)
                value_offset = offset + key_offset + key_size
                yield page[offset + key_offset : value_offset], page[value_offset : value_offset + value_size]


def _compute_fnv1a(data: bytes) -> int:
    value = 0xCBF29CE484222325
    for byte in data:
        value = (value ^ byte) * 0x100000001B3 % 2**64
    return value
