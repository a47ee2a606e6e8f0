"""The parent of every node: it imports modules once, forks on request, and kills all nodes when its client exits.

Invariant: each node leads its own process group, and is reported as exited only when that group is empty.
The server runs in its own session and watches its client's socket, so cleanup also follows SIGKILL of the client.
"""

import contextlib
import gc
import importlib
import os
import pkgutil
import select
import signal
import socket
import sys
import traceback
from pathlib import Path
from typing import NoReturn

import msgspec

from volary.testbed.launch import linux

_LAZY_MODULE_NAMES = ("encodings.idna", "encodings.utf_8_sig", "mmap", "numpy.ma", "tomllib")
"""Libraries import these at their first use, which each trainer would repeat."""


class ProcessSpec(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    entry_point: str
    """`module:function`, called with `arguments` in the forked process."""
    arguments: tuple[str, ...] = ()
    log_path: str
    """Receives standard output and standard error, appended."""
    namespace_path: str | None = None
    niceness: int = 0


class SpawnRequest(msgspec.Struct, frozen=True, tag=True):
    handle: int
    spec: ProcessSpec


class SignalRequest(msgspec.Struct, frozen=True, tag=True):
    handle: int
    signal_number: int
    is_for_group: bool


class StartEvent(msgspec.Struct, frozen=True, tag=True):
    handle: int
    process_id: int


class ExitEvent(msgspec.Struct, tag=True):
    handle: int
    exit_code: int | None = None
    """Negative for a signal."""
    cpu_seconds: float = 0.0
    """Of the whole process group."""
    max_resident_bytes: int = 0
    """Of its largest process."""


def execute_command(*command: str) -> NoReturn:
    """Entry point that replaces the forked process with `command`."""
    os.execvp(command[0], command)


def _prepare_child(spec: ProcessSpec, server_process_id: int) -> None:
    os.setpgid(0, 0)
    linux.exit_with_parent()
    if os.getppid() != server_process_id:
        os._exit(1)
    signal.set_wakeup_fd(-1)
    for signal_number in (signal.SIGCHLD, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_DFL)
    with open(spec.log_path, "ab") as log_file:
        os.dup2(log_file.fileno(), 1)
        os.dup2(log_file.fileno(), 2)
    linux.set_process_name(spec.name)
    os.nice(spec.niceness)
    if spec.namespace_path is not None:
        linux.join_network_namespace(Path(spec.namespace_path))


class _Server:
    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._wakeup_reader, self._wakeup_writer = socket.socketpair()
        self._process_ids: dict[int, int] = {}
        self._exit_events: dict[int, ExitEvent] = {}

    def serve_requests(self) -> None:
        self._wakeup_writer.setblocking(False)
        signal.set_wakeup_fd(self._wakeup_writer.fileno(), warn_on_full_buffer=False)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        unparsed = b""
        while True:
            readable, _, _ = select.select([self._connection, self._wakeup_reader], [], [])
            if self._wakeup_reader in readable:
                self._wakeup_reader.recv(4096)
                self._reap_children()
            if self._connection in readable:
                if not (received := self._connection.recv(65536)):
                    return
                *lines, unparsed = (unparsed + received).split(b"\n")
                for line in lines:
                    self._handle_request(msgspec.json.decode(line, type=SpawnRequest | SignalRequest))

    def kill_children(self) -> None:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        for group_id in self._exit_events:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(group_id, signal.SIGKILL)
        with contextlib.suppress(ChildProcessError):
            while True:
                os.wait()

    def _handle_request(self, request: SpawnRequest | SignalRequest) -> None:
        if isinstance(request, SpawnRequest):
            self._fork_child(request)
        elif (process_id := self._process_ids.get(request.handle)) is not None:
            with contextlib.suppress(ProcessLookupError):
                (os.killpg if request.is_for_group else os.kill)(process_id, request.signal_number)

    def _fork_child(self, request: SpawnRequest) -> None:
        server_process_id = os.getpid()
        if (process_id := os.fork()) == 0:
            self._run_child(request.spec, server_process_id)
        with contextlib.suppress(PermissionError):  # The child has set its group and called exec already.
            os.setpgid(process_id, process_id)
        self._process_ids[request.handle] = process_id
        self._exit_events[process_id] = ExitEvent(request.handle)
        self._send_event(StartEvent(request.handle, process_id))

    def _run_child(self, spec: ProcessSpec, server_process_id: int) -> NoReturn:
        exit_code = 1
        try:
            _prepare_child(spec, server_process_id)
            for inherited_socket in (self._connection, self._wakeup_reader, self._wakeup_writer):
                inherited_socket.close()
            pkgutil.resolve_name(spec.entry_point)(*spec.arguments)
            exit_code = 0
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(exit_code)

    def _reap_children(self) -> None:
        with contextlib.suppress(ChildProcessError):
            while (child := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)) is not None:
                self._reap_child(child.si_pid)

    def _reap_child(self, process_id: int) -> None:
        group_id = os.getpgid(process_id)
        event = self._exit_events.get(group_id)
        if event is not None and process_id == group_id:
            os.killpg(group_id, signal.SIGKILL)
        _, status, usage = os.wait4(process_id, 0)
        if event is None:
            return
        event.cpu_seconds += usage.ru_utime + usage.ru_stime
        event.max_resident_bytes = max(event.max_resident_bytes, usage.ru_maxrss * 1024)
        if process_id == group_id:
            event.exit_code = os.waitstatus_to_exitcode(status)
        try:
            os.killpg(group_id, 0)
        except ProcessLookupError:
            del self._exit_events[group_id], self._process_ids[event.handle]
            self._send_event(event)

    def _send_event(self, event: StartEvent | ExitEvent) -> None:
        self._connection.sendall(msgspec.json.encode(event) + b"\n")


def main() -> None:
    """Serve the socket on standard input, after importing the modules that the arguments name."""
    server = _Server(socket.socket(fileno=os.dup(0)))
    with open(os.devnull, "rb") as null_device:
        os.dup2(null_device.fileno(), 0)
    linux.adopt_orphans()
    gc.disable()  # A collection would leave holes in pages that the children share.
    for module_name in (*sys.argv[1:], *_LAZY_MODULE_NAMES):
        importlib.import_module(module_name)
    gc.freeze()
    gc.enable()
    try:
        with contextlib.suppress(ConnectionError):
            server.serve_requests()
    finally:
        server.kill_children()


if __name__ == "__main__":
    main()
