"""A child process that exchanges messages with its parent, away from the parent's interpreter lock.

Messages on its standard input and output are stored objects behind a length prefix. It exits at end of input.
"""

import asyncio
import contextlib
import logging
import os
import signal
import socket
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Self, TypeVar

from threadpoolctl import threadpool_limits

from volary.event_loop import tune_collector
from volary.logs import configure_logging
from volary.protocol.encoding import append_object, decode_object

T = TypeVar("T")

SAMPLE_SECONDS = 1.0
MAX_IDLE_SAMPLE_COUNT = 15
"""A child that has not answered, and used no CPU time in this many samples, is stopped or blocked."""

_CPU_TIMES = slice(11, 13)
"""`utime` and `stime` among the fields of /proc/PID/stat that follow the name."""
_LENGTH_SIZE = 4
_ALLOCATOR_SETTINGS = {"MALLOC_MMAP_MAX_": "0", "MALLOC_TRIM_THRESHOLD_": str(2**29)}
"""Makes glibc keep a step's memory for the next one. Fresh pages cost a fifth of its time (journal/step-speed.md)."""


class StepEndedError(Exception):
    """In the child: the parent has sent None instead of the next round's message."""


def _encode_message(value: object) -> bytearray:
    data = append_object(bytearray(_LENGTH_SIZE), value)
    data[:_LENGTH_SIZE] = (len(data) - _LENGTH_SIZE).to_bytes(_LENGTH_SIZE, "little")
    return data


class ChildProcess:
    """A thread transfers the messages. A busy event loop would move only one socket buffer per iteration."""

    def __init__(self, process: asyncio.subprocess.Process, channel: socket.socket) -> None:
        self._process, self._channel = process, channel
        self._executor = ThreadPoolExecutor(1, "child")
        self._sender = ThreadPoolExecutor(1, "child sender")
        self._is_closed = False
        self._call_count = 0
        """Of the calls that have not returned an answer."""

    @classmethod
    async def start(cls, module: str, *arguments: str, pass_fds: Sequence[int] = ()) -> Self:
        channel, child_channel = socket.socketpair()
        with child_channel, contextlib.ExitStack() as stack:
            stack.enter_context(channel)
            descriptor, command = child_channel.fileno(), (sys.executable, "-P", "-m", module, *arguments)
            environment = _ALLOCATOR_SETTINGS | dict(os.environ)
            process = await asyncio.create_subprocess_exec(
                *command, stdin=descriptor, stdout=descriptor, env=environment, pass_fds=pass_fds
            )
            stack.pop_all()
        return cls(process, channel)

    @property
    def has_exited(self) -> bool:
        return self._process.returncode is not None

    @property
    def is_idle(self) -> bool:
        """False if the process has exited, or a call is running, has failed or was cancelled."""
        return not self._call_count and not self.has_exited

    async def close(self) -> None:
        self._is_closed = True
        with contextlib.suppress(ProcessLookupError):
            self._process.kill()
        with contextlib.suppress(OSError):
            self._channel.shutdown(socket.SHUT_RDWR)  # The thread's transfer fails at once.
        self._executor.shutdown()
        self._sender.shutdown()
        self._channel.close()
        await self._process.wait()

    async def call(self, message: object, response_type: type[T]) -> T:
        """Raise OSError if the process has exited or hangs. Concurrent calls are answered in their order."""
        self._call_count += 1
        watchdog = asyncio.create_task(self._kill_if_hung())
        try:
            data = await asyncio.wrap_future(self._executor.submit(self._exchange, _encode_message(message)))
        finally:
            watchdog.cancel()
        self._call_count -= 1
        return decode_object(data, response_type)

    async def _kill_if_hung(self) -> None:
        """Samples are counted instead of seconds, so a pause of both processes is no hang."""
        idle_count, cpu_times = 0, None
        with contextlib.suppress(OSError):
            while idle_count < MAX_IDLE_SAMPLE_COUNT:
                await asyncio.sleep(SAMPLE_SECONDS)
                fields = Path(f"/proc/{self._process.pid}/stat").read_text().rpartition(")")[2].split()
                idle_count, cpu_times = idle_count + 1 if fields[_CPU_TIMES] == cpu_times else 0, fields[_CPU_TIMES]
            logging.getLogger(__name__).warning("killing a child process that uses no CPU time and does not answer")
            self._process.kill()

    def post_message(self, message: object) -> None:
        """For a child whose messages are no answers to calls. `receive_message` reports a failure."""
        if not self._is_closed:
            self._sender.submit(self._channel.sendall, _encode_message(message))

    async def receive_message(self, message_type: Any) -> Any:
        """Raise OSError if the process has exited. After a cancellation, the caller must close the process."""
        if self._is_closed:
            raise ConnectionResetError("the child process is closed")
        return decode_object(await asyncio.wrap_future(self._executor.submit(self._receive_body)), message_type)

    def end_step(self) -> None:
        """Make an idle process leave its step, if it is in one."""
        if self.is_idle:
            with contextlib.suppress(OSError):
                self._channel.sendall(_encode_message(None))

    def _exchange(self, data: bytearray) -> bytes:
        self._channel.sendall(data)
        return self._receive_body()

    def _receive_body(self) -> bytes:
        return self._receive_bytes(int.from_bytes(self._receive_bytes(_LENGTH_SIZE), "little"))

    def _receive_bytes(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            if not (part := self._channel.recv(size - len(data), socket.MSG_WAITALL)):
                raise ConnectionResetError("the child process has exited")
            data += part
        return data


def prepare_child() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    configure_logging()
    threadpool_limits(1)
    tune_collector(None)


def receive_message(message_type: Any) -> Any:
    """In the child. Raise StepEndedError for None."""
    if not (length := int.from_bytes(sys.stdin.buffer.read(_LENGTH_SIZE), "little")):
        sys.exit()
    if (message := decode_object(sys.stdin.buffer.read(length), message_type | None)) is None:
        raise StepEndedError
    return message


def send_message(value: object) -> None:
    sys.stdout.buffer.write(_encode_message(value))
    sys.stdout.buffer.flush()
