"""The shaped network across machines: each machine's private router reaches the others through a VXLAN tunnel.

Invariant: the machine's own network namespace holds only the tunnel's UDP socket, which the kernel closes when the
last process of the run exits. Sites have the same addresses as in a run on one machine.
"""

import os
import socket
import time
from collections.abc import Mapping, Sequence
from ipaddress import IPv4Address
from pathlib import Path

import msgspec

from volary.protocol.errors import InputError
from volary.testbed.launch.processes import LaunchError
from volary.testbed.network import (
    SITE_INTERFACE,
    TUNNEL_INTERFACE,
    ShapedNetwork,
    Site,
    enter_private_network,
    get_site_address,
    run_batch,
)

DEFAULT_PORT = 4789

_HOST_NAMESPACE_VARIABLE = "VOLARY_HOST_NAMESPACE"
_FIRST_ROUTER_ADDRESS = IPv4Address("10.255.0.1")
_TUNNEL_HEADER_BYTES = 50
_IP_MTU = 14
_ETHERNET_MTU = 1500
_MAX_FRAME_SECONDS = 0.003
"""Larger frames cost less CPU time, but a frame must fit in its link's token bucket."""
_PORT_RELEASE_TIMEOUT_SECONDS = 15


class Placement(msgspec.Struct, frozen=True):
    hosts: list[str]
    port: int
    machine_by_site: dict[str, int]


def enter_machine_network() -> None:
    """Like `enter_private_network`. The restarted program inherits a descriptor of the machine's own namespace."""
    if os.geteuid() != 0:
        raise LaunchError("a run on separate machines needs root, to create its VXLAN tunnel")
    if _HOST_NAMESPACE_VARIABLE not in os.environ:
        descriptor = os.open("/proc/self/ns/net", os.O_RDONLY)
        os.set_inheritable(descriptor, True)
        os.environ[_HOST_NAMESPACE_VARIABLE] = f"/proc/self/fd/{descriptor}"
    enter_private_network()


class OverlayNetwork(ShapedNetwork):
    """Every site is remote until the network is entered, which creates the sites of `machine_index`."""

    def __init__(self, link_rates: Mapping[str, float | None], placement: Placement, machine_index: int = 0) -> None:
        super().__init__(link_rates)
        self._placement, self._machine_index = placement, machine_index
        for index, (name, link_mbps) in enumerate(link_rates.items()):
            self.sites[name] = Site(str(get_site_address(index)), link_mbps=link_mbps, is_remote=True)

    def _is_local(self, site_name: str) -> bool:
        return self._placement.machine_by_site[site_name] == self._machine_index

    def _configure_router(self) -> None:
        super()._configure_router()
        # A killed launcher's unacknowledged connections would keep the namespace, and so the port, for minutes.
        Path("/proc/sys/net/ipv4/tcp_orphan_retries").write_text("1")
        with self._enter_namespace(Path(os.environ[_HOST_NAMESPACE_VARIABLE])):
            addresses, mtus = zip(*(_find_route(host) for host in self._placement.hosts), strict=True)
            self._create_tunnel(tunnel_mtu := min(mtus) - _TUNNEL_HEADER_BYTES)
        self.callback(run_batch, "ip", [f"link delete {TUNNEL_INTERFACE}"])
        self._add_routes(addresses)
        for name, site in self.local_sites.items():
            frame_size = tunnel_mtu if site.link_mbps is None else int(site.link_mbps * 1e6 / 8 * _MAX_FRAME_SECONDS)
            mtu = min(tunnel_mtu, max(_ETHERNET_MTU, frame_size))
            run_batch("ip", [f"link set {site.router_interface} mtu {mtu}"])
            with self.enter_site(name):
                run_batch("ip", [f"link set {SITE_INTERFACE} mtu {mtu}"])

    def _create_tunnel(self, mtu: int) -> None:
        """Retry, because the kernel deletes the tunnel of a killed launcher asynchronously."""
        port, deadline = self._placement.port, time.monotonic() + _PORT_RELEASE_TIMEOUT_SECONDS
        command = (
            f"link add name {TUNNEL_INTERFACE} address {_get_mac_address(self._machine_index)} mtu {mtu}"
            f" netns {self._router_namespace} type vxlan id 1 dstport {port} srcport {port} {port + 1} nolearning"
        )
        while True:
            try:
                run_batch("ip", [command])
                return
            except LaunchError as error:
                if time.monotonic() > deadline:
                    raise LaunchError(f"no tunnel on UDP port {port}, which another run may use: {error}") from None
                time.sleep(0.2)

    def _add_routes(self, host_addresses: Sequence[str]) -> None:
        device = f"dev {TUNNEL_INTERFACE}"
        peer_indices = [index for index in range(len(host_addresses)) if index != self._machine_index]
        commands = [f"address add {_FIRST_ROUTER_ADDRESS + self._machine_index}/16 {device}", f"link set {device} up"]
        for index in peer_indices:
            commands.append(f"neighbor add {_FIRST_ROUTER_ADDRESS + index} lladdr {_get_mac_address(index)} {device}")
        for name, index in self._placement.machine_by_site.items():
            if index != self._machine_index:
                commands.append(f"route add {self.sites[name].address} via {_FIRST_ROUTER_ADDRESS + index}")
        run_batch("ip", commands)
        entries = [f"fdb add {_get_mac_address(index)} {device} dst {host_addresses[index]}" for index in peer_indices]
        run_batch("bridge", entries)


def _get_mac_address(machine_index: int) -> str:
    return f"02:00:{machine_index.to_bytes(4).hex(':')}"


def _find_route(host: str) -> tuple[str, int]:
    """Return the IPv4 address of `host` and the MTU of the route to it. No packet is sent to `host`."""
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        try:
            probe.connect((host, DEFAULT_PORT))
        except OSError as error:
            raise InputError(f"host {host!r} has no IPv4 address or no route: {error}") from error
        return probe.getpeername()[0], probe.getsockopt(socket.IPPROTO_IP, _IP_MTU)
