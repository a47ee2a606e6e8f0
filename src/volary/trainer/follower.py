"""Keeps the head, the roster and the SDK's copy of the model current."""

import asyncio
import contextlib
import functools
import logging
import time

from volary.client.download import (
    LocalModel,
    RollingDownload,
    Route,
    create_lookahead,
    find_undoing_rollback,
    follow_route,
    plan_route,
)
from volary.client.heads import VerifiedHead
from volary.client.progress import show_progress
from volary.client.relay import Relay
from volary.client.store_client import POLL_SECONDS
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.messages import HeadResponse
from volary.protocol.roster import Parameters
from volary.retry import add_jitter
from volary.trainer import delta_cache, model_history
from volary.trainer.decoded_deltas import prepare_delta
from volary.trainer.evaluation import HoldoutReporter
from volary.trainer.events import AppliedEvent, ReadEvent
from volary.trainer.late_heads import LateHeadCheck
from volary.trainer.shared import SharedState
from volary.trainer.state import VectorFile

logger = logging.getLogger(__name__)

ROSTER_CONFIRMATION_SECONDS = 540.0
"""Leaves a minute of the documented 10 for the requests."""
ROSTER_RELAY_SECONDS = 5.0
"""A relay's false progress must not delay a revocation or a privacy policy for longer."""

_STARVATION_HEAD_AGE_SECONDS = 8.0
_CATCH_UP_SECONDS = 15.0
"""A route of several blobs that takes longer than this at `downlink_bytes_per_second` is a catch-up."""
_POLL_RESPONSE_SIZE = 4000
_MAX_POLL_INTERVAL_SECONDS = 10.0
_MIN_HISTORY_SECONDS = 40.0
"""A model that downloads faster at `downlink_bytes_per_second` needs no history."""
_HISTORY_PIN_COUNT = 2
_CACHED_MANIFEST_COUNT = 32
_SMALL_BUFFER_SIZE = 128
_SHORT_POLL_SECONDS = 2.0
"""Notices a paused replica sooner. Used where the next commit may depend on this one trainer: while the store may
starve, and with a small buffer."""
_LARGE_BUFFER_SIZE = 1000
_LONG_POLL_SECONDS = 10.0
"""With thousands of trainers, polls are most of a replica's requests, and must not multiply when a commit is late."""


def select_poll_timeout(response: HeadResponse, head_age_seconds: float, has_update: bool) -> float:
    buffer_size = response.parameters.buffer_size
    if buffer_size > _LARGE_BUFFER_SIZE:
        return _SHORT_POLL_SECONDS if response.is_starving and not has_update else _LONG_POLL_SECONDS
    may_starve = not has_update and head_age_seconds > _STARVATION_HEAD_AGE_SECONDS
    return _SHORT_POLL_SECONDS if may_starve or buffer_size <= _SMALL_BUFFER_SIZE else POLL_SECONDS


async def follow_head(shared: SharedState, follower: "ModelFollower", relay: Relay | None) -> None:
    """Long-poll the head. A new head is saved before anything else sees it, so a restart never reads a lower one."""
    change_time, late_heads = time.monotonic(), relay and LateHeadCheck(relay.cache)

    async def poll_head() -> VerifiedHead:
        head, update = shared.head, shared.outbox
        timeout = select_poll_timeout(head.response, time.monotonic() - change_time, update is not None)
        update_id, polled = update.update_id if update else None, head.response.outcome
        if polled is not None and polled.update_id == update_id and polled.version is not None:
            update_id = None  # The sender has its outcome, and the store then reports that of the next update.
        start_time, endpoints = time.monotonic(), shared.client.replicas.rank_endpoints()
        result = await shared.client.poll_head(head.head.version, timeout, head.response.is_starving, update_id)
        if late_heads and result.head != head.head and shared.client.storage.is_used:
            late_heads.check_poll(endpoints[0], result.manifest, start_time, time.monotonic())
        return result

    def is_download_current() -> bool:
        return not shared.is_model_requested or follower.model_version >= shared.head.head.version - 1

    while True:
        head = await shared.call_store("poll", poll_head)
        if head.head != shared.head.head:
            change_time = time.monotonic()
            await shared.save_record()
            shared.emit_event(ReadEvent(head.head.version, head.head.hash, head.head.epoch))
            follower.record_manifest(head)
        shared.head = head
        shared.notify_change()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_compute_poll_interval(head.response.parameters)):
                await shared.wait_until(is_download_current)


def _compute_poll_interval(parameters: Parameters) -> float:
    """Return the interval at which a bank polls while it is behind: a tenth of `downlink_bytes_per_second`."""
    polled_size = parameters.max_trainers_per_bank * _POLL_RESPONSE_SIZE
    return min(10 * polled_size / parameters.downlink_bytes_per_second, _MAX_POLL_INTERVAL_SECONDS)


async def follow_roster(shared: SharedState, relay: Relay | None, confirmed: asyncio.Event) -> None:
    """Apply each new roster. Set `confirmed` once the rosters that a majority of the replicas name were applied.

    The first one comes from the store, because relays authorize their peers by it.
    """
    client = shared.client

    async def fetch_from_relay(kind: BlobKind, name: str) -> bytes:
        assert relay is not None
        with contextlib.suppress(TimeoutError):
            return await asyncio.wait_for(relay.fetch_blob(kind, name), ROSTER_RELAY_SECONDS)
        return await client.get_blob(kind, name)

    async def fetch_roster() -> str:
        roster_hash = shared.head.response.roster_hash
        try:
            await client.follow_roster(roster_hash, fetch_from_relay if relay and client.roster else None)
        except RefusalError as error:
            raise convert_missing_blob(error) from error
        await asyncio.to_thread(shared.directory.save_roster, client.signed_roster)
        return roster_hash

    async def confirm_periodically() -> None:
        while True:
            next_time = time.monotonic() + add_jitter(ROSTER_CONFIRMATION_SECONDS)
            await client.confirm_roster()
            await shared.save_record()
            confirmed.set()
            await asyncio.sleep(next_time - time.monotonic())

    roster_hash = await shared.call_store("roster", fetch_roster)
    async with asyncio.TaskGroup() as group:
        group.create_task(confirm_periodically())  # A replica that names an unknown roster must not delay it.
        while True:
            await shared.wait_until(lambda: shared.head.response.roster_hash != roster_hash)  # noqa: B023
            roster_hash = await shared.call_store("roster", fetch_roster)
            await shared.save_record()
            shared.notify_change()


class ModelFollower:
    """Downloads nothing until the model is first requested; then applies each version in the background."""

    def __init__(
        self,
        shared: SharedState,
        relay: Relay | None,
        model: LocalModel,
        file: VectorFile,
        checkpoint_interval: float,
        reporter: HoldoutReporter,
    ) -> None:
        self._shared = shared
        self._relay = relay
        self._model = model
        self._file = file
        self._reporter = reporter
        self._deltas = delta_cache.DeltaCache(shared.directory.path / "deltas")
        if relay is not None:
            relay.cache.saved_deltas = self._deltas
        self._checkpoint_interval = checkpoint_interval
        self._checkpoint_time = time.monotonic()
        self._has_unsaved_changes = False
        self._has_fetched_chunks = False
        """If not, the program has created version 0 itself, and an early checkpoint would save no download."""
        self._manifests: dict[str, Manifest] = {}
        self._applied_version = -1
        self._history: model_history.ModelHistory | None = None
        self._snapshot_version: int | None = None
        """The snapshot at which an unfinished route starts."""
        partial_version, head = file.partial_version, shared.head
        if partial_version is not None and not head.response.oldest_version <= partial_version <= head.head.version:
            partial_version = None
        self._rolling_download = RollingDownload(shared.client, model, self._fetch_blob, partial_version)

    @property
    def model_version(self) -> int:
        """-1 while the model is no version."""
        return -1 if (position := self._model.position) is None else position.version

    def record_manifest(self, head: VerifiedHead) -> None:
        """A model that is a few versions behind then needs no request for their manifests."""
        self._manifests[head.head.hash] = head.manifest
        if len(self._manifests) > _CACHED_MANIFEST_COUNT:
            del self._manifests[next(iter(self._manifests))]

    def keep_history(self, version_count: int) -> None:
        downlink_rate = self._shared.head.response.parameters.downlink_bytes_per_second
        if version_count > 0 and self._model.values.nbytes > _MIN_HISTORY_SECONDS * downlink_rate:
            directory = self._shared.directory.path / model_history.DIRECTORY_NAME
            self._history = model_history.ModelHistory(directory, self._model, version_count)
            self._model.on_version = self._history.record_version

    async def run(self) -> None:
        shared = self._shared
        await shared.wait_until(lambda: shared.is_model_requested)
        while True:
            await shared.wait_until(self._is_behind)
            await shared.call_store("download", self._advance_model)

    def save_checkpoint(self) -> None:
        """A checkpoint only saves downloads, so training continues if it cannot be written."""
        if self._has_unsaved_changes:
            try:
                self._file.partial_version = self._rolling_download.version if self._model.position is None else None
                self._file.save_values(self._model.position)
                self._deltas.delete_deltas()
            except OSError as error:
                logger.warning("cannot save the model checkpoint: %s", error)
            self._checkpoint_time, self._has_unsaved_changes = time.monotonic(), False

    def _is_behind(self) -> bool:
        position = self._model.position
        return position is None or position.hash != self._shared.head.head.hash or self._model.lookahead is None

    async def _advance_model(self) -> None:
        try:
            await self._restore_from_history(head := self._shared.head)
            if self._model.position is None or self._model.position.hash != head.head.hash:
                if (route := await self._plan_route(head)) is None:
                    return
                await self._download_head(head, route)
                if self._is_undone(head):
                    return
            if self._model.lookahead is None:
                await self._download_lookahead(head.manifest)
            await self._delete_expired_history()
        except RefusalError as error:
            self._shared.client.replicas.demote_preferred()  # Its hints have selected the route.
            raise convert_missing_blob(error) from error

    def _is_undone(self, head: VerifiedHead) -> bool:
        """Return whether a rollback followed `head`, so that its remaining deltas may be useless."""
        return self._shared.head.response.rollback_version > head.head.version

    async def _download_lookahead(self, manifest: Manifest) -> None:
        """The model is at the version of `manifest`."""
        delta = b""
        if manifest.lookahead and manifest.delta_hash and manifest.delta_size:
            delta = await self._fetch_blob(BlobKind.DELTA, manifest.delta_hash, manifest.delta_size)
        self._model.lookahead = create_lookahead(manifest, delta)
        self._shared.notify_change()

    async def _restore_from_history(self, head: VerifiedHead) -> None:
        if self._history is None or self._model.position is None:
            return
        if rollback := await find_undoing_rollback(self._shared.client, head, self._model.position.version):
            await asyncio.to_thread(self._history.restore_version, *rollback)
            if (version := self._record_change()) is not None:
                await self._copy_for_evaluation(head, version, is_due=False)

    async def _copy_for_evaluation(self, head: VerifiedHead, version: int, is_due: bool) -> None:
        if (is_rollback := version == head.response.rollback_version > 0) or is_due:
            self._reporter.lost_versions = head.response.lost_versions
            member_count = len(roster.members) if (roster := self._shared.client.roster) else 0
            await asyncio.to_thread(
                self._reporter.retain_version, version, self._model, is_due, is_rollback, member_count
            )

    async def _delete_expired_history(self) -> None:
        if self._history is not None and self._history.needs_deletion:
            state = await self._shared.client.get_state()
            pins = [*state.pins[-_HISTORY_PIN_COUNT:], *([] if state.best_version is None else [state.best_version])]
            pins += await asyncio.to_thread(self._reporter.list_pinned_versions, self._model.layout)
            await asyncio.to_thread(self._history.delete_expired, self._shared.head.head.version, pins)

    def _record_change(self) -> int | None:
        """Announce a change of the model. Return its version if that is new."""
        self._has_unsaved_changes, version = True, None
        if (position := self._model.position) is not None and position.version > self._applied_version:
            self._applied_version = version = position.version
            self._shared.version_mark.raise_version(version)
            self._shared.emit_event(AppliedEvent(position.version, position.hash))
        self._shared.clear_outage("download")
        self._shared.notify_change()
        return version

    async def _plan_route(self, head: VerifiedHead) -> Route | None:
        """If retention has outrun a download, the next would fare no better: download a part, and return None."""
        version, oldest_version = self._snapshot_version, head.response.oldest_version
        is_outrun = version is not None and max(version, self.model_version) < oldest_version
        if is_outrun or self._rolling_download.version is not None:
            route = await self._rolling_download.download_part(head)
            self._record_change()
            await self._save_checkpoint_if_due()
            return route
        fetch_cached_chunk = functools.partial(self._relay.fetch_cached_blob, BlobKind.CHUNK) if self._relay else None
        route = await plan_route(
            self._shared.client, self._model, head, head.head.version, fetch_cached_chunk, self._manifests
        )
        self._snapshot_version = route.start[0].version if route.start else None
        return route

    async def _download_head(self, head: VerifiedHead, route: Route) -> None:
        total_size = route.size
        due_version = self._reporter.select_version([manifest for _, manifest in route.steps])
        seconds = total_size / head.response.parameters.downlink_bytes_per_second
        if self._relay is not None:
            self._relay.is_catching_up = seconds > _CATCH_UP_SECONDS and len(route.chunks) + len(route.steps) > 1
        with show_progress(f"Downloading version {head.head.version}") as report_progress:
            async with contextlib.aclosing(follow_route(self._model, route, self._fetch_blob)) as transferred_sizes:
                async for transferred_size in transferred_sizes:
                    report_progress(transferred_size, total_size)
                    if (version := self._record_change()) is not None:
                        await self._copy_for_evaluation(head, version, version == due_version)
                    await self._save_checkpoint_if_due()
                    if self._model.position is not None and self._is_undone(head):
                        break
        self._snapshot_version = None
        if route.start is not None and (route.start[0].version > 0 or self._has_fetched_chunks):
            await asyncio.to_thread(self.save_checkpoint)

    async def _save_checkpoint_if_due(self) -> None:
        if time.monotonic() - self._checkpoint_time >= self._checkpoint_interval:
            await asyncio.to_thread(self.save_checkpoint)

    async def _fetch_blob(self, kind: BlobKind, name: str, size: int) -> bytes:
        if name in self._deltas.names and (cached := await asyncio.to_thread(self._deltas.load_delta, name)):
            return cached
        start_time = time.monotonic()
        data = await self._download_blob(kind, name, size)
        self._has_fetched_chunks |= kind is BlobKind.CHUNK
        if kind is BlobKind.DELTA and time.monotonic() - start_time >= delta_cache.MIN_DOWNLOAD_SECONDS:
            await asyncio.to_thread(self._deltas.save_delta, name, data)
        if self._model.recent_deltas is not None and name == self._shared.head.manifest.delta_hash:
            await asyncio.to_thread(prepare_delta, self._model.layout, data)
        return data

    async def _download_blob(self, kind: BlobKind, name: str, size: int) -> bytes:
        try:
            if self._relay is not None:
                return await self._relay.fetch_blob(kind, name, size)
            return await self._shared.client.get_blob(kind, name)
        except IntegrityError as error:
            raise UnavailableError(str(error)) from error


def convert_missing_blob(error: RefusalError) -> Exception:
    """A blob that retention deleted or that awaits repair calls for a new attempt, planned from the newest head."""
    if error.reason in (Reason.NOT_FOUND, Reason.NOT_RETAINED):
        return UnavailableError(str(error))
    return RefusalError(error.reason, error.message, error.expected)
