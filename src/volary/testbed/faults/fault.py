"""One fault at one node, and the operations that every kind of fault uses."""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from dataclasses import dataclass, field
from typing import Any, TypeAlias, TypeVar

import msgspec

from volary.protocol.errors import VolaryError
from volary.testbed.checking.history import FaultEvent, LineFollower
from volary.testbed.cluster.cluster import Cluster
from volary.testbed.cluster.nodes import Node
from volary.testbed.cluster.probe import ReplicaProbe
from volary.testbed.scenario.faults import FaultSpec

EFFECT_TIMEOUT_SECONDS = 45.0
RECOVERY_TIMEOUT_SECONDS = 60.0
_POLL_SECONDS = 0.1

T = TypeVar("T")


class FaultError(VolaryError):
    """A fault had no observable effect, or its node did not recover from it."""


@dataclass(kw_only=True)
class Fault:
    spec: FaultSpec
    number: int
    """Unique in the run. The nodes of one `spec` share it."""
    node: Node
    cluster: Cluster
    probes: dict[str, ReplicaProbe]
    rng: random.Random
    _start_time: float = field(init=False, default=0.0)

    def record_start(self) -> None:
        self._start_time = asyncio.get_running_loop().time()
        self.cluster.record_fault(FaultEvent(self.spec.kind, self.node.member_id, self.number))

    async def wait_for_end(self) -> None:
        """Return `duration_seconds` after `record_start`, or never if there is no duration."""
        if self.spec.duration_seconds is None:
            await asyncio.Event().wait()
        else:
            await asyncio.sleep(self._start_time + self.spec.duration_seconds - asyncio.get_running_loop().time())

    @contextlib.contextmanager
    def mark_outage(self, *nodes: Node) -> Iterator[None]:
        """Inside the block the nodes do not count as up for promise 5."""
        for node in nodes:
            node.set_outage(f"fault {self.number} at {self.node.member_id}", True)
        try:
            yield
        finally:
            for node in nodes:
                node.set_outage(f"fault {self.number} at {self.node.member_id}", False)

    @contextlib.asynccontextmanager
    async def replace_process(self, entry_point: str, *arguments: str) -> AsyncIterator[None]:
        """Inside the block `entry_point` runs instead of the node's own program, at the same site."""
        node, original = self.node, self.node.spec
        await node.kill_process()
        node.spec = msgspec.structs.replace(original, entry_point=entry_point, arguments=arguments)
        node.start_process()
        node.spec = original
        yield
        await node.kill_process()
        node.start_process()

    async def get_process_id(self) -> int:
        if self.node.process is None:
            raise FaultError(f"{self.node.member_id} is not running")
        return await asyncio.shield(self.node.process.process_id)

    def follow_log(self, message: str) -> Callable[[], list[dict[str, Any]]]:
        """Return a function that lists the node's log records with `message` since this call."""
        follower, marker = LineFollower(self.cluster.paths.get_log_path(self.node.member_id)), f'"{message}"'.encode()
        records: list[dict[str, Any]] = []

        def list_records() -> list[dict[str, Any]]:
            records.extend(msgspec.json.decode(line) for line in follower.read_lines() if marker in line)
            return records

        return list_records


InjectFault: TypeAlias = Callable[[Fault], Awaitable[str]]
"""Applies a fault, undoes it after its duration, and returns the observation that proves its effect."""


async def wait_for_effect(
    observe: Callable[[], T | None],
    description: str,
    interval: float = _POLL_SECONDS,
    timeout: float = EFFECT_TIMEOUT_SECONDS,
) -> T:
    """Return the first true result of `observe`. A fault lasts beyond its duration until then."""
    try:
        async with asyncio.timeout(timeout):
            while not (result := observe()):
                await asyncio.sleep(interval)
    except TimeoutError:
        raise FaultError(f"not observed within {timeout:.0f} s: {description}") from None
    return result
