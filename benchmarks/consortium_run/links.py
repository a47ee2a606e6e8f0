"""The banks of one machine: the test bed's shaped sites, which reach the replicas through the machine's address."""

import contextlib
import json
import socket
import subprocess
from pathlib import Path

from volary.testbed.network import SITE_INTERFACE, ShapedNetwork, run_batch

JUMBO_MTU, MIN_JUMBO_MBPS = 9000, 20
"""Faster links use jumbo frames, which cost less CPU. One frame must fit in the link's token bucket."""
FORWARDING_PATH = Path("/proc/sys/net/ipv4/ip_forward")
RULES = """
table ip {table} {{
    chain forward {{
        type filter hook forward priority 0
        ip saddr {{ {sites} }} ip daddr != {{ {replicas} }} drop
    }}
    chain postrouting {{
        type nat hook postrouting priority 100
        ip saddr {{ {sites} }} ip daddr {{ {replicas} }} masquerade
    }}
}}
"""


class MachineNetwork(ShapedNetwork):
    def check_router_namespace(self):
        """The machine's own namespace is the router."""


@contextlib.contextmanager
def open_bank_links(link_rates, first_index, hosts):
    """Needs root and `nft`. Forwarding is limited to the replicas' `hosts`, and is undone on exit."""
    with contextlib.ExitStack() as stack:
        stack.callback(FORWARDING_PATH.write_text, FORWARDING_PATH.read_text())
        network = stack.enter_context(MachineNetwork(link_rates, first_index))
        for name, site in network.sites.items():
            if site.link_mbps >= MIN_JUMBO_MBPS:
                run_batch("ip", [f"link set {site.router_interface} mtu {JUMBO_MTU}"])
                with network.enter_site(name):
                    run_batch("ip", [f"link set {SITE_INTERFACE} mtu {JUMBO_MTU}"])
        table = f"volary{first_index}"
        sites = ", ".join(site.address for site in network.sites.values())
        replicas = ", ".join(set(map(socket.gethostbyname, hosts)))
        rules = RULES.format(table=table, sites=sites, replicas=replicas)
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        stack.callback(subprocess.run, ["nft", "delete", "table", "ip", table], check=True)
        yield network


def find_interface(host):
    """Return the name of the interface through which this machine reaches `host`."""
    output = subprocess.check_output(["ip", "-json", "route", "get", socket.gethostbyname(host)])
    return json.loads(output)[0]["dev"]
