"""Faults that leave a replica alive but short of CPU time or bandwidth, and clients that try to cause that."""

import asyncio
import re
import signal

from volary.identity.roster import parse_url
from volary.protocol.roster import get_bank
from volary.testbed.faults import behaviors, misuse
from volary.testbed.faults.fault import Fault, wait_for_effect
from volary.testbed.faults.process_faults import count_effects, hold_paused
from volary.testbed.network import SITE_INTERFACE, ShapedNetwork, format_rate_limit, run_batch
from volary.testbed.scenario.faults import Kind

_SLOW_LINK_MBPS = 0.5
_SLOW_CONNECTION_RATE = "64kbit"
_CONNECTION_CLASS_COUNT = 256
_RUNNING_SECONDS = 0.02
_STOPPED_SECONDS = 0.18


async def run_misusing_trainer(fault: Fault) -> str:
    node, list_records = fault.node, fault.follow_log(behaviors.EFFECT_MESSAGE)
    entry_point = f"{misuse.__name__}:run_misusing_trainer"
    fault.record_start()
    with fault.mark_outage(node):
        async with fault.replace_process(entry_point, fault.spec.kind, str(node.config_path)):
            await wait_for_effect(list_records, "a connection")
            await fault.wait_for_end()
    return count_effects(list_records())


async def throttle_replica(fault: Fault) -> str:
    """Let the replica, its etcd and its step process run for a tenth of the time, as a CPU quota does."""
    fault.record_start()
    async with hold_paused(fault) as process_id:
        process, stop_count = fault.node.process, 1
    async with asyncio.TaskGroup() as tasks:
        end = tasks.create_task(fault.wait_for_end())
        while process is not None and not end.done():
            await asyncio.sleep(_RUNNING_SECONDS)
            process.send_signal(signal.SIGSTOP)
            try:
                await asyncio.sleep(_STOPPED_SECONDS)
            finally:
                process.send_signal(signal.SIGCONT)
            stop_count += 1
    return f"process {process_id} had state T, and was stopped {stop_count} times"


async def slow_network(fault: Fault) -> str:
    """Limit the replica's whole link, or each connection to its API as a lossy path does."""
    network, site_name = fault.cluster.network, get_bank(fault.node.member_id)
    assert isinstance(network, ShapedNetwork)
    interface = str(fault.node.site.router_interface)
    fault.record_start()
    try:
        if fault.spec.kind is Kind.SLOW_LINK:
            run_batch("tc", [format_rate_limit(interface, _SLOW_LINK_MBPS)])
            with network.enter_site(site_name):
                run_batch("tc", [format_rate_limit(SITE_INTERFACE, _SLOW_LINK_MBPS)])
        else:
            _, port = parse_url(fault.cluster.replica_urls[fault.node.member_id])
            run_batch("tc", _format_connection_limits(interface, port))
        await wait_for_effect(lambda: _count_delayed_packets(interface), "a delayed packet", interval=0.5)
        await fault.wait_for_end()
        return f"the rate limit delayed packets {_count_delayed_packets(interface)} times"
    finally:
        _restore_link(interface, fault.node.site.link_mbps)
        with network.enter_site(site_name):
            _restore_link(SITE_INTERFACE, fault.node.site.link_mbps)


def _format_connection_limits(interface: str, port: int) -> list[str]:
    """Linux gives outgoing connections even source ports, so their next 8 bits select the class."""
    commands = [f"qdisc replace dev {interface} root handle 1: htb"]
    for index in range(_CONNECTION_CLASS_COUNT):
        match, class_id = f"match ip dport {port} 0xffff match ip sport {2 * index} 0x1fe", f"1:{index + 1:x}"
        commands += [
            f"class add dev {interface} parent 1: classid {class_id} htb rate {_SLOW_CONNECTION_RATE} quantum 1500",
            f"filter add dev {interface} parent 1: prio 1 protocol ip u32 {match} flowid {class_id}",
        ]
    return commands


def _count_delayed_packets(interface: str) -> int:
    return sum(map(int, re.findall(r"overlimits (\d+)", run_batch("tc", [f"qdisc show dev {interface}"], "-s"))))


def _restore_link(interface: str, link_mbps: float | None) -> None:
    limits = [] if link_mbps is None else [format_rate_limit(interface, link_mbps)]
    run_batch("tc", [f"qdisc replace dev {interface} root noqueue", *limits])
