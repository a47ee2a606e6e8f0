"""Postpones signal handlers, which may raise between any two instructions, while local work moves between holders."""

import contextlib
import signal
import threading
import time
from collections.abc import Callable, Iterator
from types import FrameType

MAX_DEFERRAL_SECONDS = 10.0
"""A signal that is repeated after this long is handled at once, so that a block that hangs can be interrupted."""

_SIGNAL_NUMBERS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGALRM, signal.SIGUSR1, signal.SIGUSR2)


@contextlib.contextmanager
def defer_signals() -> Iterator[None]:
    """Run the Python handlers of the signals that arrive inside the block when it ends. Blocks may nest."""
    handlers: dict[int, Callable[[int, FrameType | None], object]] = {}
    arrival_times: dict[int, float] = {}
    is_deferring = True

    def record_signal(number: int, frame: FrameType | None) -> None:
        now = time.monotonic()
        if not is_deferring or now - arrival_times.setdefault(number, now) > MAX_DEFERRAL_SECONDS:
            handlers[number](number, frame)

    try:
        if threading.current_thread() is threading.main_thread():  # Handlers run in no other thread.
            for number in _SIGNAL_NUMBERS:
                if callable(handler := signal.getsignal(number)):
                    handlers[number] = handler
                    signal.signal(number, record_signal)
        yield
    finally:
        is_deferring = False
        for signal_number, original_handler in handlers.items():
            signal.signal(signal_number, original_handler)
        with contextlib.ExitStack() as stack:  # A handler that raises does not cancel the later ones.
            for signal_number in reversed(arrival_times):
                stack.callback(handlers[signal_number], signal_number, None)
