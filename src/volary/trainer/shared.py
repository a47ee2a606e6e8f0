"""What the background tasks share with each other and with the user's thread."""

import asyncio
import logging
import queue
import time
from collections import deque
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec

from volary.client.heads import VerifiedHead
from volary.client.store_client import StoreClient
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import Outcome
from volary.retry import retry_operation
from volary.trainer.base import UnmergedPayload
from volary.trainer.events import Event, Observer
from volary.trainer.health import TrainerHealth
from volary.trainer.state import StateDirectory, Update
from volary.trainer.version_mark import VersionMark

logger = logging.getLogger(__name__)

T = TypeVar("T")


class SharedState:
    """Every attribute is replaced in one assignment, after which its writer calls `notify_change` on the event loop."""

    head: VerifiedHead
    """The newest head, once it is durable."""
    version_mark: VersionMark

    def __init__(
        self, client: StoreClient, directory: StateDirectory, observer: Observer | None, health: TrainerHealth
    ) -> None:
        self.client = client
        self.health = health
        client.encode_report = health.encode_report
        self.directory = directory
        self.outbox: Update | None = directory.load_outbox()
        self.is_outbox_acknowledged = False
        self.last_outcome: Outcome | None = None
        self.last_sequence = 0
        self.conflict_count = 0
        """The updates whose sequence number another process had used. It rises before the outbox is cleared."""
        self.unmerged_payloads: deque[UnmergedPayload] = deque()
        """Work that returns to the residual at the user's next call."""
        self.is_directory_current = True
        """Whether the state directory knew the trainer's last update when the session started."""
        self.has_local_policy = False
        """Whether the configuration or a ledger has a privacy policy."""
        self.is_work_private = False
        """Whether each new update is checked to have only the steps of privacy claims."""
        self.is_model_requested = False
        self.is_work_requested = False
        self.upload_seconds = 0.0
        """The duration of the last upload, scaled to the default density: 0 before the first, and for a small model."""
        self.upload_version_counts = (0, 0)
        """The versions that committed during each of the last two uploads. A single outage lengthens only one."""
        self.outages: dict[str, tuple[float, float, UnavailableError]] = {}
        """By activity: when it began to fail, when it last failed, and its last error."""
        self.error: BaseException | None = None
        self.notifications: queue.SimpleQueue[None] = queue.SimpleQueue()
        """Wakes the user's thread. Unlike a Condition, it has no lock that a KeyboardInterrupt could leave held."""
        self._observer = observer
        self._changed = asyncio.Event()
        self._record_lock = asyncio.Lock()

    def is_forbidden_by_policy(self, update: Update) -> bool:
        """Return whether a privacy policy applies, and `update` was computed without it."""
        has_policy = self.has_local_policy or bool(self.client.roster and self.client.roster.privacy)
        return has_policy and self.directory.read_private_payload_hash() != update.header.payload_hash

    def notify_change(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()
        if self.notifications.empty():
            self.notifications.put(None)

    async def wait_until(self, predicate: Callable[[], object]) -> None:
        while not predicate():
            await self._changed.wait()

    def emit_event(self, event: Event) -> None:
        self.health.observe_event(event)
        fields = msgspec.to_builtins(event)
        level = logging.INFO if "update_id" in fields else logging.DEBUG
        logger.log(level, "%s %s", fields["event"], fields.get("update_id") or fields["version"], extra=fields)
        if self._observer is not None:
            self._observer(event)

    async def save_record(self, **changes: object) -> None:
        """Make the client's witness durable, and with it the replica list."""
        async with self._record_lock:
            record = msgspec.structs.replace(
                self.directory.record,
                witness=self.client.witness,
                replica_list=self.client.replica_list,
                last_sequence=self.last_sequence,
                **changes,
            )
            if record != self.directory.record:
                await asyncio.to_thread(self.directory.save_record, record)

    async def call_store(self, activity: str, operation: Callable[[], Awaitable[T]]) -> T:
        """Repeat `operation` for as long as the store is unavailable, and record the outage meanwhile."""

        async def attempt() -> T:
            try:
                return await operation()
            except UnavailableError as error:
                if activity not in self.outages:
                    logger.warning("%s failed and will be retried: %s", activity, error)
                start_time = self.outages.get(activity, (time.monotonic() - self.client.timeout,))[0]
                self.outages = {**self.outages, activity: (start_time, time.monotonic(), error)}
                self.notify_change()
                raise

        try:
            return await retry_operation(attempt)
        finally:
            self.clear_outage(activity)

    def clear_outage(self, activity: str) -> None:
        """The end of an outage of the polls ends all others: their next failure would have a new cause."""
        if activity in self.outages:
            self.outages = {name: outage for name, outage in self.outages.items() if activity not in (name, "poll")}
