import asyncio
import contextlib
import socket

import pytest

from volary.protocol.storage import SLICE_PROTOCOL
from volary.storage import dispatch


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="IPv6 is disabled")
async def test_empty_listen_host_accepts_both_address_families():
    """`consortium add` generates an empty `listen_host` for a URL with a DNS name."""
    peer_hosts = asyncio.Queue()

    class RecordingProtocol(asyncio.Protocol):
        def connection_made(self, transport):
            peer_hosts.put_nowait(transport.get_extra_info("peername")[0])
            transport.abort()

    with contextlib.ExitStack() as stack:
        channel, _ = map(stack.enter_context, dispatch.create_channel())
        listeners = stack.enter_context(dispatch.open_listeners("", 0))
        async with dispatch.dispatch_connections(listeners, channel, RecordingProtocol):
            for host, listener in zip(("127.0.0.1", "::1"), listeners, strict=True):
                with socket.create_connection((host, listener.getsockname()[1])) as client:
                    client.sendall(SLICE_PROTOCOL.encode())
                    assert await peer_hosts.get() == host
