"""The routes to a server: through the CONNECT proxy that the environment names, or direct."""

import base64
import logging
import urllib.parse
import urllib.request

from yarl import URL

from volary.protocol.errors import InputError

logger = logging.getLogger(__name__)

_LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")


def list_proxies(url: str) -> list[URL | None]:
    """Return the proxies to try for `url`, in order, from HTTPS_PROXY and NO_PROXY. None is a direct connection."""
    value, target = urllib.request.getproxies().get("https"), URL(url)
    if value is None or any(map(urllib.request.proxy_bypass, (str(target.host), target.raw_authority))):
        return [None]
    # The message omits the value, which may hold a password.
    try:
        proxy = URL(value if "://" in value else f"http://{value}")
    except ValueError:
        raise InputError("HTTPS_PROXY is not a URL, expected http://HOST:PORT") from None
    if proxy.scheme != "http" or not proxy.host:
        logger.warning("connecting to %s directly: HTTPS_PROXY does not have the form http://HOST:PORT", url)
        return [None]
    return [None, proxy] if target.host in _LOOPBACK_HOSTS else [proxy, None]


def create_proxy_headers(proxy: URL) -> dict[str, str]:
    """Return the credentials of `proxy` as a header."""
    if proxy.raw_user is None and proxy.raw_password is None:
        return {}
    credentials = urllib.parse.unquote_to_bytes(f"{proxy.raw_user or ''}:{proxy.raw_password or ''}")
    return {"Proxy-Authorization": f"Basic {base64.b64encode(credentials).decode()}"}
