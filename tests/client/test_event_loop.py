import asyncio
import socket

import pytest
import uvloop

from tests.support.cluster import run_cluster
from volary.event_loop import create_event_loop
from volary.identity.roster import parse_url
from volary.identity.tls import create_client_context

pytestmark = pytest.mark.integration


async def interrupt_connection(cluster):
    """Interrupt `create_connection` after the TLS handshake, but before it has resumed from the TCP handshake.

    A task gets there only if the server answers within one iteration of the loop, so no task runs the coroutine.
    """

    class InterruptingProtocol(asyncio.Protocol):
        def connection_made(self, transport):
            loop.call_soon(coroutine.close)
            loop.call_soon(interrupted.set)

    loop, interrupted = asyncio.get_running_loop(), asyncio.Event()
    context = create_client_context(cluster.consortium.credentials[cluster.admin_id])
    coroutine = loop.create_connection(InterruptingProtocol, *parse_url(cluster.urls[0]), ssl=context)
    coroutine.send(None)
    await interrupted.wait()


@pytest.mark.parametrize(("loop_factory", "is_logged"), [(uvloop.new_event_loop, True), (create_event_loop, False)])
def test_connection_that_is_cancelled_as_its_handshake_ends_logs_nothing(tmp_path, caplog, loop_factory, is_logged):
    with run_cluster(tmp_path) as cluster, asyncio.Runner(loop_factory=loop_factory) as runner:
        runner.run(interrupt_connection(cluster))
    assert ("Fatal error" in caplog.text) == is_logged


def test_interrupted_connection_detaches_its_socket():
    """Otherwise both uvloop and aiohttp close the descriptor, which a new connection may have taken in between."""

    async def interrupt_and_get_descriptor(connection):
        coroutine = asyncio.get_running_loop().create_connection(asyncio.Protocol, sock=connection)
        coroutine.send(None)
        coroutine.close()
        return connection.fileno()

    connection, peer = socket.socketpair()
    with connection, peer, asyncio.Runner(loop_factory=create_event_loop) as runner:
        assert runner.run(interrupt_and_get_descriptor(connection)) == -1
