"""Aliases for loopback peer URLs, which etcd would otherwise dial without its proxy.

Go never uses a proxy for a loopback address. So etcd stores an address of 0.0.0.0/8 in its place, which is no valid
destination, and the proxy translates it back. A host name would not do, since a joining etcd resolves it.
"""

import re

_NAMED_ALIASES = {"localhost": "0.255.255.255", "[::1]": "0.255.255.254"}


def encode_peer_url(url: str) -> str:
    """Return the URL that etcd stores for the roster's `url`."""
    for host, alias in _NAMED_ALIASES.items():
        url = url.replace(f"//{host}:", f"//{alias}:")
    return re.sub(r"//127(\.\d+\.\d+\.\d+:)", r"//0\1", url)


def decode_peer_url(url: str) -> str:
    """Invert `encode_peer_url`. 0.0.0.0 is no alias."""
    for host, alias in _NAMED_ALIASES.items():
        url = url.replace(f"//{alias}:", f"//{host}:")
    return re.sub(r"//0(?!\.0\.0\.0:)(\.\d+\.\d+\.\d+:)", r"//127\1", url)
