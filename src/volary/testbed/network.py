"""Where nodes listen: on loopback, or in one network namespace per site behind a rate-limited link.

A shaped network is a star. The calling process's private namespace is the router, and each site has one veth pair
to it with a token bucket filter on both ends. The kernel removes all of it when the last process exits.

    enter_private_network()
    with ShapedNetwork({"server": 1000, "bank-1": 2}) as network:
        subprocess.run(network.sites["bank-1"].wrap_command(["curl", network.sites["server"].address]))
"""

import contextlib
import itertools
import os
import shutil
import socket
import subprocess
import sys
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from ipaddress import IPv4Address
from pathlib import Path
from typing import Self

from volary.testbed.launch import linux
from volary.testbed.launch.processes import LaunchError

SITE_INTERFACE = "wan"
TUNNEL_INTERFACE = "tunnel"
"""The router's interface to remote sites."""

_PRIVATE_NETWORK_MARKER = "VOLARY_PRIVATE_NETWORK"
_OWN_NAMESPACE = Path("/proc/thread-self/ns/net")
_FIRST_ADDRESS = IPv4Address("10.0.0.0")
_FIRST_PORT = 7000
_MIN_BURST_BYTES = 4096
_BURST_SECONDS = 0.004
_QUEUE_MILLISECONDS = 200


@dataclass(frozen=True)
class Site:
    """A bank, or the host of a replica or aggregator. Its processes share one address and one link."""

    address: str
    namespace_path: Path | None = None
    router_interface: str | None = None
    link_mbps: float | None = None
    is_remote: bool = False
    """Another machine runs its processes."""

    def wrap_command(self, command: Sequence[str]) -> list[str]:
        """Return the command line that runs `command` at this site."""
        if self.namespace_path is None:
            return list(command)
        return [_find_program("nsenter"), f"--net={self.namespace_path}", *command]


LOOPBACK = Site("127.0.0.1")


@dataclass(frozen=True)
class Traffic:
    """Bytes that crossed a site's link, with packet headers."""

    sent_bytes: int
    received_bytes: int


class Network(contextlib.ExitStack):
    """Every site on unshaped loopback."""

    def __init__(self, site_names: Iterable[str]) -> None:
        super().__init__()
        self.sites = dict.fromkeys(site_names, LOOPBACK)

    def reserve_port(self) -> int:
        """Return a port that stays reserved until the network is closed, also while its server restarts.

        The kernel assigns a bound port to no other socket, but a server that sets SO_REUSEADDR may listen on it.
        """
        reservation = self.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind((LOOPBACK.address, 0))
        return int(reservation.getsockname()[1])

    def read_traffic(self) -> dict[str, Traffic]:
        """Return the counters of each site's link; loopback has none."""
        return {}


class ShapedNetwork(Network):
    """`link_rates` maps each site's name to its rate in Mbit/s in each direction, or None for no limit.

    A site's address and interface derive from its index.
    """

    def __init__(self, link_rates: Mapping[str, float | None]) -> None:
        super().__init__(())
        self._link_rates = link_rates
        self._ports = itertools.count(_FIRST_PORT)

    def __enter__(self) -> Self:
        if not _is_network_private():
            raise LaunchError("a shaped network needs its own namespace: call enter_private_network() first")
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(self.close)
            self._router_namespace = self._hold_own_namespace()
            Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
            run_batch("ip", ["link set lo up"])
            for index, (name, link_mbps) in enumerate(self._link_rates.items()):
                if self._is_local(name):
                    self.sites[name] = self._create_site(index, link_mbps)
            self._configure_router()
            on_failure.pop_all()
        return self

    @property
    def local_sites(self) -> dict[str, Site]:
        return {name: site for name, site in self.sites.items() if not site.is_remote}

    def reserve_port(self) -> int:
        return next(self._ports)

    def read_traffic(self) -> dict[str, Traffic]:
        rows = (line.replace(":", " ").split() for line in Path("/proc/thread-self/net/dev").read_text().splitlines())
        counters = {row[0]: row[1:] for row in rows}
        by_site = {name: counters[str(site.router_interface)] for name, site in self.local_sites.items()}
        return {name: Traffic(sent_bytes=int(row[0]), received_bytes=int(row[8])) for name, row in by_site.items()}

    def enter_site(self, name: str) -> contextlib.AbstractContextManager[None]:
        """Sockets and processes that the calling thread creates inside the block belong to the site."""
        return self._enter_namespace(Path(str(self.sites[name].namespace_path)))

    @contextlib.contextmanager
    def _enter_namespace(self, path: Path) -> Iterator[None]:
        linux.join_network_namespace(path)
        try:
            yield
        finally:
            linux.join_network_namespace(self._router_namespace)

    def _is_local(self, site_name: str) -> bool:
        return True

    def _hold_own_namespace(self) -> Path:
        file = self.enter_context(_OWN_NAMESPACE.open("rb"))
        return Path(f"/proc/{os.getpid()}/fd/{file.fileno()}")

    def _create_site(self, index: int, link_mbps: float | None) -> Site:
        address = get_site_address(index)
        router_interface = f"site{index}"
        linux.create_network_namespace()
        try:
            commands = [
                f"link add {SITE_INTERFACE} type veth peer name {router_interface} netns {self._router_namespace}",
                f"address add {address}/30 dev {SITE_INTERFACE}",
                "link set lo up",
                f"link set {SITE_INTERFACE} up",
                f"route add default via {address - 1}",
            ]
            run_batch("ip", commands)
            if link_mbps is not None:
                run_batch("tc", [format_rate_limit(SITE_INTERFACE, link_mbps)])
            return Site(str(address), self._hold_own_namespace(), router_interface, link_mbps)
        finally:
            linux.join_network_namespace(self._router_namespace)

    def _configure_router(self) -> None:
        link_commands, limit_commands = [], []
        for site in self.local_sites.values():
            link_commands.append(f"address add {IPv4Address(site.address) - 1}/30 dev {site.router_interface}")
            link_commands.append(f"link set {site.router_interface} up")
            if site.link_mbps is not None:
                limit_commands.append(format_rate_limit(str(site.router_interface), site.link_mbps))
        run_batch("ip", link_commands)
        run_batch("tc", limit_commands)


def get_site_address(index: int) -> IPv4Address:
    return _FIRST_ADDRESS + 4 * index + 2


def format_rate_limit(interface: str, link_mbps: float) -> str:
    """Return the `tc` command that limits what `interface` sends."""
    bit_rate = round(link_mbps * 1e6)
    burst = max(_MIN_BURST_BYTES, round(bit_rate / 8 * _BURST_SECONDS))
    return f"qdisc replace dev {interface} root tbf rate {bit_rate}bit burst {burst} latency {_QUEUE_MILLISECONDS}ms"


def run_batch(program: str, commands: Sequence[str], *options: str) -> str:
    """Run `ip` or `tc` commands in the calling thread's namespace, and return their output."""
    return _run_program(
        [_find_program(program), *options, "-batch", "-"], "".join(f"{command}\n" for command in commands)
    )


def enter_private_network() -> None:
    """Restart this program, with the same process ID and arguments, in new user, mount and network namespaces.

    Returns only in the restarted program, so call it before any other work. Root needs no user namespace.
    """
    if _is_network_private():
        return
    prefix = [_find_program("unshare"), "--net", "--mount"]
    if os.geteuid() != 0 or subprocess.run([*prefix, "true"], capture_output=True).returncode != 0:
        prefix += ["--user", "--map-root-user"]
    _run_program([*prefix, "true"])
    environment = os.environ | {_PRIVATE_NETWORK_MARKER: str(os.getpid())}
    sys.stdout.flush()
    os.execve(prefix[0], [*prefix, sys.executable, *sys.orig_argv[1:]], environment)


def _is_network_private() -> bool:
    return os.environ.get(_PRIVATE_NETWORK_MARKER) == str(os.getpid())


def _find_program(name: str) -> str:
    path = shutil.which(name, path=os.pathsep.join([*os.get_exec_path(), "/usr/sbin", "/sbin"]))
    if path is None:
        raise LaunchError(f"traffic shaping is unavailable: `{name}` is not installed (iproute2 and util-linux)")
    return path


def _run_program(command: Sequence[str], input_text: str = "") -> str:
    result = subprocess.run(command, input=input_text, capture_output=True, text=True)
    if result.returncode != 0:
        raise LaunchError(f"traffic shaping is unavailable: `{' '.join(command)}` failed: {result.stderr.strip()}")
    return result.stdout
