"""Lets a worker thread do the computation of the event loop's TLS handshakes.

With OpenSSL 3.0 one takes about 5 ms, as much as several submits, and needs no GIL (journal/overload.md).
"""

import contextlib
import ssl
from collections.abc import Callable, Iterator
from contextvars import ContextVar

HandshakeStep = Callable[[], None]

_interceptor: ContextVar[Callable[[HandshakeStep], None]] = ContextVar("handshake_interceptor")


class InterceptedSslObject(ssl.SSLObject):
    """For `SSLContext.sslobject_class`."""

    def do_handshake(self) -> None:
        _interceptor.get(lambda step: step())(super().do_handshake)


@contextlib.contextmanager
def intercept_handshake(interceptor: Callable[[HandshakeStep], None]) -> Iterator[None]:
    """Within the block, `do_handshake` only calls `interceptor` with the function that it would have run."""
    token = _interceptor.set(interceptor)
    try:
        yield
    finally:
        _interceptor.reset(token)
