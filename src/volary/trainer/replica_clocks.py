"""The time according to a majority of the replicas, which no minority of wrong clocks can raise."""

import asyncio
import contextlib

import msgspec

from volary.client.responses import MAX_DOCUMENT_SIZE, decode_json
from volary.client.store_client import StoreClient
from volary.client.transport import Request
from volary.protocol.errors import UnavailableError, VolaryError
from volary.protocol.roster import Member, Role


class _TrainerList(msgspec.Struct, frozen=True):
    time: float


class _Dashboard(msgspec.Struct, frozen=True):
    trainers: _TrainerList


class ClockReadingClient(StoreClient):
    async def fetch_majority_time(self) -> float:
        """Return the latest Unix time that the clocks of a majority have reached. A certificate counts once."""
        assert self.roster is not None
        replicas = self.roster.select_members(Role.REPLICA).values()
        times = [time for time in await asyncio.gather(*map(self._fetch_time, replicas)) if time is not None]
        if len(times) <= len(replicas) // 2:
            raise UnavailableError(f"{len(times)} of {len(replicas)} replicas have reported their time")
        return sorted(times, reverse=True)[len(replicas) // 2]

    async def _fetch_time(self, replica: Member) -> float | None:
        request = Request("GET", "/v1/dashboard", max_size=MAX_DOCUMENT_SIZE)
        request.server_fingerprints = replica.fingerprints
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self.timeout):
                for url in sorted(self.replicas.urls, key=lambda url: url != replica.url):
                    with contextlib.suppress(VolaryError):
                        body = await self._transport.send_request(url, request, self.timeout)
                        return decode_json(body, _Dashboard).trainers.time
        return None
