"""The handle through which the launcher and faults control one node."""

import asyncio
import signal
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from volary.protocol.roster import Role
from volary.testbed.checking.history import HistoryWriter, NodeEvent
from volary.testbed.launch.process_server import ExitEvent, ProcessSpec
from volary.testbed.launch.processes import Process, ProcessPool
from volary.testbed.network import Site


@dataclass(frozen=True)
class NodeUsage:
    member_id: str
    role: Role
    exit_events: list[ExitEvent]


@dataclass(kw_only=True)
class Node:
    """`spec` may be replaced; the next start uses it."""

    member_id: str
    role: Role
    site: Site
    spec: ProcessSpec
    config_path: Path
    data_directory: Path
    """A replica's data directory, a storage node's slice directory or a trainer's state directory."""
    pool: ProcessPool
    history: HistoryWriter
    on_unexpected_exit: Callable[["Node", ExitEvent], None]
    process: Process | None = None
    """None while the node is not running."""
    exit_events: list[ExitEvent] = field(default_factory=list)
    _outage_causes: set[str] = field(default_factory=lambda: {"stopped"})
    _is_exit_expected: bool = False
    _has_exited: bool = False
    """Since the node was last up."""

    @property
    def is_up(self) -> bool:
        return not self._outage_causes

    def set_outage(self, cause: str, is_active: bool) -> None:
        """Record that the node does not count as up for promise 5 while any `cause` is active."""
        was_up = self.is_up
        (self._outage_causes.add if is_active else self._outage_causes.discard)(cause)
        if self.is_up != was_up:
            has_restarted, self._has_exited = self.is_up and self._has_exited, self._has_exited and not self.is_up
            is_port_closed = "stopped" in self._outage_causes
            self.history.record_event(NodeEvent(self.member_id, self.role, self.is_up, has_restarted, is_port_closed))

    def start_process(self) -> None:
        """Does nothing if the node is running."""
        if self.process is None:
            self._is_exit_expected = False
            self.set_outage("stopped", False)
            self.process = self.pool.spawn_process(self.spec)
            self.process.exit_event.add_done_callback(self._handle_exit)

    async def kill_process(self, signal_number: int = signal.SIGKILL) -> None:
        """Return once the node and its children have exited. Any signal but SIGKILL goes to the node alone."""
        if self.process is not None:
            self._is_exit_expected = True
            self.set_outage("stopped", True)
            self.process.send_signal(signal_number, is_for_group=signal_number == signal.SIGKILL)
            await self.process.wait_for_exit()

    def expect_exit(self) -> None:
        """Until its next start, the node may exit by itself."""
        self._is_exit_expected = True

    def pause_process(self) -> None:
        if self.process is not None:
            self.set_outage("paused", True)
            self.process.send_signal(signal.SIGSTOP)

    def resume_process(self) -> None:
        if self.process is not None:
            self.process.send_signal(signal.SIGCONT)
            self.set_outage("paused", False)

    def _handle_exit(self, exit_event: asyncio.Future[ExitEvent]) -> None:
        self.process, self._has_exited = None, True
        self.exit_events.append(exit_event.result())
        self.set_outage("stopped", True)
        self.set_outage("paused", False)
        if not (self._is_exit_expected or self.pool.is_stopping):
            self.on_unexpected_exit(self, exit_event.result())
