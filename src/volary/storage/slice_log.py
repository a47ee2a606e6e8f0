"""The bundles on this node's disk, and the changes that the replicas follow.

Invariant: the inventory lists a slice only after it was fsynced, and not while a read finds it damaged or unreadable.
A record is deleted only if its bytes were read and are damaged, or after a majority of the replicas has released its
update since this node last stored it. An unreadable record is kept, and `has_unreadable_records` reports it.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
import mmap
import operator
import secrets
import struct
from collections.abc import Collection, Iterable, Sequence, Set
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeAlias

from volary.codec.layout import Layout
from volary.codec.slicing import MAX_SLICE_COUNT
from volary.concurrency import Batcher, Notifier
from volary.protocol.encoding import Buffer, append_object, compute_hash, decode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError
from volary.protocol.storage import Bundle
from volary.protocol.update import compute_signature_checksum
from volary.storage.disk import DiskMonitor
from volary.store.blobs.payload_log import Location, PayloadLog, get_segment_path, read_envelope_into
from volary.store.shards.bundles import get_bundle_mask, merge_bundles, select_pieces, verify_pieces
from volary.store.shards.calls import count_bundle_bytes

Records: TypeAlias = list[tuple[str, Location]]
"""Each with its name."""

SCRUB_INTERVAL = 60.0
"""Between two passes."""
SCRUB_BYTES_PER_SECOND = 10e6
SCRUB_UPDATES_PER_SECOND = 100
"""The cost of a small record is CPU time under the interpreter lock, and not its bytes."""

_KEY = struct.Struct("<32sI")
"""A record starts with its update ID and its mask, and is named by their hash."""
_CHECKSUM = struct.Struct("<I")
"""Of the signature, which no hash covers. It follows the key, and precedes the encoded bundle."""
_MAX_APPEND_BYTES = 8 * 2**20
_WRITE_INTERVAL = 0.03
"""Each write costs a thread switch, an fsync and a message to every replica, however little it holds."""
_SCRUB_BATCH_SIZE = 16

logger = logging.getLogger(__name__)


def _encode_key(update_id: str, mask: int) -> bytes:
    return _KEY.pack(bytes.fromhex(update_id), mask)


def _get_record_name(update_id: str, mask: int) -> str:
    return compute_hash(_encode_key(update_id, mask))


def _encode_record(update_id: str, mask: int, bundle: Bundle) -> bytearray:
    checksum = _CHECKSUM.pack(compute_signature_checksum(bundle.signature))
    return append_object(bytearray(_encode_key(update_id, mask) + checksum), bundle)


def _decode_record(layout: Layout, name: str, record: Buffer, mask: int = -1) -> Bundle:
    """Return the slices in `mask`, or raise IntegrityError. The other pieces are not verified."""
    bundle = decode_object(memoryview(record)[_KEY.size + _CHECKSUM.size :], Bundle)
    if _CHECKSUM.unpack_from(record, _KEY.size) != (compute_signature_checksum(bundle.signature),):
        raise IntegrityError(f"the signature in record {name} does not match its checksum")
    if not all(0 <= index < MAX_SLICE_COUNT for index, _ in bundle.pieces):
        raise IntegrityError(f"record {name} has an invalid slice index")
    selected = select_pieces(bundle, mask)
    key = _encode_key(verify_pieces(layout, selected), get_bundle_mask(layout, bundle))
    if compute_hash(key) != name or record[: _KEY.size] != key:
        raise IntegrityError(f"record {name} holds other slices than its name states")
    return selected


def read_records(directory: Path, layout: Layout, records: Records, mask: int) -> Bundle | None:
    """Return the intact slices in `mask` of one update's `records`."""
    bundles: list[Bundle] = []

    def decode_record(name: str, record: Buffer) -> None:
        bundles.append(_decode_record(layout, name, record, mask))

    for name, location in records:
        read_envelope_into(directory, name, location, bytearray(location.size), verify_record=decode_record)
    return merge_bundles(bundles) if bundles else None


def map_records(directory: Path, layout: Layout, updates: Iterable[Records], mask: int) -> list[Bundle | None]:
    """Like `read_records` for each update, with views of the page cache instead of copies.

    A read error raises SIGBUS, so only a process that may die can call it.
    """

    @functools.cache
    def map_segment(segment: int) -> memoryview:
        with get_segment_path(directory, segment).open("rb", buffering=0) as file:
            return memoryview(mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ))

    def map_update(records: Records) -> Bundle | None:
        bundles = []
        for name, location in records:
            with contextlib.suppress(FileNotFoundError, ValueError, IntegrityError):  # ValueError: the file is empty.
                record = map_segment(location.segment)[location.offset : location.offset + location.size]
                bundles.append(_decode_record(layout, name, record, mask))
        return merge_bundles(bundles) if bundles else None

    return list(map(map_update, updates))


@dataclass(slots=True)
class _Entry:
    record_masks: tuple[int, ...]
    cursor: int
    unreadable_masks: tuple[int, ...] = ()
    releaser_ids: set[str] = field(default_factory=set)

    @property
    def mask(self) -> int:
        return functools.reduce(operator.or_, self.record_masks, 0)


class SliceLog:
    def __init__(self, directory: Path, layout: Layout, min_free_bytes: int = 0) -> None:
        """Blocks while it scans `directory`."""
        self._layout = layout
        self._records = PayloadLog(directory, verify_record=self._verify_record)
        self.directory = directory
        self.disk = DiskMonitor(directory, min_free_bytes)
        self.log_id = secrets.token_hex(16)
        self.cursor = 0
        self.changed = Notifier()
        self._entries: dict[str, _Entry] = {}
        """By update ID, in ascending order of cursor."""
        self._writes = Batcher[tuple[str, Bundle], bool](
            self._write_batch,
            concurrency=1,
            max_batch_size=_MAX_APPEND_BYTES,
            get_size=lambda item: count_bundle_bytes(item[1]),
            stagger_seconds=_WRITE_INTERVAL,
            staggers_if_idle=True,
        )
        self._writing_ids: set[str] = set()
        """Their new records may be in the index, and not yet in their entries."""
        self._unreadable_ids: set[str] = set()
        """The updates whose entry has `unreadable_masks`."""
        self._has_unidentified_records = False
        """A read error hides a part of a segment, or the key of a record."""
        self._add_identified_records(*self._identify_records(frozenset()))

    async def close(self) -> None:
        await self._writes.close()

    def __len__(self) -> int:
        return len(self._entries)

    @property
    def has_unreadable_records(self) -> bool:
        """While it is true, the node may hold any slice that the inventory omits."""
        return bool(self._unreadable_ids) or self._has_unidentified_records

    def get_mask(self, update_id: str) -> int:
        return self._entries[update_id].mask if update_id in self._entries else 0

    def list_changes(self, cursor: int) -> dict[str, int]:
        """Return the mask of each update that has changed after `cursor`, newest first."""
        masks = {}
        for update_id, entry in reversed(self._entries.items()):
            if entry.cursor <= cursor:
                break
            masks[update_id] = entry.mask
        return masks

    def list_page(self, cursor: int, max_count: int | None) -> tuple[dict[str, int], int]:
        """Return the `max_count` oldest of `list_changes(cursor)`, and the cursor that they reach."""
        masks = self.list_changes(cursor)
        if max_count is None or len(masks) <= max_count:
            return masks, self.cursor
        page = dict(itertools.islice(reversed(masks.items()), max_count))
        return page, self._entries[next(reversed(page))].cursor

    async def store_bundles(self, bundles: Iterable[tuple[str, Bundle]]) -> None:
        """`bundles` are verified, and paired with their update IDs. Return once they are fsynced."""
        if not self.disk.is_writable or not all(await asyncio.gather(*map(self._writes.enqueue, bundles))):
            raise RefusalError(Reason.DISK_FULL, f"cannot write slices; {self.disk.free_bytes} bytes are free")

    async def read_bundles(self, masks: Sequence[tuple[str, int]]) -> list[Bundle | None]:
        """`masks` pairs update IDs with slices. Return the intact ones of each update, or None if there is none."""
        requests = [(self.locate_records(update_id, mask), mask) for update_id, mask in masks]
        bundles = await asyncio.to_thread(
            lambda: [read_records(self.directory, self._layout, *item) for item in requests]
        )
        await self.verify_updates(
            update_id
            for (update_id, mask), bundle in zip(masks, bundles, strict=True)
            if mask & self.get_mask(update_id) & ~(get_bundle_mask(self._layout, bundle) if bundle else 0)
        )
        return bundles

    async def verify_updates(self, update_ids: Iterable[str]) -> int:
        """Read every record of these updates, and keep the intact ones in the inventory. Return the bytes read."""
        masks = {update_id: self._get_record_masks(update_id) for update_id in update_ids}
        if not (names := [name for record_masks in masks.values() for name in record_masks]):
            return 0
        size = await asyncio.to_thread(lambda: sum(len(self._records.read_envelope(name) or b"") for name in names))
        for update_id in self._entries.keys() & masks.keys():
            self._update_entry(update_id)
        return size

    async def retry_unreadable_records(self) -> None:
        """Return to the inventory what has become readable."""
        if self._has_unidentified_records:
            known_names = {name for update_id in self._entries for name in self._get_record_masks(update_id)}
            self._add_identified_records(*await asyncio.to_thread(self._identify_records, known_names))
        await self.verify_updates(list(self._unreadable_ids))

    async def scrub_records(self) -> None:
        """Make one pass. The replicas then restore what it has removed, before the other copies are damaged too."""
        update_ids = list(self._entries)
        for start in range(0, len(update_ids), _SCRUB_BATCH_SIZE):
            batch = self._entries.keys() & update_ids[start : start + _SCRUB_BATCH_SIZE]
            size = await self.verify_updates(batch)
            await asyncio.sleep(max(size / SCRUB_BYTES_PER_SECOND, len(batch) / SCRUB_UPDATES_PER_SECOND))

    async def release_updates(
        self, releases: Iterable[tuple[str, int]], replica_id: str, replica_ids: Collection[str]
    ) -> None:
        """Each release has the cursor that `replica_id` had reached. A later write cancels it."""
        locations: dict[str, Location] = {}
        for update_id, cursor in releases:
            if update_id in self._writing_ids:
                continue
            if (entry := self._entries.get(update_id)) is not None and entry.cursor <= cursor:
                entry.releaser_ids.add(replica_id)
                if 2 * len(entry.releaser_ids.intersection(replica_ids)) > len(replica_ids):
                    del self._entries[update_id]
                    self._unreadable_ids.discard(update_id)
                    names = (_get_record_name(update_id, mask) for mask in entry.record_masks + entry.unreadable_masks)
                    locations |= {name: found for name in names if (found := self._records.find_location(name))}
        if locations:
            await asyncio.to_thread(self._records.delete_records, locations)

    def cancel_releases(self, replica_id: str) -> None:
        """For a replica that reads the whole inventory again, and so counts these copies again."""
        for entry in self._entries.values():
            entry.releaser_ids.discard(replica_id)

    def report_updates(self, update_ids: Set[str]) -> None:
        """List them as changed, which cancels their releases."""
        for update_id in self._entries.keys() & update_ids:
            self._replace_entry(update_id, (entry := self._entries[update_id]).record_masks, entry.unreadable_masks)

    def locate_records(self, update_id: str, mask: int) -> Records:
        names = (_get_record_name(update_id, item) for item in self._list_record_masks(update_id, mask))
        return [(name, location) for name in names if (location := self._records.find_location(name))]

    def _verify_record(self, name: str, record: Buffer) -> None:
        _decode_record(self._layout, name, record)

    def _list_record_masks(self, update_id: str, mask: int) -> list[int]:
        entry = self._entries.get(update_id)
        return [record_mask for record_mask in entry.record_masks if record_mask & mask] if entry else []

    def _get_record_masks(self, update_id: str) -> dict[str, int]:
        """Return the mask of each record by its name, whether it is readable or not."""
        entry = self._entries.get(update_id, _Entry((), 0))
        return {_get_record_name(update_id, mask): mask for mask in entry.record_masks + entry.unreadable_masks}

    def _identify_records(self, known_names: Collection[str]) -> tuple[list[tuple[str, int]], bool]:
        """Return the update ID and the mask of each other record, and whether a read error hides any. It blocks."""
        self._records.resume_scans()
        keys, is_incomplete = [], self._records.has_incomplete_scans()
        for name, location in self._records.list_locations().items():
            if name in known_names:
                continue
            try:
                key = self._records.read_prefix(name, _KEY.size)
            except OSError:
                is_incomplete = True
                continue
            if len(key) == _KEY.size and compute_hash(key) == name:
                update_id, mask = _KEY.unpack(key)
                keys.append((update_id.hex(), mask))
            else:
                self._records.delete_records({name: location})
        return keys, is_incomplete

    def _add_identified_records(self, keys: Iterable[tuple[str, int]], is_incomplete: bool) -> None:
        for update_id, mask in keys:
            self._update_entry(update_id, mask)
        self._has_unidentified_records = is_incomplete

    def _update_entry(self, update_id: str, added_mask: int | None = None) -> None:
        """Follow the state of the update's records. The cursor advances for a change, and for each added record."""
        masks = self._get_record_masks(update_id)
        if added_mask is not None:
            masks[_get_record_name(update_id, added_mask)] = added_mask
        missing_names = self._records.select_missing(masks)
        readable_masks = tuple(sorted(masks[name] for name in masks.keys() - missing_names))
        unreadable_masks = tuple(sorted(masks[name] for name in missing_names if self._records.find_location(name)))
        entry = self._entries.get(update_id, _Entry((), 0))
        if added_mask is not None or (readable_masks, unreadable_masks) != (entry.record_masks, entry.unreadable_masks):
            self._replace_entry(update_id, readable_masks, unreadable_masks)

    def _replace_entry(
        self, update_id: str, readable_masks: tuple[int, ...], unreadable_masks: tuple[int, ...]
    ) -> None:
        self.cursor += 1
        self._entries.pop(update_id, None)
        self._entries[update_id] = _Entry(readable_masks, self.cursor, unreadable_masks)
        (self._unreadable_ids.add if unreadable_masks else self._unreadable_ids.discard)(update_id)
        self.changed.notify_all()

    async def _write_batch(self, bundles: list[tuple[str, Bundle]]) -> list[bool]:
        masks = [(update_id, get_bundle_mask(self._layout, bundle)) for update_id, bundle in bundles]
        records = [
            (_get_record_name(*key), _encode_record(*key, bundle))
            for key, (_, bundle) in zip(masks, bundles, strict=True)
        ]
        try:
            if self.disk.is_full:
                return [False] * len(bundles)
            self._writing_ids = {update_id for update_id, _ in bundles}
            await self.disk.run_write(functools.partial(self._records.append_envelopes, records))
        except OSError as error:
            logger.warning("cannot write slices", extra={"error": str(error)})
            return [False] * len(bundles)
        finally:
            self._writing_ids = set()
        for update_id, mask in masks:
            self._update_entry(update_id, mask)
        return [True] * len(bundles)
