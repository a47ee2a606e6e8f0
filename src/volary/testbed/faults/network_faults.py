"""Faults that make the test bed's private router drop packets silently. The launcher itself reaches every site."""

import asyncio
import contextlib
import errno
import os
import signal
import socket
import struct
from collections.abc import AsyncIterator, Iterable, Iterator, Sequence
from pathlib import Path
from typing import TypeAlias

from volary.identity.roster import parse_url
from volary.protocol.roster import Role, get_bank
from volary.testbed.cluster.nodes import Node
from volary.testbed.faults.fault import Fault, FaultError, wait_for_effect
from volary.testbed.faults.process_faults import send_signal
from volary.testbed.launch.processes import LaunchError
from volary.testbed.network import TUNNEL_INTERFACE, ShapedNetwork, run_batch
from volary.testbed.scenario.faults import Kind

_PROBE_SECONDS = 0.3
_PROBE_COUNT = 5
_LOSS_SECONDS = 1.0
_MAX_ATTEMPT_COUNT = 10
_SAVE_POLL_SECONDS = 0.004
_RETRANSMISSION_POLL_SECONDS = 0.5
_TCP_ESTABLISHED = "01"

_Connection: TypeAlias = tuple[tuple[str, int], tuple[str, int]]
"""The local and the remote address."""


@contextlib.contextmanager
def _drop_packets(fault: Fault, selectors: Iterable[str]) -> Iterator[None]:
    """`selectors` are those of ip-rule(8). Each fault has its own priority, so that faults may overlap."""
    rules = [f"priority {fault.number % 30_000 + 1} {selector} blackhole" for selector in sorted(set(selectors))]
    run_batch("ip", [f"rule add {rule} protocol {_get_protocol(fault)}" for rule in rules])
    try:
        yield
    finally:
        run_batch("ip", [f"rule del {rule} protocol {_get_protocol(fault)}" for rule in rules])


def _get_protocol(fault: Fault) -> int:
    """Return a tag that distinguishes equal rules of two nodes with the same fault number."""
    return 1 + list(fault.cluster.nodes).index(fault.node.member_id) % 255


def _select_paths(sources: Sequence[Node], destinations: Sequence[Node], suffix: str = "") -> list[str]:
    return [f"from {a.site.address} to {b.site.address} {suffix}" for a in sources for b in destinations]


def _create_socket(fault: Fault, node: Node, socket_type: int) -> socket.socket:
    assert isinstance(fault.cluster.network, ShapedNetwork)
    with fault.cluster.network.enter_site(get_bank(node.member_id)):
        return socket.socket(type=socket_type | socket.SOCK_NONBLOCK)


async def _is_delivered(fault: Fault, source: Node, destination: Node) -> bool:
    with (
        _create_socket(fault, source, socket.SOCK_DGRAM) as sender,
        _create_socket(fault, destination, socket.SOCK_DGRAM) as receiver,
    ):
        receiver.bind((destination.site.address, 0))
        for _ in range(_PROBE_COUNT):
            sender.sendto(b"probe", receiver.getsockname())
        await asyncio.sleep(_PROBE_SECONDS)
        with contextlib.suppress(BlockingIOError):
            return bool(receiver.recv(1))
    return False


async def _check_connections_time_out(fault: Fault, source: Node, destination: Node) -> str:
    address = parse_url(fault.cluster.replica_urls[destination.member_id])
    if source.site.is_remote:
        return _check_route_is_blocked(source, destination, address[1])
    with _create_socket(fault, source, socket.SOCK_STREAM) as connection:
        try:
            await asyncio.wait_for(asyncio.get_running_loop().sock_connect(connection, address), _PROBE_SECONDS)
        except TimeoutError:
            return f"a connection from {source.member_id} to {destination.member_id} timed out"
        except ConnectionError:
            pass
    raise FaultError(f"a connection from {source.member_id} reached {destination.member_id}")


def _check_route_is_blocked(source: Node, destination: Node, port: int) -> str:
    """No socket can be opened at another machine's site, so this asks the router. A blackhole rule gives EINVAL."""
    packet = f"{destination.site.address} from {source.site.address} iif {TUNNEL_INTERFACE} ipproto tcp dport {port}"
    try:
        run_batch("ip", [f"route get {packet}"])
    except LaunchError as error:
        if os.strerror(errno.EINVAL) not in str(error):
            raise
        return f"the router discards connections from {source.member_id} to {destination.member_id}"
    raise FaultError(f"the router forwards connections from {source.member_id} to {destination.member_id}")


def _split_nodes(fault: Fault) -> tuple[list[Node], list[Node], list[Node]]:
    """Return the nodes at the fault's site, the replicas elsewhere, and all nodes elsewhere."""
    nodes = fault.cluster.nodes.values()
    others = [node for node in nodes if node.site != fault.node.site]
    peers = [node for node in others if node.role is Role.REPLICA]
    if not peers:
        raise FaultError(f"no replica is outside the site of {fault.node.member_id}")
    return [node for node in nodes if node.site == fault.node.site], peers, others


async def partition_node(fault: Fault) -> str:
    node, kind = fault.node, fault.spec.kind
    local_nodes, peers, others = _split_nodes(fault)
    peer = fault.rng.choice(peers)
    others = {Kind.PEER_PARTITION: peers, Kind.PARTIAL_PARTITION: [peer]}.get(kind, others)
    paths = {"outbound": _select_paths([node], others), "inbound": _select_paths(others, [node])}
    blocked = [fault.rng.choice(list(paths))] if kind is Kind.ONE_WAY_PARTITION else list(paths)
    fault.record_start()
    with fault.mark_outage(*local_nodes), _drop_packets(fault, (path for name in blocked for path in paths[name])):
        if peer.site.is_remote:
            evidence = await _check_connections_time_out(fault, node, peer)
            await fault.wait_for_end()
            return evidence
        deliveries = await asyncio.gather(_is_delivered(fault, node, peer), _is_delivered(fault, peer, node))
        is_delivered = dict(zip(paths, deliveries, strict=True))
        if any(is_delivered[name] for name in blocked):
            raise FaultError(f"datagrams to or from {peer.member_id} were delivered: {is_delivered}")
        await fault.wait_for_end()
    return ", ".join(f"{name} datagrams {'arrived' if is_delivered[name] else 'were lost'}" for name in paths)


async def block_connections(fault: Fault) -> str:
    """Drop the TCP connections that one side opens and pass those that the other opens, as a firewall does."""
    _, peers, others = _split_nodes(fault)
    is_inbound = fault.spec.kind is Kind.BLOCKED_INBOUND
    sources, destinations = (others, [fault.node]) if is_inbound else ([fault.node], peers)
    members = fault.cluster.consortium.roster.members
    selectors = [
        selector
        for destination in destinations
        for url in filter(None, (members[destination.member_id].url, members[destination.member_id].peer_url))
        for selector in _select_paths(sources, [destination], f"ipproto tcp dport {parse_url(url)[1]}")
    ]
    fault.record_start()
    with fault.mark_outage(fault.node), _drop_packets(fault, selectors):
        evidence = await _check_connections_time_out(fault, sources[0], destinations[0])
        await fault.wait_for_end()
    return evidence


@contextlib.asynccontextmanager
async def _stop_during_save(fault: Fault) -> AsyncIterator[None]:
    """Inside the block the replica's process is stopped, between the receipt of an update and its acknowledgement."""
    list_received, list_acknowledged = map(fault.follow_log, ("received", "acknowledged"))

    def list_saving_ids() -> set[str]:
        received_ids = {record["update_id"] for record in list_received()}
        return received_ids.difference(record["update_id"] for record in list_acknowledged())

    process_id = await fault.get_process_id()
    await wait_for_effect(list_saving_ids, "a trainer that submits to this replica", _SAVE_POLL_SECONDS)
    send_signal(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(process_id, signal.SIGCONT)


async def lose_acknowledgements(fault: Fault) -> str:
    """Requests on open connections still reach the replica, which saves them. Its responses to trainers are lost.

    The loss begins while an update is being saved. At any other time, trainers would leave before they submit.
    """
    selectors = _select_paths([fault.node], fault.cluster.select_nodes(Role.TRAINER))
    for attempt_index in range(_MAX_ATTEMPT_COUNT):
        with contextlib.ExitStack() as stack:
            async with _stop_during_save(fault):
                if attempt_index == 0:
                    fault.record_start()
                stack.enter_context(fault.mark_outage(fault.node))
                stack.enter_context(_drop_packets(fault, selectors))
                list_records = fault.follow_log("acknowledged")
            await asyncio.sleep(_LOSS_SECONDS)
            if list_records():
                await fault.wait_for_end()
                return f"{len(list_records())} acknowledgements were sent and dropped"
    raise FaultError(f"the replica saved no update during {_MAX_ATTEMPT_COUNT} interruptions of its responses")


def _decode_address(text: str) -> tuple[str, int]:
    address, port = text.split(":")
    return socket.inet_ntoa(struct.pack("=I", int(address[-8:], 16))), int(port, 16)


def _list_connections(process_id: int) -> dict[_Connection, int]:
    """Return the retransmission count of each established connection that leaves the process's site."""
    tables = (Path(f"/proc/{process_id}/net/{name}") for name in ("tcp", "tcp6"))
    rows = [line.split() for table in tables if table.exists() for line in table.read_text().splitlines()[1:]]
    connections = {
        (_decode_address(row[1]), _decode_address(row[2])): int(row[6], 16)
        for row in rows
        if row[3] == _TCP_ESTABLISHED
    }
    return {(local, remote): count for (local, remote), count in connections.items() if local[0] != remote[0]}


async def drop_connections(fault: Fault) -> str:
    """Drop the site's open connections, idle or not, without a reset, as a NAT does. New connections work."""
    process_id = await fault.get_process_id()
    dropped: set[_Connection] = set()

    def drop_and_count_retransmitting() -> int:
        """Until a dropped connection is used, new ones are dropped too: the first ones may all stay idle."""
        connections = _list_connections(process_id)
        if count := sum(connections.get(connection, 0) > 0 for connection in dropped):
            return count
        if pairs := [pair for a, b in connections.keys() - dropped for pair in ((a, b), (b, a))]:
            selectors = (f"from {a[0]} to {b[0]} ipproto tcp sport {a[1]} dport {b[1]}" for a, b in pairs)
            stack.enter_context(_drop_packets(fault, selectors))
            dropped.update(connections)
        return 0

    fault.record_start()
    with contextlib.ExitStack() as stack:
        count = await wait_for_effect(drop_and_count_retransmitting, "a retransmission", _RETRANSMISSION_POLL_SECONDS)
        await fault.wait_for_end()
    return f"{len(dropped)} connections were dropped, {count} retransmitted at the first check"
