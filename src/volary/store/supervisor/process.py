"""etcd's command line, and the output and lifetime of a child process."""

import asyncio
import contextlib
import fcntl
import ipaddress
import logging
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import AsyncIterator, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from volary.configuration import Credentials
from volary.identity.roster import parse_url
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import InputError
from volary.store.config import EtcdConfig
from volary.store.supervisor.binary import EtcdBinary
from volary.store.supervisor.decisions import ExitCause
from volary.store.supervisor.output import classify_log_line, parse_fatal_message
from volary.store.supervisor.settings import SupervisorSettings

logger = logging.getLogger(__name__)

PEER_SOCKET_NAME = "peer:0"
"""In etcd's working directory. etcd requires the form HOST:PORT of a Unix socket's name."""

_LAUNCHER = (sys.executable, "-I", "-S", str(Path(__file__).with_name("launcher.py")))
_SOCKET_DIRECTORY_PREFIX = "volary-etcd-"
_STOP_TIMEOUT = 2.0
_MAX_THREAD_COUNT = 4
_MAX_LINE_BYTES = 2**24
_WARNING_PREFIXES = ('{"level":"warn"', "WARNING: ")


@dataclass(frozen=True)
class InitialCluster:
    """What etcd needs in order to create its log. Once the log exists, it ignores this."""

    own_peer_url: str
    peer_urls: Iterable[str]
    is_new: bool


@contextlib.contextmanager
def create_socket_directory(etcd_directory: Path) -> Iterator[Path]:
    """Yield a private working directory. The caller holds the lock of `etcd_directory`.

    Backup tools cannot copy a socket, so it is in `etcd_directory` only if no temporary directory is writable.
    A killed process leaves its directory behind, so the name identifies `etcd_directory` for the next start.
    """
    prefix = f"{_SOCKET_DIRECTORY_PREFIX}{compute_hash(os.fsencode(etcd_directory.resolve()))[:16]}-"
    for path in etcd_directory.glob(f"{_SOCKET_DIRECTORY_PREFIX}*"):
        shutil.rmtree(path)
    try:
        for path in Path(tempfile.gettempdir()).glob(f"{prefix}*"):
            shutil.rmtree(path, ignore_errors=True)
        directory = tempfile.TemporaryDirectory(prefix=prefix)
    except OSError:
        directory = tempfile.TemporaryDirectory(prefix=_SOCKET_DIRECTORY_PREFIX, dir=etcd_directory.absolute())
    with directory as name:
        descriptor = os.open(name, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_SH)  # systemd-tmpfiles skips a locked directory.
            yield Path(name)
        finally:
            os.close(descriptor)


def _check_client_url(url: str) -> None:
    """etcd listens only at an IP address, or at `localhost` in lower case."""
    try:
        host, _ = parse_url(url)
        if not url.startswith("https://localhost:"):
            ipaddress.ip_address(host)
    except (InputError, ValueError):
        raise InputError(
            f"etcd.listen_client_url {url!r} must have the form https://HOST:PORT, with an IP address or localhost"
        ) from None


def build_options(
    config: EtcdConfig, credentials: Credentials, settings: SupervisorSettings, data_path: Path
) -> dict[str, object]:
    """Return the options that are the same at every start. Raise InputError for an invalid `listen_client_url`."""
    _check_client_url(config.listen_client_url)
    certificate, private_key = credentials.certificate.absolute(), credentials.private_key.absolute()
    return {
        "data-dir": data_path.absolute(),
        "listen-client-urls": config.listen_client_url,
        "advertise-client-urls": config.listen_client_url,
        "cert-file": certificate,
        "key-file": private_key,
        "client-cert-auth": "true",
        # Admits only this replica. --client-cert-allowed-hostname would also refuse the gateway's own connection.
        "trusted-ca-file": certificate,
        "tls-min-version": "TLS1.3",
        # The peer proxy terminates incoming TLS. The certificate options below are for outgoing connections.
        "listen-peer-urls": f"unix://{PEER_SOCKET_NAME}",
        "peer-cert-file": certificate,
        "peer-key-file": private_key,
        "peer-trusted-ca-file": credentials.authority_certificate.absolute(),
        "heartbeat-interval": round(settings.heartbeat_seconds * 1000),
        "election-timeout": round(settings.election_timeout * 1000),
        "pre-vote": "true",
        # The check refuses a learner while any other member is down. voters.py keeps the quorum instead.
        "strict-reconfig-check": "false",
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": f"{settings.compaction_seconds}s",
        "quota-backend-bytes": settings.quota_bytes,
        "snapshot-count": settings.snapshot_entry_count,
        "max-snapshots": 2,
        "max-wals": 2,
        "logger": "zap",
        "log-level": "warn",
    }


def build_cluster_options(cluster: InitialCluster, cluster_name: str) -> dict[str, object]:
    """etcd derives its IDs from the URLs and the token, and refuses the messages of another cluster ID."""
    return {
        "name": urlsplit(cluster.own_peer_url).netloc,
        "initial-advertise-peer-urls": cluster.own_peer_url,
        "initial-cluster": ",".join(f"{urlsplit(url).netloc}={url}" for url in cluster.peer_urls),
        "initial-cluster-state": "new" if cluster.is_new else "existing",
        "initial-cluster-token": f"volary{cluster_name}",
    }


def build_command(binary: EtcdBinary, options: dict[str, object]) -> list[str]:
    return [str(binary.path), *(f"--{name}={value}" for name, value in options.items())]


class ChildProcess:
    """etcd or its peer proxy."""

    def __init__(self, process: asyncio.subprocess.Process) -> None:
        self.pid = process.pid
        self.error_message: str | None = None
        """Set when the process has exited: its own explanation, or else its exit status."""
        self._process = process

    def write_line(self, line: str) -> None:
        assert self._process.stdin is not None
        if not self._process.stdin.is_closing():
            self._process.stdin.write(f"{line}\n".encode())

    async def wait_for_exit(self) -> ExitCause:
        """Forward the output to the log until the exit. etcd's warnings are frequent and get the level DEBUG."""
        assert self._process.stderr is not None
        causes: set[ExitCause | None] = set()
        fatal_message = None
        async for raw_line in self._process.stderr:
            line = raw_line.decode(errors="replace").rstrip()
            message = parse_fatal_message(line)
            fatal_message = fatal_message or message
            is_warning = message is None and line.startswith(_WARNING_PREFIXES)
            logger.log(logging.DEBUG if is_warning else logging.WARNING, "etcd output", extra={"line": line})
            cause = classify_log_line(line)
            if cause in (ExitCause.LOG_LOST, ExitCause.REPLACE) or not is_warning:
                causes.add(cause)
        if (status := await self._process.wait()) < 0:
            causes.add(ExitCause.EXTERNAL)
        self.error_message = fatal_message or f"exit status {status}"
        by_priority = (ExitCause.LOG_LOST, ExitCause.REPLACE, ExitCause.EXTERNAL, ExitCause.DAMAGED)
        return next((cause for cause in by_priority if cause in causes), ExitCause.UNKNOWN)


@contextlib.asynccontextmanager
async def run_process(
    command: Sequence[str],
    working_directory: Path | None = None,
    inherited_descriptors: Sequence[int] = (),
    variables: Mapping[str, str] | None = None,
) -> AsyncIterator[ChildProcess]:
    """Run `command` until the block ends. The kernel kills it if the calling thread or its process ends first."""
    # etcd would apply its ETCD_* and proxy variables.
    environment = {name: value for name, value in os.environ.items() if not re.search("(?i)^etcd_|_proxy$", name)}
    environment |= variables or {}
    environment["GOMAXPROCS"] = str(min(_MAX_THREAD_COUNT, len(os.sched_getaffinity(0))))
    process = await asyncio.create_subprocess_exec(
        *_LAUNCHER,
        str(os.getpid()),
        *command,
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        cwd=working_directory,
        pass_fds=inherited_descriptors,
        env=environment,
        limit=_MAX_LINE_BYTES,
    )
    try:
        yield ChildProcess(process)
    finally:
        await _stop_process(process)


async def _stop_process(process: asyncio.subprocess.Process) -> None:
    """SIGTERM lets a leader transfer its leadership."""
    try:
        with contextlib.suppress(ProcessLookupError, TimeoutError):
            process.terminate()
            async with asyncio.timeout(_STOP_TIMEOUT):
                await process.communicate()
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.communicate()
