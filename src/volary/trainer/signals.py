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
_TERMINATION_SIGNAL_NUMBERS = (signal.SIGINT, signal.SIGTERM)
_SIGACTION_SIZE = 256
"""At least the size of `struct sigaction`, which is only copied."""
_sigaction = ctypes.CDLL(None).sigaction


class DeferralTimeoutError(BaseException):
    """Ends an abortable block. Like KeyboardInterrupt, it passes through `except Exception` in the user's code."""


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
def defer_signals(is_abortable: bool = False, is_sigchld_deferred: bool = True) -> Iterator[None]:
    """Run the Python handlers of the signals that arrive inside the block when it ends. Blocks may nest.

    With `is_abortable`, only SIGINT and SIGTERM wait, and DeferralTimeoutError is raised in the block after
    MAX_DEFERRAL_SECONDS: a signal to the process group can end the workers for which the block is waiting.
    PyTorch's handler of SIGCHLD raises if a worker has died. A block that may wait for one must not defer it.
    """
    numbers = (signal.SIGCHLD, *_SIGNAL_NUMBERS) if is_sigchld_deferred else _SIGNAL_NUMBERS
    handlers: dict[int, Callable[[int, FrameType | None], object]] = {}
    actions: dict[int, bytes] = {}
    arrival_times: dict[int, float] = {}
    timers: list[threading.Timer] = []
    is_deferring, process_id = True, os.getpid()

    def record_signal(number: int, frame: FrameType | None) -> None:
        now = time.monotonic()
        is_forked = os.getpid() != process_id  # A worker that was forked inside the block never reaches its end.
        if is_forked or not is_deferring:
            handlers[number](number, frame)
        elif number not in arrival_times:
            arrival_times[number] = now
            if is_abortable:
                timer = threading.Timer(MAX_DEFERRAL_SECONDS, signal.pthread_kill, (threading.get_ident(), number))
                timer.start()
                timers.append(timer)
        elif now - arrival_times[number] >= MAX_DEFERRAL_SECONDS:
            if is_abortable:
                raise DeferralTimeoutError
            handlers[number](number, frame)

    try:
        if threading.current_thread() is threading.main_thread():  # Handlers run in no other thread.
            for number in _TERMINATION_SIGNAL_NUMBERS if is_abortable else numbers:
                if callable(handler := signal.getsignal(number)):
                    actions[number] = _read_action(number)
                    handlers[number] = handler
                    _set_handler(number, record_signal, actions[number])
        yield
    finally:
        is_deferring = False
        for timer in timers:
            timer.cancel()
            timer.join()
        for signal_number, original_handler in handlers.items():
            _set_handler(signal_number, original_handler, actions[signal_number])
        with contextlib.ExitStack() as stack:  # A handler that raises does not cancel the later ones.
            for signal_number in reversed(arrival_times):
                stack.callback(handlers[signal_number], signal_number, None)
