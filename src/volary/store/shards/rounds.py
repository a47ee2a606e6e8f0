"""Drives the rounds of one step on the storage nodes, and decides which of their outputs count.

Invariant: a slice's output is returned only if AGREEMENT_COUNT different nodes have reported its hash for the inputs
that this replica gave them. Every slice has two workers, and a third unless that would have to copy many updates.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping

from volary.concurrency import Notifier
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import UnavailableError
from volary.protocol.placement import AGREEMENT_COUNT, COPY_COUNT, create_mask, list_slices, select_covered
from volary.protocol.storage import HOLD_SECONDS, MAX_STEP_BYTES, OUTPUTS_PATH, STEPS_PATH, StepCall, StepProgress
from volary.store.shards.calls import STALL_SECONDS, NodeCalls
from volary.store.shards.step_nodes import StepNodes

LAG_SECONDS = 10.0
"""A slice without agreement gets spare workers each time this has passed without a copy in progress for it."""
MAX_LAG_SECONDS = 15.0
"""If every node computes such a slice already, the step fails after this long."""
MAX_OPTIONAL_COPY_COUNT = 128
"""A third worker that lacks more updates starts only once its slice has lagged for half of LAG_SECONDS."""
DELIVERY_SECONDS = 5.0
"""An output that has not arrived by then is also requested from another node."""
_MAX_PROGRESS_BYTES = 4 * 2**20
_LINK_BYTES_PER_SECOND = 125e6
_KEEP_ALIVE_SECONDS = 2.0
"""A worker that waits for slower ones repeats its call, or its node would end the session and drop the outputs."""

logger = logging.getLogger(__name__)


def _cancel_later(tasks: Iterable[asyncio.Task[None]]) -> None:
    """A cancelled call resets its connection, so that the next one would need a handshake and a slow start."""
    for task in tasks:
        if not task.done():
            asyncio.get_running_loop().call_later(2 * HOLD_SECONDS, task.cancel)


class Rounds:
    def __init__(
        self, nodes: StepNodes, calls: NodeCalls, provide_slices: Callable[[str, int], Awaitable[None]]
    ) -> None:
        """`provide_slices(node_id, mask)` returns once that node holds those slices of every update."""
        self._nodes = nodes
        self._calls = calls
        self._provide_slices = provide_slices
        self._slices = range(nodes.slice_count)
        self._abort_cause: str | None = None
        self._inputs: list[bytes] = []
        self._input_hashes: list[str] = []
        self._votes: dict[int, dict[str, str]] = defaultdict(dict)
        """Of the current round: the output's hash by slice, and then by node."""
        self._outputs: dict[str, bytes] = {}
        """Of the current round, by hash."""
        self._lag_start_times: dict[int, float] = {}
        """Of the current round, by slice: when it began to wait for a computation, or got its last spare worker."""
        self._request_times: dict[str, dict[str, float]] = defaultdict(dict)
        """Of the current round: when an output was requested, by its hash and then by node."""
        self._fetches: list[asyncio.Task[None]] = []
        self._slow_source_ids: set[str] = set()
        self._masks: dict[str, int] = defaultdict(int)
        """By node: the slices that it computes."""
        self._round_seconds: list[float] = []
        self._copy_seconds: dict[str, float] = {}
        self._copying_parts: set[tuple[str, int]] = set()
        """The node and the slices of each worker that does not hold them yet."""
        self._failed_ids = set(nodes.stalled_ids)
        self._silent_since: dict[tuple[str, int], float] = {}
        """By worker: the time of its first call since it last reported outputs."""
        self._workers: list[asyncio.Task[None]] = []
        self._changed = Notifier()

    def abort(self, cause: str) -> None:
        """Make the current round and each later one fail."""
        self._abort_cause = cause
        self._changed.notify_all()

    def select_stalled_nodes(self) -> set[str]:
        cutoff = time.monotonic() - LAG_SECONDS
        return {node_id for (node_id, _), start_time in self._silent_since.items() if start_time < cutoff}

    def close(self) -> None:
        copy_seconds = {node_id: seconds for node_id, seconds in self._copy_seconds.items() if seconds}
        logger.info("rounds ended", extra={"seconds": self._round_seconds, "copy_seconds": copy_seconds})
        self.abort("the step has ended")
        _cancel_later([*self._workers, *self._fetches])

    async def run_round(self, *next_inputs: bytes) -> list[bytes]:
        """Return each slice's output for all inputs so far, or raise UnavailableError."""
        _cancel_later(self._fetches)
        start_time = time.monotonic()
        self._inputs += next_inputs
        self._input_hashes += map(compute_hash, next_inputs)
        self._votes, self._outputs, self._lag_start_times = defaultdict(dict), {}, {}
        self._request_times, self._fetches = defaultdict(dict), []
        self._changed.notify_all()
        while self._abort_cause is None:
            self._start_workers()
            hashes = {index: name for index in self._slices if (name := self._find_agreed_hash(index))}
            missing = {name: index for index, name in hashes.items() if name not in self._outputs}
            self._request_outputs(self._select_early_outputs() | missing)
            if len(hashes) < len(self._slices):
                self._start_lag_timers()
                self._start_spare_workers([index for index in self._lag_start_times if index not in hashes])
            elif not missing:
                self._exclude_dissenters(hashes)
                self._round_seconds.append(round(time.monotonic() - start_time, 3))
                return [self._outputs[hashes[index]] for index in self._slices]
            await self._changed.wait(HOLD_SECONDS)
        raise UnavailableError(self._abort_cause)

    def _start_lag_timers(self) -> None:
        """A slice without any vote lags too, unless a worker still copies its updates."""
        copying_masks = (mask for node_id, mask in self._copying_parts if node_id not in self._failed_ids)
        for index in list_slices(create_mask(self._slices) & ~select_covered(copying_masks, 1)):
            self._lag_start_times.setdefault(index, time.monotonic())

    def _find_agreed_hash(self, index: int) -> str | None:
        names = list(self._votes[index].values())
        name = max(names, key=names.count, default=None)
        return name if name and names.count(name) >= AGREEMENT_COUNT else None

    def _select_early_outputs(self) -> dict[str, int]:
        """Return slices by the hash of their only vote. Such a transfer overlaps the wait for the second vote."""
        return {
            name: index
            for index in self._slices
            if len(self._votes[index]) == 1
            for node_id, name in self._votes[index].items()
            if name not in self._outputs and node_id not in self._slow_source_ids
        }

    def _start_workers(self) -> None:
        """A node that takes over further slices computes them from the first input on."""
        assignment = self._nodes.assign_slices(self._failed_ids)
        if len(assignment) < AGREEMENT_COUNT:
            raise UnavailableError(f"{len(assignment)} storage nodes can compute the step, {AGREEMENT_COUNT} must")
        self._start_assigned_workers(assignment)
        for task in (*self._workers, *self._fetches):
            if task.done():
                task.result()
        for index in self._slices:
            worker_ids = {node_id for node_id, mask in assignment.items() if mask >> index & 1}
            if worker_ids <= self._votes[index].keys() and not self._find_agreed_hash(index):
                raise UnavailableError(f"{', '.join(sorted(worker_ids))} disagree about slice {index}")

    def _start_assigned_workers(self, assignment: Mapping[str, int]) -> None:
        """A worker that has many updates to copy starts only for a slice that lacks two others, or that lags.

        Its copies would delay those that the step must wait for (journal/storage-throughput.md).
        """
        required_masks, costly_parts = self._nodes.assign_slices(self._failed_ids, AGREEMENT_COUNT), []
        for node_id, mask in assignment.items():
            usual_mask = mask & self._nodes.get_usual_mask(node_id)
            for part in (usual_mask & ~self._masks[node_id], mask & ~usual_mask & ~self._masks[node_id]):
                if part and (count := self._nodes.count_missing_updates(node_id, part)) > MAX_OPTIONAL_COPY_COUNT:
                    required_mask = part & required_masks.get(node_id, 0)
                    costly_parts += [(0, count, node_id, required_mask), (1, count, node_id, part & ~required_mask)]
                else:
                    self._start_worker(node_id, part)
        cutoff = time.monotonic() - LAG_SECONDS / 2
        late_slices = (index for index, start_time in self._lag_start_times.items() if start_time < cutoff)
        lagging_mask = create_mask(index for index in late_slices if not self._find_agreed_hash(index))
        # A second copy would come from the same source as the one in progress.
        lagging_mask &= ~select_covered((mask for node_id, mask in self._copying_parts if node_id in assignment), 1)
        for *_, node_id, part in sorted(costly_parts):
            covered_mask = select_covered(map(self._masks.__getitem__, assignment), AGREEMENT_COUNT)
            self._start_worker(node_id, part & (lagging_mask | ~covered_mask))

    def _start_worker(self, node_id: str, mask: int) -> None:
        if added_mask := mask & ~self._masks[node_id]:
            self._masks[node_id] |= added_mask
            # Slices that the node already holds must not wait for those that it has to copy.
            usual_mask = added_mask & self._nodes.get_usual_mask(node_id)
            for part in filter(None, (usual_mask, added_mask & ~usual_mask)):
                self._workers.append(asyncio.create_task(self._run_worker(node_id, part)))

    def _start_spare_workers(self, lagging_slices: list[int]) -> None:
        """A node may answer every call and never compute. The slow workers continue, since they may be catching up."""
        now, masks = time.monotonic(), defaultdict[str, int](int)
        node_ids = sorted(self._nodes.states.ready_ids - self._failed_ids)
        for index in lagging_slices:
            spare_ids = [node_id for node_id in node_ids if not self._masks[node_id] >> index & 1]
            lag_seconds = now - self._lag_start_times[index]
            if spare_ids and lag_seconds > LAG_SECONDS:
                spare_ids.sort(key=lambda key: (self._masks[key] | masks[key]).bit_count())
                for node_id in spare_ids[: max(1, AGREEMENT_COUNT - len(self._votes[index]))]:
                    masks[node_id] |= 1 << index
                self._lag_start_times[index] = now
            elif not spare_ids and lag_seconds > MAX_LAG_SECONDS:
                raise UnavailableError(f"no two storage nodes agreed about slice {index} within {MAX_LAG_SECONDS} s")
        for node_id, mask in masks.items():
            self._start_worker(node_id, mask)

    def _exclude_node(self, node_id: str, cause: str) -> None:
        if node_id not in self._failed_ids and self._abort_cause is None:
            logger.warning("a storage node left the step", extra={"node": node_id, "error": cause})
        self._failed_ids.add(node_id)
        self._changed.notify_all()

    def _exclude_dissenters(self, hashes: dict[int, str]) -> None:
        for index, name in hashes.items():
            for node_id in (node_id for node_id, vote in self._votes[index].items() if vote != name):
                self._exclude_node(node_id, f"its output for slice {index} differs from that of the other nodes")

    async def _run_worker(self, node_id: str, mask: int) -> None:
        sent_count, answered_count, keep_alive_time = 0, 0, 0.0
        try:
            start_time = time.monotonic()
            if self._nodes.count_missing_updates(node_id, mask) and self._abort_cause is None:
                self._copying_parts.add((node_id, mask))
                await self._provide_slices(node_id, mask)
                self._copying_parts.remove((node_id, mask))
                # The worker could not vote until now, so these slices do not lag yet.
                self._lag_start_times |= dict.fromkeys(list_slices(mask), time.monotonic())
                self._copy_seconds[node_id] = round(time.monotonic() - start_time, 2)
            while node_id not in self._failed_ids and self._abort_cause is None:
                if (input_count := len(self._inputs)) == answered_count and time.monotonic() < keep_alive_time:
                    await self._changed.wait(HOLD_SECONDS)
                    continue
                self._silent_since.setdefault((node_id, mask), time.monotonic())
                call = StepCall(
                    mask, self._input_hashes.copy(), self._inputs[sent_count:], self._get_small_size(node_id)
                )
                progress = await self._calls.call_node(
                    node_id, STEPS_PATH, call, StepProgress, STALL_SECONDS, _MAX_PROGRESS_BYTES
                )
                if progress.input_count < input_count and sent_count == 0:
                    raise UnavailableError(f"it has {progress.input_count} inputs after it was sent {input_count}")
                # A replica that is behind another does not send the inputs that the node has from that one.
                sent_count = progress.input_count if progress.input_count >= input_count else 0
                if progress.output_hashes:
                    self._silent_since.pop((node_id, mask), None)
                if progress.output_hashes and input_count == len(self._inputs):
                    answered_count, keep_alive_time = input_count, time.monotonic() + _KEEP_ALIVE_SECONDS
                    self._record_votes(node_id, mask, progress)
        except UnavailableError as error:
            self._silent_since.pop((node_id, mask), None)
            self._exclude_node(node_id, str(error))

    def _get_small_size(self, node_id: str) -> int | None:
        """Outputs should come with the votes if their two spare copies take less time than another round trip."""
        if (seconds := self._calls.round_trip_seconds.get(node_id)) is None:
            return None
        return math.ceil(seconds * _LINK_BYTES_PER_SECOND / (COPY_COUNT - 1) / len(self._slices))

    def _record_votes(self, node_id: str, mask: int, progress: StepProgress) -> None:
        if len(progress.output_hashes) != mask.bit_count():
            raise UnavailableError(f"it sent {len(progress.output_hashes)} outputs for {mask.bit_count()} slices")
        for index, name in zip(list_slices(mask), progress.output_hashes, strict=True):
            self._votes[index][node_id] = name
            self._lag_start_times.setdefault(index, time.monotonic())
        self._outputs.update((compute_hash(output), output) for output in progress.small_outputs)
        self._changed.notify_all()

    def _request_outputs(self, slices_by_hash: dict[str, int]) -> None:
        """Ask one of the nodes that have computed each, and another one every DELIVERY_SECONDS."""
        now, requests = time.monotonic(), defaultdict[str, list[str]](list)
        for name, index in slices_by_hash.items():
            voter_ids = {node_id for node_id, vote in self._votes[index].items() if vote == name}
            request_times = self._request_times[name]
            if all(now - request_times[key] > DELIVERY_SECONDS for key in voter_ids & request_times.keys()):
                self._slow_source_ids.update(request_times)
                if node_ids := sorted(voter_ids - request_times.keys()):
                    node_id = min(node_ids, key=lambda key: (key in self._slow_source_ids, len(requests.get(key, ()))))
                    requests[node_id].append(name)
                    request_times[node_id] = now
        self._fetches += [asyncio.create_task(self._fetch_outputs(*request)) for request in requests.items()]

    async def _fetch_outputs(self, node_id: str, names: list[str]) -> None:
        """A node that fails loses its votes."""
        input_count = len(self._inputs)
        with contextlib.suppress(UnavailableError):
            outputs = await self._calls.call_node(
                node_id, OUTPUTS_PATH, names, list[bytes], STALL_SECONDS, MAX_STEP_BYTES
            )
            self._outputs.update((compute_hash(output), output) for output in outputs)
        if input_count == len(self._inputs) and not self._outputs.keys() >= set(names):
            self._exclude_node(node_id, "it did not deliver the outputs that it had reported")
            for votes in self._votes.values():
                votes.pop(node_id, None)
        self._changed.notify_all()
