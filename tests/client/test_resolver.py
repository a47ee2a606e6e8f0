import asyncio
import socket
from unittest.mock import AsyncMock

import pytest

from volary.client import resolver

HOST = "replica.invalid"


@pytest.mark.parametrize(("cache_seconds", "expected_addresses"), [(3600, ["first"]), (0, ["second"])])
async def test_only_a_successful_lookup_is_cached_until_it_expires(monkeypatch, cache_seconds, expected_addresses):
    results = [socket.gaierror("no such host"), ["first"], ["second"]]
    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", AsyncMock(side_effect=results))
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
    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", wait_forever)
    request = asyncio.create_task(host_resolver.resolve_host(HOST, 443))
    await has_started.wait()
    await host_resolver.aclose()
    with pytest.raises(ConnectionAbortedError):
        await request
