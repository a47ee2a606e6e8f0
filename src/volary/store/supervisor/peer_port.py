"""Runs `volary.store.peer_proxy` on the peer port, and keeps its admitted certificates equal to the roster's."""

import asyncio
import contextlib
import socket
import sys
from collections.abc import AsyncIterator, Callable, Mapping
from pathlib import Path

import msgspec

from volary.configuration import Credentials
from volary.identity.roster import parse_url
from volary.protocol.roster import Member
from volary.store import peer_proxy
from volary.store.supervisor.decisions import ExitCause
from volary.store.supervisor.process import PEER_SOCKET_NAME, ChildProcess, run_process


@contextlib.asynccontextmanager
async def run_peer_proxy(url: str, credentials: Credentials, socket_directory: Path) -> AsyncIterator[ChildProcess]:
    """Listen at `url` until the block ends. Connections wait in the backlog until `follow_replicas` runs."""
    with _create_listener(url) as listener:
        options = peer_proxy.ProxyOptions(
            listener.fileno(),
            str(socket_directory / PEER_SOCKET_NAME),
            str(credentials.authority_certificate),
            str(credentials.certificate),
            str(credentials.private_key),
        )
        command = [sys.executable, "-P", "-m", peer_proxy.__name__, msgspec.json.encode(options).decode()]
        async with run_process(command, inherited_descriptors=[listener.fileno()]) as process:
            yield process


async def follow_replicas(
    proxy: ChildProcess, get_replicas: Callable[[], Mapping[str, Member]], interval_seconds: float
) -> ExitCause:
    """Send `proxy` the replicas' fingerprints whenever they change, and return when it has exited."""
    sent_line = None
    async with asyncio.TaskGroup() as group:
        exit_task = group.create_task(proxy.wait_for_exit())
        while not exit_task.done():
            line = " ".join(fingerprint for member in get_replicas().values() for fingerprint in member.fingerprints)
            if line != sent_line:
                proxy.write_line(sent_line := line)
            await asyncio.wait([exit_task], timeout=interval_seconds)
    return ExitCause.EXTERNAL


def _create_listener(url: str) -> socket.socket:
    host, port = parse_url(url)
    if host == "::" and not socket.has_dualstack_ipv6():
        host = "0.0.0.0"
    is_ipv6 = ":" in host
    try:
        family = socket.AF_INET6 if is_ipv6 else socket.AF_INET
        return socket.create_server((host, port), family=family, dualstack_ipv6=is_ipv6)
    except (OSError, ValueError) as error:
        raise OSError(f"etcd.listen_peer_url: cannot listen at {url}: {error}") from error
