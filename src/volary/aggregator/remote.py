"""The remote aggregator: recomputes every committed version, independently of the replicas.

It keeps no state of its own. Its report in the store tells it where to resume.
"""

import asyncio
import logging
import time

from volary.aggregator.recomputation import SharedResources, fetch_encoded_manifest, find_mismatch
from volary.aggregator.reports import VersionResult, authenticate_reports, publish_results
from volary.client.store_client import StoreClient
from volary.concurrency import cancel_tasks, run_periodically, run_until_error
from volary.identity.signatures import Signer
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import IntegrityError, RefusalError
from volary.protocol.verification import describe_alarm
from volary.protocol.version_ranges import VersionRanges, collect_ranges, subtract_ranges

HEAD_POLL_INTERVAL = 1.0
ROSTER_POLL_INTERVAL = 1.0
REPORT_INTERVAL = 1.0
REMINDER_INTERVAL = 60.0
"""Between two log lines for an alarm, and between two attempts at a version that could not be recomputed."""

_MAX_CONCURRENCY = 8
"""Of versions. Each needs over 20 round trips in sequence, and has four requests in flight."""
_MAX_BUFFERED_BYTES = 2**30
"""Of the updates of those versions."""

logger = logging.getLogger(__name__)


class RemoteAggregator:
    def __init__(self, client: StoreClient, signer: Signer, thread_count: int) -> None:
        self._client = client
        self._signer = signer
        self._thread_count = thread_count
        self._resources = SharedResources()
        self._unpublished_results: dict[int, VersionResult] = {}
        self._skipped_versions: set[int] = set()
        self._has_report = self._is_behind = False
        self._next_reminder_time = 0.0

    async def run_forever(self) -> None:
        await run_until_error(
            run_periodically(self._client.confirm_roster, ROSTER_POLL_INTERVAL),
            run_periodically(self._verify_new_versions, HEAD_POLL_INTERVAL),
        )

    async def _verify_new_versions(self) -> None:
        try:
            await self.verify_committed_versions()
        except IntegrityError as error:
            # A store that lost versions contradicts its earlier answers until it is restored.
            logger.error("the store's answers are inconsistent: %s", error)
            self._unpublished_results.clear()

    async def verify_committed_versions(self) -> None:
        """Recompute and report each retained version that this member's report lacks.

        A report takes about a dozen round trips, so it is published beside the recomputations.
        """
        report_time, versions = time.monotonic(), await self._list_unchecked_versions()
        tasks: dict[asyncio.Task[bool], int] = {}
        publication: asyncio.Task[None] | None = None
        try:
            while versions or tasks:
                while versions and len(tasks) < self._get_concurrency():
                    version = versions.pop(-1 if self._is_behind else 0)
                    tasks[asyncio.create_task(self._verify_version(version))] = version
                done, _ = await asyncio.wait(tasks, timeout=HEAD_POLL_INTERVAL, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    # Once retention has overtaken a download, the next oldest version would expire during its own.
                    self._is_behind |= not task.result()
                    del tasks[task]
                if time.monotonic() - report_time >= REPORT_INTERVAL:
                    if self._is_behind or (tasks and not versions):  # Versions are committed and expire meanwhile.
                        versions = sorted({*await self._list_unchecked_versions()} - {*tasks.values()})
                    if publication is None or publication.done():
                        await (publication or asyncio.sleep(0))
                        publication = asyncio.create_task(self._publish_results())
                    report_time = time.monotonic()
            await (publication or asyncio.sleep(0))
        finally:
            await cancel_tasks([*tasks, *filter(None, [publication])])
        self._is_behind = False
        await self._publish_results()

    def _get_concurrency(self) -> int:
        size = self._resources.buffer_bytes
        return max(1, min(_MAX_CONCURRENCY, _MAX_BUFFERED_BYTES // size)) if size else 1

    async def _list_unchecked_versions(self) -> list[int]:
        unpublished_versions = list(self._unpublished_results)  # They may be published after the read.
        head = (await self._client.poll_head()).head
        response = await self._client.get_own_report()
        report = authenticate_reports(self._client.verifier, response.reports).get(self._signer.identity.member_id)
        self._has_report = report is not None
        matched, mismatched = (report.matched, report.mismatched) if report else ((), ())
        self._remind_if_due(mismatched)
        checked = matched + mismatched + collect_ranges([*unpublished_versions, *self._skipped_versions])
        ranges = subtract_ranges([(response.first_retained_version, head.version)], checked)
        return [version for first, last in ranges for version in range(first, last + 1)]

    def _remind_if_due(self, mismatched: VersionRanges) -> None:
        if time.monotonic() >= self._next_reminder_time:
            self._next_reminder_time = time.monotonic() + REMINDER_INTERVAL
            self._skipped_versions.clear()
            if mismatched:
                logger.critical("alarm: %s", describe_alarm(self._signer.identity.member_id, mismatched))

    async def _verify_version(self, version: int) -> bool:
        """Return False if the version cannot be recomputed."""
        try:
            manifest = await fetch_encoded_manifest(self._client, version)
            mismatch = await find_mismatch(self._client, manifest, self._thread_count, self._resources)
        except (RefusalError, IntegrityError) as error:
            logger.warning("version %d cannot be verified: %s", version, error, extra={"version": version})
            self._skipped_versions.add(version)
            return False
        self._unpublished_results[version] = VersionResult(compute_hash(manifest), mismatch is None)
        if mismatch is None:
            logger.info("version verified", extra={"version": version})
        else:
            logger.critical("alarm: version %d is wrong: %s", version, mismatch, extra={"version": version})
        return True

    async def _publish_results(self) -> None:
        """Even an empty report tells the store to expect this member's results."""
        if self._unpublished_results or not self._has_report:
            await publish_results(self._client, self._signer, results := dict(self._unpublished_results))
            self._has_report = True
            for version in results:
                del self._unpublished_results[version]
