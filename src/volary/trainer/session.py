"""The background thread that does all of a trainer's network I/O."""

import asyncio
import contextlib
import logging
import math
import queue
import threading
import time
from collections.abc import Callable

import msgspec
import numpy as np

from volary.client.download import LocalModel, fetch_genesis
from volary.client.relay import Relay
from volary.event_loop import create_event_loop
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError, VolaryError
from volary.protocol.messages import UpdateState
from volary.trainer.config import TrainerConfig
from volary.trainer.evaluation import HoldoutReporter
from volary.trainer.events import Observer, ReadEvent
from volary.trainer.follower import ModelFollower, convert_missing_blob, follow_head, follow_roster
from volary.trainer.parameters import ParameterAdapter
from volary.trainer.privacy import has_local_policy
from volary.trainer.replica_clocks import ClockReadingClient
from volary.trainer.sender import UpdateSender
from volary.trainer.shared import SharedState
from volary.trainer.signals import defer_signals
from volary.trainer.starvation import follow_starvation
from volary.trainer.state import StateDirectory
from volary.trainer.version_mark import VersionMark

logger = logging.getLogger(__name__)

_CALL_TIMEOUT_SECONDS = 10.0


class Session:
    """Its public methods are for the user's thread. An error that ends the background thread is raised there."""

    model: LocalModel

    def __init__(
        self,
        config: TrainerConfig,
        directory: StateDirectory,
        observer: Observer | None,
        has_custom_encoder: bool,
        reporter: HoldoutReporter,
    ) -> None:
        self._config = config
        self._reporter = reporter
        self._has_custom_encoder = has_custom_encoder
        self._member_id = directory.record.member_id
        self._is_connected = False
        self._failure_time = -math.inf
        """When a wait last raised UnavailableError. A repeated call waits for `timeout_seconds` again."""
        self._follower: ModelFollower | None = None
        self._stop_requested = asyncio.Event()
        self._resources = contextlib.ExitStack()
        """The user's thread needs them until `stop`, also after an error of the background thread."""
        self._client = _create_client(config, directory)
        self.shared = SharedState(self._client, directory, observer, reporter.health)
        self.shared.has_local_policy = has_local_policy(config)

    def start(self, parameters: ParameterAdapter) -> None:
        """Return once the store has answered and `parameters` has the consortium's layout."""
        self._loop = create_event_loop()
        self._thread = threading.Thread(target=self._run_thread, args=(parameters,), name="volary", daemon=True)
        try:
            with defer_signals():
                self._thread.start()
            self.wait_until(lambda: self._is_connected)
        except BaseException:
            self.stop()
            raise

    def stop(self) -> None:
        self._call_in_loop(self._stop_requested.set)
        if self._thread.is_alive():
            self._thread.join()
        self._resources.close()

    def release_model(self) -> None:
        """Free the large buffers after `stop`. The ended tasks are in reference cycles, which are collected late."""
        self.model.close_undo_logs()
        self.model.values, self.model.lookahead, self.model.recent_deltas = np.empty(0, np.float32), None, None
        self._model_file.release_values()

    def notify_change(self) -> None:
        self._call_in_loop(self.shared.notify_change)

    def raise_background_error(self) -> None:
        if self.shared.error is not None:
            raise self.shared.error

    def wait_until(self, predicate: Callable[[], object], timeout: float = math.inf, needs_store: bool = True) -> bool:
        """Return whether `predicate` held within `timeout`. With `needs_store`, a long outage is UnavailableError."""
        end_time = time.monotonic() + timeout
        while True:
            self.raise_background_error()
            if predicate():
                return True
            now = time.monotonic()
            for activity, (start_time, failure_time, error) in self.shared.outages.items() if needs_store else ():
                # A repeated transfer may have been progressing since its last failure. A poll has no such phase.
                outage_end_time = now if activity == "poll" else failure_time
                if outage_end_time - max(start_time, self._failure_time) >= self._config.timeout_seconds:
                    self._failure_time = now
                    raise UnavailableError(f"gave up after {now - start_time:.0f} s: {error}") from error
            if now >= end_time:
                return False
            with contextlib.suppress(queue.Empty):
                self.shared.notifications.get(timeout=min(end_time - now, _CALL_TIMEOUT_SECONDS))

    def fetch_majority_time(self) -> float:
        """Raises UnavailableError unless a majority of the replicas answers."""
        self.raise_background_error()
        future = asyncio.run_coroutine_threadsafe(self._client.fetch_majority_time(), self._loop)
        future.add_done_callback(lambda _: self.shared.notifications.put(None))
        self.wait_until(future.done)
        return future.result()

    def _call_in_loop(self, callback: Callable[[], None]) -> None:
        with contextlib.suppress(RuntimeError):
            self._loop.call_soon_threadsafe(callback)

    def _run_thread(self, parameters: ParameterAdapter) -> None:
        try:
            with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
                runner.run(self._run_until_stopped(parameters))
        except BaseException as error:
            self.shared.error = self._explain_error(error)
        self.shared.notifications.put(None)
        if self._follower is not None:
            self._follower.save_checkpoint()
            self._reporter.save_references(self.model.layout)
            self._reporter.save_best_version()

    async def _run_until_stopped(self, parameters: ParameterAdapter) -> None:
        async with asyncio.TaskGroup() as group:
            task = group.create_task(self._run_tasks(parameters))
            await self._stop_requested.wait()
            task.cancel()

    async def _run_tasks(self, parameters: ParameterAdapter) -> None:
        shared, config = self.shared, self._config
        async with shared.client, contextlib.AsyncExitStack() as stack:
            await self._read_first_head()
            genesis = await shared.call_store("genesis", lambda: fetch_genesis(shared.client, shared.head))
            self.model, self._model_file, has_checkpoint = shared.directory.load_model(genesis)
            parameters.check_layout(self.model.layout)
            parameters.check_overlap()
            await shared.call_store("genesis", self._verify_position)
            if not has_checkpoint:
                self._seed_model(parameters)
            relay = None
            if config.relay is not None:
                relay = Relay(config.relay, shared.client, self._member_id, self.model.values.nbytes)
                await stack.enter_async_context(relay.serve(config.credentials))
            self._follower = ModelFollower(
                shared, relay, self.model, self._model_file, config.checkpoint_interval_seconds, self._reporter
            )
            self._follower.keep_history(config.history_versions)
            async with asyncio.TaskGroup() as group:
                group.create_task(follow_head(shared, self._follower, relay))
                group.create_task(follow_roster(shared, relay, roster_confirmed := asyncio.Event()))
                group.create_task(follow_starvation(shared))
                group.create_task(self._follower.run())
                group.create_task(self._reporter.send_reports(shared, relay, self.model.layout))
                await roster_confirmed.wait()
                sender = UpdateSender(shared, relay, self.model.layout, self._has_custom_encoder)
                group.create_task(sender.run())
                group.create_task(sender.maintain_upload_path())
                # Every bank fetches the first delta at the same moment, and each from a new connection otherwise.
                first_version = shared.head.head.version
                group.create_task(shared.client.prepare_download(lambda: shared.head.head.version == first_version))
                self._is_connected = True
                shared.notify_change()

    def _seed_model(self, parameters: ParameterAdapter) -> None:
        """Chunks in which `parameters` equal a snapshot need no download."""
        for name, tensor in self.model.layout.split(self.model.values).items():
            tensor[...] = parameters.read_tensor(name)

    async def _read_first_head(self) -> None:
        shared, directory = self.shared, self.shared.directory
        head = await shared.call_store("poll", shared.client.poll_head)
        directory.check_genesis(head.manifest.genesis_hash)
        sequence = await shared.call_store("poll", shared.client.fetch_last_sequence)  # A poll has one replica's word.
        head = msgspec.structs.replace(head, response=msgspec.structs.replace(head.response, last_sequence=sequence))
        # Saved work belongs to one sequence number, and the store accepts one update for each.
        run_id = directory.record.run_id
        if directory.record.witness.head is None or not await self._is_known_sequence(head.response.last_sequence):
            run_id, shared.is_directory_current = None, False
            directory.discard_residual()  # Before the record is saved, after which the directory counts as current.
        shared.last_sequence = head.response.last_sequence
        shared.version_mark = VersionMark(self._config.credentials.certificate.read_bytes(), run_id, head.head.version)
        self._resources.callback(shared.version_mark.close)
        await shared.save_record(genesis_hash=head.manifest.genesis_hash, run_id=shared.version_mark.run_id)
        shared.head = head
        shared.emit_event(ReadEvent(head.head.version, head.head.hash, head.head.epoch))

    async def _is_known_sequence(self, sequence: int) -> bool:
        """Return whether the state directory knows the update that the store accepted as number `sequence`."""
        shared, update = self.shared, self.shared.outbox
        if sequence <= shared.directory.get_last_sequence():
            return True
        if update is None or sequence > update.header.sequence:
            return False
        # If the store refused the outbox, a later process gave its number to another update.
        outcome = await shared.call_store(
            "submit", lambda: shared.client.get_outcome(update.update_id, update.header.base_version)
        )
        return outcome.state is not UpdateState.UNKNOWN

    async def _verify_position(self) -> None:
        """Forget the checkpoint's position unless the chain has it. Its values may still match a snapshot's chunks."""
        position, head, manifests = self.model.position, self.shared.head.head, list[bytes]()
        if position is None or (position.version, position.hash) == (head.version, head.hash):
            return
        if 0 <= position.version < head.version:
            try:
                manifests = await self.shared.client.get_manifests(position.version, position.version)
            except RefusalError as error:
                raise convert_missing_blob(error) from error
        if position.hash not in map(compute_hash, manifests):
            logger.warning("the model checkpoint is not version %d of this chain, so it is replaced", position.version)
            self.model.position = None

    def _explain_error(self, error: BaseException) -> BaseException:
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        if isinstance(error, RefusalError) and error.reason is Reason.NOT_A_MEMBER:
            message = f"the certificate of {self._member_id} is not in the roster: it was revoked or has not been added"
            return RefusalError(error.reason, message)
        if isinstance(error, OSError):
            return VolaryError(f"state_directory {self.shared.directory.path}: {error}")
        return error


def _create_client(config: TrainerConfig, directory: StateDirectory) -> ClockReadingClient:
    timeout = min(_CALL_TIMEOUT_SECONDS, config.timeout_seconds / 4)
    try:
        client = ClockReadingClient(config, timeout, directory.record.witness)
    except IntegrityError as error:
        raise directory.create_owner_error(f"another consortium: {error}") from error
    client.replace_replica_list(directory.record.get_replica_list(), directory.read_roster())
    return client
