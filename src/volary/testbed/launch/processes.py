"""Starting, signalling and awaiting processes through the process server."""

import asyncio
import contextlib
import itertools
import os
import signal
import socket
import sys
from collections.abc import AsyncIterator, Sequence

import msgspec

from volary.protocol.errors import VolaryError
from volary.testbed.launch.process_server import ExitEvent, ProcessSpec, SignalRequest, SpawnRequest, StartEvent

COMMAND_ENTRY_POINT = "volary.testbed.launch.process_server:execute_command"
"""The entry point whose arguments are a command line."""

_NODE_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    "OMP_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "PYTHONUNBUFFERED": "1",
}


class LaunchError(VolaryError):
    """The test bed could not start or keep running what the scenario describes."""


class Process:
    """One process and its descendants."""

    def __init__(self, handle: int, writer: asyncio.StreamWriter) -> None:
        self._handle = handle
        self._writer = writer
        self.process_id: asyncio.Future[int] = asyncio.Future()
        self.exit_event: asyncio.Future[ExitEvent] = asyncio.Future()

    def send_signal(self, signal_number: int, is_for_group: bool = True) -> None:
        """Signal the whole process group, or only its leader. Does nothing after the exit."""
        if not self.exit_event.done():
            self._writer.write(msgspec.json.encode(SignalRequest(self._handle, signal_number, is_for_group)) + b"\n")

    async def wait_for_exit(self) -> ExitEvent:
        return await asyncio.shield(self.exit_event)


class ProcessPool:
    def __init__(self, writer: asyncio.StreamWriter) -> None:
        self._writer = writer
        self._handles = itertools.count()
        self._processes: dict[int, Process] = {}
        self._is_closed = False
        self.is_stopping = False
        """Whether the pool itself is killing its processes."""

    def spawn_process(self, spec: ProcessSpec) -> Process:
        """Return at once. The server handles a later signal after it has started the process."""
        if self._is_closed:
            raise LaunchError(f"cannot start {spec.name}: the process server has exited")
        handle = next(self._handles)
        process = self._processes[handle] = Process(handle, self._writer)
        self._writer.write(msgspec.json.encode(SpawnRequest(handle, spec)) + b"\n")
        return process

    async def dispatch_events(self, reader: asyncio.StreamReader) -> None:
        """Resolve each process's futures until the server exits; processes still running then die with it."""
        with contextlib.suppress(ConnectionError):
            async for line in reader:
                event = msgspec.json.decode(line, type=StartEvent | ExitEvent)
                if isinstance(event, StartEvent):
                    self._processes[event.handle].process_id.set_result(event.process_id)
                else:
                    self._processes.pop(event.handle).exit_event.set_result(event)
        self._is_closed = True
        for handle, process in self._processes.items():
            process.exit_event.set_result(ExitEvent(handle, -signal.SIGKILL))


@contextlib.asynccontextmanager
async def open_process_pool(preloaded_modules: Sequence[str] = ()) -> AsyncIterator[ProcessPool]:
    """Processes share the memory of `preloaded_modules`, use one BLAS thread, and are all killed on exit."""
    client_socket, server_socket = socket.socketpair()
    with server_socket:
        server = await asyncio.create_subprocess_exec(
            *(sys.executable, "-P", "-m", "volary.testbed.launch.process_server", *preloaded_modules),
            stdin=server_socket.fileno(),
            env=os.environ | _NODE_ENVIRONMENT,
            start_new_session=True,
        )
    reader, writer = await asyncio.open_connection(sock=client_socket)
    pool = ProcessPool(writer)
    dispatcher = asyncio.create_task(pool.dispatch_events(reader))
    try:
        yield pool
    finally:
        pool.is_stopping = True
        writer.close()
        await asyncio.gather(server.wait(), dispatcher)
