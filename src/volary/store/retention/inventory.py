"""Compares this replica's disk with everything that the store keeps.

Invariant: `is_complete` holds only while a recent comparison found nothing missing, so that an operator who waits for
it before taking the next replica's disk loses nothing.
"""

import logging
import math
import time
from collections import deque

from volary.protocol.durability import Inventory
from volary.protocol.version_ranges import collect_ranges, merge_ranges
from volary.store.retention.archive import Archive
from volary.store.retention.chain_repair import ChainRepair
from volary.store.retention.payloads import RetainedPayloads
from volary.store.retention.scrubbing import Scrubber
from volary.store.segments.repair import SegmentRepair
from volary.store.submit.payload_repair import PayloadRepair

MAX_INVENTORY_AGE_SECONDS = 6.0
"""After a longer pause or partition, a replica does not know what it has missed."""
MAX_OVERLOADED_AGE_SECONDS = 20.0
"""If the last two inventories were slow too, three times their interval is permitted, up to this."""

logger = logging.getLogger(__name__)


class InventoryChecker:
    def __init__(
        self,
        archive: Archive,
        chain_repair: ChainRepair,
        payloads: RetainedPayloads,
        payload_repair: PayloadRepair,
        scrubber: Scrubber,
        segment_repair: SegmentRepair,
    ) -> None:
        self._archive = archive
        self._chain_repair = chain_repair
        self._payloads = payloads
        self._payload_repair = payload_repair
        self._scrubber = scrubber
        self._segment_repair = segment_repair
        self._complete_time = self._inventory_time = -math.inf
        self._intervals = deque([0.0], 2)
        self._head_version = 0
        self._unfetched_ids: set[str] = set()
        self._had_unreadable_files = False
        self.inventory: Inventory | None = None

    @property
    def is_complete(self) -> bool:
        is_recent = time.monotonic() - self._complete_time < self._get_max_age()
        has_chain = self._chain_repair.is_checked and self._segment_repair.is_complete
        return is_recent and has_chain and self._scrubber.is_clean

    def _get_max_age(self) -> float:
        return max(MAX_INVENTORY_AGE_SECONDS, min(3 * min(self._intervals), MAX_OVERLOADED_AGE_SECONDS))

    async def update_inventory(self) -> None:
        was_clean = self._scrubber.is_clean
        plan = await self._archive.update_plan()
        model_versions = await self._archive.list_missing_versions(plan)
        has_unreadable_files = bool(model_versions) and await self._archive.has_unreadable_files()
        payload_versions = await self._payloads.find_missing_payloads(plan.head_version)
        unfetched_ids = await self._payload_repair.list_unfetched()
        # A write waits for a majority only, so the blobs that are new since the last inventory may still be in transit.
        was_complete = self.is_complete
        has_recent_inventory = time.monotonic() - self._inventory_time < self._get_max_age()
        last_version = self._head_version if has_recent_inventory else plan.head_version
        # Retention may have deleted the oldest ones meanwhile.
        current_plan = self._archive.get_plan()
        expired_version = current_plan.head_version - plan.config.update_versions
        versions = self._chain_repair.missing_versions.union(
            version for version in model_versions if version <= last_version and current_plan.is_retained(version)
        )
        payload_count = sum(expired_version < version <= last_version for version in payload_versions.values())
        payload_count += len(unfetched_ids & self._unfetched_ids if has_recent_inventory else unfetched_ids)
        ranges = merge_ranges([*collect_ranges(versions), *self._segment_repair.list_missing_versions()])
        # A read error may have ended just after `model_versions` was listed.
        may_be_unreadable = bool(model_versions) and (has_unreadable_files or self._had_unreadable_files)
        unarchived_count = self._segment_repair.count_unarchived_versions(plan.head_version, plan.lost_versions)
        self.inventory = Inventory(
            current_plan.oldest_version, ranges, payload_count, may_be_unreadable, unarchived_count
        )
        self._had_unreadable_files = has_unreadable_files
        self._head_version, self._unfetched_ids = plan.head_version, unfetched_ids
        if math.isfinite(self._inventory_time):
            self._intervals.append(time.monotonic() - self._inventory_time)
        self._inventory_time = time.monotonic()
        self._complete_time = -math.inf if ranges or payload_count or not was_clean else self._inventory_time
        if self.is_complete and not was_complete:
            logger.info("ready", extra={"version": plan.head_version})
        elif was_complete and not self.is_complete:
            logger.warning("repairing", extra={"missing_versions": ranges, "missing_payload_count": payload_count})
