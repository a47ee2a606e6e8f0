"""Postpones signal handlers, which may raise between any two instructions, while local work moves between holders."""

import contextlib
import ctypes
import os
import signal
import threading
import time
from collections.abc import Callable, Iterator
from types import FrameType

MAX_DEFERRAL_SECONDS = 10.0
"""A signal that is repeated after this long is handled at once, so that a block that hangs can be interrupted."""

_SIGNAL_NUMBERS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGALRM, signal.SIGUSR1, signal.SIGUSR2)
_SIGACTION_SIZE = 256
"""At least the size of `struct sigaction`, which is only copied."""
_sigaction = ctypes.CDLL(None).sigaction


def _read_action(number: int) -> bytes:
    _sigaction(number, None, action := ctypes.create_string_buffer(_SIGACTION_SIZE))
    return action.raw


def _set_handler(number: int, handler: Callable[[int, FrameType | None], object], action: bytes) -> None:
    """`signal.signal` also resets the process's `action`, which C code or `signal.siginterrupt` may have changed."""
    try:
        signal.signal(number, handler)
    finally:
        _sigaction(number, action, None)


@contextlib.contextmanager
def defer_signals() -> Iterator[None]:
    """Run the Python handlers of the signals that arrive inside the block when it ends. Blocks may nest."""
    handlers: dict[int, Callable[[int, FrameType | None], object]] = {}
    actions: dict[int, bytes] = {}
    arrival_times: dict[int, float] = {}
    is_deferring, process_id = True, os.getpid()

    def record_signal(number: int, frame: FrameType | None) -> None:
        now = time.monotonic()
        is_forked = os.getpid() != process_id  # A worker that was forked inside the block never reaches its end.
        if is_forked or not is_deferring or now - arrival_times.setdefault(number, now) > MAX_DEFERRAL_SECONDS:
            handlers[number](number, frame)

    try:
        if threading.current_thread() is threading.main_thread():  # Handlers run in no other thread.
            for number in _SIGNAL_NUMBERS:
                if callable(handler := signal.getsignal(number)):
                    actions[number] = _read_action(number)
                    handlers[number] = handler
                    _set_handler(number, record_signal, actions[number])
        yield
    finally:
        is_deferring = False
        for signal_number, original_handler in handlers.items():
            _set_handler(signal_number, original_handler, actions[signal_number])
        with contextlib.ExitStack() as stack:  # A handler that raises does not cancel the later ones.
            for signal_number in reversed(arrival_times):
                stack.callback(handlers[signal_number], signal_number, None)
