"""Runs the peer proxy on the peer port, and sends it each change of its permit."""

import asyncio
import contextlib
import socket
import sys
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass
from pathlib import Path

import msgspec

from volary.configuration import Credentials
from volary.identity.certificates import create_authority
from volary.identity.pem import AUTHORITY_CERTIFICATE_NAME, AUTHORITY_KEY_NAME, encode_pem
from volary.identity.roster import parse_url
from volary.store.config import EtcdConfig
from volary.store.etcd_proxy import peer_proxy
from volary.store.etcd_proxy.permit import Permit
from volary.store.supervisor.decisions import ExitCause
from volary.store.supervisor.process import PEER_SOCKET_NAME, ChildProcess, run_process
from volary.store.supervisor.run_record import RunRecord

_TRUSTED_CERTIFICATES_NAME = "trusted.crt"


@dataclass(frozen=True)
class PeerProxy:
    process: ChildProcess
    etcd_options: dict[str, object]
    etcd_variables: dict[str, str]
    """They send etcd's outgoing connections through the proxy."""


@contextlib.asynccontextmanager
async def run_peer_proxy(
    config: EtcdConfig, credentials: Credentials, socket_directory: Path, record: RunRecord | None
) -> AsyncIterator[PeerProxy]:
    """Listen until the block ends. Connections wait in the backlog until `send_permits` runs."""
    with (
        _create_listener(config.listen_peer_url) as listener,
        socket.create_server(("127.0.0.1", 0)) as tunnel_listener,
    ):
        options = peer_proxy.ProxyOptions(
            listener.fileno(),
            tunnel_listener.fileno(),
            str(socket_directory / PEER_SOCKET_NAME),
            str(credentials.authority_certificate),
            str(credentials.certificate),
            str(credentials.private_key),
            None if record is None else record.descriptor,
        )
        trusted_path = _create_tunnel_authority(socket_directory, credentials)
        variables = {
            "HTTPS_PROXY": f"http://127.0.0.1:{tunnel_listener.getsockname()[1]}",
            # etcd's JSON gateway connects to this address.
            "NO_PROXY": config.listen_client_url.removeprefix("https://"),
        }
        command = [sys.executable, "-P", "-m", peer_proxy.__name__, msgspec.json.encode(options).decode()]
        descriptors = [listener.fileno(), tunnel_listener.fileno(), *([record.descriptor] if record else [])]
        async with run_process(command, inherited_descriptors=descriptors) as process:
            yield PeerProxy(process, {"peer-trusted-ca-file": trusted_path}, variables)


def _create_tunnel_authority(directory: Path, credentials: Credentials) -> Path:
    """Create the authority with which the proxy answers for a peer's host. Return the file that etcd must trust."""
    authority = create_authority()
    (directory / AUTHORITY_KEY_NAME).write_bytes(encode_pem(authority.private_key))
    (directory / AUTHORITY_CERTIFICATE_NAME).write_bytes(certificate := encode_pem(authority.certificate))
    path = directory / _TRUSTED_CERTIFICATES_NAME
    path.write_bytes(certificate + credentials.authority_certificate.read_bytes())
    return path


async def send_permits(
    proxy: ChildProcess, etcd_process_id: int, create_permit: Callable[[], Permit], interval_seconds: float
) -> ExitCause:
    """Send `proxy` the process ID and then each change of the permit, until it has exited."""
    proxy.write_line(str(etcd_process_id))
    sent_permit = None
    async with asyncio.TaskGroup() as group:
        exit_task = group.create_task(proxy.wait_for_exit())
        while not exit_task.done():
            if (permit := create_permit()) != sent_permit:
                proxy.write_line(msgspec.json.encode(sent_permit := permit).decode())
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
