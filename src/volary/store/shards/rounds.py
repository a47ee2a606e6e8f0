"""Drives the rounds of one step on the storage nodes, and decides which of their outputs count.

Invariant: a slice's output is returned only if AGREEMENT_COUNT different nodes have reported its hash for the inputs
that this replica gave them. Every slice has three workers, so one that is slow, dead or lying delays nothing.
"""

import asyncio
import contextlib
import logging
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable

from volary.concurrency import Notifier, cancel_tasks, map_concurrently
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import UnavailableError
from volary.protocol.placement import AGREEMENT_COUNT, list_slices
from volary.protocol.storage import HOLD_SECONDS, OUTPUTS_PATH, STEPS_PATH, StepCall, StepProgress
from volary.store.shards.nodes import StorageNodes

logger = logging.getLogger(__name__)


class Rounds:
    def __init__(self, storage: StorageNodes, provide_slices: Callable[[str, int], Awaitable[None]]) -> None:
        """`provide_slices(node_id, mask)` returns once that node holds those slices of every update."""
        self._storage = storage
        self._provide_slices = provide_slices
        self._slices = list_slices(storage.holdings.full_mask)
        self._inputs: list[bytes] = []
        self._input_hashes: list[str] = []
        self._votes: dict[int, dict[str, str]] = defaultdict(dict)
        """Of the current round: the output's hash by slice, and then by node."""
        self._outputs: dict[str, bytes] = {}
        """Of the current round, by hash."""
        self._masks: dict[str, int] = defaultdict(int)
        """By node: the slices that it computes."""
        self._failed_ids: set[str] = set()
        self._workers: list[asyncio.Task[None]] = []
        self._changed = Notifier()

    async def aclose(self) -> None:
        await cancel_tasks(self._workers)

    async def run_round(self, next_input: bytes) -> list[bytes]:
        """Return each slice's output for all inputs so far, or raise UnavailableError."""
        self._inputs.append(next_input)
        self._input_hashes.append(compute_hash(next_input))
        self._votes, self._outputs = defaultdict(dict), {}
        self._changed.notify_all()
        while True:
            self._start_workers()
            hashes = {index: name for index in self._slices if (name := self._find_agreed_hash(index))}
            if len(hashes) < len(self._slices):
                await self._changed.wait(HOLD_SECONDS)
            elif missing := {index: name for index, name in hashes.items() if name not in self._outputs}:
                await self._fetch_outputs(missing)
            else:
                self._exclude_dissenters(hashes)
                return [self._outputs[hashes[index]] for index in self._slices]

    def _find_agreed_hash(self, index: int) -> str | None:
        for name, count in Counter(self._votes[index].values()).most_common(1):
            if count >= AGREEMENT_COUNT:
                return name
        return None

    def _start_workers(self) -> None:
        """A node that takes over further slices computes them from the first input on."""
        assignment = self._storage.assign_slices(self._failed_ids)
        if len(assignment) < AGREEMENT_COUNT:
            raise UnavailableError(f"{len(assignment)} storage nodes can compute the step, {AGREEMENT_COUNT} must")
        for node_id, mask in assignment.items():
            if added_mask := mask & ~self._masks[node_id]:
                self._masks[node_id] |= added_mask
                self._workers.append(asyncio.create_task(self._run_worker(node_id, added_mask)))
        for worker in self._workers:
            if worker.done():
                worker.result()
        for index in self._slices:
            worker_ids = {node_id for node_id, mask in assignment.items() if mask >> index & 1}
            if worker_ids <= self._votes[index].keys() and not self._find_agreed_hash(index):
                raise UnavailableError(f"{', '.join(sorted(worker_ids))} disagree about slice {index}")

    def _exclude_node(self, node_id: str, cause: str) -> None:
        if node_id not in self._failed_ids:
            logger.warning("a storage node left the step", extra={"node": node_id, "error": cause})
        self._failed_ids.add(node_id)
        self._changed.notify_all()

    def _exclude_dissenters(self, hashes: dict[int, str]) -> None:
        for index, name in hashes.items():
            for node_id in (node_id for node_id, vote in self._votes[index].items() if vote != name):
                self._exclude_node(node_id, f"its output for slice {index} differs from that of the other nodes")

    async def _run_worker(self, node_id: str, mask: int) -> None:
        sent_count = answered_count = 0
        try:
            await self._provide_slices(node_id, mask)
            while node_id not in self._failed_ids:
                if (input_count := len(self._inputs)) == answered_count:
                    await self._changed.wait(HOLD_SECONDS)
                    continue
                call = StepCall(mask, self._input_hashes.copy(), self._inputs[sent_count:])
                progress = await self._storage.calls.call_node(node_id, STEPS_PATH, call, StepProgress)
                if progress.input_count < input_count and sent_count == 0:
                    raise UnavailableError(f"it has {progress.input_count} inputs after it was sent {input_count}")
                sent_count = input_count if progress.input_count >= input_count else 0
                if progress.output_hashes and input_count == len(self._inputs):
                    answered_count = input_count
                    self._record_votes(node_id, mask, progress)
        except UnavailableError as error:
            self._exclude_node(node_id, str(error))

    def _record_votes(self, node_id: str, mask: int, progress: StepProgress) -> None:
        if len(progress.output_hashes) != mask.bit_count():
            raise UnavailableError(f"it sent {len(progress.output_hashes)} outputs for {mask.bit_count()} slices")
        for index, name in zip(list_slices(mask), progress.output_hashes, strict=True):
            self._votes[index][node_id] = name
        self._outputs.update((compute_hash(output), output) for output in progress.small_outputs)
        self._changed.notify_all()

    async def _fetch_outputs(self, hashes: dict[int, str]) -> None:
        """Ask one of the nodes that have computed each. A node that fails loses its votes."""
        requests: dict[str, list[str]] = defaultdict(list)
        for name, index in {name: index for index, name in hashes.items()}.items():
            node_ids = [node_id for node_id, vote in self._votes[index].items() if vote == name]
            requests[min(node_ids, key=lambda node_id: len(requests.get(node_id, ())))].append(name)

        async def fetch_from_node(node_id: str) -> None:
            with contextlib.suppress(UnavailableError):
                outputs = await self._storage.calls.call_node(node_id, OUTPUTS_PATH, requests[node_id], list[bytes])
                self._outputs.update((compute_hash(output), output) for output in outputs)
            if not self._outputs.keys() >= set(requests[node_id]):
                self._exclude_node(node_id, "it did not deliver the outputs that it had reported")
                for votes in self._votes.values():
                    votes.pop(node_id, None)

        await map_concurrently(fetch_from_node, requests, len(requests))
