import asyncio
import socket
import threading
from unittest.mock import AsyncMock

import pytest

from volary.client import resolver

HOST = "replica.invalid"


@pytest.mark.parametrize(("cache_seconds", "expected_addresses"), [(3600, ["first"]), (0, ["second"])])
async def test_only_a_successful_lookup_is_cached_until_it_expires(monkeypatch, cache_seconds, expected_addresses):
    results = [socket.gaierror("no such host"), ["first"], ["second"]]
    monkeypatch.setattr("volary.client.resolver.get_addresses", AsyncMock(side_effect=results))
    monkeypatch.setattr(resolver, "CACHE_SECONDS", cache_seconds)
    resolve_host = resolver.Resolver().resolve_host
    with pytest.raises(socket.gaierror):
        await resolve_host(HOST, 443)
    assert await resolve_host(HOST, 443) == ["first"]
    assert await resolve_host(HOST, 443) == expected_addresses


async def test_close_fails_a_request_that_waits_for_a_lookup(monkeypatch):
    async def wait_forever(*arguments, **options):
        has_started.set()
        await asyncio.Event().wait()

    has_started, host_resolver = asyncio.Event(), resolver.Resolver()
    monkeypatch.setattr("volary.client.resolver.get_addresses", wait_forever)
    request = asyncio.create_task(host_resolver.resolve_host(HOST, 443))
    await has_started.wait()
    await host_resolver.aclose()
    with pytest.raises(ConnectionAbortedError):
        await request


async def test_silent_names_do_not_delay_the_lookup_of_another(monkeypatch):
    """There are more of them than the threads of any event loop's pool."""

    def get_addresses(host, port, type, flags=0):
        if flags:
            raise socket.gaierror("not a numeric host")
        if host != HOST:
            may_answer.wait()
        return [host]

    may_answer, resolve_host = threading.Event(), resolver.Resolver().resolve_host
    monkeypatch.setattr(socket, "getaddrinfo", get_addresses)
    lookups = asyncio.gather(*(resolve_host(f"silent{index}.invalid", 443) for index in range(40)))
    try:
        assert await asyncio.wait_for(asyncio.create_task(resolve_host(HOST, 443)), 60) == [HOST]
    finally:
        may_answer.set()
        await lookups
