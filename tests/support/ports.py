"""Reservation of ports that the product derives from other ports."""

import contextlib
import socket


def reserve_port_offset(network, ports):
    """Return an offset for which each of `ports` plus the offset is reserved, as by `network.reserve_port()`."""
    lowest_port, *other_ports = sorted(ports)
    while True:
        port_offset = network.reserve_port() - lowest_port
        with contextlib.suppress(OSError, OverflowError), contextlib.ExitStack() as reservations:
            for port in other_ports:
                reservation = reservations.enter_context(socket.socket())
                # With SO_REUSEADDR set first, `bind` would accept a port that another test has reserved.
                reservation.bind(("127.0.0.1", port + port_offset))
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            network.enter_context(reservations.pop_all())
            return port_offset
