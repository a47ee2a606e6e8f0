"""Delays the packets that a site sends, without netem. Unlike a proxy, it keeps TCP's handshakes and slow start."""

import contextlib
import fcntl
import multiprocessing
import os
import struct
import time
from collections import deque
from pathlib import Path

from volary.testbed.network import run_batch

# From linux/if_tun.h. With segmentation offload one read returns up to 64 KiB, so Python keeps up with 1 Gbit/s.
TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
IFF_TUN, IFF_NO_PI, IFF_VNET_HDR = 0x1, 0x1000, 0x4000
TUN_F_CSUM, TUN_F_TSO4 = 0x1, 0x2
MAX_PACKET_SIZE = 2**16 + 64
TICK_SECONDS = 0.001
FIRST_ROUTING_TABLE = 100


def forward_packets(descriptor, delay_seconds):
    queue = deque()
    os.set_blocking(descriptor, False)
    while True:
        time.sleep(TICK_SECONDS)
        due_time = time.monotonic() + delay_seconds - TICK_SECONDS
        with contextlib.suppress(BlockingIOError):
            while True:
                queue.append((due_time, os.read(descriptor, MAX_PACKET_SIZE)))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, queue.popleft()[1])


@contextlib.contextmanager
def delay_site(site, index, delay_seconds):
    """Call it in the router's namespace, with another `index` for each site."""
    name, table = f"delay{index}", FIRST_ROUTING_TABLE + index
    with open("/dev/net/tun", "r+b", buffering=0) as device:
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN | IFF_NO_PI | IFF_VNET_HDR))
        fcntl.ioctl(device, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)
        for interface in ("all", name):
            Path(f"/proc/sys/net/ipv4/conf/{interface}/rp_filter").write_text("0")
        commands = [
            f"link set {name} txqueuelen 10000 up",
            f"route add default dev {name} table {table}",
            f"rule add iif {site.router_interface} table {table}",
        ]
        run_batch("ip", commands)
        arguments = (device.fileno(), delay_seconds)
        process = multiprocessing.get_context("fork").Process(target=forward_packets, args=arguments, daemon=True)
        process.start()
        try:
            yield
        finally:
            process.kill()
            process.join()
