"""A child process that drives a replica's steps on the storage nodes, and combines their outputs.

It shares the replica's trust and certificate. On the replica's event loop, each round would wait about eight times
for the members' requests (journal/step-driver.md). The driver answers each `DriverRequest` with one `DriverResult`,
and may send queries before that. None from the replica ends the step early.
"""

import asyncio
import contextlib
import itertools
import os
import queue
import sys
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import NoReturn, TypeAlias

import msgspec

from volary.aggregation.step import StepInput, StepResult, run_step
from volary.aggregator.worker import create_step_input
from volary.concurrency import cancel_tasks
from volary.configuration import Credentials
from volary.event_loop import create_event_loop
from volary.identity.tls import create_client_context
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import Buffer, encode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import SealedBuffer
from volary.protocol.roster import Member
from volary.protocol.storage import StepContext
from volary.protocol.update import UpdateHeader
from volary.store.blobs.directory import read_blob_file
from volary.store.commit.child_process import ChildProcess, StepEndedError, prepare_child, receive_message, send_message
from volary.store.shards.calls import NodeCalls
from volary.store.shards.rounds import Rounds
from volary.store.shards.step_nodes import NodeStates, StepNodes


class DriverRequest(msgspec.Struct, frozen=True, tag="step"):
    buffer: SealedBuffer
    headers: list[tuple[str, UpdateHeader]]
    """Of the updates whose payloads the step reads, with their IDs."""
    nodes: StepNodes
    timeout: float


class DriverResult(msgspec.Struct, frozen=True, tag="result"):
    result: StepResult | None
    error: str
    stalled_ids: set[str]


class SliceQuery(msgspec.Struct, frozen=True, tag="slices"):
    """The replica answers once the node holds those slices of every update."""

    number: int
    node_id: str
    mask: int


class BlobQuery(msgspec.Struct, frozen=True, tag="blob"):
    """For a blob that has no local file."""

    number: int
    kind: BlobKind
    name: str


class Answer(msgspec.Struct, frozen=True, tag="answer"):
    number: int
    data: bytes = b""
    error: str | None = None


ReplicaMessage: TypeAlias = DriverRequest | NodeStates | Answer
DriverMessage: TypeAlias = DriverResult | SliceQuery | BlobQuery


class _CombiningExchange:
    """Connects the thread of the step with the event loop of the rounds."""

    held_slices: Sequence[int] = ()

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self.inputs = asyncio.Queue[bytes]()
        self.outputs = queue.SimpleQueue[list[bytes] | None]()
        """None ends the step."""
        self._unsent_input: bytes | None = None

    def combine_partials(
        self, partials: Mapping[int, bytes], combine: Callable[[Sequence[bytes]], bytes], is_last: bool
    ) -> bytes:
        """The nodes get the combination at once, so that they continue the rule while this thread does."""
        self._send_input()
        if (outputs := self.outputs.get()) is None:
            raise StepEndedError
        self._unsent_input = combined = combine(outputs)
        if not is_last:
            self._send_input()
        return combined

    def _send_input(self) -> None:
        if self._unsent_input is not None:
            self._loop.call_soon_threadsafe(self.inputs.put_nowait, self._unsent_input)
            self._unsent_input = None


async def _run_rounds(rounds: Rounds, first_inputs: list[bytes], inputs: StepInput, thread_count: int) -> StepResult:
    exchange = _CombiningExchange()

    async def exchange_rounds() -> NoReturn:
        exchange.outputs.put(await rounds.run_round(*first_inputs))
        while True:
            exchange.outputs.put(await rounds.run_round(await exchange.inputs.get()))

    exchanging = asyncio.create_task(exchange_rounds())
    exchanging.add_done_callback(lambda _: exchange.outputs.put(None))
    try:
        return await asyncio.to_thread(run_step, inputs, thread_count, exchange=exchange)
    except StepEndedError:
        return await exchanging
    finally:
        await cancel_tasks([exchanging])


class StepDriver:
    def __init__(
        self, blob_directory: Path, thread_count: int, calls: NodeCalls, send: Callable[[DriverMessage], None]
    ) -> None:
        self._blob_directory = blob_directory
        self._thread_count = thread_count
        self._calls = calls
        self._send = send
        self._nodes: StepNodes | None = None
        self._rounds: Rounds | None = None
        self._step: asyncio.Task[None] | None = None
        self._query_numbers = itertools.count()
        self._answers: dict[int, asyncio.Future[Answer]] = {}

    def get_members(self) -> Mapping[str, Member]:
        return self._nodes.states.members if self._nodes else {}

    def handle_message(self, message: ReplicaMessage | None) -> None:
        """A message for a step that has ended has no effect."""
        if isinstance(message, DriverRequest):
            self._nodes = message.nodes
            self._rounds = Rounds(message.nodes, self._calls, self._provide_slices)
            self._step = asyncio.create_task(self._answer_request(message, self._rounds))
        elif isinstance(message, Answer):
            if (future := self._answers.get(message.number)) and not future.done():
                future.set_result(message)
        elif message is None and self._rounds:
            self._rounds.abort("the version was committed, or its seal has changed")
        elif message and self._nodes:
            self._nodes.states = message

    async def _answer_request(self, request: DriverRequest, rounds: Rounds) -> None:
        result, cause = None, ""
        try:
            with contextlib.closing(rounds):
                async with asyncio.timeout(request.timeout):
                    result = await self._compute_version(request, rounds)
        except TimeoutError:
            cause = f"the step of version {request.buffer.seal.version} took over {request.timeout:.1f} s"
        except UnavailableError as error:
            cause = str(error)
        except Exception as error:  # The ledger's entries or the nodes' outputs may be false.
            cause = repr(error)
        self._send(DriverResult(result, cause, rounds.select_stalled_nodes()))

    async def _compute_version(self, request: DriverRequest, rounds: Rounds) -> StepResult:
        """The nodes have verified each trainer's signature."""
        headers, blobs = dict(request.headers), dict[str, bytes]()

        async def read_blobs(kind: BlobKind, names: Sequence[str]) -> list[Buffer]:
            blobs.update({name: await self._read_blob(kind, name) for name in names})
            return [blobs[name] for name in names]

        inputs = await create_step_input(request.buffer, headers, {name: {} for name in headers}, read_blobs)
        first_inputs = [encode_object(list(headers)), encode_object(StepContext(request.buffer, blobs))]
        return await _run_rounds(rounds, first_inputs, inputs, self._thread_count)

    async def _read_blob(self, kind: BlobKind, name: str) -> bytes:
        if (data := read_blob_file(self._blob_directory, kind, name)) is not None:
            return data
        return await self._ask_replica(BlobQuery(next(self._query_numbers), kind, name))

    async def _provide_slices(self, node_id: str, mask: int) -> None:
        await self._ask_replica(SliceQuery(next(self._query_numbers), node_id, mask))

    async def _ask_replica(self, query: SliceQuery | BlobQuery) -> bytes:
        future = self._answers[query.number] = asyncio.get_running_loop().create_future()
        try:
            self._send(query)
            answer: Answer = await future
        finally:
            del self._answers[query.number]
        if answer.error is not None:
            raise UnavailableError(answer.error)
        return answer.data


class DriverLauncher:
    """Each driver gets the credentials of the replica's start. The roster may not list renewed files yet."""

    def __init__(self, blob_directory: Path, thread_count: int, chain_id: str, credentials: Credentials) -> None:
        self._arguments = str(blob_directory), str(thread_count), chain_id
        paths = credentials.authority_certificate, credentials.certificate, credentials.private_key
        self._contents = [path.read_bytes() for path in paths]

    async def start_driver(self) -> ChildProcess:
        with contextlib.ExitStack() as stack:
            descriptors = []
            for content in self._contents:
                file = stack.enter_context(open(os.memfd_create("credentials"), "wb", buffering=0))
                file.write(content)
                descriptors.append(file.fileno())
            paths = (f"/proc/self/fd/{descriptor}" for descriptor in descriptors)
            return await ChildProcess.start(__name__, *self._arguments, *paths, pass_fds=descriptors)


async def _serve_replica(blob_directory: str, thread_count: str, chain_id: str, *credential_paths: str) -> NoReturn:
    authority, certificate, key = map(Path, credential_paths)
    credentials = Credentials(authority_certificate=authority, certificate=certificate, private_key=key)
    calls = NodeCalls(create_client_context(credentials), lambda: driver.get_members(), lambda: chain_id)
    driver: StepDriver = StepDriver(Path(blob_directory), int(thread_count), calls, send_message)
    while True:
        try:
            driver.handle_message(await asyncio.to_thread(receive_message, ReplicaMessage))
        except StepEndedError:
            driver.handle_message(None)


if __name__ == "__main__":
    prepare_child()
    with asyncio.Runner(loop_factory=create_event_loop) as runner:
        runner.run(_serve_replica(*sys.argv[1:]))
