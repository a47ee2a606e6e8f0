"""The etcd child process: its command line, output and lifetime."""

import asyncio
import contextlib
import ctypes
import logging
import os
import re
import shutil
import signal
import subprocess
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from volary.configuration import Credentials
from volary.identity.certificates import REPLICA_DNS_NAME
from volary.protocol.errors import InputError
from volary.store.config import EtcdConfig
from volary.store.supervisor.decisions import ExitCause, classify_log_line
from volary.store.supervisor.settings import SupervisorSettings

logger = logging.getLogger(__name__)

_MIN_PATCH_VERSIONS = {(3, 4): 23, (3, 5): 6, (3, 6): 0}
"""3.5.0 to 3.5.5 can lose or repeat a write after a crash."""
_PR_SET_PDEATHSIG = 1
_STOP_TIMEOUT = 2.0
_MAX_THREAD_COUNT = 4
_MAX_LINE_BYTES = 2**24
_WARNING_PREFIXES = ('{"level":"warn"', "WARNING: ")


@dataclass(frozen=True)
class EtcdBinary:
    path: Path
    version: tuple[int, ...]


@dataclass(frozen=True)
class InitialCluster:
    """What etcd needs in order to create its log. Once the log exists, it ignores this."""

    own_peer_url: str
    peer_urls: Iterable[str]
    is_new: bool


def find_binary(config: EtcdConfig) -> EtcdBinary:
    """Raise InputError unless the configured etcd runs and has a supported version."""
    path = config.binary or shutil.which("etcd")
    if path is None:
        raise InputError(
            "etcd.binary is not set and etcd is not on PATH; install etcd 3.4.23 to 3.6, or run `make install` in a "
            "clone and add its .tools/bin to PATH"
        )
    try:
        output = subprocess.run([path, "--version"], capture_output=True, text=True, check=True, timeout=60).stdout
    except (OSError, subprocess.SubprocessError) as error:
        raise InputError(f"etcd.binary: cannot run {path}: {error}") from error
    match = re.search(r"^etcd Version: (\d+)\.(\d+)\.(\d+)", output, re.MULTILINE)
    major, minor, patch = map(int, match.groups()) if match else (0, 0, 0)
    if patch < _MIN_PATCH_VERSIONS.get((major, minor), patch + 1):
        raise InputError(f"etcd.binary: {path} reports {output[:24]!r}; use 3.4.23+, 3.5.6+ or 3.6")
    return EtcdBinary(Path(path), (major, minor, patch))


def build_options(
    binary: EtcdBinary, config: EtcdConfig, credentials: Credentials, settings: SupervisorSettings
) -> dict[str, object]:
    """Return the options that are the same at every start."""
    experimental_prefix = "experimental-" if binary.version < (3, 6) else ""
    return {
        "listen-client-urls": config.listen_client_url,
        "advertise-client-urls": config.listen_client_url,
        "cert-file": credentials.certificate,
        "key-file": credentials.private_key,
        "client-cert-auth": "true",
        # Admits only this replica. --client-cert-allowed-hostname would also refuse the gateway's own connection.
        "trusted-ca-file": credentials.certificate,
        "listen-peer-urls": config.listen_peer_url,
        "peer-cert-file": credentials.certificate,
        "peer-key-file": credentials.private_key,
        "peer-client-cert-auth": "true",
        "peer-trusted-ca-file": credentials.authority_certificate,
        "peer-cert-allowed-hostname": REPLICA_DNS_NAME,
        # The source address of a peer behind NAT is not among its certificate's names.
        f"{experimental_prefix}peer-skip-client-san-verification": "true",
        "heartbeat-interval": round(settings.heartbeat_seconds * 1000),
        "election-timeout": round(settings.election_timeout * 1000),
        "pre-vote": "true",
        # The check refuses a learner while any other member is down. decisions.py keeps the quorum instead.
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


def build_cluster_options(cluster: InitialCluster) -> dict[str, object]:
    return {
        "name": urlsplit(cluster.own_peer_url).netloc,
        "initial-advertise-peer-urls": cluster.own_peer_url,
        "initial-cluster": ",".join(f"{urlsplit(url).netloc}={url}" for url in cluster.peer_urls),
        "initial-cluster-state": "new" if cluster.is_new else "existing",
        "initial-cluster-token": "volary",
    }


def build_command(binary: EtcdBinary, options: dict[str, object]) -> list[str]:
    return [str(binary.path), *(f"--{name}={value}" for name, value in options.items())]


class EtcdProcess:
    def __init__(self, process: asyncio.subprocess.Process) -> None:
        self.pid = process.pid
        self._process = process

    async def wait_for_exit(self) -> ExitCause:
        """Forward etcd's output to the log until it exits. Its warnings are frequent and get the level DEBUG."""
        assert self._process.stderr is not None
        causes: set[ExitCause | None] = set()
        async for raw_line in self._process.stderr:
            line = raw_line.decode(errors="replace").rstrip()
            is_warning = line.startswith(_WARNING_PREFIXES)
            logger.log(logging.DEBUG if is_warning else logging.WARNING, "etcd output", extra={"line": line})
            cause = classify_log_line(line)
            if cause is not ExitCause.EXTERNAL or not is_warning:
                causes.add(cause)
        if await self._process.wait() < 0:
            causes.add(ExitCause.EXTERNAL)
        by_priority = (ExitCause.LOG_LOST, ExitCause.REPLACE, ExitCause.EXTERNAL)
        return next((cause for cause in by_priority if cause in causes), ExitCause.UNKNOWN)


@contextlib.asynccontextmanager
async def run_process(command: Sequence[str]) -> AsyncIterator[EtcdProcess]:
    """Run etcd until the block ends. The kernel kills it if the calling thread or its process ends first."""
    # The environment is not inherited: etcd would apply its ETCD_* and proxy variables.
    environment = {"GOMAXPROCS": str(min(_MAX_THREAD_COUNT, len(os.sched_getaffinity(0))))}
    if os.uname().machine == "aarch64":
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"
    process = await asyncio.create_subprocess_exec(
        *command,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        env=environment,
        limit=_MAX_LINE_BYTES,
        preexec_fn=_create_parent_death_hook(),
    )
    try:
        yield EtcdProcess(process)
    finally:
        await _stop_process(process)


async def _stop_process(process: asyncio.subprocess.Process) -> None:
    """SIGTERM lets a leader transfer its leadership."""
    try:
        with contextlib.suppress(ProcessLookupError, TimeoutError):
            process.terminate()
            await asyncio.wait_for(process.communicate(), _STOP_TIMEOUT)
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.communicate()


def _create_parent_death_hook() -> Callable[[], None]:
    """The symbol is resolved before the fork, where another thread cannot hold the dynamic loader's lock."""
    prctl = ctypes.CDLL(None).prctl
    parent_pid = os.getpid()

    def request_signal() -> None:
        if prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL)) != 0 or os.getppid() != parent_pid:
            os._exit(1)

    return request_signal
