"""One process of the load generator. Each identity has its own certificate, connections and long poll."""

import asyncio
import contextlib
import gc
import heapq
import json
import random
import re
import time
from collections import Counter

from benchmarks.store_load.setup import TRAINERS_PER_BANK, get_trainer_id, load_payloads
from volary.client.download import CONCURRENT_FETCH_COUNT
from volary.client.store_client import POLL_SECONDS, StoreClient
from volary.client.transport import Transport
from volary.codec.slicing import compute_payload_root
from volary.codec.sparse import get_max_payload_size
from volary.concurrency import cancel_tasks, map_concurrently
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import RefusalError, UnavailableError, VolaryError
from volary.protocol.messages import UpdateState
from volary.protocol.update import UpdateHeader, compute_update_id
from volary.testbed.checking.history import AckEvent, HistoryWriter, OutcomeEvent, ReadEvent, RefusalEvent, SubmitEvent
from volary.trainer.follower import select_poll_timeout
from volary.trainer.sender import LARGE_UPDATE_SIZE

CLIENT_TIMEOUT = 120
CONNECT_CONCURRENCY = 12
FINAL_POLL_DELAY = 1.0
"""Every machine has stopped submitting by then."""
FINAL_POLL_TIMEOUT = 10.0
FINAL_POLL_CONCURRENCY = 100
LAG_INTERVAL = 0.05
RESOLVED_STATES = (UpdateState.MERGED, UpdateState.REJECTED)


class Identity:
    def __init__(self, index, client, payload, slice_root, history, on_idle):
        self.index, self.trainer = index, get_trainer_id(index)
        self.period = random.Random(index).paretovariate(1.0)
        self.due_time = random.Random(-index).random() * self.period
        self._client, self._payload, self._payload_hash = client, payload, compute_hash(payload)
        self._slice_root, self._history, self._on_idle = slice_root, history, on_idle
        self._sequence, self._update_id, self._version = 0, None, -1

    async def connect(self):
        """Open two connections, as a running trainer has: one for the long poll and one for transfers."""
        head, _ = await asyncio.gather(self._client.poll_head(), self._client.poll_head())
        self._sequence, self._version = head.response.last_sequence, head.head.version

    async def drop_connections(self):
        transport = self._client._transport
        await self._client.__aenter__()
        await transport.aclose()

    async def submit_update(self):
        root = self._slice_root if self._client.storage.is_listed else ""
        header = UpdateHeader(self.trainer, self._sequence + 1, self._version, self._payload_hash, slice_root=root)
        update_id = self._update_id = compute_update_id(header)
        self._history.record_event(SubmitEvent(self.trainer, update_id, self._version, len(self._payload)))
        try:
            await self._client.submit_update(header, self._payload)
        except RefusalError as error:
            self._history.record_event(RefusalEvent(self.trainer, update_id, error.reason))
            self._finish_update()
        except UnavailableError:  # The update stays unanswered, and the trainer waits for its outcome.
            pass
        else:
            self._history.record_event(AckEvent(self.trainer, update_id))

    async def record_pending_update(self):
        """The report asks only about the other updates, which takes it several round trips for each."""
        if self._update_id:
            with contextlib.suppress(TimeoutError, VolaryError):
                head = await asyncio.wait_for(self._client.poll_head(update_id=self._update_id), FINAL_POLL_TIMEOUT)
                if (outcome := head.response.outcome) and outcome.state is UpdateState.PENDING:
                    self._history.record_event(OutcomeEvent(self.trainer, outcome.update_id, outcome.state, None))

    def _finish_update(self):
        self._update_id = None
        self._on_idle(self)

    async def follow_head(self):
        while True:
            with contextlib.suppress(UnavailableError):
                await self._poll_heads()

    async def _poll_heads(self):
        """The first trainer of each bank also downloads every delta, as the bank's relay would."""
        is_starving, timeout, change_time = False, POLL_SECONDS, time.monotonic()
        while True:
            head = await self._client.poll_head(self._version, timeout, is_starving, self._update_id)
            change_time = change_time if head.head.version == self._version else time.monotonic()
            timeout = select_poll_timeout(head.response, time.monotonic() - change_time, bool(self._update_id))
            is_starving = head.response.is_starving
            previous_version, self._version = self._version, head.head.version
            if self._version == previous_version:
                continue
            self._history.record_event(ReadEvent(self.trainer, self._version, head.head.hash))
            await self._check_outcome(head)
            if self.index % TRAINERS_PER_BANK == 0:
                await self._download_deltas(previous_version + 1, head.manifest)

    async def download_model(self, start_time, bank, path):
        """Append the duration and the transferred size to `path`. Like relays, `bank` shares the chunks."""

        async def download_chunk(name):
            await bank[int(name, 16) % len(bank)]._client.get_blob(BlobKind.CHUNK, name, received := bytearray())
            return len(received)

        await asyncio.sleep(start_time - time.time())
        with contextlib.suppress(UnavailableError):
            snapshot = await self._client.get_snapshot(self._version)
            size = sum(await map_concurrently(download_chunk, snapshot.chunk_hashes, CONCURRENT_FETCH_COUNT))
            with path.open("a") as file:
                print(time.time() - start_time, size, file=file)

    async def _check_outcome(self, head):
        outcome = head.response.outcome
        if self._update_id and outcome is None and head.response.last_sequence > self._sequence:
            outcome = (await self._client.poll_head(update_id=self._update_id)).response.outcome
        if outcome and outcome.update_id == self._update_id and outcome.state in RESOLVED_STATES:
            self._history.record_event(OutcomeEvent(self.trainer, outcome.update_id, outcome.state, outcome.version))
            self._sequence += 1
            self._finish_update()

    async def _download_deltas(self, first_version, newest):
        skipped = (
            await self._client.get_manifests(first_version, newest.version - 1)
            if first_version < newest.version
            else []
        )
        for manifest in [*(decode_object(data, Manifest) for data in skipped), newest]:
            await self._client.get_blob(BlobKind.DELTA, manifest.delta_hash)


def count_failed_requests():
    """Return a counter of the errors and cancellations of this process's requests, which grows from now on."""
    counts, send_request = Counter(), Transport.send_request

    async def send_and_count(transport, url, request, *arguments):
        try:
            return await send_request(transport, url, request, *arguments)
        except (VolaryError, asyncio.CancelledError) as error:
            counts[re.sub(r"[0-9a-f]{64}|\d+", "", f"{type(error).__name__} {error}")[:70]] += 1
            raise

    Transport.send_request = send_and_count
    return counts


async def record_loop_lag(path):
    """A late timer shows that this process, and not the store, adds to the measured latency."""
    with path.open("w", buffering=1) as file:
        while True:
            due_time = time.monotonic() + LAG_INTERVAL
            await asyncio.sleep(LAG_INTERVAL)
            print(time.monotonic() - due_time, file=file)


async def generate_load(run, indices, options, history_path, wait_for_start):
    """Poisson arrivals, each from the idle identity with the earliest due time; periods are Pareto-distributed."""
    idle, has_idle, submits = [], asyncio.Event(), set()

    def add_idle(identity):
        heapq.heappush(idle, (identity.due_time, identity.index, identity))
        has_idle.set()

    async def submit_updates(group):
        due_time = time.time()
        while True:
            burst_rate, burst_start, burst_end = options.burst
            rate = burst_rate if burst_start <= time.time() - start_time < burst_end else options.rate
            due_time = max(due_time, time.time() - 1) + random.expovariate(rate * len(indices) / run.identity_count)
            await asyncio.sleep(due_time - time.time())
            while not idle:
                has_idle.clear()
                await has_idle.wait()
            *_, identity = heapq.heappop(idle)
            identity.due_time += identity.period
            submits.add(task := group.create_task(identity.submit_update()))
            task.add_done_callback(submits.discard)

    async with contextlib.AsyncExitStack() as stack:
        history = stack.enter_context(contextlib.closing(HistoryWriter(history_path)))
        identities, clients = [], []
        payloads = load_payloads(run.layout, indices, options.payload_cache, options.entry_count)
        for index, payload in zip(indices, payloads, strict=True):
            client = StoreClient(run.get_client_config(get_trainer_id(index)), CLIENT_TIMEOUT)
            await stack.enter_async_context(client)
            root = compute_payload_root(run.layout, payload)
            identities.append(Identity(index, client, payload, root, history, add_idle))
            add_idle(identities[-1])
            clients.append(client)
        roster, _ = await clients[0].get_roster()
        for client in clients:
            client.storage.apply_roster(roster)
            if client.storage.is_listed and random.random() < options.skew:
                max(client.storage.nodes.rank_endpoints(), key=lambda endpoint: endpoint.url).rank = 0.0
        for client in clients[1:]:  # A running trainer has the roster already.
            client.replace_replica_list(clients[0].replica_list)
        async with asyncio.TaskGroup() as group:
            loops = []

            async def start_identity(identity):
                await identity.connect()
                loops.append(group.create_task(identity.follow_head()))

            await map_concurrently(start_identity, identities, concurrency=CONNECT_CONCURRENCY)
            start_time = await asyncio.to_thread(wait_for_start)
            gc.freeze()
            gc.set_threshold(100_000)
            if get_max_payload_size(run.layout) >= LARGE_UPDATE_SIZE:
                loops += [group.create_task(client.maintain_upload_path()) for client in clients]
            await asyncio.sleep(start_time - time.time())
            failure_counts = count_failed_requests()
            loops.append(group.create_task(submit_updates(group)))
            loops.append(group.create_task(record_loop_lag(history_path.with_suffix(".lag"))))
            if options.cold_start:
                bank_count, cold_start_time = int(options.cold_start[0]), start_time + options.cold_start[1]
                bank_stride = run.identity_count // TRAINERS_PER_BANK // bank_count * TRAINERS_PER_BANK
                loops += [
                    group.create_task(
                        identity.download_model(
                            cold_start_time,
                            identities[offset : offset + TRAINERS_PER_BANK],
                            history_path.with_suffix(".cold"),
                        )
                    )
                    for offset, identity in enumerate(identities)
                    if identity.index % bank_stride == 0 and identity.index // bank_stride < bank_count
                ]
            if options.reconnect_at is not None:
                await asyncio.sleep(start_time + options.reconnect_at - time.time())
                await asyncio.gather(*(identity.drop_connections() for identity in identities))
            await asyncio.sleep(start_time + options.duration - time.time())
            history_path.with_suffix(".failures").write_text(json.dumps(failure_counts))
            await cancel_tasks(loops)
            await asyncio.sleep(FINAL_POLL_DELAY)
            await map_concurrently(Identity.record_pending_update, identities, concurrency=FINAL_POLL_CONCURRENCY)
            await cancel_tasks(submits)
