"""The progress of one task's requests. The transport writes it, and a `Race` reads it."""

import contextlib
import contextvars
import math
import time
from collections.abc import Callable, Iterator

SILENCE_SECONDS = 0.3
"""A request without a TCP acknowledgement for this long has stalled. An overloaded replica's kernel still sends one."""


class TransferMeter:
    def __init__(self, is_raced: bool = False) -> None:
        self.is_raced = is_raced
        self.finished_size = 0
        self.get_current_size: Callable[[], int] = int
        self.is_silent: Callable[[], bool] = bool
        """Whether the server's host has acknowledged no packet of the current request."""
        self.is_download = False
        self.is_held = False
        """The server may hold the current request, so its duration says nothing about the server."""
        self.hold_end = 0.0
        """The monotonic time until which the server may send nothing."""
        self.is_backing_off = False
        """The server is busy, and the request will be repeated."""
        self.buffered_size = 0
        """Of a request body that a proxy has accepted. It sends all of it, even after a cancellation."""
        self.poll_count = 0
        """The answered polls of such a body's progress, which the proxy hides from the kernel."""
        self.server_id: str | None = None
        """The member ID in the certificate of the last server. Several URLs may lead to one server."""

    def is_holding(self) -> bool:
        return self.hold_end > time.monotonic()

    def get_size(self) -> int:
        return self.finished_size + self.get_current_size()


current_meter: contextvars.ContextVar[TransferMeter] = contextvars.ContextVar("current_meter")


def get_server_id(url: str) -> str:
    """Return who has answered this task's last request, which went to `url`."""
    return current_meter.get(TransferMeter()).server_id or url


@contextlib.contextmanager
def exclude_from_race() -> Iterator[None]:
    """For requests to other replicas, whose delay says nothing about the replica of the current attempt."""
    meter, token = current_meter.get(TransferMeter()), current_meter.set(TransferMeter())
    meter.hold_end = math.inf
    try:
        yield
    finally:
        meter.hold_end = 0.0
        current_meter.reset(token)
